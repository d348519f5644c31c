package rewrite

import (
	_ "embed" // for the script
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A change to the branch's schema may name the session's temporary relations, which a scratch database lacks.

//go:embed temporary_shapes.sql
var temporaryShapesSQL string

// tempSources returns the statements that give a scratch database the temporary relations that a change may involve.
func (t *Translation) tempSources(n *pg.Node) (statements []string) {
	var named []string
	switch dropped := n.GetDropStmt().GetRemoveType(); {
	case n.GetCreateStmt() != nil, n.GetCreateTableAsStmt() != nil, n.GetSelectStmt() != nil, n.GetViewStmt() != nil, n.GetCreateFunctionStmt() != nil:
		text := strings.ToLower(t.text)
		named = slices.DeleteFunc(slices.Clone(t.Temp), func(name string) bool { return !strings.Contains(text, strings.ToLower(name)) })
	case dropped == pg.ObjectType_OBJECT_TYPE, dropped == pg.ObjectType_OBJECT_DOMAIN, n.GetAlterDomainStmt() != nil, n.GetAlterEnumStmt().GetOldVal() != "":
		named = t.Temp // any may have a column of that type
	}
	if len(named) == 0 {
		return nil
	}
	trimmed := contains(n, func(n *pg.Node) bool { return n.GetTableLikeClause().GetOptions() != 0 })
	for _, row := range t.Ask(temporaryShapesSQL, string(must(json.Marshal(named))), strconv.FormatBool(trimmed)) {
		statements = append(statements, row[0])
	}
	return statements
}

// splitDrop takes the temporary relations out of a DROP that names others too, and returns the statement that drops them.
func (t *Translation) splitDrop(n *pg.Node) string {
	s := n.GetDropStmt()
	if s == nil || !slices.Contains(relationKinds, s.RemoveType) {
		return ""
	}
	temporary := &pg.DropStmt{RemoveType: s.RemoveType, Behavior: s.Behavior, MissingOk: s.MissingOk}
	s.Objects = slices.DeleteFunc(s.Objects, func(object *pg.Node) bool {
		name := qualified(object.GetList().Items)
		if !t.isTemp(name) {
			return false
		}
		temporary.Objects = append(temporary.Objects, pg.MakeListNode(nameNodes("pg_temp", name.Name)))
		return true
	})
	if temporary.Objects == nil {
		return ""
	}
	return deparse(&pg.Node{Node: &pg.Node_DropStmt{DropStmt: temporary}})
}
