package rowstore

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Rows leave a server as text, in which PostgreSQL spells a regclass or the like by the names that it has now. Those may not
// be the branch's. So a regclass is spelled apart, and any other kind may leave only if it names one of PostgreSQL's own objects.

// usersOID is SQL for whether tine_oid is that of anything else. The schema public is the user's, though initdb made it.
const usersOID = "(tine_oid >= 16384 OR tine_oid = 2200)"

// mayHoldOIDs spares most of PostgreSQL's own types a query.
func mayHoldOIDs(kind string) bool {
	return strings.HasPrefix(kind, "reg") || strings.Contains(kind, ".")
}

// namesAny reports whether a column, which is SQL over rows, holds an OID that meets a condition, at any depth.
func namesAny(ctx context.Context, db ask.Querier, kind, value, rows, condition string) (bool, error) {
	places, err := ask.All[string](ctx, db, `SELECT oids FROM tine.aliases_in(to_regtype($1), $2)`, kind, value)
	if err != nil || len(places) == 0 {
		return false, err
	}
	return ask.One[bool](ctx, db, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s, unnest(%s) tine_oid WHERE %s)", rows, strings.Join(places, " || "), condition))
}

// isSpelled reports whether values of a type can leave whatever they name.
func isSpelled(kind string) bool {
	return slices.Contains([]string{"regclass", "regconfig", "regdictionary"}, strings.TrimSuffix(kind, "[]"))
}

// mirroredFields returns SQL for each field of a shipment's version v that must not go as its own text.
// A regclass holds the OID that the branch's schema gives its relation, on any server, and so goes as that number.
func (m *mirroring) mirroredFields(ctx context.Context, s shipment) (map[string]string, error) {
	fields := map[string]string{}
	for _, c := range s.Table.Columns {
		if !slices.Contains(s.Fields, c.Field) {
			continue
		}
		if brackets, is := strings.CutPrefix(c.Stored, "regclass"); is && strings.Trim(brackets, "[]") == "" {
			local, err := m.locallyNumbered(ctx)
			if err != nil {
				return nil, err
			}
			fields[c.Field] = fmt.Sprintf("CASE WHEN ARRAY[v.%[1]s]::oid[] && '{%[2]s}' THEN v.%[1]s::text ELSE v.%[1]s::oid%[3]s::text END",
				c.Field, strings.Join(local, ","), brackets)
		} else if mayHoldOIDs(c.Stored) && !isSpelled(c.Stored) {
			named, err := namesAny(ctx, m.home.exports, c.Stored, "v."+c.Field, "(SELECT * FROM "+render("written between", s)+") v", usersOID)
			if err != nil {
				return nil, err
			} else if named {
				return nil, branch.ErrUnsupported.Withf("the branch has changed rows of %s whose column %q holds the OIDs of objects, which mean others on another server; "+
					"make the change in a fork on main's server, and merge that into main", s.Table.Name.Name, c.Name)
			}
		}
	}
	return fields, nil
}

// locallyNumbered returns the OIDs that composite types and extensions' relations have at home, which rows that a host copied before 0.6.0 may hold.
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

// checkNameable refuses an export that could not name some value. It comes before any output, after which no error can be told.
func checkNameable(ctx context.Context, tx pgx.Tx, catalog *schema.Catalog, layers lineage.Layers) error {
	var relations []string
	for _, relation := range catalog.Numbered("regclass") {
		relations = append(relations, fmt.Sprint(relation.OID))
	}
	tables := slices.Clone(catalog.Tables)
	for _, view := range ddl.Filled(catalog) {
		if view.Rows != nil {
			tables = append(tables, view.Rows)
		}
	}
	for _, table := range tables {
		for _, c := range table.Columns {
			unnamed := usersOID
			if strings.TrimSuffix(c.Stored, "[]") == "regclass" {
				unnamed += " AND tine_oid <> ALL ('{" + strings.Join(relations, ",") + "}')"
			} else if isSpelled(c.Stored) || !mayHoldOIDs(c.Stored) {
				continue
			}
			rows := "(" + render("plain rows", lineage.Table{Table: table, Layers: layers}) + ") t"
			if found, err := namesAny(ctx, tx, c.Stored, "t."+schema.Quote(c.Name), rows, unnamed); err != nil {
				return err
			} else if found {
				return branch.ErrUnsupported.Withf("column %q of %s holds the OID of something other than a table, view or sequence, which an export cannot name; "+
					"drop the column in a fork and export that, or change it to text on main", c.Name, table.Display())
			}
		}
	}
	return nil
}

// exportedValue returns SQL for a column of the table's row t, with the branch's names.
func exportedValue(ctx context.Context, tx pgx.Tx, catalog *schema.Catalog, table lineage.Table, column *schema.Column) (string, error) {
	value, names := "t."+schema.Quote(column.Name), map[uint32]string{}
	kind, isArray := strings.CutSuffix(column.Stored, "[]")
	if kind == "regclass" {
		for _, relation := range catalog.Numbered(kind) {
			names[relation.OID] = relation.SQL()
		}
	} else if isSpelled(kind) {
		var oid uint32
		var name string
		result, _ := tx.Query(ctx, script("export_names"), kind, table.Layers.Main().Snapshot())
		if _, err := pgx.ForEachRow(result, []any{&oid, &name}, func() error {
			names[oid] = name
			return nil
		}); err != nil {
			return "", err
		}
	}
	encoded, _ := json.Marshal(names)
	byOID := schema.Literal(string(encoded)) + "::jsonb"
	spell := func(one string) string { return fmt.Sprintf("coalesce(%s ->> %s::oid::text, %[2]s::text)", byOID, one) }
	switch {
	case len(names) == 0:
		return value, nil
	case isArray:
		return render("array text", map[string]string{"Array": value, "Element": spell("e.element")}), nil
	}
	return spell(value), nil
}
