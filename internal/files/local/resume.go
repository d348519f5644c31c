package local

import (
	"cmp"
	"math"
	"slices"
	"time"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/journal"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Resume is Own for the Tree of a process that has died. The caller holds the journal's lock.
//
// To the cluster it is the same owner, which has been paused. So the branch itself refuses a batch that it has taken
// before, by its number, and any batch after a release, a takeover or a move.
func Resume(log *journal.Log, caches *filecache.Host, session filewire.Session, scratch string) *Tree {
	cache, stop := caches.ResumeOwned(log, session)
	r := &replay{Tree: newTree(log, cache, stop, scratch), nodes: map[uint64]*Node{}}
	for kind, c := range log.Records {
		c.Context = r
		r.read(kind, c)
	}
	t, s := r.Tree, r.recorded
	t.owner, t.rest.count, t.movedBy, t.room, t.hold.number = s.owner, s.rest, s.movedBy, s.room, s.hold
	t.sealed, t.landed, t.earlier = s.sealed, s.sealed-int64(len(t.queue)), s.earlier
	t.pristine, t.still, t.yielded, t.dropped, t.failure = s.pristine, s.still, s.yielded, s.dropped, s.failure
	t.rootless, t.arriving = s.rootless, s.arriving
	t.diary.partial = true // so git's hook takes no token of the last process's for known
	r.linkNodes()
	r.fillBatches()
	log.Add(t)
	return t
}

// replay is a Tree that is being read from its journal.
type replay struct {
	*Tree
	nodes map[uint64]*Node
}

// node returns one whose own record may be yet to come.
func (r *replay) node(id uint64) *Node {
	n := r.nodes[id]
	if n == nil {
		n = &Node{ID: id}
		r.nodes[id] = n
	}
	return n
}

func (r *replay) readNode(c *journal.Coder) *Node {
	var id uint64
	journal.Ints(c, &id)
	return r.node(id)
}

func (r *replay) read(kind journal.Kind, c *journal.Coder) {
	switch kind {
	case standingRecord:
		r.recorded.code(c)
	case nodeRecord:
		peek := *c
		r.readNode(&peek).Code(c)
	case lookupsRecord:
		journal.Ints(c, &r.readNode(c).lookups)
	case editRecord:
		n, p := r.readNode(c), piece{}
		if n.openDraft() == nil {
			n.drafts = append(n.drafts, &draft{})
		}
		d := n.openDraft()
		d.codeEdit(c, &p)
		d.replace(d.size, math.MaxInt64)
		if data := c.Tail(); data != nil {
			d.write(p.off, data)
		} else {
			d.punch(p.off, p.end)
		}
	case noDraftsRecord:
		r.readNode(c).drafts = nil
	case opRecord:
		r.open.ops = append(r.open.ops, filewire.Op{})
		c.Op(&r.open.ops[len(r.open.ops)-1])
	case orphanRecord:
		r.open.orphans = append(r.open.orphans, r.readNode(c))
	case sealRecord:
		b := &batch{}
		b.code(c)
		r.open = batch{}
		if len(b.ops) > 0 {
			r.queue = append(r.queue, b)
		}
	case landRecord:
		for _, e := range r.queue[0].edits {
			e.node.drafts = e.node.drafts[1:]
		}
		r.queue = r.queue[1:]
	case dropRecord:
		r.queue = nil
	}
}

// linkNodes rebuilds all that follows from the nodes' records. Those that nothing refers to any more are left behind.
func (r *replay) linkNodes() {
	r.root = r.nodes[RootID]
	for _, n := range r.nodes {
		r.lastID = max(r.lastID, n.ID)
		r.names += len(n.names)
		for _, e := range n.names {
			d := e.parent.dir
			d.entries[e.name], d.order = e, append(d.order, e)
		}
		if n.lookups > 0 {
			r.known[n.ID], n.Paged = n, n.File.Mode.IsRegular()
		}
		if n.lookups > 0 && (n.overwritten || n.Straddled || n.formerly != nil) {
			r.stirred[n] = true
		}
		if n.lookups > 0 && n.fence != nil {
			r.replaced[n] = true
		}
		if n.isOusted() {
			r.ousted[n] = true
		}
		if len(n.names) > 0 && n.Links > len(n.names) && n.dir == nil { // one with no name has been unlisted, and may be of any age
			r.linked[n.File.Inode] = n
		}
		r.diary.closed = r.diary.closed || n.Unsettled > 0
		if n.dirty {
			r.open.dirty = append(r.open.dirty, n)
		}
		if n.preserved {
			n.scratch = r.journal.Claim(n.ID)
		}
	}
	r.journal.DropUnclaimed()
	for pending := []*Node{r.root}; len(pending) > 0; pending = append(pending[1:], pending[0].Subdirs()...) {
		n := pending[0]
		slices.SortFunc(n.dir.order, func(a, b *entry) int { return cmp.Compare(b.cookie, a.cookie) })
		if n != r.root {
			n.dir.path = n.names[0].path()
		}
	}
}

// fillBatches gives the sealed batches their drafts' bytes, and all of them their sizes.
func (r *replay) fillBatches() {
	used := map[*Node]int{}
	for _, b := range r.batches() {
		b.bytes = len(b.ops) * opBytes
		for _, e := range b.edits {
			d := e.node.drafts[used[e.node]]
			used[e.node]++
			b.ops[e.op].Edit.Writes = d.writes()
			b.bytes += d.bytes
		}
		r.release(-b.bytes)
	}
	for _, n := range r.open.dirty {
		if d := n.openDraft(); d != nil && n.Links > 0 {
			r.weigh(0, d.bytes)
		}
	}
}

// carryOn does what the last process's timers and goroutines had yet to do.
func (t *Tree) carryOn() {
	t.seal()
	if t.yielded {
		t.yielded = false
		t.yield()
	}
	if t.failure != nil {
		t.kernel.Lost()
	}
	p := &passage{Tree: t}
	var unsettled []*Node
	for n := range t.Known {
		if n.Unsettled > 0 {
			n.Unsettled, unsettled = 1, append(unsettled, n)
			t.noted.Note(n)
		}
		if t.movedBy != "" && n.Links == 0 && n.File.Mode.IsRegular() && (len(n.drafts) == 0 || !n.drafts[0].sealed) {
			p.removed = append(p.removed, n)
		}
	}
	time.AfterFunc(orphanGrace, t.guard(p.preserveRemoved))
	begun := make(chan struct{})
	go t.guard(func() {
		t.resettle(unsettled, begun)
		t.attend()
	})()
	t.Unlock() // no request may be answered before that has the lock
	defer t.Lock()
	<-begun
}

// resettle sends the kernel the notices of a move that the last process had yet to. It takes the lock itself.
func (t *Tree) resettle(nodes []*Node, begun chan struct{}) {
	t.Lock()
	defer t.Unlock()
	close(begun)
	outdated := map[*Node]*Outdated{}
	for _, n := range nodes {
		outdated[n] = &Outdated{Names: n.falseNames, Pages: true, Was: n.was}
		n.Unsettled, n.falseNames = 0, nil // until Forsake notes them again
	}
	t.kernel.Forsake(outdated)
	t.diary.closed, t.arriving = false, false
}
