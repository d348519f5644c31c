package localfs

import (
	"fmt"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// A program asks what has changed below a directory by reading an extended attribute of it, which works from any sandbox.
// The answer is a token, a flag and the paths, each ended by a zero. It comes in pieces, until an empty one.

const (
	askChanges = "system.tine.changes."
	// QuestionFormat has a random number, how much of the answer has been read, the witness's inode and the token.
	QuestionFormat = askChanges + "%d %d %d %q"
	maxUnread      = 16 // answers
)

func (m *FS) tellChanges(in *fuse.InHeader, question string, buf []byte) (uint32, fuse.Status) {
	dir := m.tree.Node(in.NodeId)
	var shown fuse.Attr
	m.describe(dir, &shown)
	if !kernel.Asks(in, kernel.AskLeave) && in.Uid != shown.Uid { // the answer has names from directories that others may not read
		return 0, fuse.EACCES
	}
	var id, witness uint64
	var read uint
	var token string
	if _, err := fmt.Sscanf(question, QuestionFormat, &id, &read, &witness, &token); err != nil || len(buf) == 0 {
		return 0, fuse.EINVAL
	}
	if read == 0 {
		changes, err := m.tree.Changed(dir, token, witness)
		if err != nil {
			return 0, m.status(err)
		}
		if m.unread == nil || len(m.unread) == maxUnread { // their askers may have died; any other gets an error
			m.unread = map[uint64]string{}
		}
		m.unread[id] = strings.Join(append([]string{changes.Token, fmt.Sprint(changes.Unknown)}, changes.Paths...), "\x00") + "\x00"
	}
	answer := m.unread[id]
	if read > uint(len(answer)) {
		return 0, fuse.Status(unix.ESTALE)
	}
	if read == uint(len(answer)) {
		delete(m.unread, id)
	}
	return uint32(copy(buf, answer[read:])), fuse.OK
}
