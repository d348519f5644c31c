package sqldoor

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// maxInFlight bounds what is sent to a backend ahead of reading its replies. It
// fits the sockets' buffers, so that both ends never wait to write at once.
const maxInFlight = 16 << 10

// reply is what the door does with the answer to one message that it sent.
type reply struct {
	to       byte   // the type of the message; zero if none was sent
	hidden   bool   // the client did not ask for it
	instead  byte   // an empty message that the door gives the client itself
	answer   []byte // messages that it gives the client itself
	call     *call  // the client's statement that it belongs to
	mark     bool   // the call's output starts here
	closing  bool   // it is part of a COMMIT, so its failure ends the transaction
	rider    *rider // whose call, from Bind to Execute, it is the reply to
	describe *prepared
	rows     *[][]string
	refusal  error  // replaces the error that the message was sent to cause
	then     func() // runs once all before it has succeeded
	undo     func() // runs if the message fails or is skipped
}

// expect queues a reply. The message, if there is one, must have been queued.
func (s *session) expect(r reply) {
	b := s.backend
	if r.to == 0 && (b == nil || len(b.replies) == 0) {
		s.relay(&r)
		return
	}
	r.closing = s.closing
	b.replies = append(b.replies, r)
	if r.to != 0 {
		b.synced = r.to == 'S'
	}
}

// makeRoom drains the backend if size more bytes might not fit in flight.
func (s *session) makeRoom(size int) bool {
	if b := s.backend; b != nil && b.Unflushed()+size+16*len(b.replies) > maxInFlight {
		s.drain()
	}
	return s.acquire()
}

// drain sends what is queued, and relays every reply.
func (s *session) drain() {
	b := s.backend
	if b == nil || len(b.replies) == 0 || s.ended != nil {
		return
	}
	if !b.synced {
		b.Put('H', nil)
	}
	s.runningSince.Store(int64(now()))
	if err := b.Flush(); err != nil {
		s.lose(err)
	}
	succeeded := 0
	for i := 0; i < len(b.replies) && s.ended == nil; i++ {
		if r := &b.replies[i]; !s.failed || r.to == 'S' {
			s.relay(r)
		}
		if !s.failed {
			succeeded++
		}
	}
	for i := len(b.replies) - 1; i >= succeeded; i-- {
		if undo := b.replies[i].undo; undo != nil {
			undo()
		}
	}
	s.runningSince.Store(0)
	if s.ended == nil {
		clear(b.replies)
		b.replies = b.replies[:0]
	}
}

// relay reads the whole of one reply.
func (s *session) relay(r *reply) {
	if r.rider != nil {
		s.carry(r.rider)
		return
	}
	if r.mark {
		r.call.start = s.client.Position()
	}
	if r.then != nil {
		r.then()
	}
	if r.instead != 0 {
		s.client.Put(r.instead, nil)
	}
	if r.answer != nil {
		s.client.Raw(r.answer)
	}
	for done := r.to == 0; !done && s.ended == nil; {
		kind, size, err := s.backend.Peek()
		switch {
		case err != nil:
			s.lose(err)
		case kind == 'D' && !r.hidden, kind == 'd':
			if err := s.backend.Relay(s.client, size); err != nil {
				s.end(errClientGone) // in mid-message, so nothing more can be said
			}
		default:
			_, body, err := s.backend.Next(math.MaxInt32)
			if err != nil {
				s.lose(err)
				return
			}
			done = s.relayMessage(r, kind, body)
		}
	}
}

// relayMessage handles one message of a reply, and reports whether it was the last.
func (s *session) relayMessage(r *reply, kind byte, body []byte) bool {
	last := true
	switch kind {
	case 'E':
		s.onError(r, body)
		return r.to != 'S'
	case 'Z':
		s.status = body[0]
		return true
	case 'N', 'A', 'S':
		s.relayAsync(r, kind, body)
		return false
	case 'C', 'I':
		s.onComplete(r, kind, body)
		return true
	case 'D':
		r.collect(body)
		return false
	case 'G':
		s.client.Put(kind, body)
		s.copyIn()
		return false
	case 't':
		last = false
		if c := r.call; c != nil && len(c.args) > 0 {
			body = body[:2+4*c.plan.Params]
			binary.BigEndian.PutUint16(body, uint16(c.plan.Params))
		}
		if r.describe != nil {
			r.describe.setParameters(body)
		}
	case 'T', 'n':
		if c := r.call; kind == 'T' && c != nil && c.plan.Spelled != nil {
			body = describeSpelled(body, c.plan.Spelled)
		}
		if r.describe != nil {
			r.describe.setColumns(kind, body)
		}
		if kind == 'n' && r.call != nil && r.call.simple {
			return true
		}
	case 'H', 'c', 'V':
		last = false
	}
	if !r.hidden {
		s.client.Put(kind, body)
	}
	return last
}

