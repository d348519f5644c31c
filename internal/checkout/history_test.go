package checkout

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoiningOldCommitsChangesNoTreeAndBoundsTheState(t *testing.T) {
	defer func(was int) { remembered = was }(remembered)
	remembered = 10
	random, c := rand.New(rand.NewPCG(1, 2)), &Checkout{state: state{Base: paths{"0": {}}}}
	for i := range 200 {
		next := &commit{Shown: random.IntN(4) > 0, After: paths{fmt.Sprint(random.IntN(8)): nil, fmt.Sprint(random.IntN(8)): {UID: uint32(i)}}}
		c.Commits = append(c.Commits, next)
		now, before := c.replay(c.Commits), c.replay(c.Commits[:i])
		c.joinOldest()
		require.Equal(t, now, c.replay(c.Commits))
		require.Equal(t, before, c.replay(c.Commits[:i]))
	}
	kept := 0
	for _, each := range c.Commits {
		kept += len(each.After)
	}
	require.Less(t, kept, 40)
}
