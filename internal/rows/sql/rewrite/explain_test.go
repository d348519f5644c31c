package rewrite

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Each table has fewer rows than ANALYZE samples, so that its statistics are not left to chance.
const tracker = `
	CREATE TYPE state AS ENUM ('open', 'closed');
	CREATE TABLE people (id int PRIMARY KEY, name varchar(40) NOT NULL, tags text[]);
	CREATE TABLE issues (id int PRIMARY KEY, author int NOT NULL REFERENCES people, subject text, state state, rank int);
	CREATE INDEX by_author ON issues (author);
	CREATE STATISTICS together (dependencies) ON author, rank FROM issues;
	CREATE TABLE log (at date, line text);
	CREATE TABLE events (day int, id int, what text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
	CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (50);
	CREATE TABLE late PARTITION OF events DEFAULT;
	CREATE SCHEMA "Old"; CREATE TABLE "Old".issues (id int PRIMARY KEY); CREATE TABLE "Old".more (CHECK (id > 5000)) INHERITS ("Old".issues);
	INSERT INTO people SELECT n, 'p' || n, ARRAY['t' || n % 500] FROM generate_series(1, 2000) n;
	INSERT INTO issues SELECT n, 1 + n % 2000, 's' || n, CASE n % 100 WHEN 0 THEN 'open' ELSE 'closed' END::state, n % 2000 FROM generate_series(1, 6000) n;
	INSERT INTO log SELECT date '2020-01-01' + n / 10, 'l' || n FROM generate_series(1, 5000) n;
	INSERT INTO events SELECT n / 100, n, 'e' || n FROM generate_series(1, 9000) n;
	INSERT INTO "Old".issues SELECT generate_series(1, 3000); INSERT INTO "Old".more SELECT generate_series(5001, 6000);
	CREATE VIEW open_issues AS SELECT i.*, p.name FROM issues i JOIN people p ON p.id = author WHERE state = 'open';
	CREATE VIEW subjects AS SELECT id, subject FROM issues;
	CREATE MATERIALIZED VIEW totals AS SELECT author, count(*) FROM issues GROUP BY 1 ORDER BY 1;
	CREATE UNIQUE INDEX ON totals (author);
	CREATE FUNCTION written_by(who int) RETURNS SETOF issues LANGUAGE sql STABLE AS 'SELECT * FROM issues WHERE author = who';
	CREATE FUNCTION hidden(who int) RETURNS SETOF issues LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT * FROM issues WHERE author = who';
	CREATE FUNCTION doubled(n int) RETURNS int LANGUAGE sql IMMUTABLE RETURN n * 2;
	CREATE FUNCTION folded(t text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(t); END';
	CREATE FUNCTION heading(i issues) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN i.subject; END';
	CREATE TABLE words (word text) WITH (fillfactor = 10); INSERT INTO words SELECT 'W' || generate_series(1, 400);
	CREATE INDEX by_folded ON words (folded(word));
	CREATE INDEX by_doubled ON issues (doubled(rank)) WHERE state = 'open';
	CREATE INDEX by_tag ON people USING gin (tags);
	CREATE INDEX ON log (at);
	CREATE TABLE audit (what text);
	CREATE FUNCTION audited() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (tg_tag); END';
	CREATE EVENT TRIGGER audited ON ddl_command_end WHEN TAG IN ('CREATE TABLE AS', 'CREATE CAST') EXECUTE FUNCTION audited()`

var explained = []string{
	`SELECT * FROM issues WHERE author = 7`,
	`SELECT * FROM issues i WHERE subject = 's7' OR subject LIKE '%x'`,
	`SELECT id FROM issues ORDER BY id DESC LIMIT 5`,
	`SELECT max(author) FROM issues`,
	`SELECT * FROM issues WHERE author = 8 AND rank = 7`,
	`SELECT p.*, count(*) FROM people p JOIN issues i ON i.author = p.id GROUP BY p.id`,
	`SELECT * FROM words WHERE folded(word) = folded('w7')`,
	`SELECT * FROM issues WHERE doubled(rank) = 200 AND state = 'open'`,
	`SELECT * FROM people WHERE tags @> '{t7}' AND name::text > 'a' AND now() > '2020-01-01'`,
	`SELECT * FROM open_issues WHERE author = 101`,
	`SELECT * FROM written_by(7) w WHERE w.id > 5`,
	`SELECT * FROM hidden(7)`,
	`SELECT * FROM totals WHERE author = 9`,
	`SELECT * FROM log WHERE at = '2020-02-02'`,
	`SELECT * FROM events WHERE day = 60 AND id < 6005`,
	`SELECT count(*) FROM early`,
	`SELECT * FROM "Old".issues o JOIN issues USING (id) WHERE o.id = 5`,
	`WITH RECURSIVE c AS (SELECT 1 AS id UNION ALL SELECT i.id + 1 FROM issues i JOIN c USING (id) WHERE i.id < 9) TABLE c UNION SELECT 5`,
	`SELECT * FROM issues TABLESAMPLE system (100) WHERE 1 / id = 1`,
}

