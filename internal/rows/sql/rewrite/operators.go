package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/identity"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// forView starts on a view's query. The server binds a view's operators once, so its copy can be made under whatever path they need.
func (t *Translation) forView(view *schema.View, query *pg.Node) *Translation {
	inner := t.nested(identity.Spell(query, t.nested(nil).Scope, nil))
	inner.asCaller, inner.asViewsOwner, inner.Bypasses = true, rules.ReadsAsOwner(view), t.Catalog.Bypasses(&view.Object)
	return inner
}

// underPath runs the statement that creates such a copy under its translation's path.
func (t *Translation) underPath(create string) string {
	if len(t.Path) == 0 {
		return create
	}
	return "SET LOCAL search_path = pg_catalog, " + quoteAll(t.Path) + ", pg_temp; " + create + "; SET LOCAL search_path TO DEFAULT"
}

// spellOperators takes a printed query that the server will bind under a path of the session's or a function's.
func (t *Translation) spellOperators(query *pg.Node, arguments identity.Arguments, path []string) {
	for _, needed := range identity.Spell(query, t.nested(nil).Scope, arguments) {
		if !slices.Contains(path, needed) {
			panic(sqlstate.Hinted(unsupported("a definition that compares an extension's type by JOIN USING or a row IN a query, when used in this way,"),
				"Put schema "+needed+" on the search path."))
		}
	}
}
