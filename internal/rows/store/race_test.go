package rowstore

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// begin returns another session on main, in a transaction that has run sql.
func (w *world) begin(sql string) *pgx.Conn {
	conn := connect(w, w.address)
	_, err := conn.Exec(w.Context(), "BEGIN;"+sql)
	require.NoError(w, err)
	return conn
}

func (w *world) end(conn *pgx.Conn) {
	_, err := conn.Exec(w.Context(), "COMMIT")
	require.NoError(w, err)
}

// waiters finds the sessions that wait for another session of their database, or for a prepared transaction.
// Other waits pass by themselves: for another test's database over a shared catalog, for a vacuum, or to extend a table.
const waiters = `SELECT '' FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock' AND wait_event <> 'extend'
	AND pg_blocking_pids(pid) && ARRAY(SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' UNION SELECT 0)`

// blocked starts work, and returns once some session waits for another's lock.
func (w *world) blocked(work func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	for len(done) == 0 && len(w.query(waiters)) == 0 {
		time.Sleep(time.Millisecond)
	}
	return done
}

func (w *world) background(sql string) <-chan error {
	conn := connect(w, w.address)
	return w.blocked(func() error { _, err := conn.Exec(w.Context(), sql); return err })
}

func TestMergeYieldsToAnOpenTransaction(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ engineer, table, row, conflict string }{
		"same row":         {`UPDATE orders SET qty = 0`, "orders", "1, 1, 9", `both_changed orders {"id":1}`},
		"same new key":     {`INSERT INTO orders VALUES (2, 1, 0)`, "orders", "2, 1, 9", `both_changed orders {"id":2}`},
		"same unique":      {`INSERT INTO customers VALUES (8, 'x')`, "customers", "9, 'x'", `unique customers {"id":9}`},
		"parent deleted":   {`DELETE FROM customers WHERE id = 2`, "orders", "2, 2, 9", `foreign_key orders {"id":2}`},
		"child added":      {`INSERT INTO orders VALUES (2, 3, 0)`, "customers", "3", `foreign_key customers {"id":3}`},
		"deferrable":       {`INSERT INTO seats VALUES (1, 1)`, "seats", "2, 1", `unique seats {"id":2}`},
		"row without keys": {`UPDATE log SET n = 2`, "log", "1", `both_changed log {"n":1}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, shop+`CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE DEFERRABLE); CREATE TABLE log AS SELECT 1 AS n`)
			a := w.fork(main)
			w.write(a, c.table, len(c.row) == 1, []string{c.row})
			engineer := w.begin(c.engineer)
			plan := w.plan(a, main)
			_, err := w.Stage(t.Context(), plan)
			require.ErrorIs(t, err, branch.ErrBusy)

			var staging branch.Staging
			done := w.blocked(func() (err error) { staging, err = w.Stage(t.Context(), plan); return err })
			w.end(engineer)
			if err := <-done; err != nil {
				require.ErrorIs(t, err, branch.ErrBusy)
			} else {
				require.Equal(t, []string{c.conflict}, summary(staging.Conflicts))
			}
			w.refused(a, main, c.conflict)
		})
	}
}

func TestMainWaitsForAStagedMerge(t *testing.T) {
	t.Parallel()
	const counters = `CREATE TABLE counters (id int PRIMARY KEY, name text UNIQUE, n int); INSERT INTO counters VALUES (1, 'a', 0), (2, 'b', 0);`
	for name, c := range map[string]struct{ engineer, state, want string }{
		"update":        {`UPDATE orders SET qty = qty + 1 WHERE id = 1`, "", "(1,1,10) (2,2,1) (1,b,5) (2,a,0)"},
		"swapped row":   {`UPDATE counters SET n = n + 1 WHERE id = 1`, "", "(1,1,9) (2,2,1) (1,b,6) (2,a,0)"},
		"cascade":       {`DELETE FROM customers WHERE id = 2`, "", "(1,1,9) (1,b,5) (2,a,0)"},
		"parent is out": {`INSERT INTO orders VALUES (3, 3, 0)`, sqlstate.ForeignKeyViolation, "(1,1,9) (2,2,1) (1,b,5) (2,a,0)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, shop+counters)
			a := w.fork(main)
			w.put(a, "orders", "1, 1, 9", "2, 2, 1")
			w.put(a, "counters", "1, 'b', 5", "2, 'a', 0")
			w.remove(a, "customers", "3")
			plan := w.plan(a, main)
			_, err := w.Stage(t.Context(), plan)
			require.NoError(t, err)
			during := w.fork(main)
			done := w.background(c.engineer)
			require.NoError(t, w.Commit(t.Context(), plan.ID))
			require.Equal(t, c.state, sqlstate.Of(<-done))
			require.Equal(t, c.want, w.rows(main, "orders")+" "+w.rows(main, "counters"))
			require.Equal(t, "(1,1,5) (1,a,0) (2,b,0)", w.rows(during, "orders")+" "+w.rows(during, "counters"))
		})
	}
}

func TestCutsIgnoreOpenTransactions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop)
	early := w.begin(`SELECT pg_current_xact_id()`) // has the smaller id, and commits last
	w.sql(`UPDATE orders SET qty = 6`)
	_, err := early.Exec(t.Context(), `SAVEPOINT s; UPDATE orders SET qty = 7; RELEASE s; SAVEPOINT s; UPDATE orders SET qty = 8`)
	require.NoError(t, err)
	w.sql(`INSERT INTO orders VALUES (2, 1, 1)`)
	during := w.fork(main)
	w.reclaim()
	w.end(early)
	after := w.fork(main)

	stale := w.begin(`SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders`)
	w.sql(`DELETE FROM orders WHERE id = 1`)
	between := w.fork(main)
	_, err = stale.Exec(t.Context(), `INSERT INTO orders VALUES (1, 1, 9); COMMIT`)
	require.NoError(t, err)
	last := w.fork(main)
	w.sql(`UPDATE orders SET id = id + 10`)
	w.reclaim()

	for view, want := range map[*branch.View]string{during: "(1,1,6) (2,1,1)", after: "(1,1,8) (2,1,1)", between: "(2,1,1)", last: "(1,1,9) (2,1,1)"} {
		require.Equal(t, want, w.rows(view, "orders"))
	}
}

func TestFenceAndDrop(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop)
	a := w.fork(main)
	writer := w.begin(`SELECT tine.begin_write(2); INSERT INTO ` + w.table(a, "orders").Versions() + ` (tine_branch, c1) VALUES (2, 7)`)
	stale := w.begin(`SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT tine.check_open(2)`)
	w.discard(a)
	for conn, sql := range map[*pgx.Conn]string{w.conn: `SELECT tine.check_open(2)`, stale: `SELECT tine.begin_write(2)`} {
		_, err := conn.Exec(t.Context(), sql)
		require.Equal(t, CodeDiscarded, sqlstate.Of(err))
	}
	w.reclaim()
	w.end(writer)
	w.reclaim()
	require.Zero(t, w.versions())
}

func TestAnOldForkKeepsOnlyWhatItSees(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE items AS SELECT generate_series(1, 100) AS id, 0 AS n; ALTER TABLE items ADD PRIMARY KEY (id)`)
	old := w.fork(main)
	want := w.rows(old, "items")
	for range 5 {
		passing := w.fork(main)
		w.sql(`UPDATE items SET n = n + 1 WHERE id <= 50`)
		w.sql(`DELETE FROM items WHERE id > 50`)
		w.reclaim()
		w.sql(`INSERT INTO items SELECT generate_series(51, 100), 1`)
		w.put(old, "items", "1, 0")
		w.reclaim()
		w.discard(passing)
	}
	w.reclaim()
	require.Equal(t, want, w.rows(old, "items"))
	require.Equal(t, 201, w.versions(), "for each key, the row that the fork sees and the last change; and the fork's own row")
}

