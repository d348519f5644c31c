package rewrite

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/guard"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// A Translation rewrites the parse tree of one statement in place.
type Translation struct {
	Context context.Context
	Catalog *schema.Catalog
	Path    []string // the schemas of the search path

	*shared
	result       Statement
	text         string   // what the locations in the tree refer to
	temp         []string // the session's temporary relations
	tempOIDs     bool     // one of those may have a regclass or the like
	paramTypes   string   // see Scope.Types
	noArgs       bool
	serializable bool
	watched      bool     // see Scope.Watched
	mainOnly     bool     // see main_only.go
	given        paramSet // the optional parameters that are not NULL

	// Where the statement stands.
	inRoutine   bool
	outermost   bool              // the routine is never inlined
	ownBlock    bool              // the routine is the client's own DO block
	alters      bool              // the statement may change the schema as it runs; see block.go
	probing     *schema.Table     // it is a constraint's search, for such a row in $1, which no policy restricts
	transitions views.Transitions // of the trigger that the routine serves
	variables   *variables
	openFields  []string // that a later function could stand in for

	// What is decided before the walk.
	guarding bool // the statement may read versioned rows
	bound    *bind.Result
	guards   *guard.Guard
	several  bool                         // it may write a table in more than one place
	reads    map[*pg.Node]views.Read      // the tables that are read inline
	forms    map[*schema.Table]views.Scan // see scan.go
	placed   map[*pg.RangeVar]bool        // the tables whose ctid is named
	mixed    map[any]bool                 // see unmixed.go
	bare     *pg.RangeVar                 // the table that is written without its general view

	// What changes during it.
	ctes      []*pg.CommonTableExpr  // in scope
	aliases   map[schema.Name]string // of tables that share a name
	shown     bool                   // in a temporary table's definition, which the catalogs show as the server has it
	allowXmax bool                   // in an upsert's RETURNING
	checks    *[]string              // for the WHERE of the query being walked; see shared.go
	serial    int
	usesToken bool
	runsCode  bool // of the user's
}

// shared is common to a statement and the views and functions that it brings in.
type shared struct {
	branch       *Branch
	space        *space
	builder      *views.Builder
	hooks        Hooks
	ask          func(sql string, args ...string) [][]string
	doubt        doubt
	lookups      int        // see spend
	describing   bool       // the statement will not run
	holders      [][]string // of the session's temporary functions, once asked for
	inSharedCopy bool       // the routine being copied serves other sessions too
	idle         bool       // no transaction block is open
	private      bool       // the result holds only for this session, now
	calls        bool       // it names a copy of a function
	namesTypes   bool       // of the user's
	namesObjects bool       // the result depends on the catalog
}

func (b *Branch) translation(ctx context.Context, scope Scope, doubt doubt) *Translation {
	t := &Translation{
		Context: ctx, Catalog: b.space.Catalog, Path: b.space.path, temp: scope.Temp, noArgs: scope.NoArgs, serializable: scope.Serializable,
		paramTypes: scope.Types, watched: scope.Watched, tempOIDs: scope.tempOIDs,
		shared: &shared{branch: b, space: b.space, hooks: b.rewriter.options.Hooks, ask: scope.Ask, describing: scope.Describing, idle: scope.Idle, doubt: doubt},
	}
	t.builder = b.space.Builder(translator{t})
	return t
}

// nested starts on a definition, which sees nothing of the statement or the session.
func (t *Translation) nested(path []string) *Translation {
	return &Translation{Context: t.Context, Catalog: t.Catalog, Path: path, shared: t.shared}
}

