package pgcatalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// filters hide Tine in the relations that are not copied.
var filters = map[string]string{
	"pg_event_trigger":              "evtname !~ '^tine_'",
	"pg_stat_database":              "datname = pg_catalog.current_database()",
	"pg_shdepend":                   "false",
	"pg_default_acl":                "false",
	"pg_db_role_setting":            "false",
	"pg_stat_progress_create_index": "false",
	"pg_stat_progress_vacuum":       "false",
	"pg_stat_progress_analyze":      "false",
	"pg_stat_progress_cluster":      "false",
}

// systemViews returns the definitions of the views that must read the copies.
// It leaves out those that need rights which only the view's owner has.
func systemViews(ctx context.Context, conn *pgx.Conn) (map[schema.Name]string, error) {
	views := map[schema.Name]string{}
	var name schema.Name
	var definition string
	result, _ := conn.Query(ctx, render("system_views", nil))
	_, err := pgx.ForEachRow(result, []any{&name.Schema, &name.Name, &definition}, func() error {
		views[name] = definition
		return nil
	})
	if err != nil {
		return nil, err
	}
	return views, nil
}

// Relation is the hook for system relations. It returns "" if the real one will do.
func (c *Catalogs) Relation(t *rewrite.Translation, name schema.Name) (string, error) {
	if err := c.install(t.Context); err != nil {
		return "", err
	}
	if name.Schema == "pg_catalog" {
		columns := "*"
		if strings.Contains(t.Text(), "tableoid") { // as pg_dump's queries do; a subquery has no such column
			columns = fmt.Sprintf("*, '%s'::pg_catalog.regclass::pg_catalog.oid AS tableoid", name.SQL())
		}
		if name.Name == "pg_database" {
			return c.databases(t, columns)
		}
		if filter := filters[name.Name]; filter != "" {
			return fmt.Sprintf("SELECT %s FROM %s WHERE %s OFFSET 0", columns, name.SQL(), filter), nil
		}
		if namespace := uncopied[name.Name]; namespace != "" {
			own, err := c.copyFor(t)
			return fmt.Sprintf("SELECT %s FROM %s WHERE %[3]s < 16384 AND %[3]s <> 2200 OR %[3]s IN (SELECT oid FROM %s.pg_namespace) OFFSET 0", columns, name.SQL(), namespace, own), err
		}
		if slices.ContainsFunc(copied, func(c table) bool { return c.Name == name.Name }) {
			own, err := c.copyFor(t)
			return fmt.Sprintf("SELECT %[1]s FROM %[2]s.%[4]s UNION ALL SELECT %[1]s FROM %[3]s.%[4]s", columns, commonSchema, own, name.Name), err
		}
	}
	if definition := c.views[name]; definition != "" {
		return t.Query(definition)
	}
	return "", nil
}
