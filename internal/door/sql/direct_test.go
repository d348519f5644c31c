package sqldoor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const appendNote = "UPDATE t SET note = note || $1 WHERE id = $2"

func TestALoneWriteByKeyFiresNoTrigger(t *testing.T) {
	door := startDoor(t, Config{})
	conn := door.connect(t, fork(t))
	for _, step := range [][2]string{
		{"UPDATE t SET note = note || '+' WHERE id = 1 RETURNING note", "one+"},
		{"UPDATE t SET note = note || '+' WHERE id = 1 RETURNING note", "one++"},
		{"INSERT INTO tags (of, name) VALUES (1, 'drawn') RETURNING name", "drawn"},
		{"INSERT INTO tags VALUES (-1, 2, 'given') RETURNING name", "given"},
		{"UPDATE tags SET name = 'other', of = 3, at = now() WHERE id = -1 RETURNING name", "other"},
		{"DELETE FROM tags WHERE id = -1 RETURNING name", "other"},
	} {
		require.Equal(t, step[1], value[string](t, conn, step[0]))
		awaitCount(t, 1, `query ~ 'INSERT INTO \w+\.direct\d+|WITH tine_old' AND state = 'idle' AND backend_start > '`+door.opened.Format(time.RFC3339Nano)+`'`)
	}
	require.Equal(t, "UPDATE 0", must(conn.Exec(t.Context(), appendNote, "+", 9)).String())
}

func TestDirectUpdatesLoseNoWrite(t *testing.T) {
	doors, id := []testDoor{startDoor(t, Config{}), startDoor(t, Config{})}, fork(t)
	var writers errgroup.Group
	for i := range 6 {
		conn := doors[i%2].connect(t, id)
		writers.Go(func() (err error) {
			for n := 0; n < 50 && err == nil; n++ {
				if i == 0 {
					_, err = conn.Exec(t.Context(), "BEGIN; UPDATE t SET note = note || '+' WHERE id = 1; COMMIT")
				} else {
					_, err = conn.Exec(t.Context(), appendNote, "+", 1)
				}
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	require.Equal(t, "one"+strings.Repeat("+", 300), value[string](t, doors[0].connect(t, id), "SELECT note FROM t WHERE id = 1"))
}

func TestDirectUpdatesMeetFencesAndLimits(t *testing.T) {
	door, id := startDoor(t, Config{Limits: Limits{Bytes: 1 << 20}}), fork(t)
	conn := door.connect(t, id)
	exec(t, conn, appendNote, "+", 1)
	_, err := conn.Exec(t.Context(), appendNote, strings.Repeat("+", 2<<20), 1)
	requireCode(t, sqlstate.ConfigurationLimit, err)
	require.NoError(t, store.Fence(t.Context(), []branch.ID{id}))
	_, err = conn.Exec(t.Context(), appendNote, "+", 1)
	require.ErrorContains(t, err, "discarded")
}

func TestQueriesOfNoTableMeetFences(t *testing.T) {
	door := startDoor(t, Config{})
	for _, query := range []string{"SELECT word FROM constant", "SELECT said()"} {
		id := fork(t)
		conn := door.connect(t, id)
		exec(t, conn, "CREATE VIEW constant AS SELECT 'own'::text AS word")
		exec(t, conn, "CREATE FUNCTION said() RETURNS text LANGUAGE sql RETURN 'own'")
		require.Equal(t, "own", value[string](t, conn, query))
		require.NoError(t, store.Fence(t.Context(), []branch.ID{id})) // of which the door does not hear
		_, err := conn.Exec(t.Context(), query)
		require.ErrorContains(t, err, "discarded", query)
	}
}

func TestRacingDirectWritesBreakNoConstraint(t *testing.T) {
	doors, id := []testDoor{startDoor(t, Config{}), startDoor(t, Config{})}, fork(t)
	statements := []string{
		"INSERT INTO t VALUES ($1, $2::int::text)",
		"DELETE FROM t WHERE id = $1 AND $2::int > 0",
		"INSERT INTO tags (id, of, name) VALUES ($1, $2, NULL)",
		"INSERT INTO tags (id, name) VALUES ($1, $2::int::text)",
		"UPDATE tags SET name = $2::int::text WHERE id = $1",
		"UPDATE tags SET of = $2 WHERE id = $1",
		"DELETE FROM tags WHERE id = $1 AND $2::int > 0",
	}
	const broken = `SELECT coalesce(min(rows), '') FROM (
		SELECT concat(array_agg(concat(id, ':', of, ':', name)), ' beside ', ARRAY(SELECT id FROM t)) FROM tags
		HAVING count(name) > count(DISTINCT name) OR count(*) > count(DISTINCT id) OR bool_or(of IS NOT NULL AND of NOT IN (SELECT id FROM t))) found (rows)`
	var writers errgroup.Group
	var added atomic.Int64
	for i := range 6 {
		conn, random := doors[i%2].connect(t, id), rand.New(rand.NewPCG(1, uint64(i)))
		writers.Go(func() error {
			for range 150 {
				sql := statements[random.IntN(len(statements))]
				tag, err := conn.Exec(t.Context(), sql, 1+random.IntN(4), 1+random.IntN(3))
				if said, ok := errors.AsType[*pgconn.PgError](err); err != nil && (!ok || !slices.Contains([]string{"23505", "23503", "40P01"}, said.Code)) {
					return err
				}
				if strings.Contains(sql, "tags") && tag.Insert() {
					added.Add(tag.RowsAffected())
				} else if strings.Contains(sql, "tags") && tag.Delete() {
					added.Add(-tag.RowsAffected())
				}
				if rows := value[string](t, conn, broken); rows != "" {
					return fmt.Errorf("a constraint is broken by %s", rows)
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	require.Equal(t, added.Load(), value[int64](t, doors[0].connect(t, id), "SELECT count(*) FROM tags"))
}
