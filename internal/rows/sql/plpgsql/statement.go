package plpgsql

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// expression translates what comes before the first of ends.
func (p *program) expression(ends ...string) { p.write(p.translated(ends...)) }

func (p *program) translated(ends ...string) string {
	text := p.take(p.find(ends...))
	if text == "" {
		return ""
	}
	return p.Expression(text, p.prints)
}

// value translates the rest of a statement that assigns it or returns it.
func (p *program) value(target []string) {
	if text := p.take(p.find()); text != "" {
		p.write(p.Assigned(text, p.prints, target))
	}
}

// targets checks the list of variables and fields that starts so many tokens ahead. from is nil if they are given nothing of the user's types.
func (p *program) targets(start int, from *Source) {
	if p.peek(start) == "strict" {
		start++
	}
	for more := true; more; {
		end := start + 1
		for p.peek(end) == "." {
			end += 2
		}
		target := p.name(start, end)
		if err := p.Assigns(target); err != nil {
			p.writeBefore(p.Refused(err) + ";")
		} else {
			before := p.BeforeAssigning(target)
			if from != nil {
				if condition := p.Converting(target, *from); condition != "" {
					before += " IF " + condition + " THEN END IF;"
				}
				from.Column++
			}
			p.writeBefore(before)
			p.checks += p.AfterAssigning(target)
		}
		start, more = end+1, p.peek(end) == ","
	}
}

// valueAt returns the source that is the rest of the statement, from so many tokens ahead.
func (p *program) valueAt(start int) Source {
	return Source{Query: "SELECT " + p.between(start, p.find()), Expression: true}
}

// assigned checks all that a statement gives values to. A refusal comes before the statement.
func (p *program) assigned() {
	end := p.find("loop")
	switch {
	case p.at("foreach"):
		p.targets(1, &Source{})
	case p.at("for"):
		var from *Source // a loop over a cursor or over numbers has a variable of its own
		if start := p.find("in") + 1; slices.Contains(queryStarts, p.peek(start)) {
			from = &Source{Query: p.between(start, end)}
		}
		p.targets(1, from)
	case p.at("get"):
		for i := range end {
			if p.peek(i) == "diagnostics" || p.peek(i) == "," {
				p.targets(i+1, &Source{})
			}
		}
	case !p.at("if", "elsif", "elseif", "else", "when", "while", "case", "loop", "exception", "create"):
		for i := 1; i < end; i++ {
			if p.peek(i) == "into" && p.peek(i-1) != "insert" && p.peek(i-1) != "merge" {
				p.targets(i+1, &Source{Query: p.between(0, i) + " " + p.between(p.afterInto(i), p.find())})
			}
		}
	}
}

var queryStarts = []string{"(", "select", "with", "values", "table", "insert", "update", "delete", "merge", "execute", "explain", "show"}

// afterInto returns where the INTO clause ends that starts so many tokens ahead.
func (p *program) afterInto(start int) int {
	end := start + 2
	if p.peek(start+1) == "strict" {
		end++
	}
	for p.peek(end) == "," || p.peek(end) == "." {
		end += 2
	}
	return end
}

func (p *program) statement() {
	p.prints = false
	switch first := p.peek(0); {
	case first == "#":
		p.keep(3)
	case first == "<<":
		p.label, p.labelAt = p.name(1, 2)[0], p.out.Len()
		p.keep(3)
	case first == "declare", first == "begin":
		if !p.begun { // a second DECLARE is allowed, and means nothing
			p.write("DECLARE " + p.Added(FirstDeclaration))
		}
		if !p.declaring {
			p.enter()
		}
		p.begun, p.declaring = true, first == "declare"
		if first == "begin" {
			p.handles = append(p.handles, false)
		}
		p.keep(1)
	case p.declaring:
		p.declaration()
	case slices.Contains([]string{":=", "=", "[", "."}, p.peek(1)):
		p.assignment()
	default:
		p.assigned()
		p.command(first)
		if first == "for" || first == "foreach" { // its checks follow LOOP
			return
		}
	}
	if p.checks != "" {
		p.write(p.checks)
		p.checks = ""
	}
}

func (p *program) assignment() {
	p.prints = slices.Contains(p.texts, p.peek(0))
	var from Source
	if sign := p.find(":=", "=", "["); p.peek(sign) != "[" {
		from = p.valueAt(sign + 1)
	}
	p.targets(0, &from)
	target := p.name(0, p.find(":=", "="))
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
	p.value(target)
	p.keep(1)
}

func (p *program) command(first string) {
	switch first {
	case "else":
		p.keep(1)
	case "loop":
		p.enter()
		p.keep(1)
	case "exception":
		p.handles = append(p.handles[:max(len(p.handles)-1, 0)], true)
		p.keep(1)
		p.write(p.Added(BeforeHandlers))
	case "if", "elsif", "elseif", "when", "while":
		end := map[bool]string{true: "loop", false: "then"}[first == "while"]
		p.keep(1)
		handler := first == "when" && len(p.handles) > 0 && p.handles[len(p.handles)-1]
		p.expression(end)
		p.keep(1)
		if handler {
			p.write(p.Added(InHandler))
		} else if first == "while" {
			p.enter()
		}
	case "case":
		p.keep(1)
		p.searched, p.handles = append(p.searched, p.at("when")), append(p.handles, false)
		if text := p.take(p.find("when")); text != "" {
			p.write(p.Subject(text))
		}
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
		p.write(p.Added(BeforeCommit))
		p.keepThrough()
	case "rollback":
		p.keepThrough()
		p.write(p.Added(AfterRollback))
	case "fetch", "move":
		p.fetch()
	case "get":
		if p.peek(p.find("pg_routine_oid")) == "pg_routine_oid" { // it would be the copy's
			p.take(p.find())
			p.write(p.Refused(syntax.Unsupported("PG_ROUTINE_OID")))
		}
		p.diagnostics()
	case "end":
		if p.peek(1) != "if" && p.peek(1) != "loop" {
			p.handles = p.handles[:max(len(p.handles)-1, 0)]
		}
		if p.peek(1) == "case" {
			p.searched = p.searched[:max(len(p.searched)-1, 0)]
		} else if p.peek(1) != "if" {
			p.leave()
		}
		p.keepThrough()
	case "close":
		p.moves()
		p.keepThrough()
	case "null":
		p.keepThrough()
	case "return", "assert", "raise", "open", "perform", "execute":
		p.simple(first)
		p.keep(1)
	default:
		p.embedded()
		p.keep(1)
	}
}

