package ddl

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// trimmingChange is what a statement says of the trimmings that it makes, changes or drops.
type trimmingChange struct {
	table   schema.Name // as written, unless it names only statistics
	columns bool        // it sets something of a column, which also reaches partitions

	policy, renamed string // a policy's name, and its new one
	roles           string // to which it gives that, as a trimming spells them
}

// trimmingAlterations are the forms of ALTER TABLE that change only trimmings.
var trimmingAlterations = slices.Concat(columnAlterations, []pg.AlterTableType{
	pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity, pg.AlterTableType_AT_ForceRowSecurity, pg.AlterTableType_AT_NoForceRowSecurity,
	pg.AlterTableType_AT_ReplicaIdentity, pg.AlterTableType_AT_ClusterOn, pg.AlterTableType_AT_DropCluster,
})

var columnAlterations = []pg.AlterTableType{
	pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetOptions, pg.AlterTableType_AT_ResetOptions, pg.AlterTableType_AT_SetStorage, pg.AlterTableType_AT_SetCompression,
}

// admitTrimming reports whether a statement is about a policy or extended statistics.
func (s *statement) admitTrimming(node *pg.Node) bool {
	onPolicy := func(object *pg.Node) *trimmingChange {
		parts := object.GetList().GetItems()
		return &trimmingChange{table: nameFromParts(parts[:len(parts)-1])}
	}
	create, alter, rename, drop, comment := node.GetCreatePolicyStmt(), node.GetAlterPolicyStmt(), node.GetRenameStmt(), node.GetDropStmt(), node.GetCommentStmt()
	switch {
	case create != nil:
		s.trims = &trimmingChange{table: nameOf(create.Table), policy: create.PolicyName}
		s.trims.admitRoles(&create.Roles, s.onRowHost)
	case alter != nil:
		s.trims = &trimmingChange{table: nameOf(alter.Table), policy: alter.PolicyName}
		s.trims.admitRoles(&alter.Roles, s.onRowHost)
	case rename.GetRenameType() == pg.ObjectType_OBJECT_POLICY:
		s.trims = &trimmingChange{table: nameOf(rename.Relation), policy: rename.Subname, renamed: rename.Newname}
	case drop.GetRemoveType() == pg.ObjectType_OBJECT_POLICY:
		s.trims = onPolicy(drop.Objects[0])
	case comment.GetObjtype() == pg.ObjectType_OBJECT_POLICY:
		s.trims = onPolicy(comment.Object)
	case node.GetCreateStatsStmt() != nil:
		s.trims = &trimmingChange{}
		if table := node.GetCreateStatsStmt().Relations[0].GetRangeVar(); table != nil {
			s.trims.table = nameOf(table)
		}
	case drop.GetRemoveType() == pg.ObjectType_OBJECT_STATISTIC_EXT, rename.GetRenameType() == pg.ObjectType_OBJECT_STATISTIC_EXT:
		s.trims = &trimmingChange{}
	}
	return s.trims != nil
}

func nameFromParts(parts []*pg.Node) (name schema.Name) {
	for _, part := range parts {
		name = schema.Name{Schema: name.Name, Name: part.GetString_().GetSval()}
	}
	return name
}

// admitRoles has the scratch database's own role stand for a list that it cannot take as it is. See trimming.load.
func (c *trimmingChange) admitRoles(list *[]*pg.Node, onRowHost bool) {
	var names []string
	hasOwn := false
	for _, node := range *list {
		switch role := node.GetRoleSpec(); {
		case role.Roletype == pg.RoleSpecType_ROLESPEC_PUBLIC: // which makes PostgreSQL ignore the rest
			return
		case isOwn(role): // on main, the role as which a merge changes the table
			names, hasOwn = append(names, "CURRENT_USER"), true
		default:
			names = append(names, deparsedName(role.Rolename))
		}
	}
	if names != nil && (hasOwn || onRowHost) {
		c.roles = " TO " + strings.Join(names, ", ")
		*list = []*pg.Node{{Node: &pg.Node_RoleSpec{RoleSpec: &pg.RoleSpec{Roletype: pg.RoleSpecType_ROLESPEC_CURRENT_USER}}}}
	}
}

// checkTrimmed refuses trimmings for a relation whose description would not have them.
func (a *attempt) checkTrimmed(ctx context.Context) error {
	if a.s.trims == nil || a.s.trims.table.Name == "" {
		return nil
	}
	if a.s.temporary != "" && a.s.trims.policy != "" { // the policy may read it, and would outlast it
		return refuse("making an object from this temporary table is not supported")
	}
	undescribed, err := a.conn.Exec(ctx, `SELECT FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass($1)
		AND (relispartition OR relpersistence = 't' OR relkind IN ('m', 'f') OR relkind = 'p' AND $2)`, asWritten(a.s.trims.table), a.s.trims.columns)
	if err == nil && undescribed.RowsAffected() > 0 {
		return refuse("changing the row security, statistics or storage of a partition, a materialized view or a temporary table is not supported")
	}
	return err
}

// checkLoaded refuses a statement that may bear on a trimming which the scratch database could not make.
func (t *trial) checkLoaded(s *statement) error {
	for _, before := range t.before.Tables {
		has := carried(before)
		for _, wanted := range carried(t.loaded.Table(before.Name)) {
			if _, found := labelled(has, wanted.label); !found && (s.renames || s.cascades || s.trims != nil && slices.Contains(s.names, wanted.name.Name)) {
				refusal := refuse("this part of the schema cannot be changed")
				refusal.Detail = "The " + wanted.label + " of " + before.Display() + " depends on something that Tine does not version."
				return refusal
			}
		}
	}
	return nil
}

// carryTrimmings gives next those that the trial has changed, and the rest as the branch had them. For a new table, original and before are nil.
func (e *evolution) carryTrimmings(next, original, before *schema.Table) {
	had, was, now := carried(original), carried(before), carried(next)
	change := cmp.Or(e.trims, &trimmingChange{})
	for i, t := range now {
		earlier := t.label
		if t.isPolicy() && t.name.Name == change.renamed {
			earlier = kindPolicy + change.policy
		}
		own, inherited := labelled(had, earlier)
		_, roles, _ := t.roles()
		switch {
		case t.isPolicy() && t.name.Name == change.policy && change.roles != "":
			now[i] = t.withRoles(change.roles)
		case inherited && slices.Contains(was, t):
			now[i] = own
		case inherited && strings.Contains(roles, "tine_branch_scratch_"):
			_, roles, _ = own.roles()
			now[i] = t.withRoles(roles)
		}
	}
	for _, t := range had {
		if _, loaded := labelled(was, t.label); !loaded {
			now = append(now, t)
		}
	}
	next.Trimmings = listed(now, next.Trimmings)
	next.Secured = next.RowSecurity && (original == nil || !original.RowSecurity || original.Secured)
}

// isForced reports whether a table's policies bind its owner.
func isForced(t *schema.Table) bool { return t.RowSecurity && hasTrimming(t, labelForced) }
