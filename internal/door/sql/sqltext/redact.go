package sqltext

import "strings"

// Redact returns text without its comments, and with a ? for each string and number. The text may have been cut short.
func Redact(text string) string {
	var out strings.Builder
	l := lexer{text: text}
	for {
		before := l.at
		l.skipSpace()
		start := l.at
		if start == len(text) || strings.HasPrefix(text[start:], "/*") { // a comment that never closes
			return strings.ToValidUTF8(out.String(), "")
		}
		if start > before && before > 0 {
			out.WriteByte(' ')
		}
		switch t := l.next(); {
		case t.kind == literal && text[start] == '\'' && strings.Contains(t.text, `\`):
			out.WriteString("? …") // where it ends depends on standard_conforming_strings
			l.at = len(text)
		case t.kind == literal:
			out.WriteByte('?')
		case isDigit(text[start]):
			for l.at < len(text) && (isDigit(text[l.at]) || isLetter(text[l.at]) || text[l.at] == '.') {
				l.at++
			}
			out.WriteByte('?')
		default:
			out.WriteString(text[start:l.at])
		}
	}
}
