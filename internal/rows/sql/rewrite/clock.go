package rewrite

// The door may begin a transaction again behind its client's back, and PostgreSQL cannot be told when one began.
// So whatever reads that time is pointed at a stand-in, which can be. See runtime_clock.sql in package views.

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

const (
	// BeganSQL gives the time at which the transaction began, in a form that no setting affects.
	BeganSQL = "SELECT pg_catalog.to_json(pg_catalog.now()) OPERATOR(pg_catalog.#>>) '{}'"
	// BackdateSQL takes such a time, and makes it the transaction's.
	BackdateSQL = "SELECT pg_catalog.set_config('tine.began', $1, true) IS NULL"
	// BackdateAheadSQL follows BindSessionSQL, and does so for a procedure's first transaction.
	BackdateAheadSQL = "SELECT pg_catalog.set_config('tine.began', $1, false) IS NULL"
)

// clockLiteral matches what PostgreSQL may read as the time at which it plans a statement.
var clockLiteral = lazy.Compile(`(?i)^.{0,60}\b(now|today|tomorrow|yesterday)\b.{0,60}$`)

// clockTypes has the type of each keyword that reads the clock.
var clockTypes = map[string]string{
	"current_timestamp": "timestamptz", "localtimestamp": "timestamp", "current_date": "date", "current_time": "timetz", "localtime": "time",
}

// callsClock reports whether a call of a built-in function reads the transaction's time.
func callsClock(name string, args int) bool {
	return name == "now" || name == "transaction_timestamp" || name == "age" && args == 1
}

// mayReplaceClock is asked of each reading of the clock. If it says no, the statement is marked for the door.
func (t *Translation) mayReplaceClock() bool {
	t.result.RealClock = t.result.RealClock || t.clause == tempDefinition
	return t.clause != tempDefinition && t.likeness == nil
}

// noteClock takes a function's literal that matches clockLiteral, which may be read as a time.
func (t *Translation) noteClock(literal *pg.Node) {
	t.space.bakes.Store(true)
	switch text := strings.ToLower(literal.GetAConst().GetSval().GetSval()); {
	case len(strings.Fields(text)) > 2, t.Bound != nil && t.Bound.Of(literal).Wanted.Is("text", "varchar"):
	case strings.Contains(text, "now"):
		t.space.codeClock.Store(true)
	default:
		t.space.codeDay.Store(true)
	}
}

func mayHoldTime(kind *bind.Type) bool {
	if kind.Element != nil {
		return mayHoldTime(kind.Element)
	}
	return kind.Category == "D" || kind.Kind == "c" || kind.Kind == "r" || kind.Kind == "m"
}

// mayBeText leaves out a literal, which noteClock sees.
func (t *Translation) mayBeText(value *pg.Node) bool {
	if t.Bound == nil || value.GetAConst() != nil || syntax.IsStar(value) {
		return false
	}
	kind := t.Bound.Of(value).Type
	if kind != nil && kind.Element != nil {
		kind = kind.Element
	}
	return kind == nil || kind.Category == "S"
}

// clockKeyword translates CURRENT_DATE and its kin.
func (t *Translation) clockKeyword(n *pg.Node) {
	value := n.GetSqlvalueFunction()
	op, rounded := strings.CutSuffix(value.Op.String(), "_N")
	name := syntax.Keyword(op, "SVFOP_")
	switch {
	case clockTypes[name] == "", !t.mayReplaceClock():
	case rounded:
		n.Node = expression(`CAST(tine_run."` + name + `"() AS pg_catalog.` + clockTypes[name] + `(0))`).Node
		n.GetTypeCast().TypeName.Typmods[0] = pg.MakeAConstIntNode(int64(value.Typmod), -1)
	default:
		n.Node = expression(`tine_run."` + name + `"()`).Node
	}
}

// clockCast translates 'now'::text::date and the like, which is how schemas from before PostgreSQL 10 spell those keywords.
// Any other text may turn out to be 'now' too.
func (t *Translation) clockCast(cast *pg.TypeCast) {
	text, target := cast.GetArg().GetTypeCast(), qualified(cast.GetTypeName().GetNames()).Name
	isNow := text.GetArg().GetAConst().GetSval().GetSval() == "now" && qualified(text.TypeName.Names).Name == "text" && len(cast.TypeName.ArrayBounds) == 0
	switch {
	case !slices.Contains(slices.Collect(maps.Values(clockTypes)), target):
	case isNow && t.mayReplaceClock():
		cast.Arg = expression("tine_run.now()")
	case t.Bound != nil && t.clause != tempDefinition && !t.Bound.Of(cast.Arg).Untyped && t.Bound.Of(cast.Arg).Type.Is("text", "varchar", "bpchar"):
		cast.Arg = expression("tine_run.timely($1)", cast.Arg)
	}
}
