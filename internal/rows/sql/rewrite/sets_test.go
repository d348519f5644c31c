package rewrite

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

const setsSchema = `
	CREATE TABLE p (id int PRIMARY KEY, code text UNIQUE, n int CHECK (n < 90), up int REFERENCES p ON DELETE SET NULL);
	CREATE UNIQUE INDEX ON p (abs(n)) WHERE id % 2 = 0;
	CREATE TABLE c (p int REFERENCES p ON DELETE CASCADE, k int, code text REFERENCES p (code), v int NOT NULL DEFAULT 0, PRIMARY KEY (p, k), UNIQUE (k, v));
	CREATE TABLE bag (n int UNIQUE, p int REFERENCES p DEFERRABLE INITIALLY DEFERRED);
	CREATE TABLE prices (id int PRIMARY KEY, code text UNIQUE, cents int NOT NULL CHECK (cents < 2000));
	INSERT INTO p SELECT n, 'c' || n, n FROM generate_series(1, 20) n;
	INSERT INTO c SELECT n, n FROM generate_series(1, 20) n`

// A set that is in doubt is taken row by row, so a broken check would give right answers. Those rows take a lock each.
// A node learns some seconds late that a table has grown, and from then on main's plan has a say. So the writes go by their text, and by that plan.
func TestSetsTakeNoLockForEachRow(t *testing.T) {
	t.Run("young", func(t *testing.T) { takeNoLockForEachRow(t, false) })
	t.Run("advised", func(t *testing.T) { takeNoLockForEachRow(t, true) })
}

func takeNoLockForEachRow(t *testing.T, advised bool) {
	w := newWorld(t, setsSchema, Options{Singly: 1})
	s := w.open(w.fork(w.root))
	for _, sql := range []string{
		`INSERT INTO p SELECT n, 'c' || n, -n, n - 1 FROM generate_series(21, 300) n`,
		`INSERT INTO c SELECT n, n FROM generate_series(21, 300) n`,
		`INSERT INTO bag SELECT n, 1 FROM generate_series(1, 300) n`,
		`UPDATE p SET n = n - 1000, up = up`,
		`UPDATE c SET v = p.n FROM p WHERE p.id >= c.p`,
		`UPDATE c SET v = v - 1 WHERE p BETWEEN 100 AND 200`,
		`DELETE FROM p WHERE id % 2 = 0`,
		`INSERT INTO p SELECT n, 'c' || n FROM generate_series(2, 300, 2) n`,
		`INSERT INTO c SELECT 2, -n FROM generate_series(1, 300) n`,
		`DELETE FROM p WHERE id = 2`,
		`DO 'BEGIN DELETE FROM c; END'`,
		`INSERT INTO prices SELECT n, 'a' || n, n FROM generate_series(1, 300) n ON CONFLICT DO NOTHING`,
		`INSERT INTO prices SELECT n, 'a' || n, n FROM generate_series(200, 500) n ON CONFLICT DO NOTHING RETURNING id`,
		`INSERT INTO prices AS t SELECT n, 'b' || n, n FROM generate_series(400, 700) n ON CONFLICT (id) DO UPDATE SET cents = t.cents + excluded.cents RETURNING *`,
	} {
		if advised {
			s.scope.Ask(`SELECT pg_stat_force_next_flush()`)
			w.rewriter.sizes.InvalidateAll()
		}
		s.script("BEGIN")
		s.must(sql)
		locks := s.scope.Ask(`SELECT split_part(current_setting('tine.locks'), ',', 1)::int < 30, current_setting('tine.locks')`)[0]
		require.Equal(t, "t", locks[0], "%s took %s locks", sql, locks[1])
		s.script("COMMIT")
	}
	require.Equal(t, "0", w.main.must(`SELECT count(*) FROM tine_run.lock_sets`))
}

