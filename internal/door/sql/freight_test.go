package sqldoor

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// sharedCommits counts the transactions that have written tags for a branch and for another.
func sharedCommits(t *testing.T, of branch.ID) (n int) {
	t.Helper()
	var id int64
	require.NoError(t, store.Pool().QueryRow(t.Context(), `SELECT id FROM tine.tables WHERE relation = 'public.tags'::regclass`).Scan(&id))
	require.NoError(t, store.Pool().QueryRow(t.Context(), fmt.Sprintf(`SELECT count(*) FROM (
		SELECT FROM tine_rows.v%d GROUP BY tine_from HAVING bool_or(tine_branch = $1) AND bool_or(tine_branch <> $1)) shared`, id), of).Scan(&n))
	return n
}

// writeTags adds and renames tags until ctx ends, checks every answer, and then all that the branch holds.
// The branch has a position of its own, so a key that somebody else's failure had wasted would show.
func writeTags(ctx context.Context, t *testing.T, conn *pgx.Conn) {
	exec(t, conn, `SELECT setval('tags_id_seq', 1, false)`)
	n := 0
	for ; ctx.Err() == nil && !t.Failed(); time.Sleep(20 * time.Millisecond) {
		n++
		assert.Equal(t, n, value[int](t, conn, `INSERT INTO tags (of, name) VALUES (1, $1) RETURNING id`, fmt.Sprint("new", n)))
		tag, err := conn.Exec(t.Context(), fmt.Sprintf(`UPDATE tags SET name = 'old%d' WHERE id = %[1]d`, n))
		assert.NoError(t, err)
		assert.Equal(t, "UPDATE 1", tag.String())
	}
	want := fmt.Sprintf("%d %[1]d %[1]d", n)
	assert.Equal(t, want, value[string](t, conn, `SELECT concat_ws(' ', (SELECT count(*) FROM tags WHERE name = 'old' || id), lastval(), last_value) FROM tags_id_seq`))
}

func TestBranchesShareCommitsAndNothingElse(t *testing.T) {
	door := startDoor(t, Config{})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for range 12 {
		conn := door.connect(t, fork(t))
		running.Go(func() { writeTags(ctx, t, conn) })
	}
	// upset has a new branch share a commit, and then does something to it.
	upset := func(then func(branch.ID, *pgx.Conn)) {
		id := fork(t)
		conn := door.connect(t, id)
		for n := 1; sharedCommits(t, id) == 0; n++ {
			exec(t, conn, `INSERT INTO tags (id, name) VALUES ($1, $2)`, -n, fmt.Sprint(n))
			time.Sleep(20 * time.Millisecond)
			require.Less(t, n, 1000, "no commit was shared")
		}
		then(id, conn)
	}
	upset(func(_ branch.ID, conn *pgx.Conn) {
		_, err := conn.Exec(t.Context(), `INSERT INTO tags (id, name) VALUES ($1, $2)`, -1, "again")
		requireCode(t, "23505", err)
	})
	upset(func(id branch.ID, conn *pgx.Conn) {
		exec(t, door.connect(t, id), `BEGIN; INSERT INTO tags (id) VALUES (-5000)`)
		waited, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := conn.Exec(waited, `INSERT INTO tags (id, name) VALUES ($1, $2)`, -5000, "blocked")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
	upset(func(id branch.ID, conn *pgx.Conn) {
		time.AfterFunc(2*time.Millisecond, func() { branches.discard(id) })
		var err error
		for n := 2000; err == nil; n++ {
			_, err = conn.Exec(t.Context(), `INSERT INTO tags (id, name) VALUES ($1, $2)`, -n, fmt.Sprint(n))
		}
		requireCode(t, sqlstate.AdminShutdown, err)
	})
}
