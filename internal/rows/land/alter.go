package land

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// readCatalogs reads the schema at each of the plan's instants. Of two that are
// agreed, it takes the second if only that has changed the schema since they parted.
func (st *staging) readCatalogs(ctx context.Context) (err error) {
	known := map[lineage.Layer]*schema.Catalog{} // the instants are mostly the same few
	read := func(layers lineage.Layers) *schema.Catalog {
		if err == nil && known[layers[0]] == nil {
			known[layers[0]], err = st.CatalogAt(ctx, layers)
		}
		return known[layers[0]]
	}
	plan := st.plan
	st.agreedAt = lineage.At(plan.Agreed[0])
	if len(plan.Agreed) > 1 {
		second := lineage.At(plan.Agreed[1])
		if first, parted := read(st.agreedAt), read(parting(st.agreedAt, second)); err == nil && first.Generation == parted.Generation {
			st.agreedAt = second
		}
	}
	st.ours, st.agreed = read(lineage.Of(plan.Source, plan.Layers[0])), read(st.agreedAt)
	st.base, st.left = read(lineage.At(plan.Base)), read(lineage.At(plan.Left))
	if plan.Since != nil {
		st.since = read(lineage.At(*plan.Since))
	}
	st.tangled = plan.Tangled
	if err != nil || !st.tangled || st.target.IsMainNow() || plan.Since != nil || !st.altering() {
		return err
	}
	return st.agreeOnMain(ctx)
}

// agreeOnMain takes for the agreed schema the latest of main's that both sides have, as when each has been
// refreshed. That is exact if what else they share, and one of the sides, adds nothing to main's schema.
func (st *staging) agreeOnMain(ctx context.Context) (err error) {
	ours, theirs := lineage.Layers{{Branch: branch.Main, Cut: st.plan.Known[branch.Main]}}, lineage.Layers{{Branch: branch.Main, Cut: st.plan.Received[branch.Main]}}
	plain := func(layers, main lineage.Layers) bool {
		own, ownErr := st.CatalogAt(ctx, layers)
		mains, mainErr := st.CatalogAt(ctx, main)
		err = cmp.Or(err, ownErr, mainErr)
		return err == nil && len(ddl.Diff(mains, own)) == 0
	}
	for _, agreed := range st.plan.Agreed {
		if layers := lineage.At(agreed); !plain(layers, lineage.Layers{layers.Main()}) && !plain(layers, parting(ours, theirs)) {
			return err
		}
	}
	if !plain(lineage.Of(st.plan.Source, st.plan.Layers[0]), ours) && !plain(st.target, theirs) {
		return err
	}
	st.agreedAt, st.tangled = parting(ours, theirs), false
	st.agreed, err = st.CatalogAt(ctx, st.agreedAt)
	return err
}

// parting returns the latest instant that is in both lineages.
func parting(a, b lineage.Layers) lineage.Layers {
	for b.Of(a[0].Branch).Cut == nil {
		a = a[1:]
	}
	if other := b.Of(a[0].Branch); a[0].Cut.Covers(other.Cut) {
		return append(lineage.Layers{other}, a[1:]...)
	}
	return a
}

// descends reports whether the agreed schema is one that the source has had, and the target an ancestor. All three then store things alike.
func (st *staging) descends() bool {
	inherited := lineage.Of(st.plan.Source, st.plan.Layers[0]).Of(st.agreedAt[0].Branch).Cut
	return st.plan.Undo != nil || st.plan.Upward() && inherited != nil && inherited.Covers(st.agreedAt[0].Cut)
}

func (st *staging) altering() bool { return st.ours.Generation != st.agreed.Generation }

