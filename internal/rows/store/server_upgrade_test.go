package rowstore

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// upgradeScript replaces the data directory by pg_upgrade's copy of it. $1 has the old programs, $3 the new ones, and $2 and $4 say if each keeps checksums.
const upgradeScript = `
	mv data old; mv old/pg_hba.conf rules; echo 'local all all trust' > old/pg_hba.conf
	case "$2 $4" in 'on '*) sums=--data-checksums;; 'off on') sums=--no-data-checksums;; *) sums=;; esac
	"$3/initdb" -D data -U postgres -E UTF8 --no-sync $sums
	"$3/pg_upgrade" -b "$1" -B "$3" -d old -D data -U postgres -s "$PWD" --no-sync || { grep -h -A 20 'error:' data/pg_upgrade_output.d/*/log/*dump_*.log; exit 1; }
	mv rules data/pg_hba.conf`

const programsSQL = `SELECT setting FROM pg_config WHERE name = 'BINDIR' UNION ALL SELECT current_setting('data_checksums')`

// It goes from the version under test to the newest one installed.
func TestForksOutlivePgUpgrade(t *testing.T) {
	dir, err := os.MkdirTemp("", "upgrade") // which the server's account can reach by name
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	config, err := postgrestest.Config(dir)
	require.NoError(t, err)
	server, err := postgres.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(server.Crash)
	w := worldAt(t, config.URL(), awkwardSchema(t)+`; INSERT INTO events VALUES (1, 1, 'before')`)
	fork := w.fork(main)
	w.put(fork, "events", "2, 2, 'unmerged'")
	w.sql(`ALTER TYPE mood RENAME VALUE 'low' TO 'down'`)
	w.sql(`UPDATE pg_attribute SET attoptions = NULL`) // Debian's build of 15 gives every column one that other builds reject
	customers := w.rows(fork, "customers")
	t.Setenv("TINE_POSTGRES_BIN", "")
	newest := &world{TB: t, conn: connect(t, postgrestest.Start(t))}
	dump := func() string { // without the server's version, and the qualifiers that only older ones give a view's columns
		script := newest.tool("pg_dump", "--schema-only", w.address)
		require.NotContains(t, script, "tine")
		return regexp.MustCompile(`-- Dumped from .*|\borders\.`).ReplaceAllString(script, "")
	}
	before, settings := dump(), append(w.query(programsSQL), newest.query(programsSQL)...)
	require.NotEmpty(t, before)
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
	if settings[0] != settings[2] { // a newer version names NOT NULL constraints, and spells a view in another way
		for _, mended := range w.audit() {
			require.Regexp(t, `^(table|view) [^,]*$`, mended, "no history is distrusted")
		}
	}
	require.Empty(t, w.audit())
	require.Equal(t, "(1,1,before) (2,2,unmerged)", w.rows(fork, "events"))
	require.Equal(t, before, dump())
	w.sql(`DROP TYPE mood CASCADE`)
	require.Equal(t, customers, w.rows(fork, "customers"))

	require.NoError(t, w.Uninstall(t.Context()))
	require.Empty(t, w.query(`SELECT inhrelid::text FROM pg_inherits WHERE inhparent < 16384
		UNION ALL SELECT relname FROM pg_class WHERE relrewrite <> 0 UNION ALL SELECT tgname FROM pg_trigger WHERE tgparentid = oid
		UNION ALL SELECT objoid::text FROM pg_init_privs WHERE initprivs::text ~ 'tine' OR pg_describe_object(classoid, objoid, objsubid) IS NULL`))
}
