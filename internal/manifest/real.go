package manifest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// A real database is made on its server first, and recorded here afterwards, as a hidden branch that has no rows of its own.
// Its id holds a time on the manifest's clock, after which it is no longer accepted. So one that is past that time and
// that no live branch has will never be anyone's, however long its maker was paused.

const (
	// MaxRealDatabases is how many of one branch's databases can be real.
	MaxRealDatabases = 32
	// RealWindow is how long the maker of a real database has to record it.
	RealWindow = 30 * time.Second
)

// A RealCopy says what a fork gets of one of its parent's real databases: that very one, which has been sealed, or a copy.
type RealCopy struct {
	Of   branch.RealID `cbor:"1,keyasint"`
	Copy branch.RealID `cbor:"2,keyasint"`
}

var errRealTooLate = branch.ErrUnavailable.Withf("copying a real database took more than %s; try again", RealWindow)

// RealBy returns the time for the id of a new real database.
func (s *State) RealBy() int64 { return int64((s.Clock + RealWindow) / time.Second) }

// RealAwaited reports whether a database may yet be recorded. One that is due later than any that is made now dates from before a restore.
func (s *State) RealAwaited(id branch.RealID) bool {
	return int64(s.Clock/time.Second) <= id.By && id.By <= s.RealBy()
}

// RealOn returns the live branches that have each real database of a server. A shipped copy may have none.
func (s *State) RealOn(host branch.HostID) map[branch.RealID][]*branch.View {
	users := map[branch.RealID][]*branch.View{}
	for _, n := range s.real.Values() {
		if n.Host == host {
			users[n.Database.Real] = append(users[n.Database.Real], &n.view)
		} else if shipped, is := n.Shipped[host]; is && users[shipped] == nil {
			users[shipped] = []*branch.View{}
		}
	}
	return users
}

// AuditReal compares a server's real databases, which list returns, with the manifest's. It returns those that no branch can
// ever have, and the views of those that are gone from the server, which it has dropped after marking their branches.
func (m *Manifest) AuditReal(ctx context.Context, host branch.HostID, list func(context.Context) ([]branch.RealID, error)) (unwanted []branch.RealID, lost []*branch.View, _ error) {
	var before, after map[branch.RealID][]*branch.View
	m.Read(func(s *State) { before = s.RealOn(host) })
	found, err := list(ctx)
	if err != nil || len(found)+len(before) == 0 {
		return nil, nil, err
	}
	if err := m.Sync(ctx); err != nil {
		return nil, nil, err
	}
	m.Read(func(s *State) {
		after = s.RealOn(host)
		for _, id := range found {
			delete(before, id)
			if after[id] == nil && !s.RealAwaited(id) {
				unwanted = append(unwanted, id)
			}
		}
	})
	for id := range before {
		if err := m.forgetShipped(ctx, host, id); err != nil {
			return nil, nil, err
		}
		for _, view := range after[id] {
			var owner branch.ID
			m.Read(func(s *State) {
				if n := s.handleOf(view.Owner()).holder; n != nil && slices.Contains(s.Databases(n.ID), view) {
					owner = n.ID
				}
			})
			err := m.MarkLoss(ctx, owner, branch.LostDatabase, fmt.Sprintf("its real database %q is gone from its server", view.Database.Name))
			if err == nil {
				_, err = m.Do(ctx, Command{DropDatabase: view.Branch})
			}
			if err != nil && !errors.Is(err, branch.ErrDiscarded) {
				return nil, nil, err
			}
			lost = append(lost, view)
		}
	}
	return unwanted, lost, nil
}

// forgetShipped keeps further forks from a copy that its host has lost.
func (m *Manifest) forgetShipped(ctx context.Context, host branch.HostID, id branch.RealID) error {
	var databases []branch.ID
	m.Read(func(s *State) {
		for _, n := range s.real.Values() {
			if n.Shipped[host] == id {
				databases = append(databases, n.ID)
			}
		}
	})
	for _, database := range databases {
		if _, err := m.Do(ctx, Command{Shipped: &Shipped{Database: database, Host: host}}); err != nil && !errors.Is(err, branch.ErrBusy) {
			return err
		}
	}
	return nil
}

func countReal(databases []*branch.View) (count int) {
	for _, view := range databases {
		if view.IsReal() {
			count++
		}
	}
	return count
}

// RoomForReal returns ErrLimit unless a branch that has these databases can have another real one.
func RoomForReal(databases []*branch.View) *branch.Error {
	if countReal(databases) >= MaxRealDatabases || len(databases) >= MaxDatabases {
		return branch.ErrLimit.Withf("a branch can have at most %d real databases, and %d in all; drop some", MaxRealDatabases, MaxDatabases)
	}
	return nil
}

// admitReal checks a new database, if it is real.
func (s *State) admitReal(c *CreateDatabase) *branch.Error {
	switch {
	case !c.Database.Real.IsSet():
	case !s.RealAwaited(c.Database.Real):
		return errRealTooLate
	case c.Replaces == 0:
		return RoomForReal(s.Databases(c.Database.Owner))
	}
	return nil
}

// inherited returns what a fork gets of one of its parent's databases. It reports false for a real one that has no copy.
func (i *Inherit) inherited(parents *branch.Database) (branch.Database, bool) {
	database := branch.Database{Name: parents.Name, Real: parents.Real, Shared: parents.Real.IsSet()}
	if !database.Shared || parents.Shared {
		return database, true
	}
	at := slices.IndexFunc(i.Copies, func(c RealCopy) bool { return c.Of == parents.Real })
	if at >= 0 {
		database.Real = i.Copies[at].Copy
	}
	return database, at >= 0
}

func (s *State) checkCopies(parent *node, inherit *Inherit) *branch.Error {
	if slices.ContainsFunc(inherit.Copies, func(c RealCopy) bool { return c.Copy != c.Of && !s.RealAwaited(c.Copy) }) {
		return errRealTooLate
	}
	for _, n := range parent.databases {
		if _, copied := inherit.inherited(n.Database); !copied {
			return branch.ErrUnsupported.Withf("%q has the real database %q, which was not copied", parent.Name, n.Database.Name)
		}
	}
	return nil
}

func (f *Fork) makesForked(parent *node) bool {
	if f.RealDatabases != nil {
		return !*f.RealDatabases
	}
	return parent.ForkedDatabases
}

func (f *Fork) makesReal(parent *node) bool {
	if f.RealDatabases != nil {
		return *f.RealDatabases
	}
	return parent.RealDatabases
}

// keepToReal keeps forks on the servers that have their parent's real databases, and those that may make some off main's.
func (p *placement) keepToReal(f *Fork, parent *node) *branch.Error {
	if countReal(p.Databases(parent.ID)) == 0 {
		if len(p.eligible) == 0 && f.makesReal(parent) && !f.RealOnMain && !f.ReadOnly {
			return branch.ErrRealOnMain
		}
		return nil
	}
	home, onHost := p.hosts.Get(parent.Host)
	stays := onHost && (home.State == Active || home.State == Draining && !p.before9) // the drain then moves them too
	have := slices.DeleteFunc(slices.Clone(p.eligible), func(h *Host) bool { return p.Unshipped(parent.ID, h.ID) != nil })
	switch {
	case len(have) > 0:
		p.eligible = have
	case stays && (f.Host == "" || f.Host == home.Name):
		p.eligible = []*Host{home}
	case !onHost && f.Host == "":
		p.eligible = nil
	default:
		return branch.ErrUnsupported.Withf("%q has real databases, so its forks can live only on its own server, while that takes new branches; drop them first", parent.Name)
	}
	return nil
}
