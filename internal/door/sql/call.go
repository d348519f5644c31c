package sqldoor

import (
	"bytes"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// A call is a run of client messages about one statement. The door handles it
// as a unit, so that it can undo and repeat it without the client seeing.
type call struct {
	statement *statement
	plan      *rewrite.Statement
	args      []string // the plan's parameters, which follow the client's
	preamble  string   // what precedes the statement in a simple query
	simple    bool

	parse    func() // set if the client sent Parse: forgets the statement
	portal   string
	values   []byte // set if the client sent Bind: its parameters and formats
	describe bool   // the portal if there are values, else the statement
	execute  bool
	limit    int
	last     bool // a Sync follows

	opens     bool  // nothing precedes it in its transaction
	committed bool  // it is a procedure that has, and so cannot be repeated
	start     int64 // where its output starts in the client's stream
}

// maxStale bounds the attempts at a statement whose generated views keep vanishing.
const maxStale = 3

// A guard is the way in which a failed attempt at a call can be undone.
type guard int

const (
	unguarded guard = iota
	opens           // nothing precedes it in its transaction
	follows         // only BEGIN does
	savepoint
)

func (s *session) guardFor(c *call) guard {
	switch {
	case s.branch == nil, s.status == aborted, c.statement.Kind == sqltext.Copy, !c.looks():
		return unguarded
	case c.opens:
		return opens
	case s.opening != "":
		return follows
	case c.execute && c.values != nil && (c.plan.Retryable || !s.looked):
		return savepoint
	default:
		return unguarded
	}
}

// looks reports whether the statement depends on the branch's schema.
func (c *call) looks() bool { return c.plan.NeedsContext || len(c.args) > 0 }

// run queues a call. One that may have to be repeated, because it lost a race
// for a row or was rewritten for an outdated schema, is also waited for.
func (s *session) run(c *call) {
	if c.statement.Kind == sqltext.Copy {
		c.last = c.last && c.simple // the backend would ignore a Sync sent ahead of the data
	}
	for stale, first := 0, true; ; first = false {
		if s.branch != nil {
			s.lowerIsolation(c)
		}
		if c.values != nil || !c.execute {
			s.plan(c)
		}
		if s.reading = s.isShort(c); s.reading && first {
			answered, lane := s.ride(c)
			defer s.tenant.pool.road.vacate(lane)
			if answered {
				return
			}
		}
		if !s.makeRoom(len(c.statement.Text) + len(c.values)) {
			break
		}
		if s.bindAhead(c); s.failed {
			break
		}
		c.opens = s.betweenTransactions()
		g := s.guardFor(c)
		opening := s.opening
		if g == savepoint {
			s.openImplicit()
			s.own("SAVEPOINT tine")
		}
		c.start = -1
		s.expect(reply{call: c, mark: true})
		s.queue(c)
		if g == savepoint {
			s.own("RELEASE tine")
		}
		if g == unguarded {
			break
		}
		if c.last && !s.implicit {
			s.queueSync()
		}
		if s.drain(); s.failure == nil || s.ended != nil || s.culprit != nil && s.culprit != c {
			break
		}
		if s.branch.Stale(s.door.ctx, s.failure) {
			stale++
		} else if s.failure.Code != rewrite.CodeRetry {
			break
		}
		if stale > maxStale || c.committed || !s.client.Retract(c.start) {
			break
		}
		if s.rewind(g, opening); c.parse != nil {
			s.statements[c.statement.alias] = c.statement // the failure may have made the session forget it
		}
	}
	if c.parse != nil && s.failed && !c.statement.parsed {
		c.parse()
	}
}

// rewind undoes a failed attempt at a call.
func (s *session) rewind(g guard, opening string) {
	s.finish()
	s.failed, s.failure, s.bound, s.looked = s.ended != nil, nil, "", false
	switch g {
	case savepoint:
		s.own("ROLLBACK TO tine")
		s.own("RELEASE tine")
		s.status = open
	case follows:
		s.own("ROLLBACK")
		s.own(opening)
		s.status, s.opening, s.wrote = open, opening, false
		s.forgetIsolation()
	default:
		s.wrote = false
	}
}

// queue translates the call's messages for the backend.
func (s *session) queue(c *call) {
	if c.execute {
		s.beforeExecute(c)
	}
	if c.values != nil || c.execute {
		s.opening, s.looked = "", s.looked || c.looks() && c.plan.ReadsTable()
		if c.plan.NeedsContext {
			s.bindContext()
		}
	}
	b := s.backend
	if c.values != nil || !c.execute {
		p := s.prepare(c)
		name := p.name
		switch {
		case s.failed:
		case c.values != nil:
			s.allowScans(c, "on")
			appendValues(b.Begin('B').String(c.portal).String(name), c.values, c.args).End()
			s.expect(reply{to: 'B', hidden: c.simple, call: c})
			s.allowScans(c, "off")
			s.notePortal(c)
			if c.describe {
				b.Begin('D').Byte('P').String(c.portal).End()
				s.expect(reply{to: 'D', call: c})
			}
		case c.describe && s.branch != nil && s.status != aborted && p.description != nil:
			s.expect(reply{answer: p.description})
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

func (s *session) allowScans(c *call, setting string) {
	if c.plan.Scans {
		s.own(rewrite.ScansSQL, setting)
	}
}

// parameterCount reads the number of values in the tail of a Bind.
func parameterCount(values []byte) int {
	fields := wire.Fields{Rest: values}
	fields.Bytes(2 * fields.Int16())
	return fields.Int16()
}

// isNull reports whether the client's Bind gives parameter $n no value.
func (c *call) isNull(n int) bool {
	fields := wire.Fields{Rest: c.values}
	fields.Bytes(2 * fields.Int16())
	if n > fields.Int16() {
		return true
	}
	for range n - 1 {
		fields.Value()
	}
	return fields.Int32() < 0
}

// appendValues appends the tail of a client's Bind, with args as further parameters in text.
func appendValues(bind wire.Builder, values []byte, args []string) wire.Builder {
	if len(args) == 0 {
		return bind.Bytes(values)
	}
	fields := wire.Fields{Rest: values}
	formats := fields.Bytes(2 * fields.Int16())
	count := fields.Int16()
	given := fields.Rest
	for range count {
		fields.Value()
	}
	if len(formats) == 2 {
		formats = bytes.Repeat(formats, count)
	}
	if len(formats) == 0 {
		bind.Int16(0)
	} else {
		bind.Int16(len(formats)/2 + len(args)).Bytes(formats)
		for range args {
			bind.Int16(0)
		}
	}
	bind.Int16(count + len(args)).Bytes(given[:len(given)-len(fields.Rest)])
	for _, arg := range args {
		bind.Value(arg)
	}
	return bind.Bytes(fields.Rest)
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
	b, key := s.backend, statementKey{sql: sql, settings: ownPortal}
	p := b.find(key)
	if p == nil {
		p = s.parseNamed(key, nil)
	}
	if b.portalLeft {
		s.closeOwnPortal()
	}
	bind := b.Begin('B').String(ownPortal).String(p.name).Int16(0).Int16(len(args))
	for _, arg := range args {
		bind.Value(arg)
	}
	bind.Int16(0).End()
	b.Begin('E').String(ownPortal).Int32(0).End()
	s.expect(reply{to: 'B', hidden: true})
	s.expect(reply{to: 'E', hidden: true, rows: rows})
	s.closeOwnPortal()
}

func (s *session) closeOwnPortal() {
	b := s.backend
	b.portalLeft = false
	b.Begin('C').Byte('P').String(ownPortal).End()
	s.expect(reply{to: 'C', hidden: true, undo: b.notePortalLeft})
}

// query runs a statement of the door's, and returns its rows: none if it failed.
func (s *session) query(sql string, args ...string) [][]string {
	var rows [][]string
	alone := s.betweenTransactions()
	if s.ownInto(&rows, sql, args...); alone {
		s.finish()
	}
	if s.drain(); s.failed {
		return nil
	}
	return rows
}
