package follow

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

const someWrites = `
	UPDATE orders SET qty = qty + 1 WHERE id % 3 = 0;
	DELETE FROM orders WHERE id = (SELECT min(id) FROM orders);
	INSERT INTO orders (customer, qty) VALUES (3, 1), (3, 1);
	UPDATE customers SET mood = 'high' WHERE id = 2;
	UPDATE log SET at = at + 1 WHERE at < 3;
	DELETE FROM log WHERE ctid = (SELECT min(ctid) FROM log);
	UPDATE events SET day = 19 - day WHERE id % 5 = 0`

// Each step says whether a host can follow it without copying a table that it has.
var migration = []struct {
	sql   string
	cheap bool
}{
	{`ALTER TABLE orders ADD note text`, true},
	{`ALTER TABLE orders ADD tags text[] DEFAULT '{a,"b c"}', ADD made timestamptz DEFAULT now(); ALTER TABLE orders ALTER tags SET DEFAULT '{}'`, true},
	{`ALTER TABLE events ADD weight float8 DEFAULT 0.1`, true},
	{`ALTER TABLE log ADD source text`, true},
	{`ALTER TABLE customers RENAME email TO address; ALTER TABLE "Odd ""one".orders RENAME TO other`, true},
	{`CREATE INDEX ON orders (lower(note) DESC, qty, coalesce(tags[1], ',(')) WHERE qty > 1; CREATE INDEX ON orders USING gin (tags)`, true},
	{`DROP INDEX orders_customer_idx`, true},
	{`ALTER TYPE mood ADD VALUE 'middling' BEFORE 'high'`, true},
	{`UPDATE customers SET mood = 'middling' WHERE id < 5`, true},
	{`TRUNCATE events_late; TRUNCATE log; INSERT INTO log VALUES (1), (1), (2)`, true},
	{`CREATE TABLE later (LIKE events); INSERT INTO later VALUES (25, 1), (26, 2); ALTER TABLE events ATTACH PARTITION later FOR VALUES FROM (20) TO (30)`, true},
	{`VACUUM FULL orders`, true},
	{`ALTER TABLE events DETACH PARTITION later`, false},
	{`ALTER TABLE orders ADD luck float8 DEFAULT random()`, false},
	{`ALTER TABLE log ADD level int DEFAULT 3`, false},
	{`UPDATE orders SET note = id; ALTER TABLE orders DROP note`, true},
	{`ALTER TABLE customers DROP pair`, false},
	{`ALTER TABLE events ALTER what TYPE int USING length(what)`, false},
	{`ALTER TABLE later DROP CONSTRAINT later_pkey, ADD PRIMARY KEY (id); CREATE TABLE nothing (); INSERT INTO nothing DEFAULT VALUES`, false},
	{`DELETE FROM nothing; DROP TABLE later`, false},
}

func TestEveryForkKeepsItsSchema(t *testing.T) {
	t.Parallel()
	forkAtEachStep(t)
}

// TestMain has every table that has rows copied beside the pulls. This one runs alone, since it changes that.
func TestSmallTablesAreCopiedInTheTurn(t *testing.T) {
	pages := smallPages
	t.Cleanup(func() { smallPages = pages }) // once the follower has stopped
	smallPages = 128
	forkAtEachStep(t)
}

func forkAtEachStep(t *testing.T) {
	w := newWorld(t, awkwardSchema(t))
	w.check()
	for _, step := range migration {
		before := w.copies()
		w.sql(someWrites, step.sql, someWrites)
		w.compare(w.fork())
		if step.cheap {
			require.Equal(t, before, w.copies(), step.sql)
		}
	}
	w.prune(true)
	w.check()
	require.Contains(t, ask[string](w, w.onHost, `SELECT string_agg(indexdef, ' ') FROM pg_indexes WHERE schemaname = 'tine_main'`), "USING gin")

	w.forks = nil
	w.prune(true)
	w.prune(true)
	w.check()
	const sides = `SELECT string_agg(id::text, ' ' ORDER BY id) || (SELECT count(*) FROM tine.objects) FROM tine.tables`
	require.Equal(t, ask[string](w, w.onMain, sides), ask[string](w, w.onHost, sides))
}

