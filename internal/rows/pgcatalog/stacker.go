package pgcatalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

const (
	stackLife   = 10 * time.Minute
	mostNumbers = 1 << 20
	mostDumped  = 50_000 // objects, each with about 2 kB of rows
)

// A stacker makes stacks for one search path.
type stacker struct {
	*Catalogs
	path    []string
	tag     string // of a path that a function has set, and that is not the space's
	spaceOf func(generation string) string
	payer   ddl.Payer
}

// stackFor starts from the latest stack of the catalog's Series, or else from that of the generation before the Series.
// The base of either lasts as long as the catalog does.
func (k *stacker) stackFor(ctx context.Context, catalog *schema.Catalog) (*stack, error) {
	if catalog.Series.First == "" {
		return k.whole(ctx, catalog)
	}
	shared := k.spaceOf(catalog.Series.First)
	earlier, err := k.earlier(ctx, catalog, shared)
	if err != nil {
		return nil, err
	}
	var next *stack
	if earlier != nil {
		next, err = k.extend(ctx, earlier, catalog, shared)
	}
	if next == nil && err == nil {
		next, err = k.whole(ctx, catalog)
	}
	if err == nil {
		k.latest.Set(shared+k.tag, next)
	}
	return next, err
}

// earlier returns nil if there is no stack worth extending.
func (k *stacker) earlier(ctx context.Context, catalog *schema.Catalog, shared string) (*stack, error) {
	if latest, ok := k.latest.GetIfPresent(shared + k.tag); ok {
		var found bool
		if err := k.store.Pool().QueryRow(ctx, `SELECT to_regnamespace($1) IS NOT NULL`, latest.base).Scan(&found); err != nil || found {
			return latest, err
		}
	}
	from, err := k.store.CatalogOf(ctx, catalog.Series.From)
	if err != nil {
		return nil, err
	}
	if _, narrow := ddl.Changed(from, catalog, k.path); !narrow {
		return nil, nil
	}
	inherited := *k
	inherited.payer = ddl.Payer{}
	return inherited.stackFor(ctx, from)
}

func (k *stacker) whole(ctx context.Context, catalog *schema.Catalog) (*stack, error) {
	name := k.baseName(catalog)
	if schema.Empty(catalog.Generation) != nil { // which outlasts any of main's extensions
		extensions, err := k.store.Extensions(ctx)
		if err != nil {
			return nil, err
		}
		name += fmt.Sprintf("_%.4x", sha256.Sum256(fmt.Append(nil, extensions)))
	}
	return &stack{catalog: catalog, base: name}, k.ensureWhole(ctx, k.payer, name, catalog, k.path)
}

func (k *stacker) baseName(catalog *schema.Catalog) string {
	if k.tag != "" { // a name has only 63 bytes
		return k.spaceOf(catalog.Generation) + "_c" + format + k.tag
	}
	return k.spaceOf(catalog.Generation) + "_catalog" + format
}

// extend returns nil if the catalogs must be copied whole.
func (k *stacker) extend(ctx context.Context, earlier *stack, catalog *schema.Catalog, shared string) (*stack, error) {
	names, narrow := ddl.Changed(earlier.catalog, catalog, k.path)
	if !narrow {
		return nil, nil
	}
	pieces, err := k.dumpPieces(ctx, earlier, catalog, names)
	if err != nil {
		return nil, err
	}
	next := earlier.with(catalog, shared, pieces)
	// Each look writes the whole layer, and each new base the whole schema. This balances the two.
	if len(next.pieces) <= 16+2*int(math.Sqrt(float64(len(catalog.Tables)))) {
		return next, nil
	}
	flat := &stack{catalog: catalog, base: k.baseName(catalog)}
	return flat, k.ensure(ctx, k.payer, flat.base, func(conn *pgx.Conn) (*dump, error) { return k.flatten(ctx, conn, next) }, nil)
}

// mainsFunctions returns main's counterparts of the functions that have no OID yet. A row that a refresh brings may name one.
func (d *dump) mainsFunctions(ctx context.Context, main *pgx.Conn, given *numbering) ([]object, error) {
	var names, identities []string
	for _, o := range d.objects {
		if o.Catalog == "pg_proc" && given.of(o.key()) == 0 {
			names, identities = append(names, o.Name), append(identities, o.Identity)
		}
	}
	if names == nil {
		return nil, nil
	}
	result, _ := main.Query(ctx, `SELECT p.oid AS "OID", 'pg_proc' AS catalog, identity
		FROM pg_catalog.pg_proc p, pg_catalog.pg_identify_object(p.tableoid, p.oid, 0) WHERE proname = ANY ($1) AND identity = ANY ($2)`, names, identities)
	mains, err := pgx.CollectRows(result, pgx.RowToStructByNameLax[object])
	return slices.DeleteFunc(mains, func(o object) bool { return given.has(o.OID) }), err
}

