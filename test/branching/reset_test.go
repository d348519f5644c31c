package branching_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

func (s *site) checkpoint() *site { return open(s.t, s.area, shared.Snapshot(s.t, s.Name)) }

func (s *site) reset(to *site) {
	s.t.Helper()
	_, err := shared.Client.Reset(s.t.Context(), api.ResetRequest{Branch: s.Name, To: to.Name})
	require.NoError(s.t, err)
}

func scalar[T any](t *testing.T, conn *pgx.Conn, sql string) (value T) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&value))
	return value
}

func requireState(t *testing.T, code string, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	var failure *pgconn.PgError
	require.ErrorAs(t, err, &failure, sql)
	require.Equal(t, code, failure.Code, "%s: %v", sql, err)
}

func TestAResetKeepsAllButTheData(t *testing.T) {
	ctx, parent := t.Context(), newSite(t).fork()
	parent.set("inherited", "parent")
	forks, err := shared.Client.Branches(ctx, api.ForkRequest{From: parent.Name, TTLSeconds: 3600, Labels: map[string]string{"area": parent.area}})
	require.NoError(t, err)
	b := open(t, parent.area, forks[0])
	defer b.discard()
	b.set("kept", "before")
	checkpoint := b.checkpoint()
	before := b.read()

	b.set("kept", "after")
	b.set("added", "after")
	b.exec("ALTER TABLE %s ADD extra int")
	child, later, after := b.fork(), b.checkpoint(), b.read()
	guess := checkpoint.merge(api.MergeRequest{Into: b.Name})
	require.False(t, guess.Landed)
	require.Contains(t, guess.Note, fmt.Sprintf("tine reset %s --to %s", b.Name, checkpoint.Name))
	require.Equal(t, fmt.Sprintf("reset %s to %s\n", b.Name, checkpoint.Name), shared.Tine(t, "reset", b.Name, "--to", checkpoint.Name))

	require.Equal(t, before, b.read())
	requireState(t, "42703", b.sql, "SELECT extra FROM "+b.area)
	for node := range 3 {
		require.Equal(t, before, open(t, b.area, b.Via(node)).read())
	}
	listed, err := shared.Client.ListAll(ctx, forks[0].Labels)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	listed[0].Depth = b.Depth
	require.Equal(t, b.Branch.Branch, listed[0])
	require.Equal(t, b.Credentials, shared.Branch(t, b.Name).Credentials)
	require.Equal(t, after, child.read())
	require.Contains(t, shared.Tine(t, "log", b.Name), "reset to "+checkpoint.Name)

	b.reset(later) // forwards
	require.Equal(t, after, b.read())
	b.exec("SELECT extra FROM %s")
	b.reset(checkpoint)
	b.set("next", "turn")

	diff, err := shared.Client.Diff(ctx, api.DiffRequest{Branch: b.Name})
	require.NoError(t, err)
	require.Equal(t, parent.Name, diff.Against)
	require.Len(t, diff.Changes, 6)
	child.set("own", "child")
	diff, err = shared.Client.Diff(ctx, api.DiffRequest{Branch: child.Name})
	require.NoError(t, err)
	require.Equal(t, b.Name, diff.Against)
	require.Len(t, diff.Changes, 3)
	require.Equal(t, b.Name, child.merge(api.MergeRequest{DryRun: true}).Into)

	require.Equal(t, parent.Name, b.merge(api.MergeRequest{}).Into)
	require.Equal(t, everywhere("inherited", "parent", "kept", "before", "next", "turn"), parent.read())
}

