package router

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

const archiveAtOnce = 4

// Archive copies to main's server the retired branches of a row host that others still read, so that those no longer need the host.
// A managed main keeps no mirror for long, and gets none.
func (r *Router) Archive(ctx context.Context, host branch.HostID) error {
	var needed map[*branch.View][]*branch.Cut
	r.manifest.Read(func(s *manifest.State) { needed = s.Unarchived(host) })
	if len(needed) == 0 || r.Managed() {
		return nil
	}
	var ids []branch.ID
	copying, copyCtx := errgroup.WithContext(ctx)
	copying.SetLimit(archiveAtOnce)
	for view, cuts := range needed {
		ids = append(ids, view.Branch)
		for _, cut := range cuts {
			copying.Go(func() error { return mishap.Contain(func() error { return r.bring(copyCtx, r.main, view, cut) }) })
		}
	}
	if err := copying.Wait(); err != nil {
		return err
	}
	return r.noteArchived(ctx, ids)
}

func (r *Router) noteArchived(ctx context.Context, ids []branch.ID) error {
	err := r.main.Record(ctx) // so that no server which lacks the copies can pass for main's
	if err == nil {
		_, err = r.manifest.Do(ctx, manifest.Command{Archive: ids})
	}
	return err
}

// keeperOf returns the server from which a branch is copied.
func (r *Router) keeperOf(view *branch.View) (host branch.HostID) {
	r.manifest.Read(func(s *manifest.State) {
		if !s.Branch(view.Branch).Archived {
			host = view.Host
		}
	})
	return host
}
