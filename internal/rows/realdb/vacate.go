package realdb

// A branch's sessions leave its databases, and come back, without their clients' knowing. The doors do that (package conduit), in turns.
//
// A turn holds the branch's advisory lock. Meanwhile no login is admitted, and a session that a door has held begins no transaction.
// Sessions leave only when all are held. Those that listen or hold locks come back within the turn, and so before any other runs.
// The rest come back with their next statement. A node that stops loses the lock, and a session that finds its turn over too soon ends.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

const (
	// leaveWait is how long a fork waits for sessions, as PostgreSQL's own copy does.
	leaveWait = 5 * time.Second
	// A client may end one session's transaction only after another has answered. So turns are short at first, and have gaps.
	firstPatience, longestPatience, turnGap = 100 * time.Millisecond, 1600 * time.Millisecond, 40 * time.Millisecond
	// dumpAfter is how long a fork waits before it tries that.
	dumpAfter = 700 * time.Millisecond
	// LongestTurn is how long the lock of a node that has stopped stays held.
	LongestTurn = 12 * time.Second
)

// A Step is one of a turn's.
type Step uint8

// The steps, in order.
const (
	Hold       Step = iota + 1 // each session once it is between transactions
	Leave                      // all have been held
	LeaveLoose                 // not all have, so only those leave that neither listen nor hold locks
	Return                     // those that do
	Freeze                     // in the place of Leave: hold each between statements, even in a transaction
)

// An Errand is what every door is asked to do with a branch's sessions.
type Errand struct {
	Step     Step
	Owner    branch.ID     // a handle
	Turn     int64         // the key of a second lock, which is held for just this turn
	Patience time.Duration // for transactions
}

// Allowed is how long a door may take over it.
func (e Errand) Allowed() time.Duration {
	if e.Step == Return { // which copies the database
		return LongestTurn
	}
	return e.Patience + 2*time.Second
}

// A Report answers Hold or Freeze.
type Report struct {
	Held     []uint32 // processes
	Obstacle string   // what one of the others has
}

// Add includes another's.
func (r *Report) Add(other Report) {
	r.Held, r.Obstacle = append(r.Held, other.Held...), cmp.Or(r.Obstacle, other.Obstacle)
}

// A Tenancy is a branch's use of its own databases.
type Tenancy struct {
	Owner     branch.ID // a handle
	Databases []branch.RealID
	Moving    bool // to another server, where no session can be back within the turn
	ToShip    bool // so a dump beside its sessions is no way out: only a sealed database goes to another server
	// Doors gives an errand to all. One that does not answer reports nothing, and the server shows whether it has a session.
	Doors func(context.Context, Errand) Report
}

// lockKey is that of the advisory lock which keeps logins out of a branch's databases. Main has none, and its key guards the template.
func lockKey(owner branch.ID) string { return fmt.Sprintf("hashtext('tine real'), %d", owner%(1<<31)) }

// admits is an expression that says whether a session may run: in that turn, or with zero outside any.
func admits(owner branch.ID, turn int64) string {
	if turn != 0 {
		return fmt.Sprintf("NOT pg_try_advisory_xact_lock_shared(%d::int8)", turn)
	}
	return "pg_try_advisory_xact_lock_shared(" + lockKey(owner) + ")"
}

// Admits reports whether that turn is still going on, or with zero whether none is.
func (s *Server) Admits(ctx context.Context, owner branch.ID, turn int64) (bool, error) {
	return ask.One[bool](ctx, s.store.Pool(), "SELECT "+admits(owner, turn), simply)
}

// SetAside calls fn, which will end the sessions of those databases, after all that can do so at once have left. None begins meanwhile.
func (s *Server) SetAside(ctx context.Context, t Tenancy, fn func() error) error {
	return s.vacate(ctx, t, false, func(*turn) error { return fn() })
}

