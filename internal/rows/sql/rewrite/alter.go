package rewrite

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sql/temporary"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// step is an element of the argument of tine_run.alter. Without SQL or Begins it is a notice.
type step struct {
	SQL        string  `json:"sql,omitempty"`
	Signature  string  `json:"signature,omitempty"`
	Token      string  `json:"token,omitempty"`
	Counts     bool    `json:"counts,omitempty"`
	Moves      int64   `json:"moves,omitempty"`
	Begins     bool    `json:"begins,omitempty"`
	Adds       bool    `json:"adds,omitempty"`
	Alters     []int64 `json:"alters,omitempty"`
	Touches    []int64 `json:"touches,omitempty"`
	Code       string  `json:"code,omitempty"`
	Message    string  `json:"message,omitempty"`
	Detail     string  `json:"detail,omitempty"`
	Table      string  `json:"table,omitempty"`
	Constraint string  `json:"constraint,omitempty"`
}

const alterSettingsSQL = `SELECT name, setting
	FROM pg_catalog.unnest('{TimeZone,timezone_abbreviations,DateStyle,IntervalStyle,lc_monetary,lc_numeric,lc_time,array_nulls,xmloption,xmlbinary,bytea_output,
		extra_float_digits,transform_null_equals,check_function_bodies,plpgsql.extra_errors,plpgsql.extra_warnings}'::text[]) name,
		pg_catalog.current_setting(name, true) setting WHERE setting <> ''`

// changeSchema takes a client's statement that the walk does not know.
func (t *Translation) changeSchema(statement *pg.Node) {
	if t.doubt != confirmed {
		panic(errUnsure)
	}
	t.branch.altering = true
	if !ddl.Handles(statement) {
		panic(syntax.UnsupportedCommand(statement, commandOf(statement)))
	}
	t.alter(new(string), nil)
}

// alter translates a schema change into one statement that takes all its steps. See evaluate for began and settings.
func (t *Translation) alter(began *string, settings map[string]string) {
	b := t.branch
	t.ties.session, t.result = true, Statement{SQL: "DO 'BEGIN END'", NeedsContext: true, Writes: true, Retryable: true, modifies: "DDL"}
	if t.session.Describing || b.view.ReadOnly {
		return
	}
	statement := parse(t.SQL)
	if alone := ddl.Alone(statement); alone != "" && t.alters {
		panic(sqlstate.Errorf(sqlstate.ActiveTransaction, "%s cannot be executed from a function", alone))
	} else if alone != "" && !t.session.Idle {
		panic(sqlstate.Errorf(sqlstate.ActiveTransaction, "%s cannot run inside a transaction block", alone))
	}
	t.refuseLaterInDefinition(statement)
	if ddl.Maintains(statement) {
		t.builder.Differs(differsInVacuum)
	}
	request := ddl.Request{Branch: b.view.Branch, Payer: b.payer(), Catalog: t.Catalog, Own: b.generation, SQL: t.SQL, Fresh: b.view.Database != nil, Path: t.Path, Settings: map[string]string{}}
	request.Temporary = temporary.Sources(&t.Statement, statement, t.Ask)
	dropsTemp := temporary.SplitDrop(&t.Statement, statement)
	if dropsTemp != "" {
		request.SQL, t.result.Opaque = deparse(statement), true
	}
	request.Committed = func() (*schema.Catalog, error) { return b.committed(t.Context) }
	for _, setting := range t.Ask(alterSettingsSQL) {
		request.Settings[setting[0]] = setting[1]
	}
	texts := t.SQL
	if statement.GetAlterTableStmt() != nil {
		for _, f := range reachedIn(t.Catalog, calledIn(statement)) {
			texts += f.Definition
		}
	}
	for _, named := range customSetting.FindAllStringSubmatch(texts, -1) {
		t.readsCustom = true
		if value, set := settings[strings.ToLower(named[1])]; set {
			request.Settings[named[1]] = value
			continue
		}
		for _, setting := range t.Ask(`SELECT value FROM tine_run.current_setting($1, true) value WHERE value IS NOT NULL`, named[1]) {
			if control.IsCustom(named[1]) && !strings.HasPrefix(strings.ToLower(named[1]), "tine") {
				request.Settings[named[1]] = setting[0]
			}
		}
	}
	for name, value := range settings {
		if _, read := request.Settings[name]; read {
			request.Settings[name] = value
		}
	}
	readsClock := false
	request.Evaluate = func(expression string) (*string, error) {
		readsClock = readsClock || namesClock.MatchString(expression) || len(reachedIn(t.Catalog, calledIn(parse("SELECT "+expression)))) > 0
		t.readsCustom = t.readsCustom || !clockOnly.MatchString(expression)
		return t.evaluate(expression, began, settings)
	}
	change := t.planChange(request)
	t.buildAdded(change)

	steps := t.settledSteps(statement)
	if readsClock && t.alters { // a procedure that commits begins each attempt afresh, and cannot always be given the first one's time
		steps = append(steps, step{SQL: fmt.Sprintf("SELECT %s WHERE tine_run.now() OPERATOR(pg_catalog.<>) %s::pg_catalog.timestamptz", refusal(errDefaultsTime), schema.Literal(*began))})
	}
	for _, notice := range change.Notices {
		steps = append(steps, step{Code: notice.Code, Message: notice.Message, Detail: notice.Detail})
	}
	if dropsTemp != "" {
		steps = append(steps, step{SQL: dropsTemp})
	}
	call, counts := t.takeSteps(slices.Concat(t.refreshSteps(statement), t.beginningSteps(change), steps), change)
	t.result.SQL, t.result.Tag = "INSERT INTO tine_run.tally SELECT FROM pg_catalog.generate_series(1, "+call+")", change.Tag
	if counts {
		t.result.Tag = "SELECT"
	}
}

