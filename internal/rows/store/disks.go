package rowstore

import (
	"context"
	"math"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
)

var errDiskBehind = branch.ErrInvalid.Withf("this node's directory has been put back in time, and lacks writes that it had acknowledged; " +
	"bring back the latest directory if you can, and then run DELETE FROM tine.disks in the database")

// NoteDisk records how many writes a node's disk has made.
func (s *Store) NoteDisk(ctx context.Context, life, writes uint64) error {
	return durably(ctx, s.witnesses, func(conn *pgxpool.Conn) error {
		_, err := conn.Exec(ctx, `INSERT INTO tine.disks AS d VALUES ($1, $2) ON CONFLICT (life) DO UPDATE SET writes = greatest(d.writes, $2)`, int64(life), writes)
		return err
	})
}

// CheckDisk refuses a disk that started with fewer writes than were noted. That lasts, since each start makes more.
func (s *Store) CheckDisk(ctx context.Context, life, started uint64) error {
	behind, err := s.admin.Exec(ctx, `UPDATE tine.disks SET writes = $3 WHERE life = $1 AND writes > $2`, int64(life), started, math.MaxInt64)
	if behind.RowsAffected() > 0 {
		return errDiskBehind
	}
	return classify("checking the node's disk", err)
}
