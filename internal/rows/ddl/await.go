package ddl

import "context"

// Await returns once a channel is closed, or with an error if the caller's Patience runs out first.
func Await(ctx context.Context, ended <-chan struct{}) error {
	return Patiently(ctx, func(ctx context.Context) error {
		select {
		case <-ended:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}
