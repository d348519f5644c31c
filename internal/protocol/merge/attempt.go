package merge

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	// closeTimeout bounds how long an undecided merge keeps its target closed.
	closeTimeout = 3 * time.Second
	// concludeTimeout bounds a coordinator's own try at ending its merge.
	concludeTimeout = 10 * time.Second
)

var errInterrupted = branch.ErrBusy.Withf("the merge was interrupted; try again")

// work is what an attempt does once it has its plan.
type work func(context.Context, *branch.Merge) (manifest.Report, error)

// run makes attempts at the request until one is not interrupted.
func (m *Merger) run(ctx context.Context, r Request, do work) (*manifest.Merge, error) {
	return retry.WhileBusy(ctx, func() (*manifest.Merge, error) { return m.attempt(ctx, r, do) })
}

func (m *Merger) attempt(ctx context.Context, r Request, do work) (*manifest.Merge, error) {
	// Once ctx ends, recovery is told that the attempt is over, and ends it if it is still recorded.
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	name := rand.Text()
	m.running.Store(name, ctx)
	defer m.running.Delete(name)

	record, err := m.intend(ctx, r, name)
	if err != nil {
		return nil, err
	}
	if record.Attempt != name {
		return m.follow(ctx, record)
	}
	fault.Point("merge.intended")

	decision := manifest.Decide{ID: record.ID, Verdict: manifest.Refused}
	plan, failure := m.awaitTurn(ctx, record)
	if failure == nil {
		plan.Options = r.Options
		decision.Report, failure = do(ctx, plan)
	}
	if failure == nil && !r.DryRun && len(decision.Report.Conflicts) == 0 {
		defer time.AfterFunc(closeTimeout, giveUp).Stop()
		decision.Verdict = manifest.Committed
		decision.ClosedAt, failure = m.close(ctx, plan)
	}
	if fault.Planted("reveal-refused") && failure == nil && !r.DryRun && decision.Verdict == manifest.Refused {
		_, _ = m.Index.CloseMerge(ctx, plan.Target, plan.ID)
		_ = m.Index.Reveal(ctx, plan.Target, plan.ID)
	}
	if failure != nil {
		if m.overruled(record.ID) || ctx.Err() != nil {
			failure = errInterrupted
		}
		decision = manifest.Decide{ID: record.ID, Verdict: manifest.Aborted}
	}

	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), concludeTimeout)
	defer cancel()
	switch record, err = m.conclude(finishing, decision); {
	case err != nil:
		return nil, branch.ErrUnavailable.Withf("the merge's outcome is not known yet; repeat the call with the same request id (%v)", err)
	case failure != nil:
		return nil, failure
	case record == nil || record.Verdict == manifest.Aborted:
		return nil, errInterrupted // another node ended it, and the next attempt learns how
	}
	return record, nil
}

// intend cuts the source and queues the merge, unless the request has an attempt already.
func (m *Merger) intend(ctx context.Context, r Request, name string) (*manifest.Merge, error) {
	record := &manifest.Merge{Coordinator: string(m.Node), Attempt: name, DryRun: r.DryRun, Started: time.Now().UnixMilli()}
	var home branch.HostID
	source, err := m.Manifest.Lookup(ctx, r.Source)
	if err == nil {
		m.Manifest.Read(func(s *manifest.State) {
			record.Target, err = chooseTarget(s, source, r)
			home = s.Branch(record.Target).Host
		})
	}
	if err == nil {
		record.Cut, err = m.Cutter.Take(ctx, source)
	}
	if err == nil && !r.readOnly {
		record.Cut, err = m.gather(ctx, source, record.Cut, home)
	}
	var outcome manifest.Outcome
	if err == nil {
		outcome, err = m.Manifest.Do(ctx, manifest.Command{Request: r.ID, Intend: record})
	} else {
		outcome, err = m.Manifest.Earlier(ctx, r.ID, err)
	}
	return outcome.Merge, err
}

// gather copies the source to the target's server before the merge joins the queue, where others
// would wait for that. It returns a cut that reclaim is unlikely to have overtaken meanwhile.
func (m *Merger) gather(ctx context.Context, source *branch.View, cut *branch.Cut, home branch.HostID) (*branch.Cut, error) {
	began := time.Now()
	if err := m.Rows.Gather(ctx, home, source, cut); err != nil || time.Since(began) < time.Second {
		return cut, err
	}
	return m.Cutter.Take(ctx, source)
}

func chooseTarget(s *manifest.State, source *branch.View, r Request) (branch.ID, error) {
	if source.Branch == branch.Main {
		return 0, branch.ErrInvalid.Withf("main has no ancestor; name one of its forks")
	}
	if r.Target == "" {
		for ancestor := range source.Ancestors() {
			if s.Branch(ancestor.Branch).Phase == manifest.Live && (r.readOnly || !ancestor.ReadOnly) {
				return ancestor.Branch, nil
			}
		}
	}
	target, err := s.Named(r.Target)
	if target.ReadOnly && !r.readOnly {
		return 0, branch.ErrReadOnly.Withf("%q is a snapshot and cannot be merged into; choose another ancestor", r.Target)
	}
	return target.ID, err
}

// follow waits for an earlier attempt at the same request to end.
func (m *Merger) follow(ctx context.Context, earlier *manifest.Merge) (*manifest.Merge, error) {
	err := m.Manifest.Await(ctx, func(s *manifest.State) bool {
		_, running := s.Merge(earlier.ID)
		return !running
	})
	switch {
	case err != nil:
		return nil, err
	case earlier.Verdict == manifest.Undecided || earlier.Verdict == manifest.Aborted:
		return nil, errInterrupted
	}
	return earlier, nil
}

func (m *Merger) awaitTurn(ctx context.Context, record *manifest.Merge) (plan *branch.Merge, err error) {
	err = m.Manifest.Await(ctx, func(s *manifest.State) bool {
		if _, recorded := s.Merge(record.ID); recorded && !record.DryRun && !s.HasTurn(record) {
			return false
		}
		plan = s.Plan(record.ID)
		return true
	})
	if err == nil && plan == nil {
		err = errInterrupted
	}
	return plan, err
}

func (m *Merger) close(ctx context.Context, plan *branch.Merge) (branch.Version, error) {
	at, err := m.Index.CloseMerge(ctx, plan.Target, plan.ID)
	if err == nil && fault.Planted("reveal-before-decide") {
		err = m.Index.Reveal(ctx, plan.Target, plan.ID)
	}
	fault.Point("merge.closed")
	return at, err
}

// overruled reports whether another node has ended the merge, which makes its stores refuse it.
func (m *Merger) overruled(id branch.MergeID) (overruled bool) {
	m.Manifest.Read(func(s *manifest.State) {
		record, recorded := s.Merge(id)
		overruled = !recorded || record.Verdict != manifest.Undecided
	})
	return overruled
}
