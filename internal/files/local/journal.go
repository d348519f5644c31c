package local

import (
	"maps"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/journal"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The journal has the whole Tree, so that another process can carry on with no listing and no commit. See resume.go.
// Whoever changes what Node.Code covers must call t.noted.Note.
const (
	standingRecord = journal.OfTree + iota
	nodeRecord
	lookupsRecord
	editRecord     // a node's last draft has changed, or it has a new one
	noDraftsRecord // a node's drafts are gone
	opRecord       // the open batch has another op
	orphanRecord   // or another orphan
	sealRecord     // it is empty again, and the queue may have grown
	landRecord     // the first batch has left the queue
	dropRecord     // all have, unsent
)

// nodeBytes is about what a node's record takes.
const nodeBytes = 160

// standing is what the Tree has besides its nodes and batches. A hold does not outlive the process, which
// breaks its cut. Its number does, so that the next process does not begin the same hold again.
type standing struct {
	owner                    filewire.Owner
	rest                     filewire.Rest
	movedBy                  branch.Move
	room                     room
	sealed, earlier, hold    int64
	pristine, still, yielded bool
	rootless, arriving       bool
	dropped, failure         error
}

func (t *Tree) standing() standing {
	return standing{t.owner, t.rest.count, t.movedBy, t.room, t.sealed, t.earlier, t.hold.number, t.pristine, t.still, t.yielded, t.rootless, t.arriving, t.dropped, t.failure}
}

func (s *standing) code(c *journal.Coder) {
	journal.Ints(c, (*uint64)(&s.owner), (*uint64)(&s.rest))
	c.Strings((*string)(&s.movedBy))
	journal.Ints(c, &s.room.spent, &s.room.allowed, &s.room.spare, &s.sealed, &s.earlier, &s.hold)
	c.Flags(&s.pristine, &s.still, &s.yielded, &s.room.contents, &s.rootless, &s.arriving)
	c.Errors(&s.dropped, &s.failure)
}

// Code implements journal.Coded. When it reads, each name has a stand-in for its parent, and a scratch file is left to be claimed.
func (n *Node) Code(c *journal.Coder) {
	journal.Ints(c, &n.ID, &n.lookups)
	journal.Ints(c, &n.Links, &n.born, &n.Unsettled)
	c.Flags(&n.Resized, &n.Straddled, &n.overwritten, &n.shared, &n.inherited, &n.dirty, &n.lost, &n.undone, &n.preserved,
		&n.headed, &n.sought, &n.unreadable, &n.condemned, &n.renumbered)
	journal.Optional(c, &n.fence, func(f *fence) { f.code(c) })
	journal.List(c, &n.formerly, func(path *string) { c.Strings(path) })
	c.File(&n.File)
	if c.Has(n.base != n.File) {
		c.File(&n.base)
	} else if c.Reads {
		n.base = n.File
	}
	if c.Reads && !n.shared {
		n.File = new(*n.File)
	}
	if c.Has(n.was != nil) {
		codeNode(c, &n.was)
	} else if c.Reads {
		n.was = nil
	}
	journal.List(c, &n.falseNames, func(name *string) { c.Strings(name) })
	journal.List(c, &n.names, func(e **entry) {
		if c.Reads {
			*e = &entry{node: n}
		}
		(*e).code(c)
	})
	if !n.File.Mode.IsDir() {
		return
	}
	if c.Reads {
		n.dir = &directory{}
	}
	journal.Ints(c, &n.dir.cookies)
	c.Flags(&n.dir.diverged, &n.dir.sampled)
	if c.Has(n.dir.entries != nil) && c.Reads {
		n.dir.entries = map[string]*entry{}
	}
}

func (e *entry) code(c *journal.Coder) {
	var parent uint64
	if !c.Reads {
		parent = e.parent.ID
	}
	place := firstCookie - e.cookie
	journal.Ints(c, &parent, &place)
	if c.Has(e.name != e.node.File.Name) {
		c.Strings(&e.name)
	} else if c.Reads {
		e.name = e.node.File.Name
	}
	if c.Reads {
		e.parent, e.cookie = c.Context.(*replay).node(parent), firstCookie-place
	}
}

// codeEdit codes a draft's extent, and the range of the piece that has changed in it, if any. That piece's bytes are the record's tail.
func (d *draft) codeEdit(c *journal.Coder, p *piece) {
	journal.Ints(c, &d.keep, &d.size, &p.off, &p.end)
	c.Flags(&d.sealed)
}

func (t *Tree) recordEdit(n *Node, d *draft, p piece) {
	t.journal.Put(editRecord, func(c *journal.Coder) {
		journal.Ints(c, &n.ID)
		d.codeEdit(c, &p)
	}, p.data...)
}

// recordDrafts replaces all that the journal has of a node's.
func (t *Tree) recordDrafts(n *Node) {
	t.recordNumber(noDraftsRecord, n.ID)
	for _, d := range n.drafts {
		for _, p := range d.pieces {
			t.recordEdit(n, &draft{keep: d.keep, size: d.size}, p)
		}
		t.recordEdit(n, d, piece{})
	}
}

func (t *Tree) recordNumber(kind journal.Kind, number uint64) {
	t.journal.Put(kind, func(c *journal.Coder) { journal.Ints(c, &number) })
}

func (t *Tree) recordLookups(n *Node) {
	t.journal.Put(lookupsRecord, func(c *journal.Coder) { journal.Ints(c, &n.ID, &n.lookups) })
	if journal.Auditing {
		t.noted.Note(n)
	}
}

func (t *Tree) recordOp(op *filewire.Op) {
	t.journal.Put(opRecord, func(c *journal.Coder) { c.Op(op) })
}

// codeNode codes a reference to one.
func codeNode(c *journal.Coder, n **Node) {
	if c.Reads {
		*n = c.Context.(*replay).readNode(c)
	} else {
		journal.Ints(c, &(*n).ID)
	}
}

func (b *batch) code(c *journal.Coder) {
	journal.Ints(c, &b.number)
	journal.List(c, &b.ops, c.Op)
	journal.List(c, &b.dirty, func(n **Node) { codeNode(c, n) })
	journal.List(c, &b.orphans, func(n **Node) { codeNode(c, n) })
	journal.List(c, &b.edits, func(e *edit) {
		codeNode(c, &e.node)
		c.Strings(&e.path)
		journal.Ints(c, &e.op)
	})
}

// RecordChanges implements journal.Part.
func (t *Tree) RecordChanges() {
	t.cache.Record(t.journal, false)
	if now := t.standing(); now != t.recorded {
		t.recorded = now
		t.journal.Put(standingRecord, t.recorded.code)
	}
	t.noted.Record(t.journal, nodeRecord)
	if journal.Auditing {
		t.noted.Audit(t.all)
	}
}

// RecordAll implements journal.Part.
func (t *Tree) RecordAll() {
	t.cache.Record(t.journal, true)
	t.journal.Put(standingRecord, new(t.standing()).code)
	for n := range t.all {
		t.journal.Put(nodeRecord, n.Code)
		if len(n.drafts) > 0 {
			t.recordDrafts(n)
		}
	}
	for _, b := range t.queue {
		t.journal.Put(sealRecord, b.code)
	}
	for i := range t.open.ops {
		t.recordOp(&t.open.ops[i])
	}
	for _, n := range t.open.orphans {
		t.recordNumber(orphanRecord, n.ID)
	}
}

// RecordedBytes implements journal.Part.
func (t *Tree) RecordedBytes() int { return t.names*nodeBytes + t.unsent }

// all yields each node once: those that have a name, and those that the kernel or a batch still refers to.
func (t *Tree) all(yield func(*Node) bool) {
	others := map[*Node]bool{t.root: true}
	for pending := []*Node{t.root}; len(pending) > 0; pending = pending[1:] {
		for _, e := range pending[0].dir.order {
			switch n := e.node; {
			case n == nil || n.names[0] != e:
			case !yield(n):
				return
			case n.dir != nil:
				pending = append(pending, n)
			}
		}
	}
	note := func(nodes ...*Node) {
		for _, n := range nodes {
			if len(n.names) == 0 {
				others[n] = true
			}
		}
	}
	for n := range t.Known {
		note(n)
		if n.was != nil {
			note(n.was)
		}
	}
	for _, b := range t.batches() {
		note(b.dirty...)
		note(b.orphans...)
	}
	maps.Keys(others)(yield)
}