func TestWhatAResetRefuses(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	prepared := main.fork()
	prepared.set("grader", "secret")
	withGrader := prepared.checkpoint()
	b := prepared.fork()
	own := b.checkpoint()
	b.set("k", "v")
	want := b.read()

	reset := func(c *client.Client, name, to string) error {
		_, err := c.Reset(ctx, api.ResetRequest{Branch: name, To: to})
		return err
	}
	require.ErrorIs(t, reset(shared.Client, "main", own.Name), client.ErrInvalid)
	require.ErrorIs(t, reset(shared.Client, b.Name, prepared.Name), client.ErrInvalid)
	require.ErrorIs(t, reset(shared.Client, b.Name, ""), client.ErrInvalid)
	require.ErrorIs(t, reset(shared.Client, b.Name, "missing"), client.ErrNotFound)
	require.ErrorIs(t, reset(shared.Client, own.Name, withGrader.Name), client.ErrReadOnly)
	forker, _ := bearing(t, api.TokenRequest{Can: []string{"fork", "merge", "discard"}, Under: b.Name})
	require.ErrorIs(t, reset(forker, b.Name, own.Name), client.ErrDenied)
	agent, _ := bearing(t, api.TokenRequest{Can: []string{"fork", "reset"}, Under: b.Name})
	require.ErrorIs(t, reset(agent, b.Name, withGrader.Name), client.ErrDenied)
	require.ErrorIs(t, reset(agent, prepared.Name, own.Name), client.ErrDenied)
	require.Equal(t, want, b.read())

	// Reach follows the handle, wherever the admin has pointed it.
	under, _ := bearing(t, api.TokenRequest{Can: []string{"open"}, Under: withGrader.Name})
	b.reset(withGrader)
	denied[client.Branch](t)(under.Branch(ctx, b.Name))
	require.NoError(t, reset(agent, b.Name, own.Name))

	// A repeat is no second reset.
	request := api.ResetRequest{RequestID: rand.Text(), Branch: b.Name, To: own.Name}
	_, err := agent.Reset(ctx, request)
	require.NoError(t, err)
	b.set("k", "v")
	_, err = agent.Reset(ctx, request)
	require.NoError(t, err)
	require.Equal(t, want, b.read())
}

