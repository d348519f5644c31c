package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// After a commit, an EXECUTE can have any text but a schema change. So its command must be written in the code: the text
// begins with a literal, which may have come by way of variables and arguments. One from a client or a table could be anything.

// A listing is a body as tokens, in lower case and without comments.
type listing struct {
	name       string
	parameters []string
	tokens     []string
	temporary  bool // it makes temporary objects, and is taken to change no others
}

var (
	literalStart = lazy.Compile(`^(?:e?'|\$\w*\$)(?:\s|\(|--.*|/\*.*?\*/)*(\w*)`)
	// After these literals, the next command comes from elsewhere.
	formatsCommand = lazy.Compile(`;\s*%(?:\d+\$)?s`)
	endsCommand    = lazy.Compile(`;(?:\s|\\n)*(?:'|\$\w*\$)$`)
	// plainCommands leave the schema alone.
	plainCommands = strings.Fields("select insert update delete merge with values table truncate lock set reset show notify analyze explain")
)

func listingOf(body string) *listing {
	l := &listing{temporary: temporaryKinds.MatchString(body)}
	scanned, _ := pg.Scan(body) // one that cannot be read is refused when it is translated
	for _, token := range scanned.GetTokens() {
		if token.Token != pg.Token_SQL_COMMENT && token.Token != pg.Token_C_COMMENT {
			l.tokens = append(l.tokens, strings.ToLower(body[token.Start:token.End]))
		}
	}
	return l
}

func listingOfFunction(f *schema.Function) *listing {
	create, body := parse(f.Definition).GetCreateFunctionStmt(), ""
	if create.SqlBody != nil {
		_, body, _ = strings.Cut(f.Definition, "\n")
	}
	for _, option := range create.Options {
		if as := option.GetDefElem(); as.Defname == "as" {
			body = as.Arg.GetList().Items[0].GetString_().Sval
		}
	}
	l := listingOf(body)
	l.name = strings.ToLower(f.Name.Name)
	for _, node := range create.Parameters {
		if p := node.GetFunctionParameter(); f.Kind == "p" || p.Mode != pg.FunctionParameterMode_FUNC_PARAM_OUT && p.Mode != pg.FunctionParameterMode_FUNC_PARAM_TABLE {
			l.parameters = append(l.parameters, p.Name)
		}
	}
	return l
}

func (l *listing) is(i int, words ...string) bool {
	return i >= 0 && i < len(l.tokens) && slices.Contains(words, l.tokens[i])
}

// argument returns where the nth argument begins in the call that is named at i, or -1.
func (l *listing) argument(i, n int) int {
	for depth := 0; i < len(l.tokens); i++ {
		switch {
		case l.is(i, "(", "["):
			depth++
		case l.is(i, ")", "]"):
			depth--
			if depth == 0 {
				return -1
			}
		case l.is(i, ",") && depth == 1:
			n--
		}
		if n == 0 && depth == 1 {
			return i + 1
		}
	}
	return -1
}

// commands follows texts back through the listings that may run after a commit.
type commands struct {
	listings []*listing
	followed map[listedVariable]bool
}

type listedVariable struct {
	in   *listing
	name string
}

// executesUnknown reports whether a body, or one of the functions that it reaches, executes a command that may change the schema.
func executesUnknown(body string, reached []*schema.Function) bool {
	c := commands{listings: []*listing{listingOf(body)}, followed: map[listedVariable]bool{}}
	for _, f := range reached {
		c.listings = append(c.listings, listingOfFunction(f))
	}
	for _, l := range c.listings {
		if slices.Contains(l.tokens, "commit") { // its own come first, or it is refused for them
			continue
		}
		for i := range l.tokens {
			if l.is(i, "execute") && !c.plain(l, i+1) {
				return true
			}
		}
	}
	return false
}

// plain reports whether the expression at i surely begins each command that it spells with one of plainCommands.
func (c commands) plain(l *listing, i int) bool {
	return c.beginsPlain(l, i) && c.goesOnPlain(l, i)
}

// goesOnPlain reports whether each command that follows a semicolon, in the literals of the expression at i, is written in the code too.
func (c commands) goesOnPlain(l *listing, i int) bool {
	for depth := 0; i < len(l.tokens) && depth >= 0 && (depth > 0 || !l.is(i, ";", ",", "into", "using", "loop")); i++ {
		switch token := l.tokens[i]; {
		case l.is(i, "(", "["):
			depth++
		case l.is(i, ")", "]"):
			depth--
		case formatsCommand.MatchString(token):
			return false
		case endsCommand.MatchString(token) && (l.is(i+1, "||") || l.is(i+1, ",") && depth > 0 && !l.is(i-2, "format")) && !c.beginsPlain(l, i+2):
			return false
		}
	}
	return true
}

func (c commands) beginsPlain(l *listing, i int) bool {
	for l.is(i, "(") || l.is(i, "format", "concat") && l.is(i+1, "(") {
		i++
	}
	if i < 0 || i >= len(l.tokens) {
		return false
	}
	if start := literalStart.FindStringSubmatch(l.tokens[i]); start != nil {
		return slices.Contains(plainCommands, start[1]) || l.temporary && start[1] != ""
	}
	return !l.is(i+1, "(", ".", "[", "=>", ":=") && c.holdsPlain(l, l.tokens[i])
}

// holdsPlain reports whether a variable is given values, and only plain ones.
func (c commands) holdsPlain(l *listing, variable string) (given bool) {
	if c.followed[listedVariable{l, variable}] {
		return true
	}
	c.followed[listedVariable{l, variable}] = true
	if n := slices.Index(l.parameters, variable); n >= 0 {
		for _, caller := range c.listings {
			for i := range caller.tokens {
				if caller.is(i, l.name, `"`+l.name+`"`) && caller.is(i+1, "(") {
					given = c.plain(caller, caller.argument(i, n))
					if !given {
						return false
					}
				}
			}
		}
	}
	for i := range l.tokens {
		if !l.is(i, variable) {
			continue
		}
		before, after := i-1, i+1
		for l.is(before, ",") {
			before -= 2
		}
		for l.is(after, "constant", "text", "varchar") {
			after++
		}
		if l.is(before, "into", "strict", "for", "foreach") {
			return false
		} else if l.is(i-1, ";", "declare", "begin", "loop", "then", "else") && l.is(after, ":=", "=", "default") {
			given = c.plain(l, after+1)
			if !given {
				return false
			}
		}
	}
	return given
}

// triggered returns the names of the trigger functions of the tables and views that some code names.
func triggered(catalog *schema.Catalog, code string) (names []string) {
	named := identifiers(code)
	add := func(relation string, triggers []schema.Trigger) {
		for _, trigger := range triggers {
			if slices.Contains(named, relation) {
				names = append(names, trigger.Function.Name)
			}
		}
	}
	for _, table := range catalog.Tables {
		add(table.Name.Name, table.Triggers)
	}
	for _, view := range catalog.Views {
		add(view.Name.Name, view.Triggers)
	}
	return names
}
