package backup

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

// A restored cluster deletes the blobs that it does not know, so it must never be given the stores of the one that was backed up,
// which may only be stopped. So once the stores' copies have been made, the originals get a sign that the copies lack.

// Stores are the tree and the bucket.
type Stores map[branch.Store]blob.Driver

// outlive signs the stores after a backup's thaw.
func (s Stores) outlive(ctx context.Context, id string, thawed branch.RowCut) error {
	for name, store := range s {
		var err error
		switch store := store.(type) {
		case blob.Plain:
			err = store.WriteRecord(ctx, blob.ThawRecord, fmt.Appendln(nil, thawed.Marker), true)
		case *drivers.Replicas:
			err = store.Outlive(ctx, id)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// checkCopies refuses a store that has outlived the backup.
func (s Stores) checkCopies(ctx context.Context, backup head, copied bool) error {
	for name, store := range s {
		var outlived bool
		var err error
		switch store := store.(type) {
		case blob.Plain:
			outlived, err = thawedSince(ctx, store, backup.Frozen)
		case *drivers.Replicas:
			outlived, err = standinsOutlived(ctx, store, backup, copied)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		} else if outlived {
			return branch.ErrInvalid.Withf("the store of %s is newer than the backup, so another cluster may need what a restore would delete; use the copy that was made with the backup", name)
		}
	}
	return nil
}

var errUnvouched = branch.ErrInvalid.Withf("the backup is from before 0.5.0, so nothing tells the live stand-ins from their copies; " +
	"if these are the copies that were made with it, add --standins-copied")

func standinsOutlived(ctx context.Context, set *drivers.Replicas, backup head, copied bool) (bool, error) {
	if !backup.Signs {
		if !copied {
			return false, errUnvouched
		}
		if err := set.OutliveIfClaimed(ctx, backup.ID); err != nil {
			return false, err
		}
	}
	return set.Outlived(ctx, backup.ID)
}

var errUnsigned = branch.ErrInvalid.Withf("the store has no owner record, so it is missing, or from before 0.5.0 and may be the live one; "+
	"if it is the copy that was made with the backup, write 0 to %s/%s in it", blob.Reserved, blob.ThawRecord)

func thawedSince(ctx context.Context, store blob.Reserve, frozen branch.RowCut) (bool, error) {
	text, err := store.ReadRecord(ctx, blob.ThawRecord)
	if errors.Is(err, blob.ErrMissing) {
		if _, err = store.ReadRecord(ctx, blob.OwnerRecord); errors.Is(err, blob.ErrMissing) {
			err = errUnsigned
		}
		return false, err
	} else if err != nil {
		return false, err
	}
	marker, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	return err != nil || marker > frozen.Marker, nil
}
