package rewrite

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// EXPLAIN gives the plan of a views.Likeness. ANALYZE runs the statement there too, if that does just what it would in the branch.
// Otherwise it runs in the branch, and only the top node is measured.

// An explaining is what an EXPLAIN asks for.
type explaining struct {
	analyzes, generic bool
	format            string
	options, planning []*pg.Node // all, and those that need no run
}

func readExplain(s *pg.ExplainStmt) explaining {
	e := explaining{format: "text", options: s.Options}
	for _, item := range s.Options {
		option := item.GetDefElem()
		value := strings.ToLower(option.Arg.GetString_().GetSval())
		on := value != "false" && value != "off" && (option.Arg.GetInteger() == nil || option.Arg.GetInteger().Ival != 0)
		switch option.Defname {
		case "analyze":
			e.analyzes = on
		case "generic_plan":
			e.generic = on
		case "format":
			e.format = value
		}
		if slices.Contains([]string{"format", "verbose", "costs", "settings"}, option.Defname) {
			e.planning = append(e.planning, item)
		}
	}
	if !e.analyzes {
		e.planning = s.Options
	}
	return e
}

// explain translates an EXPLAIN, or reports that its statement is not one that the rewriter knows.
func (t *Translation) explain(n *pg.Node) bool {
	s := n.GetExplainStmt()
	e, written := readExplain(s), t.preparedFor(clone(s.Query))
	literals := t.parameterLiterals(s.Query, e)
	if !t.statement(s.Query) {
		t.result = Statement{}
		return false
	}
	l, query := t.likenessOf(written, &literals)
	arguments := "ARRAY[" + strings.Join(literals, ", ") + "]::pg_catalog.text[]"
	if len(l.made) == 0 && !e.analyzes {
		t.result = Statement{}
		return true
	}
	if !e.analyzes {
		t.result = Statement{}
	}
	l.Planning = e.spelled(e.planning, query)
	if e.analyzes && !l.volatile && !t.result.Writes && !l.shares {
		l.Measuring = e.spelled(e.options, query)
	}
	lines := "lines"
	if topOnly := e.format == "text" || e.format == "json"; e.analyzes && topOnly && !t.Routine {
		run := fmt.Sprintf("pg_catalog.format(%s, VARIADIC %s)", schema.Literal(e.spelled(e.options, s.Query)), arguments)
		lines = fmt.Sprintf("CASE WHEN measured THEN lines ELSE tine_run.top_measured_%s(lines, %s) END", e.format, run)
	} else if e.analyzes {
		lines = fmt.Sprintf("CASE WHEN measured THEN lines WHEN %s THEN NULL END", refusal(errUnmeasured))
	}
	kind := map[string]string{"json": "json", "xml": "xml"}[e.format]
	if kind == "" {
		kind = "text"
	}
	n.Node = parse(fmt.Sprintf(`SELECT line::pg_catalog.%s AS "QUERY PLAN" FROM %s, pg_catalog.unnest(%s) line`, kind, t.planned(l, e, arguments), lines)).Node
	t.result.Tag, t.result.Retryable, t.result.readsTable, t.uses.token = "EXPLAIN", true, true, true
	t.noteRead(l.sources...)
	return true
}

var errUnmeasured = sqlstate.Hinted(unsupported("EXPLAIN ANALYZE of a write or of a large table, in a function or as XML or YAML,"), "Send it from the client, as text or JSON.")

// preparedFor returns the statement that an EXECUTE stands for, with its values in place, or else n.
func (t *Translation) preparedFor(n *pg.Node) *pg.Node {
	s := n.GetExecuteStmt()
	if s == nil || t.session.Prepared == nil || t.session.Prepared(s.Name) == "" {
		return n
	}
	t.ties.session = true
	prepared := parse(t.session.Prepared(s.Name)).GetPrepareStmt()
	if max(syntax.CountParams(prepared.Query), len(prepared.Argtypes)) != len(s.Params) {
		return n // for PostgreSQL to refuse
	}
	inspect(prepared.Query, func(part *pg.Node) bool {
		at := int(part.GetParamRef().GetNumber()) - 1
		if at < 0 {
			return true
		}
		part.Node = clone(s.Params[at]).Node
		if at < len(prepared.Argtypes) {
			part.Node = &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: &pg.Node{Node: part.Node}, TypeName: clone(prepared.Argtypes[at].GetTypeName())}}
		}
		return false
	})
	return prepared.Query
}

// parameterLiterals returns an expression that spells each parameter. Each has the type that the statement gives it, if that is known.
func (t *Translation) parameterLiterals(statement *pg.Node, e explaining) (literals []string) {
	kinds := t.parameters(statement)
	for n := 1; n <= syntax.CountParams(statement) && !e.generic; n++ {
		value, format := fmt.Sprintf("$%d", n), "(%L)"
		if p := kinds[n]; p.kind != nil {
			value, format = value+"::"+p.kind.SQL(), "(%L::"+p.kind.SQL()+")"
		} else if n > len(t.Params) || t.Params[n-1] == 0 {
			value += "::pg_catalog.text"
		}
		literals = append(literals, fmt.Sprintf("pg_catalog.format(%s, %s)", schema.Literal(format), value))
	}
	return literals
}

// spelled returns an EXPLAIN as a format that takes those.
func (e explaining) spelled(options []*pg.Node, query *pg.Node) string {
	pieces, holes := aroundParams(deparse(&pg.Node{Node: &pg.Node_ExplainStmt{ExplainStmt: &pg.ExplainStmt{Query: query, Options: options}}}))
	var format strings.Builder
	for i, piece := range pieces {
		format.WriteString(strings.ReplaceAll(piece, "%", "%%"))
		if i < len(holes) {
			fmt.Fprintf(&format, map[bool]string{true: "$%d", false: "%%%d$s"}[e.generic], holes[i])
		}
	}
	return format.String()
}

