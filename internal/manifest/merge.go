package manifest

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Verdict is the decision on a merge.
type Verdict string

// The verdicts. Committed and Refused answer the request; after Aborted it is tried again.
const (
	Undecided Verdict = ""
	Committed Verdict = "committed"
	Refused   Verdict = "refused"
	Aborted   Verdict = "aborted"
)

const (
	// MaxQueue bounds the merges waiting on one target.
	MaxQueue = 1000

	recentMerges    = 50
	recentConflicts = 10
)

// Merge is the record of one attempt at a merge, from Intend until Finish. It
// may stage only in its turn: see turn.go. A dry run (or
// a diff) joins no queue; its record only keeps its cut from being reclaimed.
type Merge struct {
	ID          branch.MergeID `cbor:"1,keyasint"`
	Request     *Request       `cbor:"2,keyasint,omitempty"`
	Coordinator string         `cbor:"3,keyasint"`
	Attempt     string         `cbor:"4,keyasint"` // random; the coordinator's name for it
	Cut         *branch.Cut    `cbor:"5,keyasint"` // of the source
	Target      branch.ID      `cbor:"6,keyasint"`
	DryRun      bool           `cbor:"7,keyasint,omitempty"`
	Started     int64          `cbor:"8,keyasint"` // Unix milliseconds
	SourceName  string         `cbor:"9,keyasint"`
	TargetName  string         `cbor:"10,keyasint"`
	Verdict     Verdict        `cbor:"11,keyasint,omitempty"`
	Report      Report         `cbor:"12,keyasint"`

	Actor     string            `cbor:"13,keyasint,omitempty"`
	Labels    map[string]string `cbor:"14,keyasint,omitempty"`
	Since     *branch.Cut       `cbor:"15,keyasint,omitempty"` // a held cut in the source's history
	SinceName string            `cbor:"16,keyasint,omitempty"`
	Diffing   bool              `cbor:"17,keyasint,omitempty"`
	Against   *branch.Cut       `cbor:"18,keyasint,omitempty"` // of the target, for a diff against one that is no ancestor
	Reverts   branch.MergeID    `cbor:"19,keyasint,omitempty"`
	Undoing   *branch.Undo      `cbor:"20,keyasint,omitempty"` // that merge's
	Keep      time.Duration     `cbor:"21,keyasint,omitempty"` // how long it can be reverted
	Undo      *branch.Undo      `cbor:"22,keyasint,omitempty"` // its own, once it is committed
	Ended     int64             `cbor:"23,keyasint,omitempty"` // as Started

	Overlaps   bool           `cbor:"25,keyasint,omitempty"` // it may have its turn together with others
	Turn       bool           `cbor:"26,keyasint,omitempty"`
	Brings     []branch.ID    `cbor:"27,keyasint,omitempty"` // those for which it gives receipts, as of its Turn
	Renumbered branch.MergeID `cbor:"28,keyasint,omitempty"` // see number

	ClosedAt branch.Version `cbor:"60,keyasint,omitempty"` // the version of its receipts, once it is committed

	Overtaken bool `cbor:"80,keyasint,omitempty"` // by a move of either side, so that it can only be aborted
	Excluding bool `cbor:"81,keyasint,omitempty"` // it was asked to leave something out; see veil.go
}

// Report is what a merge changes, or why it cannot.
type Report struct {
	Counts    map[branch.Store]int `cbor:"1,keyasint,omitempty"`
	Conflicts []branch.Conflict    `cbor:"2,keyasint,omitempty"`
	Carries   []string             `cbor:"3,keyasint,omitempty"` // the source's ancestors whose changes it brings too
	Written   branch.Written       `cbor:"4,keyasint"`
	Joined    []branch.Joined      `cbor:"9,keyasint,omitempty"`

	// These are for a rebase.
	Settled bool `cbor:"60,keyasint,omitempty"` // it had joins or choices
	Dropped bool `cbor:"61,keyasint,omitempty"` // it left something out, which main must not take itself to have been offered

	// These are as in branch.Staging, until the receipts have them.
	Gains   map[branch.Part]branch.Stretches `cbor:"50,keyasint,omitempty"`
	LeftOut bool                             `cbor:"51,keyasint,omitempty"`
	Omitted *omission                        `cbor:"10,keyasint,omitempty"` // in their place, in format 5
}

// Decide gives a merge its verdict. The first to reach the log stands.
type Decide struct {
	ID       branch.MergeID `cbor:"1,keyasint"`
	Verdict  Verdict        `cbor:"2,keyasint"`
	ClosedAt branch.Version `cbor:"3,keyasint,omitempty"` // in the target's shard
	Report   Report         `cbor:"4,keyasint"`
	Before   *branch.Cut    `cbor:"5,keyasint,omitempty"` // see branch.Undo
	Ended    int64          `cbor:"6,keyasint,omitempty"`
	// Sure says that Report has all that is left out. The log may still hold decisions of earlier releases, which lack that.
	Sure bool `cbor:"7,keyasint,omitempty"`
	// Recorded says that the stores have the past of each key that the merge wrote, as none before format 6 did.
	Recorded bool `cbor:"50,keyasint,omitempty"`
}

