package land

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// exclude takes the source's changes to the tables that the plan names out of the merge: to their rows, definitions and rights.
// A name stands for every table that has it, or had it, on either side.
func (of *offer) exclude(ctx context.Context) error {
	offered, known := of.ours, slices.Concat(of.ours.Tables, of.agreed.Tables)
	for _, x := range of.plan.Options.Exclude {
		if x.Store != branch.Rows && x.Store != branch.Schema {
			continue
		}
		target, err := of.CatalogAt(ctx, of.target)
		if err != nil {
			return err
		}
		found := false
		for _, table := range slices.Concat(known, target.Tables) {
			if table.Is(x.Name) && schema.Counterpart(known, table) != nil {
				of.excluded[table.Serial()], found = true, true
			}
		}
		if !found {
			return errNoTableToLeaveOut(x.Name)
		}
	}
	if len(of.excluded) == 0 || !of.altering() {
		return nil
	}
	if err := of.checkEntangled(); err != nil {
		return err
	}
	ours := *offered
	ours.Tables, ours.Sequences = nil, nil
	for _, from := range []*schema.Catalog{offered, of.agreed} {
		for _, table := range from.Tables {
			if of.excluded[table.Serial()] == (from == of.agreed) {
				ours.Tables = append(ours.Tables, table)
			}
		}
		for _, sequence := range from.Sequences {
			if of.excludesSequence(from, sequence) == (from == of.agreed) && schema.Counterpart(ours.Sequences, sequence) == nil {
				ours.Sequences = append(ours.Sequences, sequence)
			}
		}
	}
	ours.Grants = slices.DeleteFunc(slices.Clone(offered.Grants), func(g schema.Grant) bool { return of.excludesGrant(offered, g) })
	agreed := slices.DeleteFunc(slices.Clone(of.agreed.Grants), func(g schema.Grant) bool { return !of.excludesGrant(of.agreed, g) })
	ours.Grants = append(agreed, ours.Grants...)
	of.ours = &ours
	return nil
}

func (of *offer) excludesGrant(c *schema.Catalog, g schema.Grant) bool {
	sequence := schema.Counterpart(c.Sequences, &schema.Sequence{Object: schema.Object{OID: g.Serial}})
	return of.excluded[g.Serial] || sequence != nil && of.excludesSequence(c, sequence)
}

func (of *offer) excludesSequence(c *schema.Catalog, sequence *schema.Sequence) bool {
	return sequence.OwnerTable != nil && slices.ContainsFunc(c.Tables, func(t *schema.Table) bool {
		return t.Name == *sequence.OwnerTable && of.excluded[t.Serial()]
	})
}

// checkEntangled refuses to leave out one of two tables if a name or a partition has passed from one to the other.
func (of *offer) checkEntangled() error {
	relations := func(t *schema.Table) (all []any) {
		for _, p := range t.Partitions {
			all = append(all, p.OID, p.Name)
		}
		return append(all, t.Serial(), t.Name)
	}
	held := map[any]*schema.Table{}
	for _, table := range of.agreed.Tables {
		for _, relation := range relations(table) {
			held[relation] = table
		}
	}
	for _, table := range of.ours.Tables {
		for _, relation := range relations(table) {
			if was := held[relation]; was != nil && of.excluded[was.Serial()] != of.excluded[table.Serial()] {
				return branch.ErrInvalid.Withf("the source has moved a partition or a name from %s to %s; leave out both, or neither", was.Display(), table.Display())
			}
		}
	}
	return nil
}

// omit notes the parts that exclusions leave out, and takes the excluded tables from those that are written.
func (of *offer) omit(ctx context.Context, offered *schema.Catalog) error {
	written, err := of.Lander.written(ctx, of.plan, offered)
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(offered.Tables, of.agreed.Tables) {
		if !of.excluded[table.Serial()] {
			continue
		}
		ours, agreed := schema.Counterpart(offered.Tables, table), schema.Counterpart(of.agreed.Tables, table)
		if ours == nil || agreed == nil || ours.Family != agreed.Family || slices.Contains(written, ours) {
			of.omitted = append(of.omitted, branch.RowsOf(table.Serial()))
		}
		if of.altering() { // even if it is as it was, since a change and its undoing must not count as seen
			of.omitted = append(of.omitted, branch.DefinitionOf(table.Serial()))
		}
	}
	of.written = slices.DeleteFunc(written, func(t *schema.Table) bool { return of.excluded[t.Serial()] })
	return of.omitPositions(ctx)
}

