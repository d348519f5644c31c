package branching_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

var chain = flag.Int("chain", 1100, "checkpoints in the long chain")

// An agent checkpoints by forking its branch and discarding the one before.
func TestALongChainOfCheckpointsReadsAndMerges(t *testing.T) {
	c, ctx := shared, t.Context()
	main := newSite(t)
	name, want := main.Name, []string{}
	for step := 1; step <= *chain; step++ {
		next := c.Fork(t, name)
		if step%10 == 0 {
			key := fmt.Sprint("step", step)
			s := open(t, main.area, next)
			s.set(key, key)
			s.set("latest", key)
			want = append(want, key, key, "latest", key)
		}
		if name != main.Name {
			require.NoError(t, c.Client.Discard(ctx, api.DiscardRequest{Branches: []string{name}}))
		}
		name = next.Name
	}
	require.Equal(t, everywhere(want...), open(t, main.area, c.Branch(t, name)).read())
	require.True(t, c.Merge(t, name).Landed)
	require.Equal(t, everywhere(want...), main.read())
}
