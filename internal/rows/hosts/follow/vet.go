package follow

import (
	"context"
	"encoding/json"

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
	fetch := func() (json.RawMessage, error) {
		if err := Vet(ctx, f.mainStore, f.hostStore); err != nil {
			return nil, err
		}
		return f.mainStore.Readings(ctx, cut)
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := f.hostStore.NeedReadings(ctx, cut, fetch)
		if err == nil || err == errStranded {
			return err
		}
		if !retry.Sleep(ctx, pause) {
			return branch.ErrBusy.Withf("row host %d cannot follow main: %v", f.id, err)
		}
	}
}
