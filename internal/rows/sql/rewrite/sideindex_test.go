package rewrite

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestAnIndexThatABranchAddsServesItsQueries(t *testing.T) {
	w := newWorld(t, `CREATE EXTENSION pg_trgm;
		CREATE TABLE t (id int PRIMARY KEY, email text, meta jsonb, n int);
		INSERT INTO t SELECT n, 'User' || n, jsonb_build_object('rank', n), n FROM generate_series(1, 6000) n; ANALYZE t`, Options{LargeTable: 100})
	earlier := w.open(w.fork(w.root))
	w.main.script(`UPDATE t SET email = 'User7', meta = '{"rank": 7}', n = 7 WHERE id = 8`)
	s := w.open(w.fork(w.root))
	queries := []string{
		`SELECT id FROM t WHERE n = $1 ORDER BY id`, `SELECT id FROM t WHERE n BETWEEN $1 AND 7 ORDER BY id`,
		`SELECT id FROM t WHERE lower(email) = 'user' || $1 ORDER BY id`, `SELECT id FROM t WHERE (meta ->> 'rank')::int = $1 ORDER BY id`,
		`SELECT id FROM t WHERE email LIKE '%ser7' AND n = n + $1 - 7 ORDER BY id`,
	}
	for _, branch := range []*session{s, earlier} {
		for _, index := range []string{`(n)`, `(lower(email))`, `(((meta ->> 'rank')::int))`, `USING gin (email gin_trgm_ops)`} {
			branch.must(`CREATE INDEX ON t ` + index)
		}
	}
	s.must(`INSERT INTO t VALUES (0, 'User7', '{"rank": 7}', 7)`)
	w.main.script(`DELETE FROM t WHERE id = 7; UPDATE t SET email = 'User7', meta = '{"rank": 7}', n = 7 WHERE id = 9`)
	for _, sql := range queries {
		require.Equal(t, "7", earlier.must(sql, "7"), sql)
		require.Equal(t, "0; 7; 8", s.must(sql, "7"), sql)
		statement, err := s.branch.Rewrite(t.Context(), sql, s.scope)
		require.NoError(t, err)
		require.Regexp(t, `Index Scan (on|using) side_index`, s.plan(statement, "7"), sql)
	}
	require.Equal(t, "5999", s.must(`SELECT count(*) FROM t WHERE n > $1`, "2"), "too many to look up")

	require.Equal(t, "f", w.main.must(`SELECT bool_or(rolsuper OR rolcanlogin) FROM pg_class c JOIN pg_roles r ON r.oid = relowner
		WHERE relname ^@ 'side_index' AND relkind = 'i'`), "whose rights built them, and will analyze them")

	// A crash empties it, and a row that the cut cannot see may keep it from being filled.
	statement, err := s.branch.Rewrite(t.Context(), queries[3], s.scope)
	require.NoError(t, err)
	name := slices.Collect(maps.Keys(statement.sideIndexes))[0]
	w.main.script(`TRUNCATE ` + name + `_entries, ` + name + `_covered; INSERT INTO t VALUES (-1, '', '{"rank": "later"}')`)
	w.rewriter.fills.InvalidateAll()
	require.Equal(t, "0; 7; 8", s.must(queries[3], "7"))

	// Entries that were made before the cut are not trusted.
	w.main.script(`DELETE FROM ` + name + `_covered; INSERT INTO ` + name + `_covered VALUES ('3:3:')`)
	require.Equal(t, "0; 7; 8", s.must(queries[3], "7"))
}

const asideTables = `CREATE TABLE t (id int PRIMARY KEY, n int, at int NOT NULL, mail text, meta jsonb); CREATE TABLE u (id int8 PRIMARY KEY, n int8, name text);
	INSERT INTO t SELECT i, nullif(i % 1500, 7), i * 7 % 6007, 'M' || i, jsonb_build_object('rank', i) FROM generate_series(1, 6000) i;
	INSERT INTO u SELECT i, i % 1600, 'u' || i FROM generate_series(1, 3000) i; ANALYZE t, u`

