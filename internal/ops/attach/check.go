package attach

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/blob"
)

// A cluster deletes the blobs that it does not know, so two must never share a store.
var errTaken = errors.New(blob.Reserved + "/ holds another cluster's contents; detach that cluster, or delete it if the cluster is gone for good")

// checkUnused returns errTaken if the store has a branch's blobs.
func checkUnused(ctx context.Context, store *blob.Store) error {
	for id, err := range store.List(ctx, time.Time{}, time.Now().AddDate(100, 0, 0)) {
		if err != nil {
			return err
		}
		if id.Owner() != 0 {
			return errTaken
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

// Check returns what keeps Tine from using a store. A dry run walks all of it;
// otherwise Check writes and deletes one blob.
func Check(ctx context.Context, store *blob.Store, dryRun bool) (survey Survey, err error) {
	if plain := store.Plain(); plain != nil {
		var item blob.Item
		for item, err = range plain.Walk(ctx, "") {
			if err != nil || !dryRun {
				break
			}
			if blob.Storable(item.Mode) {
				survey.Paths, survey.Bytes = survey.Paths+1, survey.Bytes+item.Size
			} else {
				survey.Skipped++
			}
		}
	}
	if err == nil {
		err = checkUnused(ctx, store)
	}
	survey.Used = errors.Is(err, errTaken)
	if err != nil && !survey.Used {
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
