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
		require.Zero(t, sparse.wait(time.Duration(i)*24*time.Millisecond, uint64(1+i)))
	}
}

func TestACrowdWaitsForOneBeatAndNotAfterItHasGone(t *testing.T) {
	r := rule{phase: Period / 2}
	var now time.Duration
	for i := range 2000 {
		now += 700 * time.Microsecond
		switch wait := r.wait(now, uint64(1+i%200)); {
		case now < welcome:
			require.Zero(t, wait)
		case now > 2*welcome:
			require.Positive(t, wait)
			require.LessOrEqual(t, wait, Period)
			require.Equal(t, r.phase, (now+wait)%Period)
		}
	}
	require.Zero(t, r.wait(now, 999), "a newcomer")
	require.Zero(t, r.wait(now+3*window, 1))
	for writer := range uint64(company) {
		r.wait(now+2*memory, 1000+writer)
	}
	require.Len(t, r.accounts, 1)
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
	require.LessOrEqual(t, waited, now/16)
}

func TestEveryHoldIsFollowedByAnOpening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(was time.Time) { epoch = was }(epoch)
		epoch = time.Now()
		opened := make(chan struct{}, 8)
		g := NewGate(0, func() { opened <- struct{}{} })
		for range 2 {
			time.Sleep(welcome)
			for writer := range uint64(2 * company) {
				g.Hold(90 + writer)
			}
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

func TestAPartyWorksTogetherAndOpensOnceAllHaveQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(was time.Time) { epoch = was }(epoch)
		epoch = time.Now()
		opened := make(chan struct{}, 8)
		g := NewGate(0, func() { opened <- struct{}{} })
		defer g.Close()
		_, alone := g.Gather(t.Context(), 100)
		require.False(t, alone.Use())
		for range 2 {
			time.Sleep(welcome)
			for writer := range uint64(2 * company) {
				g.Hold(90 + writer)
			}
		}
		gather := func() (first, second *Ticket) {
			other := make(chan *Ticket)
			go func() {
				ctx, _ := g.Gather(t.Context(), 101)
				other <- TicketIn(ctx)
			}()
			_, first = g.Gather(t.Context(), 100)
			return first, <-other
		}
		first, second := gather()
		require.Zero(t, time.Since(epoch)%Period)
		require.True(t, first.Use())
		require.False(t, first.Use())
		synctest.Wait()
		require.Empty(t, opened)
		require.True(t, second.Use())
		synctest.Wait()
		require.Len(t, opened, 1)

		first, second = gather()
		require.True(t, first.Use())
		time.Sleep(linger)
		synctest.Wait()
		require.Len(t, opened, 2, "nobody waits long for a straggler")
		require.False(t, second.Use())
	})
}
