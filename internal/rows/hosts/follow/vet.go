package follow

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

var errStranded = branch.ErrUnavailable.Withf("main has lost commits that the row host has; " +
	"bring back the server that has them, or remove the host with --lost")

// Vet fails if the host has pulled what main no longer has. See tine.vouches.
func Vet(ctx context.Context, main, host *rowstore.Store) error {
	var pulled *string
	if err := host.Pool().QueryRow(ctx, `SELECT coalesce(pulled, served)::text FROM tine.following`).Scan(&pulled); err != nil {
		return unavailable("checking the host", err)
	}
	var vouched bool
	err := main.Pool().QueryRow(ctx, `SELECT tine.vouches($1, $2::text::pg_snapshot)`, host.Host(), pulled).Scan(&vouched)
	if err == nil && !vouched {
		return errStranded
	}
	return unavailable("checking main", err)
}

// admit lets the host serve a cut that its snapshot covers. The ids in a snapshot mean the same only on one
// history, so main must have vouched for the host since the cut. The cut's readings come only when it has.
func (f *Follower) admit(ctx context.Context, cut branch.RowCut) error {
	if f.hostStore.HasReadings(cut) {
		return nil
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := f.admissions.Do(ctx, cut)
		if err == nil || err == errStranded {
			return err
		}
		if !retry.Sleep(ctx, pause) {
			return branch.ErrBusy.Withf("row host %d cannot follow main: %v", f.id, err)
		}
	}
}

// admitAll serves a burst of logins or moves on one connection to each server.
func (f *Follower) admitAll(ctx context.Context, cuts []branch.RowCut) error {
	slices.SortFunc(cuts, func(a, b branch.RowCut) int { return cmp.Compare(a.Marker, b.Marker) })
	return f.hostStore.NeedReadings(ctx, func(ctx context.Context, cuts ...branch.RowCut) ([]json.RawMessage, error) {
		if err := Vet(ctx, f.mainStore, f.hostStore); err != nil {
			return nil, err
		}
		return f.mainStore.Readings(ctx, cuts...)
	}, slices.CompactFunc(cuts, func(a, b branch.RowCut) bool { return a.Marker == b.Marker })...)
}
