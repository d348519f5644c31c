package sqldoor

import (
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/rewrite"
)

// A call is a run of client messages about one statement. The door handles it
// as a unit, so that it can undo and repeat it without the client seeing.
type call struct {
	statement *statement
	plan      *rewrite.Statement
	preamble  string // what precedes the statement in a simple query
	simple    bool

	parse    func() // set if the client sent Parse: forgets the statement
	portal   string
	values   []byte // set if the client sent Bind: its parameters and formats
	describe bool   // the portal if there are values, else the statement
	execute  bool
	limit    int
	last     bool // a Sync follows

	start int64 // where its output starts in the client's stream
}

// maxStale bounds the attempts at a statement whose generated views keep vanishing.
const maxStale = 3

// run queues a call. One that may have to be repeated is also waited for:
// alone in its transaction it is simply sent again, and otherwise it runs under
// a savepoint.
func (s *session) run(c *call) {
	if c.statement.Kind == sqltext.Copy {
		c.last = c.last && c.simple // the backend would ignore a Sync sent ahead of the data
	}
	for stale := 0; ; {
		if c.values != nil || !c.execute {
			c.plan = s.plan(c)
		}
		if !s.makeRoom(len(c.statement.Text) + len(c.values)) {
			break
		}
		whole := c.execute && c.values != nil
		alone := s.status == idle && s.backend.synced && (whole && c.last || !c.execute && c.values == nil)
		guarded := whole && !alone && c.plan.Retryable && s.status != aborted && c.statement.Kind != sqltext.Copy
		if guarded {
			s.openImplicit()
			s.own("SAVEPOINT tine")
		}
		c.start = -1
		s.expect(reply{call: c, mark: true})
		s.queue(c)
		if guarded {
			s.own("RELEASE tine")
		}
		if s.branch == nil || !alone && !guarded || c.statement.Kind == sqltext.Copy {
			break
		}
		if c.last && !s.implicit {
			s.queueSync()
		}
		s.drain()
		if s.failure == nil || s.ended != nil {
			break
		}
		if s.branch.Stale(s.door.ctx, s.failure) {
			stale++
		} else if s.failure.Code != rewrite.CodeRetry {
			break
		}
		if stale > maxStale || !s.client.Retract(c.start) {
			break
		}
		s.rewind(guarded)
	}
	if c.parse != nil && s.failed && !c.statement.parsed {
		c.parse()
	}
}

// rewind undoes a failed attempt at a call.
func (s *session) rewind(guarded bool) {
	s.finish()
	s.failed, s.failure, s.bound = s.ended != nil, nil, false
	if guarded {
		s.own("ROLLBACK TO tine")
		s.own("RELEASE tine")
		s.status = open
	} else {
		s.wrote = false
	}
}

// queue translates the call's messages for the backend.
func (s *session) queue(c *call) {
	if c.execute {
		s.beforeExecute(c)
	}
	if c.plan.NeedsContext && (c.values != nil || c.execute) {
		s.bindContext()
	}
	b := s.backend
	if c.values != nil || !c.execute {
		name := s.prepare(c)
		switch {
		case s.failed:
		case c.values != nil:
			b.Begin('B').String(c.portal).String(name).Bytes(c.values).End()
			s.expect(reply{to: 'B', hidden: c.simple, call: c})
			s.notePortal(c)
			if c.describe {
				b.Begin('D').Byte('P').String(c.portal).End()
				s.expect(reply{to: 'D', call: c})
			}
		case c.describe:
			b.Begin('D').Byte('S').String(name).End()
			s.expect(reply{to: 'D', call: c})
		}
	}
	if c.execute && !s.failed {
		b.Begin('E').String(c.portal).Int32(c.limit).End()
		s.expect(reply{to: 'E', call: c})
		s.afterExecute(c)
	}
}

func (s *session) notePortal(c *call) {
	if c.execute && c.limit == 0 {
		delete(s.portals, c.portal)
		return
	}
	if s.portals == nil {
		s.portals = map[string]*call{}
	}
	s.portals[c.portal] = c
}

// ownPortal keeps the door's statements from replacing the client's unnamed portal.
const ownPortal = "tine's own"

// own queues a statement of the door's, whose results the client does not see.
func (s *session) own(sql string, args ...string) { s.ownInto(nil, sql, args...) }

func (s *session) ownInto(rows *[][]string, sql string, args ...string) {
	if !s.acquire() {
		return
	}
	b, key := s.backend, statementKey{sql: sql}
	p := b.find(key)
	if p == nil {
		p = s.parseNamed(key, nil)
	}
	bind := b.Begin('B').String(ownPortal).String(p.name).Int16(0).Int16(len(args))
	for _, arg := range args {
		bind.Value(arg)
	}
	bind.Int16(0).End()
	b.Begin('E').String(ownPortal).Int32(0).End()
	b.Begin('C').Byte('P').String(ownPortal).End()
	s.expect(reply{to: 'B', hidden: true})
	s.expect(reply{to: 'E', hidden: true, rows: rows})
	s.expect(reply{to: 'C', hidden: true})
}

// query runs a statement of the door's, and returns its rows: none if it failed.
func (s *session) query(sql string, args ...string) [][]string {
	var rows [][]string
	s.ownInto(&rows, sql, args...)
	if s.drain(); s.failed {
		return nil
	}
	return rows
}