var asideMigration = []string{
	`CREATE INDEX ON t (n)`, `CREATE INDEX ON t (at DESC)`, `CREATE UNIQUE INDEX ON t (lower(mail))`, `CREATE INDEX ON t (((meta ->> 'rank')::int))`, `CREATE INDEX ON u (name)`,
	`ALTER TABLE t ADD tag int`, `UPDATE t SET tag = id WHERE id % 3 > 0`, `CREATE UNIQUE INDEX ON t (tag)`,
}

// In each, # stands for a number.
var asideQueries = []string{
	`SELECT * FROM t WHERE n = # ORDER BY id`,
	`SELECT * FROM t WHERE tag IN (#, 2) ORDER BY id`,
	`SELECT * FROM t WHERE tag BETWEEN # AND # + 9 ORDER BY id`,
	`SELECT * FROM t WHERE lower(mail) = 'm#'`,
	`SELECT * FROM t WHERE (meta ->> 'rank')::int = # ORDER BY id`,
	`SELECT * FROM t WHERE id <> # ORDER BY at DESC, id LIMIT 7`,
	`SELECT * FROM t WHERE at > # ORDER BY at, id DESC LIMIT 5 OFFSET 3`,
	`SELECT * FROM t WHERE at < 9 AND id <> # ORDER BY at DESC, id LIMIT 30`,
	`SELECT * FROM t WHERE id <> # ORDER BY n DESC, id LIMIT 9`,
	`SELECT * FROM t WHERE id <> # ORDER BY n NULLS FIRST, id LIMIT 9`,
	`SELECT * FROM t WHERE id <> # ORDER BY tag DESC NULLS LAST, id LIMIT 9`,
	`SELECT max(at) FROM t WHERE at < #`,
	`SELECT count(*) FROM (SELECT id FROM t WHERE n = # OFFSET 0) sub`,
	`SELECT sum(id) FROM (SELECT * FROM t WHERE id <> # ORDER BY at DESC, id LIMIT 7) page`,
	`SELECT id, (SELECT max(t.id) FROM t WHERE t.tag = #) FROM u WHERE id = 1`,
	`SELECT min(tag) FROM t WHERE tag > #`,
	`SELECT t.*, u.name FROM u JOIN t ON t.n = u.n WHERE u.id = # ORDER BY t.id`,
	`SELECT t.*, u.name FROM t JOIN u ON t.tag = u.id WHERE u.name = 'u#' ORDER BY t.id`,
	`SELECT t.id, u.id FROM u LEFT JOIN t ON t.tag = u.id WHERE u.id IN (#, 3, 4) ORDER BY 2`,
	`SELECT t.id, r.id FROM u, t, t r WHERE r.tag = t.id AND t.n = u.n AND u.id = # ORDER BY 1`,
}

// Main's rows, its history, and the versions of a branch and of its parent are each too many to read.
func TestAddedIndexesSpareEveryLayer(t *testing.T) {
	w := newWorld(t, asideTables, Options{LargeTable: 100})
	view := w.fork(w.root)
	parent := w.open(view)
	w.main.script(`UPDATE t SET n = 750, mail = 'later ' || mail WHERE id % 2 = 0`)
	for _, sql := range asideMigration {
		parent.must(sql)
	}
	s := w.open(w.fork(view))
	s.must(`UPDATE t SET meta = meta || '{"seen": true}' WHERE id > 100`)
	w.main.script(`ANALYZE`)
	w.rewriter.fills.InvalidateAll()
	for _, sql := range append(asideQueries, `UPDATE t SET at = 1 WHERE tag = #`, `DELETE FROM t WHERE n = # RETURNING id`, `INSERT INTO t VALUES (-#, 1, 1, 'new#', NULL, -#)`) {
		s.must(strings.ReplaceAll(sql, "#", "200"))
		require.Less(t, s.reading(`^(t|t_pkey|[vh]1(_.*)?|side_index.*)$`, strings.ReplaceAll(sql, "#", "302")), 400, sql)
	}
	load := `INSERT INTO t SELECT -1000 - i, 1, 1, 'set' || i, NULL, -1000 - i FROM generate_series(1, 100) i`
	require.Less(t, s.reading(`^(t|t_pkey|h1(_.*)?)$`, load), 400)
	for _, taken := range []string{`'m1000', NULL`, `'m5', NULL`, `'SET5', NULL`, `NULL, 4`, `NULL, 1000`, `NULL, -302`} {
		require.Equal(t, "23505", s.outcome(`INSERT INTO t (id, at, mail, tag) VALUES (-1, 1, `+taken+`)`), taken)
		require.Equal(t, "23505", s.outcome(`INSERT INTO t (id, at, mail, tag) SELECT -i, 1, 'z' || i, -i FROM generate_series(1, 99) i UNION ALL SELECT -100, 1, `+taken), taken)
	}
}

