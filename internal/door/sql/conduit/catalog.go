package conduit

// CURRENT_CATALOG is grammar, with no function that a real database could replace, and gives the server's own name for the database.
// The door replaces the word in a statement, and refuses it in a string that is code. See journal/limits-of-the-stores.md for the rest.

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errQuotedCatalog = sqlstate.Hinted(syntax.Unsupported("CURRENT_CATALOG in a quoted body in a real database"), "Call current_database().")

// currentCatalog finds the word, also after an escape such as \n.
var currentCatalog = lazy.Compile(`(?i)(?:"|\\[a-z]|\b)current_catalog\b`)

// countCatalog leaves out the quoted names.
func countCatalog(text string) (count int) {
	for _, found := range currentCatalog.FindAllString(text, -1) {
		if found[0] != '"' {
			count++
		}
	}
	return count
}

// quotesCatalog reports whether a text has CURRENT_CATALOG where rename does not reach, and the server would give its own name for the database.
func (a *admission) quotesCatalog(text string) bool {
	count := countCatalog(text)
	for word := range sqltext.Words(text, a.backslashes) {
		if word.Is("current_catalog") {
			count--
		}
	}
	return count > 0
}

// handsOverCatalog reports whether a text has a string that is itself a statement with CURRENT_CATALOG, which a function may execute.
func (a *admission) handsOverCatalog(text string) bool {
	if !mentionsCatalog(text) {
		return false
	}
	isCode := func(st sqltext.Statement) bool {
		return countCatalog(st.Text) > 0 && syntax.Attempt(func() { syntax.Parse(st.Text) }) == nil
	}
	holdsCode := func(value string) bool {
		return mentionsCatalog(value) && slices.ContainsFunc(sqltext.Split(nil, formatPlace.ReplaceAllString(value, "x"), a.backslashes), isCode)
	}
	return slices.ContainsFunc(a.joinedStrings(text), func(pieces []string) bool {
		if !slices.ContainsFunc(pieces, mentionsCatalog) {
			return false
		}
		for i, written := range pieces {
			pieces[i] = a.stringOf(written)
		}
		return slices.ContainsFunc(pieces, holdsCode) || len(pieces) > 1 && holdsCode(strings.Join(pieces, ""))
	})
}

// joinedStrings returns a text's strings as they are written, with those together that || joins.
func (a *admission) joinedStrings(text string) (runs [][]string) {
	joined := false
	for word := range sqltext.Words(text, a.backslashes) {
		switch written := text[word.Start:word.End]; {
		case strings.Trim(written, "|") == "":
		case !strings.HasSuffix(written, "'") && !strings.HasSuffix(written, "$"):
			joined = false
		case joined:
			runs[len(runs)-1] = append(runs[len(runs)-1], written)
		default:
			runs, joined = append(runs, []string{written}), true
		}
	}
	return runs
}

// formatPlace is where the function format puts an argument.
var formatPlace = lazy.Compile(`%(?:\d+\$)?[ILs]`)

// stringOf returns the value of a token that is a string, or "".
func (a *admission) stringOf(token string) (value string) {
	if a.backslashes && token[0] == '\'' {
		token = "E" + token
	}
	_ = syntax.Attempt(func() {
		value = syntax.Parse("SELECT " + token).GetSelectStmt().TargetList[0].GetResTarget().Val.GetAConst().GetSval().GetSval()
	}) // the server reports a bad one
	return value
}

// mentionsCatalog is quick enough for every statement.
func mentionsCatalog(text string) bool {
	const before, after = "current", "catalog"
	for {
		left, right, found := strings.Cut(text, "_")
		if !found || len(right) < len(after) {
			return false
		}
		if len(left) >= len(before) && strings.EqualFold(left[len(left)-len(before):], before) && strings.EqualFold(right[:len(after)], after) {
			return true
		}
		text = right
	}
}