// omitPositions leaves out the setting of a sequence by an ancestor that is left out, unless rows may land that drew from it.
func (of *offer) omitPositions(ctx context.Context) error {
	if of.plan.Since == nil || len(of.set) == 0 {
		return nil
	}
	rest := *of.plan
	rest.Layers = slices.DeleteFunc(slices.Clone(rest.Layers), func(cut *branch.Cut) bool { return cut != of.plan.Layers[0] && rest.Received.Covers(cut) })
	set, err := of.setSequences(ctx, lineage.FromCuts(rest.Layers))
	if err != nil {
		return err
	}
	undrawn, err := of.undrawn(ctx, rest.Layers)
	if err != nil {
		return err
	}
	written, err := of.Lander.written(ctx, &rest, of.ours)
	for _, sequence := range of.ours.Sequences {
		used := !slices.Contains(undrawn, sequence.OID)
		if sequence.OwnerTable != nil {
			used = slices.ContainsFunc(written, func(t *schema.Table) bool { return t.Name == *sequence.OwnerTable })
		}
		if !used && !slices.Contains(set, sequence.OID) {
			of.set = slices.DeleteFunc(of.set, func(oid uint32) bool { return oid == sequence.OID })
		}
	}
	return err
}

// undrawn returns the sequences that the source has set, and of which each of some cuts says that its branch has not used them.
func (of *offer) undrawn(ctx context.Context, cuts []*branch.Cut) ([]uint32, error) {
	var markers []uint64
	for _, cut := range cuts {
		markers = append(markers, cut.Rows.Marker)
	}
	return ask.All[uint32](ctx, of.Pool, `
		SELECT s FROM unnest($1::oid[]) s WHERE cardinality($2::int8[]) = (
			SELECT count(*) FROM tine.draws d WHERE marker = ANY ($2)
			AND NOT tine.all_readings(d) ?| (ARRAY['0', s::text] || ARRAY(SELECT real::text FROM tine.positions WHERE sequence = s)))`, of.set, markers)
}

// hasDeclined reports whether the target has left out writes to a table's rows that the source has.
func (of *offer) hasDeclined(table *schema.Table) bool {
	return newTablePasts(of.plan, table.Serial(), true).declined != nil
}

// hasSingledOut is hasDeclined for the writes whose other parts the target has. Work that it has given back may have no rows in the table.
func (of *offer) hasSingledOut(table *schema.Table) bool {
	return of.plan.Undo == nil && newTablePasts(of.plan, table.Serial(), true).declined.Shared(of.plan.Theirs.Any) != nil
}

// checkDeclined reports the tables that land whole, and would bring along rows that an earlier merge left out.
func (ck *checker) checkDeclined(ctx context.Context) (err error) {
	for _, ours := range ck.ours.Tables {
		if _, whole := ck.whole[ours.Serial()]; !whole {
			continue
		}
		theirs := schema.Counterpart(ck.found.Tables, ours)
		if theirs == nil || !ck.hasDeclined(ours) {
			continue
		}
		brings := ours.Private || ck.hasSingledOut(ours)
		if !brings {
			if brings, err = ck.mayHaveGivenBack(ctx, theirs); err != nil {
				return err
			}
		}
		if brings {
			ck.tableConflict(ours, "the source has rewritten this table, and an earlier merge left changes to it out", "", branch.Ours)
		}
	}
	return nil
}

// mayHaveGivenBack reports whether the work that the target has declined may have rows in one of its ledgers. Those and their giving back
// cancel, and so count as no write. They keep their origins, but not in a copy of the table.
func (tx *transaction) mayHaveGivenBack(ctx context.Context, theirs *schema.Table) (bool, error) {
	if len(theirs.Key) > 0 || tx.plan.Undo != nil || tx.target.IsMainNow() {
		return false, nil
	} else if theirs.Private {
		return true, nil
	}
	declined := lineage.Writes(newTablePasts(tx.plan, theirs.Serial(), false).declined)
	return ask.One[bool](ctx, tx.conn, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s v WHERE %s AND %s)", theirs.Versions(), tx.target.Holds("v"), declined.HasOrigin("v")))
}
