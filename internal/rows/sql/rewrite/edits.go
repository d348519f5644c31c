package rewrite

// Most BEFORE triggers only stamp their row, as with the time. Such a one cannot tell whether earlier rows have been stored, so its table can still be written as sets.

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/views"
)

func (x translator) Edits(function schema.Name) (columns []string, only bool) {
	t := x.t.nested(x.t.Path)
	own := t.OwnFunctions(function)
	if len(own) != 1 || own[0].Language != "plpgsql" {
		return nil, false
	}
	l := listingOfFunction(own[0])
	reaches := func(token string) bool {
		return views.UsesSequence(token) || strings.HasPrefix(token, `u&"`) || strings.HasPrefix(token, `"`) && strings.Count(token, `"`) > 2 ||
			slices.ContainsFunc(t.Catalog.Functions, func(f *schema.Function) bool {
				return f.Result != "trigger" && strings.EqualFold(f.Name.Name, strings.Trim(token, `"`))
			})
	}
	if slices.ContainsFunc(l.tokens, reaches) {
		return nil, false
	}
	return l.edits()
}

// edits accepts a body that has only IF, assignments to columns of NEW, and RETURN NEW, with no query in them. It returns those columns, in lower case.
func (l *listing) edits() (columns []string, only bool) {
	for i := 0; i < len(l.tokens); i++ {
		switch {
		case l.is(i, "end") && l.is(i+1, "if"), l.is(i, "return") && l.is(i+1, "new") && l.is(i+2, ";"):
			i++
		case l.is(i, "begin", "else", "end", ";"):
		case l.is(i, "if", "elsif"):
			i = l.endOfPlain(i, "then")
		case l.is(i, "new") && l.is(i+1, ".") && l.is(i+3, ":=", "="):
			columns = append(columns, strings.Trim(l.tokens[i+2], `"`))
			i = l.endOfPlain(i, ";")
		default:
			return nil, false
		}
		if i < 0 {
			return nil, false
		}
	}
	return columns, len(l.tokens) > 0
}

// endOfPlain returns where a word first stands outside brackets, from i on, or -1 if a query comes before that.
func (l *listing) endOfPlain(i int, end string) int {
	for depth := 0; i < len(l.tokens); i++ {
		switch {
		case l.is(i, "(", "["):
			depth++
		case l.is(i, ")", "]"):
			depth--
		case l.is(i, "select", "table"), depth == 0 && l.is(i, "from") && (!l.is(i-1, "distinct") || !l.is(i-2, "is", "not")):
			return -1
		case depth == 0 && l.is(i, end):
			return i
		}
	}
	return -1
}
