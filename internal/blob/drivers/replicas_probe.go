package drivers

import (
	"context"

	"github.com/tinedb/tine/internal/blob"
)

// Probe implements blob.Prober.
func (r *Replicas) Probe(ctx context.Context) error {
	_, err := askEnough(ctx, r, "answer", func(ctx context.Context, m *member) (struct{}, error) { return struct{}{}, blob.ProbeDriver(ctx, m) })
	return err
}

// askEnough asks all the servers at once. Every blob is on a quorum of them, so any fewer than that may be silent.
func askEnough[T any](ctx context.Context, r *Replicas, action string, ask func(context.Context, *member) (T, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, len(r.members))
	for _, m := range r.members {
		go func() {
			value, err := ask(ctx, m)
			answers <- answer{value, err}
		}()
	}
	needed := max(r.quorum(), len(r.members)-r.quorum()+1)
	var values []T
	var failures []error
	for range r.members {
		if got := <-answers; got.err != nil {
			failures = append(failures, got.err)
		} else {
			values = append(values, got.value)
		}
		if len(values) == needed {
			return values, nil
		}
	}
	return nil, unavailable(action, failures)
}
