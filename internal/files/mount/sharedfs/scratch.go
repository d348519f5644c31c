package sharedfs

import (
	"errors"
	"fmt"
	"os"
)

// preserve copies an open file to the local disk before it loses its last name,
// since the cluster is then free to reclaim its contents.
func (m *FS) preserve(n *node) (err error) {
	if n.scratch != nil {
		return nil
	}
	file := n.file
	var scratch *os.File
	m.Unlocked(func() { scratch, err = m.cache.Download(m.ctx, file, always) })
	switch {
	case err != nil:
		return fmt.Errorf("keeping a removed file that is still open: %w", err)
	case n.scratch != nil || n.lookups == 0:
		return scratch.Close()
	}
	m.journal.Keep(n.id, scratch)
	n.scratch, n.preserved = scratch, true
	m.note(n)
	return nil
}

// editScratch is the commit of a removed file's draft.
func (n *node) editScratch() error {
	d, edited := n.draft, n.draft.over(n.file)
	kept, origin := d.kept(n.file)
	n.file = &edited
	if n.scratch == nil {
		return nil
	}
	err := n.scratch.Truncate(kept)
	for _, write := range d.edit.Writes {
		if err == nil {
			_, err = n.scratch.WriteAt(write.Data, origin+write.Offset)
		}
	}
	return errors.Join(err, n.scratch.Truncate(edited.Size))
}

func (m *FS) dropScratch(n *node) {
	if n.scratch != nil {
		m.journal.Drop(n.id, n.scratch)
		n.scratch, n.preserved = nil, false
		m.note(n)
	}
}
