package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
)

// A patch is a blob that holds many small edits to one extent, so that a version need not
// list them. It says where each of its runs belongs, in the terms of the extent's Offset, so
// any slice of a patched extent keeps its meaning. The runs are in order, and do not overlap.
//
//	the format, 1 byte
//	the length of the header, these five bytes included: 4 bytes, little-endian
//	for each run, two unsigned varints: how far it starts after the last one's end, and its length
//	the runs' bytes, end to end
//
// Patches do not stack: an extent names every blob that it needs.
const (
	patchFormat = 1
	patchPrefix = 5
	// usualHeader is how much is read in the hope of having the whole header.
	usualHeader = 4096
)

// patchRun is one edit in a patch.
type patchRun struct {
	offset, length int64 // in the patched extent
	stored         int64 // where its bytes are in the patch
}

func (r patchRun) end() int64 { return r.offset + r.length }

func encodePatch(runs []patchRun, data []byte) []byte {
	out := make([]byte, patchPrefix, usualHeader+len(data))
	var end int64
	for _, run := range runs {
		out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(run.offset-end)), uint64(run.length))
		end = run.end()
	}
	out[0] = patchFormat
	binary.LittleEndian.PutUint32(out[1:], uint32(len(out)))
	return append(out, data...)
}

func (s *Store) readPatch(ctx context.Context, id ID) ([]patchRun, error) {
	header, err := s.bytesOf(ctx, Extent{Blob: id, Length: min(id.Size(), usualHeader)})
	if err != nil {
		return nil, err
	}
	if len(header) < patchPrefix || header[0] != patchFormat {
		return nil, fmt.Errorf("blob %s is not a patch of format %d", id, patchFormat)
	}
	size := int64(binary.LittleEndian.Uint32(header[1:]))
	if size > int64(len(header)) {
		if header, err = s.bytesOf(ctx, Extent{Blob: id, Length: size}); err != nil {
			return nil, err
		}
	}
	var runs []patchRun
	var end int64
	for rest, stored := header[patchPrefix:size], size; len(rest) > 0; {
		gap, n := binary.Uvarint(rest)
		length, m := binary.Uvarint(rest[max(n, 0):])
		if n <= 0 || m <= 0 {
			return nil, fmt.Errorf("%w: the header of patch %s is cut short", ErrCorrupt, id)
		}
		run := patchRun{end + int64(gap), int64(length), stored}
		runs, rest = append(runs, run), rest[n+m:]
		end, stored = run.end(), stored+run.length
	}
	return runs, nil
}

// bytesOf returns the contents of an extent that has no patch.
func (s *Store) bytesOf(ctx context.Context, e Extent) ([]byte, error) {
	contents := bytes.NewBuffer(make([]byte, 0, e.Length))
	err := s.Read(ctx, contents, []Extent{e}, 0, e.Length)
	return contents.Bytes(), err
}

// Unpatch returns extents of the same contents, of which none has a patch.
func (s *Store) Unpatch(ctx context.Context, extents []Extent) ([]Extent, error) {
	if !slices.ContainsFunc(extents, Extent.Patched) {
		return extents, nil
	}
	var out []Extent
	patches := map[ID][]patchRun{}
	for _, e := range extents {
		if e.Patched() && patches[e.Patch] == nil {
			runs, err := s.readPatch(ctx, e.Patch)
			if err != nil {
				return nil, err
			}
			patches[e.Patch] = runs
		}
		out = appendUnpatched(out, e, patches[e.Patch])
	}
	return out, nil
}

func appendUnpatched(out []Extent, e Extent, runs []patchRun) []Extent {
	at, end := e.Offset, e.Offset+e.Length
	beneath := func(to int64) {
		if at < to {
			out = append(out, e.beneath(at, to-at))
		}
	}
	first := sort.Search(len(runs), func(i int) bool { return runs[i].end() > at })
	for _, run := range runs[first:] {
		if run.offset >= end {
			break
		}
		beneath(run.offset)
		from := max(at, run.offset)
		at = min(run.end(), end)
		out = append(out, Extent{Blob: e.Patch, Offset: run.stored + from - run.offset, Length: at - from})
	}
	beneath(end)
	return out
}

// beneath returns part of what lies under an extent's patch, by its own Offset.
func (e Extent) beneath(offset, length int64) Extent {
	if e.Blob == "" {
		return Extent{Length: length}
	}
	return Extent{Blob: e.Blob, Original: e.Original, Offset: offset, Length: length}
}
