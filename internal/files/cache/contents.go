package filecache

import (
	"context"
	"errors"
	"io"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Contents never change, so nothing here needs a lease or the owner's lock.

// ChunkSize is the most that one fetch asks for.
const ChunkSize = 256 << 10

const maxGuesses = 256

// chunk names the part of an extent that lies between two multiples of ChunkSize in its blob or original.
type chunk struct {
	blob, patch    blob.ID
	original       blob.Original
	offset, length int64
}

func chunkAt(e blob.Extent, off int64) chunk {
	start := (e.Offset + off) / ChunkSize * ChunkSize
	c := chunk{blob: e.Blob, patch: e.Patch, offset: max(start, e.Offset)}
	c.length = min(start+ChunkSize, e.Offset+e.Length) - c.offset
	if e.Original != nil {
		c.original = *e.Original
	}
	return c
}

// ReadAt fills buf with file's bytes from off on, as far as it has any.
// What has to wait for a door runs inside slowly.
func (c *Cache) ReadAt(ctx context.Context, file *filewire.File, buf []byte, off int64, slowly func(func())) error {
	for i, e := range file.Extents {
		for off < e.Length && len(buf) > 0 {
			n := int(min(e.Length-off, int64(len(buf))))
			if e.Hole() {
				clear(buf[:n])
			} else {
				at := chunkAt(e, off)
				var cached bool
				n, cached = c.host.chunks.read(at, e.Offset+off-at.offset, buf, c.reader)
				if !cached {
					var data []byte
					var err error
					slowly(func() { data, err = c.fetch(ctx, file, i, at) })
					if err != nil {
						return err
					}
					n = copy(buf, data[e.Offset+off-at.offset:])
				}
			}
			buf, off = buf[n:], off+int64(n)
		}
		off -= e.Length
		if len(buf) == 0 {
			break
		}
	}
	return nil
}

// bySeal asks for contents, which are the same in whichever branch has the handle. So a default mount that has yet
// to hear of a move asks the new one. A local mount must not wait for that, since the move waits for it.
func bySeal[Reply any](c *Cache, ask func(filewire.Session) (Reply, error)) (Reply, error) {
	reply, err := ask(c.Session)
	if errors.Is(err, branch.ErrMoved) && c.Moving != nil {
		return ask(c.Session.Pinned(0))
	}
	return reply, err
}

func (c *Cache) fetch(ctx context.Context, file *filewire.File, extent int, at chunk) ([]byte, error) {
	if land, wait := c.host.fetching.join(ctx, at, func() bool { return c.host.chunks.has(at) }); land != nil {
		defer land()
	} else {
		wait()
		data := make([]byte, at.length)
		if _, cached := c.host.chunks.read(at, 0, data, c.reader); cached {
			return data, nil
		}
	}
	data, err := bySeal(c, func(s filewire.Session) ([]byte, error) {
		return s.ReadExtent(ctx, file, extent, at.offset-file.Extents[extent].Offset, at.length)
	})
	if err == nil && int64(len(data)) != at.length {
		err = io.ErrUnexpectedEOF
	}
	if err == nil {
		c.host.chunks.fetched.put(at, data, c.reader)
	}
	return data, err
}

// Prefetch starts fetching file's bytes in [from, to), unless too many guesses are under way.
func (c *Cache) Prefetch(file *filewire.File, from, to int64) {
	for i, e := range file.Extents {
		for off := max(from, 0); off < min(to, e.Length) && !e.Hole(); {
			at := chunkAt(e, off)
			off = at.offset + at.length - e.Offset
			if c.host.chunks.has(at) {
				continue
			}
			if !c.guess(func() { _, _ = c.fetch(c.ctx, file, i, at) }) {
				return
			}
		}
		from, to = from-e.Length, to-e.Length
		if to <= 0 {
			return
		}
	}
}

// guess starts a fetch that nobody has asked for yet, unless too many are under way.
func (c *Cache) guess(fetch func()) (started bool) {
	select {
	case c.host.guesses <- struct{}{}:
	default:
		return false
	}
	go c.guarded(func() {
		defer func() { <-c.host.guesses }()
		fetch()
	})
	return true
}

// KeepWritten caches a small file that one write of data made whole.
func (c *Cache) KeepWritten(file *filewire.File, data []byte) {
	if len(file.Extents) != 1 || int64(len(data)) != file.Size {
		return
	}
	if at := chunkAt(file.Extents[0], 0); at.length == file.Size {
		c.host.chunks.written.put(at, data, c.reader)
	}
}
