package ddl

import (
	"cmp"
	"context"
	_ "embed" // for the script
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

//go:embed sql/granted.sql
var grantedSQL string

// grant is a GRANT, REVOKE or change of owner. Descriptions hold no rights, so a branch records it for the merge to repeat.
type grant struct {
	before, after string        // as in schema.Grant; empty if it names only the branch's own role
	roles         []string      // that must exist
	probe         *pg.GrantStmt // marks the same objects
	defaults      *defaultPrivileges
	tag           string // set if the scratch database's role may not run it
}

var grantable = slices.Concat(described, []pg.ObjectType{pg.ObjectType_OBJECT_SCHEMA})

// name adds roles to the statement. The branch's own stands for whoever owns the object on main, and needs nothing.
func (g *grant) name(roles ...*pg.RoleSpec) (list string) {
	for _, role := range roles {
		if role.Roletype == pg.RoleSpecType_ROLESPEC_PUBLIC {
			list += ", PUBLIC"
		} else if !isOwn(role) {
			list, g.roles = list+", "+schema.Quote(role.Rolename), append(g.roles, schema.Quote(role.Rolename))
		}
	}
	return strings.TrimPrefix(list, ", ")
}

// isOwn reports whether a role is the session's: by a keyword, by its name on the server, or by its login.
func isOwn(role *pg.RoleSpec) bool {
	_, isLogin := branch.ParseRole(role.Rolename)
	return role.Rolename == "" || isLogin || strings.HasPrefix(role.Rolename, "tine_")
}

// marker is the role to which a scratch database grants.
func marker() []*pg.Node {
	return []*pg.Node{{Node: &pg.Node_RoleSpec{RoleSpec: &pg.RoleSpec{Roletype: pg.RoleSpecType_ROLESPEC_CSTRING, Rolename: "pg_signal_backend"}}}}
}

func probe(kind pg.ObjectType, targets pg.GrantTargetType, objects ...*pg.Node) *pg.GrantStmt {
	return &pg.GrantStmt{IsGrant: true, Targtype: targets, Objtype: kind, Objects: objects, Grantees: marker()}
}

func (s *statement) admitGrant(n *pg.GrantStmt) error {
	s.grant = &grant{probe: probe(n.Objtype, n.Targtype, n.Objects...)}
	s.grant.read(n)
	s.dropsSchemas = n.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA
	return oneOf("GRANT", n.Objtype, grantable)
}

// read takes the privileges and the roles from a statement, which is then run only for its errors.
func (g *grant) read(n *pg.GrantStmt) {
	grantees := n.Grantees
	n.Grantees, n.Grantor = marker(), nil
	privileges := "ALL"
	for i, node := range n.Privileges {
		privilege := node.GetAccessPriv()
		var columns []string
		for _, column := range privilege.Cols {
			columns = append(columns, schema.Quote(column.GetString_().GetSval()))
		}
		text := strings.ToUpper(cmp.Or(privilege.PrivName, "all")) // the scratch database refuses any that it does not know
		if columns != nil {
			text += " (" + strings.Join(columns, ", ") + ")"
		}
		privileges += ", " + text
		if i == 0 {
			privileges = text
		}
	}
	var roles []*pg.RoleSpec
	for _, node := range grantees {
		roles = append(roles, node.GetRoleSpec())
	}
	when := func(condition bool, text string) string { return map[bool]string{true: text}[condition] }
	if list := g.name(roles...); list != "" && n.IsGrant {
		g.before, g.after = "GRANT "+privileges+" ON", "TO "+list+when(n.GrantOption, " WITH GRANT OPTION")
	} else if list != "" {
		g.before = "REVOKE " + when(n.GrantOption, "GRANT OPTION FOR ") + privileges + " ON"
		g.after = "FROM " + list + when(n.Behavior == pg.DropBehavior_DROP_CASCADE, " CASCADE")
	}
}

func (s *statement) admitOwner(kind pg.ObjectType, object *pg.Node, owner *pg.RoleSpec) error {
	tag := "ALTER " + strings.Replace(strings.TrimPrefix(kind.String(), "OBJECT_"), "MATVIEW", "MATERIALIZED VIEW", 1)
	if object.GetRangeVar() != nil {
		kind = pg.ObjectType_OBJECT_TABLE
	}
	s.grant = &grant{probe: probe(kind, pg.GrantTargetType_ACL_TARGET_OBJECT, object), tag: tag}
	if role := s.grant.name(owner); role != "" {
		s.grant.before, s.grant.after = "ALTER", "OWNER TO "+role
	}
	return oneOf("OWNER TO", kind, grantable)
}

// tryGrant finds the objects that the statement is about.
func (a *attempt) tryGrant(ctx context.Context, g *grant) error {
	if g.probe != nil {
		marking, err := deparse(&pg.Node{Node: &pg.Node_GrantStmt{GrantStmt: g.probe}})
		if err != nil {
			return err
		}
		if _, err := a.conn.Exec(ctx, marking); err != nil {
			return err
		}
	}
	return a.conn.QueryRow(ctx, grantedSQL, g.roles).Scan(&a.granted, nil)
}

func (e *evolution) recordGrants(ctx context.Context) error {
	var grants []schema.Grant
	for _, o := range objectsOf(e.before) {
		i := slices.IndexFunc(objectsOf(e.loaded), func(original object) bool { return signature(original) == signature(o) })
		if i < 0 {
			continue
		}
		serial := objectsOf(e.loaded)[i].Head().Serial()
		if slices.Contains(e.granted, o.Head().OID) {
			grants = append(grants, schema.Grant{Serial: serial})
		}
		if table, ok := o.(*schema.Table); ok {
			for _, p := range table.Partitions {
				if slices.Contains(e.granted, p.OID) {
					grants = append(grants, schema.Grant{Serial: serial, Part: &p.Name})
				}
			}
		}
	}
	for _, namespace := range e.before.Schemas {
		if slices.Contains(e.granted, namespace.OID) {
			grants = append(grants, schema.Grant{Part: &schema.Name{Schema: namespace.Name}})
		}
	}
	if e.grant.defaults != nil {
		grants = e.grant.records()
	}
	for i := range grants {
		grants[i].Before, grants[i].After = e.grant.before, e.grant.after
	}
	return e.addGrants(ctx, grants)
}

func (e *evolution) addGrants(ctx context.Context, grants []schema.Grant) error {
	for i := range grants {
		if err := e.tx.QueryRow(ctx, `SELECT tine.new_oid()`).Scan(&grants[i].ID); err != nil {
			return err
		}
	}
	e.next.Grants = slices.Concat(e.next.Grants, grants)
	return nil
}

func grantsSince(earlier, later *schema.Catalog) []schema.Grant {
	known := map[uint32]bool{}
	for _, g := range earlier.Grants {
		known[g.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(later.Grants), func(g schema.Grant) bool { return known[g.ID] })
}

// SpellGrant returns a grant's statement and the OID of its object, or nothing if the catalog lacks that.
func SpellGrant(c *schema.Catalog, g schema.Grant) (statement string, oid uint32) {
	if g.Defaults != "" {
		return spellDefaults(c, g), 0
	}
	all := objectsOf(c)
	i := slices.IndexFunc(all, func(o object) bool { return o.Head().Serial() == g.Serial })
	var on string
	switch {
	case g.Serial == 0 && hasSchema(c, g.Part.Schema):
		on = "SCHEMA " + schema.Quote(g.Part.Schema)
	case i < 0, g.Part != nil && c.Table(*g.Part) == nil:
		return "", 0
	case g.Part != nil:
		on, oid = "TABLE "+g.Part.SQL(), c.Table(*g.Part).OID
	default:
		on, oid = signature(all[i]), all[i].Head().OID
		if view, ok := all[i].(*schema.View); ok {
			on = "TABLE " + view.SQL()
		}
	}
	return g.Before + " " + on + " " + g.After, oid
}

// grants appends the source's new ones to the target's, and takes out those that the source no longer has: it has
// reverted them, or it is main, and has carried them out. They conflict with nothing.
func (m *Merge) grants(merged *schema.Catalog) {
	merged.Grants = grantsSince(&schema.Catalog{Grants: grantsSince(m.Ours, m.Base)}, m.Theirs)
	for _, g := range grantsSince(merged, &schema.Catalog{Grants: grantsSince(m.Base, m.Ours)}) {
		if statement, _ := SpellGrant(merged, g); statement != "" {
			merged.Grants = append(merged.Grants, g)
			m.Changes = append(m.Changes, branch.Change{Store: branch.Schema, Op: branch.Added, Key: statement, Before: document(""), After: document(statement)})
		}
	}
}
