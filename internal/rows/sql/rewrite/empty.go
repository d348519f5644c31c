package rewrite

import (
	"slices"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
)

// TRUNCATE deletes a small table's rows one by one, which keeps the branch's schema, and so its plans, as they are.
// A large table is given new side tables instead. That is a change of the schema, so only the client's own statement can
// make it, and only if no trigger has to run on both sides of it.

var onTruncate = lazy.Compile(`\bTRUNCATE\b`)

// replaceable returns the tables of a TRUNCATE that are to be emptied in that way.
func (t *Translation) replaceable(relations []Relation) (tables []*schema.Table) {
	if t.Site != analysis.Client {
		return nil
	}
	t.ties.session = true // tables grow
	for _, relation := range relations {
		for _, part := range relation.Table.Parts() {
			if slices.ContainsFunc(part.Triggers, func(g schema.Trigger) bool { return onTruncate.MatchString(g.Definition) }) {
				return nil
			}
		}
		if table := relation.Table; relation.Partition == nil && ddl.MayEmpty(t.Catalog, table) && !slices.Contains(tables, table) && t.branch.rewriter.isLarge(t.Context, table.ID) {
			tables = append(tables, table)
		}
	}
	if t.session.Describing || t.branch.view.ReadOnly {
		return nil
	}
	return tables
}

// emptied returns the call that moves the branch to a schema in which they are empty.
func (t *Translation) emptied(tables []*schema.Table) string {
	if t.doubt != confirmed {
		panic(errUnsure)
	}
	b := t.branch
	b.altering, t.result.Retryable = true, true
	change := must(b.rewriter.store.Empty(t.Context, ddl.Request{Branch: b.view.Branch, Payer: b.payer(), Catalog: t.Catalog, Own: b.generation}, tables))
	call, _ := t.takeSteps(t.beginningSteps(change), change)
	return call
}
