// Package reclaim gives back the storage that nothing depends on.
//
// Each step is committed to the manifest before the next relies on it: a branch
// is fenced in every store before it is retired, retired before anything that it
// sees may go, and dropped before it is forgotten; a horizon is committed before
// anything is pruned up to it. So a reclaimer that resumes after any pause, with
// any old reading of the manifest, deletes only what is still safe to delete.
package reclaim

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
)

const (
	interval = 2 * time.Second
	// roundTimeout bounds one round of any job; the next carries on from there.
	roundTimeout = 5 * time.Minute
)

// Rows is each database server's part in reclaim.
type Rows interface {
	// Tend runs a duty for each server that may fall to this node.
	Tend(context.Context, func(context.Context, branch.HostID))
	Horizon(context.Context, branch.HostID) (branch.RowCut, error)
	Fence(context.Context, branch.HostID, []branch.ID) error
	Drop(context.Context, branch.HostID, []branch.ID) error
	Prune(context.Context, branch.HostID, *branch.Retention) error
	Real(context.Context, branch.HostID) (*realdb.Server, error)
	// Auditor returns a round that compares main's schema with what Tine says of it.
	Auditor() func(context.Context) error
}

// Reclaimer works while its node leads the manifest, and on the row hosts that its node looks after.
type Reclaimer struct {
	Manifest *manifest.Manifest
	Index    *index.Index
	Rows     Rows
	Blobs    map[index.Space]*blob.Store
	Vacuums  VacuumLimits
	// Around returns a branch.Revertible's.
	Around func(context.Context, *branch.Undo) ([]string, error)

	nextHorizon *branch.Horizon
	fencing     sync.Map // a *share.Round for each server
	// recorded has the server of each real database that this node has seen in the manifest. Once no branch has one of
	// those, it can go at once. Any other may yet be on its way there.
	recorded sync.Map
}

// Run reclaims until ctx ends.
func (r *Reclaimer) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	jobs.Go(func() {
		r.Rows.Tend(ctx, func(ctx context.Context, host branch.HostID) {
			var duties sync.WaitGroup
			duties.Go(func() { r.sweepReal(ctx, host) })
			duties.Go(func() { r.watchVacuums(ctx, host) })
			if host != branch.MainHost {
				duties.Go(func() { r.pruneHost(ctx, host) })
			}
			r.Manifest.ServerDuty(ctx, host, "fence", 0, func(ctx context.Context) error { return r.fence(ctx, host) })
			duties.Wait()
		})
	})
	for name, round := range map[string]func(context.Context) error{"drop": r.drop, "prune": r.prune, "collect blobs": r.collect, "move young blobs": r.Index.MoveOutOld, "audit": r.Rows.Auditor()} {
		jobs.Go(func() {
			r.Manifest.Duty(ctx, name, fault.Wait("reclaim", interval), func(ctx context.Context) error {
				fault.Point("reclaim.before." + name)
				return paced(round)(ctx)
			})
		})
	}
	jobs.Wait()
}

// paced rests after each round for as long as it took, which leaves the stores to the rollouts.
func paced(round func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, roundTimeout)
		defer cancel()
		began := time.Now()
		err := round(ctx)
		select {
		case <-time.After(min(time.Since(began), 10*interval)):
		case <-ctx.Done():
		}
		return err
	}
}

// prune deletes the versions that neither a kept cut nor any later one can see.
// It commits the horizon that it read a round ago, which no cut still on its way
// to the manifest is likely to precede.
// A store that fails holds up no other.
func (r *Reclaimer) prune(ctx context.Context) error {
	var pruned error
	if r.nextHorizon != nil {
		if _, err := r.Manifest.Do(ctx, manifest.Command{Horizon: r.nextHorizon}); err != nil {
			return err
		}
		var retention *branch.Retention
		r.Manifest.Read(func(s *manifest.State) { retention = s.Retention() })
		fault.Point("reclaim.horizon")
		if fault.Planted("prune-live-cuts") {
			retention.Cuts = nil
		}
		r.survey(ctx, retention)
		pruned = errors.Join(r.Index.Prune(ctx, retention), r.Rows.Prune(ctx, branch.MainHost, retention))
	}
	rows, rowsErr := r.Rows.Horizon(ctx, branch.MainHost)
	versions, indexErr := r.Index.Versions(ctx)
	if err := errors.Join(rowsErr, indexErr); err != nil {
		return errors.Join(pruned, err)
	}
	r.nextHorizon = &branch.Horizon{Rows: rows, Index: versions}
	return pruned
}

// pruneHost does for a row host what prune does for main's server, at the host's own pace.
func (r *Reclaimer) pruneHost(ctx context.Context, host branch.HostID) {
	var next *branch.Horizon
	r.Manifest.ServerDuty(ctx, host, "prune", fault.Wait("host_reclaim", interval), paced(func(ctx context.Context) error {
		fault.Point("reclaim.before.host")
		if next != nil {
			if _, err := r.Manifest.Do(ctx, manifest.Command{Horizon: next}); err != nil {
				return err
			}
		}
		var retention *branch.Retention
		r.Manifest.Read(func(s *manifest.State) {
			if s.Host(host).State != manifest.Joining && !s.Severed(host) {
				retention = s.Retention()
			}
		})
		if retention == nil {
			return nil
		}
		pruned := r.Rows.Prune(ctx, host, retention)
		cut, err := r.Rows.Horizon(ctx, host)
		if err == nil {
			next = &branch.Horizon{Hosts: map[branch.HostID]branch.RowCut{host: cut}}
		}
		return errors.Join(pruned, err)
	}))
}

func (r *Reclaimer) collect(ctx context.Context) error {
	if fault.Planted("skip-collect") {
		return nil
	}
	return r.Index.CollectBlobs(ctx, r.Blobs)
}
