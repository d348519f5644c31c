package rowstore

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
)

// Schema changes are tested through the door, in test/sql. These tests need only their bookkeeping.

func (w *world) tryAlter(view *branch.View, sql string) error {
	catalog, err := w.catalogAt(w.Context(), lineage.Of(view, nil))
	require.NoError(w, err)
	own := w.query(`SELECT coalesce(tine.own_generation($1), '')`, view.Branch)[0]
	change, err := w.Alter(w.Context(), ddl.Request{Branch: view.Branch, Catalog: catalog, Own: own, SQL: sql, Path: []string{"public"}})
	if err != nil {
		return err
	}
	for _, step := range change.Steps {
		if step.Catalog == nil {
			w.sql(step.SQL)
		}
	}
	return nil
}

func (w *world) alter(view *branch.View, statements ...string) {
	w.Helper()
	for _, sql := range statements {
		require.NoError(w, w.tryAlter(view, sql), sql)
	}
}

func TestWhatABranchMadeLastsAsLongAsItIsNeeded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop)
	before := w.query(inventory)
	parent := w.fork(main)
	child := w.fork(parent)
	w.alter(child, `CREATE TYPE size AS ENUM ('small')`, `CREATE TABLE boxes (id serial PRIMARY KEY, size size)`, `ALTER TABLE orders ADD size size DEFAULT 'small'`)
	w.put(child, "boxes", "1, 'small'")
	w.merge(child, parent)
	heir := w.fork(parent)
	w.discard(child)
	w.discard(parent)
	w.reclaim()

	w.Store = open(t, w.address) // another node, which has cached nothing
	require.Equal(t, "(1,small) (1,1,5,small)", w.rows(heir, "boxes")+" "+w.rows(heir, "orders"))
	w.discard(heir)
	w.reclaim()
	require.Equal(t, before, w.query(inventory))
	require.Empty(t, w.query(`SELECT generation FROM tine.generations WHERE branch <> 1 UNION SELECT generation FROM tine.schemas`))

	require.NoError(t, w.Uninstall(t.Context()))
	require.Empty(t, w.query(`
		SELECT name FROM (SELECT datname FROM pg_database UNION SELECT rolname FROM pg_roles) names (name), pg_database d
		WHERE d.datname = current_database() AND name ~ ('^tine_.*scratch_' || d.oid)`))
}

func TestAMergeLandsWhileMainsSchemaKeepsChanging(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop+`; CREATE TABLE busy (id int PRIMARY KEY)`)
	a := w.fork(main)
	w.alter(a, `CREATE FUNCTION slow() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN pg_sleep(0.2) IS NOT NULL; END'`, `ALTER TABLE orders ADD CHECK (slow())`)
	ctx, stop := context.WithCancel(t.Context())
	var engineer sync.WaitGroup
	defer engineer.Wait()
	defer stop()
	conn := connect(t, w.address)
	engineer.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			_, _ = conn.Exec(t.Context(), fmt.Sprintf(`COMMENT ON TABLE busy IS '%d'; SELECT pg_sleep(0.01)`, i))
		}
	})
	plan := w.plan(a, main)
	staging, err := retry.WhileBusy(ctx, func() (branch.Staging, error) { return w.Stage(ctx, plan) })
	require.NoError(t, err)
	require.Equal(t, branch.Staging{Schema: 2, Written: staging.Written}, staging)
	require.NoError(t, w.Commit(ctx, plan.ID))
}

func TestAScratchDatabaseLendsNoRights(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop)
	a := w.fork(main)
	for _, sql := range []string{
		`CREATE FUNCTION peek() RETURNS text LANGUAGE internal AS 'pg_read_file_all'`,
		`ALTER TABLE orders ADD other text DEFAULT pg_stat_get_backend_activity(1)`,
		`CREATE TABLE tine.mine ()`,
		`DROP TABLE tine.turn`,
	} {
		var refusal *pgconn.PgError
		require.ErrorAs(t, w.tryAlter(a, sql), &refusal, sql)
		require.Equal(t, "42501", refusal.Code, sql)
	}
}

