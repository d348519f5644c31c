package follow

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

var (
	seed   = flag.Uint64("seed", 1, "of the random tests")
	rounds = flag.Int("rounds", 25, "of the random tests")
)

const busySchema = `
	CREATE TABLE items (id int PRIMARY KEY, n int NOT NULL, pad text);
	CREATE INDEX ON items (n);
	CREATE TABLE ledger (n int, note text);
	INSERT INTO items SELECT n, n, repeat('x', n) FROM generate_series(1, 200) n;
	INSERT INTO ledger SELECT n % 10 FROM generate_series(1, 50) n`

func randomWrite(random *rand.Rand) string {
	key := random.IntN(300)
	return fmt.Sprintf([]string{
		`UPDATE items SET n = n + 1 WHERE id = %d`,
		`UPDATE items SET n = n + 1 WHERE id = %d %% 5`,
		`UPDATE items SET id = 300 - id WHERE id = %d`,
		`DELETE FROM items WHERE id = %d`,
		`INSERT INTO items VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET n = 0`,
		`SAVEPOINT s; UPDATE items SET n = -1 WHERE id = %[1]d; ROLLBACK TO s; UPDATE items SET n = n * 2 %% 1000 WHERE id = %[1]d; RELEASE s`,
		`INSERT INTO ledger VALUES (%d %% 10), (0)`,
		`UPDATE ledger SET n = (n + 1) %% 10 WHERE ctid = (SELECT min(ctid) FROM ledger WHERE n = %d %% 10)`,
		`DELETE FROM ledger WHERE ctid IN (SELECT ctid FROM ledger WHERE n = %d %% 10 LIMIT 3)`,
		`SELECT pg_sleep(%d / 10000.0)`,
	}[random.IntN(10)], key)
}

