package local

import (
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A move never edits an SQLite database that may be open. If any file of its family differs, each gives its names to a
// successor, which the move then treats like any file. The old nodes fail. Package sqlite says why that is enough, and fence.go does the rest.

// See is for bytes that a program reads from a file or writes to it.
func (t *Tree) See(n *Node, offset int64, data []byte) {
	if !n.headed && sqlite.HasHeader(offset, data) {
		n.headed = true
		t.noted.Note(n)
	}
}

// Seek is for a name that a program has looked up. It reports whether the kernel may keep the answer.
// A database with no header is known only by the search for its journal, so the next such search must come here too.
// The kernel must drop the attributes of the ousted files that it returns, before it has the answer.
func (t *Tree) Seek(dir *Node, name string) (keep bool, ousted []*Node) {
	database, isJournal := strings.CutSuffix(name, sqlite.Journal)
	if !isJournal {
		return true, nil
	}
	for old := range t.ousted {
		if slices.Contains(old.formerly, filewire.Join(dir.dir.path, database)) {
			old.unreadable, ousted = true, append(ousted, old)
			t.noted.Note(old)
		}
	}
	n := dir.Child(database)
	if n != nil && !n.sought {
		n.sought = true
		t.noted.Note(n)
	}
	return n != nil && n.headed || dir.Child(name) != nil, ousted
}

// isOusted reports whether a file that may be open, and may be a database, has lost its last name to a move.
func (n *Node) isOusted() bool {
	return (n.lost || n.undone) && n.lookups > 0 && n.File.Mode.IsRegular() && sqlite.MayBe(n.File.Size)
}

// noteOusted makes the next search for such a file's journal come to Seek.
func (p *passage) noteOusted(n *Node) {
	if !n.isOusted() {
		return
	}
	p.ousted[n] = true
	for _, path := range n.formerly {
		home, name := filewire.Split(path)
		if dir := p.listedAt(home); dir != nil && dir.dir != nil {
			p.noteName(dir, name+sqlite.Journal)
		}
	}
}

// Unreadable reports whether a move has replaced the node, which was a database, or its journal or log.
func (n *Node) Unreadable() bool { return n.unreadable }

// Condemned is that for its index.
func (n *Node) Condemned() bool { return n.condemned }

// Number returns the inode number that programs see. SQLite tells files apart by it, so no file shows that of a replaced database which is still open.
func (t *Tree) Number(n *Node) uint64 {
	if n.lookups == 0 { // or it may be open itself, and must keep what it has shown
		taken := false
		for old := range t.replaced {
			taken = taken || !old.renumbered && old.File.Inode == n.File.Inode
		}
		if taken != n.renumbered {
			n.renumbered = taken
			t.noted.Note(n)
		}
	}
	if n.renumbered {
		return sqlite.OwnNumber(n.ID)
	}
	return n.File.Inode
}

// family is the entries of a database that the kernel knows, in the order of sqlite.Family. Any but the first may be nil.
type family [4]*entry

func (f family) database() *Node { return f[0].node }

func (f family) fence() sqlite.Fence { return sqlite.Fence{Indexed: f[2] != nil && f[3] != nil} }

// changedFamilies returns those in which the move changes a file. It returns apart the indexes that are all that it changes of theirs.
func (p *passage) changedFamilies() (changed []family, indexes []*Node) {
	seen := map[*Node]bool{}
	var search func(dir *Node)
	search = func(dir *Node) {
		if seen[dir] {
			return
		}
		seen[dir] = true
		for _, e := range dir.dir.entries {
			n := e.node
			if n.dir != nil && !p.keeps(e) {
				search(n)
			}
			if n.lookups == 0 || !n.File.Mode.IsRegular() || !n.headed && !sqlite.MayBe(n.File.Size) {
				continue
			}
			f, differs, isDatabase := p.compareFamily(e)
			onlyIndex := differs == [4]bool{3: true} && f[3] != nil && p.keeps(f[3])
			switch {
			case !isDatabase || differs == [4]bool{}:
			case onlyIndex && !p.unread[f[3].node]:
				indexes = append(indexes, f[3].node)
			default:
				changed = append(changed, f)
			}
		}
	}
	for dir := range p.listings {
		search(dir)
	}
	return changed, indexes
}

// compareFamily takes a file for a database, and says which of its family differ in the new branch.
func (p *passage) compareFamily(database *entry) (f family, differs [4]bool, isDatabase bool) {
	dir := database.parent
	isDatabase = database.node.headed || database.node.sought
	for i, name := range sqlite.Family(database.name) {
		if e := dir.dir.entries[name]; e != nil && e.node.File.Mode.IsRegular() {
			f[i] = e
		}
		if file := p.find(dir, name); f[i] != nil {
			differs[i] = !p.keeps(f[i]) || !sameContents(f[i].node, file)
		} else {
			differs[i] = file != nil && file.Mode.IsRegular()
		}
		isDatabase = isDatabase || i > 0 && (f[i] != nil || differs[i])
	}
	return f, differs, isDatabase
}

// prepareDatabases does what must precede the move, if anything is left. It reports whether it has let go of the lock.
func (p *passage) prepareDatabases() (waited bool) {
	changed, indexes := p.changedFamilies()
	for _, n := range indexes {
		if _, read := p.indexes[n]; !read {
			var err error
			p.indexes[n], err = p.ReadAt(n, make([]byte, n.File.Size), 0)
			p.unread[n] = err != nil // its database is then replaced after all
			return true
		}
	}
	unwatched := map[*Node]sqlite.Fence{}
	for _, f := range changed {
		if n := f.database(); !p.watched[n] {
			p.watched[n], unwatched[n] = true, f.fence()
		}
	}
	if len(unwatched) > 0 {
		p.kernel.Watch(unwatched)
	}
	return len(unwatched) > 0
}

// replaceDatabases precedes the move's comparison of files. The result follows that.
//
// A mere reader changes an index, and the snapshot's may be stale. So if nothing else differs, the connections go on with their own, which the branch is then sent.
func (p *passage) replaceDatabases() (restoreIndexes func()) {
	changed, indexes := p.changedFamilies()
	old := map[*Node]bool{}
	for _, f := range changed {
		p.raiseFence(f.database(), f[0].path(), f.fence())
		for i, e := range f {
			if e != nil && e.node.lookups > 0 {
				old[e.node] = i == len(f)-1
			}
		}
	}
	for n, isIndex := range old {
		p.succeed(n)
		p.retire(n, isIndex)
		p.strand(n)
	}
	indexes = slices.DeleteFunc(indexes, func(n *Node) bool { return n.Links == 0 })
	for _, n := range indexes { // so that the kernel keeps its pages
		e := n.names[0]
		n.File, n.drafts = p.find(e.parent, e.name), nil
		n.base = n.File
	}
	return func() {
		for _, n := range indexes {
			now, data := time.Now().UnixNano(), p.indexes[n]
			p.edit(n, now, piece{}, func(d *draft) { d.truncate(0) })
			p.edit(n, now, piece{data: data}, func(d *draft) { d.write(0, data) })
			p.note(n)
			p.noteChange()
		}
	}
}

// succeed gives all of a file's names to a copy that the kernel does not know.
func (p *passage) succeed(n *Node) {
	next := p.newNode(n.File)
	next.base, next.drafts, next.Links, next.inherited = n.base, n.drafts, n.Links, n.inherited
	for _, e := range slices.Clone(n.names) {
		p.noteName(e.parent, e.name)
		e.give(next)
	}
	if p.linked[n.File.Inode] == n {
		p.linked[n.File.Inode] = next
	}
	n.Links = 0
}

// retire has one of a replaced database's files fail from now on. It has no name.
func (p *passage) retire(n *Node, isIndex bool) {
	n.condemned, n.unreadable, n.undone, n.lost = isIndex, !isIndex, true, false
	p.note(n).Pages = true
}

// discards reports whether a name that exists is that of a log whose commits would go with it.
func discards(dir *Node, name string) bool {
	file, isLog := strings.CutSuffix(name, sqlite.Log)
	if !isLog {
		return false
	}
	log, database := dir.Child(name), dir.Child(file)
	return database != nil && sqlite.OutlastsFile(log.File.Size, log.File.Modified, database.File.Modified)
}
