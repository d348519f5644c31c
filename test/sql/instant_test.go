package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

func snapshotOf(t *testing.T, parent string) *session {
	return connect(t, shared.Snapshot(t, parent).DatabaseURL())
}

func insertInto(t *testing.T, b client.Branch, table string) string {
	return connect(t, b.DatabaseURL()).column(`INSERT INTO ` + table + ` DEFAULT VALUES RETURNING id`)[0]
}

func TestForksOutliveWhatMainDoesToASequence(t *testing.T) {
	for name, ddl := range map[string]string{
		"truncate": `TRUNCATE tickets RESTART IDENTITY`,
		"restart":  `DELETE FROM tickets; ALTER SEQUENCE tickets_id_seq RESTART`,
		"setval":   `DELETE FROM tickets; SELECT setval('tickets_id_seq', 1, false)`,
		"reverse":  `DELETE FROM tickets; ALTER SEQUENCE tickets_id_seq INCREMENT -1 RESTART 1`,
		"recreate": `DROP TABLE tickets; CREATE TABLE tickets (id serial PRIMARY KEY)`,
	} {
		t.Run(name, func(t *testing.T) {
			prepare(t, `CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets SELECT FROM generate_series(1, 3)`)
			idle, busy := shared.Fork(t, "main"), shared.Fork(t, "main")
			drawn := requireNext(t, 4, insertInto(t, busy, "tickets"))
			main := connect(t, shared.Plan.DatabaseURL())
			main.must(ddl)
			require.Equal(t, "1", insertInto(t, shared.Fork(t, "main"), "tickets"), "a new fork follows main")

			child := shared.Fork(t, busy.Name)
			requireNext(t, 4, insertInto(t, idle, "tickets"))
			requireNext(t, drawn+1, insertInto(t, child, "tickets"))
			drawn = requireNext(t, drawn+1, insertInto(t, busy, "tickets"))
			requireNext(t, drawn+1, insertInto(t, busy, "tickets"))
		})
	}
}

func TestForksStillShareASequenceThatMainHasWidened(t *testing.T) {
	prepare(t, `CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets DEFAULT VALUES`)
	a, b := shared.Fork(t, "main"), shared.Fork(t, "main")
	connect(t, shared.Plan.DatabaseURL()).must(`ALTER SEQUENCE tickets_id_seq AS bigint`)
	require.NotEqual(t, insertInto(t, a, "tickets"), insertInto(t, b, "tickets"))
	lands(t, a)
	lands(t, b)
}

func TestASnapshotKeepsItsSequences(t *testing.T) {
	prepare(t, `CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets DEFAULT VALUES; CREATE SEQUENCE unused; SELECT setval('unused', 70, false)`)
	fork := shared.Fork(t, "main")
	ofMain := shared.Snapshot(t, "main")
	change(t, fork, `CREATE SEQUENCE own START 5; SELECT nextval('own')`)
	drawn := insertInto(t, fork, "tickets")
	ofFork := snapshotOf(t, fork.Name)
	change(t, fork, `SELECT nextval('own'), nextval('tickets_id_seq'), nextval('unused')`)
	connect(t, shared.Plan.DatabaseURL()).must(`INSERT INTO tickets DEFAULT VALUES; DROP SEQUENCE unused`)

	const state = `SELECT concat_ws(' ', t.last_value, t.is_called, u.last_value, u.is_called) FROM tickets_id_seq t, unused u`
	require.Equal(t, []string{"1 t 70 f"}, connect(t, ofMain.DatabaseURL()).column(state))
	require.Equal(t, []string{"1 t 70 f"}, snapshotOf(t, ofMain.Name).column(state))
	require.Equal(t, []string{drawn + " t 70 f"}, ofFork.column(state))
	require.Equal(t, []string{"5"}, ofFork.column(`SELECT last_value FROM own`))
}

func TestAForkDoesNotWaitForALockedSequence(t *testing.T) {
	prepare(t, `CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets SELECT FROM generate_series(1, 3); CREATE SEQUENCE other`)
	main := connect(t, shared.Plan.DatabaseURL())
	main.must(`BEGIN; ALTER SEQUENCE tickets_id_seq RESTART; ALTER SEQUENCE tickets_id_seq RENAME TO numbers`)
	fork, snapshot := shared.Fork(t, "main"), shared.Snapshot(t, "main")
	main.must(`COMMIT`)
	s := connect(t, snapshot.DatabaseURL())
	require.Contains(t, s.outcome(`SELECT last_value FROM tickets_id_seq`), "0A000")
	require.Equal(t, []string{"1"}, s.column(`SELECT last_value FROM other`))
	requireNext(t, 4, insertInto(t, fork, "tickets"))
}

