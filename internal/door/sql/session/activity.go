package session

// What a session shows to the others of its branch. See census.go for how they come to look.

import (
	"cmp"
	"context"
	"encoding/json"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// maxShown is where PostgreSQL cuts a query, by default.
const maxShown = 1023

// Activity is a session's row of pg_stat_activity, with its rows of pg_locks. A field that is left out is null.
type Activity struct {
	PID           uint32    `json:"pid"`
	Database      string    `json:"datname,omitempty"` // empty for the first
	Application   string    `json:"application_name"`
	Address       string    `json:"client_addr,omitempty"`
	Port          int       `json:"client_port,omitempty"`
	Started       time.Time `json:"backend_start"`
	Began         time.Time `json:"xact_start,omitzero"`
	Asked         time.Time `json:"query_start,omitzero"`
	Changed       time.Time `json:"state_change"`
	State         string    `json:"state"`
	Query         string    `json:"query"`
	WaitEventType string    `json:"wait_event_type,omitempty"`
	WaitEvent     string    `json:"wait_event,omitempty"`
	Xid           string    `json:"backend_xid,omitempty"`
	Xmin          string    `json:"backend_xmin,omitempty"`
	Locks         []Lock    `json:"locks,omitempty"`
	Real          bool      `json:"real,omitempty"`      // it is in a real database
	Protected     bool      `json:"protected,omitempty"` // the asker may not signal it
	Unlisted
	// Backend is the process that it holds, if any. Blockers are processes too, until nameBlockers.
	Backend  uint32   `json:"backend,omitempty"`
	Blockers []uint32 `json:"blockers,omitempty"`
}

// Unlisted says what a session has run for which PostgreSQL holds locks that Tine cannot list. See tine_run.doubtful_locks.
type Unlisted struct {
	Queried    bool `json:"queried,omitempty"`    // its transaction has read or written
	Commanded  bool `json:"commanded,omitempty"`  // or run what may take any mode, as DDL and functions may
	Serialized bool `json:"serialized,omitempty"` // it has had a serializable transaction, whose locks can outlast it
}

// Lock is a row of tine_run.locks_of.
type Lock struct {
	Type               string    `json:"locktype"`
	Mode               string    `json:"mode"`
	Granted            bool      `json:"granted"`
	Fastpath           bool      `json:"fastpath"`
	WaitStart          time.Time `json:"waitstart,omitzero"`
	VirtualXid         string    `json:"virtualxid,omitempty"`
	Xid                string    `json:"transactionid,omitempty"`
	VirtualTransaction string    `json:"virtualtransaction,omitempty"`
	Key                int64     `json:"key,omitempty"` // the server's, of an advisory lock
}

const exclusiveLock, shareLock = "ExclusiveLock", "ShareLock"

// shown is written by the session's goroutine, and read by others.
type shown struct {
	sync.Mutex
	application, query             string
	active                         bool
	status                         status
	started, began, asked, changed clock.Instant
	resting                        []pool.Lock // its advisory locks, for as long as the keeper may have them
	unlisted                       Unlisted
	lockedTable                    bool // in its transaction
}

// ask notes the text of a Query, Parse or Bind.
func (s *shown) ask(query string) {
	if len(query) > maxShown {
		query = strings.Clone(query[:maxShown]) // so that an idle session does not keep all of it
	}
	now := clock.Now()
	s.Lock()
	defer s.Unlock()
	s.query, s.active, s.asked, s.changed = query, true, now, now
	if s.began == 0 {
		s.began = now
	}
}

// ready precedes a ReadyForQuery.
func (s *shown) ready(status status) {
	now := clock.Now()
	s.Lock()
	defer s.Unlock()
	s.active, s.status, s.changed = false, status, now
	if status != open {
		s.began = 0
	}
	if status == idle {
		s.unlisted.Queried, s.unlisted.Commanded, s.lockedTable = false, false, false
	}
}

// run notes the locks that a planned call would take on PostgreSQL.
func (s *shown) run(c *call, serializable bool) {
	s.Lock()
	defer s.Unlock()
	u := &s.unlisted
	u.Serialized = u.Serialized || serializable
	switch kind, plan := c.statement.Kind, c.plan; {
	case kind.Controls(), kind == sqltext.Set:
	case plan.ListsLocks && !s.lockedTable: // a second may hide the first one's mode
		s.lockedTable = true
	case kind == sqltext.Other && !c.statement.Fetches, plan.Opaque, len(plan.CreatesTemp) > 0, plan.RunsCommands():
		u.Commanded = true
	default:
		u.Queried = true
	}
}

func (s *shown) name(application string) {
	s.Lock()
	defer s.Unlock()
	s.application = application
}

func (s *shown) rest(locks []pool.Lock) {
	s.Lock()
	defer s.Unlock()
	s.resting = locks
}

var idleStates = map[status]string{idle: "idle", open: "idle in transaction", aborted: "idle in transaction (aborted)"}

// show fills in what the door knows.
func (s *Session) show(a *Activity) {
	p, shown := &s.pipe, &s.pipe.shown
	shown.Lock()
	defer shown.Unlock()
	a.PID, a.Application, a.Query, a.State = p.id, shown.application, strings.ToValidUTF8(shown.query, ""), "active"
	a.Started, a.Began, a.Asked, a.Changed = shown.started.Time(), shown.began.Time(), shown.asked.Time(), shown.changed.Time()
	a.Unlisted = shown.unlisted
	if !shown.active {
		a.State, a.WaitEventType, a.WaitEvent = idleStates[shown.status], "Client", "ClientRead"
	}
	if database := s.planner.database.View.Database; database != nil {
		a.Database = database.Name
	}
	if address, ok := p.client.RemoteAddr().(*net.TCPAddr); ok {
		a.Address, a.Port = address.IP.String(), address.Port
	}
	for _, held := range shown.resting {
		lock := Lock{Type: "advisory", Mode: shareLock, Granted: true, Key: held.Key}
		if held.Exclusive {
			lock.Mode = exclusiveLock
		}
		if !slices.ContainsFunc(a.Locks, func(l Lock) bool { return l.Key == lock.Key && l.Mode == lock.Mode }) {
			a.Locks = append(a.Locks, lock)
		}
	}
}

// maxLooks bounds the questions about a session that keeps changing backends. It then holds nothing for long.
const maxLooks = 3

// Activities describes some sessions of one branch. The server is not asked about the asker's, which looks at itself as it runs.
func Activities(ctx context.Context, sessions []*Session, asker uint32) (all []Activity, err error) {
	for look := 1; len(sessions) > 0; look++ {
		var moved []*Session
		loans := make([]loan, len(sessions))
		var pids, branches []int64
		home := slices.MaxFunc(sessions, func(a, b *Session) int { return cmp.Compare(a.Database(), b.Database()) }).Home()
		for i, s := range sessions {
			loans[i] = s.pipe.loan()
			if b := loans[i].backend; b != nil && s.pipe.id != asker && s.Home() == home { // one may have yet to follow a relocation
				pids, branches = append(pids, int64(b.PID)), append(branches, int64(s.pipe.database))
			}
		}
		known, err := home.describeBackends(ctx, pids, branches)
		if err != nil {
			return nil, err
		}
		for i, s := range sessions {
			var a Activity
			if b := loans[i].backend; b != nil {
				a = known[b.PID]
				a.Backend = b.PID
			}
			s.show(&a)
			if s.pipe.loan() != loans[i] { // what the server said may be of another branch
				if look < maxLooks {
					moved = append(moved, s)
					continue
				}
				a = Activity{}
				s.show(&a)
			}
			all = append(all, a)
		}
		sessions = moved
	}
	return all, nil
}

// A loan is one spell in which a session holds a backend, or none.
type loan struct {
	backend *pool.Backend
	since   clock.Instant
}

func (p *pipe) loan() loan {
	p.mu.Lock()
	defer p.mu.Unlock()
	return loan{p.backend, p.lent}
}

func (h *Home) describeBackends(ctx context.Context, pids, branches []int64) (map[uint32]Activity, error) {
	known := map[uint32]Activity{}
	if len(pids) == 0 {
		return known, nil
	}
	var pid uint32
	var fields []byte
	rows, _ := h.Store.Pool().Query(ctx, backendsSQL, pids, branches)
	_, err := pgx.ForEachRow(rows, []any{&pid, &fields}, func() error {
		var a Activity
		err := json.Unmarshal(fields, &a)
		known[pid] = a
		return err
	})
	return known, err
}
