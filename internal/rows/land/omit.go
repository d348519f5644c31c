package land

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// What a merge leaves out goes into its receipts, as gaps. This file finds that, and heeds the gaps of earlier merges.

// exclude takes the source's changes to the tables that the plan names out of the merge: to their rows, and to their definitions.
// A name stands for every table that has it, or had it, on either side.
func (st *staging) exclude(ctx context.Context) error {
	offered, known := st.ours, slices.Concat(st.ours.Tables, st.agreed.Tables)
	for _, x := range st.plan.Options.Exclude {
		if x.Store != branch.Rows && x.Store != branch.Schema {
			continue
		}
		target, err := st.CatalogAt(ctx, st.target)
		if err != nil {
			return err
		}
		found := false
		for _, table := range slices.Concat(known, target.Tables) {
			if table.Is(x.Name) && schema.Counterpart(known, table) != nil {
				st.excluded[table.Serial()], found = true, true
			}
		}
		if !found {
			return branch.ErrInvalid.Withf("cannot leave out %q: the branch has no such table", x.Name)
		}
	}
	if len(st.excluded) == 0 || !st.altering() {
		return nil
	}
	if err := st.checkEntangled(); err != nil {
		return err
	}
	ours := *offered
	ours.Tables, ours.Sequences = nil, nil
	for _, from := range []*schema.Catalog{offered, st.agreed} {
		for _, table := range from.Tables {
			if st.excluded[table.Serial()] == (from == st.agreed) {
				ours.Tables = append(ours.Tables, table)
			}
		}
		for _, sequence := range from.Sequences {
			if st.excludesSequence(from, sequence) == (from == st.agreed) && schema.Counterpart(ours.Sequences, sequence) == nil {
				ours.Sequences = append(ours.Sequences, sequence)
			}
		}
	}
	unseen := st.doubts.Unseen
	st.ours, st.omitted.Pieces = &ours, slices.DeleteFunc(ddl.Omissions(&ours, offered), func(p branch.Piece) bool {
		return slices.Contains(unseen, branch.Piece{Key: p.Key, Offered: p.Kept, Kept: p.Offered}) // the source only lacks a change
	})
	return nil
}

func (st *staging) excludesSequence(c *schema.Catalog, sequence *schema.Sequence) bool {
	return sequence.OwnerTable != nil && slices.ContainsFunc(c.Tables, func(t *schema.Table) bool {
		return t.Name == *sequence.OwnerTable && st.excluded[t.Serial()]
	})
}

// checkEntangled refuses to leave out one of two tables if a name or a partition has passed from one to the other.
func (st *staging) checkEntangled() error {
	relations := func(t *schema.Table) (all []any) {
		for _, p := range t.Partitions {
			all = append(all, p.OID, p.Name)
		}
		return append(all, t.Serial(), t.Name)
	}
	held := map[any]*schema.Table{}
	for _, table := range st.agreed.Tables {
		for _, relation := range relations(table) {
			held[relation] = table
		}
	}
	for _, table := range st.ours.Tables {
		for _, relation := range relations(table) {
			if was := held[relation]; was != nil && st.excluded[was.Serial()] != st.excluded[table.Serial()] {
				return branch.ErrInvalid.Withf("the source has moved a partition or a name from %s to %s; leave out both, or neither", was.Display(), table.Display())
			}
		}
	}
	return nil
}

