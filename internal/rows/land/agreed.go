package land

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// agreement is the schema from which a merge joins the two sides'. Each definition in it has the base that its own past gives.
type agreement struct {
	*schema.Catalog
	doubts ddl.Doubts
	// at has the instant whose rows come nearest to a definition, for branch.AnyPart and some others.
	at map[branch.Part]lineage.Layers
	// carried are the definitions that the source has changed on top of a change which the target left out. That lands with them.
	carried []branch.Part
	brought map[uint32]bool            // the serials of their objects
	shared  map[uint32]*schema.Catalog // what both sides have of each of doubts.Apart, if either may hold more than its past says
}

// rowsAt is at, for a table.
func (a *agreement) rowsAt(table *schema.Table) lineage.Layers {
	if at, ok := a.at[branch.DefinitionOf(table.Serial())]; ok {
		return at
	}
	return a.at[branch.AnyPart]
}

// definitionBases are the schemas that a branch.SchemaBases describes.
type definitionBases struct {
	offered, shared common
	changed         []uint32 // the serials of the objects in which the source differs from offered
}

func (b *definitionBases) areOneAndExact() bool {
	return b.offered.is(b.shared) && !b.offered.inexact && !b.shared.inexact && len(b.offered.contested)+len(b.shared.contested) == 0
}

// readBases reads a plan's Schemas. Where nothing is known of one, base stands in, which is the schema at the plan's Base.
func (ld *Lander) readBases(ctx context.Context, plan *branch.Merge, ours, base *schema.Catalog) (_ map[branch.Part]*definitionBases, err error) {
	reader := &commonReader{ld, map[*branch.Common]common{}}
	read := func(described *branch.Common) (c common) {
		if err == nil {
			c, err = reader.read(ctx, cmp.Or(described, &branch.Common{At: &plan.Agreed[0]}))
		}
		if c.Catalog == nil {
			c.Catalog, c.at = base, lineage.At(plan.Base)
		}
		return c
	}
	if len(plan.Schemas) == 0 {
		only := read(nil)
		return map[branch.Part]*definitionBases{branch.AnyPart: {offered: only, shared: only}}, err
	}
	all := map[branch.Part]*definitionBases{}
	for part, described := range plan.Schemas {
		bases := &definitionBases{offered: read(described.Offered), shared: read(described.Shared)}
		all[part] = bases
		if err == nil && described.Offered != described.Shared && !bases.offered.is(common{Catalog: ours}) {
			for _, piece := range ddl.Differences(bases.offered.Catalog, ours) {
				bases.changed = append(bases.changed, piece.Serial())
			}
		}
	}
	return all, err
}

func (ld *Lander) readAgreement(ctx context.Context, plan *branch.Merge, ours, base *schema.Catalog) (*agreement, error) {
	all, err := ld.readBases(ctx, plan, ours, base)
	if err != nil {
		return nil, err
	}
	rest := all[branch.AnyPart].offered
	a := &agreement{Catalog: rest.Catalog, at: map[branch.Part]lineage.Layers{branch.AnyPart: rest.at}}
	a.doubts = ddl.Doubts{Unsure: plan.Unsure, Unfit: rest.inexact, Contested: slices.Clone(rest.contested)}
	if len(all) > 1 || all[branch.AnyPart].changed != nil {
		a.assemble(plan, all, ours)
	}
	if a.doubts.Unfit || a.doubts.Apart != nil {
		err = ld.restoreUndone(ctx, plan, a, ours)
	}
	return a, err
}

