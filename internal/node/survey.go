package node

import (
	"context"
	"fmt"
	"os"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/ops/attach"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Survey is what attaching some stores would meet. It needs no cluster.
type Survey struct {
	Problems []string                       `json:"problems"` // to be mended first
	Database []string                       `json:"database"` // what would be added
	Stores   map[branch.Store]attach.Survey `json:"stores"`
}

// Inspect checks the stores that config names. A dry run writes nothing, and counts their contents.
func Inspect(ctx context.Context, config Config, dryRun bool) (Survey, error) {
	config, err := config.complete()
	if err != nil {
		return Survey{}, err
	}
	survey := Survey{Problems: []string{}, Stores: map[branch.Store]attach.Survey{}}
	kept, _ := os.ReadDir(config.Dir)
	resumed := len(kept) > 0 || config.Restore != ""
	note := func(store branch.Store, err error) {
		if err != nil {
			survey.Problems = append(survey.Problems, fmt.Sprintf("%s: %v", store, err))
		}
	}
	note("database", survey.database(ctx, config.Database))
	for _, store := range []struct {
		name     branch.Store
		location string
	}{{branch.Files, config.Files}, {branch.Objects, config.Objects}} {
		driver, err := drivers.Open(ctx, store.location)
		if err == nil {
			survey.Stores[store.name], err = attach.Check(ctx, store.name, blob.NewStore(driver), dryRun, resumed)
			_ = driver.Close()
		}
		note(store.name, err)
	}
	return survey, ctx.Err()
}

func (s *Survey) database(ctx context.Context, url string) error {
	store, err := rowstore.Open(ctx, rowstore.Config{URL: url})
	if err != nil {
		return err
	}
	defer store.Close()
	problems, err := store.Check(ctx)
	if err != nil {
		return err
	}
	for _, problem := range problems {
		s.Problems = append(s.Problems, "database: "+problem)
	}
	s.Database, err = store.Additions(ctx)
	return err
}
