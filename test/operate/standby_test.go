package operate_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

type standby struct {
	*postgres.Server
	config postgres.Config
}

// startStandby copies the site's database while it is stopped, and has the copy follow it.
func (s *site) startStandby(name string) standby {
	config, err := postgrestest.Config(s.path(name))
	require.NoError(s.t, err)
	config.Password = s.database.Password
	config.Settings["primary_conninfo"] = s.database.URL()
	config.Settings["wal_retrieve_retry_interval"] = "50ms"
	s.server.Shutdown()
	require.NoError(s.t, exec.Command("cp", "-a", s.database.Dir, config.Dir).Run())
	require.NoError(s.t, exec.Command("touch", filepath.Join(config.Dir, "data", "standby.signal")).Run())
	s.startDatabase()
	server, err := postgres.Start(s.t.Context(), config)
	require.NoError(s.t, err)
	s.t.Cleanup(server.Crash)
	return standby{server, config}
}

// promote makes a standby that has stopped the site's database.
func (s *site) promote(next standby) {
	s.server.Crash()
	s.database.Dir, s.database.Settings = next.config.Dir, map[string]string{"fsync": "off"}
	s.startDatabase()
	require.Equal(s.t, "t", direct(s.t, s.database.URL(), `SELECT pg_promote()`))
}

// startWithStandbys returns a site whose commits wait for either of two standbys.
func startWithStandbys(t *testing.T, schema string) (s *site, behind, ahead standby) {
	s = newSite(t)
	direct(t, s.database.URL(), schema)
	behind = s.startStandby("behind")
	s.database.Settings["synchronous_standby_names"] = "ANY 1 (*)"
	ahead = s.startStandby("ahead")
	await(t, "both standbys", func() bool {
		return direct(t, s.database.URL(), `SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'`) == "2"
	})
	var err error
	s.bin, err = cluster.Build(true)
	require.NoError(t, errors.Join(err, os.Mkdir(s.path("faults"), 0o700)))
	s.env = map[int][]string{2: {"TINE_FAULT_DIR=" + s.path("faults")}}
	s.startFounders()
	return s, behind, ahead
}

// crashUnnoticed stops a standby once its promotion would be trusted. The reclaimer's next cut would give the loss away, so that is just after one.
func (s *site) crashUnnoticed(behind standby) {
	await(s.t, "promotions to be trusted", func() bool { return direct(s.t, behind.config.URL(), `SELECT synchronous FROM tine.timeline`) == "t" })
	const horizon = `SELECT horizon FROM tine.state`
	last := direct(s.t, behind.config.URL(), horizon)
	await(s.t, "a horizon", func() bool { return direct(s.t, behind.config.URL(), horizon) != last })
	behind.Crash()
}

func logIn(t *testing.T, url string) *pgconn.PgConn {
	conn, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	return conn
}

// begin sends some SQL, and does not wait for its outcome.
func begin(t *testing.T, conn *pgconn.PgConn, sql string) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := conn.Exec(t.Context(), sql).ReadAll()
		_ = conn.Close(t.Context())
		outcome <- err
	}()
	return outcome
}