func (t *Translation) run(sql string) (*Statement, error) {
	t.text = sql
	err := attempt(func() {
		statements := parseAll(sql)
		if len(statements) > 0 && !t.passes(statements[0]) || len(statements) > 1 {
			t.translate(parseOne(statements))
		} else {
			t.result.SQL, t.result.schemaless = sql, true
		}
	})
	if err == nil {
		err = t.builder.Build(t.Context)
	}
	if err != nil {
		return nil, err
	}
	result := t.result
	result.space = t.space
	if t.namesTypes { // the same name may be another type in another generation, and backends keep plans by their text
		result.SQL += "\n/* " + t.Catalog.Generation + " */"
	}
	if !result.schemaless && t.space.asksForQuery(sql) {
		result.SQL += fmt.Sprintf(" /*tine query %x*/", sql)
	}
	if result.inline {
		result.SQL = t.branch.rewriter.runtime.Seal(t.mark(), result.SQL)
	}
	result.Calls, result.RunsCode = t.calls, t.runsCode || t.calls
	result.original, result.tempOIDs = sql, (len(result.CreatesTemp) > 0 || t.runsCode && t.space.keepsState.Load()) &&
		(mayMakeAlias.MatchString(sql) || len(t.space.names.spelled) > 0)
	result.namesRole = strings.Contains(strings.ToLower(sql), ReplicationRole)
	result.Opaque = result.Opaque || t.runsCode && t.space.keepsState.Load()
	result.settleWatch()
	return &result, nil
}

func (t *Translation) translate(statement *pg.Node) {
	if slices.ContainsFunc(t.Path, reserved) {
		panic(sqlstate.Errorf(sqlstate.Denied, "permission denied for a schema in search_path"))
	}
	if t.doubt == unsure {
		panic(errUnsure)
	}
	if t.hooks.Expression != nil {
		t.bind(statement)
		for _, c := range t.bound.Columns(syntax.Unwrap(statement)) {
			t.result.Origins = append(t.result.Origins, c.Origin)
		}
		t.spellResults(statement)
	}
	s := statement.GetSelectStmt()
	var finish func()
	t.watch(statement)
	t.prepare(statement)
	t.confirmWatch(statement)
	if !t.noArgs && len(t.placed) == 0 {
		finish = t.shape(statement)
	}
	if t.statement(statement) {
		if finish != nil {
			finish()
		}
		t.result.SQL = deparse(statement)
		if statement.GetDeclareCursorStmt() != nil || statement.GetPrepareStmt() != nil {
			t.result.SQL = withOriginal(t.result.SQL, t.text)
		}
		t.result.NeedsContext = !t.result.inline || t.usesToken || t.runsCode || t.result.Writes
		t.result.Short = t.result.Short && !t.result.NeedsContext
		// One that may never pass a gate cannot find out by itself that the schema has changed.
		t.result.final = t.result.final || t.namesObjects && (!t.result.readsTable || s != nil && mayFoldAway(s))
		return
	}
	if t.doubt != confirmed {
		panic(errUnsure)
	}
	t.branch.altering = true
	if ddl.Handles(statement) {
		t.alter()
		return
	}
	panic(unsupported("%s", commandOf(statement)))
}

// statementText translates a statement that is part of a definition.
func (t *Translation) statementText(sql string) string {
	statement := parse(sql)
	t.inner(statement)
	return deparse(statement)
}

// inner translates a statement that is not the client's own.
func (t *Translation) inner(statement *pg.Node) {
	t.prepare(statement)
	if !t.passes(statement) && !t.statement(statement) {
		panic(unsupported("%s inside a function", commandOf(statement)))
	}
}

// statement translates a statement, or reports that it is not one that the rewriter knows.
func (t *Translation) statement(n *pg.Node) bool {
	t.survey(n)
	switch n.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
		if into := n.GetSelectStmt().GetIntoClause(); into != nil && !t.createsTemp(into.Rel) {
			return false
		}
		if ddl.Handles(n) {
			t.admit()
		}
		t.query(n)
		t.watchLater(n)
		t.checkTempRows(n)
		return true
	}
	known := t.utility(n)
	if known && ddl.Handles(n) {
		t.admit()
	} else if known {
		t.watchLater(n)
	}
	return known
}