// TestTransfersUnderLoad has engineers move money on main, with savepoints and by
// deleting and inserting, while forks are taken, merged and reclaimed.
func TestTransfersUnderLoad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE accounts AS SELECT generate_series(0, 39) AS id, 100 AS n; ALTER TABLE accounts ADD PRIMARY KEY (id)`)
	var engineers errgroup.Group
	var stop atomic.Bool
	for seed := range uint64(3) {
		conn, random := connect(t, w.address), rand.New(rand.NewPCG(seed, 0))
		engineers.Go(func() error {
			for ; !stop.Load(); time.Sleep(2 * time.Millisecond) {
				_, err := conn.Exec(t.Context(), fmt.Sprintf(`
					BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; UPDATE accounts SET n = n - 1 WHERE id = %d; RELEASE s;
					WITH gone AS (DELETE FROM accounts WHERE id = %d RETURNING *) INSERT INTO accounts SELECT id, n + 1 FROM gone; COMMIT`,
					random.IntN(20), 20+random.IntN(20)))
				if sqlstate.Of(err) == "40001" {
					_, err = conn.Exec(t.Context(), "ROLLBACK")
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	balances := func(view *branch.View) []string {
		return w.query(`SELECT n::text FROM (` + render("plain rows", lineage.Table{Table: w.table(view, "accounts"), Layers: lineage.Of(view, nil)}) + `) t ORDER BY id`)
	}
	seen := map[*branch.View][]string{}
	for i := range 60 {
		a := w.fork(main)
		from, to := i%20, 20+i%20
		before := balances(a)
		w.put(a, "accounts", fmt.Sprint(from, ", ", before[from], " - 7"), fmt.Sprint(to, ", ", before[to], " + 7"))
		seen[a] = balances(a)
		plan := w.plan(a, main)
		if _, err := w.Stage(t.Context(), plan); err != nil {
			require.ErrorIs(t, err, branch.ErrBusy)
		}
		require.NoError(t, w.Commit(t.Context(), plan.ID))
		if len(w.live) > 4 {
			w.discard(w.live[i%4])
		}
		w.reclaim()
		for _, view := range w.live {
			require.Equal(t, seen[view], balances(view))
		}
		require.Equal(t, []string{"40 4000"}, w.query(`SELECT count(*) || ' ' || sum(n::int) FROM unnest($1::text[]) n`, seen[a]))
	}
	stop.Store(true)
	require.NoError(t, engineers.Wait())
}

func TestBranchesGiveWayToMainsDDL(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop+`CREATE ROLE tine_branch_idler LOGIN SUPERUSER PASSWORD 'idler'`)
	idler := connect(t, w.address+"&user=tine_branch_idler&password=idler")
	_, err := idler.Exec(t.Context(), `DELETE FROM orders`)
	require.ErrorContains(t, err, "a branch cannot write to main")
	_, err = idler.Exec(t.Context(), `BEGIN; TABLE orders`)
	require.NoError(t, err)
	w.sql(`ALTER TABLE orders ADD note text`)
	require.Error(t, idler.Ping(t.Context()))
}

func TestATombstoneSparesARowThatArrivesMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop)
	a := w.fork(main)
	w.put(a, "orders", "2, 1, 1")
	w.remove(a, "orders", "2")
	plan := w.plan(a, main)
	engineer := w.begin(`INSERT INTO orders VALUES (2, 2, 2)`)
	_, err := w.Stage(t.Context(), plan)
	require.NoError(t, err)
	w.end(engineer)
	between := w.fork(main)
	require.NoError(t, w.Commit(t.Context(), plan.ID))
	require.Equal(t, "(1,1,5) (2,2,2)", w.rows(between, "orders"))

	w.put(a, "orders", "2, 3, 3")
	w.refused(a, main, `both_changed orders {"id":2}`)
}

func TestTinesOwnTransactionsEndWhenTheirNodeFallsSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, shop)
	for _, pool := range []*conns.Pool{w.admin, w.cuts, w.Store.merges, w.decisions, w.Store.reclaim, w.imports, w.exports} {
		conn, err := pool.Acquire(t.Context())
		require.NoError(t, err)
		defer conn.Release()
		_, err = conn.Exec(t.Context(), `BEGIN; SELECT FROM public.orders FOR SHARE`)
		require.NoError(t, err)
	}
	w.sql(`SET statement_timeout = '15s'`)
	w.sql(`DELETE FROM orders`)
}

// muted is a connection on which nothing more passes once silence has closed.
type muted struct {
	net.Conn
	silence, end <-chan struct{}
}

func (m muted) hang() {
	select {
	case <-m.silence:
		<-m.end
	default:
	}
}

func (m muted) Read(p []byte) (int, error)  { m.hang(); return m.Conn.Read(p) }
func (m muted) Write(p []byte) (int, error) { m.hang(); return m.Conn.Write(p) }

func TestAnExportEndsWithItsNodeButNotWithASlowReader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t AS SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 30000) n`)
	fork, far, silence := w.fork(main), open(t, w.address), make(chan struct{})
	config := far.admin.Config()
	dial := config.ConnConfig.DialFunc
	config.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return muted{conn, silence, t.Context().Done()}, err
	}
	t.Cleanup(far.admin.Close)
	var err error
	far.admin, err = w.group.Open(t.Context(), config)
	require.NoError(t, err)

	start := func(store *Store) io.Reader {
		reader, writer := io.Pipe()
		context.AfterFunc(t.Context(), func() { reader.Close() })
		go func() { writer.CloseWithError(store.Export(t.Context(), fork, writer)) }()
		_, err := io.CopyN(io.Discard, reader, 1<<20)
		require.NoError(t, err)
		return reader
	}
	slow := start(w.Store)
	start(far)
	// An export may have parallel workers, which count as their leader.
	const holders = `SELECT count(DISTINCT coalesce(leader_pid, pid, 0))::text FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
		WHERE relation = 't'::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		  AND backend_type IS DISTINCT FROM 'autovacuum worker'`
	require.Equal(t, []string{"2"}, w.query(holders))
	close(silence)
	require.Eventually(t, func() bool { return w.query(holders)[0] == "1" }, 15*time.Second, 100*time.Millisecond)
	_, err = io.Copy(io.Discard, slow)
	require.NoError(t, err)
}

func TestAKeyKeepsOneOriginForEachCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)`)
	origins := func() string {
		w.reclaim()
		return w.query(`SELECT count(*)::text FROM ` + w.table(main, "t").Origins())[0]
	}
	land := func(times int) {
		for range times {
			winner := w.fork(main)
			w.put(winner, "t", "1, 1")
			w.merge(winner, main)
			w.discard(winner)
		}
	}
	oldest := w.fork(main)
	land(3)
	between := w.fork(main)
	land(3)
	require.Equal(t, "2", origins())
	w.sql(`UPDATE t SET n = 2`)
	w.sql(`UPDATE t SET n = 3`)
	require.Equal(t, "2", origins(), "later writes descend from the second")
	w.discard(between)
	require.Equal(t, "1", origins())
	w.discard(oldest)
	require.Equal(t, "0", origins())
}

// A rename describes every object again, and waits at a view that another transaction has locked.
func TestARenameKeepsWhatOthersDoToAViewMeanwhile(t *testing.T) {
	t.Parallel()
	for change, want := range map[string][]string{`CREATE OR REPLACE VIEW a AS SELECT 'second' AS word`: {"'second'"}, `DROP VIEW a`: nil} {
		w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int); CREATE VIEW a AS SELECT 'first' AS word`)
		w.fork(main)
		engineer := w.begin(change)
		renamed := w.background(`ALTER TABLE t RENAME n TO m`)
		w.end(engineer)
		require.NoError(t, <-renamed, change)

		catalog, err := w.Catalog(t.Context(), w.fork(main))
		require.NoError(t, err)
		described, err := json.Marshal(catalog.Views)
		require.NoError(t, err)
		require.Equal(t, want, regexp.MustCompile(`'\w+'`).FindAllString(string(described), -1), change)
	}
}

func TestMainsDDLWinsADeadlockWithAMergeThatHoldsItOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	merge := w.begin(`SET LOCAL lock_timeout = '3s'; SELECT pg_advisory_xact_lock(tine.schema_lock())`)
	altered := w.background(`ALTER TABLE t ADD more int`)
	_, err := merge.Exec(t.Context(), `LOCK t`)
	require.Error(t, err)
	require.NoError(t, <-altered)
}
