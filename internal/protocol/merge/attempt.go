package merge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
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
	// slowStep is how long a step of a merge may take before that is logged.
	slowStep = 10 * time.Second
)

var errInterrupted = branch.ErrBusy.Withf("the merge was interrupted; try again")

// ErrPast answers a merge of a snapshot into a branch that has all of it, which is likely to be meant as a reset.
var ErrPast = &branch.Error{Code: "past", Message: "the snapshot is in the target's past"}

// work is what an attempt does once it has its plan.
type work func(context.Context, *branch.Merge, *marker) (manifest.Report, error)

// run makes attempts at the request until one is not interrupted.
func (m *Merger) run(ctx context.Context, r Request, do work) (*manifest.Merge, error) {
	var held error
	record, err := retry.WhileBusy(ctx, func() (*manifest.Merge, error) {
		record, err := m.attempt(ctx, r, do)
		if errors.Is(err, errHeldGit) { // only the rebase can try again
			held, err = err, nil
		}
		return record, err
	})
	return record, cmp.Or(held, err)
}

func (m *Merger) attempt(call context.Context, r Request, do work) (*manifest.Merge, error) {
	waiting, giveUp := m.outlive(call)
	defer giveUp()
	if r.ID == nil { // nothing can follow it
		context.AfterFunc(call, giveUp)
	}
	// Once ctx ends, recovery is told that the attempt is over, and ends it if it is still recorded.
	ctx, name := waiting.attempt, rand.Text()
	m.running.Store(name, waiting)
	defer m.running.Delete(name)

	step, end := watchSteps(r)
	defer end()

	step("cutting its source")
	record, err := m.intend(call, r, name)
	if err != nil {
		return nil, err
	}
	if record.Attempt != name {
		step("following an earlier attempt")
		return m.follow(call, r.ID, record)
	}
	fault.Point("merge.intended")

	decision := manifest.Decide{ID: record.ID, Verdict: manifest.Refused, Sure: true, Recorded: true}
	before := &marker{Merger: m, wanted: r.Keep > 0}
	step("waiting for its turn")
	plan, failure := m.awaitTurn(ctx, record, r.After)
	if failure == nil {
		step("staging")
		waiting.patient.Store(plan.Target.Branch != branch.Main && !plan.Rebasing)
		plan.Options, plan.Reclaim = r.Options, m.Manifest
		decision.Report, failure = do(ctx, plan, before)
	}
	var rows branch.RowCut
	lands := !r.DryRun && len(decision.Report.Conflicts) == 0
	if failure == nil && lands {
		failure = waiting.await()
	}
	if failure == nil && lands {
		rows, failure = before.take(ctx, plan)
	}
	if failure == nil && lands {
		defer time.AfterFunc(closeTimeout, giveUp).Stop()
		decision.Verdict = manifest.Committed
		failure = m.close(ctx, plan, rows, &decision)
	}
	if fault.Planted("reveal-refused") && failure == nil && !r.DryRun && decision.Verdict == manifest.Refused {
		_, _ = m.Index.CloseMerge(ctx, plan.Target, plan.ID)
		_, _ = m.Index.Reveal(ctx, plan.Target, plan.ID)
	}
	if failure != nil {
		if m.overruled(record.ID) || ctx.Err() != nil {
			failure = errInterrupted
		}
		decision = manifest.Decide{ID: record.ID, Verdict: manifest.Aborted}
	}

	step("concluding")
	finishing, cancel := m.Host.WithTimeout(context.WithoutCancel(ctx), concludeTimeout)
	defer cancel()
	switch record, err = m.conclude(finishing, decision); {
	case err != nil:
		return nil, branch.ErrUnavailable.Withf("the merge's outcome is not known yet; repeat the call with the same request id (%v)", err)
	case failure != nil:
		return m.fail(call, finishing, r, plan, failure)
	case record == nil || record.Verdict == manifest.Aborted:
		return nil, errInterrupted // another node ended it, and the next attempt learns how
	}
	return record, nil
}

