package rowstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForksOutliveMainsDDL(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "")
	const setup = `
		DROP SCHEMA IF EXISTS s, r CASCADE;
		CREATE SCHEMA s;
		CREATE TABLE s.t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) STORED, note text) PARTITION BY RANGE (id);
		CREATE TABLE s.low PARTITION OF s.t FOR VALUES FROM (0) TO (10);
		CREATE TABLE s.high PARTITION OF s.t FOR VALUES FROM (10) TO (20);
		CREATE TABLE s.spare (LIKE s.t INCLUDING GENERATED);
		INSERT INTO s.t VALUES (1, 1, DEFAULT, 'a'), (11, 2, DEFAULT, 'b');
		INSERT INTO s.spare VALUES (21, 3, DEFAULT, 'c')`
	for _, ddl := range []string{
		`TRUNCATE s.t, s.spare`,
		`TRUNCATE s.low; INSERT INTO s.t VALUES (1, 5)`,
		`DROP TABLE s.t, s.spare`,
		`DROP TABLE s.high`,
		`BEGIN ISOLATION LEVEL SERIALIZABLE; TRUNCATE s.low; ALTER TABLE s.t DROP note; DROP TABLE s.spare; COMMIT`,
		`DROP SCHEMA s CASCADE`,
		`DO $$ BEGIN EXECUTE 'DROP TABLE s.' || 't'; END $$`,
		`UPDATE s.t SET note = 'z'; ALTER TABLE s.t DROP note; UPDATE s.t SET n = 9`,
		`ALTER TABLE s.t DROP COLUMN IF EXISTS n CASCADE, DROP "note"; ALTER TABLE s.t RENAME id TO k; UPDATE s.t SET k = k + 1; ALTER TABLE s.t ADD n int`,
		`ALTER TABLE s.t DROP note; TRUNCATE s.low; ALTER TABLE s.t DETACH PARTITION s.high`,
		`ALTER TABLE s.t DROP note, DROP CONSTRAINT t_pkey; UPDATE s.t SET n = 9`,
		`ALTER TABLE s.t ADD more int DEFAULT 1; UPDATE s.t SET note = 'z'; ALTER TABLE s.t DROP more; ALTER TABLE s.t DROP note`,
		`ALTER TABLE s.t ALTER note TYPE int USING length(note); ALTER TABLE s.spare DROP n CASCADE`,
		`ALTER TABLE s.t ADD noise float DEFAULT random(); UPDATE s.t SET n = 9`,
		`ALTER TABLE s.t DROP CONSTRAINT t_pkey; INSERT INTO s.t VALUES (1, 5); ALTER TABLE s.spare ADD PRIMARY KEY (id)`,
		`ALTER TABLE s.t DETACH PARTITION s.high; UPDATE s.high SET n = 9`,
		`ALTER TABLE s.t DETACH PARTITION s.high CONCURRENTLY`,
		`ALTER/**/TABLE ONLY(s."spare")ALTER note SET DEFAULT $x$;--$$ $x$||E'\';'/* /* ; */ */, DROP n CASCADE; DROP TABLE U&"s".t`,
		`BEGIN; DROP TABLE s.t; ROLLBACK; DROP TABLE s.spare`,
		`CREATE FUNCTION s.f() RETURNS void LANGUAGE sql AS 'ALTER TABLE s.t DROP note; DROP TABLE s.spare'; SELECT s.f()`,
		`SET LOCAL standard_conforming_strings = off; ALTER TABLE s.t ALTER n SET DEFAULT 1, DROP note`,
		`ALTER TABLE s.spare ALTER note TYPE text USING 'z'`,
		`ALTER TABLE s.t ATTACH PARTITION s.spare FOR VALUES FROM (20) TO (30); UPDATE s.t SET n = 9`,
		`ALTER TABLE s.t RENAME n TO m; ALTER SCHEMA s RENAME TO r; UPDATE r.t SET m = 9`,
		`ALTER TABLE s.low DISABLE TRIGGER ALL; UPDATE s.t SET n = 9`,
		`DROP TRIGGER tine_history ON s.spare; DELETE FROM s.spare`,
		`SET LOCAL session_replication_role = replica; DELETE FROM s.t`,
		`CLUSTER s.low USING low_pkey; UPDATE s.t SET n = 9`,
	} {
		w.sql(setup)
		before := w.fork(main)
		w.sql(ddl)
		require.Empty(t, w.audit(), ddl)
		w.reclaim()
		require.Equal(t, "(1,1,2,a) (11,2,4,b)", w.rows(before, "s.t"), ddl)
		require.Equal(t, "(21,3,6,c)", w.rows(before, "s.spare"), ddl)
		w.discard(before)
		w.reclaim()
		w.reclaim() // a dropped column's values go in the next round
		require.Zero(t, w.versions(), ddl)
	}
}