func TestAHostCatchesUpOnAWholeMigration(t *testing.T) {
	t.Parallel()
	w := newWorld(t, awkwardSchema(t))
	w.check()
	w.unwatched(func() {
		for i, step := range migration {
			w.sql(someWrites, step.sql)
			if i%3 == 0 {
				w.fork()
				w.prune(false)
			}
		}
	})
	w.check()
}

func TestAColumnThatCameAndWentBetweenPulls(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)`)
	w.check()
	w.unwatched(func() {
		for _, value := range []string{"53", "169"} {
			w.sql(`ALTER TABLE t DROP IF EXISTS value; ALTER TABLE t ADD value int DEFAULT ` + value)
			w.fork()
		}
	})
	w.check()
}

// With no cut, main keeps no history of what a statement destroys.
func TestChangesWhileNothingIsForked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, awkwardSchema(t)+`; CREATE TABLE pairs (p pair); INSERT INTO pairs VALUES ((1, 'a')), ((2, 'b'))`)
	for _, statement := range []string{
		`TRUNCATE events_early, log`,
		`DROP TABLE events_late; CREATE TABLE events_late PARTITION OF events DEFAULT`,
		`ALTER TYPE mood RENAME VALUE 'low' TO 'down'; ALTER TYPE mood ADD VALUE 'low' BEFORE 'down'`,
		`ALTER TYPE pair ADD ATTRIBUTE c int; DELETE FROM pairs WHERE (p).a = 1`,
		`ALTER TYPE pair RENAME TO triple`,
		`ALTER TABLE customers DROP pair; DROP TABLE pairs`,
		`DROP TYPE triple; CREATE TYPE triple AS ENUM ('a'); ALTER TABLE customers ADD t triple DEFAULT 'a'`,
	} {
		w.check()
		w.forks = nil
		w.prune(true)
		w.sql(statement, someWrites)
	}
	w.check()
}

const furniture = `
	CREATE EXTENSION citext;
	CREATE EXTENSION pg_trgm;
	CREATE SCHEMA lib;
	CREATE COLLATION lib.plain (locale = 'C');
	CREATE TYPE lib.size AS ENUM ('s', 'm');
	CREATE TYPE lib.floats AS RANGE (subtype = float8);
	CREATE FUNCTION lib.even(n int, s lib.size DEFAULT 'm') RETURNS bool LANGUAGE sql IMMUTABLE SECURITY DEFINER RETURN n % 2 = 0;
	CREATE DOMAIN lib.evens AS int NOT NULL CHECK (lib.even(VALUE));
	CREATE FUNCTION lib.times(int, int) RETURNS int LANGUAGE plpgsql STRICT AS 'BEGIN RETURN $1 * $2; END';
	CREATE AGGREGATE lib.product(int) (sfunc = lib.times, stype = int, initcond = 1);
	CREATE AGGREGATE lib.tally(*) (sfunc = int8inc, stype = int8, initcond = 0);
	CREATE OPERATOR lib.** (function = lib.times, leftarg = int, rightarg = int);
	CREATE CAST (text AS lib.size) WITH INOUT AS IMPLICIT;
	CREATE TEXT SEARCH DICTIONARY lib.stems (template = snowball, language = english);
	CREATE TEXT SEARCH CONFIGURATION lib.words (copy = simple);
	ALTER TEXT SEARCH CONFIGURATION lib.words ALTER MAPPING FOR asciiword WITH lib.stems;
	CREATE TABLE part (id int PRIMARY KEY, name text COLLATE lib.plain);
	CREATE TABLE things (name citext PRIMARY KEY, p part, sizes lib.size[], span lib.floats, evens lib.evens[], note text);
	CREATE INDEX ON things USING gin (note gin_trgm_ops);
	CREATE FUNCTION lib.parts() RETURNS int8 LANGUAGE sql RETURN (SELECT count(*) FROM part);
	INSERT INTO things VALUES ('Box', (1, 'lid'), '{s,m}', '[1,2.5)', '{2,4}')`

func TestAHostHasTheUsersTypesAndOperators(t *testing.T) {
	t.Parallel()
	w := newWorld(t, furniture)
	const probe = `SELECT concat_ws(' ', (SELECT (lib.product(n), lib.tally(*)) FROM generate_series(1, 5) n), 2 OPERATOR(lib.**) 3,
		to_tsvector('lib.words', 'running'), lib.even(2, 's'::text), similarity('word', 'words'), enum_range(NULL::lib.size))`
	for _, statement := range []string{
		`UPDATE things SET name = 'BOX'`,
		`CREATE OR REPLACE FUNCTION lib.times(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2'; ALTER TYPE lib.size ADD VALUE 'xs' BEFORE 's'`,
		`ALTER TEXT SEARCH CONFIGURATION lib.words ALTER MAPPING FOR asciiword WITH simple`,
		`DROP OPERATOR lib.** (int, int); CREATE OPERATOR lib.** (function = int4mi, leftarg = int, rightarg = int)`,
		`ALTER DOMAIN lib.evens ADD CHECK (VALUE > 2) NOT VALID; UPDATE things SET note = 'still holds a 2'`,
	} {
		w.sql(statement)
		w.check()
		require.Equal(t, ask[string](w, dial(t, w.mainURL), probe), ask[string](w, dial(t, w.hostURL), probe), statement)
	}
	require.False(t, ask[bool](w, w.onHost, `SELECT prosecdef FROM pg_proc WHERE proname = 'even'`), "it would run as a superuser")
}