// omit records the changes to the schema that Since or a revert leaves out, and takes the excluded tables from those that are written.
func (st *staging) omit(ctx context.Context, offered *schema.Catalog) error {
	written, err := st.Lander.written(ctx, st.plan, offered)
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(offered.Tables, st.agreed.Tables) {
		ours, agreed := schema.Counterpart(offered.Tables, table), schema.Counterpart(st.agreed.Tables, table)
		untouched := ours != nil && agreed != nil && ours.Family == agreed.Family && !slices.Contains(written, ours)
		if st.excluded[table.Serial()] && !untouched && !st.omitted.HasTable(table.Serial()) {
			st.omitted.Tables = append(st.omitted.Tables, table.Serial())
		}
		if st.excluded[table.Serial()] && st.altering() && st.plan.Undo == nil && !slices.Contains(st.omitted.Definitions, table.Serial()) {
			st.omitted.Definitions = append(st.omitted.Definitions, table.Serial())
		}
	}
	st.written = slices.DeleteFunc(written, func(t *schema.Table) bool { return st.excluded[t.Serial()] })
	if err := st.omitPositions(ctx); err != nil {
		return err
	}
	if err := st.findFilled(ctx, offered); err != nil {
		return err
	}
	switch {
	case st.plan.Undo != nil && st.altering():
		st.omitted.Pieces = ddl.Omissions(st.ours, st.agreed)
	case st.plan.HadCommon != nil:
		had, err := st.readCommon(ctx, st.plan.HadCommon)
		if err == nil && had.Catalog != nil {
			st.omitted.Pieces = append(st.omitted.Pieces, ddl.Omissions(had.Catalog, st.agreed)...)
		}
		return err
	}
	return nil
}

// omitPositions leaves out the setting of a sequence by an ancestor that is left out, unless rows may land that drew from it.
func (st *staging) omitPositions(ctx context.Context) error {
	if st.plan.Since == nil || len(st.set) == 0 {
		return nil
	}
	rest := *st.plan
	rest.Layers = slices.DeleteFunc(slices.Clone(rest.Layers), func(cut *branch.Cut) bool { return cut != st.plan.Layers[0] && rest.Received.Covers(cut) })
	set, err := st.setSequences(ctx, lineage.FromCuts(rest.Layers))
	if err != nil {
		return err
	}
	undrawn, err := st.undrawn(ctx, rest.Layers)
	if err != nil {
		return err
	}
	written, err := st.Lander.written(ctx, &rest, st.ours)
	for _, sequence := range st.ours.Sequences {
		used := !slices.Contains(undrawn, sequence.OID)
		if sequence.OwnerTable != nil {
			used = slices.ContainsFunc(written, func(t *schema.Table) bool { return t.Name == *sequence.OwnerTable })
		}
		if !used && !slices.Contains(set, sequence.OID) {
			st.set = slices.DeleteFunc(st.set, func(oid uint32) bool { return oid == sequence.OID })
		}
	}
	return err
}

// undrawn returns the sequences that the source has set, and of which each of some cuts says that its branch has not used them.
func (st *staging) undrawn(ctx context.Context, cuts []*branch.Cut) ([]uint32, error) {
	var markers []uint64
	for _, cut := range cuts {
		markers = append(markers, cut.Rows.Marker)
	}
	return ask.All[uint32](ctx, st.Pool, `
		SELECT s FROM unnest($1::oid[]) s WHERE cardinality($2::int8[]) = (
			SELECT count(*) FROM tine.draws d WHERE marker = ANY ($2)
			AND NOT tine.all_readings(d) ?| (ARRAY['0', s::text] || ARRAY(SELECT real::text FROM tine.positions WHERE sequence = s)))`, st.set, markers)
}

// omissions returns all that a merge which has been staged leaves out, with what its choices do.
func (st *staging) omissions() branch.Omission {
	all := branch.Omission{Tables: slices.Clone(st.omitted.Tables), Pieces: slices.Concat(st.omitted.Pieces, st.unplaced), Filled: st.omitted.Filled, Definitions: st.omitted.Definitions}
	for _, table := range st.written {
		i := slices.IndexFunc(st.landings, func(l *landing) bool { return l.Ours.Serial() == table.Serial() })
		switch {
		case i < 0 && len(st.choices) > 0 && !st.idle[table.Serial()], i >= 0 && st.landings[i].Declined:
			all.Tables = append(all.Tables, table.Serial())
		case i >= 0:
			if keys := slices.Concat(st.landings[i].joins.partial, st.landings[i].keptOut()); keys != nil {
				all.Tables, all.Partial = append(all.Tables, table.Serial()), append(all.Partial, st.landings[i].nameKeys(keys)...)
			}
		}
	}
	all.Mixed, all.Overwritten = st.omitted.Mixed, st.overwritten()
	for _, l := range st.landings {
		if len(l.Theirs.Key) == 0 && (len(l.Skipped)+len(l.overruled)+len(l.fired) > 0 || l.Theirs.HasRules) {
			all.Chosen = append(all.Chosen, l.Ours.Serial())
		}
	}
	return all
}

