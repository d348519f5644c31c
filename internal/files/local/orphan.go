package local

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	filecache "github.com/tinedb/tine/internal/files/cache"
)

// An orphan is a file that has lost its last name while the kernel knows it, which it does for long only if the file is
// open. The branch may reclaim its contents once the removal is sent, and its later writes are never sent. So both go to
// a scratch file on the local disk.

// orphan notes that a node has lost its last name.
func (t *Tree) orphan(n *Node) {
	if d := n.openDraft(); d != nil {
		t.weigh(0, -d.bytes)
	}
	if n.File.Mode.IsRegular() && n.lookups > 0 {
		t.open.orphans = append(t.open.orphans, n)
		t.recordNumber(orphanRecord, n.ID)
	}
}

// preserve copies an orphan's base, all of whose sealed drafts must have landed.
func (t *Tree) preserve(n *Node) (err error) {
	if n.scratch != nil || n.lookups == 0 {
		return nil
	}
	var scratch *os.File
	base, refills := n.base, n.refills
	t.unlocked(func() {
		scratch, err = t.cache.Download(t.ctx, base, func() bool {
			t.Lock()
			defer t.Unlock()
			return n.lookups > 0
		})
	})
	switch {
	case n.lookups == 0 && err != nil:
		return nil
	case err != nil:
		return fmt.Errorf("keeping a removed file that is still open: %w", err)
	case n.scratch != nil || n.lookups == 0 || n.refills != refills: // a move may have restored it
		return scratch.Close()
	}
	t.journal.Keep(n.ID, scratch)
	n.scratch, n.preserved = scratch, true
	t.noted.Note(n)
	return nil
}

// preserveAll runs before a batch is sent. If it fails, a read may still succeed, or fails as stale.
func (t *Tree) preserveAll(orphans []*Node) {
	for _, n := range orphans {
		if n.inherited && t.pristine || len(n.base.Extents) == 0 || n.unreadable {
			continue
		}
		if err := t.preserve(n); err != nil {
			slog.Error("a file operation failed", "user", t.cache.Session.User, "error", err)
		}
	}
}

// spill moves an orphan's writes out of memory, once they are many.
func (t *Tree) spill(n *Node) error {
	if d := n.openDraft(); n.Links > 0 || d == nil || d.bytes < 8*filecache.ChunkSize {
		return nil
	}
	if len(n.drafts) > 1 {
		if err := t.flush(); err != nil {
			return err
		}
	}
	if err := t.preserve(n); err != nil {
		return err
	}
	d := n.openDraft()
	if d == nil || n.scratch == nil { // another write has been here
		return nil
	}
	err := cmp.Or(n.scratch.Truncate(d.keep), n.scratch.Truncate(d.size))
	for _, p := range d.pieces {
		if err == nil && p.data == nil {
			err = unix.Fallocate(int(n.scratch.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, p.off, p.end-p.off)
		} else if err == nil {
			_, err = n.scratch.WriteAt(p.data, p.off)
		}
	}
	if err == nil { // or the draft still covers whatever was changed
		n.drafts = nil
		t.recordDrafts(n)
	}
	return err
}

func (t *Tree) dropScratch(n *Node) {
	if n.scratch != nil {
		t.journal.Drop(n.ID, n.scratch)
		n.scratch, n.preserved = nil, false
		t.noted.Note(n)
	}
}
