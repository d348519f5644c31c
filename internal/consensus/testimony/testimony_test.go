package testimony_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/consensus/testimony"
)

type numbers = testimony.Numbers

// ear keeps the notes that it has taken.
type ear struct {
	sync.Mutex
	notes        []numbers
	silent, down bool
}

func (e *ear) set(silent, down bool) {
	e.Lock()
	defer e.Unlock()
	e.silent, e.down = silent, down
}

func (e *ear) taken() []numbers {
	e.Lock()
	defer e.Unlock()
	return e.notes
}

func (e *ear) witness() testimony.Witness {
	note := func(ctx context.Context, n numbers) error {
		e.Lock()
		silent, down := e.silent, e.down
		if !silent && !down {
			e.notes = append(e.notes, n)
		}
		e.Unlock()
		if silent {
			<-ctx.Done()
		}
		if silent || down {
			return errors.New("not heard")
		}
		return nil
	}
	return testimony.Witness{Note: note, Patience: func() time.Duration { return time.Second }}
}

func TestTheSecondWitnessHearsOnlyWhileTheFirstIsDeaf(t *testing.T) {
	for _, silent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var first, second ear
			told := testimony.Start(first.witness(), second.witness())
			defer told.Close()
			require.NoError(t, told.Tell(t.Context(), numbers{1: 10, 2: 1}))
			require.NoError(t, told.Tell(t.Context(), numbers{1: 11, 2: 1}))
			require.Equal(t, []numbers{{1: 10, 2: 1}, {1: 11}}, first.taken())
			require.Empty(t, second.taken())

			first.set(silent, !silent)
			require.NoError(t, told.Tell(t.Context(), numbers{1: 12, 2: 1}))
			require.NoError(t, told.Tell(t.Context(), numbers{3: 5}))
			require.Equal(t, []numbers{{1: 12}, {1: 12, 3: 5}}, second.taken())

			first.set(false, false)
			time.Sleep(time.Minute)
			require.Equal(t, []numbers{{1: 12, 3: 5}}, first.taken()[2:], "it catches up with nobody waiting")
			require.Equal(t, []numbers{{}}, second.taken()[2:], "whose note is then withdrawn")
		})
	}
}

func TestNobodyWaitsForTwoDeafWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := ear{silent: true}, ear{silent: true}
		told := testimony.Start(first.witness(), second.witness())
		defer told.Close()
		require.NoError(t, told.Tell(t.Context(), numbers{1: 1}))

		second.set(false, false)
		time.Sleep(time.Minute)
		require.NoError(t, told.Tell(t.Context(), numbers{1: 2}))
		require.Equal(t, []numbers{{1: 1}, {1: 2}}, second.taken())
	})
}

func TestWhatNobodyHasHeardIsNoSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := ear{silent: true}, ear{}
		told := testimony.Start(first.witness(), second.witness())
		soon, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.Error(t, told.Tell(soon, numbers{1: 1}))
		told.Close()
		require.Error(t, told.Tell(t.Context(), numbers{1: 1}))
	})
}
