package schema

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
)

// Main's migrations ask the catalogs for a bare name, and skip their own object if any schema has one. So nothing that
// Tine makes in the user's database for a branch may have a name of the user's: see hidden.sql in package rowstore.

const (
	hiddenPrefix = "tine__"
	longestName  = 63 // bytes, in PostgreSQL
)

// Hidden returns the name under which Tine makes a branch's type, sequence or constraint, or a copy of a function.
// It holds the user's own, so that a message can be put right with no catalog, unless that is too long.
func Hidden(name string) string {
	if len(hiddenPrefix+name) > longestName {
		return fmt.Sprintf("%s%.16x", hiddenPrefix, sha256.Sum256([]byte(name)))
	}
	return hiddenPrefix + name
}

// Bare undoes Hidden for a name that it could hold.
func Bare(hidden string) string { return strings.TrimPrefix(hidden, hiddenPrefix) }

var (
	// hiddenWord matches the first word of a hidden name, and before it any words after which PostgreSQL puts only a name.
	hiddenWord = lazy.Compile(`(tine_\w+\."?|(?:constraint|function|sequence) "?)?\b(` + hiddenPrefix + `\w*)`)
	digest     = lazy.Compile(`^` + hiddenPrefix + `[0-9a-f]{32}$`)
)

// Unhide puts the user's names back in a message, and leaves alone a value that only looks like a hidden name.
// It asks for what HiddenWords gives only if it needs that, and words may be nil.
func Unhide(message string, words func() map[string]string) string {
	return hiddenWord.ReplaceAllStringFunc(message, func(match string) string {
		m := hiddenWord.FindStringSubmatch(match)
		if words != nil {
			if own, ok := words()[m[2]]; ok {
				return m[1] + own
			}
		}
		if m[1] == "" || digest.MatchString(m[2]) {
			return match
		}
		return m[1] + Bare(m[2])
	})
}

// HiddenWords maps the first word of each hidden name to what the user has in its place.
func (c *Catalog) HiddenWords() map[string]string {
	words := map[string]string{}
	note := func(name string) {
		hidden := Hidden(name)
		if word := hiddenWord.FindStringSubmatch(hidden)[2]; digest.MatchString(hidden) {
			words[word] = name
		} else {
			words[word] = Bare(word)
		}
	}
	for _, f := range c.Functions {
		note(f.Name.Name)
	}
	for _, s := range c.Sequences {
		note(s.Name.Name)
	}
	for _, move := range c.Moved {
		note(move.From.Name)
	}
	for _, t := range c.Types {
		note(t.Name.Name)
		if t.Domain != nil {
			for _, check := range t.Domain.Checks {
				note(check.Name)
			}
		}
	}
	return words
}

// Unhide is the function of that name, for this catalog's objects.
func (c *Catalog) Unhide(message string) string { return Unhide(message, c.HiddenWords) }
