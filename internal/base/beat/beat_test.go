package beat

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNobodyWaitsWithoutCompany(t *testing.T) {
	var lone, sparse rule
	for i := range 1000 {
		require.Zero(t, lone.wait(time.Duration(i)*time.Millisecond, 7))
		require.Zero(t, sparse.wait(time.Duration(i)*3*Period, uint64(1+i)))
	}
}

func TestACrowdWaitsForOneBeatAndNotAfterItHasGone(t *testing.T) {
	r := rule{phase: Period / 2}
	var now time.Duration
	for i := range 1000 {
		now += 700 * time.Microsecond
		wait := r.wait(now, uint64(1+i))
		if i >= company {
			require.Positive(t, wait)
			require.LessOrEqual(t, wait, Period)
			require.Equal(t, r.phase, (now+wait)%Period)
		}
	}
	require.Zero(t, r.wait(now+credit, 1))
	require.Empty(t, r.paid)
}

func TestAWriterInAHurryLosesLittleOfItsTime(t *testing.T) {
	var r rule
	var now, waited time.Duration
	for other := uint64(2); now < time.Minute; other++ {
		r.wait(now, other)
		wait := r.wait(now, 1)
		now, waited = now+wait+time.Millisecond, waited+wait
	}
	require.Positive(t, waited)
	require.LessOrEqual(t, waited, (now+credit)/share)
}

func TestEveryHoldIsFollowedByAnOpening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(was time.Time) { epoch = was }(epoch)
		epoch = time.Now()
		opened := make(chan struct{}, 8)
		g := NewGate(0, func() { opened <- struct{}{} })
		for writer := uint64(1); !g.Hold(writer); writer++ {
			require.LessOrEqual(t, writer, uint64(company))
		}
		require.True(t, g.Hold(100))
		require.False(t, g.Hold(0))
		time.Sleep(3 * Period)
		require.Len(t, opened, 1)

		require.True(t, g.Hold(101))
		g.Close()
		synctest.Wait()
		require.Len(t, opened, 2)
		require.False(t, g.Hold(102))
	})
}
