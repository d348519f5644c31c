package rewrite

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// The walk has each query guarded, and points the names of a statement at the branch's objects.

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
		t.checkLater(n)
		if t.spells() {
			t.objects.CheckTempRows(n, t.result.writesTemp, t.result.CreatesTemp)
		}
		return true
	}
	if t.Routine {
		t.space.commands.Store(true)
	}
	known := t.utility(n)
	if known && ddl.Handles(n) {
		t.admit()
	} else if known {
		t.checkLater(n)
	}
	return known
}

// query translates a SELECT, or a statement that writes rows, at the top level.
func (t *Translation) query(n *pg.Node) {
	if s := n.GetSelectStmt(); s != nil {
		// PostgreSQL may inline a function's query, as it would a view's.
		t.selection(s, t.Site == analysis.Body)
		return
	}
	switch helpers := t.write(n); {
	case len(helpers.GetCtes()) == 0:
	case n.GetSelectStmt() != nil:
		n.GetSelectStmt().WithClause = helpers
	case n.GetMergeStmt() != nil:
		n.GetMergeStmt().WithClause = helpers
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
		defer t.objects.CheckMixed(v)()
		defer t.sharing.Check(v)()
		if t.likeness == nil { // a plan would show it
			defer t.sharing.Labels(v)()
		}
		t.ties.types = t.ties.types || t.sharing.NamesTypes
		t.refuseLaterIn(v)
		if t.node(v) {
			return
		}
	case *pg.TypeName:
		t.typeName(v)
	case *pg.CollateClause:
		t.refuseLater("collation", qualified(v.Collname))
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
	case *pg.Node_AConst:
		if t.Routine && clockLiteral.MatchString(v.AConst.GetSval().GetSval()) {
			t.noteClock(n)
		}
	case *pg.Node_ParamRef, *pg.Node_String_:
	case *pg.Node_ResTarget:
		keepName(v.ResTarget, func() { eachChild(v.ResTarget, t.walk) })
	case *pg.Node_RangeVar:
		t.relation(n)
	case *pg.Node_RangeFunction:
		t.rangeFunction(n)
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
		if name := qualified(v.FuncCall.Funcname); t.Builtin(v.FuncCall.Funcname, syntax.SequenceFunctions...) && len(t.OwnFunctions(name)) == 0 {
			t.callSequence(n, name.Name)
			break
		}
		t.noteBuiltinCall(v.FuncCall)
		eachChild(v.FuncCall, t.walk)
		if !t.Guards.Owns(v.FuncCall) && !t.hooked(n) {
			t.call(n)
		}
	case *pg.Node_TypeCast:
		eachChild(v.TypeCast, t.walk)
		t.clockCast(v.TypeCast)
		t.hooked(n)
	case *pg.Node_AExpr:
		eachChild(v.AExpr, t.walk)
		if !t.hooked(n) {
			t.operateLent(n)
		}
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
	done := t.spells() && must(t.hooks.Expression(t, n))
	t.uses.token, t.Meter.NamedObjects, t.ties.copies = t.uses.token || done, t.Meter.NamedObjects || done, t.ties.copies || done
	return done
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
	if t.Site != analysis.Client {
		t.space.keepsState.Store(true)
	}
}

// announcement returns, for a routine's SET, the call that must precede it to tell the door. Otherwise it is empty.
func announcement(text string) string {
	var set *pg.VariableSetStmt
	_ = attempt(func() { set = parse(text).GetVariableSetStmt() }) // one that cannot be parsed is not run
	if set == nil {
		return ""
	}
	if strings.EqualFold(set.Name, ReplicationRole) {
		set.Name = BranchReplicationRole
	}
	if strings.HasPrefix(strings.ToLower(set.Name), "transaction") {
		return ""
	}
	if seed := control.Seed(set); seed != "" {
		return "tine_run.set_config('seed', " + schema.Literal(seed) + ", true) IS NOT NULL"
	}
	return fmt.Sprintf("tine_run.note_setting(%s, %t)", schema.Literal(set.Name), set.IsLocal)
}

var movesCursor = lazy.Compile(`(?i)\b(?:FETCH|MOVE|CLOSE)\b`)

// movedCursor names the cursor that a statement of SQL moves or closes, or is empty.
func movedCursor(text string) (name string) {
	if movesCursor.MatchString(text) {
		_ = attempt(func() { // one that cannot be parsed is not run
			statement := parse(text)
			name = statement.GetFetchStmt().GetPortalname() + statement.GetClosePortalStmt().GetPortalname()
		})
	}
	return name
}

// noteCursor is a condition that is never true, and must come before that. It takes an expression for the name.
func noteCursor(name string) string { return "tine_run.note_cursor((" + name + ")::pg_catalog.text)" }

// announced puts a statement of SQL after its announcement, if it has one.
func announced(original, translated string) string {
	if call := announcement(original); call != "" {
		return "SELECT " + call + "; " + translated
	}
	return translated
}

// survey notes what must be known of the whole statement before any part is translated.
func (t *Translation) survey(statement *pg.Node) {
	writes := 0
	inspect(statement, func(n *pg.Node) bool {
		if n.GetMergeStmt() != nil && t.surveyed.orders == nil {
			t.surveyed.orders = t.surveyOrders(statement)
		}
		t.noteLocks(n)
		switch v := n.Node.(type) {
		case *pg.Node_ColumnRef:
			t.surveyed.readsDomain = t.surveyed.readsDomain || t.Bound.Of(n).Origin.Declared != ""
		case *pg.Node_RangeVar:
			t.surveyed.versioned = t.surveyed.versioned || !t.Find(schema.Name{Schema: v.RangeVar.Schemaname, Name: v.RangeVar.Relname}).System
		case *pg.Node_FuncCall:
			t.surveyed.versioned = t.surveyed.versioned || len(t.Bound.Of(n).Routines) > 0
		case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
			writes++
		}
		return true
	})
	t.surveyed.versioned, t.surveyed.writes, t.surveyed.severalWrites = t.surveyed.versioned || writes > 0, writes > 0, writes > 1
	if t.surveyed.severalWrites {
		rules.UnreadCascades(&t.Statement, statement)
	}
	if t.surveyed.versioned {
		t.Guards.Widen(statement)
	}
}

// include prepares a view's query that is about to be put into the statement.
func (t *Translation) include(query *pg.Node) *pg.Node {
	inner := t.nested(nil)
	t.spellOperators(query, nil, t.Path)
	inner.Bind(query)
	inner.admit()
	t.Bound.Include(inner.Bound)
	t.surveyed.versioned = true
	inspect(query, func(n *pg.Node) bool {
		t.noteLocks(n)
		return true
	})
	return query
}

func (t *Translation) noteLocks(n *pg.Node) {
	if n.GetString_().GetSval() == "relation" || n.GetAConst().GetSval().GetSval() == "relation" {
		t.surveyed.namesRelation = true
	}
	if name := n.GetString_().GetSval(); name == "objid" || name == "classid" || name == "objsubid" {
		t.surveyed.namesLockKey = true
	}
}

// NamesRelation reports whether the statement, view or piece of a routine has "relation" as a name or a string, as one does that asks pg_locks about tables.
func (t *Translation) NamesRelation() bool { return t.surveyed.namesRelation }

// NamesLockKey reports likewise whether it names a column in which pg_locks has the key of an advisory lock.
func (t *Translation) NamesLockKey() bool { return t.surveyed.namesLockKey }

// stored translates an expression of a definition, which has no subquery.
func (t *Translation) stored(e *pg.Node) {
	t.Bind(e)
	t.admit()
	t.walk(e)
}

// statementText translates a statement that is part of a definition.
func (t *Translation) statementText(sql string) string {
	statement := parse(sql)
	t.inner(statement)
	return t.withUses(deparse(statement))
}
