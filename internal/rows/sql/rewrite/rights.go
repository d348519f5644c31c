package rewrite

// A view uses its relations with its owner's rights, and so does a SECURITY DEFINER function with all that it calls or fires.
// A branch has one role, so each statement is judged here by the rights that those owners lacked at its cut.

import (
	"cmp"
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
			e := c.t.Bound.Of(n)
			read = append(read, e.Origin)
			if e.Whole {
				for _, column := range e.Fields {
					read = append(read, column.Origin)
				}
			}
		case *pg.Node_JoinExpr:
			read = append(read, c.t.Bound.Of(n).Compared...)
		case *pg.Node_SelectStmt: // for its stars
			for _, column := range c.t.Bound.Columns(v.SelectStmt) {
				read = append(read, column.Origin)
			}
			for _, locking := range v.SelectStmt.LockingClause {
				for _, from := range v.SelectStmt.FromClause {
					c.lock(from, locking.GetLockingClause().LockedRels)
				}
			}
		case *pg.Node_InsertStmt:
			c.use(v.InsertStmt.Relation, "INSERT", c.inserted(v.InsertStmt))
			c.computeInserted(v.InsertStmt)
			if set := v.InsertStmt.OnConflictClause.GetTargetList(); set != nil {
				c.use(v.InsertStmt.Relation, "UPDATE", targetNames(set))
				c.computeUpdated(v.InsertStmt.Relation, set)
			}
		case *pg.Node_UpdateStmt:
			c.use(v.UpdateStmt.Relation, "UPDATE", targetNames(v.UpdateStmt.TargetList))
			c.computeUpdated(v.UpdateStmt.Relation, v.UpdateStmt.TargetList)
		case *pg.Node_DeleteStmt:
			c.use(v.DeleteStmt.Relation, "DELETE", nil)
		case *pg.Node_MergeStmt:
			for _, item := range v.MergeStmt.MergeWhenClauses {
				when := item.GetMergeWhenClause()
				c.use(v.MergeStmt.Relation, mergePrivileges[when.CommandType], targetNames(when.TargetList))
				if when.CommandType == pg.CmdType_CMD_INSERT || when.CommandType == pg.CmdType_CMD_UPDATE {
					c.computeAny(v.MergeStmt.Relation)
				}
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

// inserted names the columns to which an INSERT is known to give values.
func (c *rightsCheck) inserted(s *pg.InsertStmt) []string {
	names := targetNames(s.Cols)
	for i, column := range c.t.Bound.Row(s.Relation).Fields {
		if len(s.Cols) == 0 && i < len(c.t.Bound.Columns(s.SelectStmt.GetSelectStmt())) {
			names = append(names, column.Name)
		}
	}
	return names
}

var mergePrivileges = map[pg.CmdType]string{pg.CmdType_CMD_INSERT: "INSERT", pg.CmdType_CMD_UPDATE: "UPDATE", pg.CmdType_CMD_DELETE: "DELETE"}

func (c *rightsCheck) use(r *pg.RangeVar, privilege string, written []string) {
	relation := c.t.Resolve(r)
	var object *schema.Object
	switch {
	case c.t.mayBeQuery(r, c.statement):
		return
	case relation.Partition != nil:
		c.need(&schema.Object{Name: relation.Name, OID: relation.Partition.OID}, privilege, 0)
		return
	case relation.Sequence != nil:
		c.need(&relation.Sequence.Object, privilege, 0)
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
		if c.t.Catalog.Lacks(c.role, schema.Right{Object: relation.Serial(), Privilege: privilege, Column: column}) {
			kind := "table"
			if found := c.t.Find(relation.Name); found.Sequence != nil {
				kind = "sequence"
			} else if found.View != nil {
				kind = map[bool]string{true: "materialized "}[found.View.Kind == "m"] + "view"
			}
			panic(denied(kind, relation.Name.Name))
		}
	}
}

func denied(kind, name string) error {
	return sqlstate.Errorf(sqlstate.Denied, "permission denied for %s %s", kind, name)
}

// lock takes an item of FROM under a FOR UPDATE or the like, which may name some of them.
func (c *rightsCheck) lock(from *pg.Node, named []*pg.Node) {
	if join := from.GetJoinExpr(); join != nil {
		c.lock(join.Larg, named)
		c.lock(join.Rarg, named)
	} else if r := from.GetRangeVar(); r != nil && (len(named) == 0 || slices.ContainsFunc(named, func(n *pg.Node) bool { return n.GetRangeVar().GetRelname() == aliasOf(r) })) {
		c.use(r, "UPDATE", nil)
	}
}

// mayBeQuery is mayBeCTE, and also knows transition tables.
func (t *Translation) mayBeQuery(r *pg.RangeVar, statement *pg.Node) bool {
	return r.Schemaname == "" && t.transitions.Query(r.Relname) != "" || mayBeCTE(r, statement)
}

// mayBeCTE reports whether any WITH query of a statement has a relation's name.
func mayBeCTE(r *pg.RangeVar, statement *pg.Node) bool {
	return r.Schemaname == "" && contains(statement, func(n *pg.Node) bool { return n.GetCommonTableExpr().GetCtename() == r.Relname })
}

// caller returns the limited role that must have the right to call the statement's functions, or "".
// Tine computes some definitions, such as an index's, where PostgreSQL does not, so those ask for none.
func (t *Translation) caller() string {
	if t.Site == analysis.Definition && !t.asCaller {
		return ""
	}
	return cmp.Or(t.cursor.Opener, t.builder.Lookup.Limited)
}

// mayNotCall returns the error of a call that its caller has no right to make, or nil.
func (t *Translation) mayNotCall(f *schema.Function) error {
	if !t.Catalog.Lacks(t.caller(), schema.Right{Object: f.Serial(), Privilege: "EXECUTE"}) {
		return nil
	}
	return denied(map[bool]string{true: "procedure", false: "function"}[f.Kind == "p"], f.Name.Name)
}

// sequencePrivileges are those of which each function needs one.
var sequencePrivileges = map[string][]string{"nextval": {"USAGE", "UPDATE"}, "currval": {"USAGE", "SELECT"}, "setval": {"UPDATE"}}

// mayNotUse is mayNotCall for nextval and its kin.
func (t *Translation) mayNotUse(s *schema.Sequence, function string) error {
	needed := sequencePrivileges[function]
	if needed == nil || s.Identity && t.Site == analysis.Definition || slices.ContainsFunc(needed, func(privilege string) bool {
		return !t.Catalog.Lacks(t.builder.Lookup.Limited, schema.Right{Object: s.Serial(), Privilege: privilege})
	}) {
		return nil
	}
	return denied("sequence", s.Name.Name)
}
