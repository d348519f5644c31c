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
	return &filewire.SettleReply{Shown: shown, Branch: view.Branch, Life: d.index.Cluster(), Move: unrelocated(view).Move, Spell: d.spellOf(view)}, err
}

func (d *Door) spellOf(view *branch.View) filewire.Spell {
	spell := filewire.Spell{Life: d.index.Cluster()}
	if first := unrelocated(view); first.Move != "" {
		spell.Began = first.Branch
	}
	return spell
}

// unrelocated returns the branch of which relocations have made this one. No other move leaves a handle with a child of its last branch.
func unrelocated(view *branch.View) *branch.View {
	for view.Parent != nil && view.Parent.Handle() == view.Handle() {
		view = view.Parent
	}
	return view
}