// likenessOf takes a spare copy of the statement. A routine's variables become further parameters, with their literals.
func (t *Translation) likenessOf(statement *pg.Node, literals *[]string) (*likeness, *pg.Node) {
	l, u := newLikeness(), t.inside(t.Site, t.Path)
	u.sought, u.objects.Variables, u.transitions, u.Params = new(sought), t.objects.Variables, t.transitions, t.Params
	u.prepare(statement)
	inspect(statement, func(n *pg.Node) bool {
		if t.Routine && n.GetColumnRef() != nil && u.Bound.Of(n).Variable {
			*literals = append(*literals, fmt.Sprintf("pg_catalog.format('(%%L::%%s)', %[1]s, pg_catalog.pg_typeof(%[1]s))", deparseExpression(n)))
			n.Node = pg.MakeParamRefNode(int32(len(*literals)), -1).Node
		}
		return true
	})
	switch s := unwrap(statement).(type) {
	case *pg.DeclareCursorStmt:
		u.likened(l, s.Query)
	case *pg.CreateTableAsStmt:
		u.likened(l, s.Query)
		l.volatile = true
	case *pg.ExecuteStmt:
		u.walkAll(s.Params)
		l.shares = true
	default:
		u.likened(l, statement)
		l.volatile = l.volatile || statement.GetSelectStmt().GetIntoClause() != nil
	}
	l.finish(t.RunningPath())
	return l, statement
}

var bareName = lazy.Compile(`^[a-z_][a-z0-9_]*$`)

// planned returns an item of FROM with the results of tine_run.likened.
func (t *Translation) planned(l *likeness, e explaining, arguments string) string {
	show := func(own, users string) {
		if e.format != "text" && e.format != "xml" {
			quoted := string(must(json.Marshal(users)))
			users = quoted[1 : len(quoted)-1]
		}
		l.Shown = append(l.Shown, [2]string{own, users})
	}
	quote := func(name string) string {
		return map[bool]string{true: name, false: schema.Quote(name)}[bareName.MatchString(name)]
	}
	for _, s := range l.Schemas {
		show(s[0]+".", quote(s[1])+".")
		show(s[0], s[1])
	}
	for _, own := range t.Catalog.Types {
		if home := own.Home(); home != own.Name {
			show(home.Schema+"."+quote(home.Name), map[bool]string{false: quote(own.Schema) + "."}[slices.Contains(t.Path, own.Schema)]+quote(own.Name.Name))
		}
	}
	l.Bytes = t.branch.rewriter.options.LikenessBytes
	if slices.ContainsFunc(l.sources, t.mayBeSampled) || e.analyzes && l.Measuring == "" && len(l.sources) > 0 {
		t.builder.Differs(differsInPlan)
	}
	call := func() string {
		return fmt.Sprintf("tine_run.likened(%s, %s)", schema.Literal(string(must(json.Marshal(l.Likeness)))), arguments)
	}
	if t.Site != analysis.Client || t.session.Describing || len(l.made) == 0 || !t.isReadOnly() {
		return call()
	}
	l.Measuring = "" // a run must count against the session's limits
	if e.analyzes && len(l.sources) > 0 {
		t.builder.Differs(differsInPlan)
	}
	return fmt.Sprintf("(SELECT %s::pg_catalog.text[] AS lines, false AS measured, %s) tine_p", schema.Literal(t.plannedElsewhere(call())), arguments)
}

func (t *Translation) isReadOnly() bool {
	answer := t.Ask("SHOW transaction_read_only")
	return len(answer) > 0 && answer[0][0] == "on"
}

// mayBeSampled goes by the server's statistics, where the statement will go by the rows.
func (t *Translation) mayBeSampled(table *schema.Table) bool {
	return t.branch.rewriter.size(t.Context, table.ID).Bytes >= t.branch.rewriter.options.LikenessBytes
}

// plannedElsewhere returns the lines of a plan, for a transaction that is read-only.
func (t *Translation) plannedElsewhere(call string) (lines string) {
	r := t.branch.rewriter
	check(t.builder.Build(t.Context))
	var values [][]byte
	var formats []int16
	_, holes := aroundParams(call)
	for n := 1; n <= len(holes) && t.session.Param != nil; n++ {
		value, binary := t.session.Param(n)
		values, formats = append(values, value), append(formats, map[bool]int16{true: 1}[binary])
	}
	errand := views.Errand{
		Token: t.branch.Token, Settings: t.Ask(views.SessionSettingsSQL),
		SQL: "SELECT lines FROM " + call, Values: values, Formats: formats, Types: t.Params,
		TempBytes: r.options.MaxBytes, Memory: r.options.MaxMemory, Time: r.options.MaxTime,
	}
	check(ddl.Patiently(t.Context, func(ctx context.Context) (err error) {
		lines, err = r.runtime.Elsewhere(ctx, errand)
		return err
	}))
	return lines
}

// aroundParams splits a text at its parameters, and gives the number of each.
func aroundParams(sql string) (pieces []string, holes []int) {
	from := int32(0)
	for _, token := range must(pg.Scan(sql)).Tokens {
		if token.Token == pg.Token_PARAM {
			n, _ := strconv.Atoi(sql[token.Start+1 : token.End]) // one that is not a number has no value
			pieces, holes, from = append(pieces, sql[from:token.Start]), append(holes, n), token.End
		}
	}
	return append(pieces, sql[from:]), holes
}
