package merge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAttemptWaitsForARepeatByWhatItHasToLose(t *testing.T) {
	for name, c := range map[string]struct {
		intoBranch  bool
		age, absent time.Duration
		goesOn      bool
	}{
		"a repeat comes at once":                 {false, 6 * time.Second, 2 * time.Second, true},
		"main is not held for one that does not": {false, 6 * time.Second, 4 * time.Second, false},
		"a short merge is not kept":              {true, 100 * time.Millisecond, 4 * time.Second, false},
		"a repeat has met two silent nodes":      {true, 6 * time.Second, 13 * time.Second, true},
		"nobody comes back":                      {true, time.Hour, 16 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			call, hangUp := context.WithCancel(t.Context())
			waiting, giveUp := (&Merger{Config: Config{TakesCalls: func() bool { return true }}}).outlive(call)
			waiting.patient.Store(c.intoBranch)
			time.Sleep(c.age)
			hangUp()
			time.Sleep(c.absent)
			require.Equal(t, c.goesOn, waiting.attempt.Err() == nil, name)
			giveUp()
			time.Sleep(followInterval)
		})
	}
}
