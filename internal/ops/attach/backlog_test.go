package attach

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/index"
)

func TestNeitherDigestsNorAnotherStoreHideAWriteOrGiveWriteBackWork(t *testing.T) {
	t.Parallel()
	originals := contents{}
	for i := range 2*pageSize + 1 {
		originals[fmt.Sprint(i)] = "original"
	}
	s, ctx := attached(t, originals), t.Context()
	require.NoError(t, s.update(ctx, func(txn index.Txn) error {
		txn.Put(index.Objects, "elsewhere", &index.Entry{})
		return nil
	}))
	s.apply(writeOp("notes", "written"))
	for _, work := range []func(keys, ledger []string) []string{s.due, s.suspect} {
		backlog, err := s.index.Backlog(ctx, s.space, 1, work)
		require.NoError(t, err)
		require.Equal(t, []string{"notes"}, backlog.Names)
	}
	status, err := s.status(ctx)
	require.NoError(t, err)
	require.Equal(t, 1, status.Pending)
	require.Positive(t, status.LagSeconds)
	require.NoError(t, s.follow(ctx))
	require.Equal(t, "written", s.real()["notes"])
}
