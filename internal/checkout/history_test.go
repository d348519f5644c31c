package checkout

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

func TestAStateOfFormat2IsRefusedUnlessItShowsThatNoMoveCameSince(t *testing.T) {
	never, moved := filewire.Spell{Life: 1}, filewire.Spell{Began: 9, Life: 1}
	for name, c := range map[string]struct {
		now     filewire.Spell
		commits []*commit
		want    bool
	}{
		"no move":                   {never, nil, true},
		"a move, and no commit":     {moved, nil, false},
		"a commit before a rebase":  {moved, []*commit{{Branch: 5, Life: 1, Shown: true}}, false},
		"a commit since":            {moved, []*commit{{Branch: 9, Life: 1, Shown: true}}, true},
		"one since, after a drain":  {moved, []*commit{{Branch: 12, Life: 1, Shown: true}}, true},
		"one since that never came": {moved, []*commit{{Branch: 9, Life: 1}}, false},
		"a commit before a restore": {never, []*commit{{Branch: 5, Life: 2, Shown: true}}, false},
	} {
		require.Equal(t, c.want, (&Checkout{state: state{Commits: c.commits}}).inSpell(c.now), name)
	}
}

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