// assemble gives each definition its own base.
func (a *agreement) assemble(plan *branch.Merge, all map[branch.Part]*definitionBases, ours *schema.Catalog) {
	var catalogs []*schema.Catalog
	a.shared, a.brought = map[uint32]*schema.Catalog{}, map[uint32]bool{}
	for _, part := range slices.Sorted(maps.Keys(all)) {
		catalogs = append(catalogs, all[part].offered.Catalog, all[part].shared.Catalog)
	}
	parts, picked := ddl.Definitions(append(catalogs, ours)...), map[uint32]*schema.Catalog{}
	for serial, part := range parts {
		bases := cmp.Or(all[part], all[branch.AnyPart])
		base, carried := bases.offered, slices.ContainsFunc(bases.changed, func(changed uint32) bool { return parts[changed] == part })
		if carried {
			base, a.carried, a.brought[serial] = bases.shared, append(a.carried, part), true
		}
		picked[serial] = base.Catalog
		if !carried && all[part] == nil {
			continue
		}
		a.at[part], a.doubts.Apart = base.at, append(a.doubts.Apart, serial)
		if !bases.areOneAndExact() || !plan.KeepsUp(part) {
			a.shared[serial] = bases.shared.Catalog
		}
		if base.inexact {
			a.doubts.Inexact = append(a.doubts.Inexact, serial)
		}
		// What is contested in the other definitions' base says nothing of this one's.
		isOwn := func(key string) bool { return ddl.Piece{Key: key}.Serial() == serial }
		a.doubts.Contested = slices.DeleteFunc(a.doubts.Contested, isOwn)
		for _, key := range base.contested {
			if isOwn(key) {
				a.doubts.Contested = append(a.doubts.Contested, key)
			}
		}
	}
	if assembled, changed := ddl.Assemble(catalogs, func(serial uint32) *schema.Catalog { return picked[serial] }); changed {
		a.Catalog, assembled.Generation = assembled, joinedGeneration
	}
}

// restoreUndone adds what the target has, and the source has had and undone, where the agreement may lack it. Without that, the undoing
// would pass for no change. With it, it is a conflict.
func (ld *Lander) restoreUndone(ctx context.Context, plan *branch.Merge, a *agreement, ours *schema.Catalog) error {
	target, err := ld.CatalogAt(ctx, lineage.Of(plan.Target, nil))
	if err != nil {
		return err
	}
	changed, unshared := ddl.Differences(a.Catalog, ours), map[*schema.Catalog][]ddl.Piece{}
	for _, shared := range a.shared {
		if _, known := unshared[shared]; !known {
			unshared[shared] = ddl.Differences(shared, target)
		}
	}
	pieces := slices.DeleteFunc(ddl.Differences(a.Catalog, target), func(p ddl.Piece) bool {
		exact := !a.doubts.Unfit && !slices.ContainsFunc(unshared[a.shared[p.Serial()]], p.EndsAs)
		return exact || p.After == "" || slices.ContainsFunc(changed, func(own ddl.Piece) bool { return own.Key == p.Key })
	})
	if len(pieces) == 0 {
		return nil
	}
	history, err := ld.sourcesPast(ctx, plan, a.doubts.Unfit)
	if err != nil {
		return err
	}
	var undone []ddl.Piece
	for _, read := range history {
		past, err := read()
		if err != nil {
			return err
		}
		had := ddl.Differences(ours, past)
		for _, p := range pieces {
			if slices.ContainsFunc(had, p.EndsAs) && !slices.Contains(undone, p) {
				undone, a.doubts.Contested = append(undone, p), append(a.doubts.Contested, p.Key)
			}
		}
	}
	if undone != nil {
		a.Catalog = ddl.Graft(a.Catalog, target, undone)
		a.Generation = joinedGeneration
	}
	return nil
}

// sourcesPast returns a way to read each schema that the source's branches have had, and perhaps each that it has received as part of the base.
// Main keeps no list of its own, so only the second kind shows what main has had.
func (ld *Lander) sourcesPast(ctx context.Context, plan *branch.Merge, received bool) (history []func() (*schema.Catalog, error), err error) {
	branches, snapshots := lineage.Of(plan.Source, plan.Layers[0]).Branches().Arrays()
	generations, err := ask.All[string](ctx, ld.Pool, `SELECT generation FROM unnest($1::int8[], $2::text[]::pg_snapshot[]) l (branch, snapshot)
		JOIN tine.schemas USING (branch) WHERE pg_visible_in_snapshot(from_xid, snapshot)`, branches, snapshots)
	for _, generation := range generations {
		history = append(history, func() (*schema.Catalog, error) { return ld.CatalogOf(ctx, generation) })
	}
	for _, at := range plan.Schemas[branch.AnyPart].Offered.Instants() {
		if received && plan.Known.Covers(at.Cut) {
			history = append(history, func() (*schema.Catalog, error) { return ld.CatalogAt(ctx, lineage.At(at)) })
		}
	}
	return history, err
}
