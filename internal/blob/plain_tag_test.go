package blob

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFileIsNotTheOneWhoseNumberItWasGiven(t *testing.T) {
	const inode, changed = 77, 2000
	old := fmt.Sprintf(tagFormat, 10, -5, inode, changed)
	file := func(size int, born time.Time) *Item {
		return &Item{Tag: fmt.Sprintf(tagFormat, size, -5, inode, 2*changed), Inode: inode, Born: born}
	}
	require.True(t, file(11, time.Unix(0, changed)).Had(old), "edited in place")
	require.False(t, file(11, time.Unix(0, changed+1)).Had(old), "born since")
	require.False(t, file(11, time.Time{}).Had(old), "nothing tells")
	require.True(t, file(10, time.Time{}).Had(old), "only its mode has changed")
}