// explainMove is Manifest.ExplainMove, but for a rebase's own merge, which would wait there for itself.
func (m *Merger) explainMove(ctx context.Context, r Request, err error, sides ...*branch.View) error {
	if r.Heir != 0 {
		return err
	}
	return m.Manifest.ExplainMove(ctx, err, sides...)
}

// fail answers for an attempt that has been aborted. Another copy of the call may have begun its own since.
// A refusal is recorded even if the caller has gone, or each of its repeats would begin the same work, and go before the end.
func (m *Merger) fail(call, finishing context.Context, r Request, plan *branch.Merge, failure error) (*manifest.Merge, error) {
	ctx := call
	if call.Err() != nil {
		ctx = finishing
	}
	if plan != nil {
		failure = m.explainMove(ctx, r, failure, plan.Source, plan.Target)
	}
	if r.ID == nil || errors.Is(failure, branch.ErrBusy) {
		return nil, failure
	}
	outcome, err := m.Manifest.Earlier(ctx, r.ID, failure)
	if err != nil {
		return nil, err
	}
	return m.follow(call, r.ID, outcome.Merge)
}

// watchSteps returns a way to say that a step begins. One that is slow is logged when it ends, or the attempt does.
func watchSteps(r Request) (step func(name string), end func()) {
	var current string
	began := time.Now()
	step = func(name string) {
		if took := time.Since(began); took > slowStep {
			slog.Info("a step of a merge was slow", "source", r.Source, "step", current, "took", took)
		}
		current, began = name, time.Now()
	}
	return step, func() { step("") }
}

// intend cuts the source and queues the merge, unless the request has an attempt already.
func (m *Merger) intend(ctx context.Context, r Request, name string) (*manifest.Merge, error) {
	record := &manifest.Merge{
		Coordinator: string(m.Node), Attempt: name, DryRun: r.DryRun, Diffing: r.readOnly, Started: time.Now().UnixMilli(),
		Actor: r.Actor, Labels: r.Labels, SinceName: r.Since, Reverts: r.Reverts, Keep: r.Keep, Overlaps: r.After == nil,
		Excluding: len(r.Options.Exclude) > 0,
	}
	cutting, stop := m.unlessRepeated(ctx, r.ID)
	err := m.cutSides(cutting, r, record)
	if errors.Is(context.Cause(cutting), errInterrupted) {
		err = errInterrupted
	}
	stop()
	var outcome manifest.Outcome
	if err == nil {
		outcome, err = m.Manifest.Do(ctx, manifest.Command{Request: r.ID, Intend: record})
	}
	if err != nil {
		outcome, err = m.Manifest.Earlier(ctx, r.ID, err)
	}
	return outcome.Merge, err
}

// cutSides fills in the record's target, and the cuts that it reads.
func (m *Merger) cutSides(ctx context.Context, r Request, record *manifest.Merge) (err error) {
	source, target, err := m.sides(ctx, r, record)
	if err != nil {
		return err
	}
	sides := []*branch.View{source, target}
	defer func() { err = m.explainMove(ctx, r, err, sides...) }()
	record.Target = target.Branch
	var stems bool
	var since *branch.View
	m.Manifest.Read(func(s *manifest.State) {
		stems = s.StemsFrom(source.Branch, target.Branch)
		if record.Since != nil {
			since = s.View(record.Since.Branch)
		}
	})
	if record.Against != nil {
		err = m.Rows.Gather(ctx, source.Host, target, record.Against)
	} else if r.readOnly && !stems {
		record.Against, err = m.gather(ctx, target, source.Host)
	}
	if err != nil {
		return err
	}
	if r.readOnly {
		target = source
	}
	// The target's server may not yet have what the target inherits, if nobody has connected to it.
	if err := m.Rows.Gather(ctx, target.Host, target.Parent, target.Cut); err != nil {
		return err
	}
	if since != nil && since.Branch != source.Branch && !source.DescendsFrom(since.Branch) {
		if err := m.Rows.Gather(ctx, target.Host, since, record.Since); err != nil {
			return err
		}
	}
	record.Cut, err = m.gather(ctx, source, target.Host)
	return err
}

