package rewrite

// PostgreSQL computes a row's generated columns, index entries and domains' checks with the writer's rights.
// A branch computes them at other times too, so the calls cannot be judged where they are made.
// A write is judged instead, by those that PostgreSQL would make for each of its rows.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

func (c *rightsCheck) computeInserted(s *pg.InsertStmt) {
	table := c.t.Resolve(s.Relation).Table
	if table == nil || c.role == "" {
		return
	}
	for _, sql := range alwaysComputed(table) {
		c.compute(sql)
	}
	names, values := c.inserted(s), c.t.Bound.Columns(s.SelectStmt.GetSelectStmt())
	for i, name := range names[:min(len(names), len(values))] {
		c.convert(values[i].Value, table.Column(name))
	}
}

func (c *rightsCheck) computeUpdated(r *pg.RangeVar, set []*pg.Node) {
	table := c.t.Resolve(r).Table
	if table == nil || c.role == "" {
		return
	}
	isSet := func(n *pg.Node) bool {
		return n.GetColumnRef() != nil && slices.Contains(targetNames(set), qualified(n.GetColumnRef().Fields).Name)
	}
	for _, sql := range alwaysComputed(table) {
		if contains(expression(sql), isSet) {
			c.compute(sql)
		}
	}
	for _, n := range set {
		c.convert(c.t.Bound.Of(n.GetResTarget().Val).Value, table.Column(n.GetResTarget().Name))
	}
}

// alwaysComputed returns the expressions that no new row of a table escapes.
func alwaysComputed(table *schema.Table) (all []string) {
	for _, column := range table.Columns {
		if column.Generated == "s" {
			all = append(all, column.Default)
		}
	}
	for _, index := range table.Indexes {
		if index.Predicate != "" {
			all = append(all, index.Predicate)
			continue
		}
		for _, key := range index.Keys {
			if key.Column == "" {
				all = append(all, key.Expression)
			}
		}
	}
	return all
}

// convert takes a value for a column, which may be nil. One that may have the column's domain already is not checked again.
func (c *rightsCheck) convert(value bind.Value, column *schema.Column) {
	mayBeVariable := func(n *pg.Node) bool {
		return n.GetParamRef() != nil || n.GetColumnRef() != nil && c.t.Bound.Of(n).From == ""
	}
	if column == nil || value.Own || value.Lost != nil || value.Type == nil && !value.Untyped || contains(c.statement, mayBeVariable) {
		return
	}
	for domain, base := c.t.builder.MainsDomain(column.Type); domain != nil; domain, base = c.t.builder.MainsDomain(base) {
		for _, check := range domain.Domain.Checks {
			c.compute(check.Expression)
		}
	}
}

// compute takes an expression of the schema, which gives a schema for each function of the user's.
func (c *rightsCheck) compute(sql string) {
	inspect(expression(sql), func(n *pg.Node) bool {
		name := qualified(n.GetFuncCall().GetFuncname())
		if name.Schema == "" {
			return true
		}
		if meant := c.t.OwnFunctions(name); len(meant) > 0 && !slices.ContainsFunc(meant, func(f *schema.Function) bool {
			return !c.t.Catalog.Lacks(c.role, schema.Right{Object: f.Serial(), Privilege: "EXECUTE"})
		}) {
			panic(denied("function", name.Name))
		}
		return true
	})
}
