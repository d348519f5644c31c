package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/retry"
)

const never = time.Hour

// slowRoute leaves its check unanswered from the start for silent, and connects in connect.
type slowRoute struct {
	start           time.Time
	silent, connect time.Duration
}

func (r slowRoute) Silence() time.Duration {
	if spent := time.Since(r.start); spent < r.silent {
		return spent
	}
	return 0
}

func (r slowRoute) Reaches(ctx context.Context) bool { return retry.Sleep(ctx, r.connect) }

func TestOnlyANodeThatIsMuchWorseOffIsCutOff(t *testing.T) {
	const quick = 10 * time.Millisecond
	for name, c := range map[string]struct {
		silent, connect, others time.Duration
		othersUntil             time.Duration
		cutOff                  bool
	}{
		"its route is broken":          {never, never, quick, never, true},
		"one connection is stuck":      {never, 900 * time.Millisecond, quick, never, false},
		"its check is answered late":   {1700 * time.Millisecond, never, quick, never, false},
		"the database is slow for all": {never, 3 * time.Second, time.Second, never, false},
		"the database is down":         {never, never, quick, 0, false},
		"the others lose it next":      {never, never, quick, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				own := slowRoute{time.Now(), c.silent, c.connect}
				another := func(ctx context.Context) bool {
					return retry.Sleep(ctx, c.others) && time.Since(own.start) < c.othersUntil
				}
				var cutOff atomic.Bool
				go watchRoute(t.Context(), own, another, &cutOff)
				for retry.Sleep(t.Context(), quick) && time.Since(own.start) < time.Minute && !cutOff.Load() {
				}
				require.Equal(t, c.cutOff, cutOff.Load())
				require.True(t, !c.cutOff || time.Since(own.start) < 2*time.Second)
			})
		})
	}
}
