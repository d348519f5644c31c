package fork

import (
	"context"
	"errors"
	"fmt"
	"time"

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
	return d.create(ctx, manifest.CreateDatabase{Database: database}, from)
}

func (d Databases) create(ctx context.Context, create manifest.CreateDatabase, from *branch.View) error {
	ctx, cancel := d.outlasting(ctx)
	defer cancel()
	request := manifest.NewRequest("", create.Database)
	_, err := retry.WhileBusy(ctx, func() (manifest.Outcome, error) {
		cut, err := d.Take(ctx, from)
		if err != nil {
			return manifest.Outcome{}, err
		}
		create.Cut = cut
		return d.decide(ctx, manifest.Command{Request: request, CreateDatabase: &create})
	})
	return err
}

// Drop implements branch.Databases. It waits for the fence, which alone stops the sessions of a node that is cut off.
func (d Databases) Drop(ctx context.Context, id branch.ID) error {
	ctx, cancel := d.outlasting(ctx)
	defer cancel()
	outcome, err := d.decide(ctx, manifest.Command{DropDatabase: id})
	for _, host := range outcome.Hosts {
		if err := d.manifest.AwaitFences(ctx, host); err != nil {
			return fmt.Errorf("%w: the database's server has not heard of the drop yet: %w", branch.ErrUndecided, err)
		}
	}
	return err
}

const decideTimeout = 10 * time.Second

// outlasting replaces a statement's deadline with one that waits for a backup.
func (d Databases) outlasting(statement context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := d.host.WithTimeout(context.WithoutCancel(statement), decideTimeout)
	stop := context.AfterFunc(statement, func() {
		if errors.Is(statement.Err(), context.Canceled) {
			cancel()
		}
	})
	return ctx, func() { stop(); cancel() }
}

func (d Databases) decide(ctx context.Context, command manifest.Command) (manifest.Outcome, error) {
	outcome, err := d.manifest.Do(ctx, command)
	if errors.Is(err, branch.ErrUnavailable) {
		err = fmt.Errorf("%w: %w", branch.ErrUndecided, err)
	}
	return outcome, err
}

// takeWithDatabases returns a cut of a branch, and what makes its forks inherit its databases as of the same instant.
// They share its home, so one snapshot is a cut of them all. If this node's list of them is stale, the manifest says so.
func (c *Cutter) takeWithDatabases(ctx context.Context, owner *branch.View) (*branch.Cut, *manifest.Inherit, error) {
	if owner.Branch == branch.Main { // which has no others
		cut, err := c.Take(ctx, owner)
		return cut, nil, err
	}
	inherit := &manifest.Inherit{}
	var views []*branch.View
	var databases []branch.ID
	c.manifest.Read(func(s *manifest.State) {
		inherit.Since = s.NextBranch
		views = s.Databases(owner.Branch)
		for _, view := range views {
			databases = append(databases, view.Branch)
		}
	})
	cut, copies, err := c.takeWithCopies(ctx, owner, views)
	inherit.Copies = copies
	if err == nil && databases != nil {
		inherit.Cuts, err = c.rows.TwinCuts(ctx, cut.Rows, databases)
	}
	return cut, inherit, err
}
