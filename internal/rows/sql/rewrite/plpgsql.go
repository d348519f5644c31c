package rewrite

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/plpgsql"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A program translates the pieces of one body in PL/pgSQL.
type program struct {
	t      *Translation
	pieces int // that have variants, so far
}

func (t *Translation) plpgsql(body string) string {
	t.lookups += len(body) / 16 // a block may hold a block, whose text is then read again
	t.spend()
	if t.variables == nil {
		t.variables = newVariables()
	}
	return plpgsql.Translate(body, &program{t: t})
}

// sql starts on one piece of SQL.
func (p *program) sql() *Translation {
	t := p.t.nested(p.t.Path)
	t.inRoutine, t.temp, t.outermost, t.transitions, t.alters = true, p.t.temp, true, p.t.transitions, p.t.alters
	t.variables = p.t.variables
	return t
}

func (p *program) query(text string) string { return withOriginal(p.sql().statementText(text), text) }

func (p *program) Declare(name, kind string, like []string) {
	v, scope := p.t.variables, p.t.scope()
	var declared *bind.Type
	switch last := len(like) - 1; {
	case like == nil:
		_ = attempt(func() {
			declared = scope.Type(expression("CAST(NULL AS " + kind + ")").GetTypeCast().GetTypeName()).Type
		})
	case v.named(like) != nil:
		declared = v.named(like)
	case last > 0:
		row := cmp.Or(v.named(like[:last]), scope.Type(&pg.TypeName{Names: nameNodes(like[:last]...)}).Type, &bind.Type{})
		if i := slices.IndexFunc(row.Fields, func(c bind.Column) bool { return c.Name == like[last] }); i >= 0 {
			declared = row.Fields[i].Type
		}
	}
	if like != nil && kind != "" {
		declared = declared.Array()
	}
	v.declare(name, declared)
}

func (p *program) Assigns(target []string) error {
	if p.t.hooks.Expression != nil && len(target) > 0 && p.t.mayHoldAlias(target) {
		return errAssignedAlias
	}
	return nil
}

// BeforeAssigning checks a field of a record, which converts what it is given to a type that only its last query knows.
func (p *program) BeforeAssigning(target []string) string {
	if p.t.hooks.Expression == nil || len(target) < 2 || !p.t.variables.untyped[target[len(target)-2]] {
		return ""
	}
	return "IF tine_run.is_no_alias(" + deparseExpression(column(target...)) + ") THEN END IF;"
}

func (p *program) PreferVariables() { p.t.variables.first = true }

func (p *program) Type(text string) string {
	cast := parse("SELECT CAST(NULL AS " + text + ")").GetSelectStmt()
	name := cast.TargetList[0].GetResTarget().Val.GetTypeCast().GetTypeName()
	if name == nil || !constant(pg.MakeListNode(name.Typmods)) {
		panic(sqlstate.Errorf(sqlstate.Syntax, "invalid type name"))
	}
	p.sql().typeName(name)
	typed := &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: expression("NULL"), TypeName: name}}}
	return strings.TrimPrefix(deparseExpression(typed), "NULL::")
}

func (p *program) RowType(parts []string) string {
	relation := p.sql().resolve(qualified(nameNodes(parts...)))
	if relation.Table == nil && relation.View == nil {
		return ""
	}
	name := &pg.TypeName{Names: nameNodes(relation.Name.Schema, relation.Name.Name)}
	p.sql().typeName(name)
	return qualified(name.Names).SQL()
}

func (p *program) Expression(text string, prints bool) string { return p.value(text, prints, "") }

func (p *program) Assigned(text string, prints bool, target []string) string {
	if target == nil {
		return p.value(text, prints || p.t.variables.result.Is(textTypes...), aliasOfOID(p.t.variables.result))
	}
	return p.value(text, prints, aliasOfOID(p.t.variables.named(target)))
}

// value translates an expression that the routine may convert to a regclass or the like.
func (p *program) value(text string, prints bool, alias string) string {
	return p.piece(asExpression, func() string {
		statement := parse("SELECT " + text)
		before, s, t := deparse(statement), statement.GetSelectStmt(), p.sql()
		for _, n := range s.TargetList {
			switch result := n.GetResTarget(); {
			case t.hooks.Expression == nil:
			case alias != "" && !result.Val.GetAConst().GetIsnull():
				result.Val = expression("$1::pg_catalog."+alias, result.Val)
			case prints:
				t.bind(statement)
				t.checkPrinted(result.Val)
				t.speller(statement).spell(result.Val)
			}
		}
		t.prepare(statement)
		t.survey(statement)
		t.selection(s, false)
		t.watchLater(statement)
		switch after := deparse(statement); {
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

// noteFields learns which fields of a record are to be spelled.
func (p *program) noteFields(text string) {
	_ = attempt(func() { // the query is translated next, and fails there
		query := parse(text)
		t := p.sql()
		t.bind(query)
		names, types := t.speller(query).columns(query.GetSelectStmt())
		for i, name := range names {
			p.t.variables.recordsHoldAlias = p.t.variables.recordsHoldAlias || types[i] != ""
			p.t.variables.spelled[name] = cmp.Or(types[i], p.t.variables.spelled[name])
		}
	})
}

func (p *program) Perform(query string) string {
	return p.piece(asStatement, func() string { return "PERFORM" + strings.TrimPrefix(p.query(query), "SELECT") })
}

func (p *program) Statement(text, into string) string {
	if into != "" {
		p.noteFields(text)
	}
	if p.t.changesSchema(text, p.t.alters) {
		return "EXECUTE " + p.t.lookup() + schema.Literal(text) + ")"
	}
	return p.piece(asStatement, func() string { return p.query(text) + " " + into })
}

func (p *program) Executed(expression string) string {
	return p.t.lookup() + "(" + expression + ")::pg_catalog.text)"
}

func (p *program) Refused(err error) string { return "PERFORM " + refusal(err) }

func (p *program) Added(place plpgsql.Place) string {
	return map[plpgsql.Place]string{
		plpgsql.BeforeHandlers:   "WHEN SQLSTATE '" + codeOwnClass + "' THEN RAISE;",
		plpgsql.InHandler:        "IF tine_run.note_all_read() THEN END IF;",
		plpgsql.FirstDeclaration: "tine_casts pg_catalog.bool := tine_run.no_later_cast();",
		plpgsql.BeforeCommit:     "PERFORM tine_run.before_commit();",
	}[place]
}
