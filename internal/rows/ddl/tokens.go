package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Whatever changes or vouches for deparsed SQL reads it with PostgreSQL's own lexer, so that no literal or quoted name can pass for anything else.

// A token is one word, literal or sign of some SQL.
type token struct {
	kind       pg.Token
	text       string
	start, end int
	isName     bool
}

type tokens []token

func lex(sql string) (all tokens, ok bool) {
	scanned, err := pg.Scan(sql)
	for _, t := range scanned.GetTokens() {
		all = append(all, token{t.Token, sql[t.Start:t.End], int(t.Start), int(t.End), t.Token == pg.Token_IDENT || t.KeywordKind != pg.KeywordKind_NO_KEYWORD})
	}
	return all, err == nil
}

// are reports whether the tokens from i on are of these kinds.
func (all tokens) are(i int, kinds ...pg.Token) bool {
	return i >= 0 && i+len(kinds) <= len(all) && slices.EqualFunc(all[i:i+len(kinds)], kinds, func(t token, kind pg.Token) bool {
		return t.kind == kind || kind == pg.Token_IDENT && t.isName
	})
}

const dot, bracket = pg.Token_ASCII_46, pg.Token_ASCII_40

// replaceNames gives each qualified name another spelling. Literals stay as they are, unless they are cast to the identity of a type or collation.
func replaceNames(sql string, respell func(name string) string) string {
	if !strings.Contains(sql, ".") {
		return sql
	}
	all, _ := lex(sql) // what has no tokens is an error to the server too
	var out strings.Builder
	done := 0
	put := func(start, end int, text string) {
		out.WriteString(sql[done:start] + text)
		done = end
	}
	for i, t := range all {
		switch {
		case all.are(i, pg.Token_IDENT, dot, pg.Token_IDENT) && !all.are(i-1, dot):
			put(t.start, all[i+2].end, respell(t.text+"."+all[i+2].text))
		case all.are(i, pg.Token_SCONST, pg.Token_TYPECAST, pg.Token_IDENT) && t.text[0] == '\'' && (all[i+2].text == "regtype" || all[i+2].text == "regcollation"):
			name := strings.ReplaceAll(t.text[1:len(t.text)-1], "''", "'")
			if respelled := replaceNames(name, respell); respelled != name {
				put(t.start, t.end, schema.Literal(respelled))
			}
		}
	}
	return out.String() + sql[done:]
}

// hideConstraints gives each constraint that a definition names its hidden name.
func hideConstraints(sql string) string {
	all, _ := lex(sql)
	for i, t := range slices.Backward(all) {
		if all.are(i-1, pg.Token_CONSTRAINT, pg.Token_IDENT) && !all.are(i-2, dot) { // after a dot, even that word is a name
			sql = sql[:t.start] + schema.Quote(schema.Hidden(schema.Unquote(t.text))) + sql[t.end:]
		}
	}
	return sql
}

// Realize points the types that deparsed SQL names at where they live.
func Realize(c *schema.Catalog, text string) string { return replaceNames(text, c.Respell) }
