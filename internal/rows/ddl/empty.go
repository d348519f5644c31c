package ddl

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/schema"
)

// MayEmpty reports whether Empty can take a table. The rows of one to which an extension's table refers cannot be removed at all.
func MayEmpty(c *schema.Catalog, t *schema.Table) bool {
	for _, child := range c.Views {
		for _, key := range child.References {
			if key.Table == t.OID {
				return false
			}
		}
	}
	return !t.RowSecurity && !t.HasRules && !t.Inherited && len(t.Inherits) == 0
}

// Empty gives some of the request's tables new side tables, with no rows. It is a rebuild that copies nothing, and merges as one.
func (p *Planner) Empty(ctx context.Context, r Request, tables []*schema.Table) (*Change, error) {
	next := *r.Catalog
	next.Tables = slices.Clone(next.Tables)
	err := pgx.BeginTxFunc(ctx, p.Admin, Making, func(tx pgx.Tx) error {
		e := &evolution{Request: r, tx: tx}
		for _, table := range tables {
			empty := *table
			empty.Columns = slices.Clone(table.Columns)
			if err := e.replaceSideTable(ctx, &empty); err != nil {
				return err
			}
			empty.Emptied = empty.ID
			next.Tables[slices.Index(next.Tables, table)] = &empty
		}
		return r.register(ctx, tx, &next)
	})
	return &Change{Catalog: &next, Steps: []Step{entering(r.Branch, r.Own, &next)}}, err
}
