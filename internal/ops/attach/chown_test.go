package attach

import (
	"context"
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// withoutChown is a store as a node sees it that may not give a file to another user.
type withoutChown struct{ blob.Plain }

func (p withoutChown) Replace(ctx context.Context, item blob.Item, old string, contents io.ReaderAt) (string, error) {
	if item.KeepOwner {
		return "", fs.ErrPermission
	}
	return p.Plain.Replace(ctx, item, old, contents)
}

func TestRenamedPathsKeepTheirOwnerOrWait(t *testing.T) {
	s := attached(t, contents{"d": "dir", "link": "->d"})
	plain := s.driver.Plain
	s.driver.Plain = withoutChown{plain}
	s.apply(writeOp("new", "text"),
		filewire.Op{Verb: filewire.Rename, Path: "d", To: "e"}, filewire.Op{Verb: filewire.Rename, Path: "link", To: "moved"})
	require.NoError(t, s.follow(t.Context()))
	require.Equal(t, contents{"new": "text"}, s.real())
	require.Len(t, s.diverged(), 2)

	s.driver.Plain = plain
	require.NoError(t, s.retry(t.Context()))
	s.agrees(contents{"e": "dir", "moved": "->d", "new": "text"})
}
