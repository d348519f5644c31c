package realdb_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/dev"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/test/cluster"
)

// runWith runs a cluster's only node, which is down, with leave to use main's server and with these limits.
func runWith(t *testing.T, c *cluster.Cluster, limits node.SQLLimits) (kill func()) {
	file := filepath.Join(string(c.Dir), "node1", "node.toml")
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	var config node.Config
	require.NoError(t, toml.Unmarshal(text, &config))
	config.RealDatabasesOnMain, config.SQLLimits = true, limits
	text, err = toml.Marshal(config)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, text, 0o600))
	process := c.Command(t, "node", "--config", file)
	require.NoError(t, process.Start())
	kill = sync.OnceFunc(func() { _, _ = process.Process.Kill(), process.Wait() })
	t.Cleanup(kill)
	require.Eventually(t, func() bool { return dev.Healthy(t.Context(), c.Plan.Nodes[0].Control) }, time.Minute, 50*time.Millisecond)
	return kill
}

func TestOnMainsServerWithinTheOperatorsLimits(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, Faults: true, Flags: []string{
		"--row-hosts=0", "--node-flag=--real-databases-on-main=false", "--postgres-set", "fsync=off", "--postgres-set", "max_connections=100",
	}})
	require.Contains(t, cluster.Run(t, c.Command(t, "fork", "--real-databases")).Stderr, "not allowed on main's server")
	c.Down(t, "node1")
	kill := runWith(t, c, node.SQLLimits{RealDatabases: 2, RealConnections: 4, Megabytes: 30, MemoryMegabytes: 100, IdleTransactionSeconds: 1})
	c.Tine(t, "fork", "work", "--real-databases")
	b := c.Branch(t, "work")
	admin := open(t, b, "postgres")
	admin.expect(`CREATE DATABASE test`, "", `CREATE DATABASE other`, "", `CREATE DATABASE third`, "53400")

	idle, growing, locking, heavy := open(t, b, "test"), open(t, b, "test"), open(t, b, "other"), open(t, b, "test")
	require.Equal(t, "53300", loginCode(t, b, "test"))
	idle.must(`BEGIN`)
	locking.expect(`SELECT count(pg_advisory_lock(n)) FROM generate_series(1, current_setting('max_locks_per_transaction')::int
		* (100 + current_setting('max_prepared_transactions')::int) / 3) n; SELECT pg_sleep(600)`, "53400")
	heavy.expect(`DO $$ DECLARE held text := repeat('x', 150000000); BEGIN PERFORM pg_sleep(600); END $$`, "53200")
	_, err := idle.WaitForNotification(t.Context())
	require.Equal(t, "25P03", codeOf(err))

	// The session may be ended before it commits. The table then keeps its size, as one made in that transaction would not.
	growing.must(`CREATE TABLE large (t text) WITH (autovacuum_enabled = false)`)
	_, _ = growing.run(`INSERT INTO large SELECT repeat('x', 1000) FROM generate_series(1, 20000)`)
	require.Equal(t, "53400", loginCode(t, b, "other"))
	admin.expect(`DROP DATABASE test`, "") // which waits for the session to be ended
	open(t, b, "other").must(`CREATE TABLE kept ()`)
	open(t, b, "other").expect(
		`SELECT count(*) FROM generate_series(1, 5000000)`, "53400", // which spills to a file
		`CREATE TEMP TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 30000); SELECT pg_sleep(600)`, "53400")

	// The limit on time comes alone, or on a slow machine it would end those statements first.
	kill()
	connect(t, c.Plan.DatabaseURL()).awaitNone(`SELECT pid FROM pg_stat_activity WHERE datname ^@ 'tine_real_'`) // and so no temporary table
	runWith(t, c, node.SQLLimits{StatementSeconds: 3})
	open(t, b, "other").expect(`SET statement_timeout = 0; SELECT pg_sleep(600)`, "57014")
}

