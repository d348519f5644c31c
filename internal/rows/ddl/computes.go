package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Most functions behind an index only compute, and then it does not matter whose rights they have. A body's names are
// resolved when it runs, and a call needs no brackets. So it is judged by its words: any of them may be a function's name.

// stableHarmless are the functions that are not immutable in every form, and yet read only the clock, the session's formats or a dictionary.
var stableHarmless = strings.Fields(`now date time timetz timestamp timestamptz timezone date_part date_trunc extract age to_char to_date to_timestamp to_number
	text varchar bpchar name numeric length concat concat_ws format array_to_string convert_to convert_from quote_literal quote_nullable overlaps generate_series
	to_tsvector to_tsquery plainto_tsquery unaccent to_json to_jsonb json_build_object jsonb_build_object json_build_array jsonb_build_array`)

var setsOther = lazy.Compile(`(?m)^ SET (\S+) `)

// onlyComputes reports whether a function can do nothing but calculate its result, and call the catalog's functions that it names.
func onlyComputes(ctx context.Context, db Database, o object) (bool, error) {
	f, isFunction := o.(*schema.Function)
	if !isFunction || !f.Interpreted() || f.SecurityDefiner || namesTine.MatchString(f.Definition) {
		return false, nil
	}
	for _, setting := range setsOther.FindAllStringSubmatch(withoutBody(f), -1) {
		if setting[1] != "search_path" {
			return false, nil
		}
	}
	words, plain := wordsOfBody(f)
	if !plain {
		return false, nil
	}
	var computes bool
	err := db.QueryRow(ctx, `
		SELECT NOT EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE proname = ANY ($1::name[]) AND CASE
			WHEN nspname IN ('pg_catalog', 'information_schema') OR tine.in_extension(p.tableoid, p.oid)
			THEN prosecdef OR provolatile <> 'i' AND NOT (provolatile = 's' AND proname = ANY ($2)) ELSE false END)`, words, stableHarmless).Scan(&computes)
	return computes, err
}

func isOneSelect(body tokens) bool {
	return body.are(0, pg.Token_SELECT) && !slices.ContainsFunc(body[:len(body)-1], func(t token) bool { return t.kind == pg.Token_ASCII_59 || t.kind == pg.Token_INTO })
}

// namesTine matches the name of any of Tine's schemas.
var namesTine = lazy.Compile(`(?i)\btine(_|\b)`)

// wordsOfBody returns the names in a function's defaults and body, unless that may read a relation or a cursor, or run a text.
func wordsOfBody(f *schema.Function) (words []string, plain bool) {
	all, ok := lex(f.Definition)
	onlyQueries := f.Volatility != "v" // for which PostgreSQL runs no other statement
	if n := len(all); ok && all.are(n-2, pg.Token_AS, pg.Token_SCONST) && all[n-1].text[0] == '$' {
		quoted := all[n-1].text
		mark := len(dollarQuote.FindString(quoted))
		var body tokens
		body, ok = lex(quoted[mark : len(quoted)-mark])
		all, onlyQueries = append(all[:n-2], body...), onlyQueries || f.Language == "sql" && isOneSelect(body)
	}
	var opened []pg.Token // what precedes each open bracket
	for i, t := range all {
		switch t.kind {
		case pg.Token_EXECUTE, pg.Token_TABLE, pg.Token_FETCH, pg.Token_MOVE, pg.Token_CLOSE, pg.Token_UIDENT, pg.Token_USCONST:
			return nil, false
		case bracket:
			opened = append(opened, all[max(i-1, 0)].kind)
		case pg.Token_ASCII_41:
			opened = opened[:max(len(opened)-1, 0)]
		case pg.Token_SELECT: // a bracket that holds a query is no function's, whatever word precedes it
			if len(opened) > 0 {
				opened[len(opened)-1] = pg.Token_SELECT
			}
		case pg.Token_FROM:
			inCall := len(opened) > 0 && slices.Contains([]pg.Token{pg.Token_EXTRACT, pg.Token_SUBSTRING, pg.Token_TRIM, pg.Token_OVERLAY}, opened[len(opened)-1])
			compares := all.are(i-2, pg.Token_IS, pg.Token_DISTINCT) || all.are(i-3, pg.Token_IS, pg.Token_NOT, pg.Token_DISTINCT)
			if !inCall && (!compares || all.are(i-3, dot)) {
				return nil, false
			}
		}
		if t.isName && t.text[0] == '"' {
			words = append(words, unquote(t.text))
		} else if t.isName {
			words = append(words, strings.Map(lowerASCII, t.text))
		}
	}
	return words, ok && onlyQueries && !strings.Contains(f.Definition, `\'`) // where a literal ends would depend on a setting
}
