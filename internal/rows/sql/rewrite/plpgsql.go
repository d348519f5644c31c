package rewrite

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A program is a PL/pgSQL body on its way to a translation.
//
// It is read a statement at a time, cutting out the SQL where PL/pgSQL would.
// Every token is either part of a piece that is translated, or is copied by
// keep, which takes nothing that could call a function or start a query.
type program struct {
	t         *Translation
	text      string
	tokens    []token
	prints    bool     // the statement turns its expressions into text
	texts     []string // the variables of type text
	declaring bool
	handles   bool // WHEN may start an exception handler
	pieces    int  // that have variants, so far
	out       strings.Builder
	line      int // of out, so that errors keep their line numbers
}

type token struct {
	word       string // lower case, unless quoted
	start, end int
	line       int
}

func (t *Translation) plpgsql(body string) string {
	p := &program{t: t, text: body}
	if t.variables == nil {
		t.variables = newVariables()
	}
	scanned, err := pg.Scan(body)
	if err != nil {
		panic(sqlstate.Errorf(sqlstate.Syntax, "%s", err))
	}
	line, last := 0, 0
	for _, k := range scanned.Tokens {
		if k.Token == pg.Token_SQL_COMMENT || k.Token == pg.Token_C_COMMENT {
			continue
		}
		if k.Token == pg.Token_UIDENT || k.Token == pg.Token_USCONST {
			panic(unsupported("a Unicode escape in a function"))
		}
		line, last = line+strings.Count(body[last:k.Start], "\n"), int(k.Start)
		word := strings.ToLower(body[k.Start:k.End])
		checkVariable(strings.TrimPrefix(word, `"`))
		t.variables.first = t.variables.first || word == "use_variable"
		p.tokens = append(p.tokens, token{word, int(k.Start), int(k.End), line})
	}
	for len(p.tokens) > 0 {
		for ; p.line < p.tokens[0].line; p.line++ {
			p.out.WriteByte('\n')
		}
		p.statement()
	}
	return p.out.String()
}

func (p *program) peek(ahead int) string {
	if ahead >= len(p.tokens) {
		return ""
	}
	return p.tokens[ahead].word
}

func (p *program) at(words ...string) bool { return slices.Contains(words, p.peek(0)) }

func (p *program) write(text string) {
	p.out.WriteString(text + " ")
	p.line += strings.Count(text, "\n")
}

// find returns the position of the first of words outside brackets, or of the statement's end.
func (p *program) find(words ...string) int {
	depth := 0
	for i, k := range p.tokens {
		switch {
		case k.word == ";", depth == 0 && slices.Contains(words, k.word):
			return i
		case k.word == "(", k.word == "[":
			depth++
		case k.word == ")", k.word == "]":
			depth--
		}
	}
	return len(p.tokens)
}

// take removes n tokens, and returns their text.
func (p *program) take(n int) string {
	if n = min(n, len(p.tokens)); n == 0 {
		return ""
	}
	text := p.text[p.tokens[0].start:p.tokens[n-1].end]
	p.tokens = p.tokens[n:]
	return text
}

func (p *program) keep(n int) {
	for _, k := range p.tokens[:min(n, len(p.tokens))] {
		if k.word == "(" || k.word == "select" || k.word == "[" {
			panic(sqlstate.Errorf(sqlstate.Syntax, `syntax error at or near "%s"`, k.word))
		}
	}
	p.write(p.take(n))
}

// keepIf keeps the next token if it is one of words.
func (p *program) keepIf(words ...string) bool {
	found := p.at(words...)
	if found {
		p.keep(1)
	}
	return found
}

func (p *program) keepThrough(words ...string) { p.keep(p.find(words...) + 1) }

// expression translates what comes before the first of ends.
func (p *program) expression(ends ...string) {
	text := p.take(p.find(ends...))
	if text == "" {
		return
	}
	p.write(p.piece(asExpression, func() string {
		statement := parse("SELECT " + text)
		before, s, t := deparse(statement), statement.GetSelectStmt(), p.sql()
		for _, n := range s.TargetList {
			if p.prints && t.hooks.Expression != nil {
				t.speller(statement).spell(n.GetResTarget().Val)
			}
		}
		t.prepare(statement)
		t.survey(statement)
		t.selection(s, false)
		switch after := deparse(statement); {
		case after == before:
			return text
		case len(s.FromClause) > 0 || s.WhereClause != nil || s.Larg != nil:
			return "(" + after + ")"
		default:
			var values []string
			for _, n := range s.TargetList {
				values = append(values, "("+deparseExpression(n.GetResTarget().Val)+")")
			}
			return strings.Join(values, ", ")
		}
	}))
}

