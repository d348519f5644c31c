package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch records ALTER DEFAULT PRIVILEGES with its grants. A merge makes all the objects first and repeats those last,
// so it also records the birth of each object that it makes afterwards. At that point the merge gives it what main's defaults then say.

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
			} else if !isOwn(role) {
				names[i] = role.Rolename
				s.grant.require(role.Rolename)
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

// recordBirths notes the new objects whose rights a merge could get wrong by making them as they end up: those that the branch's
// default privileges may reach, those that change schemas, and schemas and partitions, which it matches with main's by name.
func (e *evolution) recordBirths(ctx context.Context) error {
	hasDefaults := slices.ContainsFunc(e.Catalog.Grants, func(g schema.Grant) bool { return g.Defaults != "" })
	var births []schema.Grant
	for _, namespace := range e.next.Schemas {
		if !slices.ContainsFunc(e.Catalog.Schemas, func(was *schema.Namespace) bool { return was.OID == namespace.OID }) {
			births = append(births, schema.Grant{Part: &schema.Name{Schema: namespace.Name}, Birth: &schema.Birth{}})
		}
	}
	earlier := bySerial(e.Catalog)
	for _, o := range objectsOf(e.next) {
		head := o.Head()
		was := earlier[head.Serial()]
		if was == o {
			continue
		}
		table, isTable := o.(*schema.Table)
		if isTable && !e.renames {
			for _, p := range table.Partitions {
				if had := e.Catalog.Table(p.Name); had == nil || had.Name == p.Name {
					births = append(births, schema.Grant{Serial: head.Serial(), Part: &p.Name, Birth: &schema.Birth{In: p.Schema, Earlier: had != nil}})
				}
			}
		}
		switch {
		case was == nil && hasDefaults && (!isTable || e.Catalog.Table(head.Name) == nil): // a detached partition is not new
			births = append(births, schema.Grant{Serial: head.Serial(), Birth: &schema.Birth{In: head.Schema}})
		case was != nil && was.Head().Schema != head.Schema && !e.dropsSchemas:
			births = append(births, schema.Grant{Serial: head.Serial(), Birth: &schema.Birth{In: was.Head().Schema, Earlier: true}})
		}
	}
	return e.addGrants(ctx, births)
}