// diagnostics keeps a GET DIAGNOSTICS, and adds what mends any stack, message or name that it gets.
func (p *program) diagnostics() {
	var mends []string
	start := 0
	for i := range p.find() {
		switch p.peek(i) {
		case "diagnostics", ",":
			start = i + 1
		case "pg_context", "pg_exception_context", "message_text", "pg_exception_detail", "pg_exception_hint", "constraint_name", "pg_datatype_name":
			if i-2 >= start {
				mends = append(mends, p.Diagnosed(p.text[p.tokens[start].start:p.tokens[i-2].end], p.peek(i)))
			}
		}
	}
	p.keepThrough()
	p.write(strings.Join(mends, " "))
}

// simple translates a statement of PL/pgSQL's own, up to its semicolon.
func (p *program) simple(first string) {
	switch first {
	case "execute":
		p.dynamic()
		return
	case "perform":
		p.take(1)
		p.write(p.Perform("SELECT " + p.take(p.find())))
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
		cursor := p.name(0, 1)[0]
		p.keep(1)
		if p.at("for") && p.mayScroll() {
			p.write("SCROLL")
		}
		p.keep(p.find("for", "("))
		if p.keepIf("for") {
			p.Cursor(func() { p.rows() })
		}
		p.arguments(cursor)
	case first == "return" && p.keepIf("query"):
		p.rows()
	case first == "return":
		p.keepIf("next")
		p.value(nil)
	default:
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
		p.write(p.Rows(p.take(p.find(ends...)), len(ends) > 0))
	}
}

// arguments translates those of a cursor, if there are any.
func (p *program) arguments(cursor string) {
	p.opened = p.cursor(cursor).guard
	if !p.at("(") {
		return
	}
	p.write(p.take(1))
	for i, more := 0, true; more; i, more = i+1, p.keepIf(",") {
		var argument []string
		if p.peek(1) == ":=" || p.peek(1) == "=>" {
			argument = argumentOf(cursor, p.name(0, 1)[0])
			p.keep(2)
		} else if names := p.cursor(cursor).arguments; i < len(names) {
			argument = argumentOf(cursor, names[i])
		}
		if argument == nil {
			p.expression(",", ")")
		} else if text := p.take(p.find(",", ")")); text != "" {
			p.write(p.Assigned(text, p.prints, argument))
		}
	}
	p.keep(1)
}

func (p *program) forLoop() {
	counter := p.name(1, 2)[0]
	p.keepThrough("in")
	p.keepIf("reverse")
	switch {
	case p.peek(p.find("..", "loop")) == ".." && !p.at("execute"):
		p.counter, p.checks = counter, ""
		for more := true; more; more = p.keepIf("..", "by") {
			p.expression("..", "by", "loop")
		}
	case p.at(queryStarts...):
		p.rows("loop")
	default:
		cursor := p.name(0, 1)[0]
		p.keep(1)
		p.arguments(cursor)
		if !p.at("loop") {
			panic(sqlstate.Errorf(sqlstate.Syntax, `syntax error at or near "%s"`, p.peek(0)))
		}
	}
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
		into = p.take(min(p.afterInto(0), end-i))
		if len(p.tokens) > 0 { // PostgreSQL blanks it out
			text += strings.Repeat(" ", p.tokens[0].start-start-len(text))
		}
	}
	p.write(p.Statement(strings.TrimSpace(text+p.take(p.find())), into))
}

// dynamic translates EXECUTE, up to the first of ends.
func (p *program) dynamic(ends ...string) {
	p.keep(1)
	p.write(p.Executed(p.translated(append(ends, "into", "using")...)))
	for p.at("into", "using") {
		if p.at("into") {
			p.keep(p.find(append(ends, "using")...))
		}
		for p.keepIf("using", ",") {
			p.expression(append(ends, ",", "into")...)
		}
	}
}

// fetch translates FETCH or MOVE, whose direction may have an expression.
func (p *program) fetch() {
	p.moves()
	if !slices.Contains(p.opens, p.peek(p.find("into")-1)) {
		p.write(p.Added(BeforeForeignFetch))
	}
	p.keep(1)
	if end := p.find("from", "in"); p.peek(end) == "from" || p.peek(end) == "in" {
		if !p.keepIf("next", "prior", "first", "last", "all") && p.keepIf("absolute", "relative", "forward", "backward") {
			p.keepIf("all")
		}
		p.expression("from", "in")
	}
	p.keepThrough()
}

// moves precedes a statement that ends with a cursor's variable, but for any INTO.
func (p *program) moves() {
	end := p.find("into")
	start := end - 1
	if start > 2 && p.peek(start-1) == "." {
		start -= 2
	}
	if start > 0 {
		p.write(p.BeforeMoving(p.between(start, end)))
	}
}
