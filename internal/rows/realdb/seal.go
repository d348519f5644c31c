package realdb

// No snapshot reaches into another database, and PostgreSQL copies only one that has no session. So a fork seals its parent's
// databases, and whoever next wants one, the parent too, works in a copy. A database that nobody opens again is never copied.
//
// A database is sealed once its limit on connections is zero and it has then been seen to have no session. That is for good: a
// login that came just before the limit looks at it again when it has connected. Nothing else is needed for a fork to be exact.
//
// A database whose sessions cannot all leave is dumped instead, and loaded as on another server, while they stand still.

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// ErrSealed says that a branch must copy one of its own databases before it can connect.
var ErrSealed = errors.New("the database has been sealed")

// An Instant is what a fork gets of a branch's databases: each itself, unless it has a copy here.
type Instant struct {
	Copies map[branch.RealID]branch.RealID
	// Confirm succeeds if they all still stand for the branch's, and so did at any cut that came before the call.
	Confirm func() error
}

// Sealed is the Instant of databases that can change no more.
var Sealed = Instant{Confirm: func() error { return nil }}

// Seal seals some of a branch's databases, and then calls next. Unless they were sealed already, the branch's sessions wait until that returns.
// It refuses if the server has sh.Most databases, since the branch could not then have its copies. The rest of sh is for dumps.
func (s *Server) Seal(ctx context.Context, t Tenancy, sh Shipment, next func(Instant) error) error {
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	open, err := at.unsealed(ctx, s.store.Pool(), t.Databases)
	if err != nil {
		return explain("looking at real databases", err)
	} else if len(open) == 0 {
		return next(Sealed)
	}
	return s.vacate(ctx, t, true, func(u *turn) error {
		instant, vacant := Sealed, t.Databases
		if u.errand.Step == Freeze {
			if instant.Copies, err = s.copyOccupied(ctx, u, sh); err != nil {
				return err
			}
			instant.Confirm = func() error { return u.confirm(ctx) }
			vacant = slices.DeleteFunc(slices.Clone(vacant), func(id branch.RealID) bool { return instant.Copies[id].IsSet() })
		}
		if err := s.store.Witnessed(ctx, func() error { return s.seal(ctx, at, u.conn, vacant, sh.Most) }); err != nil {
			return explain("sealing real databases", err)
		}
		return next(instant)
	})
}

// copyOccupied returns a copy of each database that has sessions, all of which are frozen.
func (s *Server) copyOccupied(ctx context.Context, u *turn, sh Shipment) (map[branch.RealID]branch.RealID, error) {
	ctx, cancel := context.WithTimeout(ctx, LongestTurn)
	defer cancel()
	copies := map[branch.RealID]branch.RealID{}
	for _, id := range u.Databases {
		pids, err := u.at.sessions(ctx, u.conn, []string{u.at.name(id)})
		if err != nil {
			return nil, explain("looking at real databases", err)
		} else if len(pids) == 0 {
			continue
		}
		copies[id], err = s.ship(ctx, u.at.name(id), s, sh)
		if errors.Is(err, branch.ErrUnsupported) {
			return nil, undumped{err}
		} else if err != nil {
			return nil, err
		}
	}
	return copies, nil
}

// undumped says that only the sessions' leaving will do.
type undumped struct{ error }

func (s *Server) seal(ctx context.Context, at *site, conn *pgx.Conn, ids []branch.RealID, most int) error {
	open, err := at.unsealed(ctx, conn, ids) // another fork may have come first
	if err != nil || len(open) == 0 {
		return err
	}
	if err := at.checkRoom(ctx, conn, most); err != nil {
		return err
	}
	for _, name := range open {
		if err := s.markUnlogged(ctx, conn, name); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, "ALTER DATABASE "+name+" CONNECTION LIMIT 0"); err != nil {
			return err
		}
	}
	if open, err = at.unsealed(ctx, conn, ids); err == nil && len(open) > 0 {
		return branch.ErrBusy.Withf("a session was still leaving one of the branch's real databases; try again")
	}
	return errors.Join(err, rowstore.Confirmed(conn))
}

// unsealed returns the names of those databases that can still be written.
func (at *site) unsealed(ctx context.Context, q ask.Querier, ids []branch.RealID) (open []string, _ error) {
	closed, err := ask.All[string](ctx, q, `SELECT datname::text FROM pg_database WHERE datname = ANY ($1) AND datconnlimit = 0`, at.names(ids))
	if err == nil && len(closed) > 0 {
		var pids []uint32
		if pids, err = at.sessions(ctx, q, closed); len(pids) > 0 {
			closed = nil
		}
	}
	return slices.DeleteFunc(at.names(ids), func(name string) bool { return slices.Contains(closed, name) }), err
}

// sessions returns the processes that branches have in some databases.
func (at *site) sessions(ctx context.Context, q ask.Querier, databases []string) ([]uint32, error) {
	return ask.All[uint32](ctx, q, render("sessions", nil), databases, at.Role)
}
