package gitrepo

import (
	"bytes"
	"cmp"
	"crypto/sha1" //nolint:gosec // git's format
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	gitbinary "github.com/go-git/go-git/v5/utils/binary"
)

// The layout of an index file; see gitformat-index(5).
const (
	headerSize   = 12
	statSize     = 40
	extendedFlag = 0x4000
	stageBits    = 0x3000
	nameBits     = 0x0fff
	maxName      = 4096
)

var errIndex = fmt.Errorf("%w: its index has names that are damaged, or too long", ErrFormat)

// IndexFile is an index as git stores it, whose stat data can be changed in place. Unlike the
// library's decoder it interprets little, and so takes any version, hash, flags and extensions.
type IndexFile struct {
	Entries    []IndexEntry // by name
	contents   []byte
	hashSize   int
	extensions map[string][]byte
}

// IndexEntry is one path in an IndexFile.
type IndexEntry struct {
	Name  string
	fixed []byte // stat data, hash and flags, where they lie in the file
}

// ReadIndex takes over the contents of an index. If it is split, the rest is read from its git directory.
// It leaves out an entry such as /a or ../a, which tracks nothing.
func ReadIndex(contents []byte, dir fs.FS) (*IndexFile, error) {
	x, err := scanIndex(contents)
	if err == nil && x.extensions["link"] != nil {
		x, err = x.unsplit(dir)
	}
	if err == nil {
		x.Entries = slices.DeleteFunc(x.Entries, x.namesNothing)
	}
	return x, err
}

// scanIndex tries each size of hash, since only the repository's config names it.
func scanIndex(contents []byte) (*IndexFile, error) {
	for _, hashSize := range []int{sha1.Size, sha256.Size} {
		x := &IndexFile{contents: contents, hashSize: hashSize, extensions: map[string][]byte{}}
		if len(contents) >= headerSize+hashSize && string(contents[:4]) == "DIRC" && x.scan() {
			return x, nil
		}
	}
	return nil, errIndex
}

func (x *IndexFile) scan() bool {
	version, count := binary.BigEndian.Uint32(x.contents[4:]), binary.BigEndian.Uint32(x.contents[8:])
	rest, name, total := x.contents[headerSize:len(x.contents)-x.hashSize], "", 0
	for range count {
		size := statSize + x.hashSize + 2
		if len(rest) < size+2 {
			return false
		}
		flags := binary.BigEndian.Uint16(rest[size-2:])
		if flags&extendedFlag != 0 {
			size += 2
		}
		tail, kept := bytes.NewBuffer(rest[size:]), 0
		if version == 4 { // a name repeats a prefix of the one before, so a small file can spell gigabytes
			stripped, err := gitbinary.ReadVariableWidthInt(tail)
			if err != nil || stripped < 0 || stripped > int64(len(name)) {
				return false
			}
			kept = len(name) - int(stripped)
		}
		added, after, ended := bytes.Cut(tail.Bytes(), []byte{0})
		name = name[:kept] + string(added)
		total += len(name)
		if !ended || len(name) > maxName || total > maxItem || int(flags&nameBits) != min(len(name), nameBits) {
			return false
		}
		x.Entries = append(x.Entries, IndexEntry{name, rest[:size]})
		if version != 4 {
			after = rest[min(padded(size+len(name)), len(rest)):]
		}
		rest = after
	}
	for len(rest) >= 8 && int64(binary.BigEndian.Uint32(rest[4:])) <= int64(len(rest)-8) {
		end := 8 + int(binary.BigEndian.Uint32(rest[4:]))
		x.extensions[string(rest[:4])], rest = rest[:end], rest[end:]
	}
	return len(rest) == 0 && version >= 2 && version <= 4 && x.ordered()
}

// padded is the size of an entry with the one to eight zeros that end it.
func padded(size int) int { return (size + 8) &^ 7 }

// unsplit returns a whole index. The shared part is named by its hash, and so cannot be changed. Git splits the index again when it next writes it.
func (x *IndexFile) unsplit(dir fs.FS) (*IndexFile, error) {
	link, left := x.extensions["link"][8:], budget(maxBytes)
	if len(link) < x.hashSize {
		return nil, errIndex
	}
	contents, err := left.read(dir, fmt.Sprintf("sharedindex.%x", link[:x.hashSize]))
	if err != nil {
		return nil, err
	}
	shared, err := scanIndex(contents)
	if err != nil || shared.hashSize != x.hashSize || shared.extensions["link"] != nil {
		return nil, errIndex
	}
	deleted, link := readBitmap(link[x.hashSize:], len(shared.Entries))
	replaced, _ := readBitmap(link, len(shared.Entries))
	var entries []IndexEntry
	own := x.Entries // first the replacements, which have no names, and then the additions
	for i, entry := range shared.Entries {
		if replaced[i] {
			if len(own) == 0 {
				return nil, errIndex
			}
			entry.fixed, own = own[0].fixed, own[1:]
		}
		if !deleted[i] {
			entries = append(entries, entry)
		}
	}
	entries = append(slices.Clone(own), entries...)
	slices.SortStableFunc(entries, x.order)
	entries = slices.CompactFunc(entries, func(a, b IndexEntry) bool { return x.order(a, b) == 0 })
	return scanIndex(x.rebuild(entries))
}

