package views

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefixSealsOnlyWhatWasSealed(t *testing.T) {
	r, stranger, mark := &Runtime{key: []byte("ours")}, &Runtime{key: []byte("theirs")}, Mark("TABLE t")
	require.Equal(t, r.Seal(mark, "/* b */ SELECT 1"), r.Prefix("/* b */ ", r.Seal(mark, "SELECT 1")))
	require.Equal(t, "/* b */ "+stranger.Seal(mark, "SELECT 1"), r.Prefix("/* b */ ", stranger.Seal(mark, "SELECT 1")))
}