func (m *Merger) sides(ctx context.Context, r Request, record *manifest.Merge) (source, target *branch.View, err error) {
	if r.Reverts != 0 {
		target, err = m.reverted(ctx, r.Reverts)
		return target, target, err
	}
	if source, err = m.Manifest.Lookup(ctx, r.Source); err != nil {
		return nil, nil, err
	}
	if source.Branch == branch.Main { // whose lookup does not wait to hear of the target
		if err := m.Manifest.Sync(ctx); err != nil {
			return nil, nil, err
		}
	}
	m.Manifest.Read(func(s *manifest.State) {
		if s.Forgotten(source.Branch) {
			err = manifest.ErrStale
			return
		}
		var id branch.ID
		if id, err = chooseTarget(s, source, r); err == nil && r.Since != "" {
			record.Since, err = findSince(s, source, id, r)
		} else if err == nil && r.readOnly {
			id, record.Against = findAgainst(s, source, id)
		}
		if record.Against != nil { // whose branch may have been relocated since
			id = record.Against.Branch
		}
		target = s.View(id)
		if err == nil && source.ReadOnly && !r.readOnly && s.Precedes(source.Branch, target) != nil && !takenLater(source, target) && s.MayReach(manifest.BearerOf(ctx), source.Branch, id) == nil {
			err = ErrPast.Withf("nothing landed, since %[1]q is already in the past of %[2]q; to go back to it, run 'tine reset %[2]s --to %[1]s'", r.Source, s.Branch(id).Name)
		}
	})
	return source, target, err
}

// takenLater reports whether a snapshot is younger than the fork, in the target's lineage, that shares its cut.
// Whether two forks share a cut depends on their timing, which must not decide an answer.
func takenLater(snapshot, target *branch.View) bool {
	for snapshot.Parent.ReadOnly {
		snapshot = snapshot.Parent
	}
	for fork := target; fork.Parent != nil; fork = fork.Parent {
		if fork.Cut.Covers(snapshot.Cut) && snapshot.Cut.Covers(fork.Cut) {
			return fork.Branch < snapshot.Branch
		}
	}
	return false
}

// findAgainst returns the cut of a base with which a diff compares its source. Without one, that is the source's own cut of an ancestor, or else the branch as it is now.
func findAgainst(s *manifest.State, source *branch.View, base branch.ID) (branch.ID, *branch.Cut) {
	handle := s.Branch(base).Handle()
	switch taken := s.TakenSinceMove(source.Branch, handle); {
	case taken == nil:
		return base, s.TakenBeforeRebase(source.Branch, base)
	case s.Keeps(taken):
		return taken.Branch, taken
	}
	return s.Holder(handle).ID, nil
}

func findSince(s *manifest.State, source *branch.View, target branch.ID, r Request) (*branch.Cut, error) {
	base, err := s.Named(r.Since)
	if err != nil {
		return nil, err
	}
	if r.Target == "" && r.Heir == 0 && base.ID == target && target != branch.Main { // whose later forks would all inherit the changes
		return nil, branch.ErrInvalid.Withf("%[1]q is also the default target, and nothing landed; name the target, such as main, or %[1]q if you mean it", r.Since)
	}
	if cut := s.Since(base, source); cut != nil {
		return cut, nil
	}
	return nil, branch.ErrInvalid.Withf("%q is not in the history of %q; name one of its ancestors, or a snapshot taken of it", r.Since, r.Source)
}

// gather cuts the source, and copies it to the target's server before the merge joins the queue, where others
// would wait for that. It returns a cut that reclaim is unlikely to have overtaken meanwhile.
func (m *Merger) gather(ctx context.Context, source *branch.View, home branch.HostID) (*branch.Cut, error) {
	cut, err := m.Cutter.Take(ctx, source)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	if err := m.Rows.Gather(ctx, home, source, cut); err != nil || time.Since(began) < time.Second {
		return cut, err
	}
	return m.Cutter.Take(ctx, source)
}