func TestExportLoadsIntoAnEmptyDatabase(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE EXTENSION citext;`+awkwardSchema(t)+`
		CREATE TABLE base (name citext CHECK (name <> ''));
		CREATE TABLE derived (n int) INHERITS (base);
		CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM log;
		INSERT INTO customers (email, notes) VALUES (E'tab\there\n\\.', '{"a":  1}');
		INSERT INTO orders (customer, qty) VALUES (1, 20), (1, 20);
		INSERT INTO events VALUES (1, 1, 'early'), (11, 1, NULL);
		INSERT INTO derived VALUES ('Ada', 1)`)
	a := w.fork(main)
	w.alter(a, `ALTER TYPE mood ADD VALUE 'calm'`, `ALTER TABLE events ADD mood mood DEFAULT 'calm'`, `CREATE TABLE own (id int PRIMARY KEY)`)
	w.put(a, "own", "7")
	w.put(a, "log", "20, '{}'")
	w.sql(`DELETE FROM customers; TRUNCATE log`)
	var script bytes.Buffer
	require.NoError(t, w.Export(t.Context(), a, &script))

	address := newDatabase(t)
	psql := exec.Command(w.query(`SELECT setting || '/psql' FROM pg_config WHERE name = 'BINDIR'`)[0], "-X1qv", "ON_ERROR_STOP=1", "-f", "-", address)
	psql.Stdin = &script
	output, err := psql.CombinedOutput()
	require.NoError(t, err, "%s", output)
	loaded := worldAt(t, address, "")
	for _, table := range []string{"customers", "orders", "log", "events", "own", "derived"} {
		require.NotEmpty(t, w.rows(a, table))
		require.Equal(t, w.rows(a, table), loaded.rows(main, table))
	}
	require.Equal(t, []string{"0 2 1 3"}, loaded.query(`
		SELECT concat_ws(' ', (TABLE total), (SELECT count(*) FROM big_orders), (SELECT count(*) FROM base WHERE name = 'ADA'), nextval('orders_id_seq'))`))
}

func BenchmarkAlter(b *testing.B) {
	for _, tables := range []int{10, 500} {
		var setup strings.Builder
		for i := range tables {
			fmt.Fprintf(&setup, "CREATE TABLE t%d (id serial PRIMARY KEY, name text UNIQUE, parent int REFERENCES t%d);", i, i/5*5)
		}
		w := newWorld(b, setup.String())
		b.Run(fmt.Sprint("tables=", tables), func(b *testing.B) {
			w.TB = b
			w.alter(w.fork(main), `ALTER TABLE t1 ADD note text`)
			for b.Loop() {
				w.alter(w.fork(main), `ALTER TABLE t1 ADD note text`)
			}
		})
	}
}

// BenchmarkDropColumn drops a column of main's while a fork lives. A column of an enum takes the whole table with it.
func BenchmarkDropColumn(b *testing.B) {
	for _, column := range []string{"unused", "distinct_values", "enum"} {
		b.Run(column, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				w := newWorld(b, `CREATE TYPE e AS ENUM ('a'); CREATE TABLE t AS
					SELECT id, false AS unused, id AS distinct_values, 'a'::e AS enum, repeat('x', 400) AS rest FROM generate_series(1, 1000000) id;
					ALTER TABLE t ADD PRIMARY KEY (id)`)
				w.fork(main)
				b.StartTimer()
				w.sql(`ALTER TABLE t DROP ` + column)
				b.StopTimer()
				kept, err := ask.One[float64](b.Context(), w.conn, `SELECT sum(pg_total_relation_size(oid)) / 1e6 FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace AND relkind = 'r'`)
				require.NoError(b, err)
				b.ReportMetric(kept, "MB-kept")
				w.sql(`SET tine.installing = on; DROP TABLE t CASCADE`)
				b.StartTimer()
			}
		})
	}
}

// BenchmarkTruncate empties a table of main's while a fork lives. Under REPEATABLE READ its rows are copied.
func BenchmarkTruncate(b *testing.B) {
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		b.Run(isolation, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				w := newWorld(b, `CREATE TABLE t AS SELECT id, id % 1000 AS n, repeat('x', 100) AS rest FROM generate_series(1, 2000000) id;
					ALTER TABLE t ADD PRIMARY KEY (id); CREATE INDEX ON t (n)`)
				w.fork(main)
				b.StartTimer()
				w.sql(`BEGIN ISOLATION LEVEL ` + isolation + `; TRUNCATE t; COMMIT`)
			}
		})
	}
}
