package land

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A merge between any two branches can meet main's writes on either side: those between the cut
// of main that one side inherits and the latest that the other knows. They have no versions, so
// main's history stands in. It has them, since a fork or a receipt holds each of the two cuts.

// stretch is what a lineage holds of a table beyond another's, and the argument of some templates.
type stretch struct {
	Rows  lineage.Table
	Of    *schema.Table // the generation whose keys are looked up
	Floor lineage.Layer // the cut of main that the other has
	Other lineage.Layers
}

// HasMain reports whether main can have written to the table in the stretch.
func (s stretch) HasMain() bool {
	main := s.Rows.Layers.Main()
	return !s.Rows.Private && main.Branch == branch.Main && !s.Floor.Cut.Covers(main.Cut)
}

// beginning is a cut of main that holds nothing.
var beginning = lineage.Layer{Branch: branch.Main, Cut: &branch.Cut{Rows: branch.RowCut{Snapshot: branch.Snapshot{Xmin: 1, Xmax: 1}}}}

// Unreceived are the layers of ours that may have something to land. The versions of the others are never listed.
func (l *landing) Unreceived() lineage.Layers {
	return l.Ours.Layers.Beyond(slices.DeleteFunc(slices.Clone(l.Received), func(r lineage.Layer) bool { return len(l.reopened.Of(r.Branch)) > 0 }))
}

// OnMain is main's part of ours.
func (l *landing) OnMain() stretch {
	s := stretch{Rows: lineage.Table{Table: l.Ours.Table, Layers: lineage.Layers{l.Ours.Layers.Main()}}, Of: l.Ours.Table, Floor: l.Received.Of(branch.Main)}
	if l.Copies {
		s.Floor = beginning
	}
	return s
}

// Vouches is true of a stamp of main's whose origin the target will know. A copy also brings writes that the target
// has inherited from main. It has no receipt for their origins, so those stay main's own.
func (l *landing) Vouches(stamp string) string {
	known := l.Known.Has(stamp+".tine_origin_branch", stamp+".tine_origin_from")
	if !l.Copies || len(l.Theirs.Layers.Branches()) == 0 {
		return known
	}
	return known + " AND NOT " + l.Theirs.Layers.Main().Sees(stamp+".tine_from")
}

// Unknown is the part of the target, a branch, that the source does not know.
func (l *landing) Unknown() stretch {
	return stretch{Rows: l.Theirs, Of: l.Theirs.Table, Floor: l.floor()}
}

// Cancels reports whether main may bring a ledger's entries back to the target.
func (l *landing) Cancels() bool {
	return l.mainTook != nil && len(l.Theirs.Key) == 0 && l.Theirs.Layers != nil
}

// copyWhole makes the landing bring every row that the source shows.
func (l *landing) copyWhole(plan *branch.Merge) {
	l.Copies = true
	l.offerBeyond(lineage.Of(plan.Source, plan.Layers[0]), nil)
}

// written returns the tables of catalog in which the plan's source may have something to land.
func (ld *Lander) written(ctx context.Context, plan *branch.Merge, catalog *schema.Catalog) ([]*schema.Table, error) {
	ids := make([]int64, len(catalog.Tables))
	for i, table := range catalog.Tables {
		ids[i] = table.ID
	}
	var err error
	if branches, _ := lineage.FromCuts(plan.Layers).Branches().Arrays(); plan.Undo != nil || branches == nil {
		ids = nil
	} else if ids, err = ask.All[int64](ctx, ld.Pool, `SELECT tine.written($1, $2)`, ids, branches); err != nil {
		return nil, err
	}
	var batch pgx.Batch
	for _, table := range catalog.Tables {
		var query string
		switch {
		case plan.Undo == nil && !plan.BringsMain():
			continue
		case plan.Undo != nil:
			query = "SELECT " + render("undone writes", newLanding(plan, table, nil, lineage.Table{Table: table}))
		case len(table.Key) == 0: // it may have cancellations
			ids = append(ids, table.ID)
		default:
			if main := newLanding(plan, table, nil, lineage.Table{Table: table}).OnMain(); main.HasMain() {
				query = render("main's keys", main)
			}
		}
		if query != "" {
			batch.Queue("SELECT EXISTS (" + query + ")").QueryRow(func(row pgx.Row) error {
				var found bool
				err := row.Scan(&found)
				if found {
					ids = append(ids, table.ID)
				}
				return err
			})
		}
	}
	if batch.Len() > 0 {
		err = ld.Pool.Run(ctx, &batch)
	}
	return slices.DeleteFunc(slices.Clone(catalog.Tables), func(t *schema.Table) bool { return !slices.Contains(ids, t.ID) }), err
}

