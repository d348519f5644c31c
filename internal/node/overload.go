package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/procs"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/overload"
	"github.com/tinedb/tine/internal/manifest"
)

type loadReport struct {
	Node    string
	Reading overload.Reading
	heard   time.Time
}

const loadMethod rpc.Method[loadReport, struct{}] = "node.load"

// forkIfAdmitted never refuses a snapshot, which a running rollout takes, nor the retry of a call that has taken effect.
func (n *node) forkIfAdmitted(ctx context.Context, request *manifest.Request, from string, spec manifest.Fork) ([]manifest.Branch, error) {
	if !spec.ReadOnly {
		admit := n.valve.Admit
		if n.isJustPrepared(from) {
			admit = n.valve.AdmitChildren
		}
		if wait := admit(spec.Count); wait > 0 {
			outcome, err := n.manifest.Earlier(ctx, request, &branch.OverloadError{RetryAfter: wait})
			return outcome.Branches, err
		}
	}
	return n.cutter.Fork(ctx, request, from, spec)
}

func (n *node) isJustPrepared(name string) (just bool) {
	n.manifest.Read(func(s *manifest.State) {
		b, err := s.Named(name)
		just = err == nil && b.ID != branch.Main && time.Since(time.UnixMilli(b.Created)) < time.Minute
	})
	return just
}

// watchLoad trades readings with the other nodes, and gives them to the valve, until ctx ends.
func (n *node) watchLoad(ctx context.Context) {
	var reports sync.Map // node → *loadReport
	loadMethod.Handle(n.peers, func(_ context.Context, r *loadReport) (*struct{}, error) {
		r.heard = time.Now()
		reports.Store(r.Node, r)
		return &struct{}{}, nil
	})
	var telling sync.WaitGroup
	defer telling.Wait()
	began, waited, rationed := time.Now(), procs.Waited(), false
	var gauge overload.Gauge
	for retry.Sleep(ctx, overload.Period) {
		now, waitedNow := time.Now(), procs.Waited()
		branches, queued := n.books.Pulse()
		waiting := (waitedNow - waited + float64(branches)*queued.Seconds()) / now.Sub(began).Seconds()
		began, waited = now, waitedNow
		own := overload.Reading{Cores: procs.Most, Branches: branches, Waiting: waiting, Asked: n.valve.Asked()}
		if branches > 0 && fault.Planted("any-work-overloads") {
			own.Branches, own.Waiting = 1000, 1e6
		}
		n.router.Pressed.Store(gauge.Observe(own))

		var others []overload.Reading
		for _, peer := range n.host.Roster() {
			if r, ok := reports.Load(string(peer.Name)); ok && now.Sub(r.(*loadReport).heard) < 2*overload.Period {
				others = append(others, r.(*loadReport).Reading)
			}
			if own.Matters() && peer.Up && peer.Name != n.host.Name() {
				telling.Go(func() { n.tellLoad(ctx, n.host.Client(peer.Name), own) })
			}
		}
		if n.valve.Observe(own, others) == rationed {
			continue
		}
		rationed = !rationed
		if rationed {
			metric.Overloaded.Set(1)
			slog.Warn("the cluster is overloaded, and rations new forks", "branches", branches, "waiting", int(waiting))
		} else {
			metric.Overloaded.Set(0)
			slog.Info("forks are no longer rationed")
		}
	}
}

func (n *node) tellLoad(ctx context.Context, peer *rpc.Client, own overload.Reading) {
	ctx, cancel := context.WithTimeout(ctx, overload.Period)
	defer cancel()
	_, _ = loadMethod.Call(ctx, peer, &loadReport{Node: n.config.Name, Reading: own}) // the next replaces one that is lost
}
