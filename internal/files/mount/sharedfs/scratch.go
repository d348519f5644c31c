package sharedfs

import (
	"errors"
	"fmt"
	"io"
	"os"

	filewire "github.com/tinedb/tine/internal/files/wire"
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
	n.own().scratch, n.preserved = scratch, true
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
			write.Offset += origin
			err = n.writeScratch(write)
		}
	}
	return errors.Join(err, n.scratch.Truncate(edited.Size))
}

func (n *node) writeScratch(write filewire.Write) error {
	data := write.Data
	if write.Gaps != nil {
		data = make([]byte, len(data))
		if _, err := n.scratch.ReadAt(data, write.Offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		write.CopyTo(data, write.Offset)
	}
	_, err := n.scratch.WriteAt(data, write.Offset)
	return err
}

func (m *FS) dropScratch(n *node) {
	if n.scratch != nil {
		m.journal.Drop(n.id, n.scratch)
		n.own().scratch, n.preserved = nil, false
		m.note(n)
	}
}
