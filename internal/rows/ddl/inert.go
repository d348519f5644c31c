package ddl

import (
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Inert reports whether writing a table's rows, with the defaults of these columns, evaluates only what is Pure.
func Inert(ctx context.Context, db Database, c *schema.Catalog, t *schema.Table, defaulted []*schema.Column) (bool, error) {
	var expressions []string
	for i, column := range t.Columns {
		names := mentions(column.Type)
		if slices.ContainsFunc(c.Types, func(t *schema.Type) bool { return t.Kind != "e" && slices.Contains(names, t.Name) }) ||
			slices.ContainsFunc(names, func(n schema.Name) bool { return c.Table(n) != nil }) {
			return false, nil // it may be, or hold, a domain
		}
		if column.Generated != "" || slices.Contains(defaulted, &t.Columns[i]) {
			expressions = append(expressions, column.Default)
		}
	}
	for _, part := range t.Parts() {
		expressions = append(expressions, part.PartitionBy)
		for _, check := range part.Checks {
			expressions = append(expressions, check.Expression)
		}
		for _, index := range part.Indexes {
			expressions = append(expressions, index.Predicate)
			for _, key := range index.Keys {
				expressions = append(expressions, key.Expression)
			}
		}
	}
	text := strings.Join(expressions, " ")
	for _, name := range mentions(text) {
		if !slices.ContainsFunc(c.Types, func(t *schema.Type) bool { return t.Kind == "e" && t.Name == name }) {
			return false, nil
		}
	}
	if !functionCall.MatchString(text) {
		return true, nil
	}
	return Pure(ctx, db, c, text)
}

// Unconfinable reports the indexes and partition keys to which merged brings a call of one of the user's functions, or a new
// body for it. PostgreSQL's planner may call that function with the rights of whoever reads the table, Tine included.
func Unconfinable(main, merged *schema.Catalog) (conflicts []branch.Conflict) {
	known := plannedCalls(main)
	for call, table := range plannedCalls(merged) {
		if known[call] == nil {
			conflicts = append(conflicts, branch.Conflict{
				ID: branch.ConflictID(branch.Schema, table.Display(), call.user, call.body), Store: branch.Schema, Kind: branch.Constraint, Table: table.Display(), Key: call.user,
				Detail: "it calls a function that would run with the rights of whoever reads the table; review it and make this change on main yourself",
				Base:   document(""), Ours: document(call.body), Theirs: document(""),
			})
		}
	}
	slices.SortFunc(conflicts, func(a, b branch.Conflict) int { return strings.Compare(a.ID, b.ID) })
	return conflicts
}

type plannedCall struct {
	table      uint32
	user, body string
}

func plannedCalls(c *schema.Catalog) map[plannedCall]*schema.Table {
	calls := map[plannedCall]*schema.Table{}
	for _, table := range c.Tables {
		note := func(user, expression string) {
			names := mentions(expression)
			for _, f := range c.Functions {
				if slices.Contains(names, f.Name) {
					calls[plannedCall{table.Serial(), user, f.Definition}] = table
				}
			}
		}
		for _, part := range table.Parts() {
			note("partition key", part.PartitionBy)
			for _, index := range part.Indexes {
				note("index "+index.Name, index.Predicate)
				for _, key := range index.Keys {
					note("index "+index.Name, key.Expression)
				}
			}
		}
	}
	return calls
}
