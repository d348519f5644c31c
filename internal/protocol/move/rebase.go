package move

// A rebase forks main, merges the branch into that heir, and moves the handle. No write may fall between the merge's cut and the move, and a
// conflict or a crash must leave the branch as it was. So its writers are held, in ways that can be undone:
//
//   - Those of rows wait for a lock, which one transaction takes before the cut.
//   - Those of files and objects, and a local mount, wait for marks in the shard, which stay until somebody takes them off.
//
// The lock is lost with its connection, at any time. Therefore that transaction decides: it ends by fencing the branch's rows, so it commits only if
// no row has been written since the cut. If it commits the handle moves, and otherwise the marks come off. Any node can find out which.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/merge"
)

// silence is how long a coordinator may take to say that it is still at work.
const silence = time.Second

// writerWait is how long a move that somebody has asked for waits for transactions that have written.
const writerWait = 5 * time.Second

const runningMethod rpc.Method[string, bool] = "rebase.running"

var errInterrupted = branch.ErrBusy.Withf("the move was interrupted; try again")

// Rebase moves a handle to a fork of main that has taken its branch by a merge, and returns that merge's record. If that was refused, nothing has changed.
func (m *Mover) Rebase(ctx context.Context, rebase manifest.Rebase, options merge.Request) (*manifest.Merge, error) {
	outcome, err := retry.WhileBusy(ctx, func() (manifest.Outcome, error) {
		outcome, err := m.attempt(ctx, rebase, options)
		if err != nil {
			return m.Manifest.Earlier(ctx, rebase.Request, err)
		}
		return outcome, nil
	})
	if err == nil && outcome.Branches != nil {
		err = m.conclude(ctx, outcome.Branches[0])
	}
	return outcome.Merge, err
}

// begin makes this node the coordinator of an attempt. After end, recovery ends the attempt, if this node has not.
func (m *Mover) begin(rebase manifest.Rebase) (_ *manifest.Rebase, end func()) {
	rebase.Coordinator, rebase.Attempt = string(m.Host.Name()), rand.Text()
	m.running.Store(rebase.Attempt, nil)
	return &rebase, func() { m.running.Delete(rebase.Attempt) }
}

func (m *Mover) attempt(ctx context.Context, asked manifest.Rebase, options merge.Request) (manifest.Outcome, error) {
	rebase, end := m.begin(asked)
	defer end()

	made, err := m.Cutter.Fork(ctx, nil, branch.MainName, manifest.Fork{Count: 1, Rebase: rebase})
	if err != nil {
		return manifest.Outcome{}, err
	}
	if len(made) == 0 || made[0].Moved.Pending == nil { // the request has an outcome already
		return manifest.Outcome{}, errInterrupted
	}
	heir := made[0]
	options.Source, options.Heir = rebase.Name, heir.ID
	fault.Point("rebase.begun")
	record, deciding, err := m.merge(ctx, heir, options)
	if err := m.decide(ctx, heir, deciding, record, err); err != nil {
		return manifest.Outcome{}, err
	}
	finishing, cancel := m.Host.WithTimeout(context.WithoutCancel(ctx), decideTimeout)
	defer cancel()
	return m.Manifest.Do(finishing, manifest.Command{Request: rebase.Request})
}

// decide ends an attempt, given what whileHeld has returned. A merge that was refused becomes the request's outcome.
func (m *Mover) decide(ctx context.Context, heir manifest.Branch, deciding bool, record *manifest.Merge, err error) error {
	ctx, cancel := m.Host.WithTimeout(context.WithoutCancel(ctx), decideTimeout)
	defer cancel()
	switch {
	case deciding && err == nil:
		fault.Point("rebase.decided")
		_, err = m.Manifest.Do(ctx, manifest.Command{Succeed: heir.ID})
		return err
	case deciding:
		return m.resolve(ctx, heir)
	case err == nil:
		return m.abandon(ctx, heir, record)
	case errors.Is(err, branch.ErrDiscarded): // the next attempt finds out whether that was the heir
		err = errInterrupted
	}
	return cmp.Or(m.abandon(ctx, heir, nil), err) // the merge may have landed, but only in the heir
}

// maxRebaseDepth bounds the time for which a rebase holds the manifest, which grows with the square of the depth.
const maxRebaseDepth = 2000

