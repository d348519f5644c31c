package ddl

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A scratch database runs every statement in a transaction, and so without CONCURRENTLY.
// The rules that come with that word are kept here, or a migration that passed in a branch would fail on main.

// Alone returns the name of a command that PostgreSQL runs only outside transaction blocks and functions, or "".
func Alone(node *pg.Node) string {
	switch {
	case node.GetIndexStmt().GetConcurrent():
		return "CREATE INDEX CONCURRENTLY"
	case node.GetDropStmt().GetConcurrent():
		return "DROP INDEX CONCURRENTLY"
	case slices.ContainsFunc(node.GetAlterTableStmt().GetCmds(), func(n *pg.Node) bool { return n.GetAlterTableCmd().GetDef().GetPartitionCmd().GetConcurrent() }):
		return "ALTER TABLE ... DETACH CONCURRENTLY"
	}
	return aloneMaintenance(node)
}

func (s *statement) admitConcurrentDrop(drop *pg.DropStmt) error {
	switch {
	case len(drop.Objects) > 1:
		return failure("0A000", "DROP INDEX CONCURRENTLY does not support dropping multiple objects")
	case drop.Behavior == pg.DropBehavior_DROP_CASCADE:
		return failure("0A000", "DROP INDEX CONCURRENTLY does not support CASCADE")
	}
	for _, part := range drop.Objects[0].GetList().GetItems() {
		s.concurrent = schema.Name{Schema: s.concurrent.Name, Name: part.GetString_().GetSval()}
	}
	drop.Concurrent = false
	return nil
}

// checkConcurrent fails if the relation that the statement would change concurrently does not allow that.
func checkConcurrent(ctx context.Context, conn *pgx.Conn, r Request, s *statement) error {
	var kind, space string
	var unique bool
	err := conn.QueryRow(ctx, `
		SELECT coalesce(min(relkind::text), ''), coalesce(min(nspname), ''), count(indexrelid) > 0
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		LEFT JOIN pg_catalog.pg_index ON indrelid = c.oid AND indisunique AND indpred IS NULL AND indexprs IS NULL
		WHERE c.oid = pg_catalog.to_regclass($1)`, asWritten(s.concurrent)).Scan(&kind, &space, &unique)
	name := schema.Name{Schema: space, Name: s.concurrent.Name}
	switch refreshes := s.refreshed.Name != ""; {
	case err != nil:
		return err
	case s.detaches:
		if t := r.Catalog.Table(name); t != nil && slices.ContainsFunc(t.Partitions, func(p schema.Partition) bool { return p.Parent == name && p.Bound == "DEFAULT" }) {
			return failure("55000", "cannot detach partitions concurrently when a default partition exists")
		}
	case kind == "p" && !refreshes:
		return failure("0A000", "cannot create index on partitioned table %q concurrently", name.Name)
	case kind == "I" && !refreshes:
		return failure("0A000", "cannot drop partitioned index %q concurrently", name.Name)
	case kind != "m" || !refreshes:
	case slices.ContainsFunc(r.Catalog.Views, func(v *schema.View) bool { return v.Name == name && v.Unfilled }):
		return failure("0A000", "CONCURRENTLY cannot be used when the materialized view is not populated")
	case !unique:
		refusal := failure("55000", `cannot refresh materialized view "%s.%s" concurrently`, name.Schema, name.Name)
		refusal.Hint = "Create a unique index with no WHERE clause on one or more columns of the materialized view."
		return refusal
	}
	return nil
}

func nameOf(relation *pg.RangeVar) schema.Name {
	return schema.Name{Schema: relation.Schemaname, Name: relation.Relname}
}

// asWritten spells a name that may have no schema.
func asWritten(name schema.Name) string { return strings.TrimPrefix(name.SQL(), `"".`) }
