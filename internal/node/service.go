package node

import (
	"cmp"
	"context"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/merge"
)

// How long a control call waits for a cluster that cannot answer it. Merges and
// diffs take as long as their size needs, and end when the caller gives up.
const callTimeout = 10 * time.Second

// Fork implements api.Service.
func (n *node) Fork(ctx context.Context, r api.ForkRequest) (api.ForkReply, error) {
	ctx = manifest.Meaning(ctx, r.IDs)
	if err := cmp.Or(checkFork(r), n.plain.Ready(ctx)); err != nil {
		return api.ForkReply{}, err
	}
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	from := cmp.Or(r.From, branch.MainName)
	made, err := n.forkIfAdmitted(ctx, manifest.NewRequest(r.RequestID, r), from, manifest.Fork{
		Name: r.Name, Count: max(r.Count, 1), ReadOnly: r.Snapshot, Host: r.Host, AtHome: r.AtHome && r.Snapshot && r.Host == "", Labels: r.Labels, Life: life(r.TTLSeconds).Fitted(r.FitTTL),
		RealDatabases: r.RealDatabases, FirstDatabaseOnly: r.FirstDatabaseOnly, MaxBytes: r.MaxBytes,
	})
	if err != nil {
		return api.ForkReply{}, err
	}
	doors, fitting := n.doors()
	reply := api.ForkReply{Doors: doors, Branches: make([]api.Fork, len(made))}
	n.manifest.Read(func(s *manifest.State) {
		for i, b := range made {
			reply.Branches[i] = api.Fork{Branch: describe(s, b, from), Credentials: n.credentials(s, b.Handle()), Nearest: n.nearest(b, fitting)}
		}
	})
	for i := range reply.Branches {
		if err := limit(ctx, &reply.Branches[i].Credentials, api.Scope{}); err != nil {
			return api.ForkReply{}, err
		}
	}
	return reply, nil
}

// Open implements api.Service.
func (n *node) Open(ctx context.Context, r api.OpenRequest) (api.OpenReply, error) {
	doors, fitting := n.doors()
	reply := api.OpenReply{Doors: doors}
	err := n.readManifest(ctx, func(s *manifest.State) error {
		b, err := s.Named(r.Branch)
		if err := cmp.Or(err, mayReach(ctx, s, b.ID)); err != nil {
			return err
		}
		reply.Fork = api.Fork{Branch: describe(s, b, s.NameOf(parentOf(s, b))), Credentials: n.credentials(s, b.Handle()), Nearest: n.nearest(b, fitting)}
		return limit(ctx, &reply.Credentials, r.Scope)
	})
	return reply, err
}

// limit narrows credentials to the scope of the caller's token, and within that to the one that it asked for.
func limit(ctx context.Context, credentials *api.Credentials, asked api.Scope) (err error) {
	if *credentials, err = credentials.Limit(manifest.BearerOf(ctx).Scope); err == nil {
		*credentials, err = credentials.Limit(asked)
	}
	return err
}

// Renew implements api.Service.
func (n *node) Renew(ctx context.Context, r api.RenewRequest) error {
	ctx = manifest.Meaning(ctx, r.IDs)
	if err := cmp.Or(checkNames(r.Branches), checkTTL(r.TTLSeconds)); err != nil {
		return err
	}
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := n.manifest.Do(ctx, manifest.Command{
		Request: manifest.NewRequest(r.RequestID, r),
		Renew:   &manifest.Renew{Names: r.Branches, Life: life(r.TTLSeconds).Fitted(r.FitTTL)},
	})
	return err
}

// Discard implements api.Service.
func (n *node) Discard(ctx context.Context, r api.DiscardRequest) error {
	ctx = manifest.Meaning(ctx, r.IDs)
	if err := checkNames(r.Branches); err != nil {
		return err
	}
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	return n.reclaimer.Discard(ctx, manifest.NewRequest(r.RequestID, r), r.Branches, r.Descendants)
}

// List implements api.Service.
func (n *node) List(ctx context.Context, r api.ListRequest) (api.ListReply, error) {
	if err := checkLimit(r.Limit, maxPage); err != nil {
		return api.ListReply{}, err
	}
	reply := api.ListReply{Branches: []api.Branch{}}
	err := n.readManifest(ctx, func(s *manifest.State) error {
		for b := range s.Live(branch.ID(r.After)) {
			if !carries(b.Labels, r.Labels) || mayReach(ctx, s, b.ID) != nil {
				continue
			}
			if len(reply.Branches) == cmp.Or(r.Limit, maxPage) {
				reply.Next = reply.Branches[len(reply.Branches)-1].ID
				break
			}
			reply.Branches = append(reply.Branches, describe(s, b, s.NameOf(parentOf(s, b))))
		}
		return nil
	})
	return reply, err
}

// Diff implements api.Service.
func (n *node) Diff(ctx context.Context, r api.DiffRequest) (api.DiffReply, error) {
	ctx = manifest.Meaning(ctx, r.IDs)
	if err := checkLimit(r.Limit, maxDiff); err != nil {
		return api.DiffReply{}, err
	}
	if err := checkMerge(branch.MergeOptions{Exclude: r.Exclude}); err != nil {
		return api.DiffReply{}, err
	}
	diff, err := n.merger.Diff(ctx, r.Branch, r.Against, merge.DiffOptions{Limit: cmp.Or(r.Limit, defaultDiff), Patch: r.Patch, Paths: r.Paths, Exclude: r.Exclude})
	return api.DiffReply{
		Against: diff.Against, Changes: append([]api.Change{}, diff.Changes...), Counts: diff.Counts, Unlisted: diff.Unlisted(), LeftOut: diff.LeftOut,
		OtherDatabases: n.otherDatabases(r.Branch),
	}, err
}

// readManifest runs fn on a state that includes every call acknowledged so far.
func (n *node) readManifest(ctx context.Context, fn func(*manifest.State) error) error {
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := n.manifest.Sync(ctx)
	if err == nil {
		n.manifest.Read(func(s *manifest.State) { err = fn(s) })
	}
	return err
}

func life(seconds float64) manifest.Life {
	return manifest.NewLife(time.Duration(seconds * float64(time.Second)))
}

func (n *node) credentials(s *manifest.State, id branch.ID) api.Credentials {
	credentials := api.Credentials{User: id.User(), Secret: s.Credential(id)}
	if id == branch.Main {
		credentials.SQLUser = n.rows.MainLogin()
	}
	return credentials
}

// parentOf returns the handle from which a branch's was forked, or zero for main.
func parentOf(s *manifest.State, b manifest.Branch) branch.ID {
	for id := range s.Above(b) {
		return id
	}
	return b.Parent
}

func describe(s *manifest.State, b manifest.Branch, parent string) api.Branch {
	described := api.Branch{
		Name: b.Name, ID: uint64(b.Handle()), Parent: parent, ParentID: uint64(parentOf(s, b)), Depth: int(b.Depth),
		Snapshot: b.ReadOnly, Created: time.UnixMilli(b.Created).UTC(), Labels: b.Labels, Host: s.Host(b.Host).Name, Losses: b.Doubts(),
		RealDatabases: b.RealDatabases, MaxBytes: b.Bounds.MaxBytes, OtherDatabases: createdBy(s, b),
	}
	if b.Expires != 0 {
		described.Expires = time.UnixMilli(b.Expires).UTC()
	}
	return described
}

func carries(labels, wanted map[string]string) bool {
	for key, value := range wanted {
		if have, ok := labels[key]; !ok || have != value {
			return false
		}
	}
	return true
}