// The server has room for 12,800 locks.
func TestABranchCannotFillWhatTheServerShares(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, Flags: []string{
		"--row-hosts=0", "--postgres-set", "fsync=off", "--postgres-set", "max_connections=100", "--postgres-set", "max_locks_per_transaction=64",
		"--postgres-set", "max_notify_queue_pages=8192",
	}})
	b := forkIn(t, c, api.ForkRequest{RealDatabases: new(true)})
	open(t, b, "postgres").expect(`CREATE DATABASE test`, "", `CREATE DATABASE other`, "")
	open(t, b, "test").expect(`SELECT count(pg_advisory_xact_lock(n)) FROM generate_series(1, 1000000) n`, "53400")

	const some = `SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 2000) n`
	open(t, b, "test").must(some)
	_, err := open(t, b, "other").run(some)
	require.Contains(t, []string{"", "53400"}, codeOf(err), "either session may be the one that ends")
	admin := connect(t, c.Plan.DatabaseURL())
	admin.awaitNone(`SELECT 1 FROM pg_locks OFFSET 3000`)

	for _, listener := range []string{`SELECT 'never reads again'`, `BEGIN`} {
		l := open(t, b, "test")
		l.must(`LISTEN news`)
		l.must(listener)
	}
	open(t, b, "test").must(`SELECT count(pg_notify('news', n || repeat('x', 7900))) FROM generate_series(1, 7000) n`)
	admin.awaitNone(`SELECT 1 WHERE pg_notification_queue_usage() > 0.25`)
}

// Detach removes Tine from main's server by the same statements.
func TestARemovedHostIsLeftClean(t *testing.T) {
	t.Parallel()
	connect(t, shared.Plan.DatabaseURL()).must(`CREATE ROLE copied`)
	b := forkIn(t, shared, api.ForkRequest{Host: "host2", RealDatabases: new(true)})
	once(t, b, "postgres", `CREATE DATABASE test`)
	open(t, b, "test").must(`CREATE TABLE granted (); GRANT SELECT ON granted TO copied`)
	shared.Tine(t, "host", "remove", "host2", "--discard")
	connect(t, shared.Plan.Databases()[2].URL()).expect(
		`SELECT datname FROM pg_database WHERE datname ^@ 'tine_' UNION ALL SELECT rolname FROM pg_roles WHERE oid >= 16384 AND NOT rolcanlogin`, "")
}

func TestCrashesLoseAndLeaveNothing(t *testing.T) {
	b := withDatabase(t)
	once(t, b, "test", `CREATE TABLE kept AS SELECT 7`)
	shared.Kill(t, "host1")
	require.Eventually(t, func() bool { return loginCode(t, b, "test") == "" }, time.Minute, 50*time.Millisecond)
	open(t, b, "test").must(`BEGIN; LOCK kept`)

	admin := open(t, b, "postgres")
	shared.Arm(t, "real.created", "kill")
	_, err := admin.run(`CREATE DATABASE orphan`)
	require.Error(t, err)
	require.Equal(t, "7", once(t, b.Via(1), "test", `TABLE kept`))
	require.Equal(t, "3D000", loginCode(t, b.Via(1), "orphan"))
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
	for _, name := range shared.Plan.NodeNames() {
		shared.Up(t, name)
	}
	t.Parallel() // the orphan goes only once it can no longer be recorded
	server(t).awaitNone(stored + ` UNION ALL ` + logins)
}

