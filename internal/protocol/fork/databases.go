package fork

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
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
		cut, err := d.take(ctx, from, needs{Fresh: true}) // a database has no files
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

// withCut calls record with a cut of a branch, and what makes its forks inherit its databases as of the same instant.
// They share its home, so one snapshot is a cut of them all. If this node's list of them is stale, the manifest says so.
func (c *Cutter) withCut(ctx context.Context, owner *branch.View, spec *manifest.Fork, fresh bool, record func(*branch.Cut, *manifest.Inherit) error) error {
	var inherit *manifest.Inherit
	var views []*branch.View
	why := forkingHere
	if owner.Branch != branch.Main && !spec.FirstDatabaseOnly { // main has no others
		c.manifest.Read(func(s *manifest.State) {
			inherit, views = &manifest.Inherit{Since: s.NextBranch}, s.Databases(owner.Branch)
			if hosts, needed := s.ShippingFor(spec, owner.Branch); needed && len(hosts) > 0 {
				why = forkingElsewhere
			}
		})
	}
	var databases []branch.ID
	for _, view := range views {
		databases = append(databases, view.Branch)
	}
	return c.whileSealed(ctx, owner, views, why, func(instant realdb.Instant) error {
		for _, id := range ownReal(views) {
			inherit.Copies = append(inherit.Copies, manifest.RealCopy{Of: id, Copy: cmp.Or(instant.Copies[id], id)})
		}
		if len(instant.Copies) == 0 && slices.ContainsFunc(views, (*branch.View).IsReal) {
			if err := c.shipFor(ctx, spec, owner, views); err != nil {
				return err
			}
		}
		cut, err := c.take(ctx, owner, needs{Fresh: fresh || views != nil || owner.Branch == branch.Main, Files: true})
		if err == nil && databases != nil {
			inherit.Cuts, err = c.rows.TwinCuts(ctx, cut.Rows, databases)
		}
		if err = cmp.Or(err, instant.Confirm()); err != nil {
			return err
		}
		return record(cut, inherit)
	})
}
