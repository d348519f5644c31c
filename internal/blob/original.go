package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tinedb/tine/internal/branch"
)

// Plain returns the store's real paths, or nil if it holds only blobs.
func (s *Store) Plain() Plain {
	plain, _ := s.driver.(Plain)
	return plain
}

// Adopt returns extents that point into item where it lies, and stores nothing.
// There is one for each MaxSize bytes, and each names the blob, not yet
// written, in which Preserve will keep that piece.
func Adopt(item Item) []Extent {
	var extents []Extent
	original := &Original{Path: item.Path, Tag: item.Tag}
	for off := int64(0); off < item.Size; off += MaxSize {
		n := min(MaxSize, item.Size-off)
		extents = append(extents, Extent{Blob: NewID(branch.Main, n), Original: original, Offset: off, Length: n})
	}
	return extents
}

// Preserve copies the pieces of originals that extents point into to their
// blobs, so that the extents, and any cut from the same ones, stay readable once
// the real paths change. It may be repeated, before or after that change. It
// returns ErrChanged if a piece is neither at its path nor preserved. The copies
// are encrypted as the original, whose Meta is given, is.
func (s *Store) Preserve(ctx context.Context, extents []Extent, meta map[string]string) error {
	done := map[ID]bool{}
	for _, e := range extents {
		if e.Original == nil || done[e.Blob] {
			continue
		}
		done[e.Blob] = true
		size := e.Blob.Size()
		whole := Extent{Blob: e.Blob, Original: e.Original, Offset: e.Offset - e.Offset%MaxSize, Length: size}
		fetched, version, err := s.fetchOriginal(ctx, whole)
		var contents bytes.Buffer
		if err == nil {
			err = fetched(&contents)
		}
		if err != nil {
			return err
		}
		driver := s.driver
		switch store := driver.(type) {
		case Encrypting:
			driver = store.EncryptingAs(cmp.Or(version, &Item{Meta: meta}).Meta)
		case *dir:
			driver = copying{store, e.Original.Path}
		}
		if err := s.put(ctx, driver, e.Blob, framed(contents.Bytes())); err != nil {
			return err
		}
	}
	return nil
}

// fetchOriginalCached keeps pieces of objects. An extent's blob names the bytes that were adopted, whatever is at the
// key now, so no outside write can make a kept piece wrong. A file's tag proves less than an ETag, and its kernel has a cache.
func (s *Store) fetchOriginalCached(ctx context.Context, e Extent) (piece, error) {
	if s.Versioned() == nil || e.Length > readSize {
		fetched, _, err := s.fetchOriginal(ctx, e)
		return fetched, err
	}
	contents, err := s.cached(ctx, span{id: e.Blob, off: e.Offset % MaxSize, n: e.Length, original: true}, func() ([]byte, error) {
		fetched, _, err := s.fetchOriginal(ctx, e)
		if err != nil {
			return nil, err
		}
		contents := bytes.NewBuffer(make([]byte, 0, e.Length))
		err = fetched(contents)
		return contents.Bytes(), err
	})
	return verbatim(contents), err
}

// Gone reports whether the store no longer has the original that an extent points into. This node's cache still may.
func (s *Store) Gone(ctx context.Context, e Extent) bool {
	e.Length = 1
	_, _, err := s.fetchOriginal(ctx, e)
	return errors.Is(err, ErrChanged)
}

// fetchOriginal tries the real path first. Write-back preserves before it
// replaces, so if the path has changed and there is no blob, Tine did not change it.
// Then the bucket may have an earlier version, which is returned too.
func (s *Store) fetchOriginal(ctx context.Context, e Extent) (piece, *Item, error) {
	plain := s.Plain()
	if plain == nil {
		return nil, nil, fmt.Errorf("%q was adopted from a store other than this one", e.Original.Path)
	}
	original := *e.Original
	if tag, ok := s.retags.GetIfPresent(original); ok {
		original.Tag = tag
	}
	for {
		contents, err := plain.ReadOriginal(ctx, original, e.Offset, e.Length)
		if !errors.Is(err, ErrChanged) {
			return verbatim(contents), nil, err
		}
		tag, retagErr := "", ErrChanged
		preserved, err := s.fetchPreserved(ctx, e)
		if noSoundCopy(err) && s.Retag != nil {
			tag, retagErr = s.Retag(ctx, e)
			preserved, err = s.fetchPreserved(ctx, e) // write-back may have come in between
		}
		switch {
		case !noSoundCopy(err):
			return preserved, nil, err
		case retagErr == nil && tag != original.Tag:
			original.Tag = tag
			s.retags.Set(*e.Original, tag)
			continue
		case retagErr != nil && !errors.Is(retagErr, ErrChanged):
			return nil, nil, retagErr
		case errors.Is(err, ErrCorrupt):
			return nil, nil, err
		case s.OnChanged != nil:
			s.OnChanged(original.Path)
		}
		if earlier, version, err := s.fetchEarlier(ctx, e); !errors.Is(err, ErrChanged) || errors.Is(err, fs.ErrPermission) {
			return earlier, version, err
		}
		return nil, nil, fmt.Errorf("%q was %w, and its earlier contents are gone; rescan to adopt the change", original.Path, ErrChanged)
	}
}

// noSoundCopy covers a copy that was begun and never finished, as a full disk or a crash left one under 0.6.0.
func noSoundCopy(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrCorrupt) }

// Preserved reports whether the piece of an original that an extent points into has a sound copy.
func (s *Store) Preserved(ctx context.Context, e Extent) bool {
	_, err := GetVerified(ctx, s.driver, e.Blob, 0, e.Blob.StoredSize())
	return err == nil
}

func (s *Store) fetchPreserved(ctx context.Context, e Extent) (piece, error) {
	return s.fetchBlob(ctx, e.Blob, e.Offset%MaxSize, e.Length)
}

// Equal reports whether two lists of extents make up the same bytes. It reads
// only the stretches in which they point to different places.
func (s *Store) Equal(ctx context.Context, a, b []Extent) (bool, error) {
	size := Size(a)
	if size != Size(b) {
		return false, nil
	}
	var left, right bytes.Buffer
	for off := int64(0); off < size; {
		if next := min(extentReader{s, ctx, a}.NextData(off), extentReader{s, ctx, b}.NextData(off)); next > off {
			off = next
			continue
		}
		x, y := Slice(a, off, size)[0], Slice(b, off, size)[0]
		n := min(x.Length, y.Length)
		if x.Blob != y.Blob || x.Patch != y.Patch || x.Offset != y.Offset {
			n = min(n, readSize)
			left.Reset()
			right.Reset()
			if err := errors.Join(s.Read(ctx, &left, a, off, n), s.Read(ctx, &right, b, off, n)); err != nil {
				return false, err
			}
			if !bytes.Equal(left.Bytes(), right.Bytes()) {
				return false, nil
			}
		}
		off += n
	}
	return true, nil
}
