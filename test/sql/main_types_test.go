package sql

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const typesSetup = `
	CREATE SCHEMA kinds;
	CREATE TYPE kinds.mood AS ENUM ('low', 'high');
	CREATE CAST (varchar AS kinds.mood) WITH INOUT AS ASSIGNMENT;
	CREATE DOMAIN small AS int CHECK (VALUE < 10);
	CREATE TYPE pair AS (n small, m kinds.mood);
	CREATE TYPE span AS RANGE (subtype = float8);
	CREATE COLLATION bytes (locale = 'C');
	CREATE TABLE names (first text, last text);
	CREATE TABLE t (id int PRIMARY KEY, m kinds.mood DEFAULT 'low' CHECK (m <> 'high' OR id > 1), ms kinds.mood[], s small);
	CREATE INDEX ON t (m);
	CREATE TABLE keyed (m kinds.mood PRIMARY KEY, word text COLLATE bytes UNIQUE, gone int);
	CREATE TABLE ledger (p pair, ss small[], r span, who names);
	CREATE INDEX ON ledger (((who).first));
	CREATE VIEW firsts AS SELECT (who).first, (p).m FROM ledger;
	CREATE TABLE apart (id int PRIMARY KEY);
	CREATE VIEW brief AS SELECT id FROM apart;
	CREATE TABLE briefs AS SELECT ROW(7)::brief AS b;
	CREATE VIEW cheerful AS SELECT id FROM t WHERE m > 'low';
	CREATE FUNCTION best() RETURNS text LANGUAGE plpgsql AS $$ DECLARE m kinds.mood := 'high'; BEGIN RETURN m::text; END $$;
	INSERT INTO t VALUES (1, 'low', '{low,high}', 1), (2, 'high', NULL, 2);
	INSERT INTO keyed VALUES ('low', 'a', 1), ('high', 'B', 2);
	INSERT INTO ledger VALUES ('(1,low)', '{1,2}', '[0.1,2)', '(Ada,Lovelace)'), ('(,)', NULL, NULL, NULL);
	INSERT INTO apart VALUES (1)`

// A fork and its plain twin run these after each of main's statements.
const typesUse = `
	SELECT 'low'::kinds.mood < 'high', enum_range(NULL::kinds.mood), pg_typeof('low'::kinds.mood)
	SELECT 'high'::kinds.mood, (1, 'low')::pair, '[1,2)'::span, 'a' < 'B' COLLATE bytes FROM apart
	SELECT 'later'::kinds.mood
	SELECT 9::small, pg_typeof(9::small), pg_typeof('{1}'::small[])
	SELECT 10::small
	SELECT pg_typeof(s), pg_typeof(s + 1), pg_typeof(m), pg_typeof(ms) FROM (TABLE t) sub WHERE id = 1
	SELECT COLLATION FOR (word), COLLATION FOR ('a' COLLATE bytes), COLLATION FOR ('a'::text) FROM keyed
	SELECT best()
	TABLE cheerful
	TABLE firsts
	INSERT INTO briefs VALUES ('(8)')
	SELECT *, to_json(b) FROM briefs
	INSERT INTO t (id, ms, s) SELECT max(id) + 1, '{high}', 9 FROM t RETURNING *
	INSERT INTO t VALUES (0, 'later')
	INSERT INTO t VALUES (0, 'high')
	INSERT INTO t (id, s) VALUES (0, 10)
	UPDATE t SET m = 'high'::varchar WHERE id = (SELECT max(id) FROM t)
	SELECT * FROM t ORDER BY m, id
	SELECT id FROM t WHERE m = 'low' AND 'high' = ANY (ms)
	UPDATE keyed SET gone = gone + 1 WHERE m = 'high'
	SELECT * FROM keyed ORDER BY word
	INSERT INTO ledger (p, ss) VALUES ((2, 'high'), '{3}')
	INSERT INTO ledger (ss) VALUES ('{10}')
	SELECT *, (p).m, (who).last FROM ledger
	INSERT INTO own VALUES ('high', ROW('low'))
	TABLE own
	SELECT enumlabel FROM pg_enum WHERE enumtypid = 'kinds.mood'::regtype ORDER BY enumsortorder
	SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'ledger'::regclass AND attnum > 0`

