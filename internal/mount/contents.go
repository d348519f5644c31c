package mount

import (
	"fmt"
	"io"
	"os"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/filewire"
)

const chunkSize = 256 << 10

// chunk names bytes that never change: the part of an extent that lies between
// two multiples of chunkSize in its blob or original.
type chunk struct {
	blob           blob.ID
	original       blob.Original
	offset, length int64
}

func chunkAt(e blob.Extent, off int64) chunk {
	start := (e.Offset + off) / chunkSize * chunkSize
	c := chunk{blob: e.Blob, offset: max(start, e.Offset)}
	c.length = min(start+chunkSize, e.Offset+e.Length) - c.offset
	if e.Original != nil {
		c.original = *e.Original
	}
	return c
}

func isHole(e blob.Extent) bool { return e.Blob == "" && e.Original == nil }

// readCommitted fills buf with file's bytes from off on, as far as it has any.
// What has to wait for a door runs inside slowly.
func (m *fileSystem) readCommitted(file *filewire.File, buf []byte, off int64, slowly func(func())) error {
	for i, e := range file.Extents {
		for off < e.Length && len(buf) > 0 {
			n := int(min(e.Length-off, int64(len(buf))))
			if isHole(e) {
				clear(buf[:n])
			} else {
				c := chunkAt(e, off)
				data, ok := m.host.chunks.GetIfPresent(c)
				if !ok {
					var err error
					if slowly(func() { data, err = m.fetch(file, i, c) }); err != nil {
						return err
					}
				}
				n = copy(buf, data[e.Offset+off-c.offset:])
			}
			buf, off = buf[n:], off+int64(n)
		}
		if off -= e.Length; len(buf) == 0 {
			break
		}
	}
	return nil
}

func (m *fileSystem) fetch(file *filewire.File, extent int, c chunk) ([]byte, error) {
	data, err, _ := m.loading.Do(fmt.Sprint(c), func() (any, error) {
		data, err := m.session.ReadExtent(m.ctx, file, extent, c.offset-file.Extents[extent].Offset, c.length)
		if err == nil && int64(len(data)) != c.length {
			err = io.ErrUnexpectedEOF
		}
		if err == nil {
			m.host.chunks.Set(c, data)
		}
		return data, err
	})
	return data.([]byte), err
}

// download copies a file, leaving its holes as holes.
func (m *fileSystem) download(to *os.File, file *filewire.File) error {
	buf := make([]byte, min(file.Size, chunkSize))
	var start int64
	for _, e := range file.Extents {
		for off := start; off < start+e.Length && !isHole(e); off += chunkSize {
			part := buf[:min(start+e.Length-off, chunkSize)]
			if err := m.readCommitted(file, part, off, func(fetch func()) { fetch() }); err != nil {
				return err
			}
			if _, err := to.WriteAt(part, off); err != nil {
				return err
			}
		}
		start += e.Length
	}
	return to.Truncate(file.Size)
}

// keepWritten caches a small file that edit wrote whole.
func (h *Host) keepWritten(file *filewire.File, edit *filewire.Edit) {
	if len(file.Extents) != 1 || len(edit.Writes) != 1 || int64(len(edit.Writes[0].Data)) != file.Size {
		return
	}
	if c := chunkAt(file.Extents[0], 0); c.length == file.Size {
		h.chunks.Set(c, edit.Writes[0].Data)
	}
}
