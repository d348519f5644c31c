package follow

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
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
		if err == nil || err == errStranded || err == errTakenBack {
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
	cuts = slices.CompactFunc(cuts, func(a, b branch.RowCut) bool { return a.Marker == b.Marker })
	return f.hostStore.Admit(ctx, func() error { return f.checkMemory(ctx, cuts) }, func(ctx context.Context, cuts ...branch.RowCut) ([]json.RawMessage, error) {
		if err := Vet(ctx, f.mainStore, f.hostStore); err != nil {
			return nil, err
		}
		return f.mainStore.Readings(ctx, cuts...)
	}, cuts...)
}

var errTakenBack = errors.New("a failover has taken back some pulls")

// checkMemory forgets how far the host has got, unless it still has that and some cuts. A pull is witnessed only once a cut needs it.
func (f *Follower) checkMemory(ctx context.Context, cuts []branch.RowCut) error {
	if !f.hostStore.NeedsWitness() {
		return nil
	}
	f.mu.Lock()
	knewServed, knewOpened := f.served, f.partly.opened
	f.mu.Unlock()
	var served, opened *branch.Snapshot
	if err := f.host.QueryRow(ctx, `SELECT served::text, coalesce(opened, served)::text FROM tine.following`).Scan(into(&served), into(&opened)); err != nil {
		return err
	}
	if (knewServed == nil || covers(served, *knewServed)) && (knewOpened == nil || covers(opened, *knewOpened)) &&
		!slices.ContainsFunc(cuts, func(cut branch.RowCut) bool { return !covers(opened, cut.Snapshot) }) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.served, f.partly, f.wanted = nil, position{}, nil
	close(f.moved)
	f.moved = make(chan struct{})
	return errTakenBack
}

// awaitsHauls reports whether cuts that have been admitted may still lack some tables, whose arrival then needs a witness of its own.
func (f *Follower) awaitsHauls() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.partly.behind) > 0 && !covers(f.served, *f.partly.opened) && f.hostStore.NeedsWitness()
}
