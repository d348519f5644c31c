package session

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/refusal"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The notices of tine_run.note_lock and tine_run.note_setting.
const (
	codeLocking = "TN010"
	codeSetting = "TN015"
)

// reply is what the door does with the answer to one message that it sent.
type reply struct {
	to       byte    // the type of the message; zero if none was sent
	hidden   bool    // the client did not ask for it
	instead  byte    // an empty message that the door gives the client itself
	mark     bool    // the call's output starts here
	closing  bool    // it is part of a COMMIT, so its failure ends the transaction
	answer   []byte  // messages that the door gives the client itself
	call     *call   // the client's statement that it belongs to
	parcel   *parcel // whose call, from Bind to Execute, it is the reply to
	describe *pool.Prepared
	rows     *[][]string
	refusal  error  // replaces the error that the message was sent to cause
	then     func() // runs once all before it has succeeded
	undo     func() // runs if the message fails or is skipped
}

// relay reads the whole of one reply.
func (p *pipe) relay(r *reply) {
	if r.parcel != nil {
		p.pack(r.parcel)
		return
	}
	if r.mark {
		r.call.start = p.client.Position()
	}
	if r.then != nil {
		r.then()
	}
	if r.instead != 0 {
		p.client.Put(r.instead, nil)
	}
	if r.answer != nil {
		p.client.Raw(r.answer)
	}
	for done := r.to == 0; !done && !p.ended(); {
		kind, size, err := p.backend.Peek()
		switch {
		case err != nil:
			p.lose(err)
		case kind == 'D' && !r.hidden && !r.call.readsRow(size), kind == 'd':
			if err := p.backend.Relay(p.client.Conn, size); err != nil {
				p.end(ErrClientGone) // in mid-message, so nothing more can be said
			}
		default:
			_, body, err := p.backend.Next(math.MaxInt32)
			if err != nil {
				p.lose(err)
				return
			}
			done = p.relayMessage(r, kind, body) && (r.to != 'Q' && r.to != 'S' || kind == 'Z')
		}
	}
}

// relayMessage handles one message of a reply, and reports whether it was the last.
func (p *pipe) relayMessage(r *reply, kind byte, body []byte) bool {
	last := true
	switch kind {
	case 'E':
		p.onError(r, body)
		return r.to != 'S'
	case 'Z':
		p.status = status(body[0])
		return true
	case 'N', 'A', 'S':
		p.relayAsync(r.call, kind, body)
		return false
	case 'C', 'I':
		p.onComplete(r, kind, body)
		return true
	case 'D':
		if r.rows != nil {
			*r.rows = append(*r.rows, wire.Row(body))
		}
		if r.hidden {
			return false
		}
		if shown := p.cutRow(r.call, body); shown != nil {
			p.client.Put(kind, shown)
		}
		if p.client.Full() {
			p.flush()
		}
		return false
	case 'G':
		p.copyIn(r.call, body)
		return false
	case 't':
		last = false
		if c := r.call; c != nil && len(c.args) > 0 {
			body = body[:2+4*c.plan.Params]
			binary.BigEndian.PutUint16(body, uint16(c.plan.Params))
		}
		if r.describe != nil {
			r.describe.SetParameters(body)
		}
	case 'T', 'n':
		if c := r.call; kind == 'T' && c != nil {
			kind, body = describe(body, c.plan)
			if !r.hidden {
				c.hear(kind, body)
			}
		}
		if r.describe != nil {
			r.describe.SetColumns(kind, body)
		}
		if kind == 'n' && r.call != nil && r.call.simple {
			return true
		}
		if c := r.call; c != nil && !r.hidden && c.change() != nil {
			c.heading = wire.Append(nil, kind, body)
		}
	case 'H', 'c', 'V':
		last = false
	}
	if !r.hidden {
		p.client.Put(kind, body)
	}
	return last
}

