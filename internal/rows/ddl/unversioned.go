package ddl

import (
	"context"
	_ "embed" // for the script
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Every branch uses main's aggregates, operators, casts, range types and text search objects, so no
// description defines them. Described objects depend on them all the same, and a scratch database must have them.

//go:embed sql/unversioned.sql
var unversionedSQL string

// unversioned is one row of that script.
type unversioned struct{ Kind, Schema, Name, Arguments, Statement string }

const (
	kindAggregate = "aggregate"
	kindForeign   = "foreign"
	kindImplicit  = "implicit" // SQL can use it without a word that names it
	kindMember    = "member"   // a relation that comes with its extension
)

//go:embed sql/extensions.sql
var extensionsSQL string

// surroundings is what main had, at one time, that no description holds.
type surroundings struct {
	read        time.Time
	extensions  []string
	unversioned []unversioned
}

// surroundings reads them, unless recent ones will do. A statement that fails among those is tried again.
func (p *Planner) surroundings(ctx context.Context, recent bool) (s *surroundings, err error) {
	if latest := p.latest.Load(); recent && latest != nil && time.Since(latest.read) < longestHold {
		return latest, nil
	}
	s = &surroundings{read: time.Now()}
	if s.extensions, err = p.Extensions(ctx); err != nil {
		return nil, err
	}
	if s.unversioned, err = p.unversioned(ctx, ""); err != nil {
		return nil, err
	}
	p.latest.Store(s)
	return s, nil
}

// Extensions returns the statements that give another database the user's extensions and collations.
func (p *Planner) Extensions(ctx context.Context) ([]string, error) {
	result, _ := p.Admin.Query(ctx, extensionsSQL)
	return pgx.CollectRows(result, pgx.RowTo[string])
}

func (p *Planner) unversioned(ctx context.Context, snapshot string) ([]unversioned, error) {
	result, _ := p.Admin.Query(ctx, unversionedSQL, snapshot)
	return pgx.CollectRows(result, pgx.RowToStructByPos[unversioned])
}

// loadable returns a catalog that a role with no rights can build beside main's extensions.
func (s *surroundings) loadable(catalog *schema.Catalog) *schema.Catalog {
	c := *catalog
	c.Functions = slices.Clone(c.Functions)
	for i, f := range c.Functions {
		if !f.Interpreted() && f.Definition != "" {
			c.Functions[i] = &schema.Function{Object: f.Object, Arguments: f.Arguments, Definition: ifPossible(stub(f))}
			c.Functions[i].Comment = ""
		}
	}
	return withUnversioned(c, s.unversioned)
}

// Exportable returns a catalog that can be built in another database, which has main's extensions and no foreign servers.
// Unversioned objects are as they were in a snapshot of main's.
func (p *Planner) Exportable(ctx context.Context, catalog *schema.Catalog, snapshot string) (*schema.Catalog, error) {
	c := *catalog
	c.Functions, c.Views = slices.Clone(c.Functions), withoutLost(c.Views, nil)
	c.Tables = slices.Clone(c.Tables)
	for i, table := range c.Tables {
		c.Tables[i] = untrimmed(table) // a policy names roles
	}
	all, err := p.unversioned(ctx, snapshot)
	return withUnversioned(c, all), err
}

// withUnversioned puts unversioned objects among a copy's functions, which are built from their text alone, after whatever that names.
func withUnversioned(c schema.Catalog, all []unversioned) *schema.Catalog {
	c, all = *c.WithFirstCollations(), withMoved(slices.Clone(all), c.Moved)
	members, foreign := map[schema.Name]bool{}, map[schema.Name]bool{}
	for _, u := range all {
		name := schema.Name{Schema: u.Schema, Name: u.Name}
		f := &schema.Function{Object: schema.Object{Name: name}, Kind: u.Kind, Arguments: u.Arguments, Definition: ifPossible(u.Statement)}
		switch u.Kind {
		case kindMember:
			members[name] = true
		case kindAggregate:
			if i := slices.IndexFunc(c.Functions, func(own *schema.Function) bool { return own.Kind == "a" && signature(own) == signature(f) }); i >= 0 {
				f.OID, f.Origin, c.Functions[i] = c.Functions[i].OID, c.Functions[i].Origin, f
			}
		case kindForeign:
			if slices.ContainsFunc(c.Views, func(v *schema.View) bool { return v.Kind == "f" && v.Name == name }) {
				c.Functions, foreign[name] = append(c.Functions, f), true
			}
		default:
			c.Functions = append(c.Functions, f)
		}
	}
	c.Views = slices.DeleteFunc(withoutLost(c.Views, foreign), func(v *schema.View) bool { return members[v.Name] })
	c.Sequences = slices.DeleteFunc(slices.Clone(c.Sequences), func(s *schema.Sequence) bool { return members[s.Name] })
	return &c
}

// withMoved puts the range types and collations that main has since changed in place of those that have their names now.
func withMoved(all []unversioned, moved []schema.Move) []unversioned {
	for _, move := range moved {
		all = slices.DeleteFunc(all, func(u unversioned) bool {
			_, multirange, _ := strings.Cut(u.Statement, "multirange_type_name = ")
			second, _ := schema.SplitName(multirange)
			return u.Kind == "named" && (schema.Name{Schema: u.Schema, Name: u.Name} == move.From || second == move.From)
		})
	}
	for _, move := range moved {
		if move.Definition == "" || strings.HasPrefix(move.From.Schema, "tine_") {
			continue
		}
		drop := map[string]string{schema.MovedCollation: "DROP COLLATION IF EXISTS " + move.From.SQL() + "; "}[move.Kind]
		all = append(all, unversioned{Kind: "named", Schema: move.From.Schema, Name: move.From.Name, Statement: drop + move.Definition})
	}
	return all
}

// withoutLost leaves out the foreign tables that the server does not have, as a row host has none, and the views that read them.
func withoutLost(views []*schema.View, present map[schema.Name]bool) (kept []*schema.View) {
	if !slices.ContainsFunc(views, func(v *schema.View) bool { return v.Kind == "f" && !present[v.Name] }) {
		return slices.Clone(views)
	}
	lost := map[schema.Name]bool{}
	for _, o := range inOrder(appendAll(nil, views)) {
		v := o.(*schema.View)
		if v.Kind == "f" && !present[v.Name] || slices.ContainsFunc(mentions(v.Definition), func(name schema.Name) bool { return lost[name] }) {
			lost[v.Name] = true
		} else {
			kept = append(kept, v)
		}
	}
	return kept
}

var privilegedClauses = lazy.Compile(` LEAKPROOF\b| SUPPORT \S+`)

// stub defines a function that has a compiled one's signature, and fails if it is called.
func stub(f *schema.Function) string {
	head, _, _ := strings.Cut(withoutBody(f), "\nAS '")
	head, clauses, _ := strings.Cut(head, "\n LANGUAGE ")
	_, clauses, _ = strings.Cut(clauses, "\n")
	refusal := refuse("calling %s, which is written in %s, while the schema changes is not supported", f.Name.Name, f.Language)
	body := "BEGIN RAISE feature_not_supported USING MESSAGE = " + schema.Literal(refusal.Message) + "; END"
	return head + " LANGUAGE plpgsql " + privilegedClauses.ReplaceAllString(clauses, "") + " AS " + schema.Literal(body)
}

// ifPossible keeps a statement that cannot run in a scratch database from stopping the rest of a schema.
func ifPossible(statement string) string {
	return "DO " + schema.Literal("BEGIN EXECUTE "+schema.Literal(statement)+
		"; EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR feature_not_supported THEN END")
}
