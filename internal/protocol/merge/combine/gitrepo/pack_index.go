package gitrepo

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"io/fs"

	"github.com/go-git/go-git/v5/plumbing"
)

// The layout of a pack's index, in version 2; see gitformat-pack(5).
const (
	packIndexMagic = "\xfftOc\x00\x00\x00\x02"
	hashesAt       = len(packIndexMagic) + 256*4
	packedHashSize = int64(len(plumbing.ZeroHash))
	largeOffset    = 1 << 31
)

// packIndex is searched where it lies. The library would load all of it, which takes as long as the history is.
type packIndex struct {
	dir    fs.FS
	name   string
	fanout []byte // for each first byte, how many hashes begin with that or a lower one
}

func openPackIndex(dir fs.FS, name string) (packIndex, error) {
	x := packIndex{dir: dir, name: name}
	header, err := x.readAt(0, int64(hashesAt))
	fanout, known := bytes.CutPrefix(header, []byte(packIndexMagic))
	if err != nil || !known {
		return x, cmp.Or(err, errDamaged)
	}
	x.fanout = fanout
	return x, nil
}

func (x packIndex) readAt(offset, size int64) ([]byte, error) {
	file, err := x.dir.Open(x.name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	found := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file.(io.ReaderAt), offset, size), found)
	return found, err
}

// through returns the number of hashes whose first byte is at most one, which may be -1.
func (x packIndex) through(first int) int64 {
	if first < 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint32(x.fanout[4*first:]))
}

// find returns an object's offset in the pack.
func (x packIndex) find(hash plumbing.Hash) (offset int64, found bool, _ error) {
	for low, high := x.through(int(hash[0])-1), x.through(int(hash[0])); low < high; {
		middle := (low + high) / 2
		other, err := x.readAt(int64(hashesAt)+middle*packedHashSize, packedHashSize)
		if err != nil {
			return 0, false, err
		}
		switch bytes.Compare(other, hash[:]) {
		case 0:
			offset, err = x.offsetOf(middle)
			return offset, err == nil, err
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return 0, false, nil
}

// offsetOf takes a place among the hashes. After those come a checksum for each, a short offset for each, and then the long offsets.
func (x packIndex) offsetOf(place int64) (int64, error) {
	count := x.through(255)
	offsetsAt := int64(hashesAt) + count*(packedHashSize+4)
	word, err := x.readAt(offsetsAt+4*place, 4)
	if err != nil {
		return 0, err
	}
	short := int64(binary.BigEndian.Uint32(word))
	if short < largeOffset {
		return short, nil
	}
	if word, err = x.readAt(offsetsAt+4*count+8*(short-largeOffset), 8); err != nil {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(word) &^ (1 << 63)), nil
}
