package pgcatalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/schema"
)

// complete turns the dump of a scratch database into the branch's. A scratch database has only stand-ins for compiled
// objects, or lacks them. The branch uses main's, so main's rows take their place.
func (c *Catalogs) complete(ctx context.Context, d *dump, main *pgx.Conn, users *schema.Catalog, path []string) error {
	if _, err := main.Exec(ctx, `BEGIN READ ONLY`); err != nil {
		return err
	}
	defer main.Exec(ctx, `ROLLBACK`) //nolint:errcheck // the pool closes a connection that is left in a transaction
	mains, err := identify(ctx, main)
	if err != nil {
		return err
	}
	compiled := slices.DeleteFunc(slices.Clone(mains), func(o object) bool { return !o.Compiled || !d.uses(users, o) })
	d.omit(compiled, c.tables)
	kept, err := c.keptFunctions(ctx, d, main, users)
	if err != nil {
		return err
	}
	if err := d.renumber(ctx, main, users, mains, kept, nil); err != nil {
		return err
	}
	d.populate(users)
	if len(compiled) == 0 {
		return nil
	}
	real, err := c.takeDump(ctx, main, compiled, path)
	if err == nil {
		real.restoreVolatility(users)
		d.graft(real, c.tables)
	}
	return err
}

// uses reports whether a branch has one of main's compiled objects.
func (d *dump) uses(users *schema.Catalog, o object) bool {
	switch {
	case slices.ContainsFunc(users.Functions, func(f *schema.Function) bool { return o.Catalog == "pg_proc" && f.Name == o.name() }):
		return slices.ContainsFunc(users.Functions, func(f *schema.Function) bool { return f.Name == o.name() && !f.Interpreted() })
	case o.Catalog == "pg_type":
		return slices.ContainsFunc(users.Schemas, func(n *schema.Namespace) bool { return n.Name == o.Schema })
	}
	return slices.ContainsFunc(d.objects, func(own object) bool { return own.key() == o.key() })
}

// omit removes all that d says of the objects that have these identities. It must precede renumber: on a
// row host, an object of the host's may have the OID by which a branch knows one of main's relations.
func (d *dump) omit(objects []object, tables []table) {
	keys, omitted := map[string]bool{}, map[string]bool{}
	for _, o := range objects {
		keys[o.key()] = true
	}
	for _, o := range d.objects {
		omitted[fmt.Sprint(o.OID)] = keys[o.key()]
	}
	for _, t := range withFacts(tables) {
		result := d.tables[t.Name]
		key := fieldOf(result, t.Key)
		result.Rows = slices.DeleteFunc(result.Rows, func(row [][]byte) bool { return omitted[string(row[key])] })
	}
}

// graft adds what another dump says of its objects.
func (d *dump) graft(other *dump, tables []table) {
	grafted := map[string]bool{}
	for _, o := range other.objects {
		grafted[fmt.Sprint(o.OID)] = true
	}
	for _, t := range withFacts(tables) {
		result := d.tables[t.Name]
		if len(result.FieldDescriptions) == 0 { // as it has no rows
			result.FieldDescriptions = other.tables[t.Name].FieldDescriptions
		}
		key := fieldOf(result, t.Key)
		result.Rows = append(result.Rows, slices.DeleteFunc(other.tables[t.Name].Rows, func(row [][]byte) bool { return !grafted[string(row[key])] })...)
	}
}

func withFacts(tables []table) []table {
	return append([]table{{Name: "facts", Key: "object"}, {Name: "members", Key: "object"}}, tables...)
}

// restoreVolatility undoes a row host's precaution of making no function IMMUTABLE.
func (d *dump) restoreVolatility(users *schema.Catalog) {
	procs := d.tables["pg_proc"]
	for _, o := range d.objects {
		if slices.ContainsFunc(users.Functions, func(f *schema.Function) bool { return f.Name == o.name() && f.Volatility != "i" }) {
			continue
		}
		for _, row := range procs.Rows {
			if o.Catalog == "pg_proc" && string(row[0]) == fmt.Sprint(o.OID) {
				row[fieldOf(procs, "provolatile")] = []byte("i")
			}
		}
	}
}

func fieldOf(result *pgconn.Result, name string) int {
	return slices.IndexFunc(result.FieldDescriptions, func(f pgconn.FieldDescription) bool { return f.Name == name })
}
