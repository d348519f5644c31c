package node

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/manifest"
)

const defaultTop, maxTop = 20, 1000

// rankings bounds the calls of Top that hold every branch's score at once.
var rankings = make(chan struct{}, 2)

// Usage implements api.Service.
func (n *node) Usage(ctx context.Context, r api.UsageRequest) (api.BranchUsage, error) {
	used := make([]api.BranchUsage, 1)
	var view *branch.View
	err := n.readManifest(ctx, func(s *manifest.State) error {
		b, err := s.Named(r.Branch)
		if err := cmp.Or(err, mayReach(ctx, s, b.ID)); err != nil {
			return err
		}
		used[0], view = blankUsage(s, b), s.View(b.ID)
		return nil
	})
	if err != nil {
		return api.BranchUsage{}, err
	}
	var mount string
	var asking sync.WaitGroup
	asking.Go(func() { mount = n.mountOf(ctx, view) })
	n.sumUsage(ctx, used)
	asking.Wait()
	used[0].Mount = mount
	return used[0], nil
}

// mountOf does not fail, since a branch whose shard is in trouble is just the one to be looked at.
func (n *node) mountOf(ctx context.Context, view *branch.View) string {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	where, err := owner.Where(ctx, n.index, view)
	if err != nil {
		return "(unknown)"
	}
	return where
}

// Top implements api.Service. It adds up every branch's score, since one that is first in the sum may be first on no node.
func (n *node) Top(ctx context.Context, r api.TopRequest) (api.TopReply, error) {
	r.By = cmp.Or(r.By, api.TopOrders()[0])
	by, ok := usage.Orders[r.By]
	if !ok {
		return api.TopReply{}, branch.ErrInvalid.Withf("cannot rank by %.40q; use one of %s", r.By, strings.Join(api.TopOrders(), ", "))
	}
	if err := checkLimit(r.Limit, maxTop); err != nil {
		return api.TopReply{}, err
	}
	select {
	case rankings <- struct{}{}:
	case <-ctx.Done():
		return api.TopReply{}, ctx.Err()
	}
	reply, err := n.rank(ctx, r)
	<-rankings
	if err != nil || len(reply.Branches) == 0 {
		return reply, err
	}
	n.sumUsage(ctx, reply.Branches)
	for _, u := range reply.Branches { // a node may have failed in between
		for _, gap := range u.Gaps {
			if !slices.Contains(reply.Gaps, gap) {
				reply.Gaps = append(reply.Gaps, gap)
			}
		}
	}
	slices.SortStableFunc(reply.Branches, func(a, b api.BranchUsage) int { return cmp.Compare(by(&b.Consumption), by(&a.Consumption)) })
	return reply, nil
}

// rank chooses the branches of a TopReply.
func (n *node) rank(ctx context.Context, r api.TopRequest) (api.TopReply, error) {
	scores := map[branch.ID]float64{}
	gaps := n.gather(ctx, shareRequest{By: r.By}, func(s *usageShare) {
		for handle, score := range s.Scores {
			scores[handle] += score
		}
	})
	type scored struct {
		handle branch.ID
		score  float64
	}
	var ranked []scored
	var oldest branch.ID // of those considered, which has all of their gaps
	err := n.readManifest(ctx, func(s *manifest.State) error {
		for b := range s.Live(branch.Main) {
			if handle := b.Handle(); carries(b.Labels, r.Labels) && mayReach(ctx, s, b.ID) == nil {
				oldest = min(cmp.Or(oldest, handle), handle)
				if score := scores[handle]; score > 0 {
					ranked = append(ranked, scored{handle, score})
				}
			}
		}
		return nil
	})
	slices.SortFunc(ranked, func(a, b scored) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.handle, b.handle)) })
	reply := api.TopReply{Branches: []api.BranchUsage{}}
	if oldest != 0 {
		reply.Gaps = gaps.of(oldest)
	}
	n.manifest.Read(func(s *manifest.State) {
		for _, each := range ranked[:min(len(ranked), cmp.Or(r.Limit, defaultTop))] {
			if b := s.Holder(each.handle); b.ID != 0 {
				reply.Branches = append(reply.Branches, blankUsage(s, b))
			}
		}
	})
	return reply, err
}

func blankUsage(s *manifest.State, b manifest.Branch) api.BranchUsage {
	return api.BranchUsage{Branch: describe(s, b, s.NameOf(parentOf(s, b))), Owner: cmp.Or(s.Actor(manifest.Bearer{Token: b.Maker}), "(revoked)")}
}

// sumUsage fills in what the nodes have counted.
func (n *node) sumUsage(ctx context.Context, all []api.BranchUsage) {
	handles := make([]branch.ID, len(all))
	for i := range all {
		handles[i] = branch.ID(all[i].ID)
	}
	gaps := n.gather(ctx, shareRequest{Handles: handles}, func(s *usageShare) {
		for i, handle := range handles {
			usage.Add(&all[i].Consumption, s.Used[handle])
		}
	})
	for i, handle := range handles {
		u := &all[i]
		u.Gaps = gaps.of(handle)
		u.Clean = len(u.Gaps) == 0 && len(u.Losses) == 0 && u.Refused() == 0
		for j := range u.Running { // a token that may list a branch need not be one that may read its schema
			if manifest.BearerOf(ctx).Token != 0 && u.Running[j].Door == usage.SQL.String() {
				u.Running[j].What = ""
			}
		}
	}
}