func (p *pipe) onComplete(r *reply, kind byte, body []byte) {
	if r.hidden {
		return
	}
	c := r.call
	if c != nil && p.branch != nil {
		p.loose.follow(c)
		p.learnChange(c)
	}
	if c != nil && c.plan.Tag != "" {
		var tag []byte
		if kind == 'C' {
			tag = body[:len(body)-1]
		}
		kind, body = 'C', append(slices.Clip(c.plan.CommandTag(tag)), 0)
	}
	if c != nil {
		c.hear(kind, body)
	}
	if c != nil && c.simple && c.last {
		p.withheld = wire.Append(p.withheld[:0], kind, body)
		return
	}
	p.client.Put(kind, body)
	if c == nil || !c.last {
		p.runningSince.Start()
	}
}

// relayAsync handles the messages that can arrive at any time. c may be nil.
func (p *pipe) relayAsync(c *call, kind byte, body []byte) {
	switch kind {
	case 'S':
		p.onParameterStatus(body)
	case 'N':
		if c != nil {
			c.hearing = nil
		}
		p.onNotice(c, body)
	case 'A':
		var n pgproto3.NotificationResponse
		if err := n.Decode(body); err != nil || p.branch != nil || p.mirroring && p.relayed(n.Channel) {
			return
		}
		if n.PID == p.backend.PID { // a function of main's has listened, and the keeper has yet to take over
			n.PID = p.id
		}
		p.client.Send(&n)
	}
}

func (p *pipe) onNotice(c *call, body []byte) {
	var notice pgproto3.ErrorResponse
	_ = notice.Decode(body)
	switch {
	case notice.Routine == "SyncRepWaitForLSN":
		p.client.Retract(p.answered)
		p.end(errUnreplicated)
	case isLookouts(&notice):
		p.unconfirmed = false
	case notice.Code == codeLocking && p.branch != nil:
		p.locked = true
		p.state.locks.hear(c, &notice)
	case notice.Code == codeSetting && p.branch != nil:
		p.state.hearSetting(notice.Message, notice.Detail == "true")
	case notice.Code == codeSignal && p.branch != nil:
		p.hearSignal(&notice)
	case notice.Code == codeWanted && p.branch != nil:
		p.hearWanted(&notice)
	case notice.Code == codeUsed && p.branch != nil:
		p.draws.hear(c, notice.Message)
		if c != nil {
			c.sets.drew = true
		}
	case notice.Code == rewrite.CodeGathers && p.branch != nil:
		if c != nil {
			c.sets.gathered, c.sets.gathering = true, notice.Message == "t"
		}
	case notice.Code == codeLasting && p.branch != nil:
		if c != nil {
			c.lasting.hear(notice.Message)
		}
	case notice.Code == rewrite.CodeCaught && p.branch != nil:
		p.caught(notice.Detail, notice.Message)
	case notice.Code == codeRecorded && p.branch != nil:
		p.draws.hearRecorded(notice.Message)
	case notice.Code == rewrite.CodeCommits && c != nil:
		c.committed = true
	case rewrite.Awaits(&notice) && p.branch != nil:
		if err := p.branch.Answer(p.translating(false), &notice, c != nil && c.committed); err != nil {
			p.end(err)
		}
	case notice.Code == sqlstate.ActiveTransaction && p.implicit:
	default:
		p.translate(c, &notice)
		p.client.Send((*pgproto3.NoticeResponse)(&notice))
		if p.client.Unflushed() > maxHeld {
			p.flush()
		}
	}
}

func (p *pipe) onParameterStatus(body []byte) {
	fields := wire.Fields{Rest: body}
	name, value := string(fields.String()), string(fields.String())
	p.backend.Status[name] = value
	if !p.adopting {
		p.tell(name, value)
	}
}

