package rewrite

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const jobs = `
	CREATE TABLE jobs (id int PRIMARY KEY, state text NOT NULL, due timestamp NOT NULL, rank int, owner int);
	CREATE INDEX ON jobs (due) WHERE state = 'new'; CREATE INDEX ON jobs (rank); CREATE INDEX ON jobs (owner, due);
	CREATE TABLE parts (id int PRIMARY KEY, n int NOT NULL) PARTITION BY HASH (id); CREATE INDEX ON parts (n);
	CREATE TABLE even PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE odd PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	INSERT INTO jobs SELECT n, 'new', timestamp '2020-01-01' + n * interval '1 hour', nullif(n * 7 % 6000, 14), n % 3 FROM generate_series(1, 6000) n;
	INSERT INTO parts SELECT n, n FROM generate_series(1, 6000) n; ANALYZE;
	CREATE VIEW waiting (job, at) AS SELECT id, due, rank FROM jobs WHERE state = 'new';
	CREATE VIEW shares AS SELECT job, 6000 / (job % 1000) AS share FROM waiting WHERE job % 1000 <> 0;
	CREATE VIEW ranks AS SELECT id, rank FROM jobs;
	CREATE FUNCTION next_due() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT id FROM jobs WHERE state = 'new' ORDER BY due, id LIMIT 1); END $$;
	CREATE FUNCTION next_of(who int) RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM jobs WHERE owner = who ORDER BY due, id LIMIT 1';
	CREATE FUNCTION ends() RETURNS text LANGUAGE sql STABLE RETURN (SELECT concat(min(id), ' ', max(id), ' ', max(rank)) FROM jobs) || (SELECT min(n) FROM parts);
	CREATE FUNCTION ranked(n int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT r.rank FROM ranks r ORDER BY r.rank DESC LIMIT n; END $$;
	CREATE FUNCTION captures(rank int) RETURNS SETOF int LANGUAGE plpgsql AS $$ #variable_conflict use_variable
		BEGIN RETURN QUERY SELECT r.rank FROM ranks r WHERE r.id > rank ORDER BY r.id LIMIT 3; END $$;
	CREATE VIEW paired AS SELECT id FROM jobs WHERE EXISTS (SELECT FROM parts WHERE n = owner);
	CREATE FUNCTION parts(n int) RETURNS SETOF int LANGUAGE plpgsql AS $$ #variable_conflict use_variable
		BEGIN RETURN QUERY SELECT p.id FROM paired p WHERE p.id > parts.n ORDER BY p.id LIMIT 3; END $$;
	CREATE FUNCTION total() RETURNS int8 LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(rank) FROM jobs); END $$;
	CREATE FUNCTION deeper(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		RETURN CASE WHEN n > 0 THEN (SELECT min(id) FROM jobs WHERE id > deeper(n - 1)) ELSE 0 END; END $$ STABLE`

// In each, # stands for a number.
var (
	steeredQueries = []string{
		`SELECT next_due(), next_of(1), ends(), total(), deeper(1)`, `SELECT ranked(4)`, `SELECT captures(#)`, `SELECT parts(#)`,
		`SELECT * FROM waiting ORDER BY at, job LIMIT 3`, `SELECT w.a, rank FROM waiting w (a) WHERE a > # ORDER BY 1 LIMIT 3`,
		`SELECT * FROM shares WHERE share > 2 ORDER BY job DESC LIMIT 3`, `SELECT public.ranks.id FROM ranks ORDER BY 1 LIMIT 2`,
		`WITH ranks AS (SELECT 1 AS id) SELECT * FROM ranks, waiting ORDER BY job LIMIT 2`, `SELECT r, row_to_json(j) FROM ranks r JOIN jobs j USING (id) ORDER BY id LIMIT 2`,
		`SELECT n FROM parts ORDER BY n LIMIT 3`, `SELECT count(*), sum(rank) FROM jobs WHERE owner = 1`, `SELECT sum(rank) FROM jobs WHERE id BETWEEN 1 AND #`,
		`SELECT id FROM jobs WHERE rank = # ORDER BY id LIMIT 2`,
	}
	steeredWrites = []string{
		`DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 150)`, `UPDATE jobs SET state = 'done' WHERE id IN (SELECT job FROM waiting ORDER BY at, job LIMIT 150)`,
		`INSERT INTO jobs VALUES (-#, 'new', timestamp '2019-01-01' - # * interval '1 second', NULL, 1) ON CONFLICT DO NOTHING`,
		`UPDATE jobs SET state = 'new', rank = # WHERE id % 50 = # % 50`, `DELETE FROM parts WHERE n < # / 10`, `UPDATE parts SET n = -# WHERE id = #`,
	}
)

// The lineage grows past the layers that a routine's walk follows, and main moves on under it.
func TestViewsAndRoutinesThatFollowMainsPlanChangeNoAnswer(t *testing.T) {
	t.Parallel()
	plain, w := newDatabase(t, jobs), newWorld(t, jobs, Options{FewChanges: 400})
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(sql string) string { return strings.ReplaceAll(sql, "#", fmt.Sprint(1+random.IntN(6000))) }
	view := w.fork(w.root)
	for depth := 1; depth <= 7; depth++ {
		w.main.script(draw(`UPDATE jobs SET rank = 0 WHERE id % 7 = # % 7; INSERT INTO jobs SELECT max(id) + 1, 'new', '2000-01-01', 9999, 1 FROM jobs; DELETE FROM parts WHERE id < #`))
		fork := w.open(view)
		for range 3 {
			sql := draw(steeredWrites[random.IntN(len(steeredWrites))])
			require.Equal(t, plain.outcome(sql), fork.outcome(sql), sql)
			sql = draw(steeredQueries[0])
			require.Equal(t, plain.must(sql), fork.must(sql), "at depth %d: %s", depth, sql)
		}
		for _, sql := range steeredQueries {
			sql = draw(sql)
			require.Equal(t, plain.must(sql), fork.must(sql), "at depth %d: %s", depth, sql)
		}
		for _, sql := range []string{"BEGIN", `DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id DESC`, `FETCH 3 c`, `FETCH PRIOR c`, "COMMIT"} {
			require.Equal(t, plain.must(sql), fork.must(sql), "at depth %d: %s", depth, sql)
		}
		view = w.fork(view)
	}
	require.Equal(t, "t t", w.main.must(`SELECT bool_or(relname ^@ 'steered'), bool_or(relname ~ '^start.*entries$' AND pg_relation_size(oid) > 0) FROM pg_class`))
}
