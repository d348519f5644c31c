package merge

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	recoverInterval = 200 * time.Millisecond
	sweepInterval   = 2 * time.Second
	// silence is how long a coordinator may take to say that it is still at work.
	silence = time.Second
	// lastCall is the same for one whose node has already been silent for that long, as when the manifest's leader went with it.
	lastCall = 100 * time.Millisecond
)

const runningMethod rpc.Method[string, bool] = "merge.running"

func (m *Merger) isRunning(_ context.Context, attempt *string) (*bool, error) {
	c, ok := m.running.Load(*attempt)
	return new(ok && c.(*callers).attempt.Err() == nil), nil
}

// Recover ends the merges whose coordinators have died or stalled, until ctx
// ends. Suspecting a healthy one costs only a retry: the first verdict stands.
func (m *Merger) Recover(ctx context.Context) {
	var duties sync.WaitGroup
	var seen branch.MergeID // merges up to this one have had a round in which to finish by themselves
	duties.Go(func() {
		m.Manifest.Duty(ctx, "recover merges", recoverInterval, func(ctx context.Context) error {
			var records []manifest.Merge
			m.Manifest.Read(func(s *manifest.State) { records = s.Merges() })
			var group errgroup.Group
			nodes := m.Host.Roster()
			for _, record := range records {
				if patience, due := patienceFor(record, seen, nodes); due {
					group.Go(func() error { return m.recover(ctx, record, patience) })
				}
				seen = max(seen, record.ID)
			}
			return group.Wait()
		})
	})
	m.Rows.Tend(ctx, func(ctx context.Context, host branch.HostID) {
		m.Manifest.ServerDuty(ctx, host, "sweep prepared transactions", sweepInterval, func(ctx context.Context) error { return m.sweep(ctx, host) })
	})
	duties.Wait()
}

// patienceFor returns how long a merge's coordinator is given to answer, and whether to ask it yet.
func patienceFor(record manifest.Merge, seen branch.MergeID, nodes []consensus.NodeInfo) (_ time.Duration, due bool) {
	for _, node := range nodes {
		if string(node.Name) == record.Coordinator && node.Silence > silence+lastCall {
			return lastCall, true
		}
	}
	return silence, record.ID <= seen
}

func (m *Merger) recover(ctx context.Context, record manifest.Merge, patience time.Duration) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if client := m.Host.Client(consensus.NodeName(record.Coordinator)); client != nil {
		if running, err := runningMethod.Call(asking, client, &record.Attempt); err == nil && *running {
			return nil
		}
	}
	fault.Point("merge.recovering")
	ctx, cancel = context.WithTimeout(ctx, concludeTimeout)
	defer cancel()
	ended, err := m.conclude(ctx, manifest.Decide{ID: record.ID, Verdict: manifest.Aborted})
	if ended != nil {
		slog.Info("ended a merge for its coordinator", "merge", ended.ID, "coordinator", ended.Coordinator, "verdict", ended.Verdict)
	}
	return err
}

// sweep rolls back staged transactions that belong to no merge. A coordinator
// that was paused can prepare after its merge has been aborted and finished. (A
// shard needs no sweep: once it has unstaged a merge, it refuses to stage it.)
// A committed merge finishes only after its transaction has, so this spares it.
func (m *Merger) sweep(ctx context.Context, host branch.HostID) error {
	ctx, cancel := context.WithTimeout(ctx, concludeTimeout)
	defer cancel()
	ids, err := m.Rows.Staged(ctx, host)
	if err != nil || len(ids) == 0 {
		return err
	}
	if err := m.Manifest.Sync(ctx); err != nil {
		return err
	}
	for _, id := range ids {
		var recorded bool
		m.Manifest.Read(func(s *manifest.State) { _, recorded = s.Merge(id) })
		if !recorded {
			err = errors.Join(err, m.Rows.Abort(ctx, host, id))
		}
	}
	return err
}
