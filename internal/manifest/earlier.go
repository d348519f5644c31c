package manifest

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/branch"
)

// Receipts of format 5 listed their gaps: the writes that a merge had left out. Earlier ones did not say even that.

// gap is some of a branch's writes, after From if that is set, and what was left out of them.
type gap struct {
	From *branch.Cut `cbor:"1,keyasint,omitempty"`
	To   *branch.Cut `cbor:"2,keyasint"`
	Of   omission    `cbor:"3,keyasint"`
	Owed bool        `cbor:"9,keyasint,omitempty"` // they were to be offered again
}

func (g gap) stretches() branch.Stretches {
	return branch.Through(g.To).Without(branch.Through(g.From))
}

type omission struct {
	All    bool               `cbor:"1,keyasint,omitempty"`
	Tables []uint32           `cbor:"2,keyasint,omitempty"` // their rows
	Names  []branch.Exclusion `cbor:"3,keyasint,omitempty"` // files and objects
	Pieces []struct {
		Key string `cbor:"1,keyasint"` // which starts with a serial
	} `cbor:"4,keyasint,omitempty"`
	Over        []*branch.Cut `cbor:"24,keyasint,omitempty"` // set if the writes hide others, which were to be offered again
	Chosen      []uint32      `cbor:"30,keyasint,omitempty"` // tables without a key that met a choice or a trigger
	Definitions []uint32      `cbor:"25,keyasint,omitempty"`
}

// parts returns those that were left out, each with some writes.
func (o *omission) parts(writes branch.Stretches) map[branch.Part]branch.Stretches {
	parts := map[branch.Part]branch.Stretches{}
	for _, serial := range o.Tables {
		parts[branch.RowsOf(serial)] = writes
	}
	for _, serial := range o.Chosen {
		parts[branch.EntriesOf(serial)] = writes
	}
	for _, serial := range o.Definitions {
		parts[branch.DefinitionOf(serial)] = writes
	}
	for _, piece := range o.Pieces {
		first, _, _ := strings.Cut(piece.Key, " ")
		if serial, err := strconv.ParseUint(first, 10, 32); err == nil {
			parts[branch.DefinitionOf(uint32(serial))] = writes
		}
	}
	return parts
}

func (o *omission) lost() bool { return o.All || len(o.Tables)+len(o.Names)+len(o.Pieces) > 0 }

// upgraded returns a report whose omission has become its Gains. The log may still hold decisions of earlier releases.
func (r Report) upgraded() Report {
	if r.Omitted != nil {
		r.Gains, r.LeftOut, r.Omitted = r.Omitted.parts(nil), r.Omitted.lost(), nil
	}
	return r
}

// loadReceipt links one that was stored, once its gaps have been taken out of its pasts.
func (s *State) loadReceipt(r receipt) {
	if r.Chosen != nil {
		r.Gaps = append(r.Gaps, *r.Chosen)
	}
	for _, g := range r.Gaps {
		had, floor, lacks := r.pasts(), r.floor(), branch.Pasts{Own: g.Of.parts(g.stretches())}
		if g.Of.All {
			lacks.Any = g.stretches()
		}
		if again := g.Owed || g.Of.Over != nil; again && g.From.Compare(floor) < 0 {
			floor = g.From
		} else if !again && g.Of.lost() {
			r.Declined = r.Declined.Union(g.stretches())
		}
		r.set(floor, branch.Derive(func(part branch.Part) branch.Stretches { return had.Of(part).Without(lacks.Of(part)) }, had, lacks))
	}
	if r.Took != nil {
		r.Gained = &branch.Pasts{Any: r.Took.stretches()}
	}
	r.Gaps, r.Chosen, r.Took = nil, nil, nil
	s.linkReceipt(r)
}

// gained returns Gained. Where an earlier release did not record where its merge began, that is all which the target does not inherit.
func (r *receipt) gained(inherited branch.Knowledge) branch.Pasts {
	if r.Gained != nil {
		return *r.Gained
	}
	return branch.Pasts{Any: branch.Through(r.Cut).Without(branch.Through(inherited[r.Cut.Branch]))}
}

// doubted returns the cut up to which anything may have been left out unrecorded, or nil.
func (r *receipt) doubted() *branch.Cut {
	if r.Sure {
		return nil
	}
	return cmp.Or(r.Doubted, r.Cut)
}

// inheritDoubts gives a new receipt those of the target's earlier one, and of what the source's passes on.
func (r *receipt) inheritDoubts(earlier, passed *receipt) {
	r.Doubted, r.Recorded = earlier.doubted(), earlier.Recorded && passed.Recorded
	if passed.doubted().Compare(earlier.floor()) > 0 {
		r.Doubted = passed.doubted()
	}
	r.Sure = r.Doubted == nil
}

// findDoubts sets a plan's Unrecorded, Doubted and Unsure. What the target can have no more of is in no doubt.
func (s *State) findDoubts(plan *branch.Merge) {
	source, target := sourceCuts(plan), now(plan.Target).Cuts()
	own, targets := knowledgeOf(source), knowledgeOf(target[1:])
	var inherited []*branch.Cut // by both
	for _, cut := range source {
		if cut.Branch == plan.Target.Branch || targets.Covers(cut) {
			inherited = append(inherited, cut)
		} else if targets[cut.Branch] != nil {
			inherited = append(inherited, targets[cut.Branch])
		}
	}
	for _, id := range branchesOf(plan.Theirs.Any.Union(plan.Offered)) {
		ours, theirs, both := s.receipts.standing(source, id), s.receipts.standing(target, id), s.receipts.standing(inherited, id)
		shared := ours.Cut.Compare(both.Cut) > 0 && (id == plan.Target.Branch || theirs.Cut.Compare(both.Cut) > 0)
		plan.Unrecorded = plan.Unrecorded || shared && (!ours.Recorded || !theirs.Recorded)
		doubted := branch.Through(ours.doubted()).Without(branch.Through(later(both.Cut, own[id])))
		plan.Doubted = append(plan.Doubted, doubted...)
		plan.Unsure = plan.Unsure || doubted != nil && (id == plan.Target.Branch || targets[id] != nil)
	}
	// A third branch's cut that one side has handed to the other since is alike in both.
	plan.Doubted = slices.DeleteFunc(plan.Doubted, func(doubted branch.Span[*branch.Cut]) bool {
		return !plan.Unsure && doubted.Through.Compare(s.receipts.standing(target, doubted.Branch).doubted()) == 0
	})
}
