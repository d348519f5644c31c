package ddl

import (
	"cmp"
	"context"
	_ "embed" // for the scripts
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var (
	//go:embed sql/granted.sql
	grantedSQL string
	//go:embed sql/members.sql
	membersSQL string
)

// grant is a GRANT, REVOKE or change of owner. Descriptions hold no rights, so a branch records it for the merge to repeat.
type grant struct {
	RightsChange
	roles    []string      // that must exist
	probe    *pg.GrantStmt // marks the same objects
	defaults *defaultPrivileges
	tag      string // set if the scratch database's role may not run it
}

var grantable = slices.Concat(described, []pg.ObjectType{pg.ObjectType_OBJECT_SCHEMA})

// memberKinds are those of GRANT … ON ALL.
var memberKinds = map[pg.ObjectType]string{
	pg.ObjectType_OBJECT_TABLE: "TABLES", pg.ObjectType_OBJECT_SEQUENCE: "SEQUENCES", pg.ObjectType_OBJECT_FUNCTION: "FUNCTIONS",
	pg.ObjectType_OBJECT_PROCEDURE: "PROCEDURES", pg.ObjectType_OBJECT_ROUTINE: "ROUTINES",
}

func (g *grant) require(roles ...string) {
	for _, role := range roles {
		if role != "" && role != OwnRole {
			g.roles = append(g.roles, schema.Quote(role))
		}
	}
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
	g.RightsChange = changeOf(n)
	g.require(g.Roles...)
	n.Grantees, n.Grantor = marker(), nil
}

func (s *statement) admitOwner(kind pg.ObjectType, object *pg.Node, owner *pg.RoleSpec) error {
	tag := "ALTER " + strings.Replace(strings.TrimPrefix(kind.String(), "OBJECT_"), "MATVIEW", "MATERIALIZED VIEW", 1)
	if object.GetRangeVar() != nil {
		kind = pg.ObjectType_OBJECT_TABLE
	}
	if roleOf(owner) == "" {
		return failure("42704", "role %q does not exist", "public")
	}
	s.grant = &grant{RightsChange: RightsChange{GivesAway: true, Roles: []string{roleOf(owner)}}, probe: probe(kind, pg.GrantTargetType_ACL_TARGET_OBJECT, object), tag: tag}
	s.grant.require(s.grant.Roles...)
	return oneOf("OWNER TO", kind, grantable)
}

func errUnrecorded() error {
	return refuse("changing the rights on an extension's object, or on one that Tine does not version, is not supported")
}

// tryGrant finds the objects that the statement is about.
func (a *attempt) tryGrant(ctx context.Context, g *grant) error {
	if g.probe != nil {
		marking, err := deparse(&pg.Node{Node: &pg.Node_GrantStmt{GrantStmt: g.probe}})
		if err != nil {
			return err
		}
		var notices []*pgconn.Notice
		a.conn.PgConn().CustomData()[noticesKey] = &notices
		_, err = a.conn.Exec(ctx, "SET LOCAL client_min_messages = notice; "+marking)
		delete(a.conn.PgConn().CustomData(), noticesKey)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(notices, func(n *pgconn.Notice) bool { return n.Code == sqlstate.NotGranted }) {
			if err := a.findMembers(ctx, g.probe); err != nil {
				return err
			}
		}
	}
	return a.conn.QueryRow(ctx, grantedSQL, g.roles).Scan(&a.granted, nil)
}

// findMembers accounts for the objects that a probe could not mark, since they are not the scratch database's role's.
func (a *attempt) findMembers(ctx context.Context, probe *pg.GrantStmt) error {
	if probe.Targtype != pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
		return errUnrecorded()
	}
	for _, node := range probe.Objects {
		in := node.GetString_().GetSval()
		if !hasSchema(a.Catalog, in) {
			return errUnrecorded()
		}
		extensions, err := ask.All[string](ctx, a.conn, membersSQL, in)
		if err != nil {
			return err
		} else if len(extensions) > 0 {
			a.members = append(a.members, schema.Grant{Part: &schema.Name{Schema: in}, Members: memberKinds[probe.Objtype], Extensions: extensions})
		}
	}
	return nil
}

func (e *evolution) recordGrants(ctx context.Context) error {
	var grants []schema.Grant
	originals := map[string]object{}
	for _, original := range objectsOf(e.loaded) {
		originals[signature(original)] = original
	}
	for _, o := range objectsOf(e.before) {
		if originals[signature(o)] == nil {
			continue
		}
		serial := originals[signature(o)].Head().Serial()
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
	} else if len(grants) < len(e.granted) && e.grant.probe.Targtype == pg.GrantTargetType_ACL_TARGET_OBJECT {
		return errUnrecorded()
	}
	grants = slices.Concat(grants, e.members, e.unloaded(grants))
	for i := range grants {
		grants[i].Before, grants[i].After = e.grant.Around()
	}
	return e.addGrants(ctx, grants)
}

// unloaded returns what a grant on all tables has missed because the server has no foreign tables, as a row host has none.
func (e *evolution) unloaded(found []schema.Grant) (missed []schema.Grant) {
	probe := e.grant.probe
	if probe.GetTargtype() != pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA || probe.Objtype != pg.ObjectType_OBJECT_TABLE {
		return nil
	}
	local := schema.Counterparts(withoutLost(e.Catalog.Views, nil))
	for _, view := range e.Catalog.Views {
		named := slices.ContainsFunc(probe.Objects, func(n *pg.Node) bool { return n.GetString_().GetSval() == view.Schema })
		if named && local(view) == nil && !slices.ContainsFunc(found, func(g schema.Grant) bool { return g.Serial == view.Serial() }) {
			missed = append(missed, schema.Grant{Serial: view.Serial()})
		}
	}
	return missed
}

// recordFreedSequences gives a sequence that leaves its table the last owner that the branch gave to that. A merge frees it first, and changes owners last.
func (e *evolution) recordFreedSequences(ctx context.Context) error {
	var grants []schema.Grant
	for _, was := range e.Catalog.Sequences {
		if was.OwnerTable == nil || len(e.Catalog.Grants) == 0 || slices.Contains(e.next.Sequences, was) {
			continue
		}
		now, table := schema.Counterpart(e.next.Sequences, was), e.Catalog.Table(*was.OwnerTable)
		if now == nil || now.OwnerTable != nil || table == nil {
			continue
		}
		for _, g := range slices.Backward(e.Catalog.Grants) {
			if g.Before == "ALTER" && g.Serial == table.Serial() && *cmp.Or(g.Part, &table.Name) == *was.OwnerTable {
				grants = append(grants, schema.Grant{Serial: now.Serial(), Before: g.Before, After: g.After, With: g.ID})
				break
			}
		}
	}
	return e.addGrants(ctx, grants)
}

func (e *evolution) addGrants(ctx context.Context, grants []schema.Grant) error {
	if len(grants) == 0 {
		return nil
	}
	ids, err := ask.All[uint32](ctx, e.tx, `SELECT tine.new_oid() FROM generate_series(1, $1::int)`, len(grants))
	if err != nil {
		return err
	}
	for i := range grants {
		grants[i].ID, grants[i].Follows, grants[i].Seen = ids[i], true, e.Catalog.Seen
	}
	e.next.Grants = slices.Concat(e.next.Grants, grants)
	return nil
}
