package sql

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// laterSnapshot also lets every row host follow main. Until it has, a host rightly gives the old answers.
func laterSnapshot(t *testing.T) *session {
	for range shared.Plan.Hosts {
		snapshotOf(t, "main")
	}
	return snapshotOf(t, "main")
}

func TestForksRefuseOnlyTheStatementsThatAChangeOfMainsReaches(t *testing.T) {
	const setup = `CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (2, 'the cats');
		CREATE TEXT SEARCH DICTIONARY words (template = simple); CREATE TEXT SEARCH CONFIGURATION prose (copy = simple);
		ALTER TEXT SEARCH CONFIGURATION prose ALTER MAPPING FOR asciiword WITH words;
		CREATE VIEW terms AS SELECT to_tsvector('prose', body) FROM t;
		CREATE FUNCTION upto(int, int) RETURNS SETOF int LANGUAGE sql IMMUTABLE AS 'SELECT generate_series($1, $2)';
		CREATE OPERATOR <#> (function = upto, leftarg = int, rightarg = int);
		CREATE TYPE size AS ENUM ('small'); CREATE FUNCTION weigh(size) RETURNS int LANGUAGE sql IMMUTABLE RETURN 1 * num_nonnulls($1);
		CREATE FUNCTION price(size) RETURNS int LANGUAGE sql IMMUTABLE RETURN 5 * num_nonnulls($1); CREATE CAST (size AS int) WITH FUNCTION weigh AS IMPLICIT;
		CREATE EXTENSION earthdistance CASCADE`
	searches := []string{
		`SELECT to_tsvector('prose', body) FROM t`, `TABLE terms`, `SELECT * FROM plainto_tsquery('prose', 'the cats')`,
		`UPDATE t SET body = q::text FROM plainto_tsquery('prose', 'the cats') q RETURNING body`,
	}
	casts := []string{`SELECT id + 'small'::size FROM t`, `VALUES (abs('small'::size))`, `UPDATE t SET id = 'small'::size RETURNING id`}
	for name, c := range map[string]struct {
		change  string
		reached []string
	}{
		"configuration": {`ALTER TEXT SEARCH CONFIGURATION prose ALTER MAPPING FOR asciiword WITH english_stem`, searches},
		"dictionary":    {`ALTER TEXT SEARCH DICTIONARY words (stopwords = english)`, append(searches, `SELECT ts_lexize('words', 'the')`)},
		"cast function": {`CREATE OR REPLACE FUNCTION weigh(size) RETURNS int LANGUAGE sql IMMUTABLE RETURN 7 * num_nonnulls($1)`, casts},
		"cast":          {`DROP CAST (size AS int); CREATE CAST (size AS int) WITH FUNCTION price AS IMPLICIT`, casts},
		"set": {`CREATE OR REPLACE FUNCTION upto(int, int) RETURNS SETOF int LANGUAGE sql IMMUTABLE AS 'SELECT $1'`,
			[]string{`SELECT id <#> 3 FROM t`, `INSERT INTO t VALUES (5 <#> 6) RETURNING id`}},
		"extension": {`CREATE OR REPLACE FUNCTION earth() RETURNS float8 LANGUAGE sql IMMUTABLE RETURN 1`, []string{`SELECT earth()`, `SELECT gc_to_sec(10)`}},
	} {
		t.Run(name, func(t *testing.T) {
			prepare(t, setup)
			try := func(s *session, statement string) string {
				s.must(`BEGIN`)
				defer s.must(`ROLLBACK`)
				return s.outcome(statement)
			}
			main, before := connect(t, shared.Plan.DatabaseURL()), connect(t, shared.Fork(t, "main").DatabaseURL())
			for _, statement := range c.reached {
				require.NotContains(t, try(main, statement), "error", statement)
				require.Equal(t, try(main, statement), try(before, statement), statement)
			}
			main.must(c.change)
			laterSnapshot(t)
			after := connect(t, shared.Fork(t, "main").DatabaseURL())
			for _, statement := range c.reached {
				require.Contains(t, try(before, statement), "0A000", statement)
				require.Equal(t, try(main, statement), try(after, statement), statement)
			}
			const untouched = `SELECT to_tsvector('english', body), id + 1, cube_dim(cube(1, 2)) FROM t`
			require.Equal(t, main.outcome(untouched), before.outcome(untouched))
		})
	}
}

