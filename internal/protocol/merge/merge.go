// Package merge lands a branch's changes in another, in every store or in none.
//
// A merge stages its changes in each store where nobody sees them, closes the
// target to whoever could see only part, and then one manifest entry decides it.
// Everything after that entry follows from the manifest alone, so any node can
// reveal a committed merge or undo any other.
package merge

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/fork"
)

// Rows is the database's part in a merge.
type Rows interface {
	Diff(ctx context.Context, plan *branch.Merge, limit int) ([]branch.Change, map[branch.Store]int, error)
	Cut(context.Context, *branch.View) (branch.RowCut, error)
	// Gather makes a cut of a branch readable on a server.
	Gather(context.Context, branch.HostID, *branch.View, *branch.Cut) error
	Stage(context.Context, *branch.Merge) (branch.Staging, error)
	Commit(context.Context, branch.HostID, branch.MergeID) error
	// RolledBack reports whether a transaction has ended without a commit.
	RolledBack(ctx context.Context, host branch.HostID, xid uint64) (bool, error)
	// Settle commits a transaction that this node holds open, or else keeps it from ever committing, and reports whether it has committed.
	// Every merge before oldest has finished.
	Settle(ctx context.Context, host branch.HostID, id branch.MergeID, xid uint64, oldest branch.MergeID) (landed bool, err error)
	Abort(context.Context, branch.HostID, branch.MergeID) error
	// Tend runs a duty for each server that may fall to this node.
	Tend(context.Context, func(context.Context, branch.HostID))
	Staged(context.Context, branch.HostID) ([]branch.MergeID, error)
}

// Config holds what a Merger works with.
type Config struct {
	Node     consensus.NodeName
	Host     *consensus.Host
	Server   *rpc.Server
	Manifest *manifest.Manifest
	Cutter   *fork.Cutter
	Index    *index.Index
	Rows     Rows
	Spaces   []Space
	// TakesCalls reports whether the node is in service.
	TakesCalls func() bool
}

// Merger coordinates the merges that are asked of this node.
type Merger struct {
	Config
	numbers mainNumbers
	running sync.Map // attempt name → its *callers
}

// New returns a Merger that also answers other nodes' questions about its merges.
func New(config Config) *Merger {
	m := &Merger{Config: config}
	runningMethod.Handle(config.Server, m.isRunning)
	followingMethod.Handle(config.Server, m.isFollowed)
	return m
}

// Request asks for a merge.
type Request struct {
	ID      *manifest.Request
	Source  string
	Target  string          // default: the nearest ancestor that is live and can be written
	Since   string          // an ancestor or snapshot of the source, whose changes are left out
	Reverts branch.MergeID  // in place of the three above
	Heir    branch.ID       // of a rebase, in place of Target
	After   *branch.MergeID // if set, what the target's latest merge must be
	Actor   string
	Labels  map[string]string
	Keep    time.Duration // how long the merge can be reverted
	DryRun  bool
	Options branch.MergeOptions

	readOnly bool // a diff: the target may be a snapshot
}

// Merge returns the record of a merge that has been committed and revealed, or
// refused. A dry run ends as refused, with or without conflicts.
func (m *Merger) Merge(ctx context.Context, r Request) (*manifest.Merge, error) {
	return m.run(ctx, r, m.stage)
}

// stage puts the plan's changes in every store, unseen, or reports its conflicts.
//
// The rows are prepared once the files and objects have been judged, and before those are staged. A shard
// stages one merge at a time, so that comes last, and what takes long holds up no other merge.
func (m *Merger) stage(ctx context.Context, plan *branch.Merge, before *marker) (manifest.Report, error) {
	var staging branch.Staging
	var rowsTried bool
	report, carried, err := m.stageIndex(ctx, plan, func() (err error) {
		rowsTried = true
		staging, err = m.Rows.Stage(ctx, plan)
		fault.Point("merge.rows-staged")
		if err != nil || len(staging.Conflicts) > 0 && !fault.Planted("reveal-refused") {
			return cmp.Or(err, errUndo)
		}
		before.start(ctx, plan)
		return nil
	})
	if err != nil {
		return report, err
	}
	fault.Point("merge.files-staged")
	if !rowsTried { // a dry run, or already refused: rows only add to the report
		dry := *plan
		dry.ID, dry.Refused = 0, plan.ID != 0
		staging, err = m.Rows.Stage(ctx, &dry)
		if len(report.Conflicts) > 0 && errors.Is(err, branch.ErrUnsupported) {
			err = nil
		}
	}
	report.Gains, report.LeftOut = staging.Gains, report.LeftOut || staging.LeftOut
	report.Counts[branch.Rows] = staging.Changes
	if staging.Schema > 0 {
		report.Counts[branch.Schema] = staging.Schema
	}
	report.Written = staging.Written
	m.Manifest.Read(func(s *manifest.State) { report.Carries = s.Carries(plan, append(carried, staging.Carried...)) })
	report.Conflicts = append(staging.Conflicts, report.Conflicts...)
	report.Joined = append(staging.Joined, report.Joined...)
	if plan.Rebasing {
		report.Settled, report.Dropped = len(report.Joined)+len(plan.Options.Choices) > 0, report.LeftOut
	}
	return report, err
}
