package files

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// It counts the cluster's calls, and so runs alone.
func TestAColdLocalMountFetchesInBatchesAndSendsNoScouts(t *testing.T) {
	const sum = "find . -type f | sort | xargs cat | cksum"
	prepared := fork(t, "main")
	want := sh(t, owned(t, prepared), "mkdir -p {a,b}/{c,d}; for f in {a,b}/{c,d}/{1..100}; do head -c $RANDOM /dev/urandom >$f; done; "+sum)
	calls := func() int {
		return shared.Counted(t, `tine_request_seconds_count{door="file",op="read"}`) + shared.Counted(t, `tine_request_seconds_count{door="file",op="gather"}`)
	}
	dir, pid := mountedAloneWith(t, fork(t, prepared.Name), []string{"--local"})
	before := calls()
	require.Equal(t, want, sh(t, dir, sum))
	require.InDelta(t, 50, calls()-before, 49, "calls for 400 files")
	require.Empty(t, sh(t, "/", fmt.Sprintf("cat /proc/%d/task/*/children", pid)))
}

// So does this.
func TestAColdLocalMountWalksAheadOfAScanAndNotFar(t *testing.T) {
	prepared := fork(t, "main")
	sh(t, owned(t, prepared), `mkdir -p {1..10}/{1..80}; for f in {1..10}/{1..80}/{a,b}; do echo $f >$f; done; sync .`)
	calls := func(op string) int { return shared.Counted(t, `tine_request_seconds_count{door="file",op="`+op+`"}`) }
	dir, _ := mountedAloneWith(t, fork(t, prepared.Name), []string{"--local"})
	lists, fetches := calls("list"), calls("read")+calls("gather")
	require.Equal(t, "160\n", sh(t, dir, `grep -r / 1 | awk -F: '$1 == $2' | wc -l`))
	require.Less(t, calls("list")-lists, 600, "listings, for a scan of 80 directories in 800")
	require.Equal(t, "1600\n", sh(t, dir, `grep -r / * | awk -F: '$1 == $2' | wc -l`))
	require.Less(t, calls("read")+calls("gather")-fetches, 500, "calls, where one for each directory would be 800")
}

func TestAGatherChecksEachPiece(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", []byte("abc"), 0o644))
	session := filewire.Open(b.Doors.File, b.Doors.TLS, b.Credentials.User, b.Credentials.Secret)
	f, err := filewire.Call(t.Context(), session, filewire.StatCall, filewire.StatRequest{Path: "f"})
	require.NoError(t, err)
	good := filewire.ReadRequest{Extent: f.File.Extents[0], Seal: f.File.Seal(0), Length: 3}
	unsealed, long, huge := good, good, good
	unsealed.Seal, long.Length, huge.Length = nil, 4, filewire.MaxWrite
	pieces, err := filewire.Call(t.Context(), session, filewire.GatherCall, []filewire.ReadRequest{unsealed, good, long})
	require.NoError(t, err)
	require.Equal(t, `["" "abc" ""]`, fmt.Sprintf("%q", *pieces))
	for _, reads := range [][]filewire.ReadRequest{{good, huge}, make([]filewire.ReadRequest, filewire.MaxGather+1)} {
		_, err = filewire.Call(t.Context(), session, filewire.GatherCall, reads)
		require.ErrorIs(t, err, branch.ErrInvalid)
	}
}
