package conduit

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// examineEvery is how many watches pass between two in which the server is asked about a session that is not at rest.
	examineEvery = 10
	// listenersEvery is the same for one that listens, even at rest.
	listenersEvery = 50
	// mostLocks is the part of the server's table of locks that one branch's sessions may hold.
	mostLocks = 0.25
	// A listener keeps all that follows in the server's one queue of notifications, while it is in a transaction or its client
	// does not read. Nothing tells who listens. So past mostQueued of the queue, no session may stall, or have a transaction older than queuePatience.
	mostQueued    = 0.25
	queuePatience = 10 * time.Second
)

var errGone = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection: its database was dropped, or its branch discarded or reset")

var errLocks = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "terminating connection: its branch holds more than a quarter of the server's locks"),
	"Take fewer in one transaction, or raise max_locks_per_transaction.")

var errQueue = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "terminating connection: it may be what keeps the server's queue of notifications a quarter full"),
	"A session that listens must read its notifications, and keep its transactions short.")

// watch returns the reason for which the session must end. It goes by what the server says, which no order of messages can mislead.
func (s *Session) watch() error {
	for s.ctx.Err() == nil {
		st := s.current.Load()
		err := s.watchStay(st)
		if away := st.left.Load(); away != nil { // after which its database may go
			err = s.watchAbsence(st, away)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) watchAbsence(last *stay, away *absence) error {
	for owner := last.Owner; s.current.Load() == last && retry.Sleep(s.ctx, session.WatchEvery); {
		s.offer()
		if away.tied && s.current.Load() == last {
			if inTime, _ := last.Server.Admits(s.ctx, s.Handle, away.turn); !inTime && s.current.Load() == last {
				return errTies
			}
		}
		if owner.IsGone() {
			if moved, err := s.Finder.Follow(s.ctx, owner.View); err == nil {
				owner = moved
			} else if errors.Is(err, branch.ErrDiscarded) {
				return errGone
			}
		}
	}
	return nil
}

func (s *Session) watchStay(st *stay) error {
	ticker := time.NewTicker(session.WatchEvery)
	defer ticker.Stop()
	for n, rested, warned := 1, 0, false; st.left.Load() == nil; n++ {
		select {
		case <-s.ctx.Done():
			return nil
		case <-st.Database.Gone:
			return errGone
		case <-st.Home.Store.Closed():
			return session.ErrLost
		case <-ticker.C:
		}
		s.offer()
		rested++
		if s.stirred.Load() {
			rested = 0
		}
		if rested >= examineEvery && st.Server.Crowded(s.ctx) {
			if err := s.makeRoom(); err != nil {
				return err
			}
			rested = math.MinInt // one that has to stay is not asked again until it has run
		}
		thorough := n%examineEvery == 0 && s.stirred.Swap(false) || n%listenersEvery == 0 && s.notified.Load()
		if !thorough && s.sent.Age() < session.WatchEvery {
			continue
		}
		ctx, cancel := s.call()
		reason, err := st.Home.Weigh(ctx, st.backend.PID)
		if reason == nil && thorough {
			var failed error
			reason, failed = s.examine(ctx, st)
			err = errors.Join(err, failed)
		}
		cancel()
		if reason != nil {
			return reason
		}
		if err != nil && !errors.Is(err, pgx.ErrNoRows) && !warned {
			warned = true
			slog.Warn("cannot hold a session in a real database to its limits", "error", err)
		}
	}
	return nil
}

func (s *Session) examine(ctx context.Context, st *stay) (reason, err error) {
	vitals, err := st.backend.Vitals(ctx, s.Quota.Own(st.Owner.View))
	if err != nil || vitals.Running+vitals.Idle+vitals.Open > 0 || vitals.Stalled {
		s.stirred.Store(true)
	}
	if err != nil {
		return nil, err
	}
	switch cancel, reason := st.Home.Limits.Outlasted(vitals); {
	case cancel:
		s.canceled.Store(session.Response(reason))
		return nil, st.backend.Cancel(ctx)
	case reason != nil:
		return reason, nil
	case vitals.Wrote && st.Database.View.ReadOnly: // and so would fill its copy
		return errSnapshot, nil
	case vitals.LockShare > mostLocks:
		return errLocks, nil
	case vitals.QueueShare > mostQueued && (vitals.Stalled || vitals.Open > queuePatience):
		return errQueue, nil
	}
	if err = s.Quota.CheckSize(ctx, st.Owner.View); errors.Is(err, branch.ErrLimit) {
		return err, nil
	}
	return nil, err
}