func TestAHostThatCannotFollowKeepsItsCuts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, awkwardSchema(t))
	w.check()
	w.sql(`CREATE OPERATOR CLASS backwards FOR TYPE int USING btree AS OPERATOR 1 >, FUNCTION 1 btint4cmp(int, int)`, someWrites)
	fork := w.fork()
	require.Eventually(t, func() bool {
		status, err := w.Status(t.Context())
		return err == nil && status.Problem != ""
	}, patience, 10*time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	err := w.Reach(ctx, fork.Cut.Rows)
	require.ErrorIs(t, err, branch.ErrBusy)
	require.ErrorContains(t, err, "operator class public.backwards")
	w.compare(w.forks[0])
	require.NoError(t, w.raiseFloor(t.Context(), w.onHost))
	w.sql(`UPDATE tine.followers SET heard = now() - interval '61 minutes'`)
	require.NoError(t, w.raiseFloor(t.Context(), w.onHost))
	require.True(t, ask[bool](w, w.onMain, `SELECT heard < now() - interval '1 hour' FROM tine.followers`), "main need not wait for it for ever")

	w.sql(`DROP OPERATOR FAMILY backwards USING btree`)
	w.check()
	status, err := w.Status(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.Problem)
}

func TestAHostRefusesOnlyTheTableThatItCannotRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE job (id int PRIMARY KEY, target regclass, pad text);
		INSERT INTO job SELECT n, 'pg_class', repeat('x', 500) FROM generate_series(1, 5000) n`)
	w.check()
	w.sql(`INSERT INTO item VALUES (1); UPDATE job SET target = 'item' WHERE id = 1`)
	fork := w.fork()
	require.Equal(t, []string{"1"}, w.session(w.host, fork).must(`TABLE item`))
	_, err := w.onHost.Exec(t.Context(), `TABLE tine_rows.l2`)
	require.ErrorContains(t, err, `cannot use table public.job: its row host could not copy it (relation "public.item" does not exist)`)

	w.sql(`INSERT INTO item VALUES (2); DELETE FROM job WHERE id < 3`)
	w.forks = nil
	w.reach(w.fork().Cut.Rows)
	w.prune(true)
	require.Zero(t, ask[int](w, w.onMain, `SELECT count(*) FROM tine_rows.h2 WHERE c2 = 'public.item'::regclass`))
	w.sql(`COMMENT ON TABLE job IS 'mended'`)
	w.reach(w.fork().Cut.Rows)
	w.check()
}

func TestAHostHasWhatCallsAFunctionThatReadsATable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE code (id int PRIMARY KEY); INSERT INTO code VALUES (1);
		CREATE FUNCTION known(n int) RETURNS bool STABLE RETURN n IN (TABLE code);
		CREATE FUNCTION add_known(total int, n int) RETURNS int STRICT RETURN total + known(n)::int;
		CREATE DOMAIN known_code AS int CHECK (known(VALUE));
		CREATE AGGREGATE count_known(int) (sfunc = add_known, stype = int, initcond = 0)`)
	w.check()
	_, err := w.onHost.Exec(t.Context(), `SELECT public.count_known(1)`)
	require.ErrorContains(t, err, "0A000")
}

