package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
)

const (
	// maxClockGap bounds the time for which a backup holds the cluster only to wait for a clock.
	maxClockGap = time.Minute
	// datingSlack allows for a clock that is read rounded down, and a version that is dated rounded up.
	datingSlack = 2 * time.Second
)

// bucketClock tells the second by which the cluster's bucket dates its versions, or zero if that is no real bucket.
type bucketClock func(context.Context) (time.Time, error)

func (clock bucketClock) read(ctx context.Context) (time.Time, error) {
	asked := time.Now()
	theirs, err := clock(ctx)
	if gap := max(asked.Sub(theirs), time.Until(theirs)); err == nil && !theirs.IsZero() && gap > maxClockGap {
		err = fmt.Errorf("this machine's clock and the bucket's are %s apart, so no time that is read here would name the backup's instant; set them right", gap.Round(time.Second))
	}
	return theirs, err
}

// surround runs the stores' backup within a freeze. By the bucket's dates, every second that this machine's
// clock shows meanwhile is then wholly after the writes from before the freeze, and before those that follow it.
func (clock bucketClock) surround(ctx context.Context, backUp func(context.Context) error) error {
	frozen, err := clock.read(ctx)
	if err != nil {
		return err
	} else if frozen.IsZero() {
		return backUp(ctx)
	}
	if !retry.Sleep(ctx, time.Until(frozen.Add(datingSlack))) {
		return ctx.Err()
	}
	if err := backUp(ctx); err != nil {
		return err
	}
	for ended := time.Now(); ; {
		if theirs, err := clock.read(ctx); err != nil || theirs.After(ended) {
			return err
		}
		if !retry.Sleep(ctx, 200*time.Millisecond) {
			return ctx.Err()
		}
	}
}
