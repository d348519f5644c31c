package filedoor

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/pace"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (d *Door) settle(ctx context.Context, access branch.Access, request *filewire.SettleRequest) (*filewire.SettleReply, error) {
	view, cost := access.View, pace.Read+time.Duration(len(request.IDs))*pace.Listed
	request.Bar = request.Bar && !access.Scope.ReadOnly // whose commits cannot land
	if request.Bar {
		cost += pace.Write
	}
	if err := d.pacer.Spend(ctx, view.Branch, cost); err != nil {
		return nil, err
	}
	shown, err := d.tree.Settle(ctx, view, request)
	return &filewire.SettleReply{Shown: shown, Branch: view.Branch, Life: d.index.Cluster(), Move: view.Move}, err
}
