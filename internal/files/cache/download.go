package filecache

import (
	"cmp"
	"context"
	"errors"
	"os"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Download copies a file to one on the local disk that has no name, leaving its holes as holes. It stops once the copy is not wanted.
func (c *Cache) Download(ctx context.Context, file *filewire.File, wanted func() bool) (*os.File, error) {
	to, err := c.createScratch()
	if err != nil {
		return nil, err
	}
	buf := make([]byte, min(file.Size, ChunkSize))
	atOnce := func(fetch func()) { fetch() }
	failure := os.Remove(to.Name())
	err = c.EachStored(ctx, file, 0, atOnce, func(run filewire.Range) bool {
		for off, end := run.Offset, run.Offset+run.Length; off < end && failure == nil; off += ChunkSize {
			part := buf[:min(end-off, ChunkSize)]
			failure = c.ReadAt(ctx, file, part, off, atOnce)
			if failure == nil {
				_, failure = to.WriteAt(part, off)
			}
			if !wanted() {
				failure = context.Canceled
			}
		}
		return failure == nil
	})
	if err := cmp.Or(err, failure, to.Truncate(file.Size)); err != nil {
		return nil, errors.Join(err, to.Close())
	}
	return to, nil
}

// createScratch does not rely on this process's TMPDIR, which is that of a caller who may be long gone.
func (c *Cache) createScratch() (*os.File, error) {
	var failures error
	for _, dir := range []string{c.Scratch, "/tmp", "/var/tmp", "/dev/shm"} {
		if dir == "" {
			continue
		}
		file, err := os.CreateTemp(dir, "tine-unlinked-")
		if err == nil {
			return file, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}
