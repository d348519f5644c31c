package tree

import (
	"bytes"
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Every version lists all of its file's extents, so a log or a database would
// pay for each past edit on every new one. A file may have freeExtents, and one
// more for each bytesPerExtent; beyond that, runs of small ones are stored again as one.
const (
	freeExtents    = 64
	bytesPerExtent = 256 << 10
	runLength      = 32
)

func (t *Tree) compact(ctx context.Context, owner branch.ID, extents []blob.Extent) ([]blob.Extent, error) {
	allowed := freeExtents + int(blob.Size(extents)/bytesPerExtent)
	for len(extents) > allowed {
		off, n := smallestRun(extents)
		var run bytes.Buffer
		if err := t.blobs.Read(ctx, &run, extents, off, n); err != nil {
			return nil, fmt.Errorf("compacting: %w", err)
		}
		joined, err := t.blobs.Write(ctx, owner, &run)
		if err != nil {
			return nil, fmt.Errorf("compacting: %w", err)
		}
		extents = blob.Splice(extents, off, joined)
	}
	return extents, nil
}

// smallestRun finds the runLength adjacent extents that hold the fewest bytes.
func smallestRun(extents []blob.Extent) (off, n int64) {
	size := blob.Size(extents[:runLength])
	n = size
	var start int64
	for i, next := range extents[runLength:] {
		start += extents[i].Length
		if size += next.Length - extents[i].Length; size < n {
			off, n = start, size
		}
	}
	return off, n
}
