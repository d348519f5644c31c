package rewrite

import (
	"encoding/binary"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/guard"
	"github.com/tinedb/tine/internal/rows/sql/policy"
)

// scope is where the statement stands, for the binder.
func (t *Translation) scope() bind.Scope {
	return bind.Scope{Names: t.space.names.Names, Path: t.Path, Temp: t.temp, TempFunctions: t.tempFunctions, Routine: t.inRoutine, Hiding: t.variables.hiding()}
}

const tempColumnsSQL = `SELECT attname, pg_catalog.format_type(atttypid, NULL) FROM pg_catalog.pg_attribute
	WHERE attrelid = pg_catalog.to_regclass('pg_temp.' || pg_catalog.quote_ident($1)) AND attnum > 0 AND NOT attisdropped ORDER BY attnum`

// bind finds out what the statement now means.
func (t *Translation) bind(statement *pg.Node) {
	scope := t.scope()
	scope.Given = t.probing
	for types := t.paramTypes; len(types) >= 4; types = types[4:] {
		scope.Params = append(scope.Params, binary.BigEndian.Uint32([]byte(types[:4])))
	}
	if t.tempOIDs { // which is worth a question, and a translation that no other session can share
		scope.TempColumns = func(name string) [][]string { return t.Ask(tempColumnsSQL, name) }
	}
	t.bound = bind.Bind(statement, scope)
	t.guards = guard.New(t.bound, t.fresh)
}

// prepare takes a statement through the passes that come before its rewriting.
// Those that spell out what it leaves unsaid change the tree, so it is bound again after them.
func (t *Translation) prepare(statement *pg.Node) {
	check(policy.Syntax(statement))
	t.bind(statement)
	t.settleFields(statement)
	t.place(statement)
	t.typeWrittenRows(statement)
	if t.hooks.Expression != nil {
		if t.castVariables(statement) {
			t.bind(statement)
		}
		t.castToNames(statement)
		t.spellNames(statement)
	}
	t.bind(statement)
	t.findMixed(statement)
	if !ddl.Handles(statement) { // a change of the schema runs nothing, unless it turns out to be of temporary objects
		t.admit()
	}
}

// stored translates an expression of a definition, which has no subquery.
func (t *Translation) stored(e *pg.Node) {
	t.bind(e)
	t.admit()
	t.walk(e)
}

func (t *Translation) admit() {
	check(policy.Functions(t.bound))
}

func check(refusal error) {
	if refusal != nil {
		panic(refusal)
	}
}

// include prepares a view's query that is about to be put into the statement.
func (t *Translation) include(query *pg.Node) *pg.Node {
	inner := t.nested(nil)
	inner.bind(query)
	inner.admit()
	t.bound.Include(inner.bound)
	t.guarding = true
	return query
}

// survey notes what must be known of the whole statement before any part is translated.
func (t *Translation) survey(statement *pg.Node) {
	writes := 0
	inspect(statement, func(n *pg.Node) bool {
		switch v := n.Node.(type) {
		case *pg.Node_RangeVar:
			t.guarding = t.guarding || !t.resolve(schema.Name{Schema: v.RangeVar.Schemaname, Name: v.RangeVar.Relname}).System
		case *pg.Node_FuncCall:
			t.guarding = t.guarding || len(t.bound.Of(n).Routines) > 0
		case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
			writes++
		}
		return true
	})
	t.guarding, t.several = t.guarding || writes > 0, writes > 1
	if t.several {
		t.checkUnreadCascades(statement)
	}
	if t.guarding {
		t.guards.Widen(statement)
	}
}

// guardFrom guards the FROM and WHERE of a write, and returns the new FROM.
func (t *Translation) guardFrom(from []*pg.Node, where *pg.Node) []*pg.Node {
	return t.guards.From(from, where)
}

// twin copies a part of the statement. Unlike a clone, it is guarded no more than the original.
func (t *Translation) twin(n *pg.Node) *pg.Node {
	t.lookups += 4 * proto.Size(n) // each WHEN of a MERGE repeats all the earlier ones
	t.spend()
	return t.guards.Clone(n)
}

func (t *Translation) aggregates(e *pg.Node) bool { return t.scope().Aggregates(e) }

func (t *Translation) returnsSet(e *pg.Node) bool { return t.scope().ReturnsSet(e) }

func (t *Translation) volatile(f *pg.FuncCall) bool {
	return t.scope().Traits(qualified(f.Funcname)).Volatile
}

// constant reports whether e names no column or variable.
func constant(e *pg.Node) bool {
	return !contains(e, func(n *pg.Node) bool { return n.GetColumnRef() != nil || n.GetSubLink() != nil })
}

var comparisons = []string{"=", "<", ">", "<=", ">="}

// builtin reports whether a type or function is PostgreSQL's own, with one of these names.
func (t *Translation) builtin(nodes []*pg.Node, among ...string) bool {
	name := qualified(nodes)
	// A temporary table's type could hide the built-in one.
	return slices.Contains(among, name.Name) && (name.Schema == "pg_catalog" || name.Schema == "" && !slices.Contains(t.temp, name.Name))
}
