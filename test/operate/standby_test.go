package operate_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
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

func TestOnlyAStandbyWithEveryAcknowledgedCommitIsServed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	direct(t, s.database.URL(), `CREATE TABLE t (id int PRIMARY KEY)`)
	behind := s.startStandby("behind")
	s.database.Settings["synchronous_standby_names"] = "ANY 1 (*)"
	ahead := s.startStandby("ahead")
	await(t, "both standbys", func() bool {
		return direct(t, s.database.URL(), `SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'`) == "2"
	})
	s.startFounders()
	s.tine("fork", "work")
	work := s.branch("work").DatabaseURL()
	direct(t, work, `INSERT INTO t VALUES (1)`)

	// A backup freezes the witness, and commits go on without it.
	s.tine("backup", s.path("tine.backup"), "--", "psql", work+"&sslrootcert="+filepath.Join(certs, "ca.pem"), "-c", `INSERT INTO t VALUES (2)`)
	await(t, "promotions to be trusted again", func() bool { return direct(t, behind.config.URL(), `SELECT synchronous FROM tine.timeline`) == "t" })

	// The reclaimer's next cut would give the loss away, so the fault comes just after one.
	const horizon = `SELECT horizon FROM tine.state`
	last := direct(t, behind.config.URL(), horizon)
	await(t, "a horizon", func() bool { return direct(t, behind.config.URL(), horizon) != last })
	behind.Crash()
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
