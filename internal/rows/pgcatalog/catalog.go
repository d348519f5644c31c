// Package pgcatalog shows a branch its own schema in pg_catalog and information_schema.
//
// The real catalogs describe main as it is now, and Tine's objects. So the first
// statement that looks at one generation of a schema copies the catalogs of a
// database that has exactly that schema: main if it still does, and otherwise an
// empty scratch copy. The copy also holds what functions such as
// pg_get_indexdef answered there. A branch reads that copy, together with the
// rows of PostgreSQL's own objects and the real ones of its session's temporary ones.
//
// A generation that a branch has made is mostly its parent, so its copy is a layer over an earlier one. See layer.go.
package pgcatalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/rows/views"
)

// format is in the names of the schemas. Change it with the files in sql/.
const format = "10"

const commonSchema = "tine_catalog_" + format

// Catalogs makes and finds the copies.
type Catalogs struct {
	store      *rowstore.Store
	created    Databases
	role       string
	making     singleflight.Group
	latest     *otter.Cache[string, *stack]     // of each Series, by its shared schema
	numberings *otter.Cache[string, *numbering] // by base
	parts      *otter.Cache[string, *dump]

	mu      sync.Mutex // held while the rest is filled in, once
	roleOID uint32
	tables  []table
	views   map[schema.Name]string
}

// New does no I/O.
func New(store *rowstore.Store, created Databases) *Catalogs {
	return &Catalogs{store: store, created: created, role: views.Role(store),
		latest: otter.Must(&otter.Options[string, *stack]{MaximumSize: 1000, ExpiryCalculator: otter.ExpiryWriting[string, *stack](stackLife)}),
		parts:  otter.Must(&otter.Options[string, *dump]{MaximumWeight: mostDumped, Weigher: func(_ string, d *dump) uint32 { return uint32(len(d.objects)) }}),
		numberings: otter.Must(&otter.Options[string, *numbering]{
			MaximumWeight: mostNumbers, Weigher: func(_ string, n *numbering) uint32 { return uint32(len(n.numbers)) },
		}),
	}
}

// install creates what all copies share.
func (c *Catalogs) install(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.views != nil {
		return nil
	}
	return c.store.Pool().AcquireFunc(ctx, func(pooled *pgxpool.Conn) (err error) {
		conn := pooled.Conn()
		if c.tables, err = describeTables(ctx, conn); err != nil {
			return err
		}
		if err := conn.QueryRow(ctx, `SELECT oid FROM pg_roles WHERE rolname = $1`, c.role).Scan(&c.roleOID); err != nil {
			return err
		}
		err = createOnce(ctx, conn, pgx.TxOptions{}, commonSchema, func() error {
			_, err := conn.Exec(ctx, render("common", map[string]any{"Schema": commonSchema, "Role": schema.Quote(c.role), "Tables": c.tables, "Uncopied": uncopied}))
			return err
		})
		if err == nil {
			err = c.copyBuiltins(ctx, conn)
		}
		if err == nil {
			c.views, err = systemViews(ctx, conn)
		}
		return err
	})
}

// createOnce runs create in a transaction, unless the schema exists.
func createOnce(ctx context.Context, conn *pgx.Conn, options pgx.TxOptions, name string, create func() error) error {
	return pgx.BeginTxFunc(ctx, conn, options, func(pgx.Tx) error {
		if _, err := conn.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('tine catalog'), hashtext($1))`, name); err != nil {
			return err
		}
		if found, err := exists(ctx, conn, name); err != nil || found {
			return err
		}
		return create()
	})
}

func exists(ctx context.Context, conn *pgx.Conn, name string) (found bool, err error) {
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)`, name).Scan(&found)
	return found, err
}

// copyFor returns the copy for a statement's generation and search path. The store drops it with the generation's other schemas.
func (c *Catalogs) copyFor(t *rewrite.Translation) (*stack, error) {
	note := "catalogs" + t.PathTag()
	found, ok := t.Notes().Load(note)
	if !ok {
		if err := c.install(t.Context); err != nil {
			return nil, err
		}
		var err error
		found, err, _ = c.making.Do(t.Space()+t.PathTag(), func() (any, error) {
			return (&stacker{Catalogs: c, path: t.RunningPath(), tag: t.PathTag(), spaceOf: t.SpaceOf, payer: t.Payer()}).stackFor(t.Context, t.Catalog)
		})
		if err != nil {
			return nil, err
		}
		t.Notes().Store(note, found)
	}
	s := found.(*stack)
	if s.layer != "" {
		t.RequireShared(s.layer, s.define)
	}
	return s, nil
}

// ensure makes a base from the dump that take returns, unless it exists. While take runs, it holds one of the Store's connections.
// So only apart may need others, or as many callers as the Store has would wait for each other. It runs if take returns errMainDiffers,
// and then take runs again.
func (c *Catalogs) ensure(ctx context.Context, payer ddl.Payer, name string, take func(*pgx.Conn) (*dump, error), apart func() error) error {
	attempt := func(pooled *pgxpool.Conn) error {
		conn := pooled.Conn()
		if found, err := exists(ctx, conn, name); err != nil || found {
			return err
		}
		d, err := take(conn)
		if err != nil {
			return err
		}
		return createOnce(ctx, conn, ddl.Making, name, func() error {
			if err := c.load(ctx, conn, name, d); err != nil {
				return err
			}
			return payer.Pay(ctx, conn, "")
		})
	}
	_, err, _ := c.making.Do("base "+name, func() (any, error) {
		if err := c.store.Pool().AcquireFunc(ctx, attempt); !errors.Is(err, errMainDiffers) {
			return nil, err
		}
		if err := apart(); err != nil {
			return nil, err
		}
		return nil, c.store.Pool().AcquireFunc(ctx, attempt)
	})
	return err
}

