package blob_test

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// testOddKeys needs a server that keeps keys as paths. Each key is either stored as it is, or refused.
func testOddKeys(t *testing.T, driver blob.Driver) {
	ctx, plain := t.Context(), blob.NewStore(driver).Plain()
	put := func(key string, nested bool) (string, error) {
		return plain.Replace(ctx, blob.Item{Path: key, Size: int64(len(key)), Nested: nested}, "", strings.NewReader(key))
	}
	tag, err := put("real/y", false)
	require.NoError(t, err)
	want := []string{"real/y"}
	for _, key := range []string{"real//y", "/real/y", "real/./y", "real/x/../y", `real\y`, "real/y/below", "real/y/"} {
		_, err := plain.Stat(ctx, key)
		require.ErrorIs(t, err, fs.ErrNotExist, key)
		require.NoError(t, plain.Remove(ctx, key, tag), key)
		if _, err := put(key, strings.HasPrefix(key, "real/y/")); err == nil {
			want = append(want, key)
		} else {
			require.ErrorIs(t, err, branch.ErrUnsupported, key)
		}
	}
	var found []string
	for item, err := range plain.Walk(ctx, "") {
		require.NoError(t, err)
		found = append(found, item.Path)
	}
	require.ElementsMatch(t, want, found)
	for name, err := range plain.Reserved(ctx) {
		require.Fail(t, "a probe is left", "%q %v", name, err)
	}
}
