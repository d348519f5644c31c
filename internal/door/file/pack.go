package filedoor

import (
	"bytes"
	"cmp"
	"context"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// pack is store for many pieces. They share a blob, and each gets its own seals.
func (d *Door) pack(ctx context.Context, access branch.Access, pieces *[][]byte) (*[]*filewire.File, error) {
	data := bytes.Join(*pieces, nil)
	if err := cmp.Or(d.payForWrite(ctx, access, len(*pieces), len(data)), d.index.CheckUpload(ctx, access.View, int64(len(data)))); err != nil {
		return nil, err
	}
	extents, err := d.tree.Store(ctx, access.View, bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	stored, offset := make([]*filewire.File, len(*pieces)), int64(0)
	for i, piece := range *pieces {
		size := int64(len(piece))
		stored[i] = d.sealer.file("", &index.Entry{Size: size, Extents: blob.Slice(extents, offset, size)})
		offset += size
	}
	return &stored, nil
}
