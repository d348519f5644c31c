package local

import (
	"errors"
	"io"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// ReadAt fills buf from off on, and returns as much of it as the file has.
func (t *Tree) ReadAt(n *Node, buf []byte, off int64) ([]byte, error) {
	t.awaitFences(n, reading)
	if n.unreadable {
		return nil, filewire.ErrStale
	}
	if err := t.checkFences(n, reading); err != nil {
		return nil, err
	}
	if off == 0 {
		t.noteRead(n)
	}
	return t.ReadOld(n, buf, off)
}

// ReadOld is ReadAt even for a file that is Unreadable, whose contents nothing keeps for long.
func (t *Tree) ReadOld(n *Node, buf []byte, off int64) ([]byte, error) {
	for {
		base, scratch, shown := n.base, n.scratch, n.File.Size
		for _, d := range n.drafts {
			shown = min(shown, d.keep)
		}
		part := buf[:min(max(shown-off, 0), int64(len(buf)))]
		clear(buf) // which has last held anybody's bytes
		var err error
		if scratch == nil {
			err = t.cache.ReadAt(t.ctx, base, part, off, func(fetch func()) {
				t.noteMiss(n, off)
				t.unlocked(fetch)
			})
		} else if _, err = scratch.ReadAt(part, off); errors.Is(err, io.EOF) {
			err = nil
		}
		if n.base != base || n.scratch != scratch { // a draft has become part of it
			continue
		}
		if err != nil {
			return nil, err
		}
		buf = buf[:min(max(n.File.Size-off, 0), int64(len(buf)))]
		for _, d := range n.drafts {
			d.overlay(buf, off)
		}
		return buf, nil
	}
}

// Prefetch starts to fetch the bytes in [from, to).
func (t *Tree) Prefetch(n *Node, from, to int64) { t.cache.Prefetch(n.base, from, to) }

// Stored is how many of a file's bytes are not holes, or may not be.
func (n *Node) Stored() int64 {
	if n.scratch != nil || !n.File.Mode.IsRegular() {
		return n.File.Size
	}
	stored := n.base.Stored()
	for _, d := range n.drafts {
		stored += int64(d.bytes)
	}
	if n.Paged { // a mapping may have been filled, and tar takes a file with no blocks for one hole
		stored = max(stored, 1)
	}
	return min(stored, n.File.Size)
}

// edit changes a file's open draft, in no more than its size and one piece.
func (t *Tree) edit(n *Node, now int64, changed piece, change func(*draft)) {
	d := n.openDraft()
	if d == nil {
		d = &draft{keep: n.File.Size, size: n.File.Size}
		n.drafts = append(n.drafts, d)
	}
	bytes, pieces := d.bytes, len(d.pieces)
	change(d)
	t.recordEdit(n, d, changed)
	file := t.touch(n, now)
	file.Size, file.Modified = d.size, now
	if n.Links > 0 {
		t.weigh(max(len(d.pieces)-pieces, 0)*n.pieceWeight(), d.bytes-bytes)
	}
}

func (n *Node) openDraft() *draft {
	if last := len(n.drafts) - 1; last >= 0 && !n.drafts[last].sealed {
		return n.drafts[last]
	}
	return nil
}

// Write is one request's.
type Write struct {
	Offset      int64
	Data        []byte
	Appends     bool
	Paged       bool // it comes from a mapping
	Unprivilege bool // as in Attributes
}

// Write copies data into a file.
func (t *Tree) Write(n *Node, w Write) error {
	if w.Offset+int64(len(w.Data)) > filewire.MaxSize {
		return filewire.ErrTooLarge
	}
	if err := t.spill(n); err != nil { // first, so that a write that fails has had no effect
		return err
	}
	k := ordinary
	if w.Paged {
		k = paging
		if n.Links == 0 {
			k = scratching
		}
		t.paging++
		defer t.paged()
	}
	// The kernel has put an overwrite into its pages already, so readers may see that one while it waits, here or in the kernel's queue.
	shown, before := (n.Paged || n.overwritten || n.Straddled) && !w.Paged && !w.Appends && w.Offset < n.File.Size, t.cache
	refills, arriving, straddled := n.refills, t.arriving, n.Straddled
	outdated := arriving && n.Unsettled > 0
	now, err := t.admitTo(n, k, n.pieceBytes())
	if err != nil {
		if w.Paged && n.Links > 0 {
			t.dropped = err
		}
		return err
	}
	outdated = outdated || n.refills != refills
	switch {
	case n.condemned: // whoever is in a transaction relies on all that has been stored there
	case shown && (straddled || (t.cache != before || arriving) && t.movedBy == branch.Reset) && n.Links > 0:
		t.EndStraddle(n)         // this call has the file's lock, and ends here. The next may overtake the scout.
		return filewire.ErrStale // to drop it silently would let the rest of a long call land
	case w.Paged && (outdated || n.Unsettled > 0): // the page is of contents that a move has replaced, or has an append in the wrong place
		if outdated && t.movedBy != branch.Rebase {
			return nil
		}
		t.dropped = filewire.ErrStale
		return t.dropped // the kernel keeps it for the file's next msync or fsync
	case w.Appends && n.Resized:
		w.Offset = n.File.Size
	}
	t.edit(n, now, piece{off: w.Offset, data: w.Data}, func(d *draft) { d.write(w.Offset, w.Data) })
	if w.Unprivilege {
		n.File.Mode = filewire.Unprivileged(n.File.Mode)
	}
	t.noteChange()
	return nil
}

// Allocate makes a hole of a range if punch is set, and makes the file reach its end if grow is.
func (t *Tree) Allocate(n *Node, r filewire.Range, punch, grow bool) error {
	end := r.Offset + r.Length
	if grow && end > filewire.MaxSize {
		return filewire.ErrTooLarge
	}
	now, err := t.admitTo(n, ordinary, n.pieceBytes())
	if err != nil || !punch && !grow {
		return err
	}
	var hole piece
	if punch {
		hole = piece{off: r.Offset, end: end}
	}
	t.edit(n, now, hole, func(d *draft) {
		d.punch(hole.off, hole.end)
		if grow {
			d.size = max(d.size, end)
		}
	})
	t.noteChange()
	return nil
}
