package rewrite

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/alias"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/plpgsql"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A program translates the pieces of one body in PL/pgSQL.
type program struct {
	t        *Translation
	ownBlock bool // it is the client's own DO block
	pieces   int  // that have variants, so far

	body    string
	commits bool // so far
	late    bool // an EXECUTE follows that
	varies  bool // one may have a new text each time that a loop comes to it

	cursor cursorRoles     // while its query is being translated
	opens  bool            // likewise
	lacked *pgconn.PgError // by the statement that is being translated: see lackedType
	moved  string          // the cursor that its query fetches from
	read   []int64         // the tables that its expressions name; see unread.go
}

// plpgsql translates a body. Once it has, first may return a condition to test before all else.
func (t *Translation) plpgsql(body string, ownBlock bool, first func() string) string {
	t.Spend(len(body) / 16) // a block may hold a block, whose text is then read again
	if t.objects.Variables == nil {
		t.objects.Variables = alias.NewVariables()
	}
	return t.tiedToEra(func() string {
		p := &program{t: t, ownBlock: ownBlock, body: body}
		translated := plpgsql.Translate(body, p)
		if p.late || p.commits && p.varies && endsTransaction.MatchString(loops.FindString(body)) || p.altersAfterCommit() {
			panic(errExecutesAfterCommit)
		}
		if check := first(); check != "" {
			translated = strings.Replace(translated, eraPlace, "tine_entered pg_catalog.bool := "+check+";"+eraPlace, 1)
		}
		return translated
	})
}

// A new text is translated by running the statement again, which cannot be done once it has committed.
var errExecutesAfterCommit = sqlstate.Hinted(unsupported("EXECUTE or a schema change that may have a new text after COMMIT"),
	"Commit from the client. Or put EXECUTE before the first COMMIT, and pass a loop's values with USING. In a function that is called later, begin the text with a literal command.")

var (
	loops    = lazy.Compile(`(?is)\b(?:for(?:each)?\s+\w+(?:\s*,\s*\w+)*\s+(?:in|slice)|loop)\b.*\bend\s+loop\b`)
	assigned = lazy.Compile(`(?i)\b(?:for(?:each)?|into(?:\s+strict)?)\s+(\w+(?:\s*,\s*\w+)*)|(\w+)\s*:=|(?:;|\bloop|\bthen|\belse)\s*(\w+)\s*=`)
	literals = lazy.Compile(`'[^']*'`)
)

// noteExecute takes the expression for a text that is translated as it runs.
func (p *program) noteExecute(expression string) {
	p.late = p.late || p.commits
	used := words.FindAllString(strings.ToLower(literals.ReplaceAllString(expression, "")), -1)
	for _, match := range assigned.FindAllStringSubmatch(literals.ReplaceAllString(loops.FindString(p.body), ""), -1) {
		for _, variable := range words.FindAllString(strings.ToLower(strings.Join(match[1:], " ")), -1) {
			p.varies = p.varies || slices.Contains(used, variable)
		}
	}
}

// sql starts on one piece of SQL.
func (p *program) sql() *Translation {
	t := p.t.inside(analysis.Piece, p.t.Path)
	t.transitions, t.objects.Variables, t.Hiding = p.t.transitions, p.t.objects.Variables, p.t.objects.Variables.Hiding()
	return t
}

func (p *program) query(text string) string {
	t := p.sql()
	t.cursor, t.opens = p.cursor, p.opens
	translated := t.statementText(text)
	p.lacked, p.moved = cmp.Or(p.lacked, lackedType(translated)), movedCursor(text)
	return withOriginal(translated, text)
}

// Guard must never be true: before an ELSIF or a WHEN it is an empty arm of its own.
func (p *program) Guard() string {
	var untrue []string
	if locks := joinReaders(p.read); locks != "" {
		untrue = append(untrue, "NOT ("+locks+")")
	}
	if p.lacked != nil {
		untrue = append(untrue, lacking(p.lacked))
	}
	if p.moved != "" {
		untrue = append(untrue, noteCursor(schema.Literal(p.moved)))
	}
	p.lacked, p.read, p.moved = nil, nil, ""
	return strings.Join(untrue, " OR ")
}

// lacking is a condition that raises the error of lackedType, if that is due.
func lacking(err error) string {
	return "(CASE WHEN pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.=) 0 THEN " + refusal(err) + " END)"
}