// ensureWhole makes a base from main's catalogs, or else from those of a scratch database.
func (c *Catalogs) ensureWhole(ctx context.Context, payer ddl.Payer, name string, users *schema.Catalog, path []string) error {
	var scratch *dump
	return c.ensure(ctx, payer, name, func(conn *pgx.Conn) (*dump, error) {
		if scratch == nil {
			return c.dumpMain(ctx, conn, users, path)
		}
		return scratch, c.complete(ctx, scratch, conn, users, path)
	}, func() (err error) {
		scratch, err = c.dumpScratch(ctx, users, path)
		return err
	})
}

var errMainDiffers = errors.New("main has another schema")

// dumpMain fails unless main has the schema throughout.
func (c *Catalogs) dumpMain(ctx context.Context, conn *pgx.Conn, users *schema.Catalog, path []string) (*dump, error) {
	if c.store.Host() != branch.MainHost { // which has none of the user's tables
		return nil, errMainDiffers
	}
	check := func() error {
		var generation string
		err := conn.QueryRow(ctx, `SELECT tine.generation(ARRAY[$1::int8], '{NULL}')`, branch.Main).Scan(&generation)
		if err == nil && generation != users.Generation {
			return errMainDiffers
		}
		return err
	}
	if err := check(); err != nil {
		return nil, err
	}
	_, err := conn.Exec(ctx, `BEGIN READ ONLY; SET LOCAL lock_timeout = '200ms'`)
	if err != nil {
		return nil, err
	}
	d, err := c.dumpAll(ctx, conn, path)
	_, undone := conn.Exec(ctx, `ROLLBACK`)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == sqlstate.LockNotAvailable {
		err = errMainDiffers
	}
	return d, cmp.Or(undone, check(), err)
}

func (c *Catalogs) dumpScratch(ctx context.Context, users *schema.Catalog, path []string) (d *dump, err error) {
	err = c.store.Inspect(ctx, users, func(conn *pgx.Conn) (err error) {
		d, err = c.dumpAll(ctx, conn, path)
		return err
	})
	return d, err
}

var copyEscapes = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

// load freezes the rows, so that transactions with older snapshots see them too.
func (c *Catalogs) load(ctx context.Context, conn *pgx.Conn, name string, d *dump) error {
	data := standIns
	data.Schema, data.Common, data.Role, data.Tables = name, commonSchema, schema.Quote(c.role), c.tables
	script := render("tables", data)
	for _, t := range c.tables {
		if rows := d.tables[t.Name].Rows; len(rows) < worthIndexing { // a table's files would cost ten times as much to make
			owners := make([]string, len(rows))
			for i, row := range rows {
				owners[i] = string(row[len(row)-1])
			}
			script += fmt.Sprintf("CREATE VIEW %s.%s (%s, tine_owner) AS SELECT * FROM unnest(%s::%s.%[2]s[], '{%[6]s}'::int8[]);",
				name, t.Name, t.Columns(""), schema.Literal(arrayOf(rows)), commonSchema, strings.Join(owners, ","))
			delete(d.tables, t.Name)
		} else {
			script += fmt.Sprintf("CREATE TABLE %s.%s (LIKE %s.%[2]s, tine_owner int8);", name, t.Name, commonSchema)
		}
	}
	if _, err := conn.Exec(ctx, script+render("functions", data)); err != nil {
		return err
	}
	for table, result := range d.tables {
		var text bytes.Buffer
		for _, row := range result.Rows {
			for _, value := range row {
				if value == nil {
					text.WriteString(`\N`)
				}
				_, _ = copyEscapes.WriteString(&text, string(value))
				text.WriteByte('\t')
			}
			text.Bytes()[text.Len()-1] = '\n'
		}
		if _, err := conn.PgConn().CopyFrom(ctx, &text, fmt.Sprintf("COPY %s.%s FROM STDIN (FREEZE)", name, table)); err != nil {
			return err
		}
		if len(result.Rows) < worthIndexing || table == "members" {
			continue
		}
		if _, err := conn.Exec(ctx, c.indexes(name, table)); err != nil {
			return err
		}
	}
	return nil
}

var elementEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// arrayOf spells rows, without their owners, as an array of records.
func arrayOf(rows [][][]byte) string {
	records := make([]string, len(rows))
	for i, row := range rows {
		records[i] = recordOf(row)
	}
	return "{" + strings.Join(records, ",") + "}"
}

func recordOf(row [][]byte) string {
	fields := make([]string, len(row)-1)
	for i, value := range row[:len(fields)] {
		if value != nil {
			fields[i] = string(value)
		}
		if value != nil && !bareField.Match(value) {
			fields[i] = `"` + elementEscapes.Replace(fields[i]) + `"`
		}
	}
	return `"(` + elementEscapes.Replace(strings.Join(fields, ",")) + `)"`
}

var bareField = regexp.MustCompile(`^[\w.-]+$`)

// worthIndexing is the number of rows from which a copy is a table, with indexes and statistics.
const worthIndexing = 100

func (c *Catalogs) indexes(name, table string) string {
	columns := []string{"object, question"}
	for _, t := range c.tables {
		if t.Name == table {
			columns = strings.Fields(t.Key + " " + t.index)
		}
	}
	sql := fmt.Sprintf("ANALYZE %s.%s;", name, table)
	for _, column := range columns {
		sql += fmt.Sprintf("CREATE INDEX ON %s.%s (%s);", name, table, column)
	}
	return sql
}
