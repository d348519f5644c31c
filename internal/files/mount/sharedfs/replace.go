package sharedfs

import (
	"slices"
	"strings"
	"time"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A move never edits an SQLite database that is open. If any file of its family differs, all of their nodes are retired (retired.go),
// and the next lookup makes new ones. Package sqlite says why that is enough, and fence.go does the rest.
// Each mount sees to its own programs, and so never has to wait for another's.
//
// A move also retires a removed file that it brings back, whose writes would otherwise succeed and go nowhere. It looks only at
// the names that the file has had while it was open. The whole tree is searched before the next write, so that no move waits for that.

// evidence is what shows a file to be a database where SQLite's locks do not reach the mount, as from gVisor.
type evidence struct {
	headed bool // a program has read or written SQLite's header
	sought bool // its journal has been looked up
	ousted bool // it may be one, and a move has taken it from its name while it was open
	hidden bool // its journal or log has been written with no lock in sight, whatever other programs have taken

	// These two last until the file is next closed by all.
	locked bool // SQLite has locked it
	unseen bool // SQLite has used it, and taken no lock first
}

func (n *node) isLockedAsDatabase() bool { return n != nil && n.locks != nil && n.locks.database }

func (n *node) mayBeDatabase() bool {
	return n.file.Mode.IsRegular() && sqlite.MayBe(n.draft.over(n.file).Size)
}

func (m *FS) isDatabase(n *node) bool {
	if n.evidence.headed || n.isLockedAsDatabase() {
		return true
	}
	hinted := n.evidence.sought || m.paths[n.path+sqlite.Journal] != nil || m.paths[n.path+sqlite.Log] != nil
	return hinted && n.mayBeDatabase()
}

// seek is for a name that a program has looked up. It reports whether the kernel may keep the answer that it is absent.
// A database with no header, or a connection whose locks do not show, may be known only by the search for its journal. So every such search must come here.
func (m *FS) seek(dir *node, name string) (keep bool) {
	database, isJournal := strings.CutSuffix(name, sqlite.Journal)
	if !isJournal {
		return true
	}
	path := filewire.Join(dir.path, database)
	for old := range m.opened {
		if old.evidence.ousted && slices.Contains(old.pastPaths(), path) {
			m.retireOusted(old)
		}
	}
	n := m.paths[path]
	if n == nil {
		return false
	}
	was := n.evidence
	n.evidence.sought, n.evidence.unseen = true, was.unseen || n.writers > 0 && !was.locked && !n.locks.inDatabase()
	if n.evidence != was {
		m.note(n)
	}
	return false
}

// isGone reports whether an open file has no name, whoever has taken that.
func (m *FS) isGone(n *node) bool { return n.removed || m.orphaned(n) }

// notePath precedes a change of a node's path. The first and the latest few are kept, since nothing finds a file by its number.
func (n *node) notePath() {
	const most = 8
	if n.opens > 0 && !slices.Contains(n.formerPaths, n.path) {
		n.own().formerPaths = append(n.formerPaths, n.path)
	}
	if len(n.formerPaths) > most {
		n.own().formerPaths = slices.Delete(n.formerPaths, 1, 2)
	}
}

// pastPaths returns where a snapshot may have an open file.
func (n *node) pastPaths() []string { return append(slices.Clone(n.formerPaths), n.path) }

func (n *node) mayBeRestored() bool { return n.removed && n.moved && !n.fleeting }

// seekRestored retires a removed file if a move has brought it back under any name.
func (m *FS) seekRestored(n *node) error {
	movedAt, request := m.movedAt, filewire.TrackRequest{Files: []filewire.Tracked{{Path: n.path, File: &filewire.File{Inode: n.file.Inode}}}, Locate: true, Search: true}
	found, err := filecache.Ask(m.ctx, m.cache, filewire.TrackCall, request)
	if err != nil || movedAt != m.movedAt || !n.mayBeRestored() {
		return err
	}
	n.moved = false
	m.note(n)
	if file := (*found)[0].File; n.file.Is(file) {
		m.retireRestored(n, file)
	}
	return nil
}

// liveIndex returns a database's index if this mount's programs are using it. They may only be waiting for another mount's.
func (m *FS) liveIndex(database *node, name string) *node {
	index := m.paths[name+sqlite.Index]
	if index != nil && index.mapping != nil && (index.isLockedIndex() || !database.isLockedAsDatabase()) {
		return index
	}
	return nil
}

// changedIndex is liveIndex, if a move changes that. A reset may, whatever was committed, since it voids stores.
func (m *FS) changedIndex(p *preview, database *node, name string) *node {
	if index := m.liveIndex(database, name); index != nil && (p.reset || m.differs(index, p.files[index.path].file)) {
		return index
	}
	return nil
}

// replaceFiles is the first thing that a move does to the nodes.
func (m *FS) replaceFiles(p *preview) {
	var changed, indexes []*node
	restored := map[*node]*filewire.File{}
	for n := range m.opened {
		switch {
		case n.retired != nil:
		case m.isGone(n):
			for _, path := range n.pastPaths() {
				if file := p.files[path].file; n.file.Is(file) {
					restored[n] = file
				}
			}
		case !m.isDatabase(n):
			if n.mayBeDatabase() && m.ousts(p, n) {
				n.evidence.ousted = true
			}
		case !slices.ContainsFunc(n.openedAs(), func(name string) bool { return !m.descends(p, n, name) }):
		case slices.ContainsFunc(n.openedAs(), func(name string) bool { return m.changesFamily(p, n, name) }):
			changed = append(changed, n)
		default:
			for _, name := range n.openedAs() {
				if index := m.changedIndex(p, n, name); index != nil {
					indexes = append(indexes, index)
				}
			}
		}
	}
	for n := range restored {
		if m.isDatabase(n) {
			changed = append(changed, n)
		}
	}
	for _, n := range changed {
		m.replaceDatabase(n, p.reset)
	}
	for n, file := range restored {
		if n.retired == nil { // or it is one of a database's
			m.retireRestored(n, file)
		}
	}
	for _, n := range indexes {
		m.keepIndex(n, p.indexes[n.file])
	}
}

// changesFamily reports whether a move changes what a database's connections may rely on, if they know it by that name.
func (m *FS) changesFamily(p *preview, database *node, name string) bool {
	if m.differs(database, p.files[name].file) {
		return true
	}
	for _, path := range []string{name + sqlite.Journal, name + sqlite.Log} {
		n, now := m.paths[path], p.files[path]
		if n.isInHand() && m.differs(n, now.file) {
			return true
		}
		// The mount may have forgotten one that is not open. Then nothing is relying on it, and only its coming can matter, which no relocation brings about.
		if now.matters && !p.relocation && (n == nil || m.differs(n, now.file)) {
			return true
		}
	}
	if n := m.paths[name+sqlite.Index]; n.isInHand() && m.ousts(p, n) {
		return true // other programs would have another index
	}
	index := m.changedIndex(p, database, name)
	return index != nil && (index.busy || p.indexes[index.file] == nil) // keepIndex cannot be done
}

// ousts reports whether a move leaves another file at a node's path, or none.
func (m *FS) ousts(p *preview, n *node) bool {
	now := p.files[n.path].file
	return !n.file.Is(now) && m.differs(n, now)
}

// isInHand reports whether a file is open, or is being made to be.
func (n *node) isInHand() bool { return n != nil && (n.opens > 0 || n.draft != nil) }

// differs reports whether a move changes a node's contents. A rebase keeps its draft.
func (m *FS) differs(n *node, now *filewire.File) bool {
	switch {
	case n.draft != nil && m.steppedOver(n):
		return true
	case !n.file.Is(now):
		return now != nil || !m.unborn[n]
	case n.draft != nil && now.Modified == n.draft.changed: // its commit has landed, and the reply is on its way
		return false
	}
	return n.file.Version() != now.Version() && (n.file.Size != now.Size || !slices.Equal(n.file.Seals, now.Seals))
}

func (m *FS) replaceDatabase(database *node, reset bool) {
	if database.retired != nil { // with another, as whose journal or log it is named
		return
	}
	f, family, gone := &fence{names: slices.Clone(database.openedAs())}, []*node{database}, m.isGone(database)
	for n := range m.nodes.all {
		name := sqlite.Database(n.path)
		if name == n.path || n.retired != nil || !n.file.Mode.IsRegular() || !slices.Contains(f.names, name) {
			continue
		}
		if n.nameless || !gone { // or it belongs to whichever database has the name now
			family = append(family, n)
			f.Indexed = f.Indexed || n.opens > 0 && n.path == name+sqlite.Index
		}
	}
	if !reset {
		m.noteUnsyncedCommits(database, family)
	}
	for _, n := range family {
		m.retire(n)
	}
	database.retired.fence, m.fenced[database] = f, true
}

// noteUnsyncedCommits is for a rebase or merge, which unlike a reset is not meant to drop anything. A transaction that has ended with no sync will not hear that it has.
func (m *FS) noteUnsyncedCommits(database *node, family []*node) {
	for _, n := range family {
		holdsCommits := n == database && !n.locks.writing() || strings.HasSuffix(n.path, sqlite.Log)
		if holdsCommits && n.draft != nil && n.draft.bytes > 0 && !n.removed {
			m.losses.note(n.path, errOvertaken)
		}
	}
}

// keepIndex lets the connections of an unchanged database go on with their index. A mere reader changes that, and SQLite never syncs it,
// so the new branch's may be stale. It is therefore written over with the one in use, whose pages and twins stay true.
func (m *FS) keepIndex(n *node, committed []byte) {
	if n.retired != nil {
		return
	}
	if n.draft == nil {
		m.beginDraft(n)
	}
	d := n.draft
	live := make([]byte, d.over(n.file).Size)
	copy(live, committed)
	d.overlay(n.file, live, 0)
	d.begun, d.changed, n.own().outlived = m.cache.Tick(), time.Now().UnixNano(), m.resetAt
	d.truncate(0)
	m.recordNumbers(truncateRecord, n.id, 0)
	m.addWrite(n, filewire.Write{Data: live}, false)
}
