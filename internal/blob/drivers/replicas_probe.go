package drivers

import (
	"context"

	"github.com/tinedb/tine/internal/blob"
)

// Probe implements blob.Prober. Every blob is on a quorum of servers, so any fewer than that may be silent.
func (r *Replicas) Probe(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(r.members))
	for _, m := range r.members {
		go func() { answers <- blob.ProbeDriver(ctx, m) }()
	}
	needed := max(r.quorum(), len(r.members)-r.quorum()+1)
	var failures []error
	for range r.members {
		if err := <-answers; err != nil {
			failures = append(failures, err)
		} else {
			needed--
		}
		if needed == 0 {
			return nil
		}
	}
	return unavailable("answer", failures)
}
