package rowstore

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// Only Linux's /proc tells a process's memory.
const memorySQL = `SELECT coalesce(leader_pid, pid), sum(kilobytes[1]::int8 * 1024)::int8
FROM pg_stat_get_activity(NULL), regexp_matches(
    CASE WHEN coalesce(leader_pid, pid) = ANY ($1::int8[]) THEN pg_read_file('/proc/' || pid || '/status', 0, 4096, true) END,
    '^(?:RssAnon|VmSwap):\s*(\d+) kB', 'gn') kilobytes
GROUP BY 1`

// Memory returns the bytes of private memory that each of the server's processes has, with its parallel workers. One that has ended is left out.
func (s *Store) Memory(ctx context.Context, pids ...uint32) (map[uint32]int64, error) {
	var pid uint32
	var bytes int64
	held := map[uint32]int64{}
	rows, _ := s.Lookout().Query(ctx, memorySQL, pids)
	_, err := pgx.ForEachRow(rows, []any{&pid, &bytes}, func() error {
		held[pid] = bytes
		return nil
	})
	return held, err
}
