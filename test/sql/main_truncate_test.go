package sql

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Rows of t have several layouts, and some of their values are in its TOAST table.
const awkwardLayouts = `
	CREATE EXTENSION amcheck;
	CREATE TYPE mood AS ENUM ('low', 'high');
	CREATE DOMAIN small AS int2;
	CREATE FUNCTION half(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN $1 / 2;
	CREATE TABLE t (flag bool, gone int8, id int PRIMARY KEY, was text, m mood, "long one" text) WITH (toast.autovacuum_enabled = off);
	INSERT INTO t SELECT true, n, n, 'x', 'low', CASE WHEN n % 9000 = 7 THEN (SELECT string_agg(md5(n || ' ' || k), '') FROM generate_series(1, 400) k) END
	FROM generate_series(1, 39000) n;
	ALTER TABLE t DROP gone, DROP was, ADD s small DEFAULT 3, ADD words text[] DEFAULT '{a,"b c"}', ADD kept int DEFAULT 5;
	CREATE INDEX ON t (s, id DESC); CREATE INDEX ON t (half(id)); CREATE INDEX ON t USING gin (words) WHERE id < 10;
	CREATE TABLE ledger AS SELECT n % 50000 AS n FROM generate_series(1, 70000) n`

var largeReads = []string{
	`SELECT md5(string_agg(t::text, '' ORDER BY id)) FROM t`,
	`SELECT id, m, md5("long one"), words, kept FROM t WHERE id IN (1, 2, 3, 7, 9007, 40000)`,
	`SELECT id FROM t WHERE s = 3 AND words @> '{a}' AND id < 10`,
	`SELECT count(*), sum(n) FROM ledger`,
}

func TestTruncatingALargeTableOnMainCopiesNoRows(t *testing.T) {
	plain := connect(t, prepare(t, awkwardLayouts))
	main, branch := connect(t, shared.Plan.DatabaseURL()), shared.Fork(t, "main")
	fork := connect(t, branch.DatabaseURL())
	agree(t, plain, fork, `UPDATE t SET m = 'high' WHERE id = 3; DELETE FROM ledger WHERE n = 1`)
	want := map[string]string{}
	for _, query := range largeReads {
		want[query] = plain.outcome(query)
	}
	check := func(after string) {
		for query, answer := range want {
			require.True(t, same(t, fork, query, answer, fork.outcome(query)), after)
		}
		main.must(`SELECT bt_index_check(indexrelid, true) FROM pg_index WHERE indrelid = 't'::regclass AND indpred IS NULL`)
		require.Empty(t, main.column(`SELECT msg FROM verify_heapam('t', check_toast => true)`), after)
	}
	toast := func() []string {
		return main.column(`SELECT (toast.relname, toast.reloptions, toast.relowner, refobjid = c.oid) FROM pg_class c
			JOIN pg_class toast ON toast.oid = c.reltoastrelid JOIN ONLY pg_depend ON objid = toast.oid WHERE c.oid = 't'::regclass`)
	}
	toastBefore := toast()

	main.must(`UPDATE t SET "long one" = 'later' WHERE id IN (1, 7); DELETE FROM t WHERE id = 2; INSERT INTO t (id) VALUES (40000); ALTER TABLE t DROP kept`)
	main.must(`BEGIN; TRUNCATE t, ledger; INSERT INTO t (id) VALUES (1); ROLLBACK`)
	require.Equal(t, []string{"39000"}, main.column(`SELECT count(t.*) FROM t`))
	check("a rollback")

	var reader sync.WaitGroup
	stop := make(chan struct{})
	reader.Go(keepReading(t, branch, want, stop))
	main.must(`BEGIN; DELETE FROM t WHERE id = 9007; INSERT INTO ledger VALUES (7); TRUNCATE t, ledger;
		INSERT INTO t (id, "long one") SELECT 1, string_agg(md5(k::text), '') FROM generate_series(1, 400) k; COMMIT`)
	close(stop)
	reader.Wait()
	check("the truncation")
	require.Equal(t, toastBefore, toast())
	require.Equal(t, []string{"public.ledger", "public.t"}, main.column(`SELECT name FROM tine.tables WHERE tine.twin(id) IS NOT NULL ORDER BY 1`))

	later := connect(t, shared.Fork(t, "main").DatabaseURL())
	for _, statement := range []string{`UPDATE t SET s = 9`, `VACUUM FULL t`, `ALTER TYPE mood RENAME VALUE 'low' TO 'down'`, `TRUNCATE t`, `DROP DOMAIN small CASCADE`} {
		main.must(statement)
		check(statement)
		require.Equal(t, []string{"(1,3,12800)"}, later.column(`SELECT (id, s, length("long one")) FROM t`), statement)
	}
	agree(t, plain, fork, `UPDATE t SET s = 4 WHERE id = 9007 RETURNING md5("long one")`)
	require.NotEmpty(t, shared.Merge(t, branch.Name).Conflicts)
}

func TestATriggerSeesTheRowsThatMainTruncates(t *testing.T) {
	prepare(t, awkwardLayouts+`; CREATE TABLE counts (n int8);
		CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO counts SELECT count(*) FROM t; RETURN NULL; END';
		CREATE TRIGGER watch BEFORE TRUNCATE ON ledger EXECUTE FUNCTION count_rows()`)
	main, fork := connect(t, shared.Plan.DatabaseURL()), connect(t, shared.Fork(t, "main").DatabaseURL())
	main.must(`TRUNCATE t, ledger`)
	require.Equal(t, "39000 39000", strings.Join(append(main.column(`TABLE counts`), fork.column(`SELECT count(*) FROM t`)...), " "))
}
