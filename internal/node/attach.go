package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// directory opens branches only while main is whole.
type directory struct{ *node }

func (d directory) Open(ctx context.Context, user string) (branch.Access, error) {
	if err := d.plain.Ready(ctx); err != nil {
		return branch.Access{}, err
	}
	return d.manifest.Open(ctx, user)
}

// keepPlain attaches the stores and writes main back. Once Tine is detached, it ends the other duties.
func (n *node) keepPlain(ctx context.Context, endDuties func()) {
	defer endDuties()
	if err := n.plain.Run(ctx, n.manifest.Duty); err != nil {
		n.fail(err)
	}
}

// Rescan implements api.Service.
func (n *node) Rescan(ctx context.Context, r api.RescanRequest) (api.RescanReply, error) {
	return n.plain.Rescan(ctx, r.DryRun, func(ctx context.Context) (name string, version branch.Version, err error) {
		made, err := n.Fork(ctx, api.ForkRequest{Snapshot: true, Labels: map[string]string{"before": "rescan"}})
		if err != nil {
			return "", 0, err
		}
		view, err := n.manifest.View(ctx, branch.ID(made.Branches[0].ID))
		if err != nil {
			return "", 0, err
		}
		return made.Branches[0].Name, view.Cut.Index, nil
	})
}

// Detach implements api.Service.
func (n *node) Detach(ctx context.Context, r api.DetachRequest) (reply api.DetachReply, err error) {
	err = n.plain.Detach(ctx, func(ctx context.Context) error {
		for { // a branch can be forked until it is discarded
			var names []string
			err := n.readManifest(ctx, func(s *manifest.State) error {
				for b := range s.Live(branch.Main) {
					names = append(names, b.Name)
				}
				return nil
			})
			if err == nil && !r.Discard {
				err = n.checkMerged(ctx, names)
			}
			if err != nil {
				return err
			}
			if len(names) == 0 { // and only the duties can end a merge
				return n.manifest.Await(ctx, func(s *manifest.State) bool { return len(s.Merges()) == 0 })
			}
			for batch := range slices.Chunk(names, maxCount) {
				if err := n.Discard(ctx, api.DiscardRequest{Branches: batch}); err != nil {
					return err
				}
				reply.Discarded += len(batch)
			}
		}
	})
	if err != nil {
		return reply, err
	}
	return reply, n.rows.Uninstall(ctx)
}

// checkMerged names the first few branches that hold something that main lacks.
func (n *node) checkMerged(ctx context.Context, names []string) error {
	const most = 10
	var unmerged []string
	for _, name := range names {
		report, err := n.Merge(ctx, api.MergeRequest{Branch: name, Into: branch.MainName, DryRun: true})
		if err != nil && !errors.Is(err, branch.ErrNotFound) && !errors.Is(err, branch.ErrDiscarded) {
			return fmt.Errorf("comparing %s with main: %w", name, err)
		}
		changes := len(report.Conflicts)
		for _, count := range report.Counts {
			changes += count
		}
		if changes > 0 {
			unmerged = append(unmerged, name)
		}
		if len(unmerged) == most {
			unmerged = append(unmerged, "and perhaps more")
			break
		}
	}
	if len(unmerged) > 0 {
		return branch.ErrInvalid.Withf("unmerged work would be lost in %s; merge or export it, or detach with --discard", strings.Join(unmerged, ", "))
	}
	return nil
}

// ExportRows implements api.Service.
func (n *node) ExportRows(ctx context.Context, r api.ExportRequest, w io.Writer) error {
	if r.Branch == branch.MainName {
		return branch.ErrInvalid.Withf("main's rows are the database itself; use pg_dump, or export a snapshot of main")
	}
	view, err := n.manifest.Lookup(ctx, r.Branch)
	if err != nil {
		return err
	}
	return n.rows.Export(ctx, view, w)
}
