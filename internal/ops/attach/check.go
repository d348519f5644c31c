package attach

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// refusal is a reason not to attach a store that only its user can remove.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func isRefusal(err error) bool { return errors.As(err, new(refusal)) }

var errTaken = refusal{errors.New("another Tine cluster has attached this store; check its location, or detach that cluster. " +
	"If that is gone for good, move " + blob.Reserved + "/ out of the store")}

// checkKind refuses a bucket as the tree.
func checkKind(name branch.Store, plain blob.Plain) error {
	if name == branch.Files && !plain.Mounted() {
		return refusal{errors.New("a bucket has no directories, modes or links, so it cannot be the tree; name a directory")}
	}
	return nil
}

// checkUnused refuses a store that a cluster has written to, or whose user keeps something under the reserved prefix.
func checkUnused(ctx context.Context, store blob.Reserve) error {
	if found, err := readOwner(ctx, store); err != nil {
		return err
	} else if found != nil {
		return errTaken
	}
	for name, err := range store.Reserved(ctx) {
		if err != nil {
			return err
		}
		switch blob.KindOf(name) {
		case blob.Held:
			return errTaken
		case blob.Foreign:
			return refusal{fmt.Errorf("%q is not Tine's, and Tine needs %s/ for itself; move it elsewhere", blob.Reserved+"/"+name, blob.Reserved)}
		}
	}
	return nil
}

// Survey is what a store holds. Only a dry run counts.
type Survey struct {
	Paths   int64 `json:"paths"`
	Bytes   int64 `json:"bytes"`
	Skipped int64 `json:"skipped"` // pipes, sockets and devices
	Used    bool  `json:"used"`    // some cluster has written to it
}

// Check returns what keeps Tine from using a store. A dry run walks all of it; otherwise Check writes
// and deletes one blob. A store that is in use passes if it may be resumed: the node then finds out whose it is.
func Check(ctx context.Context, name branch.Store, store *blob.Store, dryRun, resumed bool) (survey Survey, err error) {
	if plain := store.Plain(); plain != nil {
		if survey, err = count(ctx, plain, dryRun); err == nil {
			err = cmp.Or(checkKind(name, plain), checkUnused(ctx, plain), checkRules(ctx, store))
		}
	} else {
		err = checkNoBlobs(ctx, store)
	}
	survey.Used = errors.Is(err, errTaken)
	switch {
	case isRefusal(err) && !resumed:
		return survey, err
	case isRefusal(err):
		return survey, nil
	case err != nil:
		return survey, fmt.Errorf("check the location, the credentials, and that Tine may list and read all of it: %w", err)
	}
	if dryRun {
		return survey, nil
	}
	probe, err := store.Write(ctx, 0, strings.NewReader("probe"))
	if err == nil {
		err = store.Delete(ctx, []blob.ID{probe[0].Blob})
	}
	if err != nil {
		return survey, fmt.Errorf("allow Tine to write and delete under %s/: %w", blob.Reserved, err)
	}
	return survey, nil
}

// count walks all of a store, or only begins to.
func count(ctx context.Context, plain blob.Plain, all bool) (survey Survey, _ error) {
	for item, err := range plain.Walk(ctx, "") {
		if err != nil || !all {
			return survey, err
		}
		if blob.Storable(item.Mode) {
			survey.Paths, survey.Bytes = survey.Paths+1, survey.Bytes+item.Size
		} else {
			survey.Skipped++
		}
	}
	return survey, nil
}

// checkNoBlobs is checkUnused for stand-ins, which have no owner record.
func checkNoBlobs(ctx context.Context, store *blob.Store) error {
	for id, err := range store.List(ctx, time.Time{}, blob.EndOfTime) {
		if err != nil {
			return err
		}
		if id.Owner() != 0 {
			return errTaken
		}
	}
	return nil
}
