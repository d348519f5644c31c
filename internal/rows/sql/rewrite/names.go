package rewrite

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/alias"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/lift"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// A Relation is what a name in a statement stands for.
type Relation = bind.Relation

// names adds to the binder's index what only the rewrite needs of a catalog.
type names struct {
	*bind.Names
	lifting      *lift.Schema
	spelled      alias.Columns
	commits      bool // some procedure runsAlone
	asksForQuery bool // some definition calls current_query
}

var words = lazy.Compile(`\w+`)

var endsTransaction = lazy.Compile(`(?i)\b(commit|rollback)\b`)

// lockingLoop matches code that may loop over rows that it locks. Only in a block that could commit does PL/pgSQL fetch them one by one.
var lockingLoop = lazy.Compile(`(?is)\bfor\s+(update|share|(no\s+)?key)\b.*\bloop\b`)

// runsAlone reports whether a block or procedure must have nothing before it in its transaction, if the client put nothing there.
func runsAlone(code string) bool {
	return endsTransaction.MatchString(code) || lockingLoop.MatchString(code)
}

func indexNames(catalog *schema.Catalog, server *bind.Server) *names {
	n := &names{Names: bind.Index(catalog, server), lifting: lift.SchemaOf(catalog), spelled: alias.ColumnsOf(catalog)}
	for _, table := range catalog.Tables {
		for _, c := range table.Columns {
			n.asksForQuery = n.asksForQuery || strings.Contains(c.Default, "current_query")
		}
	}
	for _, f := range catalog.Functions {
		n.commits = n.commits || f.Kind == "p" && runsAlone(f.Definition)
		n.asksForQuery = n.asksForQuery || namesQuery.MatchString(f.Definition)
	}
	for _, view := range catalog.Views {
		n.asksForQuery = n.asksForQuery || strings.Contains(view.Definition, "current_query")
	}
	return n
}

// readAlike reports whether two catalogs agree on what any statement takes from all of their definitions.
func (n *names) readAlike(other *names) bool {
	return n.asksForQuery == other.asksForQuery && maps.Equal(n.spelled, other.spelled)
}

func parsePath(setting, user string) []string { return withUser(identifiers(setting), user) }

// withUser puts the login's name for "$user", which never means one of Tine's schemas.
func withUser(path []string, user string) []string {
	if control.Reserved(user) {
		return slices.DeleteFunc(path, func(name string) bool { return name == "$user" })
	}
	for i, name := range path {
		if name == "$user" {
			path[i] = user
		}
	}
	return path
}

// database returns the name by which the session knows its database.
func (t *Translation) database() string {
	if created := t.Branch().Database; created != nil {
		return created.Name
	}
	return t.branch.rewriter.store.Database()
}

// point makes r name another relation, under the name that it had.
func point(r *pg.RangeVar, to schema.Name) {
	if r.Alias == nil && r.Relname != to.Name {
		r.Alias = &pg.Alias{Aliasname: r.Relname}
	}
	r.Catalogname, r.Schemaname, r.Relname = "", to.Schema, to.Name
}

// typeName points a table's row type, or a type that a branch has made or changed, at the branch's.
func (t *Translation) typeName(n *pg.TypeName) {
	name := qualified(n.Names)
	if control.Reserved(name.Schema) && !t.isHome(name) {
		panic(sqlstate.Errorf(sqlstate.UndefinedSchema, `schema "%s" does not exist`, name.Schema))
	}
	if n.PctType || name.Schema == "pg_catalog" || name.Schema == "" && t.HasType(name.Name) {
		return
	}
	if t.Routine && name == (schema.Name{Name: "sqlstate"}) { // a handler's condition is read as an expression, and SQLSTATE '22012' as a cast
		return
	}
	t.Meter.NamedObjects = true
	t.sought.note(typeName, name)
	for _, in := range t.Schemas(name) {
		if own := t.Types[schema.Name{Schema: in, Name: name.Name}]; own != nil {
			n.Names, t.ties.types = nameNodes(own.Home().Schema, own.Home().Name), true
			refuseLost(t.Catalog.Whereabouts(schema.MovedType, own.Name))
			t.admitType(own)
			return
		}
	}
	var real schema.Name
	switch relation := t.Find(name); {
	case relation.Table != nil:
		real = t.builder.Rows(relation.Table)
	case relation.View != nil && (relation.View.Kind == "v" || relation.View.Rows != nil):
		defer t.builder.Under(views.Lookup{})() // a routine's signature and its caller must name the same type
		real = t.view(relation.View)
	default:
		written := n.Names
		t.pointAtMoved(schema.MovedType, &n.Names)
		if control.Reserved(name.Schema) || relation.View != nil || relation.Sequence != nil {
			return
		}
		if qualified(n.Names) == name {
			t.hideLaterType(n, name)
		} else {
			t.hideMovedType(n, written)
		}
		return
	}
	n.Names = nameNodes(real.Schema, real.Name)
}

func (t *Translation) usersFunctions(names []string) []string {
	return must(t.branch.rewriter.runtime.UsersFunctions(t.Context, names))
}