var explainedWrites = []string{
	`SELECT * FROM issues WHERE id = 1 FOR UPDATE`,
	`UPDATE issues SET rank = 1 FROM people p WHERE p.id = author AND name = 'p7'`,
	`UPDATE subjects SET subject = '' WHERE id = 3`,
	`WITH gone AS (DELETE FROM events WHERE day = 3 RETURNING id) INSERT INTO people SELECT id, '' FROM gone ON CONFLICT (id) DO UPDATE SET name = excluded.name`,
	`MERGE INTO people p USING issues i ON p.id = i.id AND i.author = 3 WHEN MATCHED THEN DELETE`,
	`DECLARE c CURSOR FOR SELECT * FROM issues ORDER BY author`,
}

var heapFetches = regexp.MustCompile(`Heap Fetches: \d+`)

func TestExplainIsThatOfAPrivateCopy(t *testing.T) {
	t.Parallel()
	plain, w := newDatabase(t, tracker), newWorld(t, tracker, Options{})
	plain.must("REINDEX TABLE issues") // as a restored copy's, the likeness's indexes are built after its rows
	plain.must("VACUUM ANALYZE")
	fork := w.open(w.fork(w.root))
	w.main.script(`DROP INDEX by_author; CREATE INDEX later ON issues (subject); DELETE FROM log; INSERT INTO people VALUES (0, '')`)
	w.open(w.fork(w.root)).must(`UPDATE issues SET author = 7`)
	same := func(sql string, args ...string) {
		t.Helper()
		plan := func(s *session) string { // nothing has vacuumed the likeness
			return heapFetches.ReplaceAllString(strings.ReplaceAll(s.must(sql, args...), "; ", "\n"), "")
		}
		assert.Equal(t, plan(plain), plan(fork), sql)
	}
	for _, sql := range explained {
		same("EXPLAIN " + sql)
		same("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF, BUFFERS OFF) " + sql)
	}
	for _, sql := range explainedWrites {
		same("EXPLAIN " + sql)
	}
	for _, format := range []string{"text", "json", "yaml", "xml"} {
		same("EXPLAIN (VERBOSE, FORMAT " + format + `) SELECT folded(subject), state = 'open' FROM issues JOIN "Old".more USING (id)`)
	}
	same(`EXPLAIN SELECT * FROM issues WHERE author = $1 AND subject <> $2 AND state = $3 LIMIT $4`, "7", "%1$s'", "open", "3")
	assert.Contains(t, fork.must(`EXPLAIN SELECT heading(i) FROM issues i WHERE id = 1`), "Index Scan using issues_pkey on issues i")
	for _, s := range []*session{plain, fork} {
		s.must("BEGIN READ ONLY")
		s.must("SET LOCAL enable_seqscan = off")
	}
	same(`EXPLAIN SELECT * FROM issues WHERE author > $1`, "0")
	assert.Regexp(t, `^Index Scan using by_author on issues .* \(actual .* rows=3\b`, fork.must(`EXPLAIN ANALYZE SELECT * FROM issues WHERE author = $1`, "7"))
	assert.Equal(t, "0", w.main.must(`SELECT count(*) FROM pg_namespace WHERE nspname ^@ 'tine_like'`))
}

func TestExplainOfALargeTableTakesASample(t *testing.T) {
	t.Parallel()
	const setup = `CREATE TABLE t (id int PRIMARY KEY, lot int, owner int, note text); CREATE INDEX ON t (lot); CREATE INDEX ON t (owner);
		INSERT INTO t SELECT n, n / 1000, n % 20000, repeat('x', 40) FROM generate_series(1, 200000) n; ANALYZE t`
	w := newWorld(t, setup, Options{LikenessBytes: 1 << 20})
	fork := w.open(w.fork(w.root))
	rows := regexp.MustCompile(`rows=(\d+)`)
	for _, where := range []string{"true", "id < 3000", "lot = 7", "owner = 7", "note = 'y'"} {
		sql := "EXPLAIN SELECT * FROM t WHERE " + where
		mains, own := w.main.must(sql), fork.must(sql)
		assert.Equal(t, strings.Contains(mains, "Seq Scan"), strings.Contains(own, "Seq Scan"), "%s\n%s", mains, own)
		assert.InEpsilon(t, number(t, rows.FindStringSubmatch(mains)[1]), number(t, rows.FindStringSubmatch(own)[1]), 0.5, "%s\n%s", mains, own)
	}
	plan := fork.must(`EXPLAIN ANALYZE SELECT count(*) FROM t WHERE owner = 7`)
	assert.Equal(t, 1, strings.Count(plan, "actual"), "a sample's counts are not the table's: %s", plan)
	assert.Equal(t, sqlstate.Unsupported, fork.outcome(`EXPLAIN (ANALYZE, FORMAT XML) TABLE t`))

	fetched := func() int {
		read, err := fork.send(&Statement{SQL: `SELECT pg_stat_get_xact_blocks_fetched('t'::regclass)`}, nil)
		require.NoError(t, err)
		return number(t, spell(read))
	}
	fork.must("BEGIN")
	before := fetched()
	fork.must(`EXPLAIN TABLE t`)
	assert.Less(t, fetched()-before, number(t, w.main.must(`SELECT relpages / 8 FROM pg_class WHERE relname = 't'`)), "it reads only the sample")

	fork.must(`UPDATE t SET note = 'y' WHERE id % 4 = 0`)
	assert.InEpsilon(t, 50000, number(t, rows.FindStringSubmatch(fork.must(`EXPLAIN SELECT * FROM t WHERE note = 'y'`))[1]), 0.2, "the statistics are its own")
}

func number(t *testing.T, text string) int {
	n, err := strconv.Atoi(text)
	require.NoError(t, err)
	return n
}
