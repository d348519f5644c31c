package index

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
)

const (
	// obstacleWait bounds how long one transaction waits for obstacles, and obstaclePoll is how often it looks.
	obstacleWait = 2 * time.Second
	obstaclePoll = 3 * time.Millisecond
)

// Obstacle is the error of a transaction that cannot go on while another program keeps some key, such as a lock file.
// The transaction runs again as soon as the key is gone. A merge's does so in a turn, since the key may be back in a moment.
type Obstacle struct {
	Space Space
	Key   string
	Err   error // the transaction's, if the key stays
}

func (o *Obstacle) Error() string { return o.Err.Error() }

// outwait returns nil once an obstacle is gone.
func (u *updater) outwait(ctx context.Context, o *Obstacle) error {
	if u.obstructed.IsZero() {
		u.obstructed = time.Now()
	}
	for time.Since(u.obstructed) < obstacleWait && retry.Sleep(ctx, obstaclePoll) {
		var gone bool
		err := u.index.Read(ctx, u.view, func(r Reader) error {
			gone = r.Get(o.Space, o.Key).Entry == nil
			return nil
		})
		if gone && u.template.Merge != 0 {
			u.conflicts = optimisticRuns
		}
		if gone || err != nil {
			return err
		}
	}
	return o.Err
}
