package rowstore

import (
	"embed"
	"fmt"
	"strings"
	"text/template"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

//go:embed sql
var scripts embed.FS

// script returns a file of the sql directory.
func script(name string) string { return sqlfile.Read(scripts, name) }

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"aliased": aliased, "collate": collate, "columns": columnsOf, "digest": digest, "extras": extras, "json": asJSON,
	"named": named, "names": names, "numbered": numbered, "quote": schema.Quote, "same": sameKey, "within": withinKey, "historyOrder": historyOrder, "texts": texts,
	"withinOrigins": withinOrigins, "latestOrigin": latestOrigin,
}).ParseFS(scripts, "sql/templates/*.sql"))

func render(name string, data any) string { return sqlfile.Render(templates, name, data) }

func join[T any](items []T, separator string, format func(T) string) string {
	parts := make([]string, len(items))
	for i, item := range items {
		parts[i] = format(item)
	}
	return strings.Join(parts, separator)
}

func columnsOf(table *schema.Table) []*schema.Column {
	columns := make([]*schema.Column, len(table.Columns))
	for i := range columns {
		columns[i] = &table.Columns[i]
	}
	return columns
}

func names(columns []*schema.Column) string {
	return join(columns, ", ", func(c *schema.Column) string { return schema.Quote(c.Name) })
}

// aliased gives the fields of row the user's names, which the user's expressions expect.
func aliased(columns []*schema.Column, row string) string {
	return join(columns, ", ", func(c *schema.Column) string { return row + "." + c.Field + " AS " + schema.Quote(c.Name) })
}

func named(columns []*schema.Column, row string) string { return "SELECT " + aliased(columns, row) }

func asJSON(columns []*schema.Column, row string) string {
	return "(SELECT row_to_json(j.*) FROM (" + named(columns, row) + ") j)"
}

// digest identifies a whole row by its text, which works for types that have no equality.
func digest(columns []*schema.Column, row string) string {
	fields := join(columns, ", ", func(c *schema.Column) string { return row + "." + c.Field })
	return "encode(sha256(textsend(ROW(" + fields + ")::text)), 'hex')"
}

// extras returns the tine_extra of a version whose values are in row.
func extras(table *schema.Table, row string) string {
	var pairs []string
	for _, c := range table.Columns {
		if c.Extra {
			pairs = append(pairs, fmt.Sprintf("'%[2]s', CASE num_nulls(%[1]s.%[2]s) WHEN 0 THEN format('%%s', %[1]s.%[2]s) END", row, c.Field))
		}
	}
	if pairs == nil {
		return "NULL"
	}
	return "jsonb_object(ARRAY[" + strings.Join(pairs, ", ") + "])"
}

// sameKey compares the keys of two rows, which may be of two generations of a table.
func sameKey(a *schema.Table, aRow string, b *schema.Table, bRow string) string {
	var terms []string
	others := b.KeyColumns()
	for i, c := range a.KeyColumns() {
		terms = append(terms, fmt.Sprintf("%s.%s %s %s.%s", aRow, c.Field, c.Equal, bRow, others[i].Field))
	}
	return strings.Join(terms, " AND ")
}

// A search by key must use the key's index, though the statistics of side tables are never current, and
// often make another look as cheap. So it asks for an order that only that index has, and may not sort.

// withinKey is sameKey for a row h of a's history. Its last column is a range, since PostgreSQL leaves an equal one out of an order.
func withinKey(a *schema.Table, b *schema.Table, bRow string) string { return within(a, "h", b, bRow) }

// withinOrigins is the same for a row m of a's origins.
func withinOrigins(a *schema.Table, b *schema.Table, bRow string) string {
	return within(a, "m", b, bRow)
}

func within(a *schema.Table, aRow string, b *schema.Table, bRow string) string {
	same := sameKey(a, aRow, b, bRow)
	last, other := a.KeyColumns()[len(a.Key)-1], b.KeyColumns()[len(a.Key)-1]
	namespace, ordinary := strings.CutSuffix(last.Equal, ".=)")
	if !ordinary {
		return same
	}
	compare := func(operator string) string {
		return fmt.Sprintf("%s.%s %s.%s) %s.%s", aRow, last.Field, namespace, operator, bRow, other.Field)
	}
	return strings.TrimSuffix(same, compare("=")) + compare(">=") + " AND " + compare("<=")
}

// historyOrder goes with withinKey.
func historyOrder(t *schema.Table) string {
	return "ORDER BY h." + t.Column(t.Key[len(t.Key)-1]).Field + ", h.tine_to"
}

// latestOrigin goes with withinOrigins.
func latestOrigin(t *schema.Table) string {
	return "ORDER BY m." + t.Column(t.Key[len(t.Key)-1]).Field + " DESC, m.tine_xid DESC"
}

func collate(collation string) string {
	if collation == "" {
		return ""
	}
	return " COLLATE " + collation
}

func numbered(prefix string, count int) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = fmt.Sprint(prefix, i)
	}
	return strings.Join(parts, ", ")
}

func texts(values []string) string { return "ARRAY[" + join(values, ", ", schema.Literal) + "]" }
