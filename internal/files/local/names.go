package local

import (
	"errors"
	"io/fs"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A batch that the branch refused could never be sent, so each change of a name is first held to all of package tree's rules.
// The kernel has checked the types of what it names, and keeps the directories locked for as long as a call waits.

// maxMoveBytes keeps the records that a directory's move writes within one commit, with room for the rest of a batch.
const maxMoveBytes = 24 << 20

// free returns the path of a name that a listed directory can take, if it has none such.
func (t *Tree) free(dir *Node, name string) (string, error) {
	path := filewire.Join(dir.dir.path, name)
	switch {
	case dir.misnames(name) || t.fencedBy(dir, name, changing) != nil:
		return "", filewire.ErrStale
	case dir.Links == 0:
		return "", branch.ErrNotFound
	case len(name) > filewire.MaxName || len(path) > t.maxPath:
		return "", filewire.ErrNameTooLong
	case path == blob.Reserved:
		return "", filewire.ErrNotPermitted
	case dir.dir.entries[name] != nil:
		return path, branch.ErrExists
	}
	return path, nil
}

func (t *Tree) touchDir(dir *Node, now int64) { t.touch(dir, now).Modified = now }

// Make gives a directory a new file, of which only the mode, owner and target count. The thread is the caller's.
func (t *Tree) Make(dir *Node, name string, file filewire.File, thread uint32) (*Node, error) {
	k := ordinary
	switch file.Mode.Type() {
	case 0:
		k = rewriting
	case fs.ModeDir, fs.ModeSymlink, fs.ModeNamedPipe, fs.ModeSocket:
	default:
		return nil, filewire.ErrNotPermitted
	}
	if len(file.Target) > filewire.MaxPath {
		return nil, filewire.ErrNameTooLong
	}
	if err := t.list(dir); err != nil {
		return nil, err
	}
	t.awaitFence(dir, name, changing)
	now, err := t.admitTo(dir, k, 0)
	if err != nil {
		return nil, err
	}
	path, err := t.free(dir, name)
	if err != nil {
		return nil, err
	}
	file.Mode, file.GID = dir.File.Bequeath(file.Mode, file.GID)
	file.Inode, file.Size, file.Modified, file.Changed = filewire.NewInode(), int64(len(file.Target)), now, now
	n := t.newNode(&file)
	n.base, n.shared = noContents, false
	enter(dir, name, n)
	t.names++
	t.log(filewire.Op{Verb: filewire.Create, Exclusive: true, Path: path, To: file.Target, Time: now, Inode: file.Inode, Mode: file.Mode, UID: file.UID, GID: file.GID}, 1)
	if n.dir != nil {
		n.dir.entries = map[string]*entry{}
	}
	if k == rewriting {
		n.born = len(t.open.ops)
		t.touch(n, now)
		t.rewrites.begin(n, thread)
	}
	t.touchDir(dir, now)
	t.noteChange()
	return n, nil
}

var noContents = &filewire.File{}

// Link gives a file another name.
func (t *Tree) Link(n, dir *Node, name string) error {
	if err := t.list(dir); err != nil {
		return err
	}
	t.awaitFence(dir, name, changing)
	now, err := t.admitTo(n, ordinary, 0)
	if err != nil {
		return err
	}
	path, err := t.free(dir, name)
	switch {
	case err != nil:
		return err
	case n.Links == 0:
		return branch.ErrNotFound
	case n.Links >= filewire.MaxLinks || n.recordBytes(n.Links+1, len(path)-n.pendingBytes()) > maxMoveBytes/2: // fit has bounded those
		return filewire.ErrTooManyLinks
	}
	before := n.recordBytes(n.Links, 0)
	n.Links++
	n.born = 0
	t.log(filewire.Op{Verb: filewire.Link, Path: n.path(), To: path, Time: now}, 1)
	enter(dir, name, n)
	t.names++
	t.touch(n, now)
	t.touchDir(dir, now)
	t.weigh(n.Links/8+(n.recordBytes(n.Links, 0)-before)/weightBytes, 0)
	t.noteChange()
	return nil
}

// condemn lists what the removal of a name will need, if the directory has that name.
func (t *Tree) condemn(dir *Node, name string) error {
	n, err := t.lookupToChange(dir, name)
	switch {
	case n == nil:
		return err
	case n.dir != nil:
		return t.list(n)
	}
	return t.listNames(n)
}

// unname takes a name from its node, which must not be a directory with entries. The caller removes the entry, or gives it to another.
func (t *Tree) unname(e *entry, now int64) {
	n, dir := e.node, e.parent
	t.noteLeaving(e)
	n.dropName(e)
	n.Links--
	t.names--
	t.touch(n, now)
	t.touchDir(dir, now)
	if n.Links == 0 {
		delete(t.linked, n.File.Inode)
		t.orphan(n)
	}
}

func occupied(e *entry) bool { return e.node.dir != nil && len(e.node.dir.entries) > 0 }

// Remove takes away the name of a file or of an empty directory.
func (t *Tree) Remove(dir *Node, name string) error {
	if err := t.condemn(dir, name); err != nil {
		return err
	}
	t.awaitFence(dir, name, unnaming)
	now, err := t.admit(removing)
	if err != nil {
		return err
	}
	e, err := existing(dir, name)
	if err != nil {
		return err
	}
	if occupied(e) {
		return filewire.ErrNotEmpty
	}
	if err := t.checkFence(dir, name, unnaming); err != nil {
		return err
	}
	if again, err := t.fit(e.node, e.node.Links-1, 0); err != nil {
		return err
	} else if again {
		return t.Remove(dir, name)
	}
	t.log(filewire.Op{Verb: filewire.Remove, Path: e.path(), Time: now, Discards: discards(dir, name)}, 1)
	t.unname(e, now)
	e.leave()
	t.noteChange()
	return nil
}

// Rename moves a name, in place of whatever has the new one. With exchange that moves the other way.
func (t *Tree) Rename(oldDir *Node, oldName string, newDir *Node, newName string, exchange bool) error {
	defer t.walk()()
	in := t.cache
	err := t.readyToMove(oldDir, oldName)
	if err == nil && exchange {
		err = t.readyToMove(newDir, newName)
	} else if err == nil {
		err = t.condemn(newDir, newName)
	}
	if err != nil {
		return err
	}
	t.awaitFence(newDir, newName, changing)
	now, err := t.admit(ordinary)
	if err != nil {
		return err
	}
	if t.cache != in { // a move has undone what was listed
		return filewire.ErrStale
	}
	from, err := existing(oldDir, oldName)
	if err != nil {
		return err
	}
	path, err := t.free(newDir, newName)
	to := newDir.dir.entries[newName]
	switch {
	case err != nil && !errors.Is(err, branch.ErrExists):
		return err
	case to == nil && exchange:
		return branch.ErrNotFound
	case to != nil && to.node == from.node:
		return nil
	case to != nil && !exchange && occupied(to):
		return filewire.ErrNotEmpty
	}
	op, cost := filewire.Op{Verb: filewire.Rename, Path: from.path(), To: path, Time: now}, move{}
	cost.add(from.node, len(op.Path), len(op.To))
	if exchange {
		op.Verb = filewire.Exchange
		cost.add(to.node, len(op.To), len(op.Path))
	} else if to != nil && to.node.Links > 1 {
		cost.add(to.node, len(op.To), len(op.To)) // its other names are written again
	}
	if cost.bytes > maxMoveBytes && cost.unsent && len(t.queue)+len(t.open.dirty) > 0 && !t.overtaken {
		if err := t.flushUnlessMoved(); err != nil {
			return err
		}
		return t.Rename(oldDir, oldName, newDir, newName, exchange) // which now knows what those writes take
	}
	if err := cost.check(t.maxPath); err != nil {
		return err
	}
	if need := int64(cost.records*nameBytes + cost.bytes); t.room.lacks(need) && !t.overtaken { // as in admit
		if err := t.findRoom(need); err != nil {
			return err
		}
		return t.Rename(oldDir, oldName, newDir, newName, exchange) // the lock was let go
	}
	weight := max(cost.records, cost.bytes/weightBytes)
	if weight > maxWeight {
		t.seal()
	}
	t.log(op, weight)
	moved := from.node
	t.noteLeaving(from)
	t.diary.noteMove(moved, op.Path, op.To)
	switch {
	case exchange:
		t.noteLeaving(to)
		t.diary.noteMove(to.node, op.To, op.Path)
		t.arrive(from.give(to.node), now)
	case to != nil:
		from.leave()
		t.unname(to, now)
	default:
		from.leave()
		to = enter(newDir, newName, moved)
	}
	t.arrive(to.give(moved), now)
	t.touchDir(oldDir, now)
	t.noteChange()
	return nil
}

func (t *Tree) readyToMove(dir *Node, name string) error {
	n, err := t.lookupToChange(dir, name)
	if n == nil || n.dir == nil {
		return err
	}
	return t.listBelow(n, filewire.MaxMoves)
}

// arrive is the second half of a move.
func (t *Tree) arrive(e *entry, now int64) {
	t.touchDir(e.parent, now)
	t.noted.Note(e.node)
	t.follow(e.node)
}

// follow gives the directories below one that has moved their new paths. The branch gives a file
// with several names a new ctime when one moves, which git would take for a change, so that is set back.
func (t *Tree) follow(n *Node) {
	if n.Links > 1 {
		t.touch(n, n.File.Changed)
	}
	if n.dir == nil {
		return
	}
	n.dir.diverged = true
	t.noted.Note(n)
	for _, e := range n.dir.entries {
		if e.node.dir != nil {
			e.node.dir.path = e.path()
		}
		t.follow(e.node)
	}
}

// move adds up what a rename costs the branch.
type move struct {
	records, bytes, longest int
	unsent                  bool // some of the files have drafts
}

// add counts a node and all below it, given the lengths of its old and new paths.
func (m *move) add(n *Node, from, to int) {
	m.records++
	m.bytes += n.recordBytes(n.Links, max(to-from, 0)*n.Links) + from + to
	m.longest, m.unsent = max(m.longest, to), m.unsent || len(n.drafts) > 0
	if n.dir == nil {
		return
	}
	m.records++ // its times
	m.bytes += from + to + plainRecord
	for name, e := range n.dir.entries {
		m.add(e.node, from+1+len(name), to+1+len(name))
	}
}

func (m *move) check(maxPath int) error {
	if m.longest > maxPath {
		return filewire.ErrNameTooLong
	}
	if m.records > filewire.MaxMoves || m.bytes > maxMoveBytes {
		return filewire.ErrTooManyMoves
	}
	return nil
}
