package sharedfs

import (
	"bytes"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Below synchronous = FULL, SQLite does not sync a commit to its log. A merge would not see that in the draft, and would land over it.
// So a commit that follows a pause is sent before its last write returns, and fails if a merge has come first. Those that follow it closely
// wait in the draft, but only for a moment. A landing whose source began before that moment meets the first as a conflict.

// unsyncedLife is that moment. A fork, its work and its merge take longer.
const unsyncedLife = 25 * time.Millisecond

// logWatch follows the writes to a log. An heir begins afresh, and so sends the next commit at once.
type logWatch struct {
	pageSize int64
	mended   int64     // where the last commit's last header ends
	sent     time.Time // when a commit was last sent at once
}

// sendUnsynced follows a write that has succeeded.
func (m *FS) sendUnsynced(n *node, write filewire.Write) error {
	if !strings.HasSuffix(n.path, sqlite.Log) || n.removed || m.databaseAt(n.path) == nil {
		return nil
	}
	// A transaction that has outgrown its cache ends by mending its frames' checksums. Until the last is sent, the log has no commit.
	mends := write.End() == n.log.mended
	if !mends && !m.endsCommit(n, write) {
		return nil
	}
	if !mends {
		n.own().log.mended = write.End() - n.log.pageSize
	}
	if left := unsyncedLife - time.Since(n.log.sent); left > 0 && !mends {
		n.draft.timer.Reset(left)
		return nil
	}
	err := m.flush(n)
	n.own().log.sent = time.Now()
	return err
}

// endsCommit goes by where a write to a log ends, since the kernel may have split it.
func (m *FS) endsCommit(n *node, write filewire.Write) bool {
	if write.Offset == 0 {
		n.own().log.pageSize, n.own().log.mended = sqlite.PageSizeIn(write.Data), 0
	} else if n.log.pageSize == 0 {
		header, _ := m.read(n, make([]byte, sqlite.LogHeaderSize), 0) // the next write tries again
		n.own().log.pageSize = sqlite.PageSizeIn(header)
	}
	at, endsFrame := sqlite.CommitMarkBefore(write.End(), n.log.pageSize)
	if !endsFrame || n.draft == nil || n.draft.edit.Append {
		return false
	}
	mark := []byte("sent") // if it has been, it may be set
	for _, drafted := range n.draft.edit.Writes {
		drafted.CopyTo(mark, at)
	}
	return !bytes.Equal(mark, make([]byte, len(mark)))
}
