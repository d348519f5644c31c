package workload

import (
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/api"
	h "github.com/tinedb/tine/test/chaos/history"
)

const (
	probeForks = 6 // enough to meet most shards
	probeEvery = 200 * time.Millisecond
)

// probe measures recovery: it writes to branches that nobody else uses, retrying
// as any client does, and logs each write that had to wait. Its record is checked too.
func (r *run) probe(e *episode, running *sync.WaitGroup) {
	var probes sync.WaitGroup
	watch := func(name string, try func() error) {
		probes.Go(func() {
			for ; !r.ending(); time.Sleep(probeEvery) {
				from := r.Log.Now()
				_ = try()
				if to := r.Log.Now(); to-from > probeEvery {
					r.Log.Add(h.Entry{Stall: &h.Span{Name: name, From: from, To: to}})
				}
			}
		})
	}
	var forks []*session
	var names []string
	for i := range probeForks {
		fork, err := e.fork(r.main, false)
		if err != nil {
			continue // and the checker says why
		}
		forks, names = append(forks, fork), append(names, fork.branch.Name)
		for store, name := range []string{"rows", "files", "objects"} {
			if s := e.open(fork.branch); h.Store(store) == h.Files || i < 2 || h.Store(store) == h.Rows && fork.branch.Host != "" {
				s.timeout = shortestAttempt
				watch(name, func() error { return s.do(h.Write, false, h.Store(store).Cell(0)) })
			}
		}
	}
	for i := 0; r.Stock && i < min(len(forks), 3); i++ { // their first doors differ
		for store, name := range map[h.Store]string{h.Rows: "relayed rows", h.Objects: "relayed objects"} {
			if s := e.open(forks[i].branch.Via(i)); s.takeEnv() {
				watch(name, func() error { return s.do(h.Write, false, store.Cell(1)) })
			}
		}
	}
	watch("manifest", func() error {
		return r.insist(r.life, func(ctx context.Context) error {
			return r.Client.Renew(ctx, api.RenewRequest{Branches: names})
		})
	})
	running.Go(func() {
		probes.Wait()
		for _, fork := range forks {
			_ = fork.audit()
			fork.discard()
		}
		if r.life.Err() == nil {
			r.Log.Add(h.Entry{Episode: &e.history})
		}
	})
}
