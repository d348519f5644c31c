package filedoor

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// readsAtOnce bounds one call's reads of the store.
const readsAtOnce = 16

func (d *Door) gather(ctx context.Context, access branch.Access, reads *[]filewire.ReadRequest) (*[][]byte, error) {
	room := int64(filewire.MaxWrite)
	for i, read := range *reads {
		if i == filewire.MaxGather || read.Length < 0 || read.Length > room {
			return nil, branch.ErrInvalid.Withf("one call reads at most %d pieces, and %d bytes", filewire.MaxGather, filewire.MaxWrite)
		}
		room -= read.Length
	}
	pieces := make([][]byte, len(*reads))
	var calls errgroup.Group
	calls.SetLimit(readsAtOnce)
	for i := range *reads {
		calls.Go(func() error {
			return mishap.Run(func() {
				if data, err := d.read(ctx, access, &(*reads)[i]); err == nil {
					pieces[i] = *data
				}
			})
		})
	}
	return &pieces, calls.Wait()
}