// tell reports a parameter to the client. The rewriter reads a branch's SQL as
// standard UTF-8, so the server must too.
func (p *pipe) tell(name, value string) {
	p.client.Begin('S').String(name).String(value).End()
	if p.told != nil {
		p.told[name] = value
	}
	switch name {
	case "standard_conforming_strings":
		p.backslashes = value == "off"
	case "application_name":
		p.shown.name(value)
	case "client_encoding":
		p.encodings.client = value
	case "server_encoding":
		p.encodings.server = value
	}
	if p.branch != nil && (p.backslashes || name == "client_encoding" && value != "UTF8" && value != "SQL_ASCII") {
		p.end(sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "%s = %s is not supported in a branch", name, value),
			"Keep client_encoding at UTF8 and standard_conforming_strings on."))
	}
}

func (p *pipe) onError(r *reply, body []byte) {
	e := new(pgproto3.ErrorResponse)
	_ = e.Decode(body)
	reason := p.canceled.Swap(nil)
	switch {
	case e.Code == rewrite.CodeDiscarded && p.branch != nil && p.moved(), e.Code == sqlstate.Canceled && reason == errMoved:
		e = response("ERROR", errMoved)
	case e.SeverityUnlocalized != "ERROR", e.Code == rewrite.CodeDiscarded && p.branch != nil:
		p.translate(r.call, e)
		p.synced = false
		p.end(pgconn.ErrorResponseToPgError(e))
	case r.refusal != nil:
		e = response("ERROR", r.refusal)
	case e.Code == sqlstate.Canceled && reason != nil:
		e.Message = reason.Message
	case e.Code == sqlstate.ProtocolViolation && r.to == 'B' && r.call != nil && r.call.simple:
		e = response("ERROR", sqlstate.Errorf(sqlstate.UnknownParameter, "there is no parameter $1"))
	}
	p.skip(e, r.call)
	p.implicit = p.implicit || r.closing
}

// report passes the failure, if there is one, to the client.
func (p *pipe) report() {
	if p.failure != nil && !p.ended() {
		if said := *p.failure; p.branch != nil {
			missed := p.branch.Misses(said.Code, said.Message) && (p.culprit == nil || !p.culprit.hopeless)
			p.branch.Stale(p.translating(false), p.failure) // so that the client's next attempt succeeds
			if missed {
				p.failure = response("ERROR", errViewsGone)
			}
			// But nothing may invite one that would repeat what is committed, or fail in the same way.
			if c := p.culprit; c != nil && (c.committed || c.statement.Kind == sqltext.Copy) {
				*p.failure = said
				if c.committed && said.Message == errMoved.Message {
					p.failure = response("ERROR", errMovedHalfway)
				}
			} else if c != nil && c.lasting.movedCursor && rewrite.Untranslated(&said) && (p.branch.AltersInside() || rewrite.Untranslated(p.failure)) {
				p.failure = response("ERROR", errCursorMoved)
			}
			p.branch.GiveUp()
		}
		p.translate(p.culprit, p.failure)
		p.client.Send(p.failure)
		countFailure(p.failure.Code)
	}
	p.failure, p.culprit, p.withheld = nil, nil, p.withheld[:0]
}

// translate makes an error or notice speak of the client's text.
func (p *pipe) translate(c *call, e *pgproto3.ErrorResponse) {
	if p.branch != nil {
		var plan *rewrite.Statement
		if c != nil {
			plan = c.plan
			e.Position = max(e.Position-c.labelled, 0)
		}
		p.branch.NoteFailure(e)
		p.home.rewriter.Translate(plan, e)
		if e.Code == sqlstate.Unsupported {
			e.Detail = refusal.Detail(e.Message, e.Detail)
		}
	}
	if c != nil && p.branch == nil && c.statement.Has(sqltext.ReadsDrawn) && e.Code == sqlstate.Prerequisite {
		e.Hint = "Tine pools connections, so an earlier transaction's value may be lost. Use RETURNING, or one transaction."
	}
	if c != nil && e.Position > 0 {
		e.Position += int32(utf8.RuneCountInString(c.preamble))
	}
}