func TestAutovacuumKeepsToTheBranchsLimits(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, Faults: true, Flags: []string{"--row-hosts=0", "--postgres-set", "fsync=off", "--postgres-set", "autovacuum_naptime=1"}})
	c.Down(t, "node1")
	runWith(t, c, node.SQLLimits{Megabytes: 30, MemoryMegabytes: 100})
	admin := connect(t, c.Plan.DatabaseURL())
	for name, excess := range map[string]string{
		"memory": `held := repeat('x', 150000000)`,
		"bytes":  `INSERT INTO public.large SELECT repeat('x', 1000) FROM generate_series(1, 30000)`,
	} {
		c.Tine(t, "fork", name, "--real-databases")
		b := c.Branch(t, name)
		once(t, b, "postgres", `CREATE DATABASE test`)
		// The worker waits at a lock until the test has seen it. If it then outlasts its sleep, which is short of the limit on time, it leaves a mark.
		s := open(t, b, "test")
		s.must(`CREATE TABLE large (t text); CREATE TABLE indexed (n int);
			CREATE FUNCTION exceed() RETURNS int LANGUAGE plpgsql AS $$ DECLARE held text; BEGIN
				PERFORM pg_advisory_xact_lock(1); ` + excess + `; PERFORM pg_sleep(40), set_config('application_name', 'outlasted', false), pg_sleep(600); RETURN 1; END $$;
			CREATE FUNCTION key(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
				RETURN CASE WHEN current_setting('tine.database', true) IS NULL THEN public.exceed() ELSE n END; END $$;
			CREATE INDEX ON indexed (key(n)); INSERT INTO indexed SELECT generate_series(1, 500); SELECT pg_advisory_lock(1), pg_stat_force_next_flush()`)
		const waiter = `SELECT pid FROM pg_stat_activity WHERE backend_type = 'autovacuum worker' AND wait_event = 'advisory'`
		admin.awaitNone(`SELECT 1 WHERE NOT EXISTS (` + waiter + `)`)
		worker := `SELECT pid FROM pg_stat_activity WHERE pid = ` + admin.must(waiter)
		require.NoError(t, s.Close(t.Context()))
		admin.awaitNone(worker + ` AND application_name <> 'outlasted'`)
		admin.expect(worker, "")
	}
}

func TestADatabaseIsRealWhereTheServerSuits(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, Faults: true, Flags: []string{"--row-hosts=0", "--node-flag=--real-databases-on-main=false", "--postgres-set", "fsync=off"}})
	admin := connect(t, c.Plan.DatabaseURL())
	var b client.Branch
	made := func(choice *bool) string {
		parents, err := c.Client.Branches(t.Context(), api.ForkRequest{RealDatabases: choice})
		require.NoError(t, err)
		forks, err := c.Client.Branches(t.Context(), api.ForkRequest{From: parents[0].Name})
		require.NoError(t, err)
		b = forks[0]
		once(t, b, "postgres", `CREATE DATABASE test`)
		require.Equal(t, "7", once(t, b, "test", `CREATE TABLE t AS SELECT 7; TABLE t`))
		return admin.must(`SELECT count(*) FROM (` + stored + `) s`)
	}
	require.Equal(t, "0", made(nil), "on main's server")
	c.Down(t, "node1")
	kill := runWith(t, c, node.SQLLimits{RealDatabases: 4})
	require.Equal(t, "0", made(new(false)))
	require.Equal(t, "1", made(nil))
	require.Equal(t, "1", made(nil), "past a quarter of the limit")
	require.Equal(t, "2", made(new(true)))

	kill()
	admin.must(`CREATE SCHEMA extensions; CREATE EXTENSION citext; CREATE EXTENSION hstore SCHEMA extensions`)
	kill = runWith(t, c, node.SQLLimits{})
	require.Equal(t, "3", made(nil))
	require.Equal(t, "t 1", once(t, b, "test", `SELECT 'A'::citext = 'a'; CREATE EXTENSION citext; SELECT extensions.fetchval('a=>1', 'a')`))

	kill()
	admin.must(`CREATE EXTENSION earthdistance CASCADE`)
	kill = runWith(t, c, node.SQLLimits{})
	require.Equal(t, "3", made(nil), "beside an extension that a real one could not have")

	kill()
	admin.must(`DROP EXTENSION earthdistance`)
	rules := filepath.Join(string(c.Dir), "postgres/data/data/pg_hba.conf")
	text, err := os.ReadFile(rules)
	require.NoError(t, err)
	owner := admin.must(`SELECT rolname FROM pg_roles WHERE rolname ~ '^tine_branch_real_\d+$'`)
	require.NoError(t, os.WriteFile(rules, append([]byte("host all +"+owner+" all reject\n"), text...), 0o600))
	admin.must(`SELECT pg_reload_conf()`)
	runWith(t, c, node.SQLLimits{})
	require.Equal(t, "3", made(nil), "where their logins are refused")
}