// overwritten returns the rows with a key at which a revert takes ours, or nil.
func (st *staging) overwritten() *branch.Omission {
	var rows branch.Omission
	for _, l := range st.landings {
		if st.plan.Undo != nil && len(l.Theirs.Key) > 0 && len(l.overruled) > 0 {
			rows.Tables, rows.Partial = append(rows.Tables, l.Ours.Serial()), append(rows.Partial, l.nameKeys(l.overruled)...)
		}
	}
	if rows.Empty() {
		return nil
	}
	return &rows
}

// unseenOfTargets returns the source's gaps in branches of which the target has anything. No other can be in the base.
func (st *staging) unseenOfTargets() branch.Gaps {
	return slices.DeleteFunc(slices.Clone(st.plan.Unseen), func(gap branch.Gap) bool {
		id := gap.To.Branch
		return id != st.plan.Target.Branch && !st.plan.Target.DescendsFrom(id) && st.plan.Received[id] == nil
	})
}

// hasSeenMore reports whether the target may have seen writes to a table that the source has not.
func (st *staging) hasSeenMore(serial uint32) bool {
	return slices.ContainsFunc(st.unseenOfTargets().InTable(serial), func(gap branch.Gap) bool {
		return maySee(st.plan.Received, st.plan.Declined, gap)
	})
}

// maySee reports whether a side, which has some knowledge and gaps in it, may have seen writes that lie in a gap of the other's.
func maySee(known branch.Knowledge, own branch.Gaps, gap branch.Gap) bool {
	part, some := gap, true
	if cut := known[gap.To.Branch]; cut != nil {
		part, some = gap.Within(branch.Gap{To: cut})
	}
	return some && !own.Hide(part) && !slices.ContainsFunc(own, func(g branch.Gap) bool { return reflect.DeepEqual(g, gap) })
}

// hasMoreValues reports whether the target may have had a change to a table's values, of a kind that no row's history shows, which the source has left out.
func (st *staging) hasMoreValues(theirs *schema.Table) bool {
	declined := st.plan.Declined.Pieces()
	return slices.ContainsFunc(st.doubts.Unseen, func(p branch.Piece) bool {
		return ddl.OfValues(p, theirs) && !slices.Contains(declined, p) && schema.Counterpart(st.agreed.Tables, theirs) != nil
	})
}

// sourceSaw reports whether the source may have seen writes that lie in a gap of the target's.
func (st *staging) sourceSaw(gap branch.Gap) bool {
	if !gap.Of.All {
		return maySee(st.plan.Known, nil, gap)
	}
	return maySee(st.plan.Known, st.plan.Unseen, gap)
}

// bringsAlong reports whether a table that lands whole may hold writes that lie in a gap of the target's, and are not to land now.
func (st *staging) bringsAlong(gap branch.Gap) bool {
	had := gap
	if cut := st.plan.Known[gap.To.Branch]; cut != nil {
		had, _ = gap.Within(branch.Gap{To: cut})
	}
	return st.sourceSaw(gap) && (!gap.Postponed() || !st.plan.Reopened.Hide(had))
}

// checkGaps reports the tables that would bring along, or lose, what an earlier merge left out.
func (st *staging) checkGaps(ctx context.Context, merged *schema.Catalog) error {
	for _, ours := range st.ours.Tables {
		_, whole := st.whole[ours.Serial()]
		unseen, declined := st.plan.Unseen.InTable(ours.Serial()), st.plan.Declined.InTable(ours.Serial())
		theirs := schema.Counterpart(st.found.Tables, ours)
		switch {
		case whole && theirs != nil && ours.Private && slices.ContainsFunc(declined, st.bringsAlong):
			st.tableConflict(ours, "the source has rewritten this table, and an earlier merge left changes to it out", "", branch.Ours)
		case whole && theirs != nil && theirs.Private && st.hasSeenMore(ours.Serial()):
			st.tableConflict(ours, "the target has rewritten this table, and an earlier merge left that out", fmt.Sprint(theirs.Family), branch.Ours)
		case whole && theirs != nil && st.plan.Undo == nil && st.hasMoreValues(theirs):
			st.tableConflict(ours, "the target has changed this table's columns or rewritten it, and an earlier merge left that out", fmt.Sprint(theirs.Family), branch.Ours)
		case (unseen != nil || declined != nil) && schema.Counterpart(merged.Tables, ours) == nil && schema.Counterpart(st.agreed.Tables, ours) == nil && len(st.Conflicts) == 0:
			wrote, err := st.sourceWrote(ctx, ours)
			if err != nil {
				return err
			} else if wrote {
				st.tableConflict(ours, "the target does not have this table, so the rows written to it cannot land", "", branch.Theirs)
			}
		}
	}
	return nil
}

