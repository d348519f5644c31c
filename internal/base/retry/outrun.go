package retry

import (
	"context"
	"errors"
	"time"
)

const (
	headStart = 300 * time.Millisecond
	rivals    = 2
)

// ErrOutrun is the verdict on a server that is much slower to pass a check than another.
var ErrOutrun = errors.New("it is slow to pass a health check, and another has passed")

// Judge checks the server at turn among count, and returns the check's error. If one of the
// next few passes well before it does, Judge returns that one's place and ErrOutrun.
//
// During an election no server passes, so a timeout alone could not tell a dead one from the rest.
func Judge(ctx context.Context, turn, count int, check func(ctx context.Context, server int) error) (better int, err error) {
	type verdict struct {
		server int
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdicts := make(chan verdict, 1+rivals)
	go func() { verdicts <- verdict{turn, check(ctx, turn)} }()
	for i := range min(rivals, count-1) {
		go func() {
			if rival := (turn + 1 + i) % count; Sleep(ctx, headStart) && check(ctx, rival) == nil && Sleep(ctx, headStart) {
				verdicts <- verdict{rival, ErrOutrun}
			}
		}()
	}
	first := <-verdicts
	return first.server, first.err
}