// vacate calls fn in a turn. If it must, that is one in which the databases have no session, or else all are frozen.
func (s *Server) vacate(ctx context.Context, t Tenancy, must bool, fn func(*turn) error) (outcome error) {
	began := time.Now()
	var tried string // why a dump is no way out
	for patience := firstPatience; ; patience = min(2*patience, longestPatience, leaveWait-time.Since(began)) {
		var obstacle string
		err := s.apartAmong(ctx, s.turns, func(at *site, conn *pgx.Conn) (err error) {
			u := &turn{Tenancy: t, at: at, conn: conn, errand: Errand{Owner: t.Owner, Turn: rand.Int64() | 1, Patience: max(patience, 0)}}
			const begin = `SET idle_session_timeout = %d; SELECT pg_advisory_lock(%s); SELECT pg_advisory_lock(%d::int8)`
			if _, err := conn.Exec(ctx, fmt.Sprintf(begin, LongestTurn.Milliseconds(), lockKey(t.Owner), u.errand.Turn)); err != nil {
				return err
			}
			defer u.end(ctx)
			obstacle, err = u.clear(ctx, must)
			ready := obstacle == "" || !must
			if err == nil && !ready && u.errand.Step == Hold && !t.ToShip && tried == "" && time.Since(began) > dumpAfter {
				_, ready, err = u.holdAll(ctx, Freeze)
			}
			if err != nil || !ready {
				return err
			}
			fault.Point("real.vacated")
			outcome = fn(u)
			if why, is := errors.AsType[undumped](outcome); is {
				tried, outcome = fmt.Sprintf(" (%v)", why), nil
			} else {
				obstacle = ""
			}
			return nil
		})
		if err != nil || obstacle == "" {
			return cmp.Or(outcome, explain("moving sessions out of real databases", err))
		}
		if time.Since(began) > leaveWait || !retry.Sleep(ctx, turnGap) {
			return branch.ErrUnsupported.Withf("a session in one of the branch's real databases has %s, so that database cannot be copied now%s; end that, or close the session", obstacle, tried)
		}
	}
}

type turn struct {
	Tenancy
	at     *site
	conn   *pgx.Conn
	errand Errand
}

func (u *turn) ask(ctx context.Context, step Step) Report {
	u.errand.Step = step
	return u.Doors(ctx, u.errand)
}

// holdAll reports whether the doors hold every session that the server has.
func (u *turn) holdAll(ctx context.Context, step Step) (_ Report, all bool, _ error) {
	report := u.ask(ctx, step)
	pids, err := u.at.sessions(ctx, u.conn, u.at.names(u.Databases))
	return report, !slices.ContainsFunc(pids, func(pid uint32) bool { return !slices.Contains(report.Held, pid) }), err
}

// confirm succeeds if the turn is still going on, as it is while its connection lives.
func (u *turn) confirm(ctx context.Context) error {
	if u.conn.Ping(ctx) != nil {
		return branch.ErrBusy.Withf("the branch's real databases took too long to copy; try again")
	}
	return nil
}

// clear has the sessions leave, or says what keeps one.
func (u *turn) clear(ctx context.Context, allOrNone bool) (obstacle string, _ error) {
	const silent = "a node that does not answer"
	databases := u.at.names(u.Databases)
	pids, err := u.at.sessions(ctx, u.conn, databases)
	if err != nil || len(pids) == 0 {
		return "", err
	}
	report, all, err := u.holdAll(ctx, Hold)
	if err != nil {
		return "", err
	} else if !all {
		if !allOrNone {
			u.ask(ctx, LeaveLoose)
		}
		return cmp.Or(report.Obstacle, silent), nil
	}
	u.ask(ctx, Leave)
	for began := time.Now(); time.Since(began) < time.Second; retry.Sleep(ctx, time.Millisecond) {
		if pids, err = u.at.sessions(ctx, u.conn, databases); err != nil || len(pids) == 0 {
			return "", err
		}
	}
	return silent, nil
}

// end does not stop for a caller who has gone. If the locks cannot be freed, they go with the connection.
func (u *turn) end(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), LongestTurn)
	defer cancel()
	if u.errand.Step == Leave && !u.Moving {
		u.ask(ctx, Return)
	}
	// The turn's own lock goes first, so that nobody takes the turn to be going on while others run.
	_, _ = u.conn.Exec(ctx, fmt.Sprintf(`SELECT pg_advisory_unlock(%d::int8); SELECT pg_advisory_unlock_all()`, u.errand.Turn))
}
