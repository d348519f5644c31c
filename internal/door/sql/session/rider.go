package session

import (
	"math"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A rider holds up reads of other branches, so it is held to these limits. One
// that exceeds them runs alone, and keeps its branch out of convoys for a while.
// A branch has one rider at a time.
const (
	riderTimeSQL  = "SELECT pg_catalog.set_config('statement_timeout', '10ms', true) IS NULL"
	maxRiderRows  = 200
	maxRiderReply = 64 << 10
	maxRiderBytes = 4 << 10 // of parameters
	barredFor     = 10 * time.Second
)

// A rider's client and call belong to the convoy's leader until the convoy is done.
type rider struct {
	tenant   *Tenant
	client   *wire.Conn
	call     *call
	key      pool.Key
	settings string
	answered bool
}

func (r *rider) size() int {
	size := 64 + len(r.call.values)
	for _, arg := range r.call.args {
		size += 6 + len(arg)
	}
	return size
}

func (r *rider) bar() { r.tenant.barredAt.Start() }

func (r *rider) barred() bool {
	since := r.tenant.barredAt.Get()
	return since != 0 && since.Age() < fault.Wait("barred", barredFor)
}

// isShort reports whether a call is a short read that is a whole transaction, and could run on any backend.
func (s *Session) isShort(c *call) bool {
	p := &s.pipe
	return !p.failed() && p.backend == nil && p.status == idle && c.values != nil && c.plan.Short && !c.needsEntry() && s.state.portable() &&
		c.execute && c.last && c.limit == 0 && c.portal == "" && (c.parse == nil || c.statement.alias == "") && !c.statement.Has(sqltext.ReadsClock)
}

// ride tries to answer a short read in a convoy. If it does not, the read runs
// alone. Either way the caller then vacates the lane.
func (s *Session) ride(c *call) (answered bool, lane clock.Instant) {
	p, t := &s.pipe, s.tenant
	r := &rider{tenant: t, client: p.client.Conn, call: c, key: s.planner.keyOf(c), settings: s.state.settings.encoded}
	if r.barred() || r.size() > maxRiderBytes {
		return false, 0
	}
	if !t.riding.CompareAndSwap(false, true) {
		return p.goAlone(r), 0
	}
	defer t.riding.Store(false)
	joined, lane := p.home.road.board(r)
	switch {
	case joined != nil:
		<-joined.done
		return r.answered, lane
	case lane == 0 && p.acquire(): // before anybody waits for it
		joined, lane = p.home.road.gather(r)
		if len(joined.riders) > 1 {
			defer close(joined.done)
			p.lead(joined.riders)
			return r.answered, lane
		}
	}
	return p.goAlone(r), lane
}

// goAlone runs a rider that has found no company, if it is no call of the client's and so has no other way to run.
func (p *pipe) goAlone(r *rider) bool {
	if r.call.mainOnly && p.acquire() {
		p.lead([]*rider{r})
	}
	return r.answered
}

// lead runs the riders whose statements the backend has ready, and gives the backend up.
func (p *pipe) lead(riders []*rider) {
	b := p.backend
	if len(riders) > 1 {
		b.AllowCancel(nil)
		p.own(riderTimeSQL)
	}
	var unprepared []*rider
	for _, r := range riders {
		c, st := r.call, r.call.statement
		prepared := b.Find(r.key)
		if prepared == nil && c.mainOnly {
			unprepared = append(unprepared, r)
		}
		if prepared == nil || st.alias != "" && !prepared.Matches(st.origin) {
			continue
		}
		b.Begin('B').String("").String(prepared.Name).Values(c.values.WithResults(c.plan.Hidden), c.args).End()
		if c.describe {
			b.Begin('D').Byte('P').String("").End()
		}
		b.Begin('E').String("").Int32(maxRiderRows).End()
		p.expect(reply{to: 'E', rider: r})
	}
	for _, r := range unprepared { // for the next time
		if b.Find(r.key) == nil {
			p.parseNamed(r.key, r.call)
		}
	}
	p.finish()
	if !p.ended() {
		p.recover()
		p.release(true)
	}
}

// carry reads all the replies to a rider's call, and passes them on only if they are a whole answer.
func (p *pipe) carry(r *rider) {
	c, client := r.call, r.client
	start, whole := client.Position(), true
	defer func() {
		if !r.answered {
			client.Retract(start)
		}
	}()
	if c.parse != nil {
		client.Put('1', nil)
	}
	for !p.ended() {
		kind, size, err := p.backend.Peek()
		var body []byte
		if kind == 'D' && client.Position()-start+int64(size) > maxRiderReply {
			r.bar()
			whole = false
			_, err = p.backend.Skip()
		} else if err == nil {
			_, body, err = p.backend.Next(math.MaxInt32)
		}
		switch {
		case err != nil:
			p.lose(err)
			continue
		case kind == '2' && c.simple:
			continue
		case kind == 'T':
			_, body = describe(body, c.plan)
			c.hear(kind, body)
			client.Put(kind, body)
			continue
		case kind == '2':
			client.Put(kind, body)
			continue
		case kind == 'D':
			if whole {
				client.Put(kind, p.cutRow(c, body))
			}
			continue
		case kind == 'C' && whole:
			c.hear(kind, body)
			client.Put(kind, body)
			r.answered, c.statement.parsed = true, true
			return
		case kind == 'E':
			var e pgproto3.ErrorResponse
			_ = e.Decode(body)
			if e.SeverityUnlocalized != "ERROR" {
				p.lose(ErrLost)
			} else if e.Code == sqlstate.Canceled {
				r.bar()
			}
			p.skip(nil, nil)
		case kind == 's':
			r.bar()
		case kind == 'S':
			p.onParameterStatus(body)
			continue
		case kind != 'C': // a notice
			whole = false
			continue
		}
		break
	}
}
