package fork

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
)

// No snapshot reaches into a real database, so a fork copies each while it has no session. The copy is shared and never opened:
// all the forks of that cut, and their own forks, have the same one, until each first connects and copies it again.

// RealLimits are what the operator allows of real databases.
type RealLimits struct {
	OnMain    bool // main's server may have them
	PerServer int
	Bytes     int64 // of one branch's together
}

func (c *Cutter) realRequest(template branch.RealID) realdb.Request {
	r := realdb.Request{ID: branch.RealID{Nonce: rand.Uint64() | 1}, Template: template, Most: c.Real.PerServer, TempBytes: c.Real.Bytes}
	c.manifest.Read(func(s *manifest.State) { r.ID.By = s.RealBy() })
	return r
}

// takeWithCopies is Take for a branch that has these databases.
func (c *Cutter) takeWithCopies(ctx context.Context, owner *branch.View, databases []*branch.View) (cut *branch.Cut, copies []manifest.RealCopy, err error) {
	take := func() (err error) {
		cut, err = c.Take(ctx, owner)
		return err
	}
	var requests []realdb.Request
	for _, id := range ownReal(databases) {
		r := c.realRequest(id)
		requests, copies = append(requests, r), append(copies, manifest.RealCopy{Of: id, Copy: r.ID})
	}
	if requests == nil {
		err = take()
		return cut, nil, err
	}
	server, err := c.rows.Real(ctx, owner.Host)
	if err == nil {
		err = server.CopyAt(ctx, owner.Handle(), requests, take)
	}
	if errors.Is(err, realdb.ErrMissing) {
		err = Databases{c}.Missing(ctx, owner)
	}
	return cut, copies, err
}

// ownReal returns those of a branch's databases that are real, and that it does not share.
func ownReal(databases []*branch.View) (ids []branch.RealID) {
	for _, view := range databases {
		if view.IsReal() && !view.Database.Shared {
			ids = append(ids, view.Database.Real)
		}
	}
	return ids
}

// Server returns the one that has a branch's real databases.
func (d Databases) Server(ctx context.Context, owner *branch.View) (*realdb.Server, error) {
	return d.rows.Real(ctx, owner.Host)
}

// CreateReal makes an empty database, or a copy of template. It returns ErrExists if the name is taken.
func (d Databases) CreateReal(ctx context.Context, owner *branch.View, name string, template branch.RealID, options map[string]string) error {
	if owner.Host == branch.MainHost && !d.Real.OnMain {
		return branch.ErrRealOnMain
	}
	databases, err := d.List(ctx, owner.Handle())
	if err != nil {
		return err
	}
	// The manifest checks these too, but only once the database has been made.
	if slices.ContainsFunc(databases, func(v *branch.View) bool { return v.Database.Name == name }) {
		return branch.ErrExists
	}
	if err := manifest.RoomForReal(databases); err != nil {
		return err
	}
	if err := d.CheckSize(ctx, owner); err != nil {
		return err
	}
	r := d.realRequest(template)
	r.Options = options
	return d.makeReal(ctx, owner, r, manifest.CreateDatabase{Database: branch.Database{Name: name}})
}

// Claim gives a branch its own copy of a shared database, under a new view. It returns ErrExists if another session has done so, or dropped it.
func (d Databases) Claim(ctx context.Context, owner, shared *branch.View) error {
	// A pool connects many times at once. One login that began before a reset must not fail those that began after it.
	_, err, _ := d.claims.Do(owner.Branch.User()+shared.Branch.User(), func() (any, error) {
		create := manifest.CreateDatabase{Database: branch.Database{Name: shared.Database.Name}, Replaces: shared.Branch}
		return nil, d.makeReal(ctx, owner, d.realRequest(shared.Database.Real), create)
	})
	return err
}

func (d Databases) makeReal(ctx context.Context, owner *branch.View, r realdb.Request, create manifest.CreateDatabase) error {
	server, err := d.Server(ctx, owner)
	if err == nil {
		err = server.Create(ctx, r)
	}
	if errors.Is(err, realdb.ErrMissing) {
		return d.Missing(ctx, owner)
	} else if err != nil {
		return err
	}
	fault.Point("real.created")
	create.Database.Owner, create.Database.Empty, create.Database.Real = owner.Handle(), true, r.ID
	if err = d.create(ctx, create, owner); errors.Is(err, branch.ErrExists) || errors.Is(err, branch.ErrLimit) {
		_ = server.Drop(ctx, r.ID) // reclaim would, but later
	}
	return err
}

// Own returns the real databases that a branch does not share, as far as this node has heard.
func (d Databases) Own(owner *branch.View) (ids []branch.RealID) {
	d.manifest.Read(func(s *manifest.State) { ids = ownReal(s.Databases(owner.Handle())) })
	return ids
}

// CheckSize returns ErrLimit if a branch's real databases take more than they may.
func (d Databases) CheckSize(ctx context.Context, owner *branch.View) error {
	server, err := d.Server(ctx, owner)
	if err != nil {
		return err
	}
	size, err := server.Size(ctx, d.Own(owner))
	if limit := owner.Allowance(d.Real.Bytes); err == nil && size > limit {
		return branch.ErrLimit.Withf("the branch's real databases take %d MB, and its limit is %d; connect to postgres and drop some", size>>20, limit>>20)
	}
	return err
}

// Missing explains why a server lacked one of a branch's databases. If that was not dropped, the branch is marked before anyone is told.
func (d Databases) Missing(ctx context.Context, owner *branch.View) error {
	server, err := d.Server(ctx, owner)
	if err != nil {
		return err
	}
	_, lost, err := d.manifest.AuditReal(ctx, owner.Host, server.List)
	if i := slices.IndexFunc(lost, func(v *branch.View) bool { return v.Owner() == owner.Handle() }); i >= 0 {
		return branch.ErrIncomplete.Withf("the branch's real database %q is gone from its server; make it again, and run 'tine accept-loss'", lost[i].Database.Name)
	} else if err != nil {
		return err
	}
	return branch.ErrBusy.Withf("one of the branch's databases was dropped meanwhile; try again")
}
