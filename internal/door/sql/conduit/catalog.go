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

var currentCatalog = lazy.Compile(`(?i)"?\bcurrent_catalog\b`)

// quotesCatalog reports whether a text has CURRENT_CATALOG where rename does not reach, and the server would give its own name for the database.
func (a *admission) quotesCatalog(text string) bool {
	count := 0
	for _, found := range currentCatalog.FindAllString(text, -1) {
		if found[0] != '"' {
			count++
		}
	}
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
	for word := range sqltext.Words(text, a.backslashes) {
		written := text[word.Start:word.End]
		if first := quotedCommand.FindStringSubmatch(written); first != nil && currentCatalog.MatchString(written) &&
			slices.Contains(slices.Concat(commands, definitions), strings.ToLower(first[1])) {
			return true
		}
	}
	return false
}

var quotedCommand = lazy.Compile(`^(?:[eE]?'|\$\w*\$)[\s(]*(\w+)\s`)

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