// exclude takes the source's changes to a table out of the merge: to its rows, and to its definition.
func (st *staging) exclude(name string) error {
	known := slices.Concat(st.ours.Tables, st.agreed.Tables)
	i := slices.IndexFunc(known, func(t *schema.Table) bool { return t.Is(name) })
	if i < 0 {
		return branch.ErrInvalid.Withf("cannot leave out %q: the branch has no such table", name)
	}
	table, ours := known[i], *st.ours
	st.excluded[table.Serial()] = true
	ours.Tables = slices.DeleteFunc(slices.Clone(ours.Tables), func(t *schema.Table) bool { return t == table })
	ours.Sequences = slices.DeleteFunc(slices.Clone(ours.Sequences), func(s *schema.Sequence) bool { return s.OwnerTable != nil && *s.OwnerTable == table.Name })
	if was := schema.Counterpart(st.agreed.Tables, table); was != nil {
		ours.Tables = append(ours.Tables, was)
		for _, sequence := range st.agreed.Sequences {
			if sequence.OwnerTable != nil && *sequence.OwnerTable == was.Name {
				ours.Sequences = append(ours.Sequences, sequence)
			}
		}
	}
	st.ours = &ours
	return nil
}

// alter changes the target's schema around the landing of the rows.
func (st *staging) alter(ctx context.Context, land func() error) error {
	m := &ddl.Merge{Base: st.agreed, Ours: st.ours, Theirs: st.found, Choices: st.choices, ToBranch: !st.target.IsMainNow()}
	if err := st.checkApart(); err != nil {
		return err
	}
	if st.plan.Undo != nil {
		var err error
		if m.Ours, err = st.restoring(ctx); err != nil {
			return err
		}
	}
	if !st.descends() {
		m.Restate()
	}
	merged := m.Run(st.found)
	st.Schema, st.Conflicts = len(m.Changes), m.Conflicts
	if m.ToBranch && len(st.Conflicts) == 0 && st.plan.Undo == nil {
		if err := st.fitStorage(ctx, merged); err != nil {
			return err
		}
	}
	for _, table := range merged.Tables {
		if theirs := schema.Counterpart(st.found.Tables, table); table.Private && st.plan.Undo == nil && (theirs == nil || !theirs.Continues(table)) {
			st.whole[table.Serial()] = table.Family
		}
	}
	if !m.ToBranch {
		if err := st.vetCode(ctx, merged); err != nil {
			return err
		}
	}
	if !m.ToBranch && st.plan.ID != 0 && len(st.Conflicts) == 0 {
		if err := st.copyDropped(ctx, merged); err != nil || len(st.Conflicts) > 0 {
			return err
		}
		if err := st.lockAltered(ctx, m.Changes); err != nil {
			return err
		}
		if err := st.noteSequences(ctx, merged); err != nil {
			return err
		}
	}
	if err := st.checkRewrites(ctx); err != nil {
		return err
	}
	if err := st.checkLosses(ctx, merged); err != nil {
		return err
	}
	if m.ToBranch && len(st.Conflicts) == 0 {
		return st.alterBranch(ctx, m, merged, land)
	}
	if err := st.vacate(ctx, merged); err != nil {
		return err
	}
	// Main's tables are altered only for a merge that may well succeed.
	if err := st.preview(ctx); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	st.Changes = 0
	if st.plan.ID != 0 {
		return st.report(branch.Schema, st.alterMain(ctx, m, merged, land))
	}
	return st.rehearse(ctx, func() error {
		if err := st.lockAltered(ctx, m.Changes); err != nil {
			return err
		}
		return st.report(branch.Schema, st.alterMain(ctx, m, merged, land))
	})
}

// preview reports the keys that both sides changed, and counts ours, while the target has its old schema.
func (st *staging) preview(ctx context.Context) error {
	if err := st.pair(ctx); err != nil {
		return err
	}
	for _, l := range st.landings {
		l.uncast = true
	}
	if err := st.checkKeys(ctx); err != nil {
		return err
	}
	for _, table := range st.written {
		count, err := ask.One[int](ctx, st.conn, "SELECT count(*) FROM ("+render("ours", newLanding(st.plan, table, nil, lineage.Table{Table: table}))+") ours")
		st.Changes += count
		if err != nil {
			return err
		}
	}
	return st.describeConflicts(ctx)
}
