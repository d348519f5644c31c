package ddl

import (
	"context"
	_ "embed" // for the script
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch's own extensions are real in a scratch database, where its role may create trusted ones, and on main after a merge.
// In between the branch calls copies of their functions. See schema.Extension.

//go:embed sql/lend.sql
var lendSQL string

// Lend gives the server the functions of a catalog's own extensions, unless it has them.
func (p *Planner) Lend(ctx context.Context, catalog *schema.Catalog) error {
	const lacks = `SELECT to_regnamespace($1) IS NULL`
	for _, e := range catalog.Extensions {
		if lacking, err := ask.One[bool](ctx, p.Admin, lacks, e.Home()); err != nil {
			return err
		} else if !lacking {
			continue
		}
		var statements []string
		alone := &schema.Catalog{Schemas: []*schema.Namespace{{Name: "public"}}, Extensions: []schema.Extension{{Name: e.Name, Schema: "public"}}}
		err := p.Inspect(ctx, alone, func(conn *pgx.Conn) (err error) {
			statements, err = ask.All[string](ctx, conn, lendSQL, e.Name, e.Home())
			return err
		})
		if err != nil {
			return err
		}
		err = pgx.BeginTxFunc(ctx, p.Admin, Making, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtextextended($1, 0))`, e.Home()); err != nil {
				return err
			}
			// A query of the catalog, unlike a look at the cache, sees what has committed during that wait.
			made, err := ask.One[bool](ctx, tx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)`, e.Home())
			if err == nil && !made {
				_, err = tx.Exec(ctx, strings.Join(statements, ";\n"))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// CreateExtensions returns the statements that give a scratch database or an export a catalog's own.
func CreateExtensions(c *schema.Catalog) (statements []string) {
	for _, e := range c.Extensions {
		statements = append(statements, "CREATE SCHEMA IF NOT EXISTS "+schema.Quote(e.Schema), e.Create())
	}
	return statements
}

func (s *statement) admitExtension(create *pg.CreateExtensionStmt) {
	s.mustBeNew, create.IfNotExists, s.createsExtension = !create.IfNotExists, true, create.Extname
	s.choosesVersion = slices.ContainsFunc(create.Options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "new_version" })
}

// dropsOwn reports whether the statement drops extensions, of which the branch has created every one.
func (s *statement) dropsOwn(c *schema.Catalog) bool {
	return s.absent.GetRemoveType() == pg.ObjectType_OBJECT_EXTENSION &&
		!slices.ContainsFunc(s.absent.Objects, func(name *pg.Node) bool { return !c.HasExtension(name.GetString_().GetSval()) })
}

// judgeExtension follows a CREATE EXTENSION, which has run with IF NOT EXISTS.
func (a *attempt) judgeExtension(ctx context.Context, created bool) error {
	name := a.s.createsExtension
	switch {
	case !created && a.s.mustBeNew && (!a.Fresh || a.Catalog.HasExtension(name)): // a new database has main's, which its user does not expect
		return failure("42710", "extension %q already exists", name)
	case !created && a.s.mustBeNew:
		a.notices = nil
	case !created:
	case !slices.Contains(schema.Lendable, name) || a.s.choosesVersion:
		return errSharedExtension(name)
	default:
		a.created.Name = name
		err := a.conn.QueryRow(ctx, `SELECT nspname::text FROM pg_catalog.pg_extension JOIN pg_catalog.pg_namespace n ON n.oid = extnamespace WHERE extname = $1`, name).Scan(&a.created.Schema)
		if err == nil && !hasSchema(a.Catalog, a.created.Schema) {
			return refuse("creating an extension in a system or temporary schema is not supported")
		}
		return err
	}
	return nil
}

func errSharedExtension(name string) error {
	refusal := refuse("creating extension %s, or this version of it, is not supported", name)
	refusal.Hint = "A branch can create " + strings.Join(schema.Lendable, ", ") + ". Create any other on main, then fork."
	return refusal
}

// extensions gives the next generation those that the statement leaves it.
func (e *evolution) extensions() {
	e.next.Extensions = slices.DeleteFunc(slices.Clone(e.Catalog.Extensions), func(own schema.Extension) bool {
		return !hasSchema(e.next, own.Schema) || e.dropsExtensions && slices.Contains(e.names, own.Name)
	})
	if e.created.Name != "" {
		e.next.Extensions = append(e.next.Extensions, e.created)
	}
}

// extensions merges those that branches have created. Main's schema lists none, so it counts as keeping all that the base has.
func (m *Merge) extensions(merged *schema.Catalog) {
	each := func(c *schema.Catalog) (pointers []*schema.Extension) {
		if c.Series.Owner == 0 && c.Extensions == nil {
			c = m.Base
		}
		for i := range c.Extensions {
			pointers = append(pointers, &c.Extensions[i])
		}
		return pointers
	}
	label := func(e *schema.Extension) string { return "extension " + e.Name }
	k := kind[*schema.Extension]{
		id: label, label: label, define: func(e *schema.Extension) string { return strings.Replace(e.Create(), " IF NOT EXISTS", "", 1) },
		settle: func(_, ours, theirs, _ *schema.Extension) (*schema.Extension, bool) { return theirs, *ours == *theirs },
	}
	for _, e := range mergeList(m, k, each(m.Base), each(m.Ours), each(m.Theirs), each(m.Theirs)) {
		merged.Extensions = append(merged.Extensions, *e)
	}
	for _, e := range m.Base.Extensions {
		if !m.ToBranch && !slices.Contains(merged.Extensions, e) {
			m.conflict("", label(&e), "a merge cannot drop or move one of main's extensions; create it again as it was, and drop it on main", k.define(&e), "", k.define(&e), false, false)
		}
	}
}

// NewExtensions returns those that main has not had from the source.
func (m *Merge) NewExtensions(merged *schema.Catalog) []schema.Extension {
	return slices.DeleteFunc(slices.Clone(merged.Extensions), func(e schema.Extension) bool { return slices.Contains(m.Base.Extensions, e) })
}