func (r *reply) collect(row []byte) {
	if r.rows == nil {
		return
	}
	fields := wire.Fields{Rest: row}
	values := make([]string, fields.Int16())
	for i := range values {
		values[i] = string(fields.Value())
	}
	*r.rows = append(*r.rows, values)
}

func (s *session) onComplete(r *reply, kind byte, body []byte) {
	if r.hidden {
		return
	}
	c := r.call
	if c != nil && c.plan.Tag != "" {
		var tag []byte
		if kind == 'C' {
			tag = body[:len(body)-1]
		}
		kind, body = 'C', append(slices.Clip(c.plan.CommandTag(tag)), 0)
	}
	if c != nil && c.simple && c.last {
		s.withheld = wire.Append(s.withheld[:0], kind, body)
		return
	}
	s.client.Put(kind, body)
	if c == nil || !c.last {
		s.runningSince.Store(int64(now()))
	}
}

// relayAsync handles the messages that can arrive at any time.
func (s *session) relayAsync(r *reply, kind byte, body []byte) {
	switch kind {
	case 'S':
		s.onParameterStatus(body)
	case 'A':
		s.onNotification(body)
	default:
		var notice pgproto3.ErrorResponse
		_ = notice.Decode(body)
		switch {
		case notice.Routine == "SyncRepWaitForLSN":
			s.client.Retract(s.answered)
			s.end(errUnreplicated)
		case notice.Code == rewrite.CodeCommits && r.call != nil:
			r.call.committed = true
		case notice.Code == sqlstate.ActiveTransaction && s.implicit:
		default:
			s.translate(r.call, &notice)
			s.client.Send((*pgproto3.NoticeResponse)(&notice))
		}
	}
}

func (s *session) onError(r *reply, body []byte) {
	e := new(pgproto3.ErrorResponse)
	_ = e.Decode(body)
	reason := s.canceled.Swap(nil)
	switch {
	case e.SeverityUnlocalized != "ERROR", e.Code == rewrite.CodeDiscarded && s.branch != nil:
		s.translate(r.call, e)
		s.backend.synced = false
		s.end(pgconn.ErrorResponseToPgError(e))
	case r.refusal != nil:
		e = response("ERROR", r.refusal)
	case e.Code == sqlstate.Canceled && reason != nil:
		e.Message = reason.Message
	case e.Code == sqlstate.ProtocolViolation && r.to == 'B' && r.call != nil && r.call.simple:
		e = response("ERROR", sqlstate.Errorf(sqlstate.UnknownParameter, "there is no parameter $1"))
	}
	s.failed, s.failure, s.culprit = true, e, r.call
	s.implicit = s.implicit || r.closing
}

// fail raises an error of the door's own. It goes by way of the backend, if
// there is one, to come in its turn and to abort the transaction.
func (s *session) fail(err error) {
	switch b := s.backend; {
	case s.failed:
	case s.interrupted.Load() != nil, asSQL(err) == errDiscarded:
		s.end(err)
	case b == nil || b.synced && s.status == idle:
		s.failed, s.failure, s.culprit = true, response("ERROR", err), nil
	default:
		b.Begin('D').Byte('S').String("refused by Tine").End()
		s.expect(reply{to: 'D', refusal: err})
		s.drain()
	}
}

// report passes the failure, if there is one, to the client.
func (s *session) report() {
	if s.failure != nil && s.ended == nil {
		if s.branch != nil {
			s.branch.Stale(s.door.ctx, s.failure) // so that the client's next attempt succeeds
		}
		s.translate(s.culprit, s.failure)
		s.client.Send(s.failure)
	}
	s.failure, s.culprit, s.withheld = nil, nil, s.withheld[:0]
}

// translate makes an error or notice speak of the client's text.
func (s *session) translate(c *call, e *pgproto3.ErrorResponse) {
	if s.branch != nil {
		var plan *rewrite.Statement
		if c != nil {
			plan = c.plan
		}
		s.tenant.home.rewriter.Translate(plan, e)
	}
	if c != nil && c.statement.Has(sqltext.ReadsDrawn) && e.Code == sqlstate.Prerequisite {
		e.Hint = "Tine pools connections, so an earlier transaction's value may be lost. Use RETURNING, or one transaction."
	}
	if c != nil && e.Position > 0 {
		e.Position += int32(utf8.RuneCountInString(c.preamble))
	}
}

func (s *session) onNotification(body []byte) {
	fields := wire.Fields{Rest: body}
	pid, channel := uint32(fields.Int32()), string(fields.String())
	if pid == s.backend.pid {
		pid = s.id
	}
	if s.branch != nil {
		if channel = s.channels[channel]; channel == "" {
			return
		}
	}
	s.client.Begin('A').Bytes(binary.BigEndian.AppendUint32(nil, pid)).String(channel).Bytes(fields.Rest).End()
}
