// Package temporary knows a session's temporary relations and functions, which PostgreSQL keeps by itself. It finds
// them in statements, and spells out what they take from the branch's schema, which the server's catalogs lack.
package temporary

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// ReadBy reports whether a query names a temporary relation, which makes a view of it temporary.
func ReadBy(in *analysis.Statement, query *pg.Node) bool {
	return syntax.Contains(query, func(n *pg.Node) bool {
		r := n.GetRangeVar()
		return r != nil && in.IsTemp(schema.Name{Schema: r.Schemaname, Name: r.Relname}) &&
			!syntax.Contains(query, func(n *pg.Node) bool { return n.GetCommonTableExpr().GetCtename() == r.Relname })
	})
}

var (
	relationKinds = []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_INDEX}
	partKinds     = []pg.ObjectType{pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_TRIGGER}
)

// Point reports whether DROP or COMMENT names a temporary relation or a part of one, and if so qualifies the name.
func Point(in *analysis.Statement, kind pg.ObjectType, object *pg.Node) bool {
	names, parts := &[]*pg.Node{}, 0
	switch {
	case kind == pg.ObjectType_OBJECT_TYPE:
		names = &object.GetTypeName().Names
		if !in.IsTemp(syntax.Qualified(*names)) {
			return false
		}
	case slices.Contains(partKinds, kind):
		names, parts = &object.GetList().Items, 1
	case slices.Contains(relationKinds, kind):
		names = &object.GetList().Items
	}
	end := len(*names) - parts
	if end <= 0 || !in.Find(syntax.Qualified((*names)[:end])).Temp {
		return false
	}
	*names = append(syntax.NameNodes("pg_temp"), (*names)[end-1:]...)
	return true
}