// NotKept is the error for a revert of a merge that keeps nothing for one.
func NotKept(id branch.MergeID) *branch.Error {
	return branch.ErrNotFound.Withf("merge %d cannot be reverted: it never landed, has been reverted already, or is no longer kept; `tine log` shows those that can", id)
}

// cuts returns those that m holds.
func (m *Merge) cuts() []*branch.Cut {
	cuts := []*branch.Cut{m.Cut, m.Since, m.Against}
	for _, undo := range []*branch.Undo{m.Undoing, m.Undo} {
		if undo != nil {
			cuts = append(cuts, undo.Before)
		}
	}
	return slices.DeleteFunc(cuts, func(cut *branch.Cut) bool { return cut == nil })
}

func (m *Merge) save(w consensus.Writer) { put(w, key(mergeRecord, uint64(m.ID)), m) }

func (m *Merge) outcome() Outcome {
	frozen := *m
	return Outcome{Merge: &frozen}
}

func (s *State) linkMerge(m *Merge) {
	s.merges.Set(m.ID, m)
	for _, cut := range m.cuts() {
		s.holdCut(cut.Rows.Marker)
	}
	s.depend(m, 1)
}

// depend counts a merge among the dependants of the branches that it reads, or takes it off again.
func (s *State) depend(m *Merge, by int) {
	s.node(m.Cut.Branch).dependants += by
	s.node(m.Target).dependants += by
	if m.Since != nil { // which a rebased source does not descend from
		s.node(m.Since.Branch).dependants += by
	}
}

// predatesSidewaysMerges reports whether 0.1.0 or 0.2.0 proposed m. They merged only into ancestors, and their refusal of any other
// target must be replayed as one. Every later release sets one of these fields, except in a merge into an heir.
func (m *Merge) predatesSidewaysMerges() bool {
	return m.Actor == "" && m.Keep == 0 && !m.Diffing && !m.Overlaps
}

// intend queues m. If an attempt for the same request is under way, it returns that one instead.
func (s *State) intend(w consensus.Writer, m *Merge, request *Request) Outcome {
	queued := 0
	for _, other := range s.merges.Values() {
		switch {
		case other.Attempt == m.Attempt:
			return other.outcome()
		case request != nil && other.Request != nil && other.Request.ID == request.ID:
			if *other.Request != *request {
				return Outcome{Err: errRequestReused}
			}
			return other.outcome()
		case other.Target == m.Target:
			queued++
		}
	}
	source, err := s.admit(m.Cut)
	if err != nil {
		return Outcome{Err: err}
	}
	target, err := s.current(m.Target)
	if s.diffsAncestor(m) || s.diffsFormerAncestor(m) {
		target, err = s.node(m.Target), nil
	} else if m.Against != nil {
		target, err = s.admit(m.Against)
	} else if err == nil {
		err = s.takesMerges(target)
	}
	switch {
	case err != nil:
		return Outcome{Err: err}
	case s.Hold.Stands() && !m.DryRun:
		return Outcome{Err: branch.ErrDetaching}
	case s.replaying && m.predatesSidewaysMerges() && target.heir == nil && !source.descendsFrom(target):
		return Outcome{Err: branch.ErrInvalid.Withf("%q is not an ancestor of %q", target.Name, source.Name)}
	case m.Reverts != 0 && s.Kept(m.Reverts) == nil:
		return Outcome{Err: NotKept(m.Reverts)}
	case m.Since != nil && (s.cuts[m.Since.Rows.Marker] == nil || !s.replaying && !s.Keeps(m.Since)):
		return Outcome{Err: branch.ErrDiscarded.Withf("%q has been discarded", m.SinceName)}
	case source == target && m.Reverts == 0:
		return Outcome{Err: branch.ErrInvalid.Withf("%q is on both sides; name another branch", source.Name)}
	case source.Losses != nil && m.Reverts == 0 && !m.Diffing:
		return Outcome{Err: branch.CheckWhole(source.Name, source.Losses)}
	case queued >= MaxQueue:
		return Outcome{Err: branch.ErrBusy.Withf("%d merges are waiting on %q; try again", queued, target.Name)}
	}
	m.ID, m.Request, m.SourceName, m.TargetName = s.NextMerge, request, source.Name, target.Name
	s.NextMerge++
	if m.Reverts != 0 {
		m.Undoing = s.Kept(m.Reverts).Undo
	}
	for _, cut := range m.cuts() {
		s.addCut(w, cut)
	}
	s.linkMerge(m)
	m.save(w)
	if !m.DryRun {
		s.giveTurns(w, m.Target)
	}
	return m.outcome()
}

// underWay answers a repeat of a request that has no outcome yet. If its merge has been
// queued, that may still land, although what it names has gone since.
func (s *State) underWay(request *Request) Outcome {
	for _, m := range s.merges.Values() {
		if request != nil && m.Request != nil && *m.Request == *request {
			return m.outcome()
		}
	}
	return Outcome{Err: branch.ErrBusy.Withf("the request has no outcome yet")}
}

