package gitrepo

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/packfile"
)

var errDamaged = errors.New("the pack is damaged")

// pack reads objects from one. It follows deltas itself, since the library's reader bounds neither their depth nor their size.
type pack struct {
	name  string // without an extension
	dir   fs.FS
	index packIndex
	left  *budget
	cache map[int64]loaded // by offset
}

func openPack(dir fs.FS, index string, left *budget) (*pack, error) {
	x, err := openPackIndex(dir, index)
	return &pack{name: strings.TrimSuffix(index, ".idx"), dir: dir, index: x, left: left, cache: map[int64]loaded{}}, cmp.Or(err, left.spend(0))
}

func (p *pack) read(hash plumbing.Hash, depth int) (loaded, error) {
	offset, found, err := p.index.find(hash)
	if err != nil || !found {
		return loaded{}, cmp.Or(err, errDamaged)
	}
	return p.readAt(offset, depth)
}

func (p *pack) readAt(offset int64, depth int) (loaded, error) {
	if cached, ok := p.cache[offset]; ok {
		return cached, nil
	} else if depth > maxDepth {
		return loaded{}, errDamaged
	}
	header, contents, err := p.inflate(offset)
	if err != nil {
		return loaded{}, err
	}
	got := loaded{header.Type, contents}
	switch header.Type {
	case plumbing.OFSDeltaObject:
		got, err = p.readAt(header.OffsetReference, depth+1)
	case plumbing.REFDeltaObject:
		got, err = p.read(header.Reference, depth+1)
	}
	if err == nil && header.Type.IsDelta() {
		got.contents, err = p.patch(got.contents, contents)
	}
	if err == nil {
		p.cache[offset] = got
	}
	return got, err
}

func (p *pack) inflate(offset int64) (*packfile.ObjectHeader, []byte, error) {
	file, err := p.dir.Open(p.name + ".pack")
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	scanner := packfile.NewScanner(io.NewSectionReader(file.(io.ReaderAt), 0, 1<<62))
	header, err := scanner.SeekObjectHeader(offset)
	if err == nil {
		err = p.left.spend(header.Length)
	}
	if err != nil {
		return nil, nil, err
	}
	r, err := scanner.ReadObject()
	if err != nil {
		return nil, nil, err
	}
	defer r.Close()
	contents := make([]byte, header.Length)
	_, err = io.ReadFull(r, contents)
	return header, contents, err
}

// patch applies a delta, which opens with the sizes of its base and its result.
func (p *pack) patch(base, delta []byte) ([]byte, error) {
	_, width := binary.Uvarint(delta)
	size, _ := binary.Uvarint(delta[max(width, 0):])
	if err := p.left.spend(int64(min(size, maxItem+1))); err != nil {
		return nil, err
	}
	return packfile.PatchDelta(base, delta)
}
