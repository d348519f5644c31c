package drivers

import (
	"context"

	"github.com/tinedb/tine/internal/blob"
)

// Probe implements blob.Prober. It asks whether this node is cut off, which it is not while it reaches most of the servers.
func (r *Replicas) Probe(ctx context.Context) error {
	_, err := ask(ctx, r, max(r.quorum(), len(r.members)/2+1), "answer", func(ctx context.Context, m *member) (struct{}, error) { return struct{}{}, blob.ProbeDriver(ctx, m) })
	return err
}

// askEnough asks all the servers at once. Every blob is on a quorum of them, so any fewer than that may be silent.
func askEnough[T any](ctx context.Context, r *Replicas, action string, question func(context.Context, *member) (T, error)) ([]T, error) {
	return ask(ctx, r, max(r.quorum(), len(r.members)-r.quorum()+1), action, question)
}

func ask[T any](ctx context.Context, r *Replicas, needed int, action string, question func(context.Context, *member) (T, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, len(r.members))
	for _, m := range r.members {
		go func() {
			value, err := question(ctx, m)
			answers <- answer{value, err}
		}()
	}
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
