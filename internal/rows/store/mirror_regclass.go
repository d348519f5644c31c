package rowstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A regclass holds the OID that the branch's schema gives its relation, on any server. So a mirror is sent
// that number, however deep in a value it lies: its text would name whatever the home happens to have under it.

// A composition is what a type is made of. It has one of Base, Element and Fields at most.
type composition struct {
	Type, Base, Element uint32
	Name                string
	Fields              []string
	FieldTypes          []uint32
}

// A numberer writes SQL for the text of values, with a number for each regclass.
type numberer struct {
	types  map[uint32]composition
	byName []string // see locallyNumbered
}

// numberFields returns that SQL for each field of a table's version v that needs it.
func (m *mirroring) numberFields(ctx context.Context, table *schema.Table) (map[string]string, error) {
	if !slices.ContainsFunc(table.Columns, func(c schema.Column) bool {
		return strings.HasPrefix(c.Stored, "regclass") || strings.Contains(c.Stored, ".") // or it is built in
	}) {
		return nil, nil
	}
	result, _ := m.home.exports.Query(ctx, script("mirror_types"), table.Versions())
	types, err := pgx.CollectRows(result, pgx.RowToStructByPos[composition])
	if err != nil || !slices.ContainsFunc(types, func(t composition) bool { return t.Name == "regclass" }) {
		return nil, err
	}
	n := numberer{types: map[uint32]composition{}}
	for _, t := range types {
		n.types[t.Type] = t
	}
	if n.byName, err = m.locallyNumbered(ctx); err != nil {
		return nil, err
	}
	fields := map[string]string{}
	for i, field := range types[0].Fields {
		fields[field] = n.text(types[0].FieldTypes[i], "v."+field)
	}
	return fields, nil
}

// text is empty if the type holds no regclass.
func (n numberer) text(kind uint32, value string) string {
	t := n.types[kind]
	switch {
	case t.Base != 0:
		return n.text(t.Base, value)
	case t.Name == "regclass" || t.Name == "regclass[]":
		return fmt.Sprintf("CASE WHEN ARRAY[%[1]s::%[2]s]::oid[] && '{%[3]s}' THEN %[1]s::text ELSE %[1]s::oid%[4]s::text END",
			value, t.Name, strings.Join(n.byName, ","), strings.TrimPrefix(t.Name, "regclass"))
	case t.Element != 0:
		if element := n.text(t.Element, "e.element"); element != "" {
			return render("array text", map[string]string{"Array": value, "Element": element})
		}
		return ""
	}
	var fields []string
	var holds bool
	for i, name := range t.Fields {
		field := fmt.Sprintf("(%s).%s", value, schema.Quote(name))
		text := n.text(t.FieldTypes[i], field)
		fields, holds = append(fields, cmp.Or(text, field)), holds || text != ""
	}
	if !holds {
		return ""
	}
	return fmt.Sprintf("CASE num_nulls(%s) WHEN 0 THEN ROW(%s)::text END", value, strings.Join(fields, ", "))
}

// locallyNumbered returns the OIDs that composite types and extensions' relations have at home, which a host's copy of main's rows may hold.
// It leaves out those that mean another relation to the branch.
func (m *mirroring) locallyNumbered(ctx context.Context) ([]string, error) {
	catalog, err := m.home.catalogAt(ctx, lineage.Of(m.view, m.cut))
	if err != nil {
		return nil, err
	}
	described := []uint32{}
	for _, relation := range catalog.Numbered("regclass") {
		described = append(described, relation.OID)
	}
	return ask.All[string](ctx, m.home.exports, `SELECT objid::text FROM (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e'
		UNION SELECT oid FROM pg_class WHERE relkind = 'c') own WHERE objid <> ALL ($1)`, described)
}
