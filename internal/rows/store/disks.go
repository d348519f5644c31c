package rowstore

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Progress is rows of tine.disks: numbers that only rise, by key. A node's life is the key of its disk's count of writes.
type Progress map[uint64]uint64

// noteProgressSQL takes keys in order, their numbers, and whether the commit is to wait for the server's disk.
// The subqueries hide those from the planner, which would otherwise plan each note anew.
const noteProgressSQL = `INSERT INTO tine.disks AS d SELECT * FROM unnest((SELECT $1::int8[]), (SELECT $2::int8[]))
	WHERE CASE WHEN (SELECT $3::bool) THEN true ELSE set_config('synchronous_commit', 'off', true) = 'off' END
	ON CONFLICT (life) DO UPDATE SET writes = greatest(d.writes, excluded.writes)`

func (p Progress) columns() (keys, numbers []int64) {
	for _, key := range slices.Sorted(maps.Keys(p)) {
		keys, numbers = append(keys, int64(key)), append(numbers, int64(p[key]))
	}
	return keys, numbers
}

// keepsNoNotes reports whether Tine is not installed, or the release that is has no such table.
func keepsNoNotes(err error) bool {
	return notInstalled(err) || sqlstate.Of(err) == sqlstate.UndefinedTable
}

// NoteProgress raises some numbers.
func (s *Store) NoteProgress(ctx context.Context, p Progress) error {
	keys, numbers := p.columns()
	err := durably(ctx, s.witnesses, func(conn *pgxpool.Conn) error {
		_, err := conn.Exec(ctx, noteProgressSQL, keys, numbers, true)
		return err
	})
	if keepsNoNotes(err) {
		return nil
	}
	return classify("noting the node's disk", err)
}

// MentionProgress is NoteProgress that costs the server no sync. If that crashes, it may forget its last moments' notes.
func (s *Store) MentionProgress(ctx context.Context, p Progress) error {
	keys, numbers := p.columns()
	_, err := s.admin.Exec(ctx, noteProgressSQL, keys, numbers, false)
	if keepsNoNotes(err) {
		return nil
	}
	return classify("noting the nodes' progress", err)
}

// Progress returns all that has been noted. Keys that differ only in the bits of a mask count as one, which has none of those.
func (s *Store) Progress(ctx context.Context, mask uint64) (Progress, error) {
	var key, number int64
	noted := Progress{}
	rows, _ := s.admin.Query(ctx, `SELECT life & ~$1::int8, max(writes) FROM tine.disks GROUP BY 1`, int64(mask)) // its error comes with the rows
	_, err := pgx.ForEachRow(rows, []any{&key, &number}, func() error {
		noted[uint64(key)] = uint64(number)
		return nil
	})
	if keepsNoNotes(err) {
		return noted, nil
	}
	return noted, classify("reading the nodes' progress", err)
}

// DiskIsBehind reports whether a disk started with fewer writes than were noted. That lasts, since each start makes more.
func (s *Store) DiskIsBehind(ctx context.Context, life, started uint64) (bool, error) {
	behind, err := s.admin.Exec(ctx, `UPDATE tine.disks SET writes = $3 WHERE life = $1 AND writes > $2`, int64(life), started, math.MaxInt64)
	if keepsNoNotes(err) {
		return false, nil
	}
	return behind.RowsAffected() > 0, classify("checking the node's disk", err)
}
