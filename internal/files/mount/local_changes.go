package mount

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/local"
)

// A program asks what has changed below a directory by reading an extended attribute of it, which works from any sandbox.
// The answer is a token, a flag and the paths, each ended by a zero. It comes in pieces, until an empty one.

const (
	askChanges = "system.tine.changes."
	// questionFormat has a random number, how much of the answer has been read, the witness's inode and the token.
	questionFormat = askChanges + "%d %d %d %q"
	maxXattr       = 64 << 10
	maxUnread      = 16 // answers
)

// Changed returns what has changed below a directory of a local mount since a token, which was read from the file at witness.
// It fails for any other directory, and if something else is mounted below it.
func Changed(dir, token, witness string) (local.Changes, error) {
	var file unix.Stat_t
	device := deviceAt(unix.AT_FDCWD, dir)
	if !isFUSE(dir) || !seesAllBelow(dir, device) {
		return local.Changes{}, errors.New("not wholly in a local mount")
	}
	if unix.Stat(witness, &file) != nil || file.Dev != device {
		file.Ino = 0
	}
	var answer strings.Builder
	piece := make([]byte, maxXattr)
	for id := rand.Uint64(); ; { //nolint:gosec // it is no secret
		n, err := unix.Getxattr(dir, fmt.Sprintf(questionFormat, id, answer.Len(), file.Ino, token), piece)
		if err != nil {
			return local.Changes{}, err
		}
		if n == 0 {
			break
		}
		answer.Write(piece[:n])
	}
	fields := strings.Split(answer.String(), "\x00")
	return local.Changes{Token: fields[0], Unknown: fields[1] == "true", Paths: fields[2 : len(fields)-1]}, nil
}

// seesAllBelow reports whether a directory is in a mount of Tine's, and not in some view of one, and has no other mount below it.
func seesAllBelow(dir string, device uint64) bool {
	below := strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(strings.TrimSuffix(dir, "/") + "/")
	ours := map[string]bool{}
	var covered []string // not all are ours: a mount that ours hides has such a path too
	for m := range mountTable {
		if strings.HasPrefix(m.point, below) {
			covered = append(covered, m.parent)
		}
		if m.isOurs(device) {
			ours[m.id] = true
		}
	}
	return len(ours) > 0 && !slices.ContainsFunc(covered, func(id string) bool { return ours[id] })
}

func (m *localFS) tellChanges(in *fuse.InHeader, question string, buf []byte) (uint32, fuse.Status) {
	dir := m.tree.Node(in.NodeId)
	var shown fuse.Attr
	m.describe(dir, &shown)
	if !asks(in, askLeave) && in.Uid != shown.Uid { // the answer has names from directories that others may not read
		return 0, fuse.EACCES
	}
	var id, witness uint64
	var read uint
	var token string
	if _, err := fmt.Sscanf(question, questionFormat, &id, &read, &witness, &token); err != nil || len(buf) == 0 {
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
