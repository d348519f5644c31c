package follow

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// holdCopies keeps a host from beginning any copy beside its pulls, which must first have this lock.
func (w *world) holdCopies() (release func()) {
	holder := dial(w, w.hostURL)
	_, err := holder.Exec(w.Context(), `SELECT pg_advisory_lock(tine.lock_key(-1000 - 2 * id)) FROM generate_series(1, 20) id`)
	require.NoError(w, err)
	return func() { require.NoError(w, holder.Close(w.Context())) }
}

func TestAMigrationHoldsUpOnlyItsTable(t *testing.T) {
	const rewrite = `ALTER TABLE big ALTER n TYPE bigint`
	for name, steps := range map[string][]string{
		"a new type":         {rewrite, `UPDATE big SET n = n + 1`},
		"a volatile default": {`ALTER TABLE big ADD r float8 DEFAULT random()`, `ALTER TABLE small ADD more int`, `DELETE FROM big WHERE id > 50`},
		"two in a row":       {rewrite, `ALTER TABLE big ADD r float8 DEFAULT random()`, `ALTER TABLE big DROP n`},
		"and a drop":         {rewrite, `DROP TABLE big`},
		"a backfill":         {`CREATE TABLE fresh (); ALTER TABLE small ADD more int; UPDATE big SET n = id`, `CREATE INDEX ON small (more)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY, n int); CREATE TABLE small (id serial PRIMARY KEY); INSERT INTO big SELECT generate_series(1, 100), 0`)
			w.reach(w.fork().Cut.Rows)
			idOf := func(name string) int64 {
				return ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = $1::text::regclass`, name)
			}
			small, release, holder := idOf("small"), w.holdCopies(), dial(t, w.hostURL)
			if name == "a backfill" {
				_, err := holder.Exec(t.Context(), ask[string](w, w.onHost, `SELECT format('BEGIN; SELECT FROM tine_main.t%s FOR UPDATE', $1::int8)`, idOf("big")))
				require.NoError(t, err)
			}
			for _, step := range steps {
				w.sql(step, `INSERT INTO small DEFAULT VALUES`)
				cut := w.fork().Cut.Rows
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				require.NoError(t, w.ReachIn(ctx, cut, func(id int64) bool { return id == small }))
				require.False(t, w.Holds(cut), step)
			}
			require.Equal(t, w.contents(w.main, w.forks[0]), w.contents(w.host, w.forks[0]))
			w.unwatched(func() { w.prune(false) })

			release()
			require.NoError(t, holder.Close(t.Context()))
			w.check()
		})
	}
}

func TestATableThatMainHasLockedHoldsUpNoOther(t *testing.T) {
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY, n int); CREATE TABLE small (id serial PRIMARY KEY); INSERT INTO big VALUES (1, 0)`)
			w.reach(w.fork().Cut.Rows)
			small, migrator := ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 'small'::regclass`), dial(t, w.mainURL)
			w.unwatched(func() {
				w.sql(`UPDATE big SET n = 1`)
				_, err := migrator.Exec(t.Context(), `BEGIN; ALTER TABLE big ADD more int; ALTER TABLE big ALTER n TYPE bigint`)
				require.NoError(t, err)
			})
			for range 2 {
				w.sql(`INSERT INTO small DEFAULT VALUES`)
				cut := w.fork().Cut.Rows
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				require.NoError(t, w.ReachIn(ctx, cut, func(id int64) bool { return id == small }))
				require.False(t, w.Holds(cut))
			}
			_, err := migrator.Exec(t.Context(), end)
			require.NoError(t, err)
			w.check()
		})
	}
}

func TestALockedTableThatAHostHasPulledIsStillServed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY)`)
	w.reach(w.fork().Cut.Rows)
	w.sql(`INSERT INTO big VALUES (1)`)
	w.reach(w.fork().Cut.Rows)
	w.sql(`BEGIN; LOCK big`)
	w.reach(w.fork().Cut.Rows)
}

func TestALockedTableThatAHostHasYetToCopyHoldsUpNoOther(t *testing.T) {
	const create, rewrite = `CREATE TABLE fresh (id int PRIMARY KEY); INSERT INTO fresh VALUES (1)`, `ALTER TABLE big ALTER n TYPE bigint`
	for name, steps := range map[string][2]string{
		"new and locked":        {create, `LOCK fresh`},
		"new and altered":       {create, `ALTER TABLE fresh ADD more int`},
		"rewritten and locked":  {rewrite, `LOCK big`},
		"rewritten and altered": {rewrite, `ALTER TABLE big ADD more int`},
		"altered twice":         {`ALTER TABLE big ADD first int`, `ALTER TABLE big ADD second int; ` + rewrite},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY, n int UNIQUE); CREATE INDEX ON big ((n + 1)) WHERE n > 0;
				CREATE TABLE small (id serial PRIMARY KEY); INSERT INTO big VALUES (1, 0)`)
			w.reach(w.fork().Cut.Rows)
			small, migrator := ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 'small'::regclass`), dial(t, w.mainURL)
			w.unwatched(func() {
				w.sql(steps[0])
				_, err := migrator.Exec(t.Context(), `BEGIN; `+steps[1])
				require.NoError(t, err)
			})
			for range 2 {
				w.sql(`INSERT INTO small DEFAULT VALUES`)
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				cut := w.fork().Cut.Rows
				require.NoError(t, w.ReachIn(ctx, cut, func(id int64) bool { return id == small }))
				require.False(t, w.Holds(cut))
			}
			_, err := migrator.Exec(t.Context(), `COMMIT`)
			require.NoError(t, err)
			w.check()
		})
	}
}

// The host's own lock stops a turn between its pull and its second copy, and the floor rises meanwhile.
func TestATableThatIsLockedJustBeforeItsCopyHoldsUpNoOther(t *testing.T) {
	t.Cleanup(func() { smallPages = 0 })
	smallPages = 128
	w := newWorld(t, `CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE small (id serial PRIMARY KEY); INSERT INTO first VALUES (1)`)
	w.reach(w.fork().Cut.Rows)
	first, small := ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 'first'::regclass`), ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 'small'::regclass`)
	copied := func() string {
		return ask[string](w, w.onHost, `SELECT snapshot::text FROM tine.copies WHERE id = $1`, small)
	}
	before, holder, migrator := copied(), dial(t, w.hostURL), dial(t, w.mainURL)
	w.unwatched(func() {
		w.sql(`CREATE TABLE fresh (id int PRIMARY KEY); INSERT INTO fresh VALUES (1)`)
		w.fork()
		_, err := holder.Exec(t.Context(), fmt.Sprintf(`UPDATE tine.copies SET snapshot = NULL WHERE id = %[1]d; COMMIT; BEGIN; SELECT FROM tine_main.t%[1]d FOR UPDATE`, first))
		require.NoError(t, err)
	})
	made := w.forks[1].Cut.Rows
	require.Eventually(t, func() bool {
		return ask[bool](w, w.onMain, `SELECT tine.covers(floor, $1::text::pg_snapshot) FROM tine.followers`, made.Snapshot.String())
	}, patience, 10*time.Millisecond)
	_, err := migrator.Exec(t.Context(), `BEGIN; LOCK fresh`)
	require.NoError(t, errors.Join(err, holder.Close(t.Context())))

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, w.ReachIn(ctx, w.fork().Cut.Rows, func(id int64) bool { return id == small }))
	require.False(t, w.Holds(made))
	require.NoError(t, migrator.Close(t.Context()))
	w.check()
	require.Equal(t, before, copied(), "the host started afresh")
}