func TestRowsThatWaitForASetCountAgainstTheLimit(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (body text)`, Options{Singly: 1, MaxBytes: 1 << 20})
	s := w.open(w.fork(w.root))
	require.Equal(t, "53400", s.outcome(`INSERT INTO t SELECT repeat('x', 10000) || 1 / (200 - n) FROM generate_series(1, 200) n`))
}

var setWrites = []string{
	`INSERT INTO p SELECT n, 'c' || n + ?, n + ?, nullif(?, n) FROM generate_series(?, ?) n`,
	`INSERT INTO p SELECT n, 'd' || n, -n - ? FROM generate_series(?, ?) n WHERE n NOT IN (SELECT id FROM p)`,
	`INSERT INTO p SELECT n, NULL, NULL, ? FROM generate_series(1, ?) n WHERE n NOT IN (SELECT id FROM p)`,
	`INSERT INTO c SELECT id, id + ?, CASE id WHEN ? THEN code END, ? FROM p WHERE id > ? ORDER BY id`,
	`INSERT INTO c SELECT n, ?, NULL, nullif(n, ?) FROM generate_series(?, ?) n`,
	`INSERT INTO bag SELECT nullif(n, ?) + ? * 40, CASE n WHEN ? THEN n END FROM generate_series(?, ?) n`,
	`DELETE FROM bag WHERE p < ?`,
	`INSERT INTO prices SELECT n, nullif('c' || n + ?, 'c9'), n * ? * 2 FROM generate_series(?, ?) n ON CONFLICT DO NOTHING`,
	`INSERT INTO prices AS t SELECT n, 'c' || n + ?, n * ? FROM generate_series(?, ?) n ON CONFLICT (id) DO UPDATE SET cents = t.cents + excluded.cents`,
	`INSERT INTO prices SELECT n + ?, 'c' || n, n FROM generate_series(?, ?) n ON CONFLICT (code) DO UPDATE SET cents = excluded.cents`,
	`DELETE FROM prices WHERE id > ?`,
	`UPDATE p SET n = n + 40 WHERE id < ?`,
	`UPDATE p SET n = -100 * (1 + ?) - id, up = nullif(id - ?, 0) WHERE id > ?`,
	`UPDATE c SET v = ? WHERE p > ?`,
	`UPDATE c SET v = v + 1000 FROM p WHERE p.id BETWEEN c.p AND ?`,
	`DELETE FROM p WHERE id BETWEEN ? AND ?`,
	`DELETE FROM c USING p WHERE p.id < c.k - ?`,
}

func TestSetsEqualRows(t *testing.T) {
	type side struct {
		*world
		view *branch.View
		s    *session
	}
	var sides [3]side
	for i, options := range []Options{{Singly: -1}, {Singly: 1}, {Singly: 1, LargeTable: -1}} {
		w := newWorld(t, setsSchema, options)
		sides[i] = side{world: w, view: w.root}
	}
	random, mark, failures := rand.New(rand.NewPCG(1, 2)), regexp.MustCompile(`\?`), 0
	const steps = 500
	for step := range steps {
		sql := mark.ReplaceAllStringFunc(setWrites[random.IntN(len(setWrites))], func(string) string { return fmt.Sprint(random.IntN(40)) })
		var outcomes [3]string
		for i := range sides {
			on := &sides[i]
			if step%100 == 0 {
				on.view = on.fork(on.view)
				on.s = on.open(on.view)
			}
			_, err := on.s.query(sql)
			if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
				require.Equal(t, "23", failure.Code[:2], "%s: %v", sql, err)
				outcomes[i], failures = "failed", failures+1
				if sql[0] == 'I' { // the others take their rows in no set order
					outcomes[i] = failure.Message + failure.Detail
				}
			}
			for _, table := range []string{"p", "c", "bag", "prices"} {
				outcomes[i] += "\n" + on.s.must("SELECT * FROM "+table+" ORDER BY 1, 2")
			}
		}
		require.Equal(t, outcomes[0], outcomes[1], "step %d: %s", step, sql)
		require.Equal(t, outcomes[0], outcomes[2], "by the plan of main, step %d: %s", step, sql)
	}
	require.Greater(t, failures/len(sides), steps/20)
	require.Less(t, failures/len(sides), steps/2)
}

func TestASetDrawsItsKeysTogetherAndSpansPartitions(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id serial PRIMARY KEY, n int) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (500); CREATE TABLE high PARTITION OF t DEFAULT;
		CREATE TABLE scarce (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 20000), n int)`, Options{Singly: 1})
	s := w.open(w.fork(w.root))
	s.script("BEGIN")
	s.must(`INSERT INTO t (n) SELECT generate_series(1, 1000)`)
	require.Equal(t, []string{"t", "t"}, s.scope.Ask(`SELECT split_part(current_setting('tine.locks'), ',', 1)::int < 30,
		(SELECT sum(pg_stat_get_xact_numscans(oid)) FROM pg_class WHERE relname ^@ 'positions') BETWEEN 1 AND 100`)[0], "each single draw looks for a position")
	s.script("COMMIT")
	require.Equal(t, "1000", s.must(`SELECT count(*) FROM t WHERE id = n`))

	s.must(`INSERT INTO scarce (n) SELECT generate_series(1, 900)`)
	require.Equal(t, "2200H", s.outcome(`INSERT INTO scarce (n) SELECT generate_series(1, 900)`), "past the branch's share")
	require.Equal(t, "1000", w.main.must(`SELECT last_value FROM scarce_id_seq`))
}

func TestATriggerThatOnlyEditsItsRowAllowsSets(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int, at timestamptz); INSERT INTO t SELECT generate_series(1, 300);
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW IS DISTINCT FROM OLD THEN NEW.at = now(); END IF; RETURN NEW; END';
		CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()`, Options{Singly: 1})
	s := w.open(w.fork(w.root))
	s.script("BEGIN")
	s.must(`UPDATE t SET n = 1`)
	s.must(`INSERT INTO t SELECT generate_series(301, 600)`)
	require.Equal(t, "t", s.scope.Ask(`SELECT split_part(current_setting('tine.locks'), ',', 1)::int < 30`)[0][0])
	s.script("COMMIT")
	require.Equal(t, "600", s.must(`SELECT count(at) FROM t`))
}

func TestARangeThatMainWouldSearchForGoesAsSets(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 20000);
		CREATE TABLE spans (low int PRIMARY KEY, high int); INSERT INTO spans VALUES (2001, 2400); ANALYZE`, Options{Singly: 1})
	s := w.open(w.fork(w.root))
	for _, sql := range []string{
		`UPDATE t SET n = 1 WHERE id <= 400`,
		`DELETE FROM t WHERE id BETWEEN 1001 AND 1400`,
		`UPDATE t SET n = 2 FROM spans WHERE id BETWEEN low AND high AND id < 3000`,
	} {
		s.script("BEGIN")
		s.must(sql)
		locks := s.scope.Ask(`SELECT split_part(current_setting('tine.locks'), ',', 1)::int < 30, current_setting('tine.locks')`)[0]
		require.Equal(t, "t", locks[0], "%s took %s locks", sql, locks[1])
		s.script("COMMIT")
	}
	require.Equal(t, "19600 1200", s.must(`SELECT count(*), sum(n) FROM t`))
}
