package pgcatalog

import (
	"cmp"
	"context"
	"embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/sqlfile"
)

//go:embed sql
var files embed.FS

var templates = sqlfile.Parse(files, "sql/*.sql", nil)

func render(name string, data any) string { return sqlfile.Render(templates, name+".sql", data) }

// table is one of the catalogs that are copied.
type table struct {
	Name    string
	Key     string // the column that says whose row it is
	index   string // a second column that queries look up
	Class   string // the column that says which catalog Key is of, if it may be any
	partOf  string // or that catalog, if it is always one other
	of      string // the relation that its expressions refer to
	columns []column
}

type column struct{ Name, Type string }

var copied = []table{
	{Name: "pg_namespace", Key: "oid"},
	{Name: "pg_class", Key: "oid", index: "relname", of: "oid"},
	{Name: "pg_attribute", Key: "attrelid", partOf: "pg_class"},
	{Name: "pg_attrdef", Key: "oid", index: "adrelid", of: "adrelid"},
	{Name: "pg_index", Key: "indexrelid", partOf: "pg_class", index: "indrelid", of: "indrelid"},
	{Name: "pg_constraint", Key: "oid", index: "conrelid", of: "conrelid"},
	{Name: "pg_trigger", Key: "oid", index: "tgrelid"},
	{Name: "pg_rewrite", Key: "oid"},
	{Name: "pg_policy", Key: "oid", of: "polrelid"},
	{Name: "pg_inherits", Key: "inhrelid", partOf: "pg_class"},
	{Name: "pg_partitioned_table", Key: "partrelid", partOf: "pg_class", of: "partrelid"},
	{Name: "pg_sequence", Key: "seqrelid", partOf: "pg_class"},
	{Name: "pg_statistic_ext", Key: "oid"},
	{Name: "pg_type", Key: "oid", of: "0"},
	{Name: "pg_enum", Key: "enumtypid", partOf: "pg_type"},
	{Name: "pg_range", Key: "rngtypid", partOf: "pg_type"},
	{Name: "pg_proc", Key: "oid", of: "0"},
	{Name: "pg_aggregate", Key: "aggfnoid", partOf: "pg_proc"},
	{Name: "pg_extension", Key: "oid"},
	{Name: "pg_description", Key: "objoid", Class: "classoid"},
	{Name: "pg_depend", Key: "objid", Class: "classid", index: "refobjid"},
}

// uncopied are the catalogs of objects that every branch shares with main, each with the column that holds an object's schema.
var uncopied = map[string]string{
	"pg_operator": "oprnamespace", "pg_opclass": "opcnamespace", "pg_opfamily": "opfnamespace", "pg_collation": "collnamespace",
	"pg_conversion": "connamespace", "pg_ts_config": "cfgnamespace", "pg_ts_dict": "dictnamespace", "pg_ts_parser": "prsnamespace",
	"pg_ts_template": "tmplnamespace", "pg_cast": "", "pg_am": "", "pg_amop": "", "pg_amproc": "", "pg_language": "", "pg_transform": "",
	"pg_foreign_data_wrapper": "", "pg_foreign_server": "",
}

// describeTables learns the copied catalogs' columns, which vary with the server's version.
func describeTables(ctx context.Context, conn *pgx.Conn) ([]table, error) {
	tables := make([]table, len(copied))
	for i, t := range copied {
		result, _ := conn.Query(ctx, `SELECT attname::text, atttypid::regtype::text FROM pg_attribute
			WHERE attrelid = $1::text::regclass AND attnum > 0 ORDER BY attnum`, "pg_catalog."+t.Name)
		var err error
		if t.columns, err = pgx.CollectRows(result, pgx.RowToStructByPos[column]); err != nil {
			return nil, err
		}
		tables[i] = t
	}
	return tables, nil
}

// isKnown is SQL for whether a row is of one of the objects $1, whose catalogs are $2. After pg_upgrade, an OID alone can name several.
func (t table) isKnown() string {
	const known = "FROM unnest($1::oid[], $2::regclass[]) known (object, catalog)"
	if t.Class != "" {
		return fmt.Sprintf("(%s, %s) IN (SELECT catalog::oid, object %s)", t.Class, t.Key, known)
	}
	return fmt.Sprintf("%s IN (SELECT object %s WHERE catalog = '%s'::regclass)", t.Key, known, cmp.Or(t.partOf, t.Name))
}

// Shown is the select list of a catalog, with text in place of the types that cannot be copied.
func (t table) Shown() string {
	return t.selectList(t.shown)
}

func (t table) shown(c column) string {
	switch {
	case c.Type == "pg_node_tree" && t.of != "" && c.Name != "prosqlbody":
		return fmt.Sprintf("pg_get_expr(%s, %s)", c.Name, t.of)
	case c.Type == "pg_node_tree", c.Type == "anyarray":
		return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN '' END", c.Name)
	default:
		return c.Name
	}
}

// dumped is Shown as a branch's role should see it: owning everything, with no trace of Tine's triggers.
func (t table) dumped(role uint32) string {
	return t.selectList(func(c column) string {
		switch {
		case c.Name == "nspowner":
			return fmt.Sprintf("CASE nspname WHEN 'public' THEN 'pg_database_owner'::regrole::oid ELSE %d END", role)
		case c.Type == "oid" && strings.HasSuffix(c.Name, "owner"):
			return fmt.Sprint(role)
		case c.Type == "aclitem[]":
			return "NULL"
		case c.Type == "regproc":
			return c.Name + "::oid"
		case c.Name == "relhastriggers":
			return "EXISTS (SELECT FROM pg_trigger g WHERE tgrelid = pg_class.oid AND g.oid IN (SELECT unnest($1::oid[])))"
		default:
			return t.shown(c)
		}
	})
}

// Columns lists a catalog's own, each after a prefix.
func (t table) Columns(prefix string) string {
	names := make([]string, len(t.columns))
	for i, c := range t.columns {
		names[i] = prefix + c.Name
	}
	return strings.Join(names, ", ")
}

func (t table) selectList(expression func(column) string) string {
	list := make([]string, len(t.columns))
	for i, c := range t.columns {
		list[i] = expression(c) + " AS " + c.Name
	}
	return strings.Join(list, ", ")
}
