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

// roleColumns names the columns of the views in which a branch finds its login.
var roleColumns = map[string]struct{ Name, OID, CreatesDatabases string }{
	"pg_roles": {"rolname", "oid", "rolcreatedb"},
	"pg_user":  {"usename", "usesysid", "usecreatedb"},
}

// settingsSQL shows the settings that a branch keeps elsewhere as SHOW does.
const settingsSQL = `SELECT name, CASE WHEN name OPERATOR(pg_catalog.=) ANY ('{session_replication_role,transaction_isolation}')
	THEN tine_run.current_setting(name) ELSE setting END AS setting, unit, category, short_desc, extra_desc, context, vartype,
	CASE WHEN name OPERATOR(pg_catalog.=) 'session_replication_role' AND tine_run.recall('tine_session.replication_role') OPERATOR(pg_catalog.<>) ''
	THEN 'session' ELSE source END AS source, min_val, max_val, enumvals, boot_val, reset_val, sourcefile, sourceline, pending_restart
	FROM pg_catalog.pg_settings`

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
		if query, err := sessionView(t, name.Name, columns); query != "" || err != nil {
			return query, err
		}
		if role := roleColumns[name.Name]; role.Name != "" {
			t.NeedContext()
			return render("roles", map[string]any{"Relation": name.SQL(), "Columns": columns, "Role": role}), nil
		}
		if name.Name == "pg_settings" {
			return settingsSQL, nil
		}
		if filter := filters[name.Name]; filter != "" {
			return fmt.Sprintf("SELECT %s FROM %s WHERE %s OFFSET 0", columns, name.SQL(), filter), nil
		}
		if namespace := uncopied[name.Name]; namespace != "" {
			own, err := c.copyFor(t)
			if err != nil {
				return "", err
			}
			return fmt.Sprintf("SELECT %s FROM %s WHERE %[3]s < 16384 AND %[3]s <> 2200 OR %[3]s IN (SELECT oid FROM %s.pg_namespace) OFFSET 0", columns, name.SQL(), namespace, own.base), nil
		}
		if references[name.Name] != nil {
			return c.referringToOwn(t, name, columns)
		}
		if i := slices.IndexFunc(c.tables, func(c table) bool { return c.Name == name.Name }); i >= 0 {
			own, err := c.copyFor(t)
			if err != nil {
				return "", err
			}
			if columns == "*" && otherNumbers[name.Name] != nil && looksUpTypes(t.Text()) {
				return c.withRowTypes(t, own, c.tables[i]), nil
			}
			return own.whole(c.tables[i], columns), nil
		}
	}
	if definition := c.views[name]; definition != "" {
		return t.Query(definition)
	}
	return "", nil
}

// references lists, for the uncopied catalogs whose objects are in no schema, the columns that refer to a copied one.
var references = map[string]map[string][]string{
	"pg_cast":      {"pg_type": {"castsource", "casttarget"}, "pg_proc": {"castfunc"}},
	"pg_transform": {"pg_type": {"trftype"}, "pg_proc": {"trffromsql", "trftosql"}},
}

// referringToOwn selects the rows of such a catalog that refer only to what the branch has. The others are Tine's, or newer than the branch.
func (c *Catalogs) referringToOwn(t *rewrite.Translation, name schema.Name, columns string) (string, error) {
	own, err := c.copyFor(t)
	if err != nil {
		return "", err
	}
	var conditions []string
	for _, referred := range c.tables {
		for _, column := range references[name.Name][referred.Name] {
			conditions = append(conditions, fmt.Sprintf("(%[1]s::pg_catalog.oid < 16384 OR %[1]s::pg_catalog.oid IN (SELECT own.oid FROM (%s) own))", column, own.whole(referred, "*")))
		}
	}
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s OFFSET 0", columns, name.SQL(), strings.Join(conditions, " AND ")), nil
}
