package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// usersCode is a condition on a row p of pg_proc: it runs with another's rights, or neither PostgreSQL nor an extension wrote it.
const usersCode = `(p.prosecdef OR p.oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'))`

// Pure reports whether deparsed SQL calls only built-in functions that just compute, by name or through an operator or a cast.
// It may then run as it is with any rights.
func Pure(ctx context.Context, db Database, c *schema.Catalog, sql string) (pure bool, err error) {
	all, ok := lex(sql)
	var called, operators, types []string
	for i, t := range all {
		switch {
		case all.are(i, pg.Token_OPERATOR, bracket, pg.Token_IDENT, dot) && i+4 < len(all):
			operators = append(operators, unquote(all[i+2].text)+"."+all[i+4].text)
		case all.are(i, pg.Token_IDENT, bracket) && t.end == all[i+1].start:
			called = append(called, unquote(t.text))
		case all.are(i, pg.Token_TYPECAST, pg.Token_IDENT, dot, pg.Token_IDENT):
			types = append(types, unquote(all[i+3].text))
		}
	}
	if !ok || slices.ContainsFunc(c.Functions, func(f *schema.Function) bool { return slices.Contains(called, f.Name.Name) }) {
		return false, nil
	} else if len(called)+len(operators)+len(types) == 0 {
		return true, nil
	}
	err = db.QueryRow(ctx, `
		SELECT NOT EXISTS (SELECT FROM pg_proc WHERE proname = ANY ($1) GROUP BY proname
			HAVING NOT bool_or(provolatile = 'i') OR bool_or(provolatile = 'v' OR prosecdef))
		AND NOT EXISTS (SELECT FROM pg_proc p WHERE (provolatile = 'v' OR `+usersCode+`) AND oid IN (
			SELECT oprcode FROM pg_operator JOIN pg_namespace n ON n.oid = oprnamespace WHERE $2::text[] IS NOT NULL AND nspname || '.' || oprname = ANY ($2)
			UNION ALL SELECT castfunc FROM pg_cast JOIN pg_type t ON t.oid = casttarget WHERE typname = ANY ($3)))`, called, operators, types).Scan(&pure)
	return pure, err
}
