// Package plpgsql cuts the SQL out of a body in PL/pgSQL. Its input is the body, and its output is that body with
// each piece replaced by what a Translator makes of it, on the same lines.
//
// The body is read a statement at a time, and cut where PL/pgSQL would. What must hold: every token is either part of a
// piece that is translated, or is copied by keep, which takes nothing that could call a function or start a query.
package plpgsql

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A Translator rewrites the pieces of one body, in order.
type Translator interface {
	// Declare tells of a variable and its type. If that is like another variable's or a column's, kind has just any brackets.
	Declare(name, kind string, like []string)
	// Enter begins a block or a loop, whose variables hide others of their names until Leave.
	Enter(label string)
	Leave()
	// Assigns refuses a variable or field that cannot be given a value.
	Assigns(target []string) error
	// BeforeAssigning returns any statements that must come before one that assigns it.
	BeforeAssigning(target []string) string
	// Converting returns any condition that must be tested if it is given a value. It fails, or is not true.
	Converting(target []string, from Source) string
	// AfterAssigning returns any that must follow.
	AfterAssigning(target []string) string
	// Guard returns any condition that must be tested before the pieces that have been translated since it was last called. It fails, or is not true.
	Guard() string
	// PreferVariables says that they come before columns of the same name.
	PreferVariables()
	// Type translates the name of a type.
	Type(text string) string
	// RowType returns the type of a relation's rows, or "" if the name is of no relation that has another in a branch.
	RowType(name []string) string

	// Expression translates one. If prints is set, the statement turns it into text.
	Expression(text string, prints bool) string
	// Subject is Expression for the value that a CASE statement compares.
	Subject(text string) string
	// Assigned is Expression for the value of a variable or field, or with no target, of RETURN.
	Assigned(text string, prints bool, target []string) string
	// Rows translates the query of a cursor or of RETURN QUERY, or, if it fills a record, of a loop.
	Rows(text string, fillsRecord bool) string
	// Cursor calls what translates the query of a cursor, from which other code may fetch.
	Cursor(query func())
	// Perform translates a query whose result is dropped.
	Perform(query string) string
	// Statement translates an SQL statement, from which its INTO clause has been taken.
	Statement(text, into string) string
	// Executed returns what gives the text to run, for an EXECUTE of an expression that has been translated.
	Executed(expression string) string
	// Diagnosed returns a statement that puts what GET DIAGNOSTICS has just given a variable in the user's words.
	Diagnosed(variable, item string) string
	// BeforeMoving returns the statement that precedes one which moves or closes the cursor in a variable.
	BeforeMoving(cursor string) string
	// Refused returns a statement that raises an error.
	Refused(err error) string

	// Added returns the statements to put in at a place.
	Added(Place) string
}

// A Source is where a target's value comes from.
type Source struct {
	Query      string // as the user wrote it, or empty if it is not known
	Column     int    // of its results, from 0. A row takes them all,
	Expression bool   // unless the query stands for an expression
}

// A Place is where a Translator can add statements.
type Place int

// The places.
const (
	BeforeHandlers Place = iota // of an EXCEPTION clause
	InHandler
	BeforeCommit
	AfterRollback
	BeforeForeignFetch // from a cursor that the body does not open
	FirstDeclaration   // of the body, which takes declarations instead
)

// Translate gives up by panicking with an error, as package syntax does.
func Translate(body string, translator Translator) string {
	p := &program{Translator: translator, text: body, tokens: scan(body)}
	for i := range p.tokens {
		if p.peek(i) == "open" {
			p.opens = append(p.opens, p.peek(i+1))
		}
	}
	if slices.ContainsFunc(p.tokens, func(k token) bool { return k.word == "use_variable" }) {
		p.PreferVariables()
	}
	for start := 0; len(p.tokens) > 0; {
		for ; p.line < p.tokens[0].line; p.line++ {
			p.out.WriteByte('\n')
		}
		if p.label == "" { // nothing may come between that and its loop
			start = p.out.Len()
		}
		form := p.guardForm(start)
		p.statement()
		guards := slices.DeleteFunc([]string{p.Guard(), p.opened}, func(guard string) bool { return guard == "" })
		if guard := strings.Join(guards, " OR "); guard != "" && form != "" {
			written := p.out.String()
			p.out.Reset()
			p.out.WriteString(written[:start] + " " + fmt.Sprintf(form, guard) + written[start:])
		}
		p.opened = ""
	}
	return p.out.String()
}

// guardForm returns the format of what tests a guard just before the next statement, which starts at a place of the output.
// It is empty if there is none, or if that statement may not evaluate all its pieces.
func (p *program) guardForm(place int) string {
	switch {
	case p.declaring:
		return fmt.Sprintf("tine_guard%d pg_catalog.bool := %%s; ", place)
	case p.at("if", "case", "while", "for", "foreach", "exit", "continue", "open", "execute", "return", "raise"),
		slices.Contains([]string{":=", "=", "[", "."}, p.peek(1)):
		return "IF %s THEN END IF; "
	case p.at("elsif", "elseif"):
		return "ELSIF %s THEN "
	case p.at("when") && len(p.searched) > 0 && p.searched[len(p.searched)-1]:
		return "WHEN %s THEN "
	}
	return ""
}

// CheckVariable keeps a variable from standing in for a name that a translation adds.
func CheckVariable(name string) {
	if strings.HasPrefix(name, "tine_") {
		panic(syntax.Unsupported("the name %s in a function", name))
	}
}

// A program is a body on its way to a translation.
type program struct {
	Translator
	text      string
	tokens    []token
	prints    bool                // the statement turns its expressions into text
	texts     []string            // the variables of type text
	checks    string              // that are due once the statement has assigned its targets
	cursors   []map[string]cursor // for each open block or loop
	label     string              // of the next of those
	labelAt   int                 // its place in out
	counter   string              // that the next LOOP declares
	opened    string              // the guard of the cursor that the statement opens
	opens     []string            // the cursors that any of its statements opens
	searched  []bool              // whether each open CASE has conditions, and not values
	begun     bool
	declaring bool
	handles   []bool // for each open block or CASE, whether WHEN starts an exception handler there
	out       strings.Builder
	line      int // of out, so that errors keep their line numbers
}

func (p *program) enter() {
	p.Enter(p.label)
	p.cursors = append(p.cursors, map[string]cursor{})
	if p.counter != "" {
		p.Declare(p.counter, "int", nil)
	}
	p.label, p.counter = "", ""
}

func (p *program) leave() {
	if last := len(p.cursors) - 1; last >= 0 {
		p.Leave()
		p.cursors = p.cursors[:last]
	}
}

// A cursor is one that is declared with its query.
type cursor struct {
	arguments []string
	guard     string
}

func (p *program) cursor(name string) cursor {
	for _, declared := range slices.Backward(p.cursors) {
		if c, found := declared[name]; found {
			return c
		}
	}
	return cursor{}
}

// argumentOf is the variable, which no body can name, that has the type of a cursor's argument outside its query.
func argumentOf(cursor, argument string) []string {
	return []string{"tine_" + cursor + "\x00" + argument}
}
