package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// holey contents know where some of their zeros are without reading them.
type holey interface {
	// NextData returns an offset, from off on, before which there are only zeros.
	NextData(off int64) int64
}

// EachBlock passes use the blocks of frameSize bytes that are not all zeros, in order.
func EachBlock(contents io.ReaderAt, size int64, use func(off int64, block []byte) error) error {
	buffer := make([]byte, min(size, readSize))
	for off := int64(0); off < size; {
		if holes, ok := contents.(holey); ok {
			next := holes.NextData(off)
			if next >= size {
				break
			}
			off = next - next%frameSize
		}
		rest := buffer[:min(size-off, readSize)]
		if n, err := contents.ReadAt(rest, off); n < len(rest) {
			return err
		}
		for len(rest) > 0 {
			block := rest[:min(len(rest), frameSize)]
			if !bytes.Equal(block, zeros[:len(block)]) {
				if err := use(off, block); err != nil {
					return err
				}
			}
			off, rest = off+int64(len(block)), rest[len(block):]
		}
	}
	return nil
}

// Huge is the size past which a file may take too long to sum up with all its zeros.
const Huge = 1 << 30

// SumSparse adds contents to a sum, without reading their holes. It does not matter which of their zeros are holes.
func SumSparse(sum hash.Hash, contents io.ReaderAt, size int64) error {
	sum.Write(binary.BigEndian.AppendUint64(nil, uint64(size)))
	return EachBlock(contents, size, func(off int64, block []byte) error {
		sum.Write(binary.BigEndian.AppendUint64(nil, uint64(off)))
		sum.Write(block)
		return nil
	})
}

// writeSparse leaves a hole for each stretch of zeros.
func writeSparse(file *os.File, contents io.ReaderAt, size int64) error {
	err := EachBlock(contents, size, func(off int64, block []byte) error {
		_, err := file.WriteAt(block, off)
		return err
	})
	if err != nil {
		return err
	}
	return file.Truncate(size)
}

// Holey returns a file's contents in such a way that EachBlock does not read its holes.
func Holey(file *os.File) io.ReaderAt { return holeyFile{file} }

type holeyFile struct{ *os.File }

func (f holeyFile) NextData(off int64) int64 {
	next, err := f.Seek(off, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		next, err = f.Seek(0, io.SeekEnd)
	}
	if err != nil {
		return off
	}
	return max(next, off)
}

// NextData is holey's, for an original. One that has changed shows no holes, and so is read.
func (d *dir) NextData(original Original, off int64) int64 {
	next := off
	if d.withOriginal(original, func(file *os.File) { next = holeyFile{file}.NextData(off) }) != nil {
		return off
	}
	return next
}

// extentReader is the contents that extents make up.
type extentReader struct {
	store   *Store
	ctx     context.Context
	extents []Extent
}

// ReaderAt returns the contents that extents make up, for Plain.Replace. Each
// call of its ReadAt is a read of the store, so use large buffers.
func (s *Store) ReaderAt(ctx context.Context, extents []Extent) io.ReaderAt {
	return extentReader{s, ctx, extents}
}

func (r extentReader) ReadAt(p []byte, off int64) (int, error) {
	into := bytes.NewBuffer(p[:0])
	err := r.store.Read(r.ctx, into, r.extents, off, int64(len(p)))
	if err == nil && into.Len() < len(p) {
		err = io.EOF
	}
	return into.Len(), err
}

func (r extentReader) NextData(off int64) int64 {
	tree, _ := r.store.driver.(*dir)
	var asked *Original
	var from, to int64 // a hole in it
	var start int64
	for _, e := range r.extents {
		start += e.Length
		if start <= off {
			continue
		}
		switch at := e.Offset + e.Length - (start - off); {
		case e.Hole():
			off = start
		case e.Original != nil && !e.Patched() && tree != nil:
			if asked == nil || *asked != *e.Original || at < from || at > to {
				asked, from, to = e.Original, at, tree.NextData(*e.Original, at)
			}
			off = min(off+to-at, start)
		}
		if off < start {
			break
		}
	}
	return off
}
