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
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/merge"
)

// silence is how long a coordinator may take to say that it is still at work.
const silence = time.Second

const runningMethod rpc.Method[string, bool] = "rebase.running"

var errInterrupted = branch.ErrBusy.Withf("the rebase was interrupted; try again")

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

func (m *Mover) attempt(ctx context.Context, rebase manifest.Rebase, options merge.Request) (manifest.Outcome, error) {
	rebase.Coordinator, rebase.Attempt = string(m.Host.Name()), rand.Text()
	m.running.Store(rebase.Attempt, nil)
	defer m.running.Delete(rebase.Attempt) // after which recovery ends it, if this call has not

	made, err := m.Cutter.Fork(ctx, nil, branch.MainName, manifest.Fork{Count: 1, Rebase: &rebase})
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

	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), decideTimeout)
	defer cancel()
	switch {
	case deciding && err == nil:
		fault.Point("rebase.decided")
		_, err = m.Manifest.Do(finishing, manifest.Command{Succeed: heir.ID})
	case deciding:
		err = m.resolve(finishing, heir)
	default:
		if errors.Is(err, branch.ErrDiscarded) { // the next attempt finds out whether that was the heir
			err = errInterrupted
		}
		err = cmp.Or(m.abandon(finishing, heir, record), err)
	}
	if err != nil {
		return manifest.Outcome{}, err
	}
	return m.Manifest.Do(finishing, manifest.Command{Request: rebase.Request})
}

// merge lands the branch in its heir. It reports whether it went on to the decision, whose outcome is then unknown unless there is no error.
func (m *Mover) merge(ctx context.Context, heir manifest.Branch, options merge.Request) (record *manifest.Merge, deciding bool, _ error) {
	old, err := m.Manifest.View(ctx, heir.Moved.From)
	if err != nil {
		return nil, false, err
	}
	if options.DryRun {
		record, err = m.Merger.Merge(ctx, options)
		return record, false, err
	}
	// Rows come first: a transaction that is waited for may itself write a file.
	err = m.Rows.FenceAfter(ctx, old, func(ctx context.Context) (err error) {
		if err = owner.Still(ctx, m.Index, old, holdFor(heir)); err == nil {
			err = m.Index.Still(ctx, old, holdFor(heir))
		}
		if err == nil {
			err = m.CheckUploads(ctx, old)
		}
		fault.Point("rebase.held")
		if err == nil {
			record, err = m.Merger.Merge(ctx, options)
		}
		fault.Point("rebase.merged")
		deciding = err == nil && record.Verdict == manifest.Committed
		if !deciding {
			return cmp.Or(err, errRefused)
		}
		return nil
	})
	if errors.Is(err, errRefused) {
		err = nil
	}
	return record, deciding, err
}

var errRefused = errors.New("the merge has conflicts")

// holdFor returns a hold that no earlier rebase of the branch can release, and that cannot follow its own release.
func holdFor(heir manifest.Branch) branch.Hold { return branch.HoldOf(branch.Version(heir.ID)) }

// abandon ends a rebase whose transaction has not committed, and never will.
func (m *Mover) abandon(ctx context.Context, heir manifest.Branch, refused *manifest.Merge) error {
	old, err := m.Manifest.View(ctx, heir.Moved.From)
	if err == nil {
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
	if err == nil {
		fenced, err = m.Rows.AwaitFenced(ctx, heir.Host, heir.Moved.From)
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
