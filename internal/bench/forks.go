package bench

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/api"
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
func (b *Bench) RunForks(ctx context.Context, pace Pace, ready bool) (Rate, error) {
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

	names, sessions := make([]string, pace.Count), make([]*session, pace.Count)
	servers, stopWriters := measure(b.Servers), b.writeMain(ctx, b.Times)
	result.Seconds = pace.Run(ctx, func(n int, due time.Time) {
		forks, err := b.fork(ctx, due, api.ForkRequest{From: parent.name})
		if err == nil {
			names[n] = forks[0].Name
		}
		if err == nil && ready {
			sessions[n] = b.open(forks[0], parent.state.Fork())
			_, err = sessions[n].getReady(ctx, due)
		}
		b.fail(ctx, err)
	})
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