func TestOnlyAStandbyWithEveryAcknowledgedCommitIsServed(t *testing.T) {
	t.Parallel()
	s, behind, ahead := startWithStandbys(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	s.tine("fork", "work")
	work := s.branch("work").DatabaseURL()
	direct(t, work, `INSERT INTO t VALUES (1)`)

	// A backup freezes the witness, and commits go on without it.
	s.tine("backup", s.path("tine.backup"), "--", "psql", work+"&sslrootcert="+filepath.Join(certs, "ca.pem"), "-c", `INSERT INTO t VALUES (2)`)

	s.crashUnnoticed(behind)
	direct(t, work, `INSERT INTO t VALUES (3)`)
	s.server.Crash()
	ahead.Crash()

	s.promote(behind)
	await(t, "status to say why", func() bool { return strings.Contains(s.tine("status"), "a standby that was behind") })
	briefly, cancel := context.WithTimeout(t.Context(), time.Second) // the door waits for a database that it can use
	defer cancel()
	conn, err := pgconn.Connect(briefly, work)
	if err == nil {
		_, err = conn.Exec(briefly, `TABLE t`).ReadAll()
	}
	require.Error(t, err)

	s.promote(ahead)
	s.tine("cluster", "wait")
	require.Equal(t, "123", direct(t, work, `SELECT id FROM t ORDER BY id`))
}

func TestAStandbyWithACommitsMarkerAndWithoutTheCommitIsRefused(t *testing.T) {
	t.Parallel()
	s, behind, ahead := startWithStandbys(t, `CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE DEFERRABLE INITIALLY DEFERRED)`)
	main := s.branch("main").DatabaseURL()
	rival, err := pgconn.Connect(t.Context(), s.database.URL())
	require.NoError(t, err)
	_, err = rival.Exec(t.Context(), `BEGIN; INSERT INTO t VALUES (0, 0)`).ReadAll()
	require.NoError(t, err)
	await(t, "the door to name its commits beforehand", func() bool {
		direct(t, s.database.URL(), `SELECT setval('tine.confirmations', 2)`)
		direct(t, main, `INSERT INTO t VALUES (-1, -1) ON CONFLICT (id) DO UPDATE SET n = -1`)
		return direct(t, s.database.URL(), `SELECT last_value FROM tine.confirmations`) == "1"
	})

	outcome := begin(t, logIn(t, main), `INSERT INTO t VALUES (1, 0)`) // which waits for the rival inside its commit
	var xid string
	await(t, "the commit to wait", func() bool {
		xid = direct(t, s.database.URL(), `SELECT coalesce(max(backend_xid::text), '') FROM pg_stat_activity WHERE wait_event = 'transactionid'`)
		return xid != ""
	})
	s.crashUnnoticed(behind)
	require.NoError(t, rival.Close(t.Context()))
	require.NoError(t, <-outcome)
	s.server.Crash()
	ahead.Crash()

	s.promote(behind)
	var status string
	await(t, "status to say why", func() bool { status = s.tine("status"); return strings.Contains(status, "a standby that was behind") })
	if !strings.Contains(status, "lacks cut marker") { // a slow machine has let the reclaimer's next cut come first
		require.Contains(t, status, "lacks transaction "+xid)
	}
	s.promote(ahead)
	s.tine("cluster", "wait")
	require.Equal(t, "1", direct(t, main, `SELECT id FROM t WHERE n = 0`))
}

func TestANodeThatWakesAfterAFailoverAcknowledgesNoLostCommit(t *testing.T) {
	t.Parallel()
	s, behind, ahead := startWithStandbys(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	s.tine("fork", "work")
	work := s.branch("work")
	through := func(node int) string {
		work.Doors.SQL = []string{s.addresses[node].SQL}
		return work.DatabaseURL()
	}
	direct(t, through(2), `INSERT INTO t VALUES (1)`)

	conn := logIn(t, through(2))
	s.crashUnnoticed(behind)
	require.NoError(t, os.Symlink("pause", s.path("faults", "witness.marked")))
	outcome := begin(t, conn, `INSERT INTO t VALUES (2)`)
	await(t, "the node to pause", func() bool { _, err := os.Lstat(s.path("faults", "witness.marked")); return err != nil })
	// After a stall, it may have paused at the reclaimer's cut, before it had read the insert.
	committed := direct(t, s.database.URL(), `SELECT count(*) FROM tine_rows.v1`) == "2"
	s.server.Crash()
	ahead.Crash()
	s.promote(behind)
	var served bool
	await(t, "the other nodes to judge the standby", func() bool {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if conn, err := pgconn.Connect(briefly, through(0)); err == nil {
			_, err = conn.Exec(briefly, `INSERT INTO t VALUES (3) ON CONFLICT DO NOTHING`).ReadAll()
			served = err == nil
		}
		return served || strings.Contains(s.logs(), "a standby that was behind") // if the reclaimer's next cut has come first
	})

	require.NoError(t, syscall.Kill(s.running[2].PID(), syscall.SIGCONT))
	if err := <-outcome; served && err == nil && !committed {
		require.Equal(t, "123", direct(t, through(0), `SELECT id FROM t ORDER BY id`))
	} else if served {
		require.Error(t, err)
		require.Equal(t, "13", direct(t, through(0), `SELECT id FROM t ORDER BY id`))
	}
}