var typeChanges = map[string][]string{
	"renames": {
		`ALTER TYPE kinds.mood ADD VALUE 'later'`,
		`ALTER TYPE kinds.mood RENAME TO feeling; CREATE TYPE kinds.mood AS ENUM ('high', 'low')`,
		`ALTER DOMAIN small RENAME TO little; ALTER TYPE pair SET SCHEMA kinds; ALTER TABLE names RENAME TO people`,
		`ALTER SCHEMA kinds RENAME TO sorts`,
		`ALTER TYPE span RENAME TO stretch; ALTER COLLATION bytes RENAME TO raw`,
		`DROP SCHEMA sorts CASCADE`,
	},
	"changes": {
		`ALTER TABLE keyed DROP gone; DROP VIEW firsts`,
		`ALTER TYPE kinds.mood RENAME VALUE 'low' TO 'was'; ALTER TYPE kinds.mood RENAME VALUE 'high' TO 'low'`,
		`CREATE VIEW one AS SELECT 1 AS n; CREATE OR REPLACE VIEW brief AS SELECT id, n FROM apart, one; CREATE VIEW two AS SELECT 2`,
		`ALTER TYPE pair ADD ATTRIBUTE extra int, DROP ATTRIBUTE n`,
		`ALTER TABLE names ADD middle text; ALTER TABLE names RENAME last TO family`,
		`ALTER TABLE ledger DROP p, DROP ss, DROP who`,
		`ALTER TYPE pair ALTER ATTRIBUTE extra TYPE bigint; ALTER TABLE names ALTER first TYPE varchar; ALTER DOMAIN small ADD CHECK (VALUE < 5)`,
		`BEGIN ISOLATION LEVEL REPEATABLE READ; DROP TYPE pair; DROP TABLE names; DROP DOMAIN small CASCADE; COMMIT`,
		`DROP TYPE span CASCADE; DROP COLLATION bytes CASCADE`,
	},
	"replacement": {
		`DROP VIEW cheerful, firsts; ALTER TABLE t DROP CONSTRAINT t_check, ALTER m DROP DEFAULT, DROP ms; DROP TABLE keyed, ledger; DROP TYPE pair;
		ALTER TYPE kinds.mood RENAME TO old; CREATE TYPE kinds.mood AS ENUM ('high', 'low', 'later');
		ALTER TABLE t ALTER m TYPE kinds.mood USING m::text::kinds.mood; DROP TYPE kinds.old CASCADE`,
	},
}

func TestForksKeepTheTypesThatMainChanges(t *testing.T) {
	for name, changes := range typeChanges {
		t.Run(name, func(t *testing.T) {
			plain := connect(t, prepare(t, typesSetup))
			main, branch := connect(t, shared.Plan.DatabaseURL()), shared.Fork(t, "main")
			fork := connect(t, branch.DatabaseURL())
			use := func(fork *session) {
				for statement := range strings.Lines(strings.TrimSpace(typesUse)) {
					agree(t, plain, fork, statement)
				}
			}
			agree(t, plain, fork, `CREATE TYPE wrapper AS (m kinds.mood); CREATE TABLE own (m kinds.mood, w wrapper)`)
			use(fork)
			for _, change := range changes {
				main.must(change)
				use(fork)
				require.False(t, t.Failed(), change)
				connect(t, shared.Fork(t, "main").DatabaseURL()).must(`TABLE t`)
			}
			child := connect(t, shared.Fork(t, branch.Name).DatabaseURL())
			use(child)
			agree(t, plain, child, `ALTER TABLE t ADD next kinds.mood DEFAULT 'high'; CREATE TABLE fresh AS TABLE t`)
			agree(t, plain, child, `SELECT * FROM t JOIN fresh USING (next, m, id)`)
		})
	}
}

