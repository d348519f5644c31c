package router

import (
	"context"
	"log/slog"
	"sync"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/follow"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// watches reports whether this node should look after a host unasked. Every node does
// for one that is unwell, which may only be cut off from its steward.
func (r *Router) watches(id branch.HostID) bool { return r.isSteward(id) || r.record(id).Unwell }

// tends reports whether it should also do the work there that nobody is waiting for.
func (r *Router) tends(id branch.HostID) bool {
	s := r.lookup(id)
	return r.watches(id) && (s == nil || !s.spared.Load() && !s.Lost())
}

// attend keeps a row host at hand until ctx ends. A node that does not watch it connects only when it has work there.
func (r *Router) attend(ctx context.Context, host manifest.Host) {
	store, err := r.open(ctx, host)
	if err != nil {
		slog.Error("cannot use a row host", "host", host.Name, "error", err)
		return
	}
	s := r.newServer(store)
	s.machines = []string{store.Config().Host}
	for _, other := range store.Config().Fallbacks {
		s.machines = append(s.machines, other.Host)
	}
	r.mu.Lock()
	r.servers[host.ID] = s
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		if r.servers[host.ID] == s {
			delete(r.servers, host.ID)
		}
		r.mu.Unlock()
		s.note(host.Name, follow.Status{}, context.Canceled)
		store.Close()
	}()

	for !r.prepare(ctx, s, host) {
		if !retry.Sleep(ctx, reviewEvery) {
			return
		}
	}
	s.follower = follow.Open(ctx, r.main.Store, store, func() (bool, int) { return r.tends(host.ID), len(*r.teams.Load()) }, r.manifest.Thawed,
		func() []*follow.Follower { return r.donors(host.ID) })
	defer s.follower.Close()
	close(s.opened)
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { store.ReserveWhile(ctx, func() bool { return r.isSteward(host.ID) && r.tends(host.ID) }) })
	beside.Go(func() { r.standBy(ctx, s) })
	r.keepProbing(ctx, s, host)
}

// prepare reports whether the host can be used. Its steward installs Tine there, and whichever node comes first brings that up to date.
func (r *Router) prepare(ctx context.Context, s *server, host manifest.Host) bool {
	steward := r.isSteward(host.ID)
	if r.Team(host.ID) == nil || !steward && r.record(host.ID).State == manifest.Joining || r.manifest.Sync(ctx) != nil {
		return false
	}
	err := r.main.CheckRestored(ctx, s.Store, func() error { return follow.Restart(ctx, r.main.Store, s.Store) })
	if err == nil && new(r.record(host.ID)).Departing() {
		return true
	}
	var current bool
	if err == nil && !steward {
		current, err = follow.IsCurrent(ctx, s.Store)
	}
	if err == nil && !current {
		err = follow.Enlist(ctx, r.main.Store, s.Store)
	}
	if err == nil {
		err = follow.Vet(ctx, r.main.Store, s.Store)
	}
	s.note(host.Name, follow.Status{}, err)
	if err != nil {
		r.publish(ctx, manifest.HostHealth{ID: host.ID})
		retry.Sleep(ctx, probeEvery)
	}
	return err == nil
}

func (r *Router) open(ctx context.Context, host manifest.Host) (*rowstore.Store, error) {
	return rowstore.Open(ctx, rowstore.Config{
		URL: host.URL, Secret: r.main.Secret(), Host: host.ID, Main: r.main.Store, Discards: r.manifest.Discards, Witness: r.witness(host.ID),
		Committed: r.manifest.Committed, Cluster: r.cluster.Cluster(),
		Restoring: func(ctx context.Context) (bool, error) { return r.main.ExpectsRestoredHost(ctx, host.ID) },
		Latest:    func() branch.RowCut { return r.record(host.ID).Latest },
		Watches:   func() bool { return r.tends(host.ID) },
	})
}