func TestAnOlderSnapshotDoesNotMissARedefinition(t *testing.T) {
	const step = `CREATE OR REPLACE FUNCTION step(int, int) RETURNS int LANGUAGE sql IMMUTABLE RETURN `
	prepare(t, step+`$1 + $2; CREATE OPERATOR <#> (function = step, leftarg = int, rightarg = int)`)
	fork := connect(t, shared.Fork(t, "main").DatabaseURL())
	fork.must(`BEGIN ISOLATION LEVEL REPEATABLE READ`)
	require.Equal(t, []string{"5"}, fork.column(`SELECT 2 <#> 3`))
	connect(t, shared.Plan.DatabaseURL()).must(step + `$1 * $2`)
	laterSnapshot(t)
	require.Contains(t, fork.outcome(`SELECT 2 <#> 3`), "40001")
}

func TestForksKeepTheDefaultSettingsOfTheirInstant(t *testing.T) {
	prepare(t, `CREATE SCHEMA other; CREATE TABLE t (id int); CREATE TABLE other.t (id int); INSERT INTO other.t VALUES (1)`)
	main := connect(t, shared.Plan.DatabaseURL())
	alter := "ALTER DATABASE " + main.column(`SELECT quote_ident(current_database())`)[0]
	t.Cleanup(func() {
		main.must(alter + ` RESET TimeZone;` + alter + ` RESET search_path;` + alter + ` RESET DateStyle`)
	})
	const query = `SELECT timestamptz '2020-01-02 00:00+00', (SELECT count(*) FROM t), current_setting('search_path')`
	wanted := map[string]string{}
	for _, change := range []string{`RESET TimeZone`, `SET TimeZone = 'Asia/Tokyo'`, `SET search_path = other, public`, `SET DateStyle = German`, `RESET TimeZone`} {
		main.must(alter + " " + change)
		wanted[shared.Fork(t, shared.Fork(t, "main").Name).DatabaseURL()] = connect(t, shared.Plan.DatabaseURL()).outcome(query)
		for url, want := range wanted {
			fork := connect(t, url)
			require.Equal(t, want, fork.outcome(query), change)
			fork.must(`SET TimeZone = 'America/Lima'; RESET ALL`)
			require.Equal(t, want, fork.outcome(query), change)
			fork.close()
		}
	}
}

func TestForksKeepEverySettingOfTheirInstant(t *testing.T) {
	prepare(t, `CREATE EXTENSION IF NOT EXISTS pg_trgm; CREATE TABLE t (id int);
		CREATE FUNCTION tenant() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('shop.tenant', true) $$;
		CREATE VIEW mine AS SELECT current_setting('shop.tenant', true) IS NULL AS nobody`)
	main := connect(t, shared.Plan.DatabaseURL())
	alter := "ALTER DATABASE " + main.column(`SELECT quote_ident(current_database())`)[0]
	t.Cleanup(func() {
		for _, name := range []string{"shop.tenant", "pg_trgm.similarity_threshold", "work_mem", "lock_timeout"} {
			main.must(alter + " RESET " + name)
		}
	})
	try := func(url string) (said []string) {
		s := connect(t, url)
		defer s.close()
		const query = `SELECT current_setting('shop.tenant', true) IS NULL, tenant(), current_setting(lower('SHOP.tenant'), true), nobody,
			show_limit(), current_setting('work_mem'), current_setting('lock_timeout') FROM mine`
		for _, statement := range []string{
			query, `SHOW shop.tenant`, `SELECT current_setting('shop.tenant')`, `SET shop.tenant = 'b'`, query,
			`BEGIN`, `SET work_mem = '2MB'`, `RESET work_mem`, query, `RESET ALL`, `SELECT nullif(tenant(), ''), current_setting('lock_timeout')`, `COMMIT`,
			`SELECT nullif(tenant(), ''), show_limit()`,
		} {
			said = append(said, statement+s.outcome(statement))
		}
		return said
	}
	wanted := map[string][]string{}
	for _, change := range []string{`RESET work_mem`, `SET shop.tenant = 'a'`, `SET pg_trgm.similarity_threshold = 0.9`, `SET work_mem = '9MB'`, `SET lock_timeout = '1h'`} {
		main.must(alter + " " + change)
		wanted[shared.Fork(t, "main").DatabaseURL()] = try(shared.Plan.DatabaseURL())
	}
	// Open transactions take the older backends, so the rest run on new ones, which have all of that from the database.
	for url := range wanted {
		for range 3 {
			connect(t, url).must(`BEGIN; INSERT INTO t VALUES (1)`)
		}
	}
	for url, want := range wanted {
		require.Equal(t, want, try(url))
	}
}

