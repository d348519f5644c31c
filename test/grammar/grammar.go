// Package grammar draws texts, such as statements, from a file of rules:
//
//	read ::= SELECT {column} FROM t | TABLE t
//	    SELECT max({column}) FROM t
//	column ::= a | b
//
// Each further line of a rule has more alternatives. A line that begins with # is a comment.
package grammar

import (
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Grammar lists the alternatives of each rule, by its name.
type Grammar map[string][]string

// Read parses a file.
func Read(t testing.TB, path string) Grammar {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	g, rule := Grammar{}, ""
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		if name, alternatives, ok := strings.Cut(line, " ::="); ok {
			rule, line = name, alternatives
		}
		line = strings.TrimSpace(line)
		if line != "" {
			g[rule] = append(g[rule], strings.Split(line, " | ")...)
		}
	}
	return g
}

var reference = regexp.MustCompile(`\{\w+\}`)

// Expand replaces each {rule} in a text with one of its alternatives, until none is left.
func (g Grammar) Expand(random *rand.Rand, text string) string {
	return reference.ReplaceAllStringFunc(text, func(rule string) string {
		alternatives := g[strings.Trim(rule, "{}")]
		return g.Expand(random, alternatives[random.IntN(len(alternatives))])
	})
}
