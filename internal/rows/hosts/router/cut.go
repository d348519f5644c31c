package router

import (
	"context"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

type cutRequest struct {
	Host    branch.HostID
	Lineage []branch.ID // the branch, and its ancestors short of main
	Earlier *branch.RowCut

	taken func()
}

const cutMethod rpc.Method[cutRequest, branch.RowCut] = "rows.cut"

// Cut marks this instant on a branch's home.
func (r *Router) Cut(ctx context.Context, view *branch.View) (branch.RowCut, error) {
	return r.CutUnless(ctx, view, nil, nil)
}

// CutUnless is Cut, but may return the branch's earlier cut if that still shows its rows as they are.
// It may call taken once the instant has passed, and before the cut is durable. Either may be nil.
func (r *Router) CutUnless(ctx context.Context, view *branch.View, earlier *branch.RowCut, taken func()) (branch.RowCut, error) {
	request := &cutRequest{Host: view.Host, Lineage: []branch.ID{view.Branch}, Earlier: earlier, taken: taken}
	if view.Parent != nil {
		request.Lineage = append(request.Lineage, lineage(view.Parent)...)
	}
	cut, err := viaSteward(ctx, r, view.Host, cutMethod, request, r.cut)
	return *cut, err
}

func (r *Router) cut(ctx context.Context, request *cutRequest) (*branch.RowCut, error) {
	home, err := r.server(ctx, request.Host)
	if err != nil {
		return &branch.RowCut{}, err
	}
	if request.Earlier != nil {
		if stands, err := home.StandsAsCut(ctx, request.Earlier.Marker, request.Lineage...); stands || err != nil {
			return request.Earlier, err
		}
	}
	if request.Host == branch.MainHost {
		cut, err := home.CutEarly(ctx, request.taken, request.Lineage...)
		return &cut, err
	}
	c := &cutting{lineage: request.Lineage}
	if err := home.batches.cuts.Do(ctx, c); err != nil {
		return &branch.RowCut{}, rowstore.Classify("taking a cut of the database", err)
	}
	return &c.cut, nil
}