func TestALaterLabelIsNoValueInAnEarlierFork(t *testing.T) {
	prepare(t, `CREATE TYPE size AS ENUM ('small'); CREATE TABLE boxes (id int PRIMARY KEY, size size, note text); INSERT INTO boxes VALUES (1, 'small', 'huge')`)
	try := func(s *session) (said []string) {
		for _, statement := range []string{
			`SELECT id FROM boxes WHERE size = 'huge'`, `SELECT id FROM boxes WHERE size = 'small'`, `SELECT id FROM boxes WHERE size IN ('small', 'huge')`,
			`SELECT id FROM boxes WHERE size = ANY ('{small,huge}')`, `SELECT id FROM boxes WHERE size = ANY ('{small,NULL}')`, `SELECT 'huge'::size`,
			`SELECT note::size FROM boxes`, `SELECT size::text::size, NULL::size FROM boxes`, `DELETE FROM boxes WHERE size > 'huge'`,
			`SELECT CASE size WHEN 'huge' THEN 1 END FROM boxes`,
		} {
			said = append(said, statement+s.outcome(statement))
		}
		_, err := s.ExecParams(t.Context(), `SELECT id FROM boxes WHERE size = $1`, [][]byte{[]byte("huge")}, nil, nil, nil).Close()
		require.ErrorContains(t, err, "22P02")
		return said
	}
	main, before := connect(t, shared.Plan.DatabaseURL()), connect(t, shared.Fork(t, "main").DatabaseURL())
	want := try(main)
	main.must(`ALTER TYPE size ADD VALUE 'huge'`)
	require.Empty(t, laterSnapshot(t).column(`SELECT id FROM boxes WHERE size = 'huge'`))
	require.Equal(t, want, try(before))
}

func TestANewForkUsesATypeThatMainHasMadeAgain(t *testing.T) {
	prepare(t, ``)
	main := connect(t, shared.Plan.DatabaseURL())
	for _, base := range []string{"int", "text", "numeric(3, 1)"} {
		main.must(`DROP DOMAIN IF EXISTS amount; CREATE DOMAIN amount AS ` + base)
		fork := snapshotOf(t, "main")
		fork.extended, main.extended = true, true
		require.Equal(t, main.outcome(`SELECT 5::amount`), fork.outcome(`SELECT 5::amount`))
	}
}

func TestSetvalOnMainIsNoticedAmongManySequences(t *testing.T) {
	prepare(t, `CREATE TABLE tickets (id serial PRIMARY KEY);
		DO $$ BEGIN FOR n IN 1 .. 130 LOOP EXECUTE format('CREATE SEQUENCE other%s', n); END LOOP; END $$`)
	fork := shared.Fork(t, "main")
	drawn := requireNext(t, 1, insertInto(t, fork, "tickets"))
	change(t, fork, `SELECT nextval(('other' || n)::regclass) FROM generate_series(1, 130) n`)
	connect(t, shared.Plan.DatabaseURL()).must(`SELECT setval('tickets_id_seq', 1, false)`)
	requireNext(t, drawn+1, insertInto(t, fork, "tickets"))
}