func TestMergesAcrossChangesOfTypes(t *testing.T) {
	const write = `INSERT INTO t VALUES (3, 'high', '{low}', 3); UPDATE keyed SET gone = 7 WHERE m = 'low'; INSERT INTO apart VALUES (2)`
	for n, c := range []struct {
		main, fork string
		conflicts  bool
	}{
		{main: `ALTER TYPE kinds.mood RENAME TO feeling; ALTER DOMAIN small RENAME TO little`, fork: write},
		{main: `ALTER DOMAIN small DROP CONSTRAINT small_check`, fork: write},
		{main: `ALTER TYPE kinds.mood RENAME VALUE 'low' TO 'was'`, fork: `INSERT INTO apart VALUES (2)`},
		{main: `ALTER TYPE kinds.mood RENAME VALUE 'low' TO 'was'; ALTER TYPE kinds.mood RENAME VALUE 'high' TO 'low'`, fork: write, conflicts: true},
		{main: `DROP TYPE kinds.mood CASCADE`, fork: write, conflicts: true},
		{main: `SELECT`, fork: write + `; ALTER TYPE kinds.mood RENAME TO feeling`},
		{main: `SELECT`, fork: `DROP TABLE keyed, ledger CASCADE; DROP TYPE pair; ALTER TYPE kinds.mood RENAME VALUE 'low' TO 'was'; INSERT INTO t VALUES (3, 'was')`, conflicts: true},
		{main: `SELECT`, fork: write + `; DROP VIEW cheerful, firsts; DROP TABLE keyed, ledger; DROP TYPE pair; DROP TYPE kinds.mood CASCADE`},
	} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			plain := connect(t, prepare(t, strings.Replace(typesSetup, "CREATE CAST", "-- ", 1)))
			main, branch := connect(t, shared.Plan.DatabaseURL()), shared.Fork(t, "main")
			connect(t, branch.DatabaseURL()).must(c.fork)
			main.must(c.main)
			conflicts := shared.Merge(t, branch.Name).Conflicts
			require.Equal(t, c.conflicts, len(conflicts) > 0, conflicts)
			if !c.conflicts {
				plain.must(c.fork)
			}
			plain.must(c.main)
			for query, answer := range answers(plain) {
				same(t, main, query, answer, main.outcome(query))
			}
		})
	}
}

func TestMainUpdatesAndDropsExtensionsThatForksUse(t *testing.T) {
	prepare(t, `CREATE EXTENSION citext; CREATE EXTENSION pg_trgm VERSION '1.3'; CREATE TABLE t (id int PRIMARY KEY, name citext); INSERT INTO t VALUES (1, 'Ada');
		CREATE TABLE words (word text); INSERT INTO words VALUES ('a'); CREATE VIEW alike AS SELECT * FROM words WHERE word % 'a'`)
	address := shared.Fork(t, "main").DatabaseURL()
	main, fork, scrapper := connect(t, shared.Plan.DatabaseURL()), connect(t, address), connect(t, address)
	fork.must(`INSERT INTO t VALUES (2, 'Bob'); TABLE alike`)
	main.must(`ALTER EXTENSION pg_trgm UPDATE`)
	require.Equal(t, []string{"a"}, fork.column(`TABLE alike`))
	fork.must(`CREATE TEMP TABLE kept AS SELECT 1`)
	scrapper.must(`CREATE TEMP TABLE scrap (name citext)`)
	main.must(`DROP VIEW alike; DROP EXTENSION pg_trgm; ALTER TABLE t ALTER name TYPE text; DROP EXTENSION citext`)
	require.Equal(t, []string{"a"}, fork.column(`TABLE words`))
	require.Equal(t, []string{"1"}, fork.column(`TABLE kept`))
	_, err := scrapper.Exec(t.Context(), `TABLE words`).ReadAll()
	require.ErrorContains(t, err, "57P01", "a session does not go on without its temporary table")
	require.Contains(t, fork.outcome(`SELECT id FROM t WHERE name = 'ada'`), "0A000")
	require.Equal(t, []string{"Ada"}, connect(t, shared.Fork(t, "main").DatabaseURL()).column(`SELECT name FROM t`))
}

func TestMainTakesAForeignPartition(t *testing.T) {
	prepare(t, `CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
		CREATE TABLE t (n int) PARTITION BY LIST (n); CREATE TABLE near PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)`)
	main := connect(t, shared.Plan.DatabaseURL())
	fork := func() *session { return connect(t, shared.Fork(t, "main").DatabaseURL()) }
	before := fork()
	main.must(`CREATE FOREIGN TABLE far PARTITION OF t FOR VALUES IN (9) SERVER files OPTIONS (filename '/dev/null'); INSERT INTO t VALUES (2)`)
	during := fork()
	require.Equal(t, []string{"1"}, before.column(`TABLE t`))
	main.must(`DROP FOREIGN TABLE far; INSERT INTO t VALUES (3)`)
	require.Equal(t, []string{"1"}, before.column(`TABLE t`))
	require.Contains(t, during.outcome(`TABLE t`), "0A000")
	require.Contains(t, during.outcome(`TABLE near`), "0A000")
	require.Equal(t, []string{"1", "2", "3"}, fork().column(`TABLE t ORDER BY 1`))
}

