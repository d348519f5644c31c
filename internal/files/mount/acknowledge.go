package mount

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/branch"
)

// A command asks a mount whether the branch has all its writes by reading an extended attribute. The kernel passes that
// on even when the mount refuses everything else, and the answer can say more than an errno: it is empty, or an error's code and text.

const (
	askSync  = "system.tine.sync"
	askSent  = "system.tine.sent"  // for a local mount: as askSync, but it may have lost its branch, if it lost no write
	askLeave = "system.tine.leave" // the last question: it fails if any write was ever dropped, and a local mount gives its branch up

	maxAnswer = 8 << 10
)

var errNotMounted = errors.New("not in a mounted branch, nor the root of a checkout")

// Sync returns once the branch that is mounted on dir, or above it, has all that programs have written there.
// It fails if a write has been dropped since the last Sync.
func Sync(dir string) error { return ask(dir, askSync) }

// Unmount finishes a mount and takes it off dir. It does not fail for the writes to a branch that has been discarded.
func Unmount(dir string) error {
	if !isMountRoot(dir) {
		return fmt.Errorf("nothing is mounted on %s", dir)
	}
	err := ask(dir, askLeave)
	switch {
	case errors.Is(err, branch.ErrDiscarded) || errors.Is(err, errNotMounted):
		err = nil
	case errors.Is(err, unix.ENOTCONN) && kindAt(dir) != localKind:
		err = fmt.Errorf("the mount process of %s has died, so writes to files that were open then may be lost; it is unmounted all the same", dir)
	}
	return errors.Join(err, detach(dir))
}

func ask(dir, question string) error {
	answer := make([]byte, maxAnswer)
	n, err := unix.Getxattr(dir, question, answer)
	switch {
	case errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENODATA):
		return fmt.Errorf("%s is %w", dir, errNotMounted)
	case err == nil && n > 0:
		code, message, _ := strings.Cut(string(answer[:n]), " ")
		err = &branch.Error{Code: branch.Code(code), Message: message}
	}
	if err != nil {
		return fmt.Errorf("the changes in %s are not acknowledged: %w", dir, err)
	}
	return nil
}

// asks reports whether the name of an extended attribute is a question that its caller may put.
func asks(in *fuse.InHeader, name string) bool {
	return name == askSync || name == askSent || name == askLeave && (in.Uid == 0 || int(in.Uid) == os.Geteuid())
}

func answer(err error, buf []byte) (uint32, fuse.Status) {
	if err == nil {
		return 0, fuse.OK
	}
	return fit(fmt.Sprintf("%s %.*s", branch.AsError(err).Code, maxAnswer/5, err), buf)
}

// losses is the writes that a default mount has accepted and then failed to commit. The program that made one may not have checked its close.
type losses struct{ first, unsynced error }

func (l *losses) note(path string, cause error) {
	err := fmt.Errorf("a write to %q was dropped: %w", path, cause)
	if l.first == nil || errors.Is(l.first, branch.ErrDiscarded) {
		l.first = err
	}
	l.unsynced = cmp.Or(l.unsynced, err)
}

func (m *fileSystem) acknowledge(question string) (err error) {
	for _, n := range m.openNodes() {
		m.launder(n)
	}
	m.flushAll()
	if err := m.announced(nil); err != nil {
		return err
	}
	err, m.losses.unsynced = m.losses.unsynced, nil
	if question != askLeave {
		return err
	}
	if m.temporary && m.kernel.epochs { // this process may end with its caller, and the branch's writers would wait for the lease
		m.kernel.leaving = true
		m.Unlocked(m.cache.GiveBack)
	}
	return m.losses.first
}

func (m *localFS) acknowledge(question string) error {
	m.unlocked(m.WriteBack)
	switch question {
	case askLeave:
		return m.tree.Leave()
	case askSent:
		return m.tree.Sent()
	}
	return cmp.Or(m.tree.Sync(), m.tree.Dropped())
}
