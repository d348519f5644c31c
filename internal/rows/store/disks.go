package rowstore

import (
	"context"
	"math"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errDiskBehind = branch.ErrInvalid.Withf("this node's directory has been put back in time, and lacks writes that it had acknowledged; " +
	"unless the other nodes can refill it, stop the nodes, bring back the latest directories if you can, and then run DELETE FROM tine.disks in the database")

// noteDiskSQL takes a life, its count of writes, and whether the commit is to wait for the server's disk.
const noteDiskSQL = `INSERT INTO tine.disks AS d SELECT $1, $2 WHERE CASE WHEN $3 THEN true ELSE set_config('synchronous_commit', 'off', true) = 'off' END
	ON CONFLICT (life) DO UPDATE SET writes = greatest(d.writes, excluded.writes)`

// NoteDisk records how many writes a node's disk has made.
func (s *Store) NoteDisk(ctx context.Context, life, writes uint64) error {
	return durably(ctx, s.witnesses, func(conn *pgxpool.Conn) error {
		_, err := conn.Exec(ctx, noteDiskSQL, int64(life), writes, true)
		return err
	})
}

// MentionDisk is NoteDisk that costs the server no sync. If that crashes, it may forget its last moments' notes.
func (s *Store) MentionDisk(ctx context.Context, life, writes uint64) error {
	_, err := s.admin.Exec(ctx, noteDiskSQL, int64(life), writes, false)
	return err
}

// CheckDisk refuses a disk that started with fewer writes than were noted. That lasts, since each start makes more.
func (s *Store) CheckDisk(ctx context.Context, life, started uint64) error {
	behind, err := s.admin.Exec(ctx, `UPDATE tine.disks SET writes = $3 WHERE life = $1 AND writes > $2`, int64(life), started, math.MaxInt64)
	if behind.RowsAffected() > 0 {
		return errDiskBehind
	}
	if sqlstate.Of(err) == "42P01" { // Tine is not installed, or the release that is keeps no notes
		return nil
	}
	return classify("checking the node's disk", err)
}