// write keeps main busy with transactions that overlap, and commit in no order, until stop is called.
func (w *world) write(writers int) (stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	var group sync.WaitGroup
	for i := range writers {
		random := rand.New(rand.NewPCG(*seed, uint64(i)))
		group.Go(func() {
			for ctx.Err() == nil {
				conn, err := pgx.Connect(w.Context(), w.mainURL)
				if err != nil {
					continue
				}
				_, _ = conn.Exec(w.Context(), `SET lock_timeout = '20ms'; SET synchronous_commit = off`)
				for ctx.Err() == nil && !conn.IsClosed() {
					end := []string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(4)]
					if _, err := conn.Exec(w.Context(), "BEGIN;"+randomWrite(random)+";"+randomWrite(random)+";"+end); err != nil {
						_, _ = conn.Exec(w.Context(), "ROLLBACK")
					}
				}
				conn.Close(context.Background())
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	w.Cleanup(stop)
	return stop
}

const endFollowers = `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'tine follower'`

func TestEveryCutIsTheSameOnAHost(t *testing.T) {
	t.Parallel()
	name := fmt.Sprint("test", databases.Add(1))
	w := worldAt(t, newDatabase(t, mainURL, name), newDatabase(t, hostURL, name), busySchema)
	w.write(3)
	w.fork() // before there is a host
	w.join()
	others := []*Follower{w.node(), w.node()}
	random := rand.New(rand.NewPCG(*seed, 100))
	for round := range *rounds {
		switch random.IntN(10) {
		case 0, 1:
			ask[int](w, w.onMain, endFollowers)
		case 2, 3:
			ask[int](w, w.onHost, endFollowers)
		case 4:
			w.sql(fmt.Sprintf(`ALTER TABLE items ADD c%d int DEFAULT %s`, round, []string{"NULL", "7", "random() * 100"}[random.IntN(3)]))
		case 5:
			w.sql(`TRUNCATE ledger`)
		case 6:
			w.prune(false)
		case 7:
			w.prune(true)
		}
		fork := w.fork()
		var asking sync.WaitGroup
		for _, other := range others {
			asking.Go(func() { assert.NoError(t, other.Reach(t.Context(), fork.Cut.Rows)) })
		}
		w.compare(fork, w.forks[random.IntN(len(w.forks))])
		asking.Wait()
		if gone := random.IntN(len(w.forks)); len(w.forks) > 5 {
			w.forks = append(w.forks[:gone], w.forks[gone+1:]...)
		}
	}
	for _, fork := range w.forks {
		onMain, onHost := w.session(w.main, fork), w.session(w.host, fork)
		for _, query := range []string{
			`SELECT * FROM items ORDER BY id`, `SELECT * FROM items WHERE id = 3`, `SELECT id FROM items WHERE n = 0 ORDER BY 1`,
			`SELECT * FROM items ORDER BY id LIMIT 20`, `SELECT n, count(*) FROM ledger GROUP BY n ORDER BY n`,
		} {
			require.Equal(t, onMain.must(query), onHost.must(query), query)
		}
	}
}

// A crash takes back commits that were visible, and reuses their ids.
func TestEitherServerMayCrash(t *testing.T) {
	t.Parallel()
	var servers [2]*postgres.Server
	var configs [2]postgres.Config
	start := func(i int) {
		var err error
		servers[i], err = postgres.Start(t.Context(), configs[i])
		require.NoError(t, err)
	}
	for i := range servers {
		var err error
		configs[i], err = postgrestest.Config(filepath.Join(t.TempDir(), "postgres"))
		require.NoError(t, err)
		configs[i].Settings["wal_writer_delay"], configs[i].Settings["wal_writer_flush_after"] = "10s", "1GB"
		start(i)
		t.Cleanup(func() { servers[i].Crash() })
	}
	w := worldAt(t, configs[0].URL(), configs[1].URL(), busySchema+`; CREATE TABLE cache (id serial PRIMARY KEY)`)
	w.join()
	w.write(2)
	for round := range max(4, *rounds/6) {
		w.sql(`INSERT INTO cache DEFAULT VALUES`)
		w.forks = w.forks[len(w.forks)/2:]
		w.compare(w.fork())
		servers[round%2].Crash()
		start(round % 2)
		w.main, w.host, w.onMain = open(t, w.mainURL, 0), open(t, w.hostURL, 1), dial(t, w.mainURL)
		w.check()
	}

	// Main's unlogged rows outlive a crash of the host. For one of main's, see TestCutsRefuseTheUnloggedTablesThatACrashEmptied.
	w.sql(`CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY); INSERT INTO scratch DEFAULT VALUES`)
	w.compare(w.fork())
	// Nor are a table's rows lost because its OID on main is that of something unlogged on the host.
	_, err := w.host.Pool().Exec(t.Context(), `UPDATE tine.tables SET leaves = ARRAY['tine.lives'::regclass::oid] WHERE id = 1`)
	require.NoError(t, err)
	servers[1].Crash()
	start(1)
	w.host = open(t, w.hostURL, 1)
	w.check()
}

func TestMainKeepsNothingForASilentHost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, busySchema)
	w.check()
	w.prune(true)
	const history = `SELECT count(*) FROM tine_rows.h1`
	w.unwatched(func() {
		for range 5 {
			w.sql(`UPDATE items SET n = n + 1; UPDATE ledger SET n = n + 1`)
		}
		w.prune(false)
		require.Equal(t, 1000, ask[int](w, w.onMain, history), "held back")
		w.sql(`UPDATE tine.followers SET heard = now() - interval '61 minutes'`)
		w.prune(false)
		require.Equal(t, 400, ask[int](w, w.onMain, history), "what the fork and its merge need")
	})
	w.check()
}

func TestAPausedNodeLosesItsTurnAndItsDuty(t *testing.T) {
	t.Parallel()
	w := newWorld(t, busySchema)
	w.check()
	paused := dial(t, w.hostURL)
	w.unwatched(func() {
		_, err := paused.Exec(t.Context(), `SELECT tine.take_turn(), pg_advisory_lock(tine.lock_key(-11)); BEGIN; DELETE FROM tine_main.t1`)
		require.NoError(t, err)
	})
	w.sql(`UPDATE items SET n = 0`)
	w.check()
	_, err := paused.Exec(t.Context(), `COMMIT`)
	require.Error(t, err)
}

func TestALongTransactionHoldsNoForkBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, busySchema)
	w.check()
	slow := dial(t, w.mainURL)
	_, err := slow.Exec(t.Context(), `BEGIN; UPDATE items SET pad = repeat('y', 20000) WHERE id > 50; DELETE FROM ledger WHERE n > 2; PREPARE TRANSACTION 'slow'`)
	require.NoError(t, err)
	w.sql(`UPDATE items SET n = 0 WHERE id < 10`)
	w.check()
	w.prune(true)
	w.sql(`COMMIT PREPARED 'slow'`)
	w.check()
}

func TestAHostThatLeavesLeavesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, furniture)
	w.check()
	w.Close()
	require.NoError(t, Dismiss(t.Context(), w.main, 1))
	require.NoError(t, w.host.Uninstall(t.Context()))
	w.prune(false)
	require.Zero(t, ask[int](w, w.onMain, `SELECT (SELECT count(*) FROM tine.followers) + (SELECT count(*) FROM tine.changes)`))
	require.Empty(t, ask[string](w, w.onHost, `SELECT concat(
		(SELECT string_agg(nspname, ' ') FROM pg_namespace WHERE oid >= 16384), (SELECT string_agg(typname, ' ') FROM pg_type WHERE oid >= 16384),
		(SELECT string_agg(proname, ' ') FROM pg_proc WHERE oid >= 16384))`))

	w.host = open(t, w.hostURL, 2)
	w.join()
	w.check()
}