// A query's tables are read through the general views if it has WITH queries of their names.
func TestAddedIndexesChangeNoAnswer(t *testing.T) {
	const unaided = `WITH t AS MATERIALIZED (TABLE t), u AS MATERIALIZED (TABLE u) `
	w, random := newWorld(t, asideTables, Options{LargeTable: 100}), rand.New(rand.NewPCG(1, 1))
	view := w.fork(w.root)
	sessions := []*session{w.open(view)}
	for _, sql := range asideMigration {
		sessions[0].must(sql)
	}
	queries := append(slices.Clone(asideQueries),
		`SELECT * FROM t WHERE id <> # ORDER BY tag DESC, id LIMIT 9`,
		`SELECT * FROM t WHERE id < 9 AND id <> # ORDER BY tag, id LIMIT 20`,
		`SELECT count(*) FROM t WHERE tag IS DISTINCT FROM #`,
		`SELECT count(*) FROM t LEFT JOIN u ON t.n = u.n AND u.id = # WHERE t.at = 5 OR true`)
	for round := range 4 {
		write := fmt.Sprintf(`UPDATE t SET n = (n + %d) %% 1500, at = (at * 3 + 1) %% 6007, meta = jsonb_build_object('rank', id + 1) WHERE id %% %d = 0`, round+1, []int{3, 50}[round%2])
		w.main.script(write + fmt.Sprintf(`; DELETE FROM t WHERE id %% 41 = %d`, round))
		s := sessions[len(sessions)-1]
		s.must(fmt.Sprintf(`DELETE FROM t WHERE id %% 37 = %d`, round))
		s.script("BEGIN") // which is open while another session fills
		s.must(write)
		other := w.open(view)
		other.must(fmt.Sprintf(`INSERT INTO t SELECT i, i %% 1500, i %% 6007, 'M' || i, NULL, i FROM generate_series(%d001, %[1]d600) i`, round+10))
		for _, reader := range append([]*session{other, nil, other}, sessions...) {
			if reader == nil {
				sql := strings.ReplaceAll(queries[round], "#", "30")
				require.Equal(t, s.must(unaided+sql), s.must(sql), sql)
				s.script("COMMIT")
				continue
			}
			for _, n := range random.Perm(len(queries))[:8] {
				sql := strings.ReplaceAll(queries[n], "#", fmt.Sprint(random.IntN(1600)))
				require.Equal(t, reader.must(unaided+sql), reader.must(sql), "round %d: %s", round, sql)
			}
		}
		w.rewriter.fills.InvalidateAll()
		if round%2 == 0 {
			view = w.fork(view)
			sessions = append(sessions, w.open(view))
		}
	}
}

