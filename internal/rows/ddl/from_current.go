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
func (r Request) spellCurrent() (string, error) {
	if !saysCurrent.MatchString(r.SQL) {
		return r.SQL, nil
	}
	tree, _ := pg.Parse(r.SQL) // parse reports what is wrong with it
	if len(tree.GetStmts()) != 1 {
		return r.SQL, nil
	}
	node, spelled := tree.Stmts[0].Stmt, false
	for _, option := range slices.Concat(node.GetCreateFunctionStmt().GetOptions(), node.GetAlterFunctionStmt().GetActions()) {
		set := option.GetDefElem().GetArg().GetVariableSetStmt()
		if set.GetKind() != pg.VariableSetKind_VAR_SET_CURRENT {
			continue
		} else if r.Evaluate == nil {
			return "", refuse("this statement is not supported")
		}
		value, err := r.Evaluate("pg_catalog.current_setting(" + schema.Literal(set.Name) + ")")
		if err != nil {
			return "", err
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
		set.Kind, spelled = pg.VariableSetKind_VAR_SET_VALUE, true
		for _, value := range values {
			set.Args = append(set.Args, pg.MakeAConstStrNode(value, -1))
		}
	}
	if !spelled {
		return r.SQL, nil
	}
	return deparse(node)
}