var (
	namesClock      = lazy.Compile(`(?i)\b(now|transaction_timestamp|current_(date|time(stamp)?)|localtime(stamp)?)\b`)
	errDefaultsTime = unsupported("adding a column whose default reads the clock, in a procedure that has rolled back or has a literal such as 'now',")
)

// planned is a change, and what it was planned for.
type planned struct {
	sql     string
	catalog *schema.Catalog
	change  *ddl.Change
}

// planChange keeps a statement's plan while it is run again for the texts that its steps execute.
// They are translated for the generation that the plan enters, and another plan would enter another.
func (t *Translation) planChange(request ddl.Request) *ddl.Change {
	t.refuseChangeAsOther()
	known := &t.branch.translations
	if last := known.planned; !t.alters && known.misses > 0 && last.sql == request.SQL && last.catalog == request.Catalog {
		return last.change
	}
	change := must(t.branch.rewriter.store.Alter(t.Context, request))
	known.planned = planned{request.SQL, request.Catalog, change}
	return change
}

// customSetting matches where a default may read one of the application's settings.
var customSetting = lazy.Compile(`(?i)current_setting\s*\(\s*'(\w+\.[\w.]+)'`)

// clockOnly matches the usual defaults that have to be evaluated, and that surely read none of them.
var clockOnly = lazy.Compile(`^CAST\(\((now\(\)|CURRENT_DATE|CURRENT_TIMESTAMP)\) AS (date|timestamp(\(\d\))? with(out)? time zone)\)$`)

// evaluate is ddl.Request.Evaluate. Outside a transaction block each question has a clock of its own, so a statement's first sets began for the rest.
// The settings of a routine that makes the change hold only while the expression is computed.
func (t *Translation) evaluate(expression string, began *string, settings map[string]string) (*string, error) {
	now := *t.branch
	now.translations = translations{} // or a block that is being translated would be taken up again
	query, err := now.rewrite(t.Context, "SELECT "+expression, Scope{SearchPath: now.searchPath, Temp: t.Temp, NoArgs: true, Generated: true, Ask: t.session.Ask}, confirmed)
	if err != nil {
		return nil, err
	}
	rows := t.Ask(`SELECT packed IS NULL, packed, tine_run.pack(tine_run.now()), tine_run.swap_settings(before) FROM (
		SELECT before, CASE WHEN pg_catalog.num_nulls(pg_catalog.set_config('tine.context', pg_catalog.split_part($1, E'\n', 1), true),
			CASE WHEN $2 NOT IN ('', tine_run.pack(tine_run.now())) THEN pg_catalog.set_config('tine.began', $2, true) END) IS NOT NULL
		THEN (SELECT tine_run.pack(value) FROM (`+query.SQL+`
		) evaluated (value)) END AS packed FROM tine_run.swap_settings($3::pg_catalog.text::pg_catalog.jsonb) before OFFSET 0) bound`,
		now.Token, *began, string(must(json.Marshal(settings))))
	if len(rows) == 0 { // the session has the server's own error
		return nil, unsupported("a default that fails for the rows that a table has")
	}
	*began = cmp.Or(*began, rows[0][2])
	if rows[0][0] == "t" {
		return nil, nil
	}
	return &rows[0][1], nil
}

// beginningSteps returns the one that takes a change's locks.
func (t *Translation) beginningSteps(change *ddl.Change) []step {
	if change.Catalog == nil || change.Catalog == t.Catalog {
		return nil
	}
	altered, touched := changedTables(t.Catalog, change.Catalog)
	adds := ddl.OnlyAdds(must(t.branch.committed(t.Context)), t.Catalog, change.Catalog, func(name string) bool {
		return len(t.Builtins(name)) > 0 || t.IsType(schema.Name{Name: name})
	})
	return []step{{Begins: true, Adds: adds, Alters: altered, Touches: touched}}
}

// takeSteps returns the call that takes some steps and then those of a change, and whether its result is the tag's count.
func (t *Translation) takeSteps(first []step, change *ddl.Change) (call string, counts bool) {
	b, steps := t.branch, append([]step{}, first...) // never JSON's null
	later := *b                                      // the branch as each step finds it
	for _, s := range change.Steps {
		next := step{SQL: s.SQL, Counts: s.Counts, Moves: s.Moves}
		if s.Fills != nil {
			rules.OneMeaning(t.Catalog.Bypasses(&s.Fills.Object), t.Catalog.Functions)
		}
		if s.Enters != "" {
			if err := later.adopt(t.Context, s.Enters); err != nil {
				panic(err)
			}
			next.Token = later.Token
		}
		if s.Catalog == nil && s.Fail == nil {
			next.Signature = b.rewriter.runtime.Sign(b.lineage, s.SQL)
		} else if s.Catalog != nil {
			scope := Scope{SearchPath: b.searchPath, Temp: t.Temp, NoArgs: true, Generated: true, Ask: t.session.Ask, role: t.roleOf(s)}
			statement := must(later.rewrite(t.Context, s.SQL, scope, confirmed))
			next.SQL, t.result.Opaque = statement.SQL, t.result.Opaque || statement.Opaque
		}
		if s.Fail != nil {
			next.Code, next.Message, next.Table, next.Constraint = s.Fail.Code, s.Fail.Message, s.Fail.TableName, s.Fail.ConstraintName
		}
		steps, counts = append(steps, next), counts || s.Counts
	}
	return "tine_run.alter(" + schema.Literal(string(must(json.Marshal(steps)))) + ")", counts
}
