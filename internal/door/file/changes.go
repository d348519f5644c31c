package filedoor

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (d *Door) changes(ctx context.Context, access branch.Access, request *filewire.ChangesRequest) (*filewire.ChangesReply, error) {
	settle, err := d.pacer.Estimate(ctx, access.View.Branch)
	if err != nil {
		return nil, err
	}
	began := time.Now() // it is a scan of memory, whose length the reply does not show
	defer func() { settle(time.Since(began)) }()
	return d.tree.Changes(ctx, access.View, request)
}
