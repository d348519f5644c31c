// Package shell writes lines that a POSIX shell reads back as plain text.
package shell

import (
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
)

var plain = lazy.Compile(`^[A-Za-z0-9_@%+=:,./-]+$`)

// Quote returns s as one word.
func Quote(s string) string {
	if plain.MatchString(s) {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}

// Exports returns an export line for each NAME=value.
func Exports(environ []string) string {
	var lines strings.Builder
	for _, entry := range environ {
		name, value, _ := strings.Cut(entry, "=")
		lines.WriteString("export " + name + "=" + Quote(value) + "\n")
	}
	return lines.String()
}