func (x *IndexFile) order(a, b IndexEntry) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(x.flags(a)&stageBits, x.flags(b)&stageBits))
}

func (x *IndexFile) flags(e IndexEntry) uint16 {
	return binary.BigEndian.Uint16(e.fixed[statSize+x.hashSize:])
}

// rebuild returns an index of version 3 with a blank checksum. Of the extensions it keeps those that are no cache.
func (x *IndexFile) rebuild(entries []IndexEntry) []byte {
	out := binary.BigEndian.AppendUint32([]byte("DIRC\x00\x00\x00\x03"), uint32(len(entries)))
	for _, e := range entries {
		start, size := len(out), len(e.fixed)+len(e.Name)
		out = append(append(append(out, e.fixed...), e.Name...), make([]byte, padded(size)-size)...)
		binary.BigEndian.PutUint16(out[start+statSize+x.hashSize:], x.flags(e)&^nameBits|uint16(min(len(e.Name), nameBits)))
	}
	return slices.Concat(out, x.extensions["REUC"], x.extensions["sdir"], make([]byte, x.hashSize))
}

// readBitmap returns the first n bits of an EWAH bitmap, and what follows it. Each marker word holds
// a bit, how many words are filled with that bit, and how many literal words follow.
func readBitmap(data []byte, n int) (bits []bool, rest []byte) {
	bits = make([]bool, n)
	if len(data) < 12 || int64(binary.BigEndian.Uint32(data[4:])) > int64(len(data)-12)/8 {
		return bits, nil
	}
	words, at, literals := int(binary.BigEndian.Uint32(data[4:])), 0, uint64(0)
	for chunk := range slices.Chunk(data[8:8+8*words], 8) {
		word := binary.BigEndian.Uint64(chunk)
		if literals == 0 {
			for end := min(n, at+64*int(uint32(word>>1))); at < end; at++ {
				bits[at] = word&1 != 0
			}
			literals = word >> 33
			continue
		}
		for end := min(n, at+64); at < end; at, word = at+1, word>>1 {
			bits[at] = word&1 != 0
		}
		literals--
	}
	return bits, data[12+8*words:]
}

// Find returns a path's entry.
func (x *IndexFile) Find(name string) (IndexEntry, bool) {
	i, found := slices.BinarySearchFunc(x.Entries, name, func(e IndexEntry, name string) int { return strings.Compare(e.Name, name) })
	if !found {
		return IndexEntry{}, false
	}
	return x.Entries[i], true
}

// StagesSameAt reports whether two indexes, either of which may be nil, stage the same at a path.
func (x *IndexFile) StagesSameAt(name string, y *IndexFile) bool {
	a, inX := cmp.Or(x, &IndexFile{}).Find(name)
	b, inY := cmp.Or(y, &IndexFile{}).Find(name)
	return inX == inY && (!inX || a.StagesSame(b))
}

// Differences returns the paths at which they do not.
func (x *IndexFile) Differences(y *IndexFile) map[string]bool {
	names := map[string]bool{}
	for a, b := cmp.Or(x, &IndexFile{}).Entries, cmp.Or(y, &IndexFile{}).Entries; len(a)+len(b) > 0; a = a[1:] {
		if len(a) == 0 || len(b) > 0 && b[0].Name < a[0].Name {
			a, b = b, a
		}
		paired := len(b) > 0 && a[0].Name == b[0].Name
		if !paired || !a[0].StagesSame(b[0]) {
			names[a[0].Name] = true
		}
		if paired {
			b = b[1:]
		}
	}
	return names
}

// Bytes returns the file with its entries as they are now.
func (x *IndexFile) Bytes() []byte {
	hash := sha256.New()
	if x.hashSize == sha1.Size {
		hash = sha1.New() //nolint:gosec // git's format
	}
	body := x.contents[:len(x.contents)-x.hashSize]
	hash.Write(body)
	return hash.Sum(body)
}
