// Package sqltext reads just enough of SQL text to pool connections: where each
// statement ends, and what it may do to the transaction and the session. It
// never fails: text that is not SQL is left for PostgreSQL to refuse.
package sqltext

import (
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
)

type tokenKind uint8

const (
	end tokenKind = iota
	word
	quotedWord
	literal
	parameter
	symbol
)

type token struct {
	kind tokenKind
	text string // without its quotes
}

func (t token) is(keyword string) bool {
	return t.kind == word && len(t.text) == len(keyword) && strings.EqualFold(t.text, keyword)
}

func (t token) isSymbol(c byte) bool { return t.kind == symbol && t.text[0] == c }

// name is the identifier that t spells, or "".
func (t token) name() string {
	switch t.kind {
	case word:
		return strings.Map(lowerASCII, t.text)
	case quotedWord:
		return strings.ReplaceAll(t.text, `""`, `"`)
	default:
		return ""
	}
}

func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

// lexer follows PostgreSQL's scan.l.
type lexer struct {
	text        string
	at          int
	backslashes bool // standard_conforming_strings is off
}

func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' || c >= 0x80 }
func isDigit(c byte) bool  { return '0' <= c && c <= '9' }

func (l *lexer) next() token {
	l.skipSpace()
	if l.at == len(l.text) {
		return token{}
	}
	start, c := l.at, l.text[l.at]
	l.at++
	switch {
	case c == '\'':
		return token{literal, l.quoted(c, l.backslashes)}
	case c == '"':
		return token{quotedWord, l.quoted(c, false)}
	case c|0x20 == 'e' && strings.HasPrefix(l.text[l.at:], "'"):
		l.at++
		return token{literal, l.quoted('\'', true)}
	case c == '$':
		return l.dollar(start)
	case isLetter(c):
		for l.at < len(l.text) && (isLetter(l.text[l.at]) || isDigit(l.text[l.at]) || l.text[l.at] == '$') {
			l.at++
		}
		return token{word, l.text[start:l.at]}
	default:
		return token{symbol, l.text[start:l.at]}
	}
}

func (l *lexer) skipSpace() {
	for l.at < len(l.text) {
		switch rest := l.text[l.at:]; {
		case rest[0] == ' ' || '\t' <= rest[0] && rest[0] <= '\r':
			l.at++
		case strings.HasPrefix(rest, "--"):
			n := strings.IndexAny(rest, "\r\n")
			if n < 0 {
				n = len(rest)
			}
			l.at += n
		case strings.HasPrefix(rest, "/*"):
			n := commentLength(rest)
			if n < 0 {
				return
			}
			l.at += n
		default:
			return
		}
	}
}

// commentLength is the length of the nested comment that opens text, or -1 if it never closes.
func commentLength(text string) int {
	depth := 0
	for i := 0; i+1 < len(text); i++ {
		switch text[i : i+2] {
		case "/*":
			depth++
			i++
		case "*/":
			i++
			depth--
			if depth == 0 {
				return i + 1
			}
		}
	}
	return -1
}

// continuation joins two parts of a string, and the second keeps the first's escapes.
var continuation = lazy.Compile(`^[ \t\f]*(--[^\n\r]*)?[\n\r](\s|--[^\n\r]*[\n\r])*'`)

func (l *lexer) quoted(quote byte, backslashes bool) string {
	start := l.at
	for ; l.at < len(l.text); l.at++ {
		switch c := l.text[l.at]; {
		case c == '\\' && backslashes, c == quote && l.at+1 < len(l.text) && l.text[l.at+1] == quote:
			l.at++
		case c == quote && backslashes && continuation.MatchString(l.text[l.at+1:]):
			l.at += len(continuation.FindString(l.text[l.at+1:]))
		case c == quote:
			l.at++
			return l.text[start : l.at-1]
		}
	}
	l.at = len(l.text)
	return l.text[start:]
}

func (l *lexer) dollar(start int) token {
	i := l.at
	for i < len(l.text) && isDigit(l.text[i]) {
		i++
	}
	if i > l.at {
		l.at = i
		return token{parameter, l.text[start:i]}
	}
	for i < len(l.text) && (isLetter(l.text[i]) || isDigit(l.text[i])) {
		i++
	}
	if i == len(l.text) || l.text[i] != '$' {
		return token{symbol, "$"}
	}
	body, after, _ := strings.Cut(l.text[i+1:], l.text[start:i+1])
	l.at = len(l.text) - len(after)
	return token{literal, body}
}
