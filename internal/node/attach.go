package node

import (
	"context"
	"io"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// directory opens branches only while main is whole.
type directory struct{ *node }

func (d directory) Open(ctx context.Context, user string) (branch.Access, error) {
	if err := d.plain.Ready(ctx); err != nil {
		return branch.Access{}, err
	}
	login, err := branch.ParseLogin(user)
	if err != nil {
		return branch.Access{}, err
	}
	access, err := d.manifest.Open(ctx, login.Handle.User())
	access.Scope, access.Secret = login.Scope, login.Secret(access.Secret)
	return access, err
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
	return n.plain.Rescan(ctx, r, func(ctx context.Context) (name string, version branch.Version, err error) {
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

// ExportRows implements api.Service.
func (n *node) ExportRows(ctx context.Context, r api.ExportRequest, w io.Writer) (err error) {
	if r.Branch == branch.MainName {
		return branch.ErrInvalid.Withf("main's rows are the database itself; use pg_dump, or export a snapshot of main")
	}
	view, err := n.manifest.Lookup(ctx, r.Branch)
	if err != nil {
		return err
	}
	defer func() { err = n.manifest.ExplainMove(ctx, err, view) }()
	if err := r.CheckOtherDatabases(n.otherDatabases(r.Branch)); err != nil {
		return err
	}
	if !r.WithoutLargeObjects {
		if err := n.rows.CheckNoLargeObjects(ctx); err != nil {
			return err
		}
	}
	home, err := n.router.Reach(ctx, view)
	if err != nil {
		return err
	}
	rights, err := n.rows.RightsLeftOut(ctx, home, view, r.WithoutPrivileges)
	if err != nil {
		return err
	}
	omissions, err := n.rows.Omissions(ctx, view)
	if err == nil {
		err = n.router.Export(ctx, view, w)
	}
	if err == nil {
		_, err = io.WriteString(w, rights+omissions)
	}
	return err
}
