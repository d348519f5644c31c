package rowstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
)

// endless returns the cuts of main that may lack their ends in a table which was last examined at a horizon: those that see more than
// that did, and the latest of the rest. Each covers the next. See ends.sql.
func endless(kept []*branch.Cut, horizon branch.Snapshot) (cuts []branch.RowCut) {
	latestFirst := func(a, b *branch.Cut) int {
		x, y := a.Rows.Snapshot, b.Rows.Snapshot
		return cmp.Or(cmp.Compare(y.Xmax, x.Xmax), cmp.Compare(len(x.Running), len(y.Running)))
	}
	for _, cut := range slices.SortedFunc(slices.Values(kept), latestFirst) {
		if len(cuts) == 0 || cuts[len(cuts)-1].Snapshot.Covers(cut.Rows.Snapshot) {
			cuts = append(cuts, cut.Rows)
		}
		if horizon.Covers(cut.Rows.Snapshot) {
			break
		}
	}
	return cuts
}

// appendedColumn is a row of tine.appended.
type appendedColumn struct{ Field, Type string }

// noteEnds notes where the indexes of a table that main has written ended at some cuts.
func (s *Store) noteEnds(ctx context.Context, table int64, columns []appendedColumn, cuts []branch.RowCut) error {
	if len(columns) == 0 {
		return nil
	}
	markers, snapshots := make([]uint64, len(cuts)), make([]string, len(cuts))
	for i, cut := range cuts {
		markers[i], snapshots[i] = cut.Marker, cut.Snapshot.String()
	}
	for _, c := range columns {
		var below *string
		for remaining := len(cuts); remaining > 0; {
			var reached *string
			done := len(cuts) - remaining
			if err := s.reclaim.QueryRow(ctx, `SELECT * FROM tine.note_ends($1, $2, $3, $4, $5::text[]::pg_snapshot[], $6)`,
				pgx.QueryExecModeCacheDescribe, table, c.Field, c.Type, markers[done:], snapshots[done:], below).Scan(&reached, &remaining); err != nil {
				return err
			}
			below = reached
		}
	}
	return nil
}

// pruneEnds looks at every end, and so does nothing in most rounds.
func (s *Store) pruneEnds(ctx context.Context, keep *branch.Retention) error {
	if time.Since(s.endsPruned) < time.Minute {
		return nil
	}
	s.endsPruned = time.Now()
	reaches := []uint64{keep.Horizon.Rows.Snapshot.Xmax}
	for _, cut := range keep.Cuts[branch.Main] {
		reaches = append(reaches, cut.Rows.Snapshot.Xmax)
	}
	slices.Sort(reaches)
	_, err := s.reclaim.Exec(ctx, script("unused_ends"), reaches)
	return err
}
