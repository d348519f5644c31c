package rewrite

// A view uses its relations with its owner's rights, and so does a SECURITY DEFINER function with all that it calls or fires.
// A branch has one role, so each statement is judged here by the rights that those owners lacked at its cut.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// admitRights takes a statement that has been bound. A view's query is judged with each statement that uses the view.
func (t *Translation) admitRights(statement *pg.Node) {
	if t.Site != analysis.Definition && t.Catalog.HasLimited() {
		(&rightsCheck{t: t, role: t.builder.Lookup.Limited, statement: statement}).run()
	}
}

type rightsCheck struct {
	t         *Translation
	role      string // or "", which lacks nothing
	statement *pg.Node
	used      []*schema.Object
}

func (c *rightsCheck) run() {
	var read []bind.Origin
	inspect(c.statement, func(n *pg.Node) bool {
		switch v := n.Node.(type) {
		case *pg.Node_RangeVar:
			c.use(v.RangeVar, "SELECT", nil)
		case *pg.Node_ColumnRef:
			read = append(read, c.t.Bound.Of(n).Origin)
		case *pg.Node_SelectStmt: // for its stars
			for _, column := range c.t.Bound.Columns(v.SelectStmt) {
				read = append(read, column.Origin)
			}
		case *pg.Node_InsertStmt:
			c.use(v.InsertStmt.Relation, "INSERT", targetNames(v.InsertStmt.Cols))
			if set := v.InsertStmt.OnConflictClause.GetTargetList(); set != nil {
				c.use(v.InsertStmt.Relation, "UPDATE", targetNames(set))
			}
		case *pg.Node_UpdateStmt:
			c.use(v.UpdateStmt.Relation, "UPDATE", targetNames(v.UpdateStmt.TargetList))
		case *pg.Node_DeleteStmt:
			c.use(v.DeleteStmt.Relation, "DELETE", nil)
		case *pg.Node_MergeStmt:
			for _, item := range v.MergeStmt.MergeWhenClauses {
				when := item.GetMergeWhenClause()
				c.use(v.MergeStmt.Relation, mergePrivileges[when.CommandType], targetNames(when.TargetList))
			}
		case *pg.Node_TruncateStmt:
			for _, item := range v.TruncateStmt.Relations {
				c.use(item.GetRangeVar(), "TRUNCATE", nil)
			}
			return false
		case *pg.Node_LockStmt, *pg.Node_LockingClause:
			return false
		}
		return true
	})
	for _, origin := range read {
		if i := slices.IndexFunc(c.used, func(o *schema.Object) bool { return o.OID == origin.Table }); i >= 0 {
			c.need(c.used[i], "SELECT", 0, origin.Column)
		}
	}
}

var mergePrivileges = map[pg.CmdType]string{pg.CmdType_CMD_INSERT: "INSERT", pg.CmdType_CMD_UPDATE: "UPDATE", pg.CmdType_CMD_DELETE: "DELETE"}

func (c *rightsCheck) use(r *pg.RangeVar, privilege string, written []string) {
	relation := c.t.Resolve(r)
	var object *schema.Object
	switch {
	case mayBeCTE(r, c.statement), relation.Partition != nil, r.Schemaname == "" && c.t.transitions.Query(r.Relname) != "":
		return
	case relation.Table != nil:
		object = &relation.Table.Object
	case relation.View != nil:
		object = &relation.View.Object
	default:
		return
	}
	c.used = append(c.used, object)
	c.need(object, privilege, 0)
	for _, column := range c.t.Bound.Row(r).Fields {
		if slices.Contains(written, column.Name) {
			c.need(object, privilege, column.Origin.Column)
		}
	}
	if view := relation.View; view != nil && view.Kind == "v" {
		c.useView(view, privilege)
	}
}

func (c *rightsCheck) useView(view *schema.View, privilege string) {
	c.t.CheckView(view)
	below := &rightsCheck{t: c.t.nested(nil), role: c.t.builder.Lookup.Limited, statement: c.t.ViewQuery(view)}
	if rules.ReadsAsOwner(view) {
		below.role = c.t.Catalog.LimitedOwner(&view.Object)
	}
	below.t.Bind(below.statement)
	if privilege == "SELECT" {
		below.run()
	} else if _, r := base(view); r != nil && !c.t.hasInsteadTrigger(view, privilege) {
		below.use(r, privilege, nil)
	}
}

func (c *rightsCheck) need(relation *schema.Object, privilege string, columns ...uint16) {
	for _, column := range columns {
		if c.t.Catalog.Lacks(c.role, schema.Right{Relation: relation.Serial(), Privilege: privilege, Column: column}) {
			kind := map[bool]string{true: "table", false: "view"}[c.t.Find(relation.Name).Table != nil]
			panic(sqlstate.Errorf(sqlstate.Denied, "permission denied for %s %s", kind, relation.Name.Name))
		}
	}
}

// mayBeCTE reports whether any WITH query of a statement has a relation's name.
func mayBeCTE(r *pg.RangeVar, statement *pg.Node) bool {
	return r.Schemaname == "" && contains(statement, func(n *pg.Node) bool { return n.GetCommonTableExpr().GetCtename() == r.Relname })
}
