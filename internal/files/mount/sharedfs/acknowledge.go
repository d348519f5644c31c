package sharedfs

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// losses is the writes that a default mount has accepted and then failed to commit. The program that made one may not have checked its close.
type losses struct{ first, unsynced error }

func (l *losses) note(path string, cause error) {
	err := fmt.Errorf("a write to %q was dropped: %w", path, cause)
	if l.first == nil || errors.Is(l.first, branch.ErrDiscarded) {
		l.first = err
	}
	l.unsynced = cmp.Or(l.unsynced, err)
}

func (m *FS) acknowledge(question string) (err error) {
	for _, n := range m.openNodes() {
		m.launder(n)
	}
	m.flushAll()
	if err := m.announced(nil); err != nil {
		return err
	}
	err, m.losses.unsynced = m.losses.unsynced, nil
	if question != kernel.AskLeave {
		return err
	}
	if m.temporary && m.kernel.epochs { // this process may end with its caller, and the branch's writers would wait for the lease
		m.kernel.leaving = true
		m.Unlocked(m.cache.GiveBack)
	}
	return m.losses.first
}