func TestASessionOutlastsAResetAndItsTransactionDoesNot(t *testing.T) {
	ctx, b := t.Context(), newSite(t).fork()
	b.set("k", "before")
	checkpoint := b.checkpoint()
	connect := func(sql ...string) *pgx.Conn {
		conn := cluster.SQL(t, b.Branch)
		for _, statement := range sql {
			_, err := conn.Exec(ctx, statement)
			require.NoError(t, err)
		}
		return conn
	}
	insert := func(key string) string { return fmt.Sprintf("INSERT INTO %s VALUES ('%s', 'lost')", b.area, key) }
	idle := connect("SET work_mem = '7MB'", "LISTEN news", "SELECT pg_advisory_lock(7)")
	pinned := connect("CREATE TEMP TABLE notes AS SELECT 1 AS n", "PREPARE one AS SELECT v FROM "+b.area+" WHERE k = 'k'")
	b.set("k", "after")

	for _, pause := range []time.Duration{0, time.Second} { // after which the door has aborted them
		writer, committer, quitter := connect("BEGIN", insert("a")), connect("BEGIN", insert("b")), connect("BEGIN", insert("c"))
		reader, saver := connect("BEGIN", "TABLE "+b.area), connect("BEGIN ISOLATION LEVEL REPEATABLE READ", insert("d"), "SAVEPOINT s")
		b.reset(checkpoint)
		time.Sleep(pause)
		requireState(t, "40001", committer, "COMMIT")
		for _, conn := range []*pgx.Conn{writer, reader, saver} {
			requireState(t, "40001", conn, "TABLE "+b.area)
			requireState(t, "25P02", conn, "TABLE "+b.area)
		}
		_, _ = saver.Exec(ctx, "ROLLBACK TO s")
		requireState(t, "40001", saver, "COMMIT")
		for _, conn := range []*pgx.Conn{writer, reader, quitter, committer, saver} {
			if conn != committer && conn != saver {
				_, err := conn.Exec(ctx, "ROLLBACK")
				require.NoError(t, err)
			}
			require.Equal(t, "before", scalar[string](t, conn, "SELECT string_agg(v, ',') FROM "+b.area))
		}
	}

	require.Equal(t, "7MB", scalar[string](t, idle, "SHOW work_mem"))
	require.Equal(t, idle.PgConn().PID(), scalar[uint32](t, idle, "SELECT pg_backend_pid()"))
	require.Equal(t, 1, scalar[int](t, pinned, "SELECT n FROM notes"))
	require.Equal(t, "before", scalar[string](t, pinned, "EXECUTE one"))
	fresh := connect("NOTIFY news, 'one'", "SELECT pg_notify('news', 'two')")
	require.False(t, scalar[bool](t, fresh, "SELECT pg_try_advisory_lock(7)"))
	for _, want := range []string{"one", "two"} {
		heard, err := idle.WaitForNotification(ctx)
		require.NoError(t, err)
		require.Equal(t, want, heard.Payload)
	}
	require.True(t, scalar[bool](t, idle, "SELECT pg_advisory_unlock(7)"))

	resetDuring := func(sleep func()) {
		var sleeper sync.WaitGroup
		sleeper.Go(sleep)
		require.Eventually(t, func() bool {
			return scalar[bool](t, idle, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
		}, time.Minute, 10*time.Millisecond)
		b.reset(checkpoint)
		sleeper.Wait()
	}
	b.set("k", "after")
	resetDuring(func() { // a lone read is repeated, on the new state
		var got string
		assert.NoError(t, fresh.QueryRow(ctx, "SELECT v FROM "+b.area+", pg_sleep(CASE v WHEN 'after' THEN 50 ELSE 0 END) WHERE k = 'k'").Scan(&got))
		assert.Equal(t, "before", got)
	})
	resetDuring(func() { requireState(t, "40001", fresh, "BEGIN; SELECT pg_sleep(50)") })

	b.discard()
	_, err := idle.Exec(ctx, "TABLE "+b.area) // a query of constants would pass no fence, and its node may have yet to hear
	require.Error(t, err)
	_, err = idle.Exec(ctx, "SELECT 1")
	require.Error(t, err, "the session has ended")
}

func TestAResetTakesBackTheOtherDatabases(t *testing.T) {
	b := newSite(t).fork()
	in := func(database string) *pgx.Conn {
		other := b.Branch
		other.Doors.Database = database
		return cluster.SQL(t, other)
	}
	run := func(conn *pgx.Conn, sql string) {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	run(b.sql, "CREATE DATABASE kept")
	run(b.sql, "CREATE DATABASE dropped")
	kept := in("kept")
	run(kept, "CREATE TABLE t AS SELECT 1 AS n")
	checkpoint := b.checkpoint()
	run(kept, "UPDATE t SET n = 2")
	run(b.sql, "DROP DATABASE dropped")
	run(b.sql, "CREATE DATABASE added")
	added := in("added")

	for range 2 {
		b.reset(checkpoint)
		require.Equal(t, 1, scalar[int](t, kept, "SELECT n FROM t"))
		require.Equal(t, 1, scalar[int](t, in("kept"), "SELECT n FROM t"))
		run(kept, "UPDATE t SET n = 3")
	}
	require.Equal(t, "dropped,kept", scalar[string](t, b.sql, "SELECT string_agg(datname, ',' ORDER BY datname) FROM pg_database WHERE datname IN ('added', 'dropped', 'kept')"))
	_, err := added.Exec(t.Context(), "SELECT 1")
	require.Error(t, err)
}

// Each snapshot has its number in every store, and the branch is reset to them in order. So no reader may see the number fall.
func TestNoReaderSeesPartOfAReset(t *testing.T) {
	source := newSite(t).fork()
	var steps []*site
	for i := range 25 {
		source.set("n", fmt.Sprintf("%03d", i))
		steps = append(steps, &site{Branch: shared.Snapshot(t, source.Name)})
	}
	b := open(t, source.area, shared.Fork(t, steps[0].Name))
	var (
		mu      sync.Mutex
		highest string
		done    atomic.Bool
		readers sync.WaitGroup
	)
	note := func(seen string) string {
		mu.Lock()
		defer mu.Unlock()
		highest = max(highest, seen)
		return highest
	}
	for node := range 3 {
		for _, store := range stores {
			reader := open(t, b.area, b.Via(node))
			readers.Go(func() {
				for !done.Load() {
					floor, found := note(""), contents{}
					if !assert.NoError(t, reader.readStore(t.Context(), store, found)) || !assert.GreaterOrEqual(t, found[place{store, "n"}], floor, store) {
						return
					}
					note(found[place{store, "n"}])
				}
			})
		}
	}
	for i, step := range steps {
		b.reset(step)
		note(fmt.Sprintf("%03d", i))
		time.Sleep(10 * time.Millisecond)
	}
	done.Store(true)
	readers.Wait()
}

func TestAResetFailsTheMergesThatItOvertakes(t *testing.T) {
	ctx, target := t.Context(), newSite(t).fork()
	source := target.fork()
	checkpoints := map[*site]*site{target: target.checkpoint(), source: source.checkpoint()}
	for _, moved := range []*site{target, source} {
		source.set("k", "v")
		reached, release := shared.Stall(t, "merge.files-staged")
		decided, outcome := shared.Arm(t, "move.decided", "0s"), make(chan error)
		go func() {
			_, err := shared.Client.Merge(ctx, api.MergeRequest{Branch: source.Name})
			outcome <- err
		}()
		require.Eventually(t, reached, time.Minute, time.Millisecond)
		var resetting sync.WaitGroup
		resetting.Go(func() { moved.reset(checkpoints[moved]) }) // which may wait for the merge's locks
		require.Eventually(t, decided, time.Minute, time.Millisecond)
		release()
		resetting.Wait()
		require.ErrorIs(t, <-outcome, client.ErrOvertaken)
		require.Empty(t, target.read())
	}

	source.set("k", "v")
	landed := source.mustLand(target)
	target.reset(checkpoints[target])
	_, err := shared.Client.Merge(ctx, api.MergeRequest{Branch: source.Name, AfterMerge: &landed.ID})
	require.ErrorIs(t, err, client.ErrOvertaken)
	_, err = shared.Client.Revert(ctx, api.RevertRequest{Merge: landed.ID})
	require.ErrorIs(t, err, client.ErrNotFound)
	source.mustLand(target) // which has stepped over its receipt too
	require.Equal(t, everywhere("k", "v"), target.read())
}

func TestWhatAResetStepsOverIsReclaimed(t *testing.T) {
	b := newSite(t).fork()
	b.set("k", "kept")
	checkpoint := b.checkpoint()
	held := func() (sum int64) {
		for _, store := range awaitStatus(t, measured).Stores {
			if store.Store != branch.Rows { // whose count is an estimate
				sum += store.Held.Versions
			}
		}
		return sum
	}
	before := held()
	retired := shared.AwaitReclaim(t).Retired
	for round := range 5 {
		for i := range 20 {
			b.set(fmt.Sprint(round, "-", i), "stepped over")
		}
		b.reset(checkpoint)
	}
	require.Eventually(t, func() bool { return held() < before+50 }, time.Minute, 200*time.Millisecond) // of 200; the first 40 leave tombstones while the checkpoint lives
	require.LessOrEqual(t, shared.AwaitReclaim(t).Retired, retired+1)                                   // the one that the checkpoint is of
	require.Equal(t, everywhere("k", "kept"), b.read())
}

func TestAResetOutlivesItsCoordinator(t *testing.T) {
	for _, step := range []string{"decided", "rows-fenced", "fenced"} {
		main := newSite(t)
		// The manifest's leader helps with a move that is slow, and may be the first at the step. So there are clients of two nodes.
		via := byAddress(shared.Fork(t, main.Name))
		b, spare := elsewhere(main, via[1]), elsewhere(main, via[2])
		b.set("k", "before")
		checkpoint := shared.Snapshot(t, b.Name)
		b.set("k", "after")
		direct, err := client.New(client.Config{URL: "http://" + shared.Plan.Nodes[0].Control, Token: shared.Plan.Token})
		require.NoError(t, err)
		nodes, pids := shared.Plan.NodeNames(), map[string]int{}
		for _, node := range nodes {
			pids[node] = shared.PID(t, node)
			shared.Hold(t, node)
		}
		reached := shared.Arm(t, "move."+step, "kill")
		ctx, abandon := context.WithCancel(t.Context())
		go func() { _, _ = direct.Reset(ctx, api.ResetRequest{Branch: b.Name, To: checkpoint.Name}) }()
		require.Eventually(t, reached, time.Minute, time.Millisecond)
		abandon()
		died := func(node string) bool {
			pid, _ := shared.Dir.PID(node)
			return pid != pids[node]
		}
		require.Eventually(t, func() bool { return slices.ContainsFunc(nodes, died) }, time.Minute, time.Millisecond)
		if died(nodes[1]) {
			b = spare
		}
		if step == "decided" { // nothing is fenced or acknowledged, so the old state may show until recovery. Once one store shows the new, all must.
			require.Eventually(t, func() bool { return scalar[string](t, b.sql, "SELECT v FROM "+b.area) == "before" }, time.Minute, time.Millisecond)
		}
		require.Equal(t, everywhere("k", "before"), b.read(), step)
		for _, node := range nodes {
			shared.Up(t, node)
		}
	}
}
