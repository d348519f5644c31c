package fork

import (
	"cmp"
	"context"
	"sync"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// Fork cuts the branch named from, and records the forks that spec describes.
// Nothing is copied, and nothing of the new branches is put in any store.
func (c *Cutter) Fork(ctx context.Context, request *manifest.Request, from string, spec manifest.Fork) ([]manifest.Branch, error) {
	spec.OffMain, spec.RealOnMain, spec.Spaced = c.rows.Managed(), c.Real.OnMain, true
	again := false // a later attempt takes no shortcut, since one may have failed the first
	outcome, err := retry.WhileBusy(ctx, func() (outcome manifest.Outcome, _ error) {
		defer func() { again = true }()
		parent, confirm, err := c.lookUp(ctx, from, again)
		if err == nil {
			proposed := false
			err = c.withCut(ctx, parent, &spec, again, func(cut *branch.Cut, inherit *manifest.Inherit) (err error) {
				if err := confirm(); err != nil {
					return err
				}
				fault.Point("fork.cut")
				spec.Cut, proposed = cut, true
				outcome, err = c.manifest.Do(ctx, manifest.Command{Request: request, Fork: &spec, Inherit: inherit})
				return err
			})
			if proposed {
				return outcome, err
			}
			err = c.manifest.ExplainMove(ctx, cmp.Or(confirm(), err), parent)
		}
		return c.manifest.Earlier(ctx, request, err)
	})
	fault.Point("fork.committed")
	return outcome.Branches, err
}

// lookUp returns the branch that has a name. Unless it must be sure, that may be only this node's guess, which the manifest is asked
// about meanwhile. Then nothing may be done but to cut it, nor said of that, until confirm has succeeded.
func (c *Cutter) lookUp(ctx context.Context, name string, sure bool) (view *branch.View, confirm func() error, err error) {
	c.manifest.Read(func(s *manifest.State) {
		if b, err := s.Named(name); err == nil && !sure && b.ID != branch.Main && len(s.Databases(b.ID)) == 0 {
			view = s.View(b.ID)
		}
	})
	if view == nil {
		view, err = c.manifest.Lookup(ctx, name)
		return view, func() error { return nil }, err
	}
	confirm = sync.OnceValue(func() error {
		named, err := c.manifest.Lookup(ctx, name)
		if err == nil && named.Branch != view.Branch {
			err = branch.ErrBusy.Withf("%q has just become another branch; try again", name)
		}
		return err
	})
	go confirm() //nolint:errcheck // the caller's own call has the outcome
	return view, confirm, nil
}
