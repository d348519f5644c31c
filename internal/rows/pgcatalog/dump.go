package pgcatalog

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A dump is what one database's catalogs say about the user's objects.
type dump struct {
	objects []object
	tables  map[string]*pgconn.Result // the copied catalogs, facts and members, as text. Each row ends with its owner.
}

type object struct {
	OID      uint32
	Class    uint32 // its catalog's
	Catalog  string
	Identity string // qualified, and quoted where needed
	Schema   string // of a relation, function or type
	Name     string
	Compiled bool     // a description does not hold all of it: it is a function in C, an aggregate, an extension or the like
	Owner    []string // the schema and name of the described object that it is a part of; empty if there is none

	Arguments string // of a function, as in its description
}

func (o object) owner() owner { return ownerOf(schema.Name{Schema: o.Owner[0], Name: o.Owner[1]}) }

func (o object) key() string { return o.Catalog + o.Identity }

func (o object) name() schema.Name { return schema.Name{Schema: o.Schema, Name: o.Name} }

const usersSchemas = `nspname !~ '^(pg_|tine_|tine$|information_schema$)'`

// identify lists the user's objects. conn must be in a transaction that is then rolled back.
func identify(ctx context.Context, conn *pgx.Conn) ([]object, error) {
	if _, err := conn.Exec(ctx, `SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL jit = off`); err != nil {
		return nil, err
	}
	result, _ := conn.Query(ctx, render("identify", map[string]any{"Schemas": usersSchemas, "Uncopied": uncopied}))
	return pgx.CollectRows(result, pgx.RowToStructByPos[object])
}

func (c *Catalogs) dumpAll(ctx context.Context, conn *pgx.Conn, path []string) (*dump, error) {
	objects, err := identify(ctx, conn)
	if err != nil {
		return nil, err
	}
	return c.takeDump(ctx, conn, objects, path)
}

// takeDump reads what the catalogs say of objects that identify has just found.
//
// Names are spelled for the session's search path, where the user's functions
// could stand in for ours. So every query is planned, as a cursor, before that path is set.
func (c *Catalogs) takeDump(ctx context.Context, conn *pgx.Conn, objects []object, path []string) (*dump, error) {
	var oids, catalogs []string
	for _, o := range objects {
		if _, real := uncopied[o.Catalog]; !real {
			oids, catalogs = append(oids, fmt.Sprint(o.OID)), append(catalogs, o.Catalog)
		}
	}
	known := [][]byte{[]byte("{" + strings.Join(oids, ",") + "}"), []byte("{" + strings.Join(catalogs, ",") + "}")}

	var batch pgconn.Batch
	names := []string{"facts"}
	batch.ExecParams("DECLARE facts CURSOR FOR "+render("facts", nil), known, nil, nil, nil)
	for _, t := range c.tables {
		names = append(names, t.Name)
		batch.ExecParams(fmt.Sprintf("DECLARE %[1]s CURSOR FOR SELECT %[2]s FROM %[1]s WHERE %[3]s",
			t.Name, t.dumped(c.roleOID), t.isKnown()), known, nil, nil, nil)
	}
	quoted := make([]string, len(path))
	for i, name := range path {
		quoted[i] = schema.Quote(name)
	}
	batch.ExecParams("SELECT set_config('search_path', $1, true)", [][]byte{[]byte(strings.Join(quoted, ","))}, nil, nil, nil)
	for _, name := range names {
		batch.ExecParams("FETCH ALL "+name, nil, nil, nil, nil)
	}
	results, err := conn.PgConn().ExecBatch(ctx, &batch).ReadAll()
	if err != nil {
		return nil, err
	}
	d := &dump{objects: objects, tables: map[string]*pgconn.Result{}}
	for i, name := range names {
		d.tables[name] = results[len(results)-len(names)+i]
	}
	d.attribute(c.tables)
	return d, nil
}