func (k *stacker) dumpPieces(ctx context.Context, earlier *stack, catalog *schema.Catalog, names []schema.Name) (map[owner]piece, error) {
	pieces := map[owner]piece{}
	for _, name := range names {
		pieces[ownerOf(name)] = piece{}
	}
	if len(names) == 0 {
		return pieces, nil
	}
	given, err := k.numbering(ctx, earlier)
	if err != nil {
		return nil, err
	}
	d, err := k.dumpPart(ctx, catalog, names, pieces)
	if err != nil {
		return nil, err
	}
	err = k.store.Pool().AcquireFunc(ctx, func(main *pgxpool.Conn) error {
		mains, err := d.mainsFunctions(ctx, main.Conn(), given)
		if err != nil {
			return err
		}
		kept, err := k.keptFunctions(ctx, d, main.Conn(), catalog)
		if err != nil {
			return err
		}
		return d.renumber(ctx, main.Conn(), catalog, mains, kept, given)
	})
	if err != nil {
		return nil, err
	}
	d.populate(catalog)
	d.markReferenced(catalog)
	for table, result := range d.tables {
		for _, row := range result.Rows {
			if p := pieces[owner(row[len(row)-1])]; p != nil {
				p.add(table, row)
			} else if string(row[1]) != "schemas" { // a fact about a domain's expression, which has no table
				for _, p := range pieces {
					p.add(table, row)
				}
			}
		}
	}
	return pieces, nil
}

// dumpPart returns what a scratch database says of some owners. It has none of a branch's OIDs yet, so siblings share it.
func (k *stacker) dumpPart(ctx context.Context, catalog *schema.Catalog, names []schema.Name, owners map[owner]piece) (*dump, error) {
	part, err := k.store.Part(ctx, catalog, names)
	if err != nil {
		return nil, err
	}
	key := fmt.Sprintf("%s %q %q", part.Digest, k.path, slices.Sorted(maps.Keys(owners)))
	shared, err := k.parts.Get(context.WithoutCancel(ctx), key, otter.LoaderFunc[string, *dump](func(ctx context.Context, _ string) (d *dump, err error) {
		err = part.Inspect(ctx, func(conn *pgx.Conn) error {
			all, err := identify(ctx, conn)
			if err != nil {
				return err
			}
			d, err = k.takeDump(ctx, conn, slices.DeleteFunc(slices.Clone(all), func(o object) bool { return owners[o.owner()] == nil }), k.path)
			if err == nil {
				d.objects = all // to which its rows may refer
			}
			return err
		})
		return d, err
	}))
	if err != nil {
		return nil, err
	}
	return shared.clone(), nil
}

// clone returns a dump whose values can be replaced.
func (d *dump) clone() *dump {
	copied := &dump{objects: slices.Clone(d.objects), tables: map[string]*pgconn.Result{}}
	for name, result := range d.tables {
		rows := make([][][]byte, len(result.Rows))
		for i, row := range result.Rows {
			rows[i] = slices.Clone(row)
		}
		copied.tables[name] = &pgconn.Result{FieldDescriptions: result.FieldDescriptions, Rows: rows}
	}
	return copied
}

// markReferenced gives tables the triggers that foreign keys from outside the dump put on them.
func (d *dump) markReferenced(users *schema.Catalog) {
	classes, referenced, names := d.tables["pg_class"], ddl.Referenced(users), map[string]schema.Name{}
	for name, oid := range relationOIDs(users) {
		if referenced[name] {
			names[fmt.Sprint(oid)] = name
		}
	}
	triggers := fieldOf(classes, "relhastriggers")
	for _, row := range classes.Rows {
		if _, ok := names[string(row[0])]; ok {
			row[triggers] = []byte("t")
		}
	}
}

// flatten returns a stack's rows as one dump.
func (k *stacker) flatten(ctx context.Context, conn *pgx.Conn, s *stack) (*dump, error) {
	d := &dump{tables: map[string]*pgconn.Result{}}
	for _, t := range withFacts(k.tables) {
		columns := "*"
		if t.columns != nil {
			columns = t.selectList(func(c column) string { return c.Name + map[string]string{"regproc": "::oid"}[c.Type] }) + ", tine_owner"
		}
		query := fmt.Sprintf("SELECT %s FROM %s.%s WHERE tine_owner <> ALL (%s)", columns, s.base, t.Name, arrayOfOwners(s.hidden))
		result := conn.PgConn().ExecParams(ctx, query, nil, nil, nil, nil).Read()
		if result.Err != nil {
			return nil, result.Err
		}
		result.Rows = append(result.Rows, s.rows(t.Name)...)
		d.tables[t.Name] = result
	}
	return d, nil
}

// A numbering holds the OIDs that some objects have, by their keys, over those of another. It may be nil.
type numbering struct {
	numbers map[string]uint32
	used    map[uint32]bool
	under   *numbering
}

func newNumbering(members [][][]byte, under *numbering) *numbering {
	n := &numbering{numbers: map[string]uint32{}, used: map[uint32]bool{}, under: under}
	for _, row := range members {
		oid, _ := strconv.ParseUint(string(row[0]), 10, 32)
		n.numbers[string(row[1])], n.used[uint32(oid)] = uint32(oid), true
	}
	return n
}

func (n *numbering) of(key string) uint32 {
	if n == nil {
		return 0
	}
	return cmp.Or(n.numbers[key], n.under.of(key))
}

func (n *numbering) has(oid uint32) bool { return n != nil && (n.used[oid] || n.under.has(oid)) }

func (k *stacker) numbering(ctx context.Context, s *stack) (*numbering, error) {
	base, err := k.numberings.Get(ctx, s.base, otter.LoaderFunc[string, *numbering](func(ctx context.Context, base string) (n *numbering, err error) {
		err = k.store.Pool().AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
			result := conn.Conn().PgConn().ExecParams(ctx, "SELECT object, identity FROM "+base+".members", nil, nil, nil, nil).Read()
			n = newNumbering(result.Rows, nil)
			return result.Err
		})
		return n, err
	}))
	return newNumbering(s.rows("members"), base), err
}
