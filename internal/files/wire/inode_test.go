package filewire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANumberIsTracedThroughManyDerivations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, first := range []uint64{RootInode + 1, 1 << saltBits, inodes + RootInode, random.Uint64N(inodes)} {
		for last, i := first, 0; i < 100; i++ {
			require.NotEqual(t, last, DeriveInode(last, "a/b", last))
			last = DeriveInode(last, "a/b", random.Uint64())
			require.True(t, last > RootInode && last < 1<<53)
			require.True(t, Derived(last, first, "a/b") && Derived(first, last, "a/b"))
			require.False(t, Derived(last, first, "a/c") || Derived(last, random.Uint64N(inodes), "a/b"))
		}
	}
}
