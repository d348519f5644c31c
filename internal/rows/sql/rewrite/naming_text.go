package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// namingText returns a function's body with blanks for what only seems to name something: comments, the message of a RAISE,
// and a FROM that is part of an expression. Other strings stay, since one may become a regclass. A body that cannot be read stays whole.
func namingText(f *schema.Function) string {
	source := sourceOf(f)
	scanned, err := pg.Scan(source)
	if source == "" || err != nil {
		body, _ := bodyOf(f)
		return body
	}
	text := []byte(source)
	var words, calls []string // the tokens so far, and the one before each open bracket
	back := func(n int) string {
		if n > len(words) {
			return ""
		}
		return words[len(words)-n]
	}
	raises := func(n int) bool {
		return f.Language == "plpgsql" && back(n) == "raise" && slices.Contains([]string{";", "begin", "then", "else", "loop"}, back(n+1))
	}
	for _, k := range scanned.Tokens {
		word := strings.ToLower(source[k.Start:k.End])
		comment := k.Token == pg.Token_SQL_COMMENT || k.Token == pg.Token_C_COMMENT
		blank := comment
		switch {
		case word == "(":
			calls = append(calls, back(1))
		case word == ")" && len(calls) > 0:
			calls = calls[:len(calls)-1]
		case word == "from":
			blank = back(1) == "distinct" && (back(2) == "is" || back(2) == "not") ||
				len(calls) > 0 && slices.Contains([]string{"extract", "substring", "trim", "overlay"}, calls[len(calls)-1])
		case k.Token == pg.Token_SCONST:
			blank = raises(1) || raises(2) && slices.Contains([]string{"debug", "log", "info", "notice", "warning", "exception"}, back(1))
		}
		if blank {
			copy(text[k.Start:k.End], strings.Repeat(" ", int(k.End-k.Start)))
		}
		if !comment {
			words = append(words, word)
		}
	}
	return string(text)
}

// sourceOf returns the string that is a function's body, or "".
func sourceOf(f *schema.Function) string {
	var definition *pg.Node
	_ = attempt(func() { definition = parse(f.Definition) })
	for _, option := range definition.GetCreateFunctionStmt().GetOptions() {
		if items := option.GetDefElem().GetArg().GetList().GetItems(); option.GetDefElem().GetDefname() == "as" && len(items) == 1 {
			return items[0].GetString_().GetSval()
		}
	}
	return ""
}
