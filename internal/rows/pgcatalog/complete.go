package pgcatalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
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
	if err := d.renumber(ctx, main, users, mains); err != nil {
		return err
	}
	d.populate(users)
	// On a row host, an object of its own may have the OID by which a branch knows one of main's relations.
	relations := slices.Collect(maps.Values(relationOIDs(users)))
	compiled := slices.DeleteFunc(mains, func(o object) bool {
		return !o.Compiled || !d.uses(users, o) || c.store.Host() != branch.MainHost && slices.Contains(relations, o.OID)
	})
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

// graft replaces all that d says of another dump's objects.
func (d *dump) graft(other *dump, tables []table) {
	grafted := map[string]bool{}
	for _, o := range other.objects {
		grafted[fmt.Sprint(o.OID)] = true
	}
	for _, t := range append([]table{{Name: "facts", Key: "object"}}, tables...) {
		result := d.tables[t.Name]
		key := fieldOf(result, t.Key)
		result.Rows = slices.Concat(
			slices.DeleteFunc(result.Rows, func(row [][]byte) bool { return grafted[string(row[key])] }),
			slices.DeleteFunc(other.tables[t.Name].Rows, func(row [][]byte) bool { return !grafted[string(row[key])] }))
	}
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
