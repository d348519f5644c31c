package analysis

import (
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Existing is Resolve for a relation that must exist.
func (a *Statement) Existing(r *pg.RangeVar) bind.Relation {
	if r.Catalogname != "" && r.Catalogname != a.Database() {
		panic(sqlstate.Errorf(sqlstate.Unsupported, `cross-database references are not implemented: "%s.%s.%s"`, r.Catalogname, r.Schemaname, r.Relname))
	}
	relation := a.Resolve(r)
	if relation.Name.Name == "" {
		err := sqlstate.Errorf(sqlstate.UndefinedTable, `relation "%s"`+" does not exist", strings.TrimPrefix(r.Schemaname+"."+r.Relname, "."))
		err.Position = a.Position(r.Location)
		panic(err)
	}
	a.CheckView(relation.View)
	if p := relation.Partition; p != nil && len(p.Columns) > 0 && !slices.Equal(p.Columns, ColumnNames(relation.Table)) {
		panic(sqlstate.Hinted(syntax.Unsupported("naming a partition whose columns are in another order than its table's"), "Name the table."))
	}
	return relation
}

// ExistingTarget is Existing for the relation that a command writes, which is never a WITH query.
func (a *Statement) ExistingTarget(r *pg.RangeVar) bind.Relation {
	ctes := a.CTEs
	a.CTEs = nil
	defer func() { a.CTEs = ctes }()
	return a.Existing(r)
}

// Position turns a location in the tree into that of an error.
func (a *Statement) Position(location int32) int32 {
	if location < 0 || int(location) >= len(a.SQL) {
		return 0
	}
	return int32(utf8.RuneCountInString(a.SQL[:location]) + 1)
}

// Family returns a table and all that inherit from it.
func (a *Statement) Family(table *schema.Table) []*schema.Table {
	members := []*schema.Table{table}
	for i := 0; i < len(members); i++ {
		for _, other := range a.Catalog.Tables {
			if slices.Contains(other.Inherits, members[i].Name) && !slices.Contains(members, other) {
				members = append(members, other)
			}
		}
	}
	return members
}

// TablesOf returns the tables that hold a relation's rows.
func (a *Statement) TablesOf(r *pg.RangeVar) (tables []*schema.Table) {
	switch relation := a.Existing(r); {
	case relation.Table != nil && r.Inh:
		return a.Family(relation.Table)
	case relation.Table != nil:
		return []*schema.Table{relation.Table}
	case relation.View != nil && relation.View.Kind == "v":
		syntax.Inspect(bind.Definition(relation.View), func(n *pg.Node) bool {
			if n.GetRangeVar().GetSchemaname() != "" {
				tables = append(tables, a.TablesOf(n.GetRangeVar())...)
			}
			return true
		})
	}
	return tables
}

// IsTemp reports whether a name is that of a temporary relation which is known to exist.
func (a *Statement) IsTemp(name schema.Name) bool {
	return a.Find(name).Temp && (name.Schema != "" || slices.Contains(a.Temp, name.Name))
}
