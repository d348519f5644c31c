package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABackupsSecondsLieWithinItsFreezeByTheBucketsClock(t *testing.T) {
	for gap := -70 * time.Second; gap < 70*time.Second; gap += 1700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(gap.Abs() / 7)
			theirs := func() time.Time { return time.Now().Add(gap) }
			clock := bucketClock(func(context.Context) (time.Time, error) { return theirs().Truncate(time.Second), nil })
			var recorded time.Time
			frozen := theirs()
			err := clock.surround(t.Context(), func(context.Context) error { recorded = time.Now().Truncate(time.Second); return nil })
			if err != nil {
				require.Greater(t, gap.Abs(), maxClockGap-time.Second, err)
				return
			}
			require.Less(t, gap.Abs(), maxClockGap+time.Second)
			require.True(t, frozen.Add(time.Second).Before(recorded), gap)
			require.False(t, theirs().Before(recorded.Add(time.Second)), gap)
		})
	}
}
