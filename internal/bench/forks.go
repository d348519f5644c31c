package bench

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"sync"
	"time"
)

// Rate is the outcome of a run of calls of one kind.
type Rate struct {
	Outcome
	Calls   int     `json:"calls"`
	Seconds float64 `json:"seconds"`
	Servers Usage   `json:"servers"`
}

// RunForks forks main with one call for each fork, while writers change it. With ready, it
// forks a prepared branch instead, and makes one read and one write in each store of each fork.
//
// The calls are made by another process, which forker starts and which runs ServeForks. Here they would
// queue behind this one's reads, writes and mounts, and be timed as waits for Tine.
func (b *Bench) RunForks(ctx context.Context, pace Pace, ready bool, forker *exec.Cmd) (Rate, error) {
	result := Rate{Outcome: b.Outcome, Calls: pace.Count}
	parent := b.open(b.main, nil)
	if ready {
		err := checkOpenFiles(2 * pace.Count)
		if err == nil {
			parent, err = b.forkMain(ctx, time.Time{})
		}
		if err != nil {
			return result, err
		}
		defer b.discard(ctx, parent.name)
		defer parent.close()
		if err := parent.prepare(ctx, nil); err != nil {
			return result, err
		}
	}

	sleep(ctx, time.Until(b.StartAt))
	names, sessions := make([]string, pace.Count), make([]*session, pace.Count)
	servers, stopWriters := measure(b.Servers), b.writeMain(ctx, b.Times)
	var working sync.WaitGroup
	start := time.Now()
	err := orderForks(forker, forkOrder{b.Size.Seed, parent.name, pace}, func(fork forked) {
		if fork.N == 0 {
			start = fork.Due
		}
		if fork.Failure != "" {
			b.fail(ctx, errors.New(fork.Failure))
			return
		}
		b.Times.Add("fork", fork.Wait)
		names[fork.N] = fork.Branch.Name
		if ready {
			working.Go(func() {
				sessions[fork.N] = b.open(fork.Branch, parent.state.Fork())
				_, err := sessions[fork.N].getReady(ctx, fork.Due)
				b.fail(ctx, err)
				b.Trace.end(sessions[fork.N].life)
			})
		}
	})
	b.fail(ctx, err)
	working.Wait()
	result.Seconds = time.Since(start).Seconds()
	stopWriters()
	result.Servers = measure(b.Servers).since(servers)

	for _, s := range sessions {
		if s != nil {
			s.end()
		}
	}
	b.discard(ctx, slices.DeleteFunc(names, func(name string) bool { return name == "" })...)
	return result, ctx.Err()
}
