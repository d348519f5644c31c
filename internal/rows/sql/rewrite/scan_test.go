package rewrite

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestAnUntouchedScanNoticesAnyWrite(t *testing.T) {
	w := newWorld(t, smallSchema, Options{LargeTable: -1})
	const sum = `SELECT sum(10 / (n + 1)) FROM a`
	for name, write := range map[string]func(own *session){
		"the branch's": func(own *session) { own.must(`DELETE FROM a WHERE id = 5`) },
		"main's":       func(*session) { w.main.must(`UPDATE a SET n = -1 WHERE id = 5`) },
	} {
		view := w.fork(w.root)
		s := w.open(view)
		want := s.must(sum)
		statement, err := s.branch.Rewrite(t.Context(), sum, s.scope)
		require.NoError(t, err)
		require.Contains(t, statement.SQL, "overtaken", name)
		write(w.open(view))
		_, err = s.send(statement, s.branch.Args(statement))
		require.ErrorContains(t, err, CodeRetry, name)
		require.Equal(t, name == "main's", want == s.must(sum), name)
		w.main.must(`UPDATE a SET n = 0 WHERE id = 5`)
	}
}

func TestEveryScanIsParallel(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT n, n % 10 FROM generate_series(1, 20000) n; ANALYZE`, Options{LargeTable: -1, FewChanges: 20})
	s := w.open(w.fork(w.root))
	s.script(`SET enable_seqscan = on; SET plan_cache_mode = force_custom_plan; SET min_parallel_table_scan_size = 0; SET parallel_setup_cost = 50`)
	const count = `SELECT count(*) FROM t WHERE n < 5`
	var forms []*Statement
	for _, step := range [][2]string{{`SELECT 1`, "10000"}, {`UPDATE t SET n = 9 WHERE id = 1`, "9999"}, {`DELETE FROM t WHERE id <= 100`, "9950"}} {
		s.must(step[0])
		statement, err := s.branch.Rewrite(t.Context(), count, s.scope)
		require.NoError(t, err)
		require.NotContains(t, forms, statement)
		require.Regexp(t, `Parallel (Seq|Index|Bitmap).* on t `, s.plan(statement), step[0])
		require.Equal(t, step[1], s.must(count))
		forms = append(forms, statement)
	}
	require.Equal(t, sqlstate.Denied, plainOutcome(s, `SELECT tine_run.survey('|2|{2}|{}|1:1:', '{1}', 1)`))
}

func plainOutcome(s *session, sql string) string {
	bare := *s
	bare.branch = nil
	return bare.outcome(sql)
}

// The server counts the rows that it reads.
func TestAPageCostsWhatItReturns(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, day int NOT NULL, n int); CREATE TABLE log (day int); CREATE INDEX ON t (day); CREATE INDEX ON log (day);
		INSERT INTO t SELECT n, -n, 0 FROM generate_series(1, 3000) n; INSERT INTO log SELECT day FROM t; ANALYZE`, Options{})
	s := w.open(w.fork(w.root))
	w.main.script(`UPDATE t SET n = 1; UPDATE t SET day = -5000 WHERE id = 7; INSERT INTO log VALUES (5); ANALYZE`)
	s.script(`BEGIN`)
	read := func() int {
		count, err := strconv.Atoi(plainOutcome(s, `SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE relnamespace::regnamespace::text IN ('public', 'tine_rows')`))
		require.NoError(t, err)
		return count
	}
	for sql, want := range map[string]string{
		`SELECT id, n FROM t ORDER BY id LIMIT 2`:  "1 0; 2 0",
		`SELECT id, n FROM t ORDER BY day LIMIT 2`: "3000 0; 2999 0",
		`SELECT max(id) FROM t`:                    "3000",
		`SELECT (SELECT min(day) + 1 FROM t)`:      "-2999",
		`SELECT n FROM t LIMIT 2`:                  "0; 0",
		`SELECT EXISTS (SELECT FROM t)`:            "t",
		`SELECT day FROM log ORDER BY day LIMIT 2`: "-3000; -2999",
	} {
		before := read()
		require.Equal(t, want, s.must(sql))
		assert.Less(t, read()-before, 100, sql)
	}
}

