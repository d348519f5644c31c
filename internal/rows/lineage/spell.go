package lineage

import (
	"embed"
	"fmt"
	"strings"
	"sync"
	"text/template"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

//go:embed sql
var scripts embed.FS

var functions = template.FuncMap{
	"aliased": Aliased, "collate": Collate, "columns": Columns, "digest": digest, "keyDigest": keyDigest, "extras": Extras, "json": AsJSON,
	"named": named, "names": Names, "numbered": numbered, "quote": schema.Quote, "same": SameKey, "within": withinKey, "historyOrder": historyOrder, "texts": Texts,
	"withinOrigins": withinOrigins, "latestOrigin": latestOrigin, "latestHistory": latestHistory,
}

// Templates returns those of rows.sql, and with them the ones that a package embeds in sql/templates.
func Templates(more embed.FS) sqlfile.Templates {
	return sync.OnceValue(func() *template.Template {
		rows := template.Must(template.New("").Funcs(functions).ParseFS(scripts, "sql/rows.sql"))
		return template.Must(rows.ParseFS(more, "sql/templates/*.sql"))
	})
}

// Columns returns a pointer to each.
func Columns(table *schema.Table) []*schema.Column {
	columns := make([]*schema.Column, len(table.Columns))
	for i := range columns {
		columns[i] = &table.Columns[i]
	}
	return columns
}

// Names lists columns as the user names them.
func Names(columns []*schema.Column) string {
	return sqlfile.Join(columns, ", ", func(c *schema.Column) string { return schema.Quote(c.Name) })
}

// Aliased gives the fields of row the user's names, which the user's expressions expect.
func Aliased(columns []*schema.Column, row string) string {
	return sqlfile.Join(columns, ", ", func(c *schema.Column) string { return row + "." + c.Field + " AS " + schema.Quote(c.Name) })
}

func named(columns []*schema.Column, row string) string { return "SELECT " + Aliased(columns, row) }

// AsJSON is SQL for a row as users see it.
func AsJSON(columns []*schema.Column, row string) string {
	return "(SELECT row_to_json(j.*) FROM (" + named(columns, row) + ") j)"
}

// digest identifies a whole row by its text, which works for types that have no equality.
func digest(columns []*schema.Column, row string) string {
	return digestOf(sqlfile.Join(columns, ", ", func(c *schema.Column) string { return row + "." + c.Field }))
}

// keyDigest is digest for keys whose types may differ. It leaves out the zeros and spaces with which a type pads its values, and the midnight of a date.
func keyDigest(columns []*schema.Column, row string) string {
	return digestOf(sqlfile.Join(columns, ", ", func(c *schema.Column) string {
		value := row + "." + c.Field
		switch kind, _, _ := strings.Cut(c.Stored, "("); {
		case strings.HasSuffix(c.Stored, "]"):
		case kind == "numeric":
			return "trim_scale(" + value + ")"
		case kind == "character":
			return value + "::text"
		case strings.HasPrefix(kind, "timestamp ") || kind == "timestamp":
			return "replace(" + value + "::timestamp::text, ' 00:00:00', '')"
		}
		return value
	}))
}

func digestOf(fields string) string {
	return "encode(sha256(textsend(ROW(" + fields + ")::text)), 'hex')"
}

// Extras returns the tine_extra of a version whose values are in row.
func Extras(table *schema.Table, row string) string {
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

// SameKey compares the keys of two rows, which may be of two generations of a table.
func SameKey(a *schema.Table, aRow string, b *schema.Table, bRow string) string {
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
	same := SameKey(a, aRow, b, bRow)
	last, other := a.KeyColumns()[len(a.Key)-1], b.KeyColumns()[len(a.Key)-1]
	namespace, ordinary := strings.CutSuffix(last.Equal, ".=)")
	if !ordinary || namespace != "OPERATOR(pg_catalog" && !strings.HasSuffix(last.Stored, "citext") { // hstore, for one, orders by other operators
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

// latestHistory is the reverse of historyOrder.
func latestHistory(t *schema.Table) string {
	return "ORDER BY h." + t.Column(t.Key[len(t.Key)-1]).Field + " DESC, h.tine_to DESC"
}

// latestOrigin goes with withinOrigins.
func latestOrigin(t *schema.Table) string {
	return "ORDER BY m." + t.Column(t.Key[len(t.Key)-1]).Field + " DESC, m.tine_xid DESC"
}

// Collate returns a COLLATE clause, or nothing.
func Collate(collation string) string {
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

// Texts is SQL for an array.
func Texts(values []string) string {
	return "ARRAY[" + sqlfile.Join(values, ", ", schema.Literal) + "]"
}
