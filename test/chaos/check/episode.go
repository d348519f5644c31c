// Package check judges a history against the promises in docs/guarantees.md. It
// knows nothing of how Tine works, and imports none of it.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	h "github.com/tinedb/tine/test/chaos/history"
)

// Promise names what a violation breaks.
type Promise string

// The promises.
const (
	Linearizable Promise = "read"      // a stale read, or a lost write
	ExactFork    Promise = "fork"      // a fork shows no one instant of its parent
	Isolation    Promise = "isolation" // a value that belongs to another branch, or to nobody
	WholeMerge   Promise = "merge"     // a merge was seen in part
	NoLostUpdate Promise = "conflict"  // a merge overwrote a change, or was refused for none
	Access       Promise = "discard"   // a branch answered after its end, or ended early
	Durable      Promise = "durable"   // something acknowledged can no longer be read
	Overload     Promise = "overload"  // a node passed its memory budget, or failed a request that it should have refused
	FreshKeys    Promise = "keys"      // two acknowledged writes drew one number from a sequence
	Answer       Promise = "answer"    // a sound request failed as if it were not
	NoHang       Promise = "hang"      // a client with no timeout was left waiting
	Appends      Promise = "append"    // an append was lost, repeated, torn or moved
	NoLeak       Promise = "leak"
	NoCrash      Promise = "crash"
	Undecided    Promise = "undecided" // the checker could not tell
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

// branch is one branch's part of an episode.
type branch struct {
	name      string
	cells     int // that the episode uses
	parent    *branch
	ops       []h.Op // in order of call
	inherited h.Values
	received  map[*branch]state // what it was when it last landed in each target
}

// Episode returns what is wrong with one episode.
func Episode(e *h.Episode) (violations []Violation) {
	for _, what := range e.Lost {
		violations = append(violations, Violation{Durable, e.Area + ": " + what})
	}
	if i := slices.IndexFunc(e.Ops, func(op h.Op) bool { return op.Wrong }); i >= 0 {
		violations = append(violations, Violation{Answer, e.Ops[i].String()})
	}
	if i := slices.IndexFunc(e.Ops, func(op h.Op) bool { return op.Hung }); i >= 0 {
		violations = append(violations, Violation{NoHang, e.Ops[i].String()})
	}
	branches := split(e)
	for _, name := range slices.Sorted(maps.Keys(branches)) {
		b := branches[name]
		steps, v := b.steps(branches)
		v = cmp.Or(v, b.access(), ledger(b.ops), b.provenance(steps))
		if v == nil {
			v = b.order(steps)
		}
		if v != nil {
			violations = append(violations, Violation{v.Promise, fmt.Sprintf("%s, branch %s: %s", e.Area, name, v.Detail)})
		}
	}
	return violations
}

func split(e *h.Episode) map[string]*branch {
	branches := map[string]*branch{}
	named := func(name string) *branch {
		if branches[name] == nil {
			branches[name] = &branch{name: name, cells: e.Stores() * h.Keys, inherited: h.Values{}, received: map[*branch]state{}}
		}
		return branches[name]
	}
	for _, op := range slices.SortedStableFunc(slices.Values(e.Ops), func(a, b h.Op) int { return cmp.Compare(a.Call, b.Call) }) {
		b := named(op.Branch)
		b.ops = append(b.ops, op)
		if op.Kind == h.Fork {
			named(op.Other).parent = b
		}
	}
	for _, b := range branches {
		for _, op := range b.ops {
			if b.parent == nil || op.Kind == h.Write || op.Kind == h.Swap || op.Kind == h.Merge {
				break
			}
			note(b.inherited, op)
		}
	}
	return branches
}

// note adds to known the contents that a read returned, where it has none yet.
func note(known h.Values, op h.Op) {
	for c, v := range op.Values {
		if _, have := known[c]; !have && op.Kind == h.Read && op.Outcome == h.Done && v != h.Present {
			known[c] = v
		}
	}
}

func stateOf(values h.Values) (s state) {
	for c, v := range values {
		s[c] = v
	}
	return s
}

// steps returns the operations that tell of the branch's state, or may have changed it.
func (b *branch) steps(branches map[string]*branch) (steps []step, _ *Violation) {
	for _, op := range b.ops {
		s := step{Op: op}
		switch {
		case op.Kind == h.Discard, op.Outcome == h.Failed, op.Outcome == h.Unknown && (op.Kind == h.Read || op.Kind == h.Fork):
			continue
		case op.Kind == h.Append, op.Kind == h.Tail:
			continue
		case op.Kind == h.Merge && op.Base != nil:
			s.bring(maps.Clone(op.Values), stateOf(op.Base))
		case op.Kind == h.Fork:
			s.Values = branches[op.Other].inherited
		case op.Kind == h.Merge:
			if source := branches[op.Other]; source == nil || !source.changes(b, &s) {
				return nil, &Violation{Undecided, fmt.Sprint("the source was not read in full before ", op)}
			}
		}
		steps = append(steps, s)
	}
	return steps, nil
}

// changes fills in what a merge of b brings to the target.
func (b *branch) changes(target *branch, merge *step) bool {
	ours := h.Values{}
	for _, op := range slices.Backward(b.ops) {
		if op.Return < merge.Call {
			note(ours, op)
		}
	}
	first := b
	for first != nil && first.parent != target {
		first = first.parent
	}
	if first == nil || len(ours) < b.cells || len(first.inherited) < b.cells {
		return false
	}
	base, again := b.received[target]
	if !again {
		base = stateOf(first.inherited)
	}
	if merge.Outcome == h.Done {
		b.received[target] = stateOf(ours)
	}
	merge.bring(ours, base)
	return true
}

// bring makes the step a merge of what differs from a base.
func (s *step) bring(ours h.Values, base state) {
	maps.DeleteFunc(ours, func(c h.Cell, v h.Value) bool { return v == base[c] })
	s.Values, s.base = ours, base
}

// access checks that the branch is there until it is discarded, and no longer.
// A mount may go on showing what it has cached.
func (b *branch) access() *Violation {
	var discard *h.Op
	if i := slices.IndexFunc(b.ops, func(op h.Op) bool { return op.Kind == h.Discard }); i >= 0 {
		discard = &b.ops[i]
	}
	for _, op := range b.ops {
		switch {
		case op.Gone && (discard == nil || op.Return < discard.Call):
			return &Violation{Access, fmt.Sprint("gone, though nobody had discarded it: ", op)}
		case discard == nil || discard.Outcome != h.Done || op.Kind == h.Discard || op.Kind == h.Read && op.Door == h.Mount:
		case op.Call > discard.Return && (op.Outcome == h.Done || op.Outcome == h.Refused):
			return &Violation{Access, fmt.Sprintf("answered after its discard:\n  %v\n  %v", discard, op)}
		}
	}
	return nil
}

// provenance checks that the branch shows only what it inherited, wrote or had
// merged into it: nothing of a sibling's, a refused merge's or a failed write's.
func (b *branch) provenance(steps []step) *Violation {
	own := map[h.Value]bool{h.Absent: true, h.Present: true}
	for _, v := range b.inherited { // the parent answers for these
		own[v] = v != h.Garbled
	}
	for _, s := range steps {
		for _, v := range s.Values {
			own[v] = own[v] || s.changes() && v != h.Garbled
		}
	}
	for _, s := range steps {
		for c, v := range s.Values {
			if !own[v] && (s.Kind == h.Read || s.Kind == h.Fork) {
				return &Violation{Isolation, fmt.Sprintf("%v holds %d, which was never put there: %v", c, v, s.Op)}
			}
		}
	}
	return nil
}

// order checks that the branch is linearizable. If it is not, the promise named
// is the one without which it would be.
func (b *branch) order(steps []step) *Violation {
	initial := stateOf(b.inherited)
	misfit, err := search(initial, steps)
	switch {
	case err != nil:
		return &Violation{Undecided, err.Error()}
	case misfit == nil:
		return nil
	}
	fits := func(steps []step) bool { misfit, err := search(initial, steps); return misfit == nil && err == nil }
	blind := slices.Clone(steps)
	for i := range blind {
		blind[i].blind = true
	}
	unforked := slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return s.Kind == h.Fork })
	promise := Linearizable
	switch {
	case fits(unforked):
		promise = ExactFork
	case fits(blind):
		promise = NoLostUpdate
	case fits(piecemeal(blind)):
		promise = WholeMerge
	}
	return &Violation{promise, explain(misfit, steps)}
}

// piecemeal makes each merge a separate write of each cell.
func piecemeal(steps []step) (pieces []step) {
	for _, s := range steps {
		if s.Kind != h.Merge {
			pieces = append(pieces, s)
			continue
		}
		for c, v := range s.Values {
			piece := s
			piece.Values = h.Values{c: v}
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// explain lists the last changes to the cells of the step that fits nowhere.
func explain(misfit *step, steps []step) string {
	var lines []string
	for _, s := range steps {
		shared := func(c h.Cell) bool { _, ok := misfit.Values[c]; return ok }
		if s.changes() && s.Call < misfit.Return && slices.ContainsFunc(slices.Collect(maps.Keys(s.Values)), shared) {
			lines = append(lines, s.String())
		}
	}
	return fmt.Sprintf("no order explains\n  %v\nafter\n  %s", misfit.Op, strings.Join(lines[max(0, len(lines)-10):], "\n  "))
}
