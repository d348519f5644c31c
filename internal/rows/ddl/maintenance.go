package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch has no indexes or heaps of its own to rebuild. REINDEX and CLUSTER run on the empty copy, for
// their errors and for the index that CLUSTER marks. The forms that no transaction may hold do nothing.

// maintenance is one of those two.
type maintenance struct {
	tag      string
	relation schema.Name // as written, if it names one
	schema   string      // likewise
}

// Maintains reports whether a statement is one.
func Maintains(node *pg.Node) bool {
	return node.GetReindexStmt() != nil || node.GetClusterStmt() != nil
}

func isConcurrently(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "concurrently" }

// aloneMaintenance is Alone for them.
func aloneMaintenance(node *pg.Node) string {
	switch reindex, cluster := node.GetReindexStmt(), node.GetClusterStmt(); {
	case slices.ContainsFunc(reindex.GetParams(), isConcurrently):
		return "REINDEX CONCURRENTLY"
	case reindex.GetKind() == pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
		return "REINDEX SCHEMA"
	case reindex.GetKind() == pg.ReindexObjectType_REINDEX_OBJECT_DATABASE:
		return "REINDEX DATABASE"
	case cluster != nil && cluster.Relation == nil:
		return "CLUSTER"
	}
	return ""
}

func (s *statement) admitReindex(n *pg.ReindexStmt) error {
	if n.Kind == pg.ReindexObjectType_REINDEX_OBJECT_SYSTEM {
		return refuse("REINDEX SYSTEM is not supported")
	}
	s.maintains, n.Params = &maintenance{tag: "REINDEX"}, slices.DeleteFunc(n.Params, isConcurrently)
	if n.Relation != nil {
		s.maintains.relation = nameOf(n.Relation)
	} else if n.Kind == pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA {
		s.maintains.schema = n.Name
	}
	return nil
}

func (s *statement) admitCluster(n *pg.ClusterStmt) {
	s.maintains = &maintenance{tag: "CLUSTER"}
	if n.Relation != nil {
		s.maintains.relation = nameOf(n.Relation)
	}
	if n.Indexname != "" {
		s.trims = &trimmingChange{table: s.maintains.relation}
	}
}

// skipsMaintenance reports whether the statement is of a form that a scratch database cannot run.
func (a *attempt) skipsMaintenance(ctx context.Context) (bool, error) {
	m := a.s.maintains
	a.tag = m.tag
	if m.schema != "" && !hasSchema(a.Catalog, m.schema) {
		return true, failure("3F000", "schema %q does not exist", m.schema)
	} else if m.relation.Name == "" {
		return true, nil
	}
	partitioned, err := a.conn.Exec(ctx, `SELECT FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass($1) AND relkind IN ('p', 'I')`, asWritten(m.relation))
	return partitioned.RowsAffected() > 0, err
}
