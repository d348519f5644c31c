package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// RightsChange is what a GRANT, a REVOKE or a change of owner does, whatever its object.
type RightsChange struct {
	Grants, GivesAway bool
	Option            bool // it grants the option to grant too, or revokes only that
	Cascade           bool
	Privileges        []Privilege
	Roles             []string // OwnRole, a name, or empty for PUBLIC
}

// A Privilege is one by its name in capitals, or ALL. It is on the whole object unless it has columns.
type Privilege struct {
	Name    string
	Columns []string
}

// OwnRole stands for the branch's, of which only a merge into main knows who it is. No role can have this name.
const OwnRole = "\x00"

// isOwn reports whether a role is the session's: by a keyword, by its name on the server, or by its login.
func isOwn(role *pg.RoleSpec) bool {
	_, isLogin := branch.ParseRole(role.Rolename)
	return role.Rolename == "" || isLogin || strings.HasPrefix(role.Rolename, "tine_branch")
}

func roleOf(role *pg.RoleSpec) string {
	if role.Roletype != pg.RoleSpecType_ROLESPEC_PUBLIC && isOwn(role) {
		return OwnRole
	}
	return role.Rolename
}

func changeOf(n *pg.GrantStmt) RightsChange {
	c := RightsChange{Grants: n.IsGrant, Option: n.GrantOption, Cascade: n.Behavior == pg.DropBehavior_DROP_CASCADE}
	for _, node := range n.Privileges { // the scratch database refuses any that it does not know
		privilege := Privilege{Name: strings.ToUpper(cmp.Or(node.GetAccessPriv().PrivName, "all"))}
		for _, column := range node.GetAccessPriv().Cols {
			privilege.Columns = append(privilege.Columns, column.GetString_().GetSval())
		}
		c.Privileges = append(c.Privileges, privilege)
	}
	if c.Privileges == nil {
		c.Privileges = []Privilege{{Name: "ALL"}}
	}
	for _, node := range n.Grantees {
		c.Roles = append(c.Roles, roleOf(node.GetRoleSpec()))
	}
	return c
}

// ReadGrant is the reverse of Around. It returns a change with no roles for a record that has no statement.
func ReadGrant(g schema.Grant) (c RightsChange) {
	tree, err := pg.Parse(g.Before + " TABLE t " + g.After)
	if g.Before == "" || err != nil {
		return c
	}
	if alter := tree.Stmts[0].Stmt.GetAlterTableStmt(); alter != nil {
		return RightsChange{GivesAway: true, Roles: []string{roleOf(alter.Cmds[0].GetAlterTableCmd().Newowner)}}
	}
	return changeOf(tree.Stmts[0].Stmt.GetGrantStmt())
}

// Around returns the statement's text before and after its object.
func (c RightsChange) Around() (before, after string) {
	var privileges, roles []string
	for _, p := range c.Privileges {
		var columns []string
		for _, column := range p.Columns {
			columns = append(columns, schema.Quote(column))
		}
		if columns != nil {
			p.Name += " (" + strings.Join(columns, ", ") + ")"
		}
		privileges = append(privileges, p.Name)
	}
	for _, role := range c.Roles {
		roles = append(roles, cmp.Or(map[string]string{"": "PUBLIC", OwnRole: "CURRENT_USER"}[role], schema.Quote(role)))
	}
	what, whom := strings.Join(privileges, ", "), strings.Join(roles, ", ")
	when := func(condition bool, text string) string { return map[bool]string{true: text}[condition] }
	switch {
	case c.GivesAway:
		return "ALTER", "OWNER TO " + whom
	case c.Grants:
		return "GRANT " + what + " ON", "TO " + whom + when(c.Option, " WITH GRANT OPTION")
	}
	return "REVOKE " + when(c.Option, "GRANT OPTION FOR ") + what + " ON", "FROM " + whom + when(c.Cascade, " CASCADE")
}

// Columns returns all that it names.
func (c RightsChange) Columns() (columns []string) {
	for _, p := range c.Privileges {
		columns = append(columns, p.Columns...)
	}
	return columns
}

// As returns it with a role in place of OwnRole.
func (c RightsChange) As(own string) RightsChange {
	c.Roles = slices.Clone(c.Roles)
	for i, role := range c.Roles {
		if role == OwnRole {
			c.Roles[i] = own
		}
	}
	return c
}

// A Right is one role's privilege on an object or one of its columns, or the option to grant that, or the object's ownership.
type Right struct {
	Role, Column string
	Privilege    string // or Ownership
	Option       bool
}

// Ownership is the Privilege of an object's owner.
const Ownership = "OWNER"

// Decides reports whether the change bears on a right, and if so whether it leaves the role with it.
// A REVOKE on a table takes the privilege from its columns too. So it and a GRANT on a column each undo the other.
func (c RightsChange) Decides(r Right, held bool) (bears, gives bool) {
	if c.GivesAway || r.Privilege == Ownership {
		return c.GivesAway && r.Privilege == Ownership, slices.Contains(c.Roles, r.Role)
	}
	if !slices.Contains(c.Roles, r.Role) || c.Grants && r.Option && !c.Option || !c.Grants && c.Option && !r.Option {
		return false, false
	}
	return slices.ContainsFunc(c.Privileges, func(p Privilege) bool {
		switch {
		case p.Name != "ALL" && p.Name != r.Privilege:
			return false
		case p.Columns == nil:
			return r.Column == "" || !c.Grants
		}
		return slices.Contains(p.Columns, r.Column) || r.Column == "" && c.Grants && !held
	}), c.Grants
}
