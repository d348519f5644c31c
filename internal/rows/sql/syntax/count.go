package syntax

import (
	"strings"
	"unicode"

	"github.com/tinedb/tine/internal/base/lazy"
)

var openingDollars = lazy.Compile(`^\$([A-Za-z_[:^ascii:]][\w[:^ascii:]]*)?\$`)

// CountTokens estimates how many tokens a text has. Unlike the lexer, it takes no memory for them.
// With inStrings it counts what is quoted too, as for a text that holds code.
func CountTokens(sql string, inStrings bool) (count int) {
	past := func(from int, end string) int {
		if at := strings.Index(sql[from:], end); at >= 0 {
			return from + at + len(end)
		}
		return len(sql)
	}
	for i := 0; i < len(sql); count++ {
		switch rest := sql[i:]; {
		case rest[0] <= ' ':
			i, count = i+1, count-1
		case inStrings && !inWord(rest[0]):
			i++
		case !inStrings && (strings.HasPrefix(rest, "E'") || strings.HasPrefix(rest, "e'")):
			for i += 2; i < len(sql) && (sql[i] != '\'' || strings.HasPrefix(sql[i:], "''")); i++ {
				if sql[i] == '\\' || sql[i] == '\'' {
					i++
				}
			}
			i++
		case inWord(rest[0]):
			for i < len(sql) && (inWord(sql[i]) || sql[i] == '$') {
				i++
			}
		case rest[0] == '\'', rest[0] == '"':
			i = past(i+1, rest[:1])
		case strings.HasPrefix(rest, "--"):
			i = past(i, "\n")
		case strings.HasPrefix(rest, "/*"):
			i = past(i+2, "*/")
		case rest[0] == '$' && openingDollars.MatchString(rest):
			tag := openingDollars.FindString(rest)
			i = past(i+len(tag), tag)
		default:
			i++
		}
	}
	return count
}

func inWord(b byte) bool {
	return b > unicode.MaxASCII || b == '_' || unicode.IsLetter(rune(b)) || unicode.IsDigit(rune(b))
}
