package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

var (
	saysCurrent = lazy.Compile(`(?i)\bcurrent\b`)
	listedName  = lazy.Compile(`"(?:[^"]|"")*"|[^\s,"]+`)
)

// spellCurrent puts the session's values in place of a function's SET … FROM CURRENT. A scratch database has others.
// A routine may set one after its statements have been planned, so there are steps to confirm them.
func (r Request) spellCurrent() (sql string, checks []Step, err error) {
	if !saysCurrent.MatchString(r.SQL) {
		return r.SQL, nil, nil
	}
	tree, _ := pg.Parse(r.SQL) // parse reports what is wrong with it
	if len(tree.GetStmts()) != 1 {
		return r.SQL, nil, nil
	}
	node := tree.Stmts[0].Stmt
	for _, option := range slices.Concat(node.GetCreateFunctionStmt().GetOptions(), node.GetAlterFunctionStmt().GetActions()) {
		set := option.GetDefElem().GetArg().GetVariableSetStmt()
		if set.GetKind() != pg.VariableSetKind_VAR_SET_CURRENT {
			continue
		} else if r.Evaluate == nil {
			return "", nil, refuse("this statement is not supported")
		}
		current := "current_setting(" + schema.Literal(set.Name) + ")"
		value, err := r.Evaluate("pg_catalog." + current)
		if err != nil {
			return "", nil, err
		}
		values := []string{*value}
		if names := listedName.FindAllString(*value, -1); names != nil && slices.Contains([]string{"search_path", "temp_tablespaces"}, strings.ToLower(set.Name)) {
			values = names // PostgreSQL quotes each of these
			for i, name := range names {
				if name[0] != '"' {
					name = strings.Map(lowerASCII, name)
				}
				values[i] = unquote(name)
			}
		}
		set.Kind = pg.VariableSetKind_VAR_SET_VALUE
		checks = append(checks, Step{
			SQL:  "SELECT true WHERE tine_run." + current + " OPERATOR(pg_catalog.<>) " + schema.Literal(*value),
			Fail: refuse("taking a setting FROM CURRENT, in a routine that has changed it, is not supported"),
		})
		for _, value := range values {
			set.Args = append(set.Args, pg.MakeAConstStrNode(value, -1))
		}
	}
	if checks == nil {
		return r.SQL, nil, nil
	}
	sql, err = deparse(node)
	return sql, checks, err
}
