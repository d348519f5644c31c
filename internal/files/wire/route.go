package filewire

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tinedb/tine/internal/base/retry"
)

// route is the way through one door to the shards that another leads. Its slow calls share
// their probes, and make none while commits get through. Were each to probe for itself,
// a door that is merely overloaded would get more work the further behind it fell.
type route struct {
	sound   atomic.Pointer[time.Time] // when it last proved so
	judging singleflight.Group
}

func (s Session) route(turn int) *route {
	return &s.Cluster.routes[s.first*len(s.Cluster.doors)+turn]
}

func (r *route) passed() { r.sound.Store(new(time.Now())) }

// trusted returns for how much longer the route needs no probe.
func (r *route) trusted() time.Duration {
	if sound := r.sound.Load(); sound != nil {
		return suspectAfter - time.Since(*sound)
	}
	return 0
}

// watch returns once the door at turn should be given up, or ctx ends.
func (s Session) watch(ctx context.Context, turn int) {
	r := s.route(turn)
	for ctx.Err() == nil {
		if left := r.trusted(); left > 0 {
			retry.Sleep(ctx, left)
			continue
		}
		select {
		case <-ctx.Done():
		case verdict := <-r.judging.DoChan("", func() (any, error) { return nil, s.judge(turn) }):
			if verdict.Err != nil {
				return
			}
		}
	}
}

// judge probes the door at turn, and shuns it if another does much better.
func (s Session) judge(turn int) error {
	doors := s.Cluster.doors
	better, err := retry.Judge(context.Background(), turn, len(doors), s.probe)
	if err == nil {
		s.route(turn).passed()
	}
	if errors.Is(err, retry.ErrOutrun) {
		for ; turn != better; turn = (turn + 1) % len(doors) {
			doors[turn].shunned.Store(true)
		}
		doors[better].shunned.Store(false)
	}
	return err
}