func TestSiblingsThatAddOneIndexBuildItOnce(t *testing.T) {
	const filled = `SELECT count(*) FROM pg_class WHERE relname ~ '^side_index.*entries$' AND pg_relation_size(oid) > 0`
	w := newWorld(t, asideTables, Options{LargeTable: 100})
	migrate := func() branch.ID {
		view := w.fork(w.root)
		s := w.open(view)
		s.must(`ALTER TABLE t ADD tag int`)
		s.must(`CREATE UNIQUE INDEX ON t (mail)`)
		require.Equal(t, "5", s.must(`SELECT id FROM t WHERE mail = 'M5'`))
		require.Equal(t, "23505", s.outcome(`INSERT INTO t VALUES (0, 0, 0, 'M6')`))
		require.Equal(t, "1", w.main.must(filled))
		return view.Branch
	}
	for n, user := range []branch.ID{migrate(), migrate()} {
		require.NoError(t, w.rewriter.store.Fence(t.Context(), []branch.ID{user}))
		w.main.must(`SELECT tine_run.room_aside(1, 0)`)
		require.Equal(t, fmt.Sprint(1-n), w.main.must(filled), "it is emptied once its last user has gone")
	}
	migrate()
}

// After a load, all of main's history says that a row was absent. So the planner expects none of the old rows that an update then leaves there.
func TestAFillsWorkGrowsWithItsRowsWhateverTheStatisticsSay(t *testing.T) {
	w := newWorld(t, asideTables, Options{LargeTable: 100})
	s := w.open(w.fork(w.root))
	s.must(`CREATE UNIQUE INDEX ON t (mail)`)
	name, l := w.main.must(`SELECT left(oid::regclass::text, -length('_lacks')) FROM pg_class WHERE relname ~ '^side_index.*_lacks$'`), s.branch.lineage
	w.main.script(`TRUNCATE ` + name + `_entries, ` + name + `_covered; ALTER TABLE tine_rows.h1 SET (autovacuum_enabled = off);
		INSERT INTO t (id, at) SELECT -i, 0 FROM generate_series(1, 1000) i`)
	w.main.script(`ANALYZE tine_rows.h1`)
	w.main.script(`UPDATE t SET n = 0 WHERE id BETWEEN 1 AND 1000`)
	w.main.script(`DROP INDEX ` + w.main.must(`SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = '`+name+`_entries'::regclass`)) // as before the first fill

	plans, config := "", w.rewriter.store.Config().Config.Copy()
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { plans += notice.Message }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	require.NoError(t, conn.Exec(t.Context(), fmt.Sprintf(`SET tine.installing = on; LOAD 'auto_explain';
		SET auto_explain.log_min_duration = 0; SET auto_explain.log_level = notice;
		SET auto_explain.log_nested_statements = on; SET auto_explain.log_analyze = on; SET auto_explain.log_timing = off;
		CALL %s_fill('%s', '%s', '%s', 0, NULL, NULL)`, name, l.Cut, l.Branches, l.Snapshots)).Close())
	require.Contains(t, plans, "Anti Join")
	require.Empty(t, regexp.MustCompile(`Rows Removed by Join Filter: \d{5,}`).FindString(plans))
	require.Equal(t, "7000", w.main.must(`SELECT count(*) FROM `+name+`_entries`))
}

