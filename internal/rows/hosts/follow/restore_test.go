package follow

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// ownMain is a world whose main is on a server that the test may stop.
type ownMain struct {
	*world
	config postgres.Config
	server *postgres.Server
}

func newOwnMain(t *testing.T, database, setup string) *ownMain {
	config, err := postgrestest.Config(filepath.Join(t.TempDir(), "postgres"))
	require.NoError(t, err)
	config.Database = database
	w := &ownMain{config: config}
	w.server, err = postgres.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { w.server.Crash() })
	w.world = worldAt(t, config.URL(), newDatabase(t, hostURL, database), setup)
	w.join()
	return w
}

// restart starts main's server, which has stopped, and a node.
func (w *ownMain) restart() {
	w.Close()
	var err error
	w.server, err = postgres.Start(w.Context(), w.config)
	require.NoError(w, err)
	w.main, w.onMain = open(w, w.mainURL, branch.MainHost), dial(w, w.mainURL)
	w.Follower = w.node()
}

func TestCutsRefuseTheUnloggedTablesThatACrashEmptied(t *testing.T) {
	t.Parallel()
	w := newOwnMain(t, "unlogged", `CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1);
		CREATE UNLOGGED TABLE cache (id serial PRIMARY KEY, note text); CREATE UNLOGGED TABLE heap (id int);
		CREATE TABLE later (id int PRIMARY KEY); CREATE UNLOGGED TABLE dropped (id int PRIMARY KEY);
		INSERT INTO cache DEFAULT VALUES; INSERT INTO heap VALUES (1); INSERT INTO later VALUES (1); INSERT INTO dropped VALUES (1)`)
	before := w.fork()
	w.sql(`ALTER TABLE later SET UNLOGGED`)
	w.server.Shutdown()
	w.restart()
	require.Equal(t, []string{"1"}, w.session(w.main, before).must(`SELECT id FROM cache`), "a shutdown loses nothing")
	w.check()

	w.Close()
	w.sql(`INSERT INTO cache DEFAULT VALUES`)
	w.server.Crash()
	var err error
	w.server, err = postgres.Start(t.Context(), w.config)
	require.NoError(t, err)
	w.onMain = dial(t, w.mainURL)
	w.sql(`DROP TABLE dropped`, `INSERT INTO cache VALUES (7)`) // before any node is back
	w.server.Shutdown()
	w.restart()

	after := w.fork()
	w.compare(after)
	for _, store := range []*rowstore.Store{w.main, w.host} {
		s := w.session(store, before)
		for _, query := range []string{`TABLE cache`, `SELECT * FROM cache WHERE id = 1`, `SELECT count(*) FROM heap`, `TABLE later`, `TABLE dropped`} {
			_, err := s.try(query)
			require.ErrorContains(t, err, "a crash of the database emptied", query)
		}
		require.Error(t, store.Export(t.Context(), before, io.Discard))
		require.Equal(t, []string{"1"}, s.must(`TABLE kept`))
		require.Equal(t, []string{"7"}, w.session(store, after).must(`SELECT id FROM cache`))
	}
}

func TestAHostThatIsAheadOfARestoredMainIsRefused(t *testing.T) {
	t.Parallel()
	w := newOwnMain(t, "restored", busySchema)
	w.check()
	w.server.Shutdown()
	backup := w.config.Dir + ".backup"
	require.NoError(t, exec.Command("cp", "-a", w.config.Dir, backup).Run())
	w.restart()
	w.sql(strings.Repeat(`UPDATE items SET n = n + 1 WHERE id = 1; COMMIT;`, 100))
	lost, err := w.main.Horizon(t.Context())
	require.NoError(t, err)
	w.reach(lost)
	require.NoError(t, Vet(t.Context(), w.main, w.host))

	w.server.Shutdown()
	require.NoError(t, os.RemoveAll(w.config.Dir))
	require.NoError(t, os.Rename(backup, w.config.Dir))
	w.restart()
	for _, commits := range []int{1, 500} { // behind the host, and then past it
		w.sql(strings.Repeat(`UPDATE items SET n = 0 WHERE id = 2; COMMIT;`, commits))
		w.fork() // whose marker has the number of the lost one
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		require.Error(t, w.Reach(ctx, w.fork().Cut.Rows))
		cancel()
		require.ErrorContains(t, Vet(t.Context(), w.main, w.host), "main has lost commits")
	}
}

func TestAHostFollowsUnderAnySettings(t *testing.T) {
	t.Parallel()
	w := newWorld(t, awkwardSchema(t))
	w.check()
	w.Close()
	for _, setting := range []string{
		`quote_all_identifiers = on`, `array_nulls = off`, `xmloption = document`, `extra_float_digits = -10`, `DateStyle = 'SQL, DMY'`,
		`IntervalStyle = sql_standard`, `bytea_output = escape`, `transform_null_equals = on`, `standard_conforming_strings = off`, `backslash_quote = off`,
		`plpgsql.variable_conflict = use_variable`, `plpgsql.extra_errors = 'all'`, `client_min_messages = error`,
	} {
		for _, conn := range []*pgx.Conn{w.onMain, w.onHost} {
			_, err := conn.Exec(t.Context(), `ALTER DATABASE `+conn.Config().Database+` SET `+setting)
			require.NoError(t, err)
		}
	}
	w.main, w.host, w.onMain = open(t, w.mainURL, branch.MainHost), open(t, w.hostURL, 1), dial(t, w.mainURL)
	w.Follower = w.node()
	w.sql(`CREATE TABLE odd (id int PRIMARY KEY, tags text[], part xml, ratio float8, day date, span interval, blob bytea, pair pair)`,
		`INSERT INTO odd VALUES (1, ARRAY[NULL, 'NULL'], xmlparse(CONTENT 'a <b/>'), 1 / 3.0, '2020-02-03', '-1 day +2 hours', E'\\\\x00ff')`,
		`ALTER TABLE odd ADD more float8 DEFAULT 2 / 3.0, ADD since date DEFAULT '2020-02-03'`, `UPDATE orders SET qty = qty + 1`)
	w.check()
	w.sql(`UPDATE odd SET id = 2`, `ALTER TABLE odd DROP ratio`, `TRUNCATE events`)
	w.check()
}
