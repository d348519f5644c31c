package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// usersCode is a condition on a row p of pg_proc: it runs with another's rights, or neither PostgreSQL nor an extension wrote it.
// An ordinary role may have added its own to an extension: see tine.is_extensions_code.
const usersCode = `(p.prosecdef OR p.oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'
	AND (SELECT rolsuper FROM pg_roles WHERE oid = p.proowner)))`

// Pure reports whether deparsed SQL calls only built-in functions that just compute, by name or through an operator or a cast.
// It then means the same outside the branch's sessions.
func Pure(ctx context.Context, db Database, c *schema.Catalog, sql string) (bool, error) {
	return judge(ctx, db, c, sql, pureSQL)
}

// Plannable reports whether SQL is Pure, and Tine may also plan it over main's own tables with its own rights.
// A planner that has a range column's statistics calls the type's subtype_diff. See ranges.sql in package rowstore.
func Plannable(ctx context.Context, db Database, c *schema.Catalog, sql string) (bool, error) {
	return judge(ctx, db, c, sql, pureSQL+`
	AND NOT EXISTS (SELECT FROM tine.made_of(tine.measured_ranges()) JOIN pg_type t ON (t.tableoid, t.oid) = (catalog, object) WHERE typname = ANY ($4::name[]))`)
}

func judge(ctx context.Context, db Database, c *schema.Catalog, sql, query string) (pure bool, err error) {
	all, ok := lex(sql)
	var called, operators, types, names []string
	for i, t := range all {
		if t.isName {
			names = append(names, unquote(t.text))
		}
		switch {
		case all.are(i, pg.Token_OPERATOR, bracket, pg.Token_IDENT, dot) && i+4 < len(all):
			operators = append(operators, unquote(all[i+2].text)+"."+all[i+4].text)
		case all.are(i, pg.Token_IDENT, bracket) && t.end == all[i+1].start:
			called = append(called, unquote(t.text))
		case all.are(i, pg.Token_TYPECAST, pg.Token_IDENT, dot, pg.Token_IDENT):
			types = append(types, unquote(all[i+3].text))
		}
	}
	operands := append(typesOfColumns(c, names), types...)
	if !ok || slices.ContainsFunc(c.Functions, func(f *schema.Function) bool { return slices.Contains(called, f.Name.Name) }) {
		return false, nil
	} else if len(called)+len(operators)+len(operands) == 0 {
		return true, nil
	}
	err = db.QueryRow(ctx, query, called, operators, types, operands, sql).Scan(&pure)
	return pure, err
}

// A domain's checks run wherever a value becomes one, also inside another type. A cast need not show in the text unless it is explicit.
const pureSQL = `
	WITH RECURSIVE coded (type, is_cast) AS (
		SELECT contypid, false FROM pg_constraint c JOIN pg_depend d ON d.classid = c.tableoid AND d.objid = c.oid
		LEFT JOIN pg_operator o ON d.refclassid = o.tableoid AND d.refobjid = o.oid
		JOIN pg_proc p ON p.oid = CASE d.refclassid WHEN 'pg_proc'::regclass THEN d.refobjid ELSE oprcode::oid END WHERE contypid > 0 AND ` + usersCode + `
		UNION SELECT CASE WHEN castsource >= 16384 THEN castsource ELSE casttarget END, true FROM pg_cast JOIN pg_proc p ON p.oid = castfunc
		WHERE pg_cast.oid >= 16384 AND (castcontext <> 'e' OR strpos($5, '::' || format_type(casttarget, NULL)) > 0) AND ` + usersCode + `
		UNION SELECT coalesce(r.reltype, d.objid), is_cast FROM coded JOIN pg_depend d ON d.refclassid = 'pg_type'::regclass AND d.refobjid = type
		LEFT JOIN pg_class r ON d.classid = r.tableoid AND d.objid = r.oid WHERE d.classid = 'pg_type'::regclass OR r.reltype <> 0)
	SELECT NOT EXISTS (SELECT FROM pg_proc p WHERE proname = ANY ($1) GROUP BY proname
		HAVING NOT bool_or(provolatile = 'i' AND NOT ` + usersCode + `) OR bool_or(provolatile = 'v' OR prosecdef))
	AND NOT EXISTS (SELECT FROM pg_proc p WHERE (provolatile = 'v' OR ` + usersCode + `) AND oid IN (
		SELECT oprcode FROM pg_operator JOIN pg_namespace n ON n.oid = oprnamespace WHERE $2::text[] IS NOT NULL AND nspname || '.' || oprname = ANY ($2)
		UNION ALL SELECT castfunc FROM pg_cast JOIN pg_type t ON t.oid = casttarget WHERE typname = ANY ($3)))
	AND NOT EXISTS (SELECT FROM coded WHERE (SELECT typname FROM pg_type WHERE oid = type) = ANY (CASE WHEN is_cast THEN $4::name[] ELSE $3 END))`

// typesOfColumns returns the names of the user's types that columns of these names have, in any table.
func typesOfColumns(c *schema.Catalog, names []string) (types []string) {
	for _, table := range c.Tables {
		for i := range table.Columns {
			if column := &table.Columns[i]; strings.Contains(column.Type, ".") && slices.Contains(names, column.Name) {
				for _, name := range mentions(column.Type) {
					types = append(types, name.Name)
				}
			}
		}
	}
	return types
}
