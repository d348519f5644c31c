package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch records ALTER DEFAULT PRIVILEGES with its grants. A merge makes all the objects first and repeats those last,
// so each object that the branch makes afterwards also gets a grant of its own, for what the defaults would have given it.

// defaultPrivileges is such a statement, apart from what it grants.
type defaultPrivileges struct {
	kind    string   // of the objects, as the statement names them
	schemas []string // the empty one stands for all
	makers  []string // the empty one stands for the branch's own role
}

var defaultKinds = map[pg.ObjectType]string{
	pg.ObjectType_OBJECT_TABLE: "TABLES", pg.ObjectType_OBJECT_SEQUENCE: "SEQUENCES", pg.ObjectType_OBJECT_FUNCTION: "FUNCTIONS",
	pg.ObjectType_OBJECT_TYPE: "TYPES", pg.ObjectType_OBJECT_SCHEMA: "SCHEMAS",
}

func (s *statement) admitDefaults(n *pg.AlterDefaultPrivilegesStmt) error {
	d := &defaultPrivileges{kind: defaultKinds[n.Action.Objtype], schemas: []string{""}, makers: []string{""}}
	s.grant = &grant{defaults: d}
	s.grant.read(n.Action)
	n.Options = slices.DeleteFunc(n.Options, func(option *pg.Node) bool { // the scratch database's role speaks only for itself
		items, ofRoles := option.GetDefElem().Arg.GetList().GetItems(), option.GetDefElem().Defname == "roles"
		names := make([]string, len(items))
		for i, item := range items {
			if role := item.GetRoleSpec(); !ofRoles {
				names[i] = item.GetString_().GetSval()
			} else if s.grant.name(role) != "" {
				names[i] = role.Rolename
			}
		}
		if ofRoles {
			d.makers = names
		} else {
			d.schemas = names
		}
		return ofRoles
	})
	return nil
}

// records returns the statement's, one for each schema and role.
func (g *grant) records() (grants []schema.Grant) {
	for _, in := range g.defaults.schemas {
		for _, maker := range g.defaults.makers {
			grants = append(grants, schema.Grant{Part: &schema.Name{Schema: in}, Defaults: g.defaults.kind, Maker: maker})
		}
	}
	return grants
}

func spellDefaults(c *schema.Catalog, g schema.Grant) string {
	words := []string{"ALTER DEFAULT PRIVILEGES"}
	if g.Maker != "" {
		words = append(words, "FOR ROLE", schema.Quote(g.Maker))
	}
	if g.Part.Schema != "" && !hasSchema(c, g.Part.Schema) {
		return ""
	} else if g.Part.Schema != "" {
		words = append(words, "IN SCHEMA", schema.Quote(g.Part.Schema))
	}
	return strings.Join(append(words, g.Before, g.Defaults, g.After), " ")
}

// applyDefaults gives what the statement has made the grants of the branch's default privileges.
func (e *evolution) applyDefaults(ctx context.Context) error {
	if !slices.ContainsFunc(e.Catalog.Grants, func(g schema.Grant) bool { return g.Defaults != "" }) {
		return nil
	}
	var grants []schema.Grant
	give := func(kind, in string, to schema.Grant) {
		for _, d := range e.Catalog.Grants {
			if d.Defaults == kind && (d.Part.Schema == "" || d.Part.Schema == in) {
				to.Before, to.After, to.Maker = d.Before, d.After, d.Maker
				grants = append(grants, to)
			}
		}
	}
	for _, namespace := range e.next.Schemas {
		if !slices.ContainsFunc(e.Catalog.Schemas, func(was *schema.Namespace) bool { return was.OID == namespace.OID }) {
			give("SCHEMAS", "", schema.Grant{Part: &schema.Name{Schema: namespace.Name}})
		}
	}
	earlier := bySerial(e.Catalog)
	for _, o := range objectsOf(e.next) {
		head := o.Head()
		if earlier[head.Serial()] == o {
			continue
		}
		if table, ok := o.(*schema.Table); ok {
			for _, p := range table.Partitions {
				if !e.renames && e.Catalog.Table(p.Name) == nil {
					give("TABLES", p.Schema, schema.Grant{Serial: head.Serial(), Part: &p.Name})
				}
			}
		}
		if earlier[head.Serial()] == nil && (defaultKindOf(o) != "TABLES" || e.Catalog.Table(head.Name) == nil) { // a detached partition is not new
			give(defaultKindOf(o), head.Schema, schema.Grant{Serial: head.Serial()})
		}
	}
	return e.addGrants(ctx, grants)
}

func defaultKindOf(o object) string {
	switch o.(type) {
	case *schema.Sequence:
		return "SEQUENCES"
	case *schema.Function:
		return "FUNCTIONS"
	case *schema.Type:
		return "TYPES"
	}
	return "TABLES"
}
