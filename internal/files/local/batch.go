package local

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// A batch is sealed at either limit, or after sealAfter.
	maxWeight = 2048
	maxBytes  = filewire.MaxWrite - maxPiece
	sealAfter = time.Second
	// opBytes is about what an op takes in memory, besides its paths.
	opBytes = 256
	// A record takes about plainRecord bytes in a commit, besides its paths and the like. Each weightBytes of those weigh as one more record.
	plainRecord = 128
	weightBytes = 2048

	// Writers wait while their mount has maxUnsent bytes that are not in the branch. Once
	// all of the process's mounts have maxAllUnsent, they wait while it has any batch on its way.
	maxUnsent    = 256 << 20
	maxAllUnsent = 1 << 30
)

var allUnsent atomic.Int64

// batch is one commit.
type batch struct {
	ops     []filewire.Op
	dirty   []*Node
	orphans []*Node
	weight  int
	bytes   int

	// Once it is sealed:
	number int64
	edits  []edit
}

// edit is a file whose oldest draft is in the batch, with its path at the batch's end.
type edit struct {
	node *Node
	path string
	op   int // the place of the one that has the draft's writes
}

// outbox is the changes that the branch does not have yet.
type outbox struct {
	open    batch
	timer   *time.Timer // set while open has a change
	queue   []*batch    // sealed, oldest first
	sealed  int64       // the number of the latest batch to be so
	landed  int64
	earlier int64 // how many were for branches that had the handle before this one
	sending bool
	unsent  int // bytes

	stalled  error // why the first in the queue has not been sent, after a minute of trying
	attempts int   // that have failed
	paging   int   // writes from mappings that are waiting
}

// batches returns all that have not landed, oldest first.
func (t *Tree) batches() []*batch { return append(slices.Clip(t.queue), &t.open) }

func (t *Tree) log(op filewire.Op, weight int) {
	t.open.ops = append(t.open.ops, op)
	t.recordOp(&t.open.ops[len(t.open.ops)-1])
	t.diary.note(op.Path)
	paths := len(op.Path) + len(op.To)
	t.weigh(weight+paths/weightBytes, opBytes+paths)
}

func (t *Tree) weigh(weight, bytes int) {
	t.open.weight += weight
	t.room.spent += int64(weight) * weightMemory
	if t.room.contents {
		t.room.spent += int64(max(bytes, 0))
	} else {
		t.room.spent += int64(max(bytes, 0)+filewire.FarBytes-1) / filewire.FarBytes
	}
	t.open.bytes += bytes
	t.release(-bytes)
}

func (t *Tree) release(bytes int) {
	t.unsent -= bytes
	allUnsent.Add(int64(-bytes))
}

func (t *Tree) congested() bool {
	return len(t.queue) > 0 && (t.unsent > maxUnsent || allUnsent.Load() > maxAllUnsent)
}

// noteChange ends each change.
func (t *Tree) noteChange() {
	switch {
	case t.open.weight >= maxWeight || t.open.bytes >= maxBytes:
		t.seal()
	case t.timer == nil:
		t.timer = time.AfterFunc(sealAfter, t.guard(t.sealWhenQuiet))
	}
}

// seal queues the open batch, with what each file that it has changed is like at this instant.
func (t *Tree) seal() {
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
	b := t.open
	t.open = batch{}
	for _, n := range b.dirty {
		if n.Links > 0 {
			b.finish(n)
		}
		n.dirty, n.born = false, 0
		t.noted.Note(n)
	}
	for _, e := range b.edits {
		t.recordEdit(e.node, e.node.drafts[len(e.node.drafts)-1], piece{})
	}
	b.number = t.sealed + 1
	if len(b.ops) > 0 || len(b.orphans) > 0 {
		t.journal.Put(sealRecord, b.code)
	}
	if len(b.ops) == 0 {
		t.release(b.bytes)
		return
	}
	t.sealed++
	t.queue = append(t.queue, &b)
	t.changed.Broadcast()
}

// finish adds what gives a node its contents and attributes.
func (b *batch) finish(n *Node) {
	file, path := *n.File, n.path()
	op := filewire.Op{Verb: filewire.Update, Path: path, Time: file.Changed, Inode: file.Inode}
	if n.dir != nil {
		op.Inode = 0 // the root's may not be stored yet
	}
	var holes []filewire.Op
	if d := n.openDraft(); d != nil {
		d.sealed, b.edits = true, append(b.edits, edit{n, path, cmp.Or(n.born, len(b.ops)+1) - 1})
		for _, p := range d.pieces {
			if p.data == nil {
				holes = append(holes, op)
				holes[len(holes)-1].Edit = filewire.Edit{Punch: &filewire.Range{Offset: p.off, Length: p.end - p.off}, Modified: &file.Modified}
			}
		}
		op.Edit.Keep, op.Edit.Writes, op.Edit.Extend = &d.keep, d.writes(), d.size
	}
	op.Edit.Modified = &file.Modified
	if n.born == 0 {
		op.Edit.Mode, op.Edit.UID, op.Edit.GID = &file.Mode, &file.UID, &file.GID
		b.ops = append(b.ops, op)
	} else { // nobody sees the batch's earlier states, so the file can be made as it ends
		made := &b.ops[n.born-1]
		made.Time, made.Mode, made.UID, made.GID, made.Edit = op.Time, file.Mode, file.UID, file.GID, op.Edit
	}
	b.ops = append(b.ops, holes...)
}

func (d *draft) writes() (writes []filewire.Write) {
	for _, p := range d.pieces {
		if p.data != nil {
			writes = append(writes, filewire.Write{Offset: p.off, Data: p.data})
		}
	}
	return writes
}