// merge lands the branch in its heir.
func (m *Mover) merge(ctx context.Context, heir manifest.Branch, options merge.Request) (record *manifest.Merge, deciding bool, _ error) {
	old, err := m.Manifest.View(ctx, heir.Moved.From)
	if err != nil {
		return nil, false, err
	}
	if depth := old.Depth(); depth > maxRebaseDepth {
		return nil, false, branch.ErrLimit.Withf("the branch is %d forks deep, and a rebase takes at most %d; merge it, and fork from the target", depth, maxRebaseDepth)
	}
	if options.DryRun {
		record, err = m.Merger.Merge(ctx, options)
		return record, false, err
	}
	view, err := m.Manifest.View(ctx, heir.ID)
	if err == nil { // a row host may be far behind with some table, and no writer need wait for that
		err = m.Rows.Gather(ctx, heir.Host, view.Parent, view.Cut)
	}
	if err != nil {
		return nil, false, err
	}
	deciding, err = m.whileHeld(ctx, heir, old, nil, writerWait, func(ctx context.Context) (err error) {
		if record, err = m.Merger.Merge(ctx, options); err == nil && record.Verdict != manifest.Committed {
			return errRefused
		} else if err != nil {
			return err
		}
		fault.Point("rebase.landed")
		view, err := m.Manifest.View(ctx, heir.ID)
		if err != nil {
			return err
		}
		return tree.CarryPostmarks(ctx, m.Index, old, view)
	})
	if errors.Is(err, errRefused) {
		err = nil
	}
	return record, deciding, err
}

// whileHeld runs carry while nobody can write to a branch, or to some of its databases. It reports whether
// it went on to the decision, whose outcome is then unknown unless there is no error.
func (m *Mover) whileHeld(ctx context.Context, heir manifest.Branch, old *branch.View, databases []*branch.View, wait time.Duration, carry func(context.Context) error) (deciding bool, _ error) {
	fenceAfter := m.Rows.FenceAfter
	if heir.Moved.By == branch.Relocation {
		fenceAfter = m.Rows.FenceAmong
	}
	// Rows come first: a transaction that is waited for may itself write a file.
	err := fenceAfter(ctx, old.Host, append([]branch.ID{old.Branch}, idsOf(databases)...), wait, func(ctx context.Context) error {
		err := m.holdFiles(ctx, old, holdFor(heir))
		fault.Point("rebase.held")
		if err == nil {
			err = carry(ctx)
		}
		fault.Point("rebase.merged")
		deciding = err == nil
		return err
	})
	return deciding, err
}

func (m *Mover) holdFiles(ctx context.Context, view *branch.View, hold branch.Hold) error {
	if view.ReadOnly {
		return nil
	}
	err := owner.Still(ctx, m.Index, view, hold)
	if err == nil {
		err = m.Index.Still(ctx, view, hold)
	}
	if err == nil {
		err = m.CheckUploads(ctx, view)
	}
	return err
}

var errRefused = errors.New("the merge has conflicts")

// holdFor returns a hold that no earlier rebase of the branch can release, and that cannot follow its own release.
func holdFor(heir manifest.Branch) branch.Hold { return branch.HoldOf(branch.Version(heir.ID)) }

// abandon ends a rebase whose transaction has not committed, and never will.
func (m *Mover) abandon(ctx context.Context, heir manifest.Branch, refused *manifest.Merge) error {
	old, err := m.Manifest.View(ctx, heir.Moved.From)
	if err == nil && !old.ReadOnly {
		released := holdFor(heir).Released()
		err = cmp.Or(m.Index.Still(ctx, old, released), owner.Still(ctx, m.Index, old, released))
	}
	if err == nil || errors.Is(err, branch.ErrDiscarded) {
		_, err = m.Manifest.Do(ctx, manifest.Command{Abandon: &manifest.Abandon{Heir: heir.ID, Refused: refused}})
	}
	return err
}

// resolve ends a rebase whatever its coordinator is doing. That commits only a transaction which it
// began before its merge landed. So once no merge can land, the end of any that is open is the last word.
func (m *Mover) resolve(ctx context.Context, heir manifest.Branch) error {
	_, err := m.Manifest.Do(ctx, manifest.Command{StopRebase: heir.ID})
	var fenced bool
	var home branch.HostID
	m.Manifest.Read(func(s *manifest.State) { home = s.Branch(heir.Moved.From).Host })
	if err == nil {
		fenced, err = m.Rows.AwaitFenced(ctx, home, heir.Moved.From)
	}
	if err == nil && fenced {
		_, err = m.Manifest.Do(ctx, manifest.Command{Succeed: heir.ID})
	} else if err == nil {
		err = m.abandon(ctx, heir, nil)
	}
	if err != nil {
		return branch.ErrUnavailable.Withf("the rebase's outcome is not known yet; repeat the call with the same request id (%v)", err)
	}
	return nil
}

func (m *Mover) isRunning(_ context.Context, attempt *string) (*bool, error) {
	_, running := m.running.Load(*attempt)
	return &running, nil
}

// recoverRebase resolves a rebase unless its coordinator is at work.
func (m *Mover) recoverRebase(ctx context.Context, heir manifest.Branch) error {
	asking, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if client := m.Host.Client(consensus.NodeName(heir.Moved.Pending.Coordinator)); client != nil {
		if running, err := runningMethod.Call(asking, client, &heir.Moved.Pending.Attempt); err == nil && *running {
			return nil
		}
	}
	return m.resolve(ctx, heir)
}