func (p *program) beforeStatement() string {
	if guard := p.Guard(); guard != "" {
		return "IF " + guard + " THEN END IF; "
	}
	return ""
}

func (p *program) Declare(name, kind string, like []string) {
	v, scope := p.t.objects.Variables, p.t.Scope
	var declared *bind.Type
	switch last := len(like) - 1; {
	case like == nil:
		_ = attempt(func() {
			declared = scope.Type(expression("CAST(NULL AS " + kind + ")").GetTypeCast().GetTypeName()).Type
		})
	case v.Named(like) != nil:
		declared = v.Named(like)
	case last > 0:
		row := cmp.Or(v.Named(like[:last]), scope.Type(&pg.TypeName{Names: nameNodes(like[:last]...)}).Type, &bind.Type{})
		if i := slices.IndexFunc(row.Fields, func(c bind.Column) bool { return c.Name == like[last] }); i >= 0 {
			declared = row.Fields[i].Type
		}
	}
	if like != nil && kind != "" {
		declared = declared.Array()
	}
	v.Declare(name, declared)
	v.NoteLike(name, like)
}

func (p *program) Enter(label string) { p.t.objects.Variables.Enter(label) }
func (p *program) Leave()             { p.t.objects.Variables.Leave() }

func (p *program) Assigns(target []string) error {
	if !p.t.spells() {
		return nil
	}
	return p.t.objects.Assigns(target)
}

func (p *program) BeforeAssigning(target []string) string {
	if !p.t.spells() {
		return ""
	}
	return p.t.objects.BeforeAssigning(target)
}

// AfterAssigning finds a 'now' that PL/pgSQL has converted by itself. A record takes its fields as they come.
func (p *program) AfterAssigning(target []string) string {
	if kind := p.t.objects.Variables.Named(target); kind != nil && !mayHoldTime(kind) {
		return ""
	}
	// A plan is tied to the types of its variables, and a record's field may have another next time. So the whole record is looked at, and only when need be.
	if last := len(target) - 1; last > 0 && p.t.objects.Variables.IsUntyped(target[:last]) {
		target = target[:last]
	}
	return "IF tine_run.began_again() THEN IF tine_run.check_assigned(pg_catalog.concat(" + deparseExpression(syntax.Column(target...)) + ")) THEN END IF; END IF; "
}

func (p *program) PreferVariables() { p.t.objects.Variables.First = true }

func (p *program) Type(text string) string {
	cast := parse("SELECT CAST(NULL AS " + text + ")").GetSelectStmt()
	name := cast.TargetList[0].GetResTarget().Val.GetTypeCast().GetTypeName()
	if name == nil || !syntax.Constant(pg.MakeListNode(name.Typmods)) {
		panic(sqlstate.Errorf(sqlstate.Syntax, "invalid type name"))
	}
	p.sql().typeName(name)
	typed := &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: expression("NULL"), TypeName: name}}}
	return strings.TrimPrefix(deparseExpression(typed), "NULL::")
}

func (p *program) RowType(parts []string) string {
	relation := p.sql().Find(qualified(nameNodes(parts...)))
	if relation.Table == nil && relation.View == nil {
		return ""
	}
	name := &pg.TypeName{Names: nameNodes(relation.Name.Schema, relation.Name.Name)}
	p.sql().typeName(name)
	return qualified(name.Names).SQL()
}

func (p *program) Expression(text string, prints bool) string { return p.value(text, prints, nil) }

func (p *program) Subject(text string) string {
	t := p.sql()
	if attempt(func() { t.Bind(parse("SELECT (" + text + ") = NULL")) }) == nil { // otherwise it fails below
		if err := attempt(t.admitOverloads); err != nil {
			return refusal(err)
		}
	}
	return p.Expression(text, false)
}

func (p *program) Assigned(text string, prints bool, target []string) string {
	if target == nil {
		return p.value(text, prints || p.t.objects.Variables.Result.Is(alias.TextTypes...), p.t.objects.Variables.Result)
	}
	return p.value(text, prints, p.t.objects.Variables.Named(target))
}