func TestAnIndexReadFetchesNoOtherCutsVersions(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, shelf int, n int); CREATE INDEX ON t (shelf);
		INSERT INTO t SELECT n, n / 2, 0 FROM generate_series(0, 9999) n; ANALYZE`, Options{})
	forks := map[int]*session{}
	for round := range 101 {
		if round%50 == 0 {
			forks[round] = w.open(w.fork(w.root))
		}
		w.main.script(`UPDATE t SET n = n + 1 WHERE id < 2 OR id % 100 = ` + strconv.Itoa(round))
	}
	w.main.script(`ANALYZE`)
	for round, s := range forks {
		s.script(`BEGIN`)
		require.Equal(t, fmt.Sprintf("%d; %[1]d", round), s.must(`SELECT n FROM t WHERE shelf = 0`))
		require.Equal(t, "t", plainOutcome(s, `SELECT sum(pg_stat_get_xact_tuples_fetched(oid)) < 20 FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace`))
	}
}

func TestAJoinOfWrittenTablesUsesMainsIndex(t *testing.T) {
	w := newWorld(t, `CREATE TABLE parent (id int PRIMARY KEY, kind int); CREATE TABLE child (id int PRIMARY KEY, parent int); CREATE INDEX ON child (parent);
		INSERT INTO parent SELECT n, n % 1000 FROM generate_series(1, 20000) n; INSERT INTO child SELECT n, n / 3 FROM generate_series(1, 60000) n; ANALYZE`, Options{})
	s := w.open(w.fork(w.root))
	s.must(`UPDATE parent SET kind = 7 WHERE id = 8`)
	s.must(`UPDATE child SET parent = NULL WHERE id = 21`)
	w.main.script(`DELETE FROM child WHERE id = 22`)
	s.script(`BEGIN; SELECT tine_run.plan_for('layered')`)
	for sql, want := range map[string]string{
		`SELECT count(*) FROM parent p JOIN child c ON c.parent = p.id WHERE kind = 7`:                               "62",
		`SELECT count(*) FROM parent p LEFT JOIN child c ON c.parent = p.id WHERE kind = 7`:                          "62",
		`SELECT count(*) FROM parent p, child c WHERE c.parent = p.id AND kind = 7 OR c.parent = p.id AND kind = -1`: "62",
	} {
		require.Equal(t, want, s.must(sql), sql)
		statement, err := s.branch.Rewrite(t.Context(), sql, s.scope)
		require.NoError(t, err)
		require.Contains(t, statement.SQL, "num_nulls(c.parent, p.id)", sql)
		require.Contains(t, s.plan(statement), "child_parent_idx", sql)
	}
	hiding := w.main.must(`SELECT min(oid::regproc::text) FROM pg_proc WHERE proname ^@ 'hiding'`)
	require.Equal(t, sqlstate.Denied, plainOutcome(s, `SELECT `+hiding+`('{}', '{}', '3:3:')`))
}

func TestALookUpNeverReadsAllOfABranchsVersions(t *testing.T) {
	t.Run("few", func(t *testing.T) { cascadeAfterVacuum(t, 50) })
	t.Run("none", func(t *testing.T) { cascadeAfterVacuum(t, 0) })
}

// cascadeAfterVacuum counts what a cascade reads once the planner knows how many versions there are.
func cascadeAfterVacuum(t *testing.T, versions int) {
	w := newWorld(t, `CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE);
		CREATE INDEX ON child (parent); CREATE TABLE totals (id int PRIMARY KEY, n int);
		INSERT INTO parent SELECT generate_series(1, 400); INSERT INTO child SELECT n, 1 + n % 400 FROM generate_series(1, 1600) n; INSERT INTO totals SELECT id, 0 FROM parent;
		CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN UPDATE totals SET n = n + (SELECT count(*) FROM totals WHERE id = OLD.id) WHERE id = OLD.id; RETURN NULL; END';
		CREATE TRIGGER tally AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION tally(); ANALYZE`, Options{})
	if versions == 0 && w.main.must(`SHOW server_version_num`) < "180000" {
		t.Skip("before PostgreSQL 18 this search can take the index on the key: see docs/large-tables.md")
	}
	s := w.open(w.fork(w.root))
	if versions > 0 {
		w.open(w.fork(w.root)).must(`UPDATE child SET parent = parent WHERE id < ` + strconv.Itoa(versions))
	}
	w.main.script(`VACUUM ANALYZE`)
	s.script(`BEGIN`)
	s.must(`DELETE FROM parent`)
	read, err := strconv.Atoi(plainOutcome(s, `SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace`))
	require.NoError(t, err)
	require.Less(t, read, 20*1600)
	require.Equal(t, "400 0", s.must(`SELECT sum(n), (SELECT count(*) FROM child) FROM totals`))
}

// The statistics know only a sibling's versions, or none, so the planner expects one row of the branch's.
func TestAScanStaysLinearWhateverThePlannerExpects(t *testing.T) {
	const rows = 1000
	for name, few := range map[string]int64{"hashed": 10 * rows, "joined": 10} {
		for statistics, stale := range map[string]string{"a sibling's": `ANALYZE`, "emptied": `DELETE FROM tine_rows.v1; ANALYZE`} {
			t.Run(name+" "+statistics, func(t *testing.T) {
				w := newWorld(t, fmt.Sprintf(`CREATE TABLE t (id int PRIMARY KEY, n int, a int, b int, c int); INSERT INTO t SELECT generate_series(1, %d), 0, 1, 1, 1`, rows),
					Options{LargeTable: -1, FewChanges: few})
				w.open(w.fork(w.root)).must(`UPDATE t SET n = 7`)
				w.main.script(`UPDATE t SET n = 0`)
				w.main.script(stale)
				view := w.fork(w.root)
				w.main.script(`UPDATE t SET n = 1`)
				w.open(view).must(`UPDATE t SET n = 1`)
				s := w.open(w.fork(view))
				s.must(`UPDATE t SET n = 1 WHERE id % 2 = 0`)
				check := func(sql string) {
					s.script(`BEGIN; SELECT tine_run.plan_for('layered')`) // reading ends it
					assert.Less(t, s.reading(`^(t|t_pkey|[vh]1(_.*)?)$`, sql), 30*rows, sql)
					require.Equal(t, strconv.Itoa(rows), s.must(sql))
				}
				check(`SELECT sum(n) FROM t`)
				if statistics != "emptied" || name == "hashed" { // see "Statistics that do not know a branch" in journal/large-queries.md
					check(`SELECT sum(n) FROM t WHERE n = 1`)
				}
				check(`SELECT sum(t.n) FROM t JOIN t other USING (id)`)
				w.main.script(`ANALYZE`)
				check(`SELECT sum(n) FROM t WHERE n = a AND b = c`) // of which it expects one row of main's
			})
		}
	}
}