// sql starts on one piece of SQL.
func (p *program) sql() *Translation {
	t := p.t.nested(p.t.Path)
	t.inRoutine, t.temp, t.outermost, t.transitions, t.alters = true, p.t.temp, true, p.t.transitions, p.t.alters
	t.variables = p.t.variables
	return t
}

func (p *program) query(text string) string { return withOriginal(p.sql().statementText(text), text) }

func (p *program) statement() {
	p.prints = false
	switch first := p.peek(0); {
	case first == "#", first == "<<":
		p.keep(3)
	case first == "declare", first == "begin":
		p.declaring = first == "declare"
		p.keep(1)
	case p.declaring:
		p.declaration()
	case slices.Contains([]string{":=", "=", "[", "."}, p.peek(1)):
		p.assignment()
	default:
		p.command(first)
	}
}

func (p *program) assignment() {
	p.prints = slices.Contains(p.texts, p.peek(0))
	for end := len(p.tokens) - p.find(":=", "="); len(p.tokens) > end; {
		if p.at("[") {
			p.write(p.take(1))
			p.expression("]", ":")
			if p.keepIf(":") {
				p.expression("]")
			}
		}
		p.keep(1)
	}
	p.keep(1)
	p.expression()
	p.keep(1)
}

func (p *program) command(first string) {
	switch first {
	case "else", "loop":
		p.keep(1)
	case "exception":
		p.handles = true
		p.keep(1)
		p.write("WHEN SQLSTATE '" + codeOwnClass + "' THEN RAISE;")
	case "if", "elsif", "elseif", "when", "while":
		end := map[bool]string{true: "loop", false: "then"}[first == "while"]
		p.keep(1)
		handler := first == "when" && p.handles
		p.expression(end)
		if p.keep(1); handler {
			p.write("IF tine_run.note_all_read() THEN END IF;")
		}
	case "case":
		p.keep(1)
		p.expression("when")
	case "for":
		p.forLoop()
	case "foreach":
		p.keepThrough("array")
		p.expression("loop")
	case "exit", "continue":
		p.keep(p.find("when"))
		p.keepIf("when")
		p.expression()
		p.keep(1)
	case "commit":
		p.write("PERFORM tine_run.before_commit();")
		p.keepThrough()
	case "end", "null", "get", "close", "fetch", "move", "rollback":
		p.keepThrough()
	case "return", "assert", "raise", "open", "perform", "execute":
		p.simple(first)
		p.keep(1)
	default:
		p.embedded()
		p.keep(1)
	}
}

// simple translates a statement of PL/pgSQL's own, up to its semicolon.
func (p *program) simple(first string) {
	switch first {
	case "execute":
		p.dynamic()
		return
	case "perform":
		p.take(1)
		text := "SELECT " + p.take(p.find())
		p.write(p.piece(asStatement, func() string { return "PERFORM" + strings.TrimPrefix(p.query(text), "SELECT") }))
		return
	}
	p.keep(1)
	switch {
	case first == "raise":
		p.prints = true
		p.keep(p.find(",", "using"))
		for p.keepIf(",") {
			p.expression(",", "using")
		}
		for p.keepIf("using", ",") {
			p.keep(2)
			p.expression(",")
		}
	case first == "open":
		if p.keep(1); p.at("for") && p.mayScroll() {
			p.write("SCROLL")
		}
		p.keep(p.find("for", "("))
		if p.keepIf("for") {
			p.rows()
		}
		p.arguments()
	case first == "return" && p.keepIf("query"):
		p.rows()
	default:
		p.keepIf("next")
		p.expression()
	}
}

// mayScroll reports whether the rest of the statement surely reads rows and locks none.
func (p *program) mayScroll() bool {
	return !slices.ContainsFunc(p.tokens[:p.find()], func(k token) bool {
		return slices.Contains([]string{"execute", "insert", "update", "delete", "merge", "share"}, k.word)
	})
}

// rows translates the query of a loop, a cursor or RETURN QUERY.
func (p *program) rows(ends ...string) {
	if p.at("execute") {
		p.dynamic(ends...)
	} else {
		text := p.take(p.find(ends...))
		p.write(p.piece(asRows, func() string { return p.query(text) }))
	}
}

// arguments translates those of a cursor, if there are any.
func (p *program) arguments() {
	if !p.at("(") {
		return
	}
	p.write(p.take(1))
	for more := true; more; more = p.keepIf(",") {
		if p.peek(1) == ":=" || p.peek(1) == "=>" {
			p.keep(2)
		}
		p.expression(",", ")")
	}
	p.keep(1)
}