// checkSides reports the rows of ledgers for which only a merge with something left out, or one that brings main's writes, can be refused.
func (ck *checker) checkSides(ctx context.Context) error {
	for _, l := range ck.landings {
		if l.whole || len(l.Theirs.Key) > 0 || l.Undo != nil {
			continue
		}
		var rules []rule
		if unreturned, err := ck.hasUnreturned(ctx, l); err != nil {
			return err
		} else if unreturned {
			rules = append(rules, rule{query: render("unreturned in doubt", l), detail: "main took this change from the target, and does not hold it now"})
		}
		if l.missed != nil {
			rules = append(rules, rule{query: render("undoes what is missed", l), detail: "the source has reverted the merge that brought it the opposite change"})
		}
		if l.withheld != nil {
			rules = append(rules, rule{query: render("undoes what is withheld", l), detail: "a merge has left out the opposite change"})
		}
		if l.Smuggled() != nil {
			rules = append(rules, rule{query: render("arrives by way of main", l), detail: "the merge leaves this change out, and main's writes would bring it"})
		}
		if l.Unwanted() != nil && !l.Ours.Private {
			rules = append(rules, rule{query: render("came with what is unwanted", l),
				detail: "this change may have landed on main with work that the target has left out or given back, and main's writes would bring it"})
		}
		for _, r := range rules {
			r.kind, r.landing = branch.BothChanged, l
			earlier := len(l.overruled)
			if _, err := ck.enforce(ctx, r); err != nil {
				return err
			}
			if err := ck.checkRepeated(ctx, r, l.overruled[earlier:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRewrites reports the tables that the source has rewritten, and so lands whole, although the plan leaves some of their rows out.
func (ck *checker) checkRewrites(ctx context.Context) error {
	if ck.since == nil {
		return nil
	}
	for _, earlier := range ck.since.Tables {
		if _, whole := ck.whole[earlier.Serial()]; !whole {
			continue
		}
		if all, err := ck.omissions(ctx, earlier); err != nil {
			return err
		} else if slices.ContainsFunc(all, func(o omission) bool { return o.since }) {
			ck.tableConflict(earlier, "the source has rewritten this table, with changes in it that the merge leaves out", "", branch.Ours)
		}
	}
	return nil
}

// carried returns the source's ancestors whose rows or schema changes the merge brings. After a rebase it adds all who first wrote those rows.
func (of *offer) carried(ctx context.Context) (ids []branch.ID, err error) {
	ancestors := lineage.FromCuts(of.plan.Layers[1:]).Beyond(lineage.Known(of.plan.Unsearched()))
	if len(ancestors) == 0 && !of.plan.Rebased {
		return nil, nil
	}
	for _, table := range of.written {
		l := newLanding(of.plan, table, nil, lineage.Table{Table: table})
		query := render("writers", l)
		if of.plan.Rebased {
			query += " UNION SELECT id FROM (" + render("last writes", l) + ") origins (id, xid)"
		}
		if l.OnMain().HasMain() {
			query += " UNION SELECT 1 WHERE EXISTS (" + render("news of main", l) + ")"
		}
		writers, err := ask.All[branch.ID](ctx, of.Pool, query)
		if err != nil {
			return nil, err
		}
		ids = append(ids, writers...)
	}
	later, whole := of.agreed, lineage.Of(of.plan.Source, of.plan.Layers[0])
	for i := len(ancestors); i > 0 && of.altering(); i-- {
		earlier := later
		if later, err = of.CatalogAt(ctx, whole[i:]); err != nil {
			return nil, err
		} else if later.Generation != earlier.Generation {
			ids = append(ids, whole[i].Branch)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id branch.ID) bool { return id == of.plan.Source.Branch }), nil
}
