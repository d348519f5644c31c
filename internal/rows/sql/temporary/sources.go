package temporary

import (
	_ "embed" // for the script
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A change to the branch's schema may name the session's temporary relations, which a scratch database lacks.

//go:embed shapes.sql
var shapesSQL string

// Sources returns the statements that give a scratch database the temporary relations that a change may involve.
func Sources(in *analysis.Statement, n *pg.Node, ask func(sql string, args ...string) [][]string) (statements []string) {
	var named []string
	switch dropped := n.GetDropStmt().GetRemoveType(); {
	case n.GetCreateStmt() != nil, n.GetCreateTableAsStmt() != nil, n.GetSelectStmt() != nil, n.GetViewStmt() != nil, n.GetCreateFunctionStmt() != nil,
		n.GetCreatePolicyStmt() != nil, n.GetAlterPolicyStmt() != nil, n.GetCreateStatsStmt() != nil, n.GetReindexStmt() != nil:
		text := strings.ToLower(in.SQL)
		named = slices.DeleteFunc(slices.Clone(in.Temp), func(name string) bool { return !strings.Contains(text, strings.ToLower(name)) })
	case dropped == pg.ObjectType_OBJECT_TYPE, dropped == pg.ObjectType_OBJECT_DOMAIN, n.GetAlterDomainStmt() != nil, n.GetAlterEnumStmt().GetOldVal() != "":
		named = in.Temp // any may have a column of that type
	}
	if len(named) == 0 {
		return nil
	}
	trimmed := syntax.Contains(n, func(n *pg.Node) bool { return n.GetTableLikeClause().GetOptions() != 0 })
	for _, row := range ask(shapesSQL, string(syntax.Must(json.Marshal(named))), strconv.FormatBool(trimmed)) {
		statements = append(statements, row[0])
	}
	return statements
}

// SplitDrop takes the temporary relations out of a DROP that names others too, and returns the statement that drops them.
func SplitDrop(in *analysis.Statement, n *pg.Node) string {
	s := n.GetDropStmt()
	if s == nil || !slices.Contains(relationKinds, s.RemoveType) {
		return ""
	}
	temporary := &pg.DropStmt{RemoveType: s.RemoveType, Behavior: s.Behavior, MissingOk: s.MissingOk}
	s.Objects = slices.DeleteFunc(s.Objects, func(object *pg.Node) bool {
		name := syntax.Qualified(object.GetList().Items)
		if !in.IsTemp(name) {
			return false
		}
		temporary.Objects = append(temporary.Objects, pg.MakeListNode(syntax.NameNodes("pg_temp", name.Name)))
		return true
	})
	if temporary.Objects == nil {
		return ""
	}
	return syntax.Deparse(&pg.Node{Node: &pg.Node_DropStmt{DropStmt: temporary}})
}