// refuse answers a request with err, unless a merge that may still land has its id.
func (s *State) refuse(request *Request, err *branch.Error) Outcome {
	for _, m := range s.merges.Values() {
		if m.Request != nil && m.Request.ID == request.ID {
			return s.underWay(request)
		}
	}
	return Outcome{Err: err}
}

func (n *node) descendsFrom(ancestor *node) bool {
	return n.parent != nil && (n.parent == ancestor || n.parent.descendsFrom(ancestor))
}

// decide returns the merge with the verdict that stands, or no merge if it has already finished.
func (s *State) decide(w consensus.Writer, d *Decide) Outcome {
	m, ok := s.merges.Get(d.ID)
	if !ok {
		return Outcome{}
	}
	if m.Verdict != Undecided {
		return m.outcome()
	}
	m.Verdict, m.Report = d.Verdict, d.Report
	target, err := s.live(m.Target)
	if err == nil && !m.DryRun {
		err = s.takesMerges(target)
	}
	if d.Before != nil { // a merge that is to be kept does not land without its cut
		_, err = s.admit(d.Before)
	} else if s.diffsAncestor(m) || s.diffsFormerAncestor(m) {
		err = nil
	}
	if err != nil || m.Overtaken || d.Sure && m.Verdict == Committed && d.Report.Written.Generation != "" && s.borrowsFromDeparting(s.Plan(m.ID)) {
		m.Verdict, m.Report = Aborted, Report{}
	}
	if m.Verdict == Committed {
		s.commit(w, m, d)
	}
	m.save(w)
	if !s.HasTurn(m) { // so it has staged nothing
		s.finish(w, m.ID, 0)
	}
	return m.outcome()
}

// commit gives the target its receipts, and keeps what a revert needs.
func (s *State) commit(w consensus.Writer, m *Merge, d *Decide) {
	s.Format = format
	s.number(m)
	plan := s.Plan(m.ID)
	var given []receipt
	if plan.Undo == nil {
		s.noteTaker(w, plan)
		given = s.receiptsFor(plan, d.Report.upgraded())
	} else {
		given = s.giveBack(w, plan, d.Report.upgraded())
	}
	if heir := s.heirs[m.Target]; heir != nil && heir.Moved.Forked != nil {
		heir.Moved.Forked = s.stillForked(heir, given)
		heir.save(w)
	}
	for _, r := range given {
		r.Target, r.At, r.Recorded = m.Target, d.ClosedAt, r.Recorded && d.Recorded
		if !d.Sure {
			r.Sure, r.Doubted, r.Plain = false, nil, false
		}
		if s.replaying {
			r.kinship, r.Decliner, r.GivenBack = kinship{}, 0, nil
		}
		s.addReceipt(w, r, d.Before != nil)
	}
	m.Report.Gains, m.Report.Omitted = nil, nil
	if d.Report.Written.Generation != "" {
		s.borrow(w, plan, d.Sure)
	}
	if d.Sure && plan.Undo == nil {
		s.keepBases(w, plan, given)
	}
	m.Ended, m.ClosedAt = max(d.Ended, m.Started), d.ClosedAt
	if d.Before != nil {
		m.Undo = &branch.Undo{Before: d.Before, Rows: d.Report.Written}
		s.addCut(w, d.Before)
		s.holdCut(d.Before.Rows.Marker)
	}
}

// finish ends a decided merge whose staging has been revealed or undone. Only
// now does its request have an outcome, so a retry never reports a merge that
// is not yet visible.
func (s *State) finish(w consensus.Writer, id branch.MergeID, revealed branch.Version, stepped ...branch.Version) {
	m, ok := s.merges.Get(id)
	if !ok || m.Verdict == Undecided {
		return
	}
	s.merges.Delete(id)
	w.Delete(key(mergeRecord, uint64(id)))
	if m.Undo != nil {
		m.Undo = &branch.Undo{Before: m.Undo.Before, Rows: m.Undo.Rows, Revealed: revealed, Stepped: stepped}
	}
	if m.Verdict == Committed {
		s.log(w, m)
	}
	for _, cut := range m.cuts() {
		s.releaseCut(w, cut.Rows.Marker)
	}
	s.depend(m, -1)
	if m.Verdict != Aborted {
		s.remember(w, m.Request, m.outcome())
	}
	if m.DryRun {
		return
	}
	s.giveTurns(w, m.Target)
	ended := *m
	ended.Report = m.Report.brief()
	put(w, key(endedRecord, uint64(id)), ended)
	s.recent = append(s.recent, ended)
	slices.SortFunc(s.recent, func(a, b Merge) int { return cmp.Compare(a.ID, b.ID) })
	if len(s.recent) > recentMerges {
		w.Delete(key(endedRecord, uint64(s.recent[0].ID)))
		s.recent = s.recent[1:]
	}
}
