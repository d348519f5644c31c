package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/standin/postgres"
)

func (w *ownMain) skipTo(steps ...uint64) {
	w.server.Shutdown()
	for _, next := range steps {
		require.NoError(w, postgres.Age(w.Context(), w.config, next))
	}
	w.restart()
}

// shows requires the same answer from every form of read, on both servers.
func (w *world) shows(fork *branch.View, want string) {
	w.Helper()
	for _, store := range []*rowstore.Store{w.main, w.host} {
		s := w.session(store, fork)
		for _, query := range []string{
			`SELECT state FROM jobs WHERE id = 1`,
			`SELECT DISTINCT state FROM jobs`,
			`SELECT DISTINCT state FROM jobs WHERE id IN (1, 2, 999)`,
			`SELECT DISTINCT j.state FROM jobs j JOIN jobs other USING (id)`,
			`SELECT state FROM jobs ORDER BY id DESC LIMIT 1`,
		} {
			require.Equal(w, []string{want}, s.must(query), query)
		}
		require.Equal(w, []string{"400"}, s.must(`SELECT count(*) FROM jobs`))
		require.Empty(w, s.must(`SELECT state FROM jobs WHERE id = 999`))
	}
}

func TestCutsOutliveTheWraparoundOfTransactionIDs(t *testing.T) {
	t.Parallel()
	w := newOwnMain(t, "wraparound", `CREATE TABLE jobs (id int PRIMARY KEY, state text)`)
	w.sql(`DO $$ BEGIN FOR n IN 1..400 LOOP INSERT INTO jobs VALUES (n, 'first'); COMMIT; END LOOP; END $$`)
	writer := uint64(ask[int64](w.world, w.onMain, `SELECT xmin::text::int8 FROM jobs WHERE id = 1`))
	old := w.fork()

	w.skipTo(1<<30, 1<<31+1<<20)
	w.sql(`INSERT INTO jobs VALUES (999, 'late')`)
	w.shows(old, "first")
	w.sql(`DELETE FROM jobs WHERE id = 999`)

	w.skipTo(3<<30, 1<<32+writer)
	wrapped := w.fork()
	w.sql(`BEGIN`)
	require.True(t, ask[bool](w.world, w.onMain, `SELECT bool_or(xmin = pg_current_xact_id()::xid) FROM jobs`), "a frozen row seems to be this transaction's")
	w.sql(`UPDATE jobs SET state = 'between'`, `SAVEPOINT s`, `UPDATE jobs SET state = 'second'`, `COMMIT`)
	second := w.fork()
	w.sql(`UPDATE jobs SET state = 'third'`, `INSERT INTO jobs VALUES (999, 'late')`)
	w.shows(old, "first")
	w.shows(wrapped, "first")
	w.shows(second, "second")
}

// After a rewrite every row seems to be the transaction's own, and the user's trigger fires before Tine's.
func TestHistoryIsExactWhenTriggersFireOutOfOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE jobs (id int PRIMARY KEY, state text);
		INSERT INTO jobs SELECT n, 'first' FROM generate_series(1, 400) n;
		CREATE FUNCTION advance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE jobs SET state = state || '+' WHERE id = NEW.id AND length(state) < 3; RETURN NULL; END $$;
		CREATE TRIGGER advance AFTER INSERT OR UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION advance()`)
	first := w.fork()
	w.sql(`ALTER TABLE jobs ADD noise float DEFAULT random(); UPDATE jobs SET state = 'a'`)
	second := w.fork()
	w.sql(`UPDATE jobs SET state = 'b'; INSERT INTO jobs VALUES (999, 'c')`)
	w.shows(first, "first")
	w.shows(second, "a++")
	w.prune(false)
	require.Zero(t, ask[int](w, w.onMain, `SELECT count(*) FROM tine.doubts`))
}

func TestHistoryIsExactWhenAKeyReturnsBeforeItsRemovalFires(t *testing.T) {
	t.Parallel()
	const revive = `CREATE FUNCTION revive() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO jobs VALUES (OLD.id, 'between'); UPDATE jobs SET state = 'second' WHERE id = OLD.id; RETURN NULL; END $$;
		CREATE TRIGGER revive AFTER DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION revive();`
	for name, change := range map[string]string{
		"swap":      `UPDATE jobs SET id = 401 - id, state = 'between'; UPDATE jobs SET state = 'second'`,
		"duplicate": `SET CONSTRAINTS ALL DEFERRED; INSERT INTO jobs SELECT id, 'second' FROM jobs; DELETE FROM jobs WHERE state = 'first'`,
		"trigger":   `DELETE FROM jobs`,
		"rewrite":   `INSERT INTO jobs VALUES (999, 'between'); ALTER TABLE jobs ADD more float DEFAULT random(); UPDATE jobs SET state = 'second'; DELETE FROM jobs WHERE id = 999`,
	} {
		t.Run(name, func(t *testing.T) {
			setup := `CREATE TABLE jobs (id int PRIMARY KEY DEFERRABLE, state text); INSERT INTO jobs SELECT n, 'first' FROM generate_series(1, 400) n;`
			if name == "trigger" {
				setup += revive
			}
			w := newWorld(t, setup)
			first := w.fork()
			w.sql(`ALTER TABLE jobs ADD noise float DEFAULT random();` + change)
			second := w.fork()
			w.sql(`UPDATE jobs SET state = 'third'`)
			w.shows(first, "first")
			w.shows(second, "second")
		})
	}
}
