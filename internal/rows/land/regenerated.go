package land

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// The revert of a DROP EXPRESSION makes a column generated again. A branch computes nothing then, so the rows that were
// written without the expression must agree with it.

// regenerated is such a column.
type regenerated struct {
	table  *schema.Table
	column *schema.Column
}

// regenerates reports whether a stored column is a plain one in another generation of its table, where it may be nil.
func regenerates(c, other *schema.Column) bool {
	return c.Generated == "s" && other != nil && other.Generated == ""
}

// agreesWithExpression is SQL for whether a row has the value that a generated column's expression gives.
func agreesWithExpression(c *schema.Column) string {
	return fmt.Sprintf("ROW(%s)::text = ROW((%s)::%s)::text", schema.Quote(c.Name), c.Default, c.Stored)
}

// findRegenerated returns those of merged in the tables in which the target, a branch, differs from the source. It runs before any row lands.
func (ck *checker) findRegenerated(ctx context.Context, merged *schema.Catalog) (found []regenerated, err error) {
	for _, table := range merged.Tables {
		was := schema.Counterpart(ck.found.Tables, table)
		if _, whole := ck.whole[table.Serial()]; whole || was == nil || was == table {
			continue
		}
		for _, c := range lineage.Columns(table) {
			if !regenerates(c, was.ColumnByID(table.ColumnID(c))) {
				continue
			}
			if differs, err := ck.differs(ctx, was); err != nil {
				return nil, err
			} else if differs {
				found = append(found, regenerated{table, c})
			}
		}
	}
	return found, nil
}

// checkRegenerated reports each of them that a merged row disagrees with, or whose expression a merge cannot run.
func (ck *checker) checkRegenerated(ctx context.Context, all []regenerated) error {
	for _, r := range all {
		pure, err := ddl.Pure(ctx, ck.conn, ck.theirs, r.column.Default)
		if err != nil {
			return err
		}
		detail := "the target has written to its table; leave the table out"
		if pure {
			query := fmt.Sprintf("SELECT '', '', NULL::json FROM %s t WHERE NOT (%s) LIMIT 1", ck.mergedRows(r.table.Name), agreesWithExpression(r.column))
			if broken, err := ck.evaluate(ctx, ddl.Realize(ck.theirs, query)); err != nil {
				return ck.report(branch.Schema, err)
			} else if len(broken) == 0 {
				continue
			}
			detail = "the target has written rows that disagree with its expression; update those, or leave the table out"
		}
		conflict := bareConflict(branch.Schema, branch.Constraint, r.table.Display(), "column "+r.column.Name, "this column becomes generated again, and "+detail)
		conflict.ID = branch.ConflictID(branch.Schema, conflict.Table, conflict.Key, conflict.Detail)
		ck.Conflicts = append(ck.Conflicts, conflict)
	}
	return nil
}

// regeneratedRules holds the source's rows to the expressions that only the target, a branch, has.
func regeneratedRules(l *landing) (rules []rule) {
	for _, c := range l.Shared {
		if regenerates(c, l.source[c]) && !l.Theirs.Layers.IsMainNow() {
			condition := checkQuery{Landing: l, Scope: "true", Expression: agreesWithExpression(c)}
			detail := fmt.Sprintf("column %q is generated in the target, and its expression gives another value", c.Name)
			rules = append(rules, rule{kind: branch.Constraint, detail: detail, query: render("check", condition), expression: c.Default, computes: true, landing: l})
		}
	}
	return rules
}