func TestOnlyAnEmptyTwinOfMainIsEnlisted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, busySchema)
	require.NoError(t, Enlist(t.Context(), w.main, w.host), "again")
	require.ErrorContains(t, Enlist(t.Context(), w.main, open(t, w.hostURL, 2)), "another row host")
	require.ErrorContains(t, Enlist(t.Context(), w.main, open(t, w.mainURL, 2)), "main's own database")

	other := newDatabase(t, hostURL, "other")
	_, err := dial(t, other).Exec(t.Context(), `CREATE TABLE precious ()`)
	require.NoError(t, err)
	err = Enlist(t.Context(), w.main, open(t, other, 2))
	require.ErrorContains(t, err, `Its name is "other"`)
	require.ErrorContains(t, err, "holds public.precious")
}

// Plans are made while the history is empty, and kept.
func TestAPullReadsOnlyWhatIsNew(t *testing.T) {
	t.Parallel()
	w := newWorld(t, busySchema)
	w.check()
	w.Close()
	tables, err := readTables(t.Context(), w.onHost)
	require.NoError(t, err)
	pool := connect(t.Context(), w.main, onMain)
	defer pool.Close()
	conn, err := pool.Acquire(t.Context())
	require.NoError(t, err)
	defer conn.Release()
	const read = `SELECT sum(pg_stat_get_xact_blocks_fetched(oid)) FROM pg_class WHERE relnamespace = 'tine_rows'::regnamespace`
	for _, history := range []int{0, 50} {
		w.sql(strings.Repeat(`UPDATE items SET n = n + 1; COMMIT;`, history))
		cut := w.fork().Cut.Rows.Snapshot
		since := cut.String()
		w.sql(`UPDATE items SET n = 0 WHERE id = 200`)
		_, err := conn.Exec(t.Context(), `BEGIN`)
		require.NoError(t, err)
		before := ask[int](w, conn.Conn(), read)
		require.Equal(t, []int64{1}, ask[[]int64](w, conn.Conn(), tables.written, since))
		_, err = conn.Exec(t.Context(), tables.copied[1].sql("fetch"), since, bulk)
		require.NoError(t, err)
		// Each transaction that was open at the cut, in any database of the server, costs both statements a search.
		require.Less(t, ask[int](w, conn.Conn(), read)-before, 20+4*len(cut.Running))
		_, err = conn.Exec(t.Context(), `COMMIT`)
		require.NoError(t, err)
	}
}

func TestABulkWriteToAnEmptyTableTakesLinearWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n, id)`)
	w.check()
	w.sql(`INSERT INTO t VALUES (0)`, `DELETE FROM t`)
	w.check()
	const rows = 30_000
	w.sql(fmt.Sprintf(`INSERT INTO t SELECT n, n FROM generate_series(1, %d) n`, rows))
	w.reach(w.fork().Cut.Rows)
	w.sql(`DELETE FROM t WHERE id % 2 = 0`)
	w.compare(w.fork())
	w.Close()
	const written = `SELECT n_tup_del FROM pg_stat_user_tables WHERE relid = 'tine_main.t1'::regclass`
	require.Eventually(t, func() bool { return ask[int](w, w.onHost, written) >= rows/2 }, patience, 50*time.Millisecond)
	require.Less(t, ask[int](w, w.onHost, `SELECT heap_blks_hit + idx_blks_hit FROM pg_statio_user_tables WHERE relid = 'tine_main.t1'::regclass`), 25*rows)
}

func TestAnEnlistmentThatFailedLateCanBeRepeated(t *testing.T) {
	t.Parallel()
	w := worldAt(t, newDatabase(t, mainURL, "late"), newDatabase(t, hostURL, "late"), busySchema)
	require.NoError(t, w.host.Install(t.Context()))
	_, err := w.host.Pool().Exec(t.Context(), `CREATE FUNCTION tine.unfurnish() RETURNS point LANGUAGE sql RETURN NULL::point`)
	require.NoError(t, err)
	require.ErrorContains(t, Enlist(t.Context(), w.main, w.host), "cannot change return type")
	_, err = w.host.Pool().Exec(t.Context(), `DROP FUNCTION tine.unfurnish`)
	require.NoError(t, err)
	w.join()
	w.fork()
	w.check()
}