// query translates a SELECT, or a statement that writes rows, at the top level.
func (t *Translation) query(n *pg.Node) {
	if s := n.GetSelectStmt(); s != nil {
		// PostgreSQL may inline a function's query, as it would a view's.
		t.selection(s, t.inRoutine && !t.outermost)
		return
	}
	switch helpers := t.write(n); {
	case len(helpers.GetCtes()) == 0:
	case n.GetSelectStmt() != nil:
		n.GetSelectStmt().WithClause = helpers
	default:
		n.GetInsertStmt().WithClause = helpers
	}
}

// walk translates all that is inside a part of a tree.
func (t *Translation) walk(m proto.Message) {
	switch v := m.(type) {
	case *pg.Node:
		if v == nil {
			return
		}
		defer t.checkMixed(v)()
		defer t.checkShared(v)()
		defer t.checkLabels(v)()
		if t.node(v) {
			return
		}
	case *pg.TypeName:
		t.typeName(v)
	case *pg.CollateClause:
		t.pointAtMoved(schema.MovedCollation, &v.Collname)
	case *pg.RangeVar, *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.FuncCall:
		if r, ok := v.(*pg.RangeVar); ok && t.Resolve(r).Temp {
			r.Schemaname = "pg_temp"
			return
		}
		panic(unsupported("a reference to a table in this place"))
	}
	eachChild(m, t.walk)
}

func (t *Translation) walkAll(lists ...[]*pg.Node) {
	for _, list := range lists {
		for _, n := range list {
			t.walk(n)
		}
	}
}

// node translates the nodes that need more than a walk of their children, and reports whether n is one.
func (t *Translation) node(n *pg.Node) bool {
	switch v := n.Node.(type) {
	case *pg.Node_AConst, *pg.Node_ParamRef, *pg.Node_String_:
	case *pg.Node_ResTarget:
		keepName(v.ResTarget, func() { eachChild(v.ResTarget, t.walk) })
	case *pg.Node_RangeVar:
		t.relation(n)
	case *pg.Node_SelectStmt:
		t.selection(v.SelectStmt, true)
	case *pg.Node_SubLink:
		t.walk(v.SubLink.Testexpr)
		t.selection(v.SubLink.Subselect.GetSelectStmt(), v.SubLink.SubLinkType == pg.SubLinkType_ANY_SUBLINK)
	case *pg.Node_ColumnRef:
		if !t.rewordMessage(n) {
			t.columnRef(v.ColumnRef)
		}
	case *pg.Node_FuncCall:
		if name := qualified(v.FuncCall.Funcname); t.builtin(v.FuncCall.Funcname, sequenceFunctions...) && len(t.functions(name)) == 0 {
			t.callSequence(n, name.Name)
			break
		}
		eachChild(v.FuncCall, t.walk)
		if !t.guards.Owns(v.FuncCall) && !t.hooked(n) {
			t.call(n)
		}
	case *pg.Node_TypeCast:
		eachChild(v.TypeCast, t.walk)
		t.clockCast(v.TypeCast)
		t.hooked(n)
	case *pg.Node_AExpr:
		eachChild(v.AExpr, t.walk)
		t.hooked(n)
	case *pg.Node_SqlvalueFunction:
		if !t.hooked(n) {
			t.clockKeyword(n)
		}
	case *pg.Node_RangeTableSample:
		t.sample(n)
	default:
		return false
	}
	return true
}

func (t *Translation) hooked(n *pg.Node) bool {
	done := t.hooks.Expression != nil && must(t.hooks.Expression(t, n))
	t.usesToken, t.namesObjects, t.calls = t.usesToken || done, t.namesObjects || done, t.calls || done
	return done
}

// fresh returns a name that nothing else in the statement has.
func (t *Translation) fresh(stem string) string {
	t.lookups += 100 // what is named must be parsed and planned too
	t.spend()
	t.serial++
	return fmt.Sprint("tine_", stem, t.serial)
}

// noteWrite records that the statement changes or locks rows.
func (t *Translation) noteWrite(command string) {
	t.result.Writes = true
	if t.result.modifies == "" {
		t.result.modifies = command
	}
}

// noteState records that the statement may leave state in its session.
func (t *Translation) noteState() {
	if t.inRoutine {
		t.space.keepsState.Store(true)
	}
}
