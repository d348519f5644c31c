package manifest

import (
	"cmp"
	"slices"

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

// Merge is the record of one attempt at a merge, from Intend until Finish. Of
// the merges into one target, only the oldest may stage anything. A dry run (or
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
}

// Report is what a merge changes, or why it cannot.
type Report struct {
	Counts    map[branch.Store]int `cbor:"1,keyasint,omitempty"`
	Conflicts []branch.Conflict    `cbor:"2,keyasint,omitempty"`
	Joined    []branch.Joined      `cbor:"9,keyasint,omitempty"`
}

// Decide gives a merge its verdict. The first to reach the log stands.
type Decide struct {
	ID       branch.MergeID `cbor:"1,keyasint"`
	Verdict  Verdict        `cbor:"2,keyasint"`
	ClosedAt branch.Version `cbor:"3,keyasint,omitempty"` // in the target's shard
	Report   Report         `cbor:"4,keyasint"`
}

func (m *Merge) save(w consensus.Writer) { put(w, key(mergeRecord, uint64(m.ID)), m) }

func (m *Merge) outcome() Outcome {
	frozen := *m
	return Outcome{Merge: &frozen}
}

func (s *State) linkMerge(m *Merge) {
	s.merges.Set(m.ID, m)
	s.holdCut(m.Cut.Rows.Marker)
	s.node(m.Cut.Branch).dependants++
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
	target, err := s.live(m.Target)
	switch {
	case err != nil:
		return Outcome{Err: err}
	case s.Hold.Stands() && !m.DryRun:
		return Outcome{Err: branch.ErrDetaching}
	case !source.descendsFrom(target):
		return Outcome{Err: branch.ErrInvalid.Withf("%q is not an ancestor of %q", target.Name, source.Name)}
	case queued >= MaxQueue:
		return Outcome{Err: branch.ErrBusy.Withf("%d merges are waiting on %q; try again", queued, target.Name)}
	}
	m.ID, m.Request, m.SourceName, m.TargetName = s.NextMerge, request, source.Name, target.Name
	s.NextMerge++
	s.addCut(w, m.Cut)
	s.linkMerge(m)
	m.save(w)
	return m.outcome()
}

func (n *node) descendsFrom(ancestor *node) bool {
	return n.parent != nil && (n.parent == ancestor || n.parent.descendsFrom(ancestor))
}

// HasTurn reports whether m is first in its target's queue.
func (s *State) HasTurn(m *Merge) bool {
	var first branch.MergeID
	s.merges.Scan(func(id branch.MergeID, other *Merge) bool {
		if other.Target == m.Target && !other.DryRun {
			first = id
		}
		return first == 0
	})
	return first == m.ID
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
	if _, err := s.live(m.Target); err != nil {
		m.Verdict, m.Report = Aborted, Report{}
	}
	if m.Verdict == Committed {
		for _, cut := range s.receipts.knowledge(s.layers(m)) {
			s.addReceipt(w, receipt{Target: m.Target, At: d.ClosedAt, Cut: cut})
		}
	}
	m.save(w)
	if !s.HasTurn(m) { // so it has staged nothing
		s.finish(w, m.ID)
	}
	return m.outcome()
}

// finish ends a decided merge whose staging has been revealed or undone. Only
// now does its request have an outcome, so a retry never reports a merge that
// is not yet visible.
func (s *State) finish(w consensus.Writer, id branch.MergeID) {
	m, ok := s.merges.Get(id)
	if !ok || m.Verdict == Undecided {
		return
	}
	s.merges.Delete(id)
	w.Delete(key(mergeRecord, uint64(id)))
	s.releaseCut(w, m.Cut.Rows.Marker)
	s.node(m.Cut.Branch).dependants--
	if m.Verdict != Aborted {
		s.remember(w, m.Request, m.outcome())
	}
	if m.DryRun {
		return
	}
	ended := *m
	ended.Report.Conflicts = slices.Clone(m.Report.Conflicts[:min(len(m.Report.Conflicts), recentConflicts)])
	ended.Report.Joined = slices.Clone(m.Report.Joined[:min(len(m.Report.Joined), recentConflicts)])
	put(w, key(endedRecord, uint64(id)), ended)
	s.recent = append(s.recent, ended)
	slices.SortFunc(s.recent, func(a, b Merge) int { return cmp.Compare(a.ID, b.ID) })
	if len(s.recent) > recentMerges {
		w.Delete(key(endedRecord, uint64(s.recent[0].ID)))
		s.recent = s.recent[1:]
	}
}

// layers returns the source's cut, then that of each ancestor below the target.
func (s *State) layers(m *Merge) []*branch.Cut {
	layers := []*branch.Cut{m.Cut}
	for ancestor, cut := range s.node(m.Cut.Branch).view.Ancestors() {
		if ancestor.Branch == m.Target {
			break
		}
		layers = append(layers, cut)
	}
	return layers
}

// Plan returns what the stores need to stage a merge, or nil if it has finished.
// Once the merge has its turn, the plan no longer changes.
func (s *State) Plan(id branch.MergeID) *branch.Merge {
	m, ok := s.merges.Get(id)
	if !ok {
		return nil
	}
	plan := &branch.Merge{
		Source: &s.node(m.Cut.Branch).view, Target: &s.node(m.Target).view,
		Layers: s.layers(m), Received: branch.Knowledge{},
	}
	if !m.DryRun {
		plan.ID = id
	}
	plan.Known = s.receipts.knowledge(plan.Layers)
	for of := range plan.Known {
		if cut := s.receipts.latest(m.Target, of); cut != nil {
			plan.Received[of] = cut
		}
	}
	for ancestor, cut := range plan.Source.Ancestors() {
		plan.Known.Learn(cut)
		if ancestor == plan.Target {
			plan.Base = cut
		}
	}
	return plan
}