// value translates an expression that the routine may convert to a type, which is nil if it is not known.
func (p *program) value(text string, prints bool, to *bind.Type) string {
	kind := alias.Of(to)
	return p.piece(asExpression, func() string {
		statement := parse("SELECT " + text)
		before, s, t := deparse(statement), statement.GetSelectStmt(), p.sql()
		for _, n := range s.TargetList {
			switch result := n.GetResTarget(); {
			case !t.spells():
			case kind != "" && !result.Val.GetAConst().GetIsnull():
				result.Val = expression("$1::pg_catalog."+kind, result.Val)
			case prints:
				t.objects.Printed(statement, result.Val)
			}
		}
		t.prepareSteered(statement)
		t.survey(statement)
		guarded := to != nil && to.Fields == nil && mayHoldTime(to) && len(s.TargetList) == 1 && t.mayBeText(s.TargetList[0].GetResTarget().Val)
		t.selection(s, false)
		if guarded {
			result := s.TargetList[0].GetResTarget()
			result.Val = expression("tine_run.timely_value($1)", result.Val)
		}
		t.checkLater(statement)
		t.plan.Finish(t.builder)
		after := deparse(statement)
		p.lacked, p.read = cmp.Or(p.lacked, lackedType(after)), append(p.read, t.tablesRead...)
		switch {
		case after == before:
			return text
		case len(s.FromClause) > 0 || s.WhereClause != nil || s.Larg != nil:
			return withOriginal("( "+after+")", text)
		default:
			var values []string
			for _, n := range s.TargetList {
				values = append(values, "( "+deparseExpression(n.GetResTarget().Val)+")")
			}
			return withOriginal(strings.Join(values, ", "), text)
		}
	})
}

func (p *program) Rows(text string, fillsRecord bool) string {
	if fillsRecord {
		p.noteFields(text)
	}
	return p.piece(asRows, func() string { return p.query(text) })
}

func (p *program) noteFields(text string) {
	_ = attempt(func() { p.sql().objects.NoteFields(parse(text)) }) // the query is translated next, and fails there
}

func (p *program) Perform(query string) string {
	return p.piece(asStatement, func() string {
		translated := "PERFORM" + strings.TrimPrefix(p.query(query), "SELECT")
		return p.beforeStatement() + translated // here, since each variant has its own
	})
}

func (p *program) Statement(text, into string) string {
	if into != "" {
		p.noteFields(text)
	}
	if p.t.changesSchema(text, p.t.alters) {
		p.noteExecute("")
		return "EXECUTE " + p.t.lookup() + schema.Literal(text) + ")"
	}
	return p.piece(asStatement, func() string {
		translated := p.query(text) + " " + into
		translated = p.beforeStatement() + translated
		if call := announcement(text); call != "" { // PERFORM would change FOUND
			return "IF " + call + " THEN END IF; " + translated
		}
		return translated
	})
}

func (p *program) Executed(expression string) string {
	p.noteExecute(expression)
	t := p.sql()
	t.cursor, t.opens = p.cursor, p.opens
	return t.lookup() + "(" + expression + ")::pg_catalog.text)"
}

func (p *program) BeforeMoving(cursor string) string {
	return "IF " + noteCursor(cursor) + " THEN END IF;"
}

func (p *program) Refused(err error) string { return "PERFORM " + refusal(err) }

func (p *program) Added(place plpgsql.Place) string {
	p.commits = p.commits || place == plpgsql.BeforeCommit
	if place == plpgsql.BeforeForeignFetch && p.t.RunsAsOther() {
		return p.Refused(errFetchAsOther) + ";"
	}
	if place == plpgsql.AfterRollback && p.t.alters { // see BackdateAheadSQL
		if strings.Contains(strings.ToLower(p.body), "row_count") { // which SET would clear
			return "IF pg_catalog.set_config('tine.began', '', false) IS NULL THEN END IF;"
		}
		return "SET tine.began = '';" // this takes no snapshot, so SET TRANSACTION may follow
	}
	return map[plpgsql.Place]string{
		plpgsql.BeforeHandlers:   "WHEN SQLSTATE '" + codeOwnClass + "' THEN RAISE;",
		plpgsql.InHandler:        "IF tine_run.note_all_read() THEN END IF; " + reportCaught,
		plpgsql.FirstDeclaration: "tine_casts pg_catalog.bool := tine_run.no_later_cast();" + eraPlace,
		plpgsql.BeforeCommit:     "IF tine_run.before_commit() IS NULL THEN END IF;", // PERFORM would change FOUND and ROW_COUNT
	}[place]
}