func TestNoForkWaitsForALargeIndex(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY, n int, pad text); CREATE INDEX old ON big (pad);
		INSERT INTO big SELECT n, n, repeat('x', 1000) FROM generate_series(1, 2000) n`)
	w.check()
	const indexes = `SELECT count(*) FROM pg_index WHERE indrelid = 'tine_main.t1'::regclass AND indisvalid`
	require.Equal(t, 2, ask[int](w, w.onHost, indexes))

	reader := dial(t, w.hostURL) // a concurrent build waits for its snapshot
	_, err := reader.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	require.NoError(t, err)
	w.sql(`CREATE INDEX ON big ((1000 / n))`)
	w.check()
	require.Equal(t, 2, ask[int](w, w.onHost, indexes))
	interrupted, builder := make(chan error), dial(t, w.hostURL)
	go func() { interrupted <- w.buildIndexes(t.Context(), builder) }()
	require.Eventually(t, func() bool {
		return ask[bool](w, w.onHost, `SELECT count(*) > 0 FROM pg_stat_progress_create_index WHERE datname = current_database() AND phase ~ 'old snapshots'`)
	}, patience, 10*time.Millisecond)
	w.sql(`UPDATE big SET n = 1 WHERE id < 10`)
	w.check()
	w.sql(`ALTER TABLE big ADD more int`)
	w.check()
	<-interrupted

	require.NoError(t, reader.Close(t.Context()))
	require.Eventually(t, func() bool {
		return w.buildIndexes(t.Context(), dial(t, w.hostURL)) == nil && ask[int](w, w.onHost, indexes) == 3
	}, patience, time.Second)
}

func TestAHostHasMainsDefaults(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE SCHEMA "a, b"; CREATE TABLE "a, b".t (at timestamptz); INSERT INTO "a, b".t VALUES ('2020-02-01 12:00Z');
		DO $$ BEGIN EXECUTE format($sql$ALTER DATABASE %1$I SET search_path = "a, b", public; ALTER DATABASE %1$I SET TimeZone = 'Asia/Tokyo';
			ALTER DATABASE %1$I SET DateStyle = SQL, DMY; ALTER DATABASE %1$I SET app.tenant = 'it''s'$sql$, current_database()); END $$`)
	require.Equal(t, []string{"01/02/2020 21:00:00 JST it's"}, w.session(w.host, w.fork()).must(`SELECT at, current_setting('app.tenant') FROM t`))
}

func TestQuietTablesAnnounceTheirWrites(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `DO $$ BEGIN FOR n IN 1 .. 20 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', n); END LOOP; END $$`)
	w.check()
	const announcing = `SELECT count(*) FROM pg_trigger WHERE tgname = 'announce'`
	require.Equal(t, 4, ask[int](w, w.onMain, announcing))
	w.sql(`INSERT INTO t1 VALUES (1); INSERT INTO t20 VALUES (1), (2)`, `SET session_replication_role = replica; INSERT INTO t19 VALUES (1)`)
	w.check()
	w.sql(`TRUNCATE t20; DROP TABLE t19`)
	w.check()
	w.prune(true)

	w.Close()
	require.NoError(t, Dismiss(t.Context(), w.main, 1))
	require.Zero(t, ask[int](w, w.onMain, announcing))
}
