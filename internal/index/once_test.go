package index_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

// A first attempt takes effect, a second is held back, and a third is answered by a node that has nothing cached.
func TestAnsweredRepeatKeepsOutALateOne(t *testing.T) {
	t.Parallel()
	cluster := indextest.Start(t, 3, index.Config{Shards: 1})
	view := cluster.Fork(cluster.Main)
	try := func(node int, request byte, repeat bool, answer string) string {
		got, err := cluster.Index(node).Once(t.Context(), view, index.Attempt{Request: [16]byte{request}, Repeat: repeat}, func(txn index.Txn) ([]byte, error) {
			txn.Put(index.Objects, "key", &index.Entry{ETag: answer})
			return []byte(answer), nil
		})
		require.NoError(t, err)
		return string(got)
	}
	require.Equal(t, "first", try(0, 1, false, "first"))
	require.Equal(t, "first", try(1, 1, true, "third"))
	require.Equal(t, "lone", try(0, 2, false, "lone"))
	require.NoError(t, cluster.Index(0).ForgetChanges(t.Context(), view))
	require.Equal(t, "first", try(2, 1, true, "second"))
	require.Equal(t, "lone", try(2, 2, true, "again"), "the first retry may come after any time")
}
