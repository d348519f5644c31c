package land

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Diff lists at most limit each of the rows and parts of the schema that the
// plan's source changed since the plan's base, and counts them all.
func (ld *Lander) Diff(ctx context.Context, plan *branch.Merge, limit int) ([]branch.Change, map[branch.Store]int, error) {
	counts := map[branch.Store]int{branch.Rows: 0}
	changes, err := ld.diff(ctx, plan, limit, counts)
	return changes, counts, err
}

func (ld *Lander) diff(ctx context.Context, plan *branch.Merge, limit int, counts map[branch.Store]int) (changes []branch.Change, err error) {
	ours, err := ld.CatalogAt(ctx, lineage.Of(plan.Source, plan.Layers[0]))
	if err != nil {
		return nil, err
	}
	base, err := ld.CatalogAt(ctx, lineage.At(plan.Base))
	if err != nil {
		return nil, err
	}
	if altered := ddl.Diff(base, ours); len(altered) > 0 {
		counts[branch.Schema] = len(altered)
		defer func() { changes = slices.Concat(altered[:min(len(altered), limit)], changes) }()
	}
	tables := ours.Tables
	if !plan.Comparing {
		if tables, err = ld.written(ctx, plan, ours); err != nil {
			return nil, err
		}
	}
	for _, table := range tables {
		earlier := schema.Counterpart(base.Tables, table)
		var query string
		if plan.Comparing {
			query = render("difference", compare(plan, table, earlier))
		} else {
			query = render("diff", newLanding(plan, table, earlier, lineage.Table{Table: table}))
		}
		var (
			key           string
			before, after []byte
			count         int
		)
		result, _ := ld.Pool.Query(ctx, query, max(limit-len(changes), 1))
		_, err := pgx.ForEachRow(result, []any{&key, &before, &after, &count}, func() error {
			change := branch.Change{Store: branch.Rows, Op: branch.Modified, Table: table.Display(), Key: key, Before: orNull(before), After: orNull(after)}
			if before == nil {
				change.Op = branch.Added
			} else if after == nil {
				change.Op = branch.Deleted
			}
			if len(changes) < limit {
				changes = append(changes, change)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		counts[branch.Rows] += count
	}
	return changes, nil
}

// comparison is the argument of the template "difference".
type comparison struct {
	Sides         []stretch // the source's, and the base's if that has the table
	Keyed, Ledger bool      // only the keys, or the entries, that the sides do not share can differ
}

func compare(plan *branch.Merge, ours, base *schema.Table) comparison {
	side := func(table *schema.Table, own, other lineage.Layers) stretch {
		return stretch{Rows: lineage.Table{Table: table, Layers: own}, Floor: other.Main(), Other: other}
	}
	source, other := lineage.FromCuts(plan.Layers), lineage.At(plan.Base)
	c := comparison{Sides: []stretch{side(ours, source, other)}}
	if base != nil {
		c.Sides = append(c.Sides, side(base, other, source))
		c.Ledger = len(ours.Key) == 0 && ours.ID == base.ID
		c.Keyed = len(ours.Key) > 0 && (ours.ID == base.ID || !ours.Private && !base.Private && ours.Family == base.Family)
	}
	return c
}

// Identity returns the columns by which one side's rows are paired with the other's.
func (comparison) Identity(side stretch) []*schema.Column {
	if len(side.Rows.Key) == 0 {
		return lineage.Columns(side.Rows.Table)
	}
	return side.Rows.KeyColumns()
}

func orNull(document []byte) []byte {
	if document == nil {
		return []byte("null")
	}
	return document
}
