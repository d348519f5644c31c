package rewrite

// PostgreSQL computes a row's generated columns, index entries and domains' checks with the writer's rights.
// A branch computes them at other times too, so the calls cannot be judged where they are made.
// A write is judged instead. It is denied if PostgreSQL would make such a call for each row, and refused if it might for some.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// certainty says whether PostgreSQL makes a call for every row.
type certainty bool

const surely, perhaps certainty = true, false

func (c *rightsCheck) computeInserted(s *pg.InsertStmt) {
	table := c.t.Resolve(s.Relation).Table
	if table == nil || c.role == "" {
		c.computeAny(s.Relation)
		return
	}
	for _, sql := range alwaysComputed(table) {
		c.compute(sql, surely)
	}
	names, values := c.inserted(s), c.t.Bound.Columns(s.SelectStmt.GetSelectStmt())
	for i := range table.Columns {
		var value bind.Value // nothing is known of a default
		if at := slices.Index(names, table.Columns[i].Name); at >= 0 && at < len(values) {
			value = values[at].Value
		}
		c.convert(value, &table.Columns[i])
	}
	c.computeIndexes(table)
}

func (c *rightsCheck) computeUpdated(r *pg.RangeVar, set []*pg.Node) {
	table := c.t.Resolve(r).Table
	if table == nil || c.role == "" {
		c.computeAny(r)
		return
	}
	usesSet := func(sql string) bool {
		return contains(expression(sql), func(n *pg.Node) bool {
			return n.GetColumnRef() != nil && slices.Contains(targetNames(set), qualified(n.GetColumnRef().Fields).Name)
		})
	}
	for _, sql := range alwaysComputed(table) {
		if usesSet(sql) {
			c.compute(sql, surely)
		}
	}
	for _, n := range set {
		value := n.GetResTarget().Val
		if of := value.GetMultiAssignRef(); of != nil && int(of.Colno) <= len(of.Source.GetRowExpr().GetArgs()) {
			value = of.Source.GetRowExpr().Args[of.Colno-1]
		}
		c.convert(c.t.Bound.Of(value).Value, table.Column(n.GetResTarget().Name))
	}
	// A trigger may set any column, and a row that changes partition is inserted anew.
	if slices.ContainsFunc(table.Parts(), func(p schema.Partition) bool { return len(p.Triggers) > 0 || p.PartitionBy != "" }) {
		c.computeGenerated(table)
		c.computeIndexes(table)
	} else if slices.ContainsFunc(slices.Concat(indexed(table), generated(table)), usesSet) { // a change to one index gives the row a new entry in all
		c.computeIndexes(table)
	}
}

// computeAny takes a write of which only the target is known, such as one through a view or a MERGE.
func (c *rightsCheck) computeAny(r *pg.RangeVar) {
	if c.role == "" {
		return
	}
	relation := c.t.Resolve(r)
	for relation.View != nil && relation.View.Kind == "v" {
		c.t.CheckView(relation.View)
		_, below := base(relation.View)
		if below == nil {
			return
		}
		relation = c.t.nested(nil).Resolve(below)
	}
	if table := relation.Table; table != nil {
		c.computeGenerated(table)
		c.computeIndexes(table)
		for i := range table.Columns {
			c.convert(bind.Value{}, &table.Columns[i])
		}
	}
}

func (c *rightsCheck) computeGenerated(table *schema.Table) {
	for _, sql := range generated(table) {
		c.compute(sql, perhaps)
	}
}

func (c *rightsCheck) computeIndexes(table *schema.Table) {
	for _, sql := range indexed(table) {
		c.compute(sql, perhaps)
	}
}

func generated(table *schema.Table) (all []string) {
	for _, column := range table.Columns {
		if column.Generated == "s" {
			all = append(all, column.Default)
		}
	}
	return all
}

// indexed returns the keys and conditions of all a table's indexes, and of its partitions'.
func indexed(table *schema.Table) (all []string) {
	for _, part := range table.Parts() {
		for _, index := range part.Indexes {
			if index.Predicate != "" {
				all = append(all, index.Predicate)
			}
			for _, key := range index.Keys {
				all = append(all, key.Expression)
			}
		}
	}
	return all
}

// alwaysComputed returns the expressions that no new row of a table escapes.
func alwaysComputed(table *schema.Table) []string {
	all := generated(table)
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

// convert takes a value for a column, which may be nil. One that has the column's domain already is not checked again.
func (c *rightsCheck) convert(value bind.Value, column *schema.Column) {
	mayBeVariable := func(n *pg.Node) bool {
		return n.GetParamRef() != nil || n.GetColumnRef() != nil && c.t.Bound.Of(n).From == ""
	}
	if column == nil || value.Own || value.Lost != nil {
		return
	}
	known := (value.Type != nil || value.Untyped) && !contains(c.statement, mayBeVariable)
	for domain, base := c.t.builder.MainsDomain(column.Type); domain != nil; domain, base = c.t.builder.MainsDomain(base) {
		for _, check := range domain.Domain.Checks {
			c.compute(check.Expression, certainty(known))
		}
	}
}

// compute takes an expression of the schema, which gives a schema for each function of the user's.
func (c *rightsCheck) compute(sql string, called certainty) {
	inspect(expression(sql), func(n *pg.Node) bool {
		name := qualified(n.GetFuncCall().GetFuncname())
		if name.Schema == "" {
			return true
		}
		if meant := c.t.OwnFunctions(name); len(meant) > 0 && !slices.ContainsFunc(meant, func(f *schema.Function) bool {
			return !c.t.Catalog.Lacks(c.role, schema.Right{Object: f.Serial(), Privilege: "EXECUTE"})
		}) {
			if called == perhaps {
				panic(sqlstate.Hinted(sqlstate.Errorf(sqlstate.Denied, "permission denied for function %s, which a branch takes this write to call for some row", name.Name),
					"Let the owner of the SECURITY DEFINER function execute it, or use a real database."))
			}
			panic(denied("function", name.Name))
		}
		return true
	})
}
