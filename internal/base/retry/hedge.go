package retry

import (
	"context"
	"time"
)

// Hedge asks a question, and asks it again beside that after each interval with no answer, since only its connection may be stuck.
// It returns the first answer, or else the first asking's error.
func Hedge[T any](ctx context.Context, interval time.Duration, ask func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		answer T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, 1)
	try := func(first bool) {
		if answer, err := ask(ctx); err == nil || first {
			select {
			case outcomes <- outcome{answer, err}:
			default:
			}
		}
	}
	go try(true)
	go func() {
		for Sleep(ctx, interval) {
			go try(false)
		}
	}()
	o := <-outcomes
	return o.answer, o.err
}