func TestForksListOnlyTheLabelsOfTheirInstant(t *testing.T) {
	prepare(t, `CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE boxes (id int PRIMARY KEY, size size); INSERT INTO boxes VALUES (1, 'small');
		CREATE VIEW sizes AS SELECT unnest(enum_range(NULL::size)) AS size`)
	const labels = `SELECT concat_ws(' ', enum_range(size), enum_range(size, NULL), enum_range(NULL, size), enum_first(size), enum_last(size), (SELECT count(*) FROM sizes)) FROM boxes`
	before := snapshotOf(t, "main")
	want := []string{"{small,large} {small,large} {small} small large 2"}
	require.Equal(t, want, before.column(labels))
	main := connect(t, shared.Plan.DatabaseURL())
	main.must(`ALTER TYPE size ADD VALUE 'tiny' BEFORE 'small'; ALTER TYPE size ADD VALUE 'medium' AFTER 'small'; ALTER TYPE size ADD VALUE 'huge'`)
	require.Equal(t, main.column(labels), snapshotOf(t, "main").column(labels))
	require.Equal(t, want, before.column(labels))
}

func TestForksReadMainsMaterializedViewsAsOfTheirInstant(t *testing.T) {
	prepare(t, `CREATE TABLE sales (id serial PRIMARY KEY, region int); INSERT INTO sales (region) VALUES (1), (1), (2);
		CREATE MATERIALIZED VIEW totals AS SELECT region, count(*) FROM sales GROUP BY 1; CREATE UNIQUE INDEX ON totals (region);
		CREATE MATERIALIZED VIEW "Regions" AS SELECT region FROM sales; CREATE VIEW top AS SELECT max(count) FROM totals`)
	main := connect(t, shared.Plan.DatabaseURL())
	look := func(s *session) (said []string) {
		for _, query := range []string{`TABLE totals ORDER BY 1`, `SELECT count FROM totals WHERE region = 1`, `TABLE "Regions" ORDER BY 1`, `TABLE top`} {
			said = append(said, s.outcome(query))
		}
		return said
	}
	wanted := map[*session][]string{}
	for _, step := range []string{
		`SELECT`,
		`REFRESH MATERIALIZED VIEW totals`,
		`REFRESH MATERIALIZED VIEW CONCURRENTLY public.totals; REFRESH MATERIALIZED VIEW "Regions"`,
		`BEGIN; REFRESH MATERIALIZED VIEW totals; ROLLBACK`,
		`REFRESH MATERIALIZED VIEW totals WITH NO DATA`,
		`DO $$ BEGIN EXECUTE 'REFRESH MATERIALIZED VIEW tot' || 'als'; END $$`,
		`REFRESH MATERIALIZED VIEW U&"tot\0061ls"`,
		`ALTER MATERIALIZED VIEW "Regions" RENAME region TO area; REFRESH MATERIALIZED VIEW "Regions"`,
		`DROP MATERIALIZED VIEW "Regions"`,
		`ALTER TABLE sales DROP region CASCADE, ADD region int`,
	} {
		main.must(`INSERT INTO sales (region) VALUES (1), (3)`)
		main.must(step)
		wanted[connect(t, shared.Fork(t, "main").DatabaseURL())] = look(main)
		for fork, want := range wanted {
			require.Equal(t, want, look(fork), step)
		}
	}
}

func TestAMergeRefreshesAMaterializedViewUnderEarlierForks(t *testing.T) {
	prepare(t, `CREATE TABLE sales (id int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM sales`)
	earlier, source := snapshotOf(t, "main"), shared.Fork(t, "main")
	change(t, source, `INSERT INTO sales VALUES (1); CREATE UNIQUE INDEX ON total (count); REFRESH MATERIALIZED VIEW total`)
	lands(t, source)
	later, dropper := snapshotOf(t, "main"), shared.Fork(t, "main")
	change(t, dropper, `DROP MATERIALIZED VIEW total`)
	lands(t, dropper)
	require.Equal(t, []string{"0"}, earlier.column(`TABLE total`))
	require.Equal(t, []string{"1"}, later.column(`TABLE total`))
}