func TestDroppingAColumnKeepsOnlyItsUnusualValues(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int, flag bool); INSERT INTO t SELECT n, n, n = 2 FROM generate_series(1, 1000) n`)
	before, dropper := w.fork(main), w.fork(main)
	want := w.rows(before, "t")
	require.Contains(t, want, "(2,2,t) (20,20,f)")
	w.alter(dropper, `ALTER TABLE t DROP flag`)
	w.merge(dropper, main)
	require.Equal(t, 1, w.versions())

	after := w.fork(main)
	w.sql(`UPDATE t SET n = 0 WHERE id < 3; DELETE FROM t WHERE id = 3`)
	w.reclaim()
	require.Equal(t, want, w.rows(before, "t"))
	w.put(before, "t", "5, 55, true")
	w.refused(before, main, "both_changed t column flag")
	w.put(before, "t", "5, 55, false")
	w.merge(before, main)
	require.Equal(t, []string{"(5,55)"}, w.query(`SELECT t::text FROM t WHERE id = 5`))

	w.discard(before)
	w.discard(dropper)
	// The table of its values outlasts other tests' transactions.
	for deadline := time.Now().Add(5 * time.Minute); len(w.query(`SELECT relname::text FROM pg_class WHERE relname ~ '^k\d+_c3$'`)) > 0; w.reclaim() {
		require.True(t, time.Now().Before(deadline), "the column's values were never dropped")
	}
	w.sql(`UPDATE t SET n = 7`)
	require.Contains(t, w.rows(after, "t"), "(2,2) ")
}

func TestMainIsWrittenAndForkedWhileAColumnIsCopied(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'b'), (4, 'c')`)
	before, dropper := w.fork(main), connect(t, w.address)
	_, err := dropper.Exec(t.Context(), `BEGIN; SET LOCAL tine.installing = on; SELECT tine.copy_column(t, 'c2') FROM tine.tables t; RESET tine.installing`)
	require.NoError(t, err)
	w.sql(`UPDATE t SET note = 'b' WHERE id = 1; UPDATE t SET note = NULL WHERE id = 2; DELETE FROM t WHERE id = 4; INSERT INTO t VALUES (5, 'e')`)
	w.discard(before)
	during := w.fork(main)
	w.reclaim()
	_, err = dropper.Exec(t.Context(), `ALTER TABLE t DROP note; COMMIT`)
	require.NoError(t, err)
	require.Equal(t, "(1,b) (2,) (3,b) (5,e)", w.rows(during, "t"))
}

