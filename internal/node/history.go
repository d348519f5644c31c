package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/merge"
	"github.com/tinedb/tine/internal/rows/pgcatalog"
)

const (
	// DefaultRevertWindow is how long a merge can be reverted, unless the node or the request says otherwise.
	DefaultRevertWindow = 24 * time.Hour
	defaultLog          = 100
)

// Merge implements api.Service.
func (n *node) Merge(ctx context.Context, r api.MergeRequest) (api.MergeReply, error) {
	ctx = manifest.Meaning(ctx, r.IDs)
	request := merge.Request{
		ID: manifest.NewRequest(r.RequestID, r), Source: r.Branch, Target: r.Into, Since: r.Since, DryRun: r.DryRun,
		After: (*branch.MergeID)(r.AfterMerge), Labels: r.Labels,
		Options: branch.MergeOptions{Exclude: r.Exclude, Choices: r.Choices, Combine: r.Combine, Greatest: r.Greatest, LockLimitMiB: r.LockLimitMiB},
	}
	if r.WinnerOf != "" {
		if r.Since != "" {
			return api.MergeReply{}, branch.ErrInvalid.Withf("the winner of a branch lands since that branch, so give only one of the two")
		}
		request.Since, request.Target = r.WinnerOf, cmp.Or(r.Into, branch.MainName)
		request.Options.Combine, request.Options.Stamps, request.Options.Exclude = true, true, append(r.Exclude, branch.GitIgnored)
	}
	reply, err := n.merge(ctx, request, r.KeepSeconds)
	reply.OtherDatabases = n.otherDatabases(r.Branch)
	return reply, err
}

// otherDatabases is createdBy for a name.
func (n *node) otherDatabases(name string) (names []string) {
	n.manifest.Read(func(s *manifest.State) {
		if b, unknown := s.Named(name); unknown == nil {
			names = createdBy(s, b)
		}
	})
	return names
}

// createdBy names the databases that a branch has created. It did not create the one that clients open in order to create others.
func createdBy(s *manifest.State, b manifest.Branch) (names []string) {
	for _, view := range s.Databases(b.Handle()) {
		if view.Database.Name != pgcatalog.Maintenance {
			names = append(names, view.Database.Name)
		}
	}
	return names
}

// Revert implements api.Service.
func (n *node) Revert(ctx context.Context, r api.RevertRequest) (api.MergeReply, error) {
	if r.Merge == 0 {
		return api.MergeReply{}, branch.ErrInvalid.Withf("name the merge to revert by its id, which `tine log` shows")
	}
	return n.merge(ctx, merge.Request{
		ID: manifest.NewRequest(r.RequestID, r), Reverts: branch.MergeID(r.Merge), DryRun: r.DryRun, Labels: r.Labels,
		Options: branch.MergeOptions{Exclude: r.Exclude, Choices: r.Choices, LockLimitMiB: r.LockLimitMiB},
	}, r.KeepSeconds)
}

func (n *node) merge(ctx context.Context, request merge.Request, keepSeconds *float64) (api.MergeReply, error) {
	request.Keep = n.config.revertWindow
	if keepSeconds != nil {
		if err := checkTTL(*keepSeconds); err != nil {
			return api.MergeReply{}, err
		}
		request.Keep = life(*keepSeconds).TTL
	}
	if err := cmp.Or(checkMerge(request.Options), checkLabels(request.Labels)); err != nil {
		return api.MergeReply{}, err
	}
	n.manifest.Read(func(s *manifest.State) { request.Actor = s.Actor(manifest.BearerOf(ctx)) })
	record, err := n.merger.Merge(ctx, request)
	if errors.Is(err, merge.ErrPast) {
		return api.MergeReply{Branch: request.Source, Into: request.Target, Counts: map[api.Store]int{}, Conflicts: []api.Conflict{}, Note: err.Error()}, nil
	}
	if err != nil {
		return api.MergeReply{}, err
	}
	return describeMerge(record), nil
}

func describeMerge(record *manifest.Merge) api.MergeReply {
	reply := api.MergeReply{
		Branch: record.SourceName, Into: record.TargetName, Landed: record.Verdict == manifest.Committed, Reverts: uint64(record.Reverts),
		Counts: record.Report.Counts, Conflicts: append([]api.Conflict{}, record.Report.Conflicts...), Carries: record.Report.Carries,
		Joined: record.Report.Joined,
	}
	if reply.Landed {
		reply.ID = uint64(record.Logged())
	}
	return reply
}

// Log implements api.Service.
func (n *node) Log(ctx context.Context, r api.LogRequest) (api.LogReply, error) {
	reply := api.LogReply{Branch: cmp.Or(r.Branch, branch.MainName), Merges: []api.LogEntry{}}
	var target manifest.Branch
	err := cmp.Or(checkLimit(r.Limit, maxPage), n.readManifest(ctx, func(s *manifest.State) (err error) {
		target, err = s.Named(reply.Branch)
		return cmp.Or(err, mayReach(ctx, s, target.ID))
	}))
	if err != nil {
		return reply, err
	}
	reply.Last = uint64(target.LastMerge)
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	err = n.manifest.Log(ctx, target.Handle(), branch.MergeID(r.Before), func(e manifest.Entry) bool {
		switch {
		case e.ID > target.LastMerge || !carries(e.Labels, r.Labels):
		case len(reply.Merges) == cmp.Or(r.Limit, defaultLog):
			reply.Next = reply.Merges[len(reply.Merges)-1].ID
		default:
			reply.Merges = append(reply.Merges, api.LogEntry{
				ID: uint64(e.ID), Time: time.UnixMilli(e.Time).UTC(), Branch: e.Source, Into: reply.Branch, Since: e.Since, Actor: e.Actor,
				Labels: e.Labels, Counts: shownCounts(e.Counts, manifest.BearerOf(ctx).Scope), Carries: e.Carries, Reverts: uint64(e.Reverts), RevertedBy: uint64(e.RevertedBy), Move: e.Move,
			})
		}
		return reply.Next == 0
	})
	n.manifest.Read(func(s *manifest.State) {
		for i, entry := range reply.Merges {
			if id := branch.MergeID(entry.ID); s.CheckRevert(id) == nil {
				reply.Merges[i].RevertibleUntil = time.UnixMilli(s.Kept(id).Expires).UTC()
			}
		}
	})
	return reply, err
}

// shownCounts leaves out the stores of which a scope hides a part.
func shownCounts(counts map[api.Store]int, scope api.Scope) map[api.Store]int {
	shown := map[api.Store]int{}
	for store, count := range counts {
		if hidden := store == branch.Files && scope.Path != "" || store == branch.Objects && scope.Prefix != ""; !hidden {
			shown[store] = count
		}
	}
	return shown
}
