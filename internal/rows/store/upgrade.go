package rowstore

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// endMerges carries out the verdict on each prepared merge, whose locks an upgrade would wait for
// while recovery waits for the upgrade. It calls none of Tine's functions, which are an earlier release's.
// Recovery does the rest, and waits for these to be replicated.
func (s *Store) endMerges(ctx context.Context, conn *pgx.Conn) error {
	if s.decide == nil {
		return nil
	}
	rows, _ := conn.Query(ctx, `SELECT split_part(gid, ':', 3)::int8, gid `+preparedMerges)
	prepared, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		ID   branch.MergeID
		Name string
	}])
	if err != nil {
		return err
	}
	for _, merge := range prepared {
		committed, err := s.decide(ctx, merge.ID)
		if err != nil {
			return err
		}
		verb := "ROLLBACK"
		if committed {
			verb = "COMMIT"
		}
		switch _, err := conn.Exec(ctx, verb+" PREPARED "+schema.Literal(merge.Name)); {
		case sqlstate.Of(err) == "55000":
			return branch.ErrBusy.Withf("another node is ending merge %d", merge.ID)
		case err != nil && sqlstate.Of(err) != "42704":
			return err
		}
	}
	return nil
}

var errAhead = branch.ErrInvalid.Withf("the database is ahead of Tine's own state, so the nodes' directories have been put back in time, and branches would read wrong rows; " +
	"bring back the latest directories, restore a backup together with its stores, or give the branches up with 'tine abandon'")

// checkNotAhead refuses a database that has been pruned beyond the manifest's horizon, which is committed first.
func (s *Store) checkNotAhead(ctx context.Context, conn *pgx.Conn) error {
	if s.horizon == nil {
		return nil
	}
	var pruned uint64
	var text *string
	if err := conn.QueryRow(ctx, `SELECT horizon, (SELECT snapshot::text FROM tine.markers WHERE id = horizon) FROM tine.state`).Scan(&pruned, &text); err != nil {
		return err
	}
	known, err := s.horizon(ctx)
	if err != nil || pruned <= known.Marker {
		return err
	}
	if text != nil && known.Marker != 0 { // two markers that were taken at once may be numbered in either order
		if snapshot, err := branch.ParseSnapshot(*text); err != nil || known.Snapshot.Covers(snapshot) {
			return err
		}
	}
	return errAhead
}

// CutSince reports whether a cut for a fork or a merge has been taken since a marker.
func (s *Store) CutSince(ctx context.Context, marker uint64) (bool, error) {
	since, err := ask.One[bool](ctx, s.admin, `SELECT EXISTS (SELECT FROM tine.markers WHERE read AND id > $1)`, marker)
	return since, classify("checking the database's history", err)
}
