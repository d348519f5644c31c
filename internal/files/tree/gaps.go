package tree

import (
	"bytes"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// storedWrite is a write whose offset counts from the start of the file, and the extents that have its bytes.
type storedWrite struct {
	filewire.Write
	extents []blob.Extent
}

var errWrongGuess = errors.New("a write's gaps do not have the file's bytes")

// splice returns a file's extents after some writes. What those have guessed for their gaps is nearly always
// right, so all the guesses are checked at once. If any is wrong, the writes are mended in turn.
func (t *Tree) splice(ctx context.Context, view *branch.View, old []blob.Extent, writes []storedWrite) ([]blob.Extent, error) {
	const checksAtOnce = 16
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(checksAtOnce)
	extents := old
	for _, write := range writes {
		if beneath := extents; write.Gaps != nil {
			checks.Go(func() error {
				mended, err := mishap.Value(func() ([]byte, error) { return t.mend(checking, beneath, write.Write) })
				if mended != nil {
					return errWrongGuess
				}
				return err
			})
		}
		extents = blob.Splice(extents, write.Offset, write.extents)
	}
	if err := checks.Wait(); !errors.Is(err, errWrongGuess) {
		return extents, err
	}
	extents = old
	for _, write := range writes {
		mended, err := t.mend(ctx, extents, write.Write)
		if mended != nil {
			write.extents, err = t.Store(ctx, view, bytes.NewReader(mended))
		}
		if err != nil {
			return nil, err
		}
		extents = blob.Splice(extents, write.Offset, write.extents)
	}
	return extents, nil
}

// mend returns a write's data with a file's bytes in its gaps, or nil if it has those already.
func (t *Tree) mend(ctx context.Context, file []blob.Extent, write filewire.Write) ([]byte, error) {
	if write.Gaps == nil {
		return nil, nil
	}
	var read bytes.Buffer
	if err := t.blobs.Read(ctx, &read, file, write.Offset, int64(len(write.Data))); err != nil {
		return nil, err
	}
	data := append(read.Bytes(), make([]byte, len(write.Data)-read.Len())...)
	write.CopyTo(data, write.Offset)
	if bytes.Equal(data, write.Data) {
		return nil, nil
	}
	return data, nil
}