func TestWritesAreHeldToTheTypesOfTheForksInstant(t *testing.T) {
	prepare(t, `CREATE TYPE size AS ENUM ('small'); CREATE FUNCTION most() RETURNS int LANGUAGE sql IMMUTABLE RETURN 100; ALTER FUNCTION most OWNER TO postgres;
		CREATE DOMAIN amount AS numeric(5, 1) NOT NULL CONSTRAINT positive CHECK (VALUE > 0) CONSTRAINT bounded CHECK (VALUE < most());
		CREATE DOMAIN weight AS amount DEFAULT 1;
		CREATE TABLE boxes (id int PRIMARY KEY, size size, holds size[], weight weight); INSERT INTO boxes VALUES (1)`)
	try := func(s *session) (said []string) {
		for _, statement := range []string{
			`INSERT INTO boxes VALUES (2, 'huge')`, `INSERT INTO boxes (id, holds) VALUES (2, '{small,NULL,huge}')`, `UPDATE boxes SET size = 'huge'`,
			`UPDATE boxes SET weight = -1`, `UPDATE boxes SET weight = NULL`, `UPDATE boxes SET weight = 500`, `UPDATE boxes SET weight = 7 WHERE id = 1`,
			`INSERT INTO boxes (id, size, holds) VALUES (2, 'small', '{small,NULL}') RETURNING *`,
		} {
			s.must(`BEGIN`)
			said = append(said, s.outcome(statement))
			s.must(`ROLLBACK`)
		}
		return said
	}
	main, before := connect(t, shared.Plan.DatabaseURL()), shared.Fork(t, "main")
	want := try(main)
	main.must(`ALTER TYPE size ADD VALUE 'huge'; CREATE OR REPLACE FUNCTION most() RETURNS int LANGUAGE sql IMMUTABLE RETURN 1000;
		ALTER DOMAIN amount DROP CONSTRAINT positive; ALTER DOMAIN amount DROP NOT NULL; ALTER DOMAIN weight ADD CHECK (VALUE <> 7); ALTER DOMAIN weight SET DEFAULT 2`)
	require.Equal(t, want, try(connect(t, before.DatabaseURL())))
	require.Equal(t, try(main), try(connect(t, shared.Fork(t, "main").DatabaseURL())))
}

func TestForksRefuseWhatTheyShareOnceMainHasChangedIt(t *testing.T) {
	const step = `CREATE OR REPLACE FUNCTION step(int, int) RETURNS int LANGUAGE sql IMMUTABLE RETURN `
	prepare(t, step+`$1 + $2; CREATE OPERATOR <#> (function = step, leftarg = int, rightarg = int); CREATE AGGREGATE total(int) (sfunc = step, stype = int);
		CREATE DOMAIN small AS int CHECK (VALUE < 9); CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2), (3);
		CREATE VIEW v AS SELECT id <#> 1 AS next FROM t`)
	queries := []string{`SELECT id <#> 3 FROM t ORDER BY 1`, `SELECT total(id) FROM t`, `TABLE v ORDER BY 1`}
	main, before := connect(t, shared.Plan.DatabaseURL()), snapshotOf(t, "main")
	main.must(`COMMENT ON FUNCTION step IS 'adds'; ALTER DOMAIN small SET DEFAULT 1`)
	for _, query := range queries {
		require.Equal(t, main.outcome(query), before.outcome(query), query)
	}
	const copied = `SELECT 5::small, pg_typeof(5::small)`
	was := main.outcome(copied)
	require.Equal(t, was, before.outcome(copied))
	main.must(step + `$1 * $2; ALTER DOMAIN small DROP CONSTRAINT small_check`)
	after := snapshotOf(t, "main")
	for range shared.Plan.Hosts { // until it has followed main, a row host rightly gives the old answers
		snapshotOf(t, "main")
	}
	for _, query := range queries {
		require.Contains(t, before.outcome(query), "0A000", query)
		require.Equal(t, main.outcome(query), after.outcome(query), query)
	}
	require.Equal(t, was, before.outcome(copied), "a domain has a copy")
	require.Equal(t, was, after.outcome(copied))
	require.Equal(t, []string{"9"}, after.column(`SELECT 9::small`))
	require.Contains(t, before.outcome(`SELECT 9::small`), "23514")
	require.Equal(t, []string{"5"}, before.column(`SELECT step(2, 3)`), "a call by name has a copy")
}

func TestATransactionDrawsFromASequenceThatItMadeAfterItsSnapshot(t *testing.T) {
	prepare(t, ``)
	s := connect(t, shared.Fork(t, "main").DatabaseURL())
	s.must(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	s.must(`CREATE TABLE t (id serial PRIMARY KEY)`)
	require.Equal(t, []string{"1"}, s.column(`INSERT INTO t DEFAULT VALUES RETURNING id`))
	require.Equal(t, []string{"1 1"}, s.column(`SELECT last_value || ' ' || currval('t_id_seq') FROM t_id_seq`))
}
