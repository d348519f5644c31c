package rowstore

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
)

// TwinCuts returns cuts of other branches of this server at the instant of one just taken. Each has a marker of its own.
func (s *Store) TwinCuts(ctx context.Context, of branch.RowCut, branches []branch.ID) ([]*branch.Cut, error) {
	var cuts []*branch.Cut
	err := s.witnessed(ctx, s.cuts, func(conn *pgxpool.Conn) (err error) {
		result, _ := conn.Query(ctx, script("twin_cuts"), of.Marker, branches)
		cuts, err = pgx.CollectRows(result, func(row pgx.CollectableRow) (*branch.Cut, error) {
			cut := &branch.Cut{Rows: of}
			return cut, row.Scan(&cut.Branch, &cut.Rows.Marker)
		})
		return err
	})
	if err == nil && len(cuts) < len(branches) {
		return nil, branch.ErrBusy.Withf("reclaim overtook a cut; try again")
	}
	return cuts, classify("taking a cut of a branch's databases", err)
}
