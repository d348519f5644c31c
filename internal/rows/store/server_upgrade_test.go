package rowstore

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// upgradeScript replaces the data directory by pg_upgrade's copy of it. $1 has the programs, and $2 is an option of initdb's.
const upgradeScript = `
	mv data old; mv old/pg_hba.conf rules; echo 'local all all trust' > old/pg_hba.conf
	"$1/initdb" -D data -U postgres -E UTF8 --no-sync $2
	"$1/pg_upgrade" -b "$1" -B "$1" -d old -D data -U postgres -s "$PWD" --no-sync
	mv rules data/pg_hba.conf`

func TestForksOutlivePgUpgrade(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("", "upgrade") // which the server's account can reach by name
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	config, err := postgrestest.Config(dir)
	require.NoError(t, err)
	server, err := postgres.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(server.Crash)
	w := worldAt(t, config.URL(), awkwardSchema(t)+`; INSERT INTO events VALUES (1, 1, 'before')`)
	fork, dump := w.fork(main), w.tool("pg_dump", "--schema-only", w.address)
	w.put(fork, "events", "2, 2, 'unmerged'")
	settings := w.query(`SELECT setting FROM pg_config WHERE name = 'BINDIR'
		UNION ALL SELECT CASE current_setting('data_checksums') WHEN 'on' THEN '--data-checksums' ELSE '' END`)
	w.Close()
	server.Shutdown()

	upgrade := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", upgradeScript, "sh"}, settings...)...)
	upgrade.Dir, upgrade.Env = dir, []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C.UTF-8"}
	data, err := os.Stat(filepath.Join(dir, "data"))
	require.NoError(t, err)
	owner := data.Sys().(*syscall.Stat_t)
	upgrade.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid, NoSetGroups: true}}
	said, err := upgrade.CombinedOutput()
	require.NoError(t, err, string(said))

	server, err = postgres.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(server.Crash)
	w.conn = connect(t, w.address)
	w.sql(`UPDATE events SET what = 'after'`) // before any node is back
	w.Store = open(t, w.address)
	require.NoError(t, w.Install(t.Context()))
	require.Equal(t, "(1,1,before) (2,2,unmerged)", w.rows(fork, "events"))
	require.Equal(t, dump, w.tool("pg_dump", "--schema-only", w.address))
}
