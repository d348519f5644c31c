package land

import (
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
)

// tablePasts is what the past of a table's rows, as one branch.Part, says. It decides which of a ledger's entries land,
// and whether one side may drop or rewrite a table. A row with a key has a past of its own: see verdicts.go.
type tablePasts struct {
	settled  branch.Stretches // a version that was first written in these is not offered
	passed   branch.Stretches // as in branch.Parts
	reopened branch.Stretches // as in branch.Merge
	owed     lineage.Writes   // likewise
	Seen     lineage.Writes   // by the source
	missed   branch.Stretches // what its merges have left out or given back
	declined branch.Stretches // what it has, and the target has left out
	withheld branch.Stretches // that, and what Since leaves out
	mainTook branch.Stretches // the entries that arrive as main's
	mainHad  branch.Stretches // and those that main had before
	Astray   lineage.Writes   // those of mainTook that main may never have held
}

func newTablePasts(plan *branch.Merge, serial uint32, keyed bool) tablePasts {
	part := branch.RowsOf(serial)
	ours, theirs := plan.Ours.Of(part), plan.Theirs.Of(part)
	seen := ours.Without(plan.Doubted)
	p := tablePasts{
		settled: theirs, Seen: lineage.Writes(seen), missed: plan.Involved.Without(seen),
		passed: plan.Passed, reopened: plan.Reopened, owed: lineage.Writes(plan.Owed),
		mainTook: plan.MainTook.Of(part), mainHad: plan.MainHad.Of(part),
		declined: ours.Without(theirs).Shared(plan.Offered), withheld: ours.Without(theirs).Without(plan.Brings(part)),
	}
	if !keyed {
		p.settled = theirs.Union(plan.Offered, plan.Omitted.Of(part))
		p.Astray = lineage.Writes(p.mainTook.Without(plan.MainTook.Of(branch.EntriesOf(serial))))
	}
	return p
}

// offerBeyond makes the landing offer what some layers hold beyond some writes, in place of the plan's offers.
func (l *landing) offerBeyond(layers lineage.Layers, had branch.Stretches) {
	l.Ours.Layers, l.Received, l.settled, l.mainTook, l.passed, l.reopened = layers, lineage.Writes(had).Floors(), had, nil, nil, nil
}

// Settled are the writes that the landing does not bring.
func (l *landing) Settled() lineage.Writes {
	if len(l.Ours.Key) == 0 {
		return lineage.Writes(l.settled)
	}
	return lineage.Writes(l.settled.Union(l.Received.Stretches(), l.passed))
}

// Offers is SQL for whether it brings a branch's version v.
func (l *landing) Offers() string {
	if len(l.Ours.Key) == 0 {
		return "NOT " + l.HasEntry(lineage.Writes(l.settled.Union(l.mainTook)))
	}
	return fmt.Sprintf("NOT %s AND NOT %s AND NOT %s", l.Received.Has("v.tine_branch", "v.tine_from"), l.Passed().Has("v.tine_branch", "v.tine_from"), l.Settled().HasOrigin("v"))
}

// Reopened returns those of Settled that it lists all the same, if a merge has written their keys. Their pasts then decide.
func (l *landing) Reopened() lineage.Writes {
	if len(l.reopened) == 0 || len(l.Ours.Key) == 0 { // a ledger's entries go by their origins alone
		return nil
	}
	return lineage.Writes(l.reopened.Shared(branch.Stretches(l.Settled())))
}

// Owed is as the field.
func (p tablePasts) Owed() lineage.Writes { return p.owed }

// RecordsOffset is lineage.Records.
func (tablePasts) RecordsOffset() int64 { return lineage.Records }

// Passed is as the field.
func (p tablePasts) Passed() lineage.Writes { return lineage.Writes(p.passed) }

// Withheld is as the field.
func (p tablePasts) Withheld() lineage.Writes { return lineage.Writes(p.withheld) }

// Missed is as the field.
func (p tablePasts) Missed() lineage.Writes { return lineage.Writes(p.missed) }

// Saw is SQL for whether the source has seen the version of the table that has a stamp and an origin.
func (p tablePasts) Saw(id, xid, originID, originXid string) string {
	return fmt.Sprintf("(%s OR %s AND NOT %s)", p.Seen.Has(originID, originXid), p.Seen.Has(id, xid), p.Missed().Has(originID, originXid))
}

// floor returns a cut of main of which the source has seen every row. Main may have taken a third branch's write that the source
// has left out, and no refresh offers that again. Then only what both sides inherit is certain.
func (l *landing) floor() lineage.Layer {
	floor := l.Seen.Floors().Of(branch.Main)
	if !l.MissesOthers() {
		return floor
	}
	for _, inherited := range []lineage.Layer{l.Source.Layers.Main(), l.Theirs.Layers.Main()} {
		if inherited.Cut != nil && floor.Cut.Covers(inherited.Cut) {
			floor = inherited
		}
	}
	return floor
}

// MissesOthers reports whether the source has left out writes that main would hold under their origins.
func (l *landing) MissesOthers() bool {
	return len(l.Theirs.Key) > 0 && l.Theirs.Layers != nil && len(l.missed) > len(l.missed.Of(branch.Main))
}
