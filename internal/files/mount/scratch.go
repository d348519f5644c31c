package mount

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// preserve copies an open file to the local disk before it loses its last name,
// since the cluster is then free to reclaim its contents.
func (m *fileSystem) preserve(n *node) (err error) {
	if n.scratch != nil {
		return nil
	}
	file := n.file
	var scratch *os.File
	m.Unlocked(func() {
		if scratch, err = os.CreateTemp("", "tine-unlinked-"); err != nil {
			return
		}
		if err = errors.Join(os.Remove(scratch.Name()), m.download(scratch, file)); err != nil {
			_ = scratch.Close()
		}
	})
	switch {
	case err != nil:
		return fmt.Errorf("keeping a removed file that is still open: %w", err)
	case n.scratch != nil || n.lookups == 0:
		return scratch.Close()
	}
	n.scratch = scratch
	return nil
}

// download copies a file, leaving its holes as holes.
func (m *fileSystem) download(to *os.File, file *filewire.File) error {
	buf := make([]byte, min(file.Size, filecache.ChunkSize))
	atOnce := func(fetch func()) { fetch() }
	var failure error
	err := m.cache.EachStored(m.ctx, file, 0, atOnce, func(run filewire.Range) bool {
		for off, end := run.Offset, run.Offset+run.Length; off < end && failure == nil; off += filecache.ChunkSize {
			part := buf[:min(end-off, filecache.ChunkSize)]
			failure = m.cache.ReadAt(m.ctx, file, part, off, atOnce)
			if failure == nil {
				_, failure = to.WriteAt(part, off)
			}
		}
		return failure == nil
	})
	return cmp.Or(err, failure, to.Truncate(file.Size))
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

func (n *node) dropScratch() {
	if n.scratch != nil {
		_ = n.scratch.Close()
		n.scratch = nil
	}
}