func chooseTarget(s *manifest.State, source *branch.View, r Request) (branch.ID, error) {
	if r.Heir != 0 && s.View(r.Heir) == nil {
		return 0, branch.ErrDiscarded
	} else if r.Heir != 0 {
		return r.Heir, nil
	}
	if source.Branch == branch.Main && r.Target == "" {
		return 0, branch.ErrInvalid.Withf("main has no ancestor; name one of its forks, or the other branch")
	}
	if r.Target == "" {
		for handle := range s.Above(s.Branch(source.Branch)) {
			if above := s.Holder(handle); above.ID != 0 && (r.readOnly || !above.ReadOnly) {
				r.Target = above.Name
				break
			}
		}
	}
	target, err := s.Named(r.Target)
	if left := s.AncestorUnder(source, target.Handle()); r.readOnly && left != 0 && target.ID != source.Branch {
		return left, nil // a diff is from where the source left it, wherever it has moved since
	}
	if target.ReadOnly && !r.readOnly {
		return 0, branch.ErrReadOnly.Withf("%q is a snapshot and cannot be merged into; choose another branch", r.Target)
	}
	return target.ID, err
}

// follow waits for an earlier attempt at the same request to end.
func (m *Merger) follow(ctx context.Context, request *manifest.Request, earlier *manifest.Merge) (*manifest.Merge, error) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	if earlier.Verdict == manifest.Undecided {
		go m.keepFollowing(ctx, earlier)
	}
	err := m.Manifest.Await(ctx, func(s *manifest.State) bool {
		_, running := s.Merge(earlier.ID)
		return !running
	})
	switch {
	case err != nil:
		return nil, err
	case earlier.Verdict == manifest.Undecided || earlier.Verdict == manifest.Aborted:
		return nil, errInterrupted
	case earlier.Verdict != manifest.Committed:
		return earlier, nil
	}
	// It may have been withdrawn before it finished, and then the request has no outcome.
	outcome, err := m.Manifest.Do(ctx, manifest.Command{Request: request})
	if err == nil && (outcome.Merge == nil || outcome.Merge.ID != earlier.ID) {
		return nil, errInterrupted
	}
	return outcome.Merge, err
}

func (m *Merger) awaitTurn(ctx context.Context, record *manifest.Merge, after *branch.MergeID) (plan *branch.Merge, err error) {
	var stale error
	err = m.Manifest.Await(ctx, func(s *manifest.State) bool {
		if _, recorded := s.Merge(record.ID); recorded && !record.DryRun && !s.HasTurn(record) {
			return false
		}
		plan = s.PlanToStage(record.ID)
		if last := s.Branch(record.Target).LastMerge; after != nil && last != *after {
			stale = branch.ErrOvertaken.Withf("the latest merge into %q is %d, not %d, so nothing was merged; check against what it holds now", record.TargetName, last, *after)
		} else if record.Reverts != 0 {
			stale = s.CheckRevert(record.Reverts)
		}
		return true
	})
	if err == nil && plan == nil {
		err = errInterrupted
	}
	return plan, cmp.Or(err, stale)
}

// close holds the target's forks and readers until the verdict is carried out, so all else is done before it.
func (m *Merger) close(ctx context.Context, plan *branch.Merge, rows branch.RowCut, decision *manifest.Decide) (err error) {
	decision.ClosedAt, err = m.Index.CloseMerge(ctx, plan.Target, plan.ID)
	if err == nil && fault.Planted("reveal-before-decide") {
		_, err = m.Index.Reveal(ctx, plan.Target, plan.ID)
	}
	fault.Point("merge.closed")
	if rows.Marker != 0 {
		decision.Before = &branch.Cut{Branch: plan.Target.Branch, Rows: rows, Index: decision.ClosedAt}
	}
	decision.Ended = time.Now().UnixMilli()
	return err
}

// overruled reports whether another node has ended the merge, which makes its stores refuse it.
func (m *Merger) overruled(id branch.MergeID) (overruled bool) {
	m.Manifest.Read(func(s *manifest.State) {
		record, recorded := s.Merge(id)
		overruled = !recorded || record.Verdict != manifest.Undecided
	})
	return overruled
}
