package blob

import (
	"iter"
	"slices"
)

// Extent is a run of bytes in a file or object. Contents are the concatenation
// of their extents. An extent with neither Blob nor Original is of zeros, but for its Patch.
type Extent struct {
	Blob     ID        `cbor:"1,keyasint,omitempty"`
	Original *Original `cbor:"2,keyasint,omitempty"`
	Offset   int64     `cbor:"3,keyasint,omitempty"` // into the blob or original
	Length   int64     `cbor:"4,keyasint"`
	Patch    ID        `cbor:"5,keyasint,omitempty"` // replaces some of those bytes; see patch.go
}

// Original is a file or object at its real path, as it was when Tine adopted it.
// If write-back has replaced it, its bytes are in the blob that the extent names.
type Original struct {
	Path string `cbor:"1,keyasint"`
	Tag  string `cbor:"2,keyasint"` // an ETag, or size, times and inode; reads are conditional on it
}

// Hole reports whether the extent is stored nowhere.
func (e Extent) Hole() bool { return e.Blob == "" && e.Original == nil && !e.Patched() }

// Patched reports whether the extent has a patch.
func (e Extent) Patched() bool { return e.Patch != "" }

// Needs yields each blob that extents point into, maybe more than once.
func Needs(extents []Extent) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for _, e := range extents {
			if e.Blob != "" && !yield(e.Blob) || e.Patched() && !yield(e.Patch) {
				return
			}
		}
	}
}

// Size is the length of the contents that extents make up.
func Size(extents []Extent) int64 {
	var size int64
	for _, e := range extents {
		size += e.Length
	}
	return size
}

// Slice returns the extents of bytes [off, off+n), or of as many as there are.
func Slice(extents []Extent, off, n int64) []Extent {
	var out []Extent
	for _, e := range extents {
		if n <= 0 {
			break
		}
		if off >= e.Length {
			off -= e.Length
			continue
		}
		e.Length = min(e.Length-off, n)
		if !e.Hole() {
			e.Offset += off
		}
		out = append(out, e)
		off, n = 0, n-e.Length
	}
	return out
}

// Splice returns extents with the bytes from off on overwritten by those of
// with, as pwrite would leave them: a gap before off becomes a hole. It changes
// neither argument.
func Splice(extents []Extent, off int64, with []Extent) []Extent {
	size := Size(extents)
	gap := []Extent{{Length: max(off-size, 0)}}
	return coalesce(slices.Concat(Slice(extents, 0, off), gap, with, Slice(extents, off+Size(with), size)))
}

func coalesce(extents []Extent) []Extent {
	out := extents[:0]
	for _, e := range extents {
		if e.Length == 0 {
			continue
		}
		if n := len(out); n > 0 && out[n-1].continuesInto(e) {
			out[n-1].Length += e.Length
		} else {
			out = append(out, e)
		}
	}
	return out
}

func (e Extent) continuesInto(next Extent) bool {
	return e.Blob == next.Blob && e.Patch == next.Patch && (e.Hole() || e.Offset+e.Length == next.Offset)
}
