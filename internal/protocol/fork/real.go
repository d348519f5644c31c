package fork

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
)

// No snapshot reaches into a real database, so a fork seals each of its parent's. The forks, their own forks and the parent
// then all have the same one, until each next connects and claims a copy. See seal.go in package realdb.

const (
	// unaskedShare is the part of a server's real databases that branches get without asking. The rest is for the copies that their checkpoints lead to.
	unaskedShare = 4
	// leastAllowance is the smallest limit on a branch's bytes of which a few empty databases take little.
	leastAllowance = 256 << 20
	// longestClaim bounds a copy, which outlasts the login that began it.
	longestClaim = 10 * time.Minute
)

// RealLimits are what the operator allows of real databases.
type RealLimits struct {
	OnMain    bool // main's server may have them
	PerServer int
	Bytes     int64 // of one branch's together
	Memory    int64 // of one process
}

func (c *Cutter) newRealID() (id branch.RealID) {
	c.manifest.Read(func(s *manifest.State) { id = branch.RealID{By: s.RealBy(), Nonce: rand.Uint64() | 1} })
	return id
}

func (c *Cutter) realRequest(template *branch.Database) realdb.Request {
	return realdb.Request{ID: c.newRealID(), Template: template.Real, Inherited: template.Shared, Most: c.Real.PerServer, TempBytes: c.Real.Bytes}
}

// AskDoorsBy gives the way to all of the cluster's SQL doors. Until then no session can be moved.
func (c *Cutter) AskDoorsBy(doors func(context.Context, realdb.Errand) realdb.Report) {
	c.doors.Store(&doors)
}

func (c *Cutter) tenancy(owner *branch.View, ids []branch.RealID) realdb.Tenancy {
	return realdb.Tenancy{Owner: owner.Handle(), Databases: ids, Doors: func(ctx context.Context, e realdb.Errand) realdb.Report {
		if doors := c.doors.Load(); doors != nil {
			return (*doors)(ctx, e)
		}
		return realdb.Report{}
	}}
}

// A purpose is why databases are sealed.
type purpose uint8

const (
	forkingHere purpose = iota
	forkingElsewhere
	moving
)

// whileSealed calls fork once those of a branch's databases that are real and its own can change no more, or have copies.
func (c *Cutter) whileSealed(ctx context.Context, owner *branch.View, databases []*branch.View, why purpose, fork func(realdb.Instant) error) error {
	own := ownReal(databases)
	if own == nil {
		return fork(realdb.Sealed)
	}
	server, err := c.rows.Real(ctx, owner.Host)
	if err != nil {
		return err
	}
	// One that has lost its unlogged rows stands no more for an earlier fork's instant, and a copy does for this one's.
	emptied, err := server.Emptied(ctx, own)
	if i := slices.IndexFunc(databases, func(v *branch.View) bool { return slices.Contains(emptied, v.Database.Real) }); err == nil && i >= 0 && why != moving {
		return cmp.Or[error](Databases{c}.Claim(ctx, owner, databases[i]), branch.ErrBusy)
	}
	if err == nil {
		tenancy := c.tenancy(owner, own)
		tenancy.Moving, tenancy.ToShip = why == moving, why != forkingHere
		err = server.Seal(ctx, tenancy, c.shipment(&branch.Database{}), fork)
	}
	if errors.Is(err, realdb.ErrMissing) {
		return Databases{c}.Missing(ctx, owner)
	}
	return err
}

// SetAside calls move, which gives a branch's handle to another. Sessions in its real databases follow it, if they can leave those at once.
func (c *Cutter) SetAside(ctx context.Context, owner *branch.View, move func() error) error {
	var databases []*branch.View
	c.manifest.Read(func(s *manifest.State) { databases = s.Databases(owner.Handle()) })
	if !slices.ContainsFunc(databases, (*branch.View).IsReal) {
		return move()
	}
	server, err := c.rows.Real(ctx, owner.Host)
	if err != nil {
		return err
	}
	return server.SetAside(ctx, c.tenancy(owner, ownReal(databases)), move)
}

// Suits reports whether a branch's next empty database is to be a real one.
func (d Databases) Suits(ctx context.Context, owner *branch.View) (bool, error) {
	switch {
	case owner.RealDatabases:
		return true, nil
	case owner.ForkedDatabases, owner.Host == branch.MainHost && !d.Real.OnMain, owner.Allowance(d.Real.Bytes) < leastAllowance:
		return false, nil
	}
	var full *branch.Error
	var hosts int
	d.manifest.Read(func(s *manifest.State) {
		full, hosts = manifest.RoomForReal(s.Databases(owner.Handle())), len(s.Hosts())
	})
	server, err := d.Server(ctx, owner)
	if err != nil || full != nil {
		return false, err
	}
	return server.Suits(ctx, d.Real.PerServer/unaskedShare, hosts > 1)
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

// CreateReal makes a copy of template, or an empty database if that is not real. It returns ErrExists if the name is taken.
func (d Databases) CreateReal(ctx context.Context, owner *branch.View, name string, template *branch.Database, options map[string]string) error {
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
	r.Options, r.Furnished = options, !owner.RealDatabases && !template.Real.IsSet()
	return d.makeReal(ctx, owner, r, manifest.CreateDatabase{Database: branch.Database{Name: name}})
}

// Claim gives a branch its own copy of a shared or sealed database, under a new view, unless another session has done so or dropped it.
func (d Databases) Claim(ctx context.Context, owner, shared *branch.View) error {
	// A pool connects many times at once. One login that began before a reset must not fail those that began after it.
	claimed := d.claims.DoChan(owner.Branch.User()+shared.Branch.User(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestClaim)
		defer cancel()
		r := d.realRequest(shared.Database)
		if !r.Inherited { // the fork that sealed it found room
			r.Most = math.MaxInt
		}
		create := manifest.CreateDatabase{Database: branch.Database{Name: shared.Database.Name}, Replaces: shared.Branch}
		return mishap.Value(func() (any, error) { return nil, d.makeReal(ctx, owner, r, create) })
	})
	select {
	case result := <-claimed:
		if errors.Is(result.Err, branch.ErrExists) {
			return nil
		}
		return result.Err
	case <-ctx.Done():
		return branch.ErrUnavailable.Withf("the branch's database %q is still being copied; try again", shared.Database.Name)
	}
}

func (d Databases) makeReal(ctx context.Context, owner *branch.View, r realdb.Request, create manifest.CreateDatabase) error {
	began := time.Now()
	server, err := d.Server(ctx, owner)
	if err == nil {
		err = server.Create(ctx, r)
	}
	if slow := r.ID; err == nil && time.Since(began) > manifest.RealWindow/2 { // too little of its time is left
		r.ID = d.newRealID()
		err = server.Rename(ctx, slow, r.ID)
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