// A fill moves versions from the gaps to the entries. A check that read the entries before that, and the gaps after, would miss them.
func TestASetFindsADuplicateThatIsBeingCopied(t *testing.T) {
	w := newWorld(t, asideTables, Options{LargeTable: 100})
	s := w.open(w.fork(w.root))
	s.must(`CREATE UNIQUE INDEX ON t (mail)`)
	s.must(`SELECT id FROM t WHERE mail = 'M5'`)
	for n := range mostFills { // from here on only the test fills
		w.rewriter.filling[fmt.Sprint(n)] = new(filling)
	}
	s.must(`INSERT INTO t (id, at, mail) SELECT -i, 1, 'own' || i FROM generate_series(1, 600) i`)

	name, l := w.main.must(`SELECT left(oid::regclass::text, -length('_lacks')) FROM pg_class WHERE relname ~ '^side_index.*_lacks$'`), s.branch.lineage
	fill, err := w.rewriter.store.Pool().Begin(t.Context())
	require.NoError(t, err)
	defer func() { _ = fill.Rollback(t.Context()) }()
	_, err = fill.Exec(t.Context(), fmt.Sprintf(`CALL %s_fill('%s', '%s', '%s', 0, NULL, NULL); LOCK %[1]s_lacks`, name, l.Cut, l.Branches, l.Snapshots))
	require.NoError(t, err)
	failed := make(chan error, 1)
	go func() { // only its last row has a value to check
		_, err := s.query(`INSERT INTO t (id, at, mail) SELECT -1000 - i, 1, CASE i WHEN 100 THEN 'own7' END FROM generate_series(1, 100) i`)
		failed <- err
	}()
	require.Eventually(t, func() (waits bool) {
		const waiter = `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)) AND relation = $1::regclass)`
		return fill.QueryRow(t.Context(), waiter, name+"_lacks").Scan(&waits) == nil && waits
	}, time.Minute, 10*time.Millisecond, "the insert never came to read the gaps")
	require.NoError(t, fill.Commit(t.Context()))
	require.ErrorContains(t, <-failed, "23505")
	require.Equal(t, "600", w.main.must(`SELECT count(*) FROM `+name+`_entries WHERE tine_branch <> 0`))
}

func TestAnIndexThatIsLeftUnbuiltIsToldOf(t *testing.T) {
	w := newWorld(t, asideTables, Options{LargeTable: 100})
	view := w.fork(w.root)
	view.MaxBytes = 300 << 10
	for view, hint := range map[*branch.View]string{w.fork(w.root): "", view: "limit on bytes"} {
		s, warned := w.open(view), ""
		s.branch.Warn = func(warning *pgconn.PgError) { warned += warning.Hint }
		s.must(fmt.Sprintf(`CREATE INDEX ON t (lower(mail), (id + %d))`, view.Branch))
		read := s.reading(`^t(_pkey)?$`, `SELECT id FROM t WHERE lower(mail) = 'm5'`)
		require.Equal(t, hint == "", read < 100, "the first statement read %d rows", read)
		require.Equal(t, hint == "", warned == "")
		require.Contains(t, warned, hint)
	}
}

func TestCreateIndexBuildsItOrSaysWhyNot(t *testing.T) {
	const entries = `SELECT coalesce(sum(pg_relation_size(oid)), 0) FROM pg_class WHERE relname ~ '^side_index.*entries$'`
	w := newWorld(t, asideTables+`; CREATE TABLE log AS SELECT n FROM t; ANALYZE log;
		CREATE FUNCTION mine(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1)`, Options{LargeTable: 100})
	s, warned := w.open(w.fork(w.root)), ""
	s.branch.Warn = func(warning *pgconn.PgError) { warned += warning.Hint }
	for _, statements := range [][]string{{`CREATE INDEX ON t (mail)`}, {"BEGIN", `ALTER TABLE u ADD UNIQUE (name)`, "COMMIT"}} {
		before := w.main.must(entries)
		for _, sql := range statements {
			s.must(sql)
		}
		require.NotEqual(t, before, w.main.must(entries), statements)
	}
	built := w.main.must(entries)
	s.must(`ALTER TABLE t RENAME mail TO address`)
	s.must(`CREATE INDEX ON t (id, n)`) // which main's key serves
	require.Less(t, s.reading(`^t(_pkey)?$`, `SELECT id FROM t WHERE address = 'M5'`), 10)
	require.Equal(t, built, w.main.must(entries), "the first query found it built")
	require.Empty(t, warned)

	for _, sql := range []string{`CREATE INDEX ON log (n)`, `CREATE INDEX ON t (mine(address))`} {
		warned = ""
		s.must(sql)
		require.Equal(t, noStandIn, warned, sql)
	}
	s.must(`CREATE INDEX ON t (n)`)
	w.rewriter.built.InvalidateAll()
	for n := range mostFills {
		w.rewriter.filling[fmt.Sprint(n)] = new(filling)
	}
	warned = ""
	s.must(`SELECT id FROM t WHERE n = 5`)
	require.Equal(t, noTurn, warned)
}
