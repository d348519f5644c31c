package sharedfs

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (m *FS) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if database, isLog := strings.CutSuffix(name, sqlite.Log); isLog { // for discards
		if n, _, err := m.lookup(m.nodes.get(in.NodeId), database); err != nil {
			return m.status(err)
		} else if n != nil {
			defer m.Forget(n.id, 1)
		}
	}
	if err := m.flushBeforeRemoval(filewire.Join(m.nodes.get(in.NodeId).path, name)); err != nil {
		return m.status(err)
	}
	return m.remove(filewire.Unlink, in, name)
}

func (m *FS) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return m.remove(filewire.Rmdir, in, name)
}

func (m *FS) remove(verb filewire.Verb, in *fuse.InHeader, name string) fuse.Status {
	dir := m.nodes.get(in.NodeId)
	var victim *node
	return m.status(m.commitRemoval(in.Unique, &victim, change{
		alone: func() bool {
			n := m.paths[filewire.Join(dir.path, name)]
			return verb == filewire.Rmdir || n == nil || n.opens > 0 || n.draft != nil || n.file.Links != nil
		},
		prepare: func() ([]filewire.Op, error) {
			path, err := dir.child(name)
			if err != nil {
				return nil, err
			}
			if err := m.checkRemoval(path); err != nil {
				return nil, err
			}
			if filewire.IsDatabaseLog(path) && m.straddles(path) { // it has landed, and its database may need it
				return nil, errSteppedOver
			}
			if victim, err = m.condemn(path); err != nil || m.unborn[victim] {
				return nil, err
			}
			return []filewire.Op{{Verb: verb, Path: path, Time: time.Now().UnixNano(), Victim: m.atStake(victim), Discards: m.discards(path)}}, nil
		},
		done: func(_ *filewire.ApplyReply, err error) { m.unnamed(in.Unique, filewire.Op{Verb: verb}, victim, err) },
	}))
}

// atStake returns the inode of a victim whose later writes will go nowhere, and which must therefore really be losing its last name.
func (m *FS) atStake(victim *node) uint64 {
	if victim == nil || victim.opens == 0 || m.unborn[victim] {
		return 0
	}
	return victim.file.Inode
}

// commitRemoval commits a change that sets victim, and again if another client has moved, replaced or linked that file.
func (m *FS) commitRemoval(request uint64, victim **node, c change) error {
	if _, made := m.device.Noted(request); made {
		return nil
	}
	c.kind, c.request, c.subject = unnaming, request, victim
	for chases := 0; ; chases++ {
		*victim = nil
		err := m.commit(new(c))
		if !errors.Is(err, filewire.ErrStale) || *victim == nil || chases == maxChases {
			return err
		}
		if err := m.refresh(*victim); err != nil {
			return err
		}
	}
}

// condemn readies whatever is at path for removal. It returns the node that
// will lose its last name, if there is one, which must be passed to bury.
func (m *FS) condemn(path string) (*node, error) {
	if m.unbornIn(path) != nil {
		return nil, filewire.ErrNotEmpty
	}
	n := m.paths[path]
	if n == nil || n.file.Links != nil {
		return nil, nil
	}
	n.busy = true
	if n.opens == 0 {
		return n, nil
	}
	return n, m.preserve(n)
}

func (m *FS) bury(n *node, err error) {
	if n == nil {
		return
	}
	n.busy = false
	if err != nil {
		m.dropScratch(n)
		return
	}
	n.removed = true
	if n.opens > 0 {
		n.own().fleeting = m.unborn[n] && n.lastSent == 0
	}
	m.note(n)
	m.displace(n)
	delete(m.unborn, n)
}

func (m *FS) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	op := filewire.Op{Verb: filewire.Rename, Exclusive: in.Flags == unix.RENAME_NOREPLACE}
	switch in.Flags {
	case 0, unix.RENAME_NOREPLACE:
	case unix.RENAME_EXCHANGE:
		op.Verb = filewire.Exchange
	default:
		return fuse.EINVAL
	}
	oldDir, newDir := m.nodes.get(in.NodeId), m.nodes.get(in.Newdir)
	// A file arrives with what has been written to it, even if it is not closed yet.
	err := m.flushChild(oldDir, oldName)
	if err == nil && op.Verb == filewire.Exchange {
		err = m.flushChild(newDir, newName)
	}
	if err != nil {
		return m.status(err)
	}
	var victim *node
	return m.status(m.commitRemoval(in.Unique, &victim, change{
		alone: always,
		prepare: func() (_ []filewire.Op, err error) {
			op.Time = time.Now().UnixNano()
			if op.Path, err = oldDir.child(oldName); err == nil {
				op.To, err = newDir.child(newName)
			}
			if err == nil {
				err = cmp.Or(m.checkRemoval(op.Path), m.checkRemoval(op.To))
			}
			if err == nil && op.Verb == filewire.Rename {
				victim, err = m.condemn(op.To)
			}
			op.Victim = m.atStake(victim)
			return []filewire.Op{op}, err
		},
		done: func(_ *filewire.ApplyReply, err error) {
			m.unnamed(in.Unique, op, victim, err)
		},
	}))
}

// unnamed follows the commit of a removal or a rename.
func (m *FS) unnamed(request uint64, op filewire.Op, victim *node, err error) {
	m.bury(victim, err)
	if err != nil {
		return
	}
	m.device.Note(request, kernel.Progress{})
	if op.Verb != filewire.Rename && op.Verb != filewire.Exchange {
		return
	}
	m.move(op.Path, op.To, op.Verb == filewire.Exchange)
	for _, path := range []string{op.To, op.Path} {
		if dir, name := filewire.Split(path); m.paths[dir] != nil {
			m.noteMove(m.paths[dir], name, m.paths[path])
		}
	}
}

func (m *FS) flushChild(dir *node, name string) error {
	if n := m.paths[filewire.Join(dir.path, name)]; n != nil && n.draft != nil {
		return m.flush(n)
	}
	return nil
}

// move gives the nodes at and below a path their new paths.
func (m *FS) move(from, to string, exchange bool) {
	moved := map[*node]string{}
	gather := func(from, to string) {
		top := m.paths[from]
		if top == nil {
			return
		}
		moved[top] = to
		if !top.file.Mode.IsDir() {
			return
		}
		for path, n := range m.paths {
			if filewire.Within(path, from) {
				moved[n] = to + path[len(from):]
			}
		}
	}
	gather(from, to)
	if exchange {
		gather(to, from)
	}
	for n := range moved {
		m.displace(n)
	}
	for n, path := range moved {
		m.place(n, path)
	}
}