// attribute lists the dump's objects as its members, and ends each row with its owner. After pg_upgrade, objects
// in different catalogs can have one OID. So each fact comes with its object's catalog, whose place the owner takes.
func (d *dump) attribute(tables []table) {
	type address struct{ catalog, oid string }
	members := &pgconn.Result{FieldDescriptions: []pgconn.FieldDescription{{Name: "object", DataTypeOID: pgtype.OIDOID}, {Name: "identity"}}}
	owners := map[address][]byte{{"pg_namespace", "0"}: []byte(nobody), {"pg_class", "0"}: []byte(nobody)}
	for _, o := range d.objects {
		oid, owner := fmt.Sprint(o.OID), []byte(o.owner())
		owners[address{o.Catalog, oid}], owners[address{fmt.Sprint(o.Class), oid}] = owner, owner
		members.Rows = append(members.Rows, [][]byte{[]byte(oid), []byte(o.key()), owner})
	}
	d.tables["members"] = members
	facts := d.tables["facts"]
	if last := fieldOf(facts, "catalog"); last >= 0 {
		facts.FieldDescriptions = facts.FieldDescriptions[:last]
		for _, row := range facts.Rows {
			row[last] = owners[address{string(row[last]), string(row[0])}]
		}
	}
	for _, t := range tables {
		result := d.tables[t.Name]
		key, class := fieldOf(result, t.Key), fieldOf(result, t.Class)
		for i, row := range result.Rows {
			catalog := cmp.Or(t.partOf, t.Name)
			if t.Class != "" {
				catalog = string(row[class])
			}
			result.Rows[i] = append(slices.Clip(row), owners[address{catalog, string(row[key])}])
		}
	}
}

// renumber gives the objects of a scratch database OIDs that last. A type gets the one that it has in results,
// a relation the one in the user's schema, and a function the one in kept. What uncopied catalogs may refer to gets main's, and anything else
// the one that it was given before, or else a hash of its name.
func (d *dump) renumber(ctx context.Context, main *pgx.Conn, users *schema.Catalog, mains []object, kept map[signature]uint32, given *numbering) error {
	numbers, err := d.realTypes(ctx, main, users)
	if err != nil {
		return err
	}
	relations, taken, shared := relationOIDs(users), map[uint32]bool{}, map[string]uint32{}
	for _, oid := range relations {
		taken[oid] = true
	}
	for _, o := range mains {
		if _, real := uncopied[o.Catalog]; real || o.Catalog == "pg_namespace" || o.Catalog == "pg_proc" || o.Catalog == "pg_extension" ||
			o.Compiled && (o.Catalog != "pg_class" || !taken[o.OID]) {
			shared[o.key()] = o.OID
		}
	}
	holders := map[uint32]schema.Name{}
	for function, oid := range kept {
		holders[oid] = function.name
	}
	slices.SortFunc(d.objects, func(a, b object) int { return strings.Compare(a.Identity, b.Identity) })
	for _, o := range d.objects {
		free := func(oid uint32) bool { // and not that of a function which once had this name, or has it on main
			holder, held := holders[oid]
			return oid != 0 && (o.Catalog != "pg_proc" || !held || holder == o.name())
		}
		if oid := relations[o.name()]; oid != 0 && o.Catalog == "pg_class" {
			numbers[o.OID] = oid
		} else if oid := kept[signature{o.name(), o.Arguments}]; oid != 0 && o.Catalog == "pg_proc" && (given.has(oid) || !free(given.of(o.key()))) {
			numbers[o.OID] = oid // but an earlier copy's other number stands, since its triggers refer to that
		} else if oid := shared[o.key()]; free(oid) {
			numbers[o.OID] = oid
		} else if oid := given.of(o.key()); free(oid) && (o.Catalog != "pg_type" || numbers[o.OID] == 0 || !described(users, o)) {
			numbers[o.OID] = oid
		}
		for hash := crc32.ChecksumIEEE([]byte(o.key())); numbers[o.OID] == 0; hash++ {
			if oid := 1<<30 | hash%(1<<30); !taken[oid] && !given.has(oid) { // positive as an int4 too
				numbers[o.OID], taken[oid] = oid, true
			}
		}
	}
	for _, result := range d.tables {
		for i, field := range result.FieldDescriptions {
			if field.DataTypeOID == pgtype.OIDOID || field.DataTypeOID == pgtype.OIDArrayOID || field.DataTypeOID == oidVector {
				for _, row := range result.Rows {
					row[i] = replaceNumbers(row[i], numbers)
				}
			}
		}
	}
	return nil
}

type signature struct {
	name      schema.Name
	arguments string
}

