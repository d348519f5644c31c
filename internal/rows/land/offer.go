package land

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// offer is what a plan's source brings to the database. It is read before the target is locked.
type offer struct {
	*Lander
	plan        *branch.Merge
	target      lineage.Layers
	base, ours  *schema.Catalog
	unexcluded  *schema.Catalog // ours, before exclusions took anything out of it
	agreed      *schema.Catalog // the latest that both sides have
	agreement   *agreement      // which has more about that
	left, since *schema.Catalog // at the plan's Left, and its Since if it has one
	written     []*schema.Table
	refilled    []*schema.View  // see findRefilled
	set         []uint32        // the sequences that the source has set, by OID
	excluded    map[uint32]bool // tables, by serial
	omitted     []branch.Part   // by exclusions
	choices     map[string]branch.Side
}

func (ld *Lander) readOffer(ctx context.Context, plan *branch.Merge) (_ *offer, err error) {
	of := &offer{Lander: ld, plan: plan, target: lineage.Of(plan.Target, nil), choices: map[string]branch.Side{}, excluded: map[uint32]bool{}}
	for _, choice := range plan.Options.Choices {
		of.choices[choice.Conflict] = choice.Take
	}
	if err := of.readCatalogs(ctx); err != nil {
		return nil, err
	}
	if err := of.checkGreatest(); err != nil {
		return nil, err
	}
	of.unexcluded = of.ours
	if err := of.exclude(ctx); err != nil {
		return nil, err
	}
	if plan.Undo != nil {
		err = of.checkRevertible(ctx)
	} else {
		of.set, err = ld.setSequences(ctx, lineage.FromCuts(plan.Layers))
	}
	if err != nil {
		return nil, err
	}
	if err := of.omit(ctx, of.unexcluded); err != nil {
		return nil, err
	}
	return of, of.findRefilled(ctx)
}

// readCatalogs reads the schema at each of the plan's instants.
func (of *offer) readCatalogs(ctx context.Context) (err error) {
	known := map[lineage.Layer]*schema.Catalog{} // the instants are mostly the same few
	read := func(layers lineage.Layers) *schema.Catalog {
		if err == nil && known[layers[0]] == nil {
			known[layers[0]], err = of.CatalogAt(ctx, layers)
		}
		return known[layers[0]]
	}
	plan := of.plan
	of.ours, of.base, of.left = read(lineage.Of(plan.Source, plan.Layers[0])), read(lineage.At(plan.Base)), read(lineage.At(plan.Left))
	if plan.Since != nil {
		of.since = read(lineage.At(*plan.Since))
	}
	if err == nil {
		of.agreement, err = of.readAgreement(ctx, plan, of.ours, of.base)
	}
	if err == nil {
		of.agreed = of.agreement.Catalog
	}
	return err
}

// descends reports whether the agreed schema is one that the source has had, and the target an ancestor. All three then store things alike.
func (of *offer) descends() bool {
	at := of.agreement.at[branch.AnyPart][0]
	inherited := lineage.Of(of.plan.Source, of.plan.Layers[0]).Of(at.Branch).Cut
	return of.plan.Undo != nil || of.plan.Upward() && of.agreed.Generation != joinedGeneration && inherited != nil && inherited.Covers(at.Cut)
}

func (of *offer) altering() bool {
	return of.ours.Generation != of.agreed.Generation || of.refilled != nil
}

// isEmpty reports whether there is nothing to write or check, so that no transaction is needed.
func (of *offer) isEmpty() bool {
	ledgers := of.plan.Undo != nil && of.plan.Undo.Rows.Ledgers != nil
	return len(of.written) == 0 && !of.drawsApart() && !of.altering() && of.regrants() == nil && !of.rightsUnknown() && !ledgers
}
