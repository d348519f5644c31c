package pgcatalog

// A row of a table has, in a branch, the type of one of the table's generated views. A driver that is sent such a value looks
// its type up by that OID. Any query that lists types must not find it, so only the lookup of a known driver does.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// looksUpTypes reports whether a statement is asyncpg's lookup.
func looksUpTypes(text string) bool { return strings.Contains(text, "WITH RECURSIVE typeinfo_tree(") }

// otherNumbers gives, for a catalog, what differs in each repetition of a row, as in sql/row_types.sql.
var otherNumbers = map[string][]struct {
	of      string
	columns map[string]string
}{
	"pg_class":     {{"reltype", map[string]string{"oid": "tine_row", "reltype": "tine_row"}}},
	"pg_attribute": {{"attrelid", map[string]string{"attrelid": "tine_row", "atttypid": "tine_sent"}}},
	"pg_type": {
		{"oid", map[string]string{"oid": "tine_row", "typarray": "tine_rows"}},
		{"typelem", map[string]string{"oid": "tine_rows", "typelem": "tine_row"}},
	},
}

func (c *Catalogs) table(name string) table {
	return c.tables[slices.IndexFunc(c.tables, func(t table) bool { return t.Name == name })]
}

// withRowTypes is whole, with the types of relations repeated under the numbers that their rows have in results.
// Those rows are the copy's, so they tell nothing of another generation's views.
func (c *Catalogs) withRowTypes(t *rewrite.Translation, own *stack, catalog table) string {
	relations := map[string][2]string{}
	for _, table := range t.Catalog.Tables {
		relations[fmt.Sprint(table.ID)] = [2]string{table.Schema, table.Name.Name}
	}
	for _, view := range t.Catalog.Views {
		relations[fmt.Sprint(view.OID)] = [2]string{view.Schema, view.Name.Name}
		if view.Rows != nil {
			relations[fmt.Sprint(view.Rows.ID)] = relations[fmt.Sprint(view.OID)]
		}
	}
	encoded, _ := json.Marshal(relations)
	query := render("row_types", map[string]any{
		"Relations": schema.Literal(string(encoded)), "Space": schema.Literal(t.Space()), "Shared": schema.Literal(t.SharedSpace()), "Inherited": schema.Literal(t.InheritedSpace()),
		"Classes": own.whole(c.table("pg_class"), "*"), "Namespaces": own.whole(c.table("pg_namespace"), "*"),
	}) + own.whole(catalog, "*")
	for _, other := range otherNumbers[catalog.Name] {
		list := catalog.selectList(func(c column) string { return cmp.Or(other.columns[c.Name], c.Name) })
		query += fmt.Sprintf(" UNION ALL SELECT %s FROM (%s) copied JOIN tine_numbers ON %s OPERATOR(pg_catalog.=) ", list, own.whole(catalog, "*"), other.of)
		if catalog.Name == "pg_attribute" {
			query += "tine_relation, " + render("sent_type", own.whole(c.table("pg_type"), "*"))
		} else {
			query += "tine_own"
		}
	}
	return query
}
