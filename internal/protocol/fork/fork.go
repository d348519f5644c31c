package fork

import (
	"context"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/manifest"
)

// Fork cuts the branch named from, and records the forks that spec describes.
// Nothing is copied, and nothing of the new branches is put in any store.
func (c *Cutter) Fork(ctx context.Context, request *manifest.Request, from string, spec manifest.Fork) ([]manifest.Branch, error) {
	spec.OffMain, spec.RealOnMain = c.rows.Managed(), c.Real.OnMain
	outcome, err := retry.WhileBusy(ctx, func() (manifest.Outcome, error) {
		var inherit *manifest.Inherit
		parent, err := c.manifest.Lookup(ctx, from)
		if err == nil {
			if spec.FirstDatabaseOnly {
				spec.Cut, err = c.Take(ctx, parent)
			} else {
				spec.Cut, inherit, err = c.takeWithDatabases(ctx, parent)
			}
			err = c.manifest.ExplainMove(ctx, err, parent)
		}
		if err != nil {
			return c.manifest.Earlier(ctx, request, err)
		}
		fault.Point("fork.cut")
		return c.manifest.Do(ctx, manifest.Command{Request: request, Fork: &spec, Inherit: inherit})
	})
	fault.Point("fork.committed")
	return outcome.Branches, err
}
