package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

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
	st.ours = &ours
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

// omit notes the parts that exclusions leave out, and takes the excluded tables from those that are written.
func (st *staging) omit(ctx context.Context, offered *schema.Catalog) error {
	written, err := st.Lander.written(ctx, st.plan, offered)
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(offered.Tables, st.agreed.Tables) {
		if !st.excluded[table.Serial()] {
			continue
		}
		ours, agreed := schema.Counterpart(offered.Tables, table), schema.Counterpart(st.agreed.Tables, table)
		if ours == nil || agreed == nil || ours.Family != agreed.Family || slices.Contains(written, ours) {
			st.omitted = append(st.omitted, branch.RowsOf(table.Serial()))
		}
		if st.altering() { // even if it is as it was, since a change and its undoing must not count as seen
			st.omitted = append(st.omitted, branch.DefinitionOf(table.Serial()))
		}
	}
	st.written = slices.DeleteFunc(written, func(t *schema.Table) bool { return st.excluded[t.Serial()] })
	return st.omitPositions(ctx)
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

// hasDeclined reports whether the target has left out writes to a table's rows that the source has.
func (st *staging) hasDeclined(table *schema.Table) bool {
	return newTablePasts(st.plan, table.Serial(), true).declined != nil
}

// checkDeclined reports the tables that land whole, and would bring along rows that an earlier merge left out.
func (st *staging) checkDeclined() {
	for _, ours := range st.ours.Tables {
		_, whole := st.whole[ours.Serial()]
		if whole && ours.Private && schema.Counterpart(st.found.Tables, ours) != nil && st.hasDeclined(ours) {
			st.tableConflict(ours, "the source has rewritten this table, and an earlier merge left changes to it out", "", branch.Ours)
		}
	}
}