// Saw is SQL for whether the source has seen the version of the landing's table that has a stamp and an origin.
func (l *landing) Saw(id, xid, originID, originXid string) string {
	if !l.Gapped() {
		return fmt.Sprintf("(%s OR %s)", l.Known.Has(id, xid), l.Known.Has(originID, originXid))
	}
	return fmt.Sprintf("(CASE WHEN %s THEN NOT (%s) ELSE %s AND NOT (%s) END)",
		l.Known.Has(originID, originXid), l.inGap(originID, originXid), l.Known.Has(id, xid), l.inGap(id, xid))
}

// SawOrigin is the same for a version that is only known by its origin.
func (l *landing) SawOrigin(id, xid string) string {
	return fmt.Sprintf("(%s AND NOT (%s))", l.Known.Has(id, xid), l.inGap(id, xid))
}

func (l *landing) inGap(id, xid string) string {
	test := inAny(l.unseen, id, xid)
	for _, gap := range l.unseen {
		for _, made := range gap.Of.Made {
			if made.Xid != 0 {
				test += fmt.Sprintf(" OR coalesce(%s = %d AND %s = '%d'::xid8, false)", id, made.Branch, xid, made.Xid)
			}
		}
	}
	return test
}

// inAny is SQL for whether what a branch wrote in transaction xid lies in one of some gaps.
func inAny(gaps branch.Gaps, id, xid string) string {
	tests := []string{"false"}
	for _, gap := range gaps {
		var before lineage.Layers
		if gap.From != nil {
			before = lineage.FromCuts([]*branch.Cut{gap.From})
		}
		tests = append(tests, lineage.FromCuts([]*branch.Cut{gap.To}).Has(id, xid)+" AND NOT "+before.Has(id, xid))
	}
	return strings.Join(tests, " OR ")
}

// Gapped reports whether the source has left out writes to the landing's table.
func (l *landing) Gapped() bool { return l.unseen != nil }

// Seen returns the layers of which the source has seen every write to the landing's table.
func (l *landing) Seen() lineage.Layers {
	seen := slices.Clone(l.Known)
	for _, gap := range l.unseen {
		i := slices.IndexFunc(seen, func(layer lineage.Layer) bool { return layer.Branch == gap.To.Branch })
		switch {
		case i < 0:
		case gap.From == nil:
			seen = slices.Delete(seen, i, i+1)
		case seen[i].Cut.Covers(gap.From):
			seen[i].Cut = gap.From
		}
	}
	return seen
}

// floor returns a cut of main of which the source has seen every row. Main may have taken a third branch's write that the source
// has left out, and no refresh offers that again. So with such a gap, only what both sides inherit is certain.
func (l *landing) floor() lineage.Layer {
	floor := l.Seen().Of(branch.Main)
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
	return len(l.Theirs.Key) > 0 && l.Theirs.Layers != nil &&
		slices.ContainsFunc(l.unseen, func(gap branch.Gap) bool { return gap.To.Branch != branch.Main || gap.Of.Made != nil })
}

// BaseStretches returns what the source may not have seen of each base of a join.
func (l *landing) BaseStretches() (all []stretch) {
	for _, base := range l.joins.bases {
		all = append(all, stretch{Rows: base, Of: l.Theirs.Table, Floor: l.floor()})
	}
	return all
}
