package filewire

import (
	"context"
	"io"
	"iter"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
)

// Copy writes one version of a regular file to w, even if that is replaced meanwhile.
func (s Session) Copy(ctx context.Context, w io.Writer, file *File) error {
	if file.Size > MaxWrite || len(file.Extents) > 1 { // otherwise one call reads it
		keeping, stop := context.WithCancel(ctx)
		defer stop()
		go s.keep(keeping, file)
	}
	for piece := range file.Pieces(MaxWrite) {
		if piece.Extent.Hole() {
			if err := WriteZeros(w, piece.Length); err != nil {
				return err
			}
			continue
		}
		data, err := Call(ctx, s, ReadCall, piece)
		if err != nil {
			return err
		}
		if _, err := w.Write(*data); err != nil {
			return err
		}
	}
	return nil
}

// Skipper is a writer that can pass over so many zeros without being given them.
type Skipper interface{ Skip(n int64) error }

// WriteZeros gives w a hole.
func WriteZeros(w io.Writer, n int64) error {
	if skipper, ok := w.(Skipper); ok {
		return skipper.Skip(n)
	}
	if w == io.Discard {
		return nil
	}
	for zeros := make([]byte, min(n, MaxWrite)); n > 0; n -= MaxWrite {
		if _, err := w.Write(zeros[:min(n, MaxWrite)]); err != nil {
			return err
		}
	}
	return nil
}

// Pieces returns the reads, of at most so many bytes, that give a file's contents in order.
func (f *File) Pieces(most int64) iter.Seq[ReadRequest] {
	return func(yield func(ReadRequest) bool) {
		for i, extent := range f.Extents {
			for off := int64(0); off < extent.Length; off += most {
				if !yield(ReadRequest{Extent: extent, Seal: f.Seal(i), Offset: off, Length: min(extent.Length-off, most)}) {
					return
				}
			}
		}
	}
}

// Readable refuses all but a regular file. It may be called on nil.
func (f *File) Readable() error {
	switch {
	case f == nil:
		return branch.ErrNotFound
	case f.Mode.IsDir():
		return ErrIsDir
	case !f.Mode.IsRegular():
		return branch.ErrInvalid.Withf("not a regular file, and symbolic links are not followed")
	}
	return nil
}

// keep has a file's contents kept until ctx ends.
func (s Session) keep(ctx context.Context, file *File) {
	for request := (TrackRequest{Files: []Tracked{{File: file}}}); ctx.Err() == nil; retry.Sleep(ctx, KeepTerm/4) {
		_, _ = Call(ctx, s, TrackCall, request) // if it fails, a read may
	}
}
