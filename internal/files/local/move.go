package local

import (
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// When its handle moves, the Tree becomes the new branch's, in place and at one instant. It drops what it has not sent, and compares with the new
// branch only the directories that may differ: those that the door names, and those that unsent changes have made, moved or changed. So the kernel keeps all else that it knows.
//
// A file that has the same name and number in both stays the same node, with the new contents. Any other is as if removed, or made.
// SQLite's files never stay the same nodes if they change; see replace.go.

// orphanGrace gives the kernel time to forget the files that a move has removed. It keeps only those that are in use.
const orphanGrace = 100 * time.Millisecond

// Outdated is what the kernel may have kept of a node, which a move has made false. That is always its attributes.
type Outdated struct {
	Names []string // of a directory, whose listing has then changed too
	Pages bool
	Was   *Node // a copy, from which what those had can be read
}

// passage is one move, as the Tree carries it out.
type passage struct {
	*Tree
	to       *filecache.Cache
	reply    *filewire.PassReply
	listings map[*Node]*filecache.Listing // in the new branch; nil if that has no directory there
	outdated map[*Node]*Outdated
	removed  []*Node

	homes   map[string]*filecache.Listing // likewise, by path; see restored.go
	indexes map[*Node][]byte              // that stay as they are; see replace.go
	unread  map[*Node]bool                // or would have
	watched map[*Node]bool
}

// pass follows the handle, and returns once the kernel shows only the new branch. It takes the lock itself.
func (t *Tree) pass() (err error) {
	t.Lock()
	defer t.Unlock()
	p, from := &passage{Tree: t, listings: map[*Node]*filecache.Listing{}, outdated: map[*Node]*Outdated{}}, t.cache
	p.homes, p.indexes, p.unread, p.watched = map[string]*filecache.Listing{}, map[*Node][]byte{}, map[*Node]bool{}, map[*Node]bool{}
	if !t.held() { // so that stores to mappings are dropped with the rest. Before a hold they were sent.
		t.unlocked(t.kernel.WriteBack)
	}
	t.passing = true
	defer func() {
		t.passing = false
		t.changed.Broadcast()
	}()
	t.unlocked(func() {
		fault.Point("local.passing")
		p.to, p.reply, err = from.Successor(t.ctx, t.owner)
	})
	for err == nil && t.failure == nil {
		if unlisted := p.unlisted(); len(unlisted) > 0 {
			err = p.listSuspects(unlisted)
		} else if homes := p.unlistedHomes(); len(homes) > 0 {
			err = p.list(homes, func(i int, l *filecache.Listing) { p.homes[homes[i]] = l })
		} else if t.sending {
			t.wait()
		} else if !p.prepareDatabases() {
			p.arrive()
			t.passing, t.arriving = false, true
			t.changed.Broadcast()
			t.diary = diary{closed: true}
			t.kernel.Forsake(p.outdated)
			t.diary.closed, t.arriving = false, false
			time.AfterFunc(orphanGrace, t.guard(p.preserveRemoved))
			break
		}
	}
	return cmp.Or(err, t.failure)
}

// noteMove follows a call to a door that began with a cache. Only attend can follow a move, so from here on nothing that it waits for may wait for the old branch.
func (t *Tree) noteMove(from *filecache.Cache, err error) {
	if errors.Is(err, branch.ErrMoved) && t.cache == from {
		t.overtaken = true
		t.changed.Broadcast()
	}
}

// awaitPassage is for a caller whose call to a door began with a cache, and reports whether it must be made again because the handle has moved.
func (t *Tree) awaitPassage(from *filecache.Cache, err error) bool {
	t.noteMove(from, err)
	for errors.Is(err, branch.ErrMoved) && t.cache == from && t.failure == nil && t.cutOff == nil && t.ctx.Err() == nil {
		t.wait()
	}
	return t.cache != from
}

// suspects returns the listed directories that may differ from the new branch's.
func (p *passage) suspects() map[*Node]bool {
	found := map[*Node]bool{}
	add := func(n *Node) {
		if n != nil && n.dir != nil && n.dir.entries != nil && n.Links > 0 {
			found[n] = true
		}
	}
	var addBelow func(*Node)
	addBelow = func(n *Node) {
		if n != nil && n.dir != nil && !found[n] {
			add(n)
			for _, sub := range n.Subdirs() {
				addBelow(sub)
			}
		}
	}
	if p.reply.All {
		addBelow(p.root)
	}
	// The door compares what the two branches have at a path. That says nothing of a directory which an unsent op has put there, or of any below it.
	for _, b := range p.batches() {
		for i := range b.ops {
			if op := &b.ops[i]; op.Verb != filewire.Update {
				for _, path := range op.Paths() {
					addBelow(p.listedAt(*path))
				}
			}
		}
	}
	// Single directories come last, since addBelow stops at one that has been found.
	for _, path := range p.reply.Changed {
		add(p.listedAt(path))
	}
	for _, b := range p.batches() {
		for _, n := range b.dirty {
			add(n)
			for _, e := range n.names {
				add(e.parent)
			}
		}
	}
	return found
}

// listedAt returns what is at a path, if that is known.
func (t *Tree) listedAt(path string) *Node {
	if path == "" {
		return t.root
	}
	dir, name := filewire.Split(path)
	if parent := t.listedAt(dir); parent != nil && parent.dir != nil && parent.dir.entries[name] != nil {
		return parent.dir.entries[name].node
	}
	return nil
}

// unlisted returns the suspects that have yet to be listed in the new branch. Programs may have come to more while it listed others.
func (p *passage) unlisted() []*Node {
	return slices.DeleteFunc(slices.Collect(maps.Keys(p.suspects())), func(n *Node) bool {
		_, listed := p.listings[n]
		return listed
	})
}

func (p *passage) listSuspects(dirs []*Node) error {
	paths := make([]string, len(dirs))
	for i, dir := range dirs {
		paths[i] = dir.dir.path
	}
	return p.list(paths, func(i int, l *filecache.Listing) { p.listings[dirs[i]] = l })
}

// list passes keep what the new branch has at each of some paths.
func (p *passage) list(paths []string, keep func(i int, l *filecache.Listing)) (err error) {
	found := make([]*filecache.Listing, len(paths))
	p.unlocked(func() {
		var calls errgroup.Group
		calls.SetLimit(listsAtOnce)
		for i, path := range paths {
			calls.Go(func() (err error) {
				found[i], err = p.to.ListUntouched(p.ctx, path, p.owner, p.reply.Taken.Touched.Spares(path), filewire.AllPages)
				if errors.Is(err, branch.ErrNotFound) || errors.Is(err, filewire.ErrNotDir) {
					return nil
				}
				return err
			})
		}
		err = calls.Wait()
	})
	for i, l := range found {
		keep(i, l)
	}
	return err
}

// arrive is the instant of the move.
func (p *passage) arrive() {
	t := p.Tree
	p.dropUnsent()
	t.cache, t.pristine, t.rest, t.room, t.still = p.to, p.reply.Taken.Pristine, rest{}, room{}, false
	t.room.learn(0, 0, p.reply.Taken.Room)
	t.rootless, t.touched = p.reply.Taken.Rootless, p.reply.Taken.Touched
	if p.reply.Move == branch.Reset { // which would have dropped those stores anyway
		t.dropped = nil
	}
	t.endHold()
	t.hold.number, t.movedBy, t.overtaken = 0, p.reply.Move, false

	p.findRestored()
	defer p.noteStraddled()
	defer p.replaceDatabases()()

	// Parents come first, since they may remove their children. All removals come before any addition, so that no new name is linked to an old node.
	dirs := slices.SortedFunc(maps.Keys(p.listings), func(a, b *Node) int { return cmp.Compare(a.dir.path, b.dir.path) })
	p.renew(t.root, p.reply.Taken.Root)
	for _, dir := range dirs {
		for name, e := range dir.dir.entries {
			if p.keeps(e) {
				p.renew(e.node, p.find(dir, name))
			} else {
				p.remove(e)
			}
		}
	}
	for _, dir := range dirs {
		if l := p.listings[dir]; l != nil && dir.Links > 0 {
			for _, listed := range l.Entries {
				if name := listed.File.Name; dir.dir.entries[name] == nil {
					t.adopt(dir, listed.File)
					p.noteName(dir, name)
				}
			}
		}
		dir.dir.sampled = false
		p.noted.Note(dir)
	}
}

// noteStraddled marks the files in which an overwrite may be under way at a reset, with bytes that readers have seen.
func (p *passage) noteStraddled() {
	for n := range p.stirred {
		if p.reply.Move == branch.Reset && n.overwritten && n.Links > 0 {
			n.Straddled, n.overwritten = true, false
			p.noted.Note(n)
		}
	}
}

func (p *passage) find(dir *Node, name string) *filewire.File {
	if l := p.listings[dir]; l != nil {
		return l.Get(name)
	}
	return nil
}

// dropUnsent empties the outbox. To whoever is waiting for its changes they have landed, before the move.
func (p *passage) dropUnsent() {
	t := p.Tree
	t.seal()
	for _, b := range t.queue {
		for _, n := range b.orphans {
			p.strand(n)
		}
	}
	t.release(t.unsent)
	t.recordNumber(dropRecord, 0)
	t.queue, t.landed, t.earlier, t.stalled = nil, t.sealed, t.sealed, nil
}

// keeps reports whether the new branch has an entry's node under that name.
func (p *passage) keeps(e *entry) bool { return e.node.File.Outlasts(p.find(e.parent, e.name)) }

func sameContents(n *Node, file *filewire.File) bool {
	return len(n.drafts) == 0 && n.File.Size == file.Size && string(n.base.Seals) == string(file.Seals)
}

// renew gives a node the new branch's attributes and contents.
func (p *passage) renew(n *Node, file *filewire.File) {
	asListed := n.shared && n.base == n.File && len(n.drafts) == 0 && n.Links == 1 && file.Links == nil
	if asListed && n.inherited == p.pristine && n.File.Equal(file) { // as most of a directory's are
		return
	}
	shown := func(f filewire.File) filewire.File {
		f.Name, f.Links, f.Extents, f.Seals = "", nil, nil, nil
		return f
	}
	if n.File.Mode.IsRegular() && !sameContents(n, file) {
		o := p.note(n)
		o.Pages, o.Was = true, p.keepOld(n)
		n.refills++
	} else if n.Links != max(1, len(file.Links)) || !reflect.DeepEqual(shown(*n.File), shown(*file)) {
		p.note(n)
	}
	if n.File.Inode != file.Inode && n != p.root { // a directory's listing has its entries' numbers
		p.note(n.Parent()).Pages = true
	}
	n.Links = max(1, len(file.Links))
	if file.Links != nil {
		p.linked[file.Inode] = n
	}
	n.File, n.base, n.drafts, n.shared, n.inherited = file, file, nil, true, p.pristine
	p.noted.Note(n)
	p.recordDrafts(n)
}

// keepOld returns a copy of a node whose pages the kernel may have. The journal has it too, for a process that takes the move over.
func (p *passage) keepOld(n *Node) *Node {
	if n.lookups > 0 {
		n.was = p.newNode(n.File)
		n.was.base, n.was.drafts = n.base, n.drafts
		p.recordDrafts(n.was)
	}
	return n.was
}

// remove takes a name away, and all that is below it. A file that keeps no other lives on as an orphan, if it is open.
// If any of a file's names differs, each that is listed is in a directory that is compared.
func (p *passage) remove(e *entry) {
	n := e.node
	p.noteName(e.parent, e.name)
	if n.dir == nil { // a directory's files come here in turn
		p.noteLeaving(e)
	}
	e.leave()
	p.names--
	p.note(n)
	if len(n.names) > 0 {
		return
	}
	n.Links, n.lost, n.undone = 0, p.reply.Move == branch.Rebase, p.reply.Move == branch.Reset
	if p.linked[n.File.Inode] == n {
		delete(p.linked, n.File.Inode)
	}
	if n.dir != nil {
		if n.dir.entries == nil {
			n.dir.entries = map[string]*entry{}
		}
		n.dir.sampled = false
		for _, e := range n.dir.entries {
			p.remove(e)
		}
	}
	p.noteOusted(n)
	p.strand(n)
}

// strand is for a node with no name, whose drafts and removal will never be sent.
func (p *passage) strand(n *Node) {
	if n.File.Mode.IsRegular() && n.lookups > 0 {
		n.drafts = joined(n.drafts)
		p.recordDrafts(n)
		p.removed = append(p.removed, n)
	}
}

// joined returns one open draft in place of several, none of which will be sent.
func joined(drafts []*draft) []*draft {
	if len(drafts) == 0 {
		return nil
	}
	all := &draft{keep: drafts[0].keep, size: drafts[0].keep}
	for _, d := range drafts {
		all.truncate(d.keep)
		all.size = d.size
		for _, p := range d.pieces {
			all.replace(p.off, p.end, p)
		}
	}
	return []*draft{all}
}

// preserveRemoved copies the removed files that are still open, since no branch may keep their contents. It takes the lock itself.
func (p *passage) preserveRemoved() {
	p.Lock()
	defer p.Unlock()
	for _, n := range p.removed {
		n.inherited = false
		p.noted.Note(n)
	}
	p.preserveAll(p.removed)
}

func (p *passage) note(n *Node) *Outdated {
	p.noted.Note(n)
	if n.lookups == 0 { // the kernel has nothing of it
		return &Outdated{}
	}
	if p.outdated[n] == nil {
		p.outdated[n] = &Outdated{}
	}
	return p.outdated[n]
}

func (p *passage) noteName(dir *Node, name string) {
	o := p.note(dir)
	o.Names = append(o.Names, name)
}
