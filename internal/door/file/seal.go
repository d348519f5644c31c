package filedoor

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// sealer vouches for extents. A blob holds several files, some of which a branch
// may never have seen, so knowing a blob's name must not be enough to read it.
// Every node makes the same seal for an extent, whichever branch is asking.
type sealer struct{ macs sync.Pool }

type mac struct {
	hash.Hash
	scratch []byte
}

func newSealer(secret string) *sealer {
	key := sha256.Sum256([]byte("tine file extent seal\x00" + secret))
	return &sealer{sync.Pool{New: func() any { return &mac{Hash: hmac.New(sha256.New, key[:])} }}}
}

func (s *sealer) appendSeal(seals []byte, extent blob.Extent) []byte {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	text := binary.AppendVarint(binary.AppendVarint(m.scratch[:0], extent.Offset), extent.Length)
	text = appendString(appendString(text, string(extent.Blob)), string(extent.Patch))
	if extent.Original != nil {
		text = appendString(appendString(text, extent.Original.Path), extent.Original.Tag)
	}
	m.Reset()
	m.Write(text)
	m.scratch = m.Sum(text[:0])
	return append(seals, m.scratch[:filewire.SealSize]...)
}

func appendString(text []byte, s string) []byte {
	return append(binary.AppendUvarint(text, uint64(len(s))), s...)
}

func (s *sealer) valid(seal []byte, extent blob.Extent) bool {
	return hmac.Equal(seal, s.appendSeal(nil, extent))
}

var errBadSeal = branch.ErrDenied.Withf("the extent's seal is not this cluster's; look the file up again")

// check refuses a file whose extents a door did not show.
func (s *sealer) check(file *filewire.File) error {
	if file == nil || len(file.Seals) != len(file.Extents)*filewire.SealSize {
		return errBadSeal
	}
	for i, extent := range file.Extents {
		if !s.valid(file.Seal(i), extent) {
			return errBadSeal
		}
	}
	return nil
}

// file is entry as clients see it.
func (s *sealer) file(path string, entry *index.Entry) *filewire.File {
	if entry == nil {
		return nil
	}
	_, name := filewire.Split(path)
	file := &filewire.File{
		Name: name, Mode: entry.Mode, Inode: entry.Inode, Size: entry.Size, Modified: entry.Modified, Changed: entry.Changed,
		UID: entry.UID, GID: entry.GID, Target: entry.Target, Links: entry.Links, Extents: entry.Extents,
		Vouched: entry.Vouched, Xattrs: entry.Meta,
	}
	for _, extent := range entry.Extents {
		file.Seals = s.appendSeal(file.Seals, extent)
	}
	return file
}
