package rewrite

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A block or function may change the schema and go on using it, and which changes it makes is known only as it runs.
// So a change is run as an EXECUTE, which fails the statement until its translation is known (see dynamic.go). From
// the first such failure the statement is altering: each piece of its SQL that depends on the schema then asks which
// generation the transaction has come to, and fails in the same way until it has a variant for that one.
// A function's copy is shared and cannot gain variants, so there the second generation is refused.

// alterations is what is known of a statement that changes the schema from inside.
type alterations struct {
	variants map[int][]variant // by the number of the piece
	pending  []string          // the sources that have yet to be translated
	temp     []string          // the relations that its EXECUTEs create
	began    string            // the time that its new columns' defaults read
}

type variant struct{ generation, sql string }

func (t *Translation) do(s *pg.DoStmt) {
	for _, n := range s.Args {
		option := n.GetDefElem()
		if text := option.Arg.GetString_().GetSval(); option.Defname == "as" {
			body := t.inside(analysis.Definition, t.Path)
			if !t.asked.Generated {
				body.written = text
			}
			option.Arg = pg.MakeStrNode(body.plpgsql(ddl.Recheck(t.Catalog, text), t.Site == analysis.Client, func() string { return "" }))
		} else if text != "plpgsql" {
			panic(unsupported("DO in language %s", text))
		}
	}
	t.result.Writes, t.result.Retryable, t.uses.code, t.Meter.NamedObjects = true, true, true, true
}

// AltersInside reports whether the running statement has been seen to change the schema from a block or a function.
func (b *Branch) AltersInside() bool { return b.translations.alterations != nil }

// DefaultsTime returns the time by which such a statement's new columns have been given their defaults, or "".
func (b *Branch) DefaultsTime() string {
	if !b.AltersInside() {
		return ""
	}
	return b.translations.alterations.began
}

var errAltersInWrite = sqlstate.Hinted(unsupported("a schema change in a function that this statement calls"), "Call it from DO, CALL or a plain SELECT.")

// translateAltering translates a statement that has been seen to change the schema from inside.
func (b *Branch) translateAltering(ctx context.Context, sql string, scope Scope, doubt doubt) (statement *Statement, err error) {
	if doubt != confirmed {
		return nil, errUnsure
	}
	b.altering, scope.NoArgs = true, true
	t, known := b.translation(ctx, scope, confirmed), b.translations.alterations
	t.alters = true
	err = attempt(func() {
		if n := parse(sql); n.GetDoStmt() == nil && n.GetCallStmt() == nil && n.GetSelectStmt() == nil {
			panic(errAltersInWrite)
		}
		for ; len(known.pending) > 0; known.pending = known.pending[1:] {
			b.remember(t.executed(known.pending[0]))
		}
		statement = must(t.run(sql))
		if statement.target != "" {
			panic(errAltersInWrite)
		}
	})
	return statement, err
}

// under starts on a piece of a routine, in one of the branch's generations.
func (t *Translation) under(generation string, path []string) *Translation {
	b := *t.branch
	if generation != b.generation {
		if err := b.adopt(t.Context, generation); err != nil {
			panic(err)
		}
		b.space = must(b.rewriter.space(t.Context, b.catalog, b.searchPath, b.earlier))
	}
	u := b.translation(t.Context, Scope{Ask: t.session.Ask, Temp: t.Temp, role: t.builder.Lookup.Role}, confirmed).nested(path)
	u.setPath(path) // for as long as it lasts, since it has a builder of its own
	u.Temp, u.alters, u.objects.Variables = t.Temp, t.alters, t.objects.Variables
	return u
}

func (t *Translation) build() {
	if err := t.builder.Build(t.Context); err != nil {
		panic(err)
	}
}

// changesSchema reports whether a statement of a routine is a change to anything but temporary objects. An unknown
// name is taken for a temporary table's, unless it is early, and the statement may yet make a table of that name.
func (t *Translation) changesSchema(text string, early bool) bool {
	var statement *pg.Node
	if attempt(func() { statement = parse(text) }) != nil || !ddl.Handles(statement) {
		return false
	}
	probe, temporary := t.nested(t.Path), false
	probe.Temp = t.Temp
	probe.Enter(analysis.Body)
	err := attempt(func() {
		probe.Bind(statement)
		temporary = probe.statement(statement)
	})
	t.Temp = slices.Concat(t.Temp, probe.result.CreatesTemp)
	return err == nil && (!temporary || early && len(probe.result.CreatesTemp) == 0)
}

// alteration translates a change that a routine makes. The routine may expect it to fail.
func (t *Translation) alteration(text string, began *string, settings map[string]string) string {
	t.SQL = text
	err := attempt(func() { t.alter(began, settings) })
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && slices.Contains([]string{"0A", "22", "25", "2B", "3F", "42", "55"}, failure.Code[:2]) {
		panic(sqlstate.Errorf(failure.Code, "%s", failure.Message))
	}
	return must(t.result.SQL, err)
}

// A form is a place in PL/pgSQL that takes SQL.
type form struct{ refusal, choice, option, between string }

var (
	asExpression = form{"%s", "(CASE %s %s END)", "WHEN %d THEN (%s)", " "}
	asStatement  = form{"PERFORM %s", "CASE %s %s END CASE", "WHEN %d THEN %s;", " "}
	asRows       = form{"SELECT %s", "WITH tine_at AS MATERIALIZED (SELECT %s) %s", "SELECT * FROM (%[2]s) tine_rows WHERE (TABLE tine_at) = %[1]d", " UNION ALL "}
)

// piece translates one piece of a routine's SQL. One that a branch cannot run fails when it is reached, not before.
func (p *program) piece(f form, translate func() string) string {
	failed := false
	try := func() (text string) {
		if err := attempt(func() { text = translate() }); err != nil {
			failed, text = true, fmt.Sprintf(f.refusal, refusal(err))
		}
		return text
	}
	t, before := p.t, p.t.Meter.NamedObjects
	t.Meter.NamedObjects = false
	text := try()
	depends := t.Meter.NamedObjects || failed
	t.Meter.NamedObjects = t.Meter.NamedObjects || before
	if !t.alters || !depends {
		return text
	}
	number, variants := 0, []variant{{t.Catalog.Generation, text}}
	if p.ownBlock {
		p.pieces++
		number, variants = p.pieces, t.branch.translations.alterations.variants[p.pieces]
	}
	var generations, options []string
	for i := range variants {
		v := &variants[i]
		if v.sql == "" {
			p.t = t.under(v.generation, t.Path)
			v.sql = try()
			p.t.build()
			p.t = t
		}
		generations, options = append(generations, `"`+v.generation+`"`), append(options, fmt.Sprintf(f.option, i+1, v.sql))
	}
	chosen := fmt.Sprintf("tine_run.variant(%d, '{%s}')", number, strings.Join(generations, ","))
	if options == nil {
		return fmt.Sprintf(f.refusal, chosen)
	}
	return fmt.Sprintf(f.choice, chosen, strings.Join(options, f.between))
}