// keptFunctions returns the OIDs of a branch's functions that main still has, whatever either now calls them.
// On a row host they are the host's own.
func (c *Catalogs) keptFunctions(ctx context.Context, d *dump, main *pgx.Conn, users *schema.Catalog) (map[signature]uint32, error) {
	signatures, kept := map[uint32]signature{}, map[signature]uint32{}
	for _, f := range users.Functions {
		if f.Interpreted() {
			signatures[f.OID] = signature{f.Name, f.Arguments}
		}
	}
	if !slices.ContainsFunc(d.objects, func(o object) bool { return o.Catalog == "pg_proc" }) {
		return nil, nil
	}
	query := `SELECT (description ->> 'oid')::oid, object::oid FROM tine.objects
		WHERE to_xid = '9223372036854775807' AND kind = 'function' AND object > 0 AND description ->> 'language' IN ('sql', 'plpgsql')`
	if c.store.Host() != branch.MainHost {
		query = render("host_functions", nil)
	}
	var described, oid uint32 // which differ after pg_upgrade
	result, _ := main.Query(ctx, query)
	_, err := pgx.ForEachRow(result, []any{&described, &oid}, func() error {
		if function, found := signatures[described]; found {
			kept[function] = oid
		}
		return nil
	})
	return kept, err
}

// described reports whether a type is one of the user's enums, domains or composite types, or an array of one.
func described(users *schema.Catalog, o object) bool {
	name, _ := schema.SplitName(o.Identity)
	return ddl.Realize(users, o.Identity) != o.Identity || slices.ContainsFunc(users.Types, func(t *schema.Type) bool { return t.Name == name })
}

// populate marks the materialized views that hold rows, as none in a scratch database does.
func (d *dump) populate(users *schema.Catalog) {
	classes := d.tables["pg_class"]
	populated := fieldOf(classes, "relispopulated")
	for _, view := range users.Views {
		for _, row := range classes.Rows {
			if view.Kind == "m" && !view.Unfilled && string(row[0]) == fmt.Sprint(view.OID) {
				row[populated] = []byte("t")
			}
		}
	}
}

const oidVector = 30

func replaceNumbers(value []byte, numbers map[uint32]uint32) []byte {
	if len(value) == 0 {
		return value
	}
	if old, err := strconv.ParseUint(string(value), 10, 32); err == nil && numbers[uint32(old)] == 0 {
		return value
	}
	return digits.ReplaceAllFunc(value, func(number []byte) []byte {
		old, _ := strconv.ParseUint(string(number), 10, 32)
		if oid := numbers[uint32(old)]; oid != 0 {
			return strconv.AppendUint(nil, uint64(oid), 10)
		}
		return number
	})
}

var digits = regexp.MustCompile(`\d+`)

// realTypes maps the dump's types to those of the real database that stand for them.
func (d *dump) realTypes(ctx context.Context, main *pgx.Conn, users *schema.Catalog) (map[uint32]uint32, error) {
	var old []uint32
	var names []string
	for _, o := range d.objects {
		if o.Catalog != "pg_type" {
			continue
		}
		name, _ := schema.SplitName(o.Identity)
		if move := users.Whereabouts(schema.MovedType, name); move == nil || !move.Lost { // or it would share the OID of text
			old, names = append(old, o.OID), append(names, ddl.Realize(users, o.Identity))
		}
	}
	numbers := map[uint32]uint32{}
	var from, to uint32
	result, _ := main.Query(ctx, `SELECT old, coalesce(to_regtype(name)::oid, 0) FROM unnest($1::oid[], $2::text[]) t (old, name)`, old, names)
	_, err := pgx.ForEachRow(result, []any{&from, &to}, func() error {
		numbers[from] = to
		return nil
	})
	return numbers, err
}

func relationOIDs(users *schema.Catalog) map[schema.Name]uint32 {
	oids := map[schema.Name]uint32{}
	for _, t := range users.Tables {
		oids[t.Name] = t.OID
		for _, p := range t.Partitions {
			oids[p.Name] = p.OID
		}
	}
	for _, v := range users.Views {
		oids[v.Name] = v.OID
	}
	for _, s := range users.Sequences {
		oids[s.Name] = s.OID
	}
	return oids
}