func TestAVirtualColumnThatFailsOnMainFailsFromTheHistory(t *testing.T) {
	prepare(t, ``)
	main := connect(t, shared.Plan.DatabaseURL())
	if main.column(`SHOW server_version_num`)[0] < "180000" {
		t.Skip("virtual columns are new in PostgreSQL 18")
	} else if len(shared.Plan.Hosts) > 0 {
		t.Skip("a row host cannot follow a row that cannot be read")
	}
	main.must(`CREATE TABLE t (id int PRIMARY KEY, n int, share int GENERATED ALWAYS AS (100 / n) VIRTUAL); INSERT INTO t VALUES (1, 5), (2, NULL), (3, 1)`)
	main.must(`UPDATE t SET n = 0 WHERE id = 3`)
	try := func(s *session) (said []string) {
		for _, query := range []string{`TABLE t`, `SELECT share FROM t WHERE id = 3`, `SELECT share FROM t WHERE id = 2`, `SELECT id, n FROM t ORDER BY 1`, `SELECT (SELECT sum(share) FROM t)`} {
			said = append(said, s.outcome(query))
		}
		return said
	}
	want, before := try(main), snapshotOf(t, "main")
	main.must(`UPDATE t SET n = 10`)
	require.Equal(t, want, try(before))
}

func TestAnExportHoldsMaterializedRowsAndSharedObjects(t *testing.T) {
	plain := prepare(t, ``)
	main := connect(t, shared.Plan.DatabaseURL())
	main.must(`CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
		CREATE AGGREGATE product(int) (sfunc = int4mul, stype = int); CREATE OPERATOR <#> (function = int4pl, leftarg = int, rightarg = int);
		CREATE TEXT SEARCH CONFIGURATION prose (copy = english); CREATE COLLATION bytes (locale = 'C'); CREATE TYPE span AS RANGE (subtype = float8);
		CREATE VIEW made AS SELECT concat_ws(' ', product(id) <#> 1, to_tsvector('prose', 'cats'), span(1, 2), 'a' COLLATE bytes) FROM t;
		CREATE MATERIALIZED VIEW stale AS SELECT id FROM t; CREATE UNIQUE INDEX ON stale (id); INSERT INTO t VALUES (2)`)
	fork := shared.Fork(t, "main")
	change(t, fork, `CREATE MATERIALIZED VIEW own AS SELECT count(*) FROM t, stale; INSERT INTO t VALUES (3)`)
	var script strings.Builder
	require.NoError(t, shared.Client.ExportRows(t.Context(), api.ExportRequest{Branch: fork.Name, WithoutPrivileges: true}, &script))
	load := func(first string) (string, error) {
		psql := exec.CommandContext(t.Context(), "psql", "-v", "ON_ERROR_STOP=1", "-1", "-f", "-", plain)
		psql.Stdin = strings.NewReader(first + script.String())
		said, err := psql.CombinedOutput()
		return string(said), err
	}
	said, err := load(`CREATE ROLE loader; GRANT ALL ON SCHEMA public TO loader; GRANT CREATE ON DATABASE plain TO loader;
		ALTER SCHEMA public OWNER TO loader; SET SESSION AUTHORIZATION loader;` + "\n")
	require.Error(t, err)
	require.Contains(t, said, "a refresh does not give")
	said, err = load("")
	require.NoError(t, err, said)

	loaded := connect(t, plain)
	require.Equal(t, []string{"1 2"}, loaded.column(`SELECT id || ' ' || count FROM stale, own`))
	require.Equal(t, []string{"7 'cat':1 [1,2) a"}, loaded.column(`TABLE made`))
	loaded.must(`REFRESH MATERIALIZED VIEW CONCURRENTLY stale`)
	require.Equal(t, []string{"3"}, loaded.column(`SELECT count(*) FROM stale`))

	main.must(`CREATE OR REPLACE AGGREGATE product(int) (sfunc = int4pl, stype = int)`)
	laterSnapshot(t)
	require.Contains(t, connect(t, fork.DatabaseURL()).outcome(`SELECT product(id) FROM t`), "0A000")
	script.Reset()
	require.NoError(t, shared.Client.ExportRows(t.Context(), api.ExportRequest{Branch: fork.Name, WithoutPrivileges: true}, &script))
	require.Contains(t, script.String(), "sfunc = int4mul")
}