func TestAWrongGuessOfADropLeavesTheColumnLive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'a')`)
	w.fork(main)
	w.sql(`CREATE TEMP TABLE other (); ALTER TABLE other ADD n int; SELECT ' ALTER TABLE t DROP note'`)
	w.sql(`UPDATE t SET note = 'b'`)
	later := w.fork(main)
	w.reclaim()
	require.Equal(t, "(1,b)", w.rows(later, "t"))
	require.Empty(t, w.query(`SELECT field FROM tine.kept`))
}

func TestCopiesOfTypesGoWithTheLastForkThatNeedsThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, awkwardSchema(t)+`;
		CREATE TYPE inner_mood AS ENUM ('a'); CREATE TYPE outer_pair AS (moods inner_mood[]); CREATE TYPE unused AS ENUM ('a');
		CREATE TABLE shape (a int, b int); CREATE TABLE holder (p outer_pair, s shape)`)
	fork := w.fork(main)
	w.alter(fork, `ALTER TABLE orders ADD own unused`)
	before := w.rows(fork, "customers")
	for _, ddl := range []string{
		`ALTER TYPE inner_mood RENAME VALUE 'a' TO 'b'`,
		`ALTER TYPE unused RENAME VALUE 'a' TO 'b'`,
		`ALTER TABLE shape DROP b`,
		`ALTER TYPE mood RENAME VALUE 'low' TO 'down'`,
		`ALTER TYPE mood RENAME TO temper`,
		`ALTER TYPE pair DROP ATTRIBUTE b`,
		`DROP TYPE pair CASCADE`,
	} {
		w.sql(ddl)
		require.Empty(t, w.audit(), ddl)
		w.reclaim()
		require.Equal(t, before, w.rows(fork, "customers"), ddl)
	}
	w.discard(fork)
	for range 3 { // a copy goes after those that contain it
		w.reclaim()
	}
	require.Empty(t, w.query(`SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tine_was'`))
}

func TestTypesThatNoForkKnowsComeAndGo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "")
	w.fork(main)
	for _, ddl := range []string{
		`CREATE TYPE mood AS ENUM ('low'); CREATE TYPE pair AS (a int, b int); CREATE TABLE t (id int PRIMARY KEY, m mood, p pair)`,
		`INSERT INTO t VALUES (1, 'low', '(1,2)')`,
		`ALTER TYPE mood RENAME VALUE 'low' TO 'down'; ALTER TYPE mood RENAME TO temper; ALTER TYPE pair DROP ATTRIBUTE b`,
		`ALTER TABLE t ALTER m TYPE text; DROP TYPE temper`,
		`DROP TYPE pair CASCADE`,
	} {
		w.sql(ddl)
	}
	require.Equal(t, "(1,down)", w.rows(w.fork(main), "t"))
}

func TestAnOldSnapshotCopiesNoTableThatHasChanged(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)`)
	old := connect(t, w.address)
	_, err := old.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	require.NoError(t, err)
	w.sql(`INSERT INTO t VALUES (2)`)
	fork := w.fork(main)
	w.reclaim()
	require.Zero(t, w.versions())
	_, err = old.Exec(t.Context(), `TRUNCATE t`)
	require.ErrorContains(t, err, "40001")
	_, err = old.Exec(t.Context(), `ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE t; COMMIT`)
	require.NoError(t, err)
	require.Equal(t, "(1) (2)", w.rows(fork, "t"))
}

func TestComputedColumnsKeepTheirValues(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "")
	kind, change := "STORED", `UPDATE t SET n = 5`
	if w.query(`SHOW server_version_num`)[0] >= "18" {
		kind, change = "VIRTUAL", change+`; ALTER TABLE t ALTER twice SET EXPRESSION AS (n * 3)`
	}
	w.sql(`CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) ` + kind + `); INSERT INTO t VALUES (1, 1)`)
	if kind == "VIRTUAL" { // which may fail when it is read, and not before
		w.sql(`INSERT INTO t VALUES (3, 2000000000); COMMIT; UPDATE t SET n = n WHERE id = 3; COMMIT; DELETE FROM t WHERE id = 3`)
	}
	a := w.fork(main)
	w.sql(change)
	w.put(a, "t", "2, 0, 0")
	require.Equal(t, "(1,1,2) (2,0,0)", w.rows(a, "t"))
	w.merge(a, main)
	require.Equal(t, []string{"1", "2"}, w.query(`SELECT id::text FROM t ORDER BY id`))
}