func TestForksReadOnWhileMainChangesTypes(t *testing.T) {
	plain := connect(t, prepare(t, typesSetup))
	main := connect(t, shared.Plan.DatabaseURL())
	var readers sync.WaitGroup
	stop := make(chan struct{})
	defer readers.Wait()
	defer close(stop)
	for _, change := range []string{
		`ALTER TYPE kinds.mood RENAME VALUE 'low' TO 'was'; ALTER TYPE kinds.mood RENAME VALUE 'high' TO 'low'; ALTER TYPE kinds.mood RENAME VALUE 'was' TO 'high'`,
		`ALTER TYPE kinds.mood RENAME TO old; CREATE TYPE kinds.mood AS ENUM ('low', 'high')`,
		`ALTER TYPE pair ADD ATTRIBUTE extra int`,
		`DROP TYPE kinds.old CASCADE`,
	} {
		want := map[string]string{}
		for _, query := range []string{`TABLE t`, `TABLE ledger`, `SELECT best()`, `SELECT 'low'::kinds.mood < 'high'`, `SELECT 'low'::kinds.mood < 'high' FROM apart WHERE id = 1`} {
			want[query] = plain.outcome(query)
		}
		readers.Go(keepReading(t, shared.Fork(t, "main"), want, stop))
		require.True(t, agree(t, plain, main, change))
	}
}

func TestMainWaitsForAStatementThatNamesAType(t *testing.T) {
	const value = `to_json(ROW(1, 2)::pair)::text`
	for _, statement := range []string{
		`SELECT @, ` + value,
		`SELECT @, ` + value + ` FROM notes`,
		`UPDATE notes SET note = @ || ` + value + ` RETURNING note`,
		`MERGE INTO notes USING (SELECT @ AS pause) s ON true WHEN MATCHED THEN UPDATE SET note = pause || ` + value + `; TABLE notes`,
		`DO $$ BEGIN PERFORM @; RAISE NOTICE '%', ` + value + `; END $$`,
		`SELECT late()`,
	} {
		plain := connect(t, prepare(t, `CREATE TYPE pair AS (a int, b int); CREATE TABLE notes AS SELECT '' AS note;
			CREATE FUNCTION late() RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN `+value+`; END $$`))
		main, fork := connect(t, shared.Plan.DatabaseURL()), connect(t, shared.Fork(t, "main").DatabaseURL())
		outcome := make(chan string, 1)
		go func() { outcome <- fork.outcome(strings.Replace(statement, "@", "pg_sleep(0.5)::text", 1)) }()
		for len(outcome) == 0 && len(main.column(`SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()`)) == 0 {
			time.Sleep(5 * time.Millisecond)
		}
		main.must(`ALTER TYPE pair DROP ATTRIBUTE a, ADD ATTRIBUTE z text`)
		require.Equal(t, plain.outcome(strings.Replace(statement, "@", "pg_sleep(0)::text", 1)), <-outcome, statement)
	}
}

func TestADeferredCheckThatMainsRenameStopsInvitesARetry(t *testing.T) {
	prepare(t, `CREATE TYPE unused AS ENUM ('a'); CREATE TABLE nodes (id int PRIMARY KEY, up int REFERENCES nodes DEFERRABLE INITIALLY DEFERRED)`)
	fork := connect(t, shared.Fork(t, "main").DatabaseURL())
	require.Equal(t, "BEGIN [T]", fork.outcome("BEGIN; INSERT INTO nodes VALUES (1, 2)"))
	require.Equal(t, "INSERT 0 1 [T]", fork.outcome("INSERT INTO nodes VALUES (2)"))
	change(t, shared.Branch(t, "main"), "ALTER TYPE unused RENAME TO still_unused")
	laterSnapshot(t).must("TABLE nodes")
	require.Equal(t, "error 40001 [I]", fork.outcome("COMMIT"))
	require.Empty(t, fork.column("SELECT id FROM nodes"))

	require.Equal(t, "BEGIN [T]", fork.outcome("BEGIN; INSERT INTO nodes VALUES (1, 2)"))
	change(t, shared.Branch(t, "main"), "ALTER TYPE still_unused RENAME TO unused")
	written := fork.outcome("INSERT INTO nodes VALUES (2)")
	require.Contains(t, []string{"INSERT 0 1 [T]", "error 40001 [E]"}, written, "a write after the rename")
	if ended := fork.outcome("COMMIT"); ended == "COMMIT [I]" {
		require.Len(t, fork.column("SELECT id FROM nodes"), 2)
	} else {
		require.Contains(t, []string{"ROLLBACK [I]", "error 40001 [I]"}, ended)
		require.Empty(t, fork.column("SELECT id FROM nodes"))
	}
}
