package fork

import (
	"context"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// Databases implements branch.Databases with hidden forks.
type Databases struct{ *Cutter }

// List implements branch.Databases.
func (d Databases) List(ctx context.Context, owner branch.ID) (views []*branch.View, err error) {
	if err = d.manifest.Sync(ctx); err == nil {
		d.manifest.Read(func(s *manifest.State) { views = s.Databases(owner) })
	}
	return views, err
}

// Create implements branch.Databases.
func (d Databases) Create(ctx context.Context, database branch.Database, from *branch.View) error {
	request := manifest.NewRequest("", database)
	_, err := retry.WhileBusy(ctx, func() (manifest.Outcome, error) {
		cut, err := d.Take(ctx, from)
		if err != nil {
			return manifest.Outcome{}, err
		}
		return d.manifest.Do(ctx, manifest.Command{Request: request, CreateDatabase: &manifest.CreateDatabase{Database: database, Cut: cut}})
	})
	return err
}

// Drop implements branch.Databases.
func (d Databases) Drop(ctx context.Context, id branch.ID) error {
	_, err := d.manifest.Do(ctx, manifest.Command{DropDatabase: id})
	return err
}
