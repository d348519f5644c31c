package sqlite

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"maps"
	"slices"
)

// What a database holds is its file with its log's commits laid over that. The last reader to close it moves those into the file,
// and removes the log. So two families may differ in every file, and hold the same.

const (
	// MaxLog is the size of the largest log that is worth holding in memory. SQLite's own checkpoints keep one near 4 MiB.
	MaxLog = 128 << 20
	// LogMagic is how a log begins, even an encrypted database's. The next byte gives the byte order of its checksums.
	LogMagic = "\x37\x7f\x06"
	// LogHeaderSize is where its frames begin.
	LogHeaderSize = 32

	frameHeaderSize  = 24
	minPage, maxPage = 512, 65536
)

// Commits is the pages that a log has for its database. The zero value has none.
type Commits struct {
	PageSize int64
	Length   int64 // of the log, up to the end of its last commit
	size     int64 // of the database after that
	pages    map[int64][]byte
}

// ReadLog finds what SQLite's recovery would: the frames up to the last commit before the first that has a wrong salt or checksum.
func ReadLog(log []byte) Commits {
	field := binary.BigEndian.Uint32
	c := Commits{PageSize: PageSizeIn(log), pages: map[int64][]byte{}}
	if c.PageSize == 0 {
		return Commits{}
	}
	sum := checksum{order: binary.LittleEndian}
	if log[3]&1 == 1 {
		sum.order = binary.BigEndian
	}
	sum.add(log[:24])
	if !sum.is(log[24:]) {
		return Commits{}
	}
	uncommitted, salts := map[int64][]byte{}, log[16:24]
	for end := LogHeaderSize + frameHeaderSize + c.PageSize; end <= int64(len(log)); end += frameHeaderSize + c.PageSize {
		header, page := log[end-c.PageSize-frameHeaderSize:], log[end-c.PageSize:end]
		sum.add(header[:8])
		sum.add(page)
		if field(header) == 0 || !slices.Equal(header[8:16], salts) || !sum.is(header[16:]) {
			break
		}
		uncommitted[int64(field(header)-1)*c.PageSize] = page
		if pages := field(header[4:]); pages != 0 {
			maps.Copy(c.pages, uncommitted)
			uncommitted, c.size, c.Length = map[int64][]byte{}, int64(pages)*c.PageSize, end
		}
	}
	maps.DeleteFunc(c.pages, func(offset int64, _ []byte) bool { return offset >= c.size })
	return c
}

type checksum struct {
	order binary.ByteOrder
	a, b  uint32
}

func (s *checksum) add(data []byte) {
	for words := range slices.Chunk(data, 8) {
		s.a += s.order.Uint32(words) + s.b
		s.b += s.order.Uint32(words[4:]) + s.a
	}
}

func (s *checksum) is(stored []byte) bool {
	return binary.BigEndian.Uint32(stored) == s.a && binary.BigEndian.Uint32(stored[4:]) == s.b
}

// Size returns that of a file once it has the commits. It reports false if that is more than the two could fill, so that
// whoever goes on to read so much reads no more than is stored.
func (c Commits) Size(file int64) (_ int64, plausible bool) {
	if c.size == 0 {
		return file, true
	}
	return c.size, c.size <= file+MaxLog
}

// Offsets returns those of the pages in the file, in order.
func (c Commits) Offsets() []int64 { return slices.Sorted(maps.Keys(c.pages)) }

// Page returns the one at an offset, or nil.
func (c Commits) Page(offset int64) []byte { return c.pages[offset] }

// Overlay turns a file's bytes from an offset on into what it would have with the commits.
func (c Commits) Overlay(data []byte, offset int64) {
	if len(c.pages) == 0 {
		return
	}
	for at := offset - offset%c.PageSize; at < offset+int64(len(data)); at += c.PageSize {
		if page := c.pages[at]; page != nil {
			copy(data[max(at-offset, 0):], page[max(offset-at, 0):])
		}
	}
}

// Digest is written a database's file, and gives the SHA-256 that this would have after a checkpoint.
type Digest struct {
	commits  Commits
	sum      hash.Hash
	at, size int64
}

// Digest returns one for a file of some size, or nil if the commits cannot be that file's.
func (c Commits) Digest(file int64) *Digest {
	size, plausible := c.Size(file)
	if !plausible {
		return nil
	}
	return &Digest{commits: c, sum: sha256.New(), size: size}
}

func (d *Digest) Write(data []byte) (int, error) {
	part := slices.Clone(data[:min(int64(len(data)), d.size-d.at)])
	d.commits.Overlay(part, d.at)
	d.sum.Write(part)
	d.at += int64(len(part))
	return len(data), nil
}

// Sum follows the last Write.
func (d *Digest) Sum() []byte {
	for zeros := make([]byte, maxPage); d.at < d.size; {
		_, _ = d.Write(zeros)
	}
	return d.sum.Sum(nil)
}

// PageSizeIn returns what the start of a log says, or zero if that is no log's.
func PageSizeIn(log []byte) int64 {
	if len(log) < LogHeaderSize || string(log[:len(LogMagic)]) != LogMagic || log[3]|1 != 0x83 {
		return 0
	}
	size := int64(binary.BigEndian.Uint32(log[8:]))
	if !IsPageSize(size) {
		return 0
	}
	return size
}

// CommitMarkBefore reports whether a frame ends at an offset of a log. It returns where that has the four bytes that are zero unless it ends a commit.
func CommitMarkBefore(end, pageSize int64) (offset int64, endsFrame bool) {
	frame := frameHeaderSize + pageSize
	return end - frame + 4, pageSize != 0 && end > LogHeaderSize && (end-LogHeaderSize)%frame == 0
}

// OutlastsFile reports whether a log of some size, by its and its database's times of modification, has commits that the file lacks.
// SQLite itself removes a log only after it has written those to the file.
func OutlastsFile(size, logged, filed int64) bool { return size > LogHeaderSize && logged >= filed }
