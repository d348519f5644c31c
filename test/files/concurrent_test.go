package files

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Threads that race on the same few names have no one right outcome. But no
// call may fail as only a broken mount would, and what the mount shows at the
// end must be what it has committed.
func TestRacingThreadsLeaveTheMountAsCommitted(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		b := fork(t, "main")
		dir := mounted(t, b)
		var threads sync.WaitGroup
		for i := range uint64(6) {
			a := &actor{Rand: rand.New(rand.NewPCG(seed, i)), root: dir}
			threads.Go(func() {
				defer a.closeAll(t)
				for range *steps / 4 {
					call, result := a.step()
					assert.NotRegexp(t, "EIO|ESTALE", result, call)
				}
			})
		}
		threads.Wait()
		require.Equal(t, survey(t, mounted(t, fork(t, b.Name))), survey(t, dir))
	})
}

// Each mount works in its own directory, so every write recalls the other's lease and changes nothing that it reads.
func TestRecallsDoNotDisturbAMountAtWork(t *testing.T) {
	b := fork(t, "main")
	for i := range uint64(2) {
		dir := fmt.Sprint(mounted(t, b), "/", i)
		require.NoError(t, os.Mkdir(dir, 0o755))
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			differ(t, *firstSeed+i, *steps, dir)
		})
	}
}
