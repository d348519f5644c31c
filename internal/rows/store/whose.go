package rowstore

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
)

// Another database can seem to have a server's latest cut, since a marker that has been pruned is taken on trust.
// So each new connection also asks whose the database is.

var errSuperseded = branch.ErrUnavailable.Withf("the database belongs to a cluster that was restored from this one, or from which this one was; stop this one, or restore everything")

func (s *Store) checkWhose(ctx context.Context, conn *pgx.Conn) error {
	if s.cluster == 0 || s.detached.Load() {
		return nil
	}
	var cluster int64
	var last branch.RowCut
	switch err := conn.QueryRow(ctx, `SELECT * FROM tine.whose()`).Scan(&cluster, &last.Marker); {
	case notInstalled(err):
		return nil
	case err != nil:
		return err
	case last.Host() != s.host && s.latest().Marker != 0:
		return branch.ErrUnavailable.Withf("the database is that of another server, main's or a row host's; check its URL")
	case cluster == 0 || uint64(cluster) == s.cluster:
		return nil
	case s.restoring != nil:
		if restoring, err := s.restoring(ctx); restoring || err != nil {
			return err
		}
	}
	if s.superseded != nil {
		s.superseded(errSuperseded)
	}
	return errSuperseded
}

// claim needs the install lock.
func (s *Store) claim(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `INSERT INTO tine.cluster SELECT $1::int8 WHERE $1 <> 0 AND NOT EXISTS (TABLE tine.cluster)`, int64(s.cluster))
	return err
}

// Inherit frees a backup's database for the cluster that is being restored, and accepts the loss of its later commits.
func (s *Store) Inherit(ctx context.Context) error {
	if _, err := s.admin.Exec(ctx, `DO $$ BEGIN IF to_regclass('tine.cluster') IS NOT NULL THEN DELETE FROM tine.cluster; END IF; END $$`); err != nil {
		return classify("recording a restore", err)
	}
	return s.AcceptRecovery(ctx)
}