func (p *program) forLoop() {
	p.keepThrough("in")
	p.keepIf("reverse")
	switch {
	case p.peek(p.find("..", "loop")) == ".." && !p.at("execute"):
		for more := true; more; more = p.keepIf("..", "by") {
			p.expression("..", "by", "loop")
		}
	case p.at("(", "select", "with", "values", "table", "insert", "update", "delete", "merge", "execute", "explain", "show"):
		p.noteFields()
		p.rows("loop")
	default:
		p.keep(1)
		p.arguments()
		if !p.at("loop") {
			panic(sqlstate.Errorf(sqlstate.Syntax, `syntax error at or near "%s"`, p.peek(0)))
		}
	}
}

// noteFields learns which fields of a loop's record are to be spelled.
func (p *program) noteFields() {
	_ = attempt(func() { // the query is translated next, and fails there
		query := parse(p.text[p.tokens[0].start:p.tokens[p.find("loop")-1].end])
		names, types := p.sql().speller(query).columns(query.GetSelectStmt())
		for i, name := range names {
			p.t.variables.spelled[name] = cmp.Or(types[i], p.t.variables.spelled[name])
		}
	})
}

// embedded translates an SQL statement, and moves its INTO to the end.
func (p *program) embedded() {
	end, into := p.find(), ""
	text := ""
	for i := 1; i < end && into == "" && !p.at("create", "import"); i++ {
		if p.peek(i) != "into" || p.peek(i-1) == "insert" || p.peek(i-1) == "merge" {
			continue
		}
		start := p.tokens[0].start
		text = p.text[start:p.tokens[i].start]
		p.take(i)
		n := 2
		if p.peek(1) == "strict" {
			n++
		}
		for p.peek(n) == "," || p.peek(n) == "." {
			n += 2
		}
		into = p.take(min(n, end-i))
		if len(p.tokens) > 0 { // PostgreSQL blanks it out
			text += strings.Repeat(" ", p.tokens[0].start-start-len(text))
		}
	}
	text = strings.TrimSpace(text + p.take(p.find()))
	if p.t.changesSchema(text, p.t.alters) {
		p.write("EXECUTE " + p.t.lookup() + schema.Literal(text) + ")")
	} else {
		p.write(p.piece(asStatement, func() string { return p.query(text) + " " + into }))
	}
}

func (p *program) declaration() {
	name := strings.Trim(p.peek(0), `"`)
	if kind := p.peek(1) + map[string]string{"[": "[]"}[p.peek(2)]; spelledTypes[kind] != 0 {
		p.t.variables.spelled[name] = kind
	} else if p.prints = slices.Contains(textTypes, p.peek(1)); p.prints {
		p.texts = append(p.texts, name)
	}
	p.t.variables.names = append(p.t.variables.names, identifiers(p.text[p.tokens[0].start:p.tokens[0].end])...)
	p.keep(1)
	p.keepIf("constant")
	switch {
	case p.at("alias"):
		p.keep(p.find())
	case p.at("no", "scroll", "cursor"):
		if p.at("cursor") && p.mayScroll() {
			p.write("SCROLL")
		}
		p.keepThrough("cursor")
		if p.at("(") {
			p.write(p.take(1))
			for more := true; more; more = p.keepIf(",") {
				p.keep(1)
				p.dataType(",", ")")
			}
			p.keep(1)
		}
		p.keep(1)
		p.rows()
	default:
		p.dataType("collate", "not", ":=", "=", "default")
		p.keep(p.find(":=", "=", "default"))
		p.keepIf(":=", "=", "default")
		p.expression()
	}
	p.keep(1)
}

// dataType translates a type, which may be that of a table or of one of its columns.
func (p *program) dataType(ends ...string) {
	end, percent := p.find(ends...), p.find(append(ends, "%")...)
	if percent == end {
		cast := parse("SELECT CAST(NULL AS " + p.take(end) + ")").GetSelectStmt()
		name := cast.TargetList[0].GetResTarget().Val.GetTypeCast().GetTypeName()
		if name == nil || !constant(pg.MakeListNode(name.Typmods)) {
			panic(sqlstate.Errorf(sqlstate.Syntax, "invalid type name"))
		}
		p.sql().typeName(name)
		typed := &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: expression("NULL"), TypeName: name}}}
		p.write(strings.TrimPrefix(deparseExpression(typed), "NULL::"))
		return
	}
	field := p.peek(percent+1) == "type"
	parts := identifiers(p.text[p.tokens[0].start:p.tokens[percent].start])
	suffix := ""
	if field && len(parts) > 0 {
		parts, suffix = parts[:len(parts)-1], "."+schema.Quote(parts[len(parts)-1])
	}
	name := &pg.TypeName{Names: nameNodes(parts...)}
	if relation := p.sql().resolve(qualified(name.Names)); relation.Table != nil || relation.View != nil {
		name.Names = nameNodes(relation.Name.Schema, relation.Name.Name)
		p.sql().typeName(name)
		p.take(percent)
		p.write(qualified(name.Names).SQL() + suffix)
		end -= percent
	}
	p.keep(end)
}
