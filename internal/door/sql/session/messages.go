package session

import (
	"slices"
	"strings"
	"sync"
	"unique"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// onQuery runs each statement of a simple query by the extended protocol, so
// that it can use a prepared plan and see the effects of the one before.
func (s *Session) onQuery(fields *wire.Fields) {
	text := string(fields.String())
	s.pipe.shown.ask(text)
	s.planner.statements.drop("")
	var buffer [1]sqltext.Statement
	list := sqltext.Split(buffer[:0], text, s.pipe.backslashes)
	if !fields.Done() {
		s.pipe.fail(errMalformed)
	} else if len(list) == 0 {
		s.pipe.expect(reply{instead: 'I'})
	} else if len(list) > 1 {
		s.planner.checkSyntax(text)
	}
	for i := 0; i < len(list) && !s.pipe.failed(); i++ {
		if len(list) > 1 && !list[i].Kind.Controls() {
			s.transaction.openImplicit()
		}
		s.run(&call{
			statement: &statement{Statement: list[i]}, preamble: text[:list[i].Offset], values: wire.TextOnly,
			simple: true, describe: true, execute: true, last: i == len(list)-1,
		})
	}
	s.onSync()
}

func (s *Session) onParse(fields *wire.Fields) {
	name, text := string(fields.String()), string(fields.String())
	st := &statement{types: string(fields.Bytes(4 * fields.Int16()))}
	if name != "" {
		st.alias, text = unique.Make(name).Value(), unique.Make(text).Value() // thousands of clients prepare the same few
	} else {
		s.planner.statements.drop("")
	}
	var buffer [1]sqltext.Statement
	switch list := sqltext.Split(buffer[:0], text, s.pipe.backslashes); {
	case !fields.Done():
		s.pipe.fail(errMalformed)
	case len(list) > 1:
		s.pipe.fail(sqlstate.Errorf(sqlstate.Syntax, "cannot insert multiple commands into a prepared statement"))
	case s.planner.statements.get(name) != nil:
		s.pipe.fail(sqlstate.Errorf(sqlstate.DuplicateStatement, "prepared statement %q already exists", name))
	case len(list) == 1:
		st.Statement = list[0]
	}
	st.whole = text
	s.pipe.shown.ask(text)
	if !s.tenant.allowance.admits(st.charge()) {
		s.pipe.fail(errKeepsTooMuch)
	}
	if s.pipe.failed() {
		return
	}

	s.planner.remember(st)
	undo := func() {
		if s.planner.statements.get(name) == st {
			s.planner.statements.drop(name)
		}
	}
	if body, ok := s.upcoming('B'); ok && bindsStatement(body, name) {
		_, body = s.receive()
		s.onBind(&wire.Fields{Rest: body}, undo)
		return
	}
	c := &call{statement: st, parse: undo}
	if body, ok := s.upcoming('D'); ok && string(body) == "S"+name+"\x00" {
		s.receive()
		c.describe = true
	}
	c.last = s.peek() == 'S'
	s.run(c)
}

func bindsStatement(bind []byte, name string) bool {
	fields := wire.Fields{Rest: bind}
	fields.String()
	return string(fields.String()) == name
}

// upcoming returns the client's next message, still unread, if it is of the
// given type. Waiting for it is safe: a client expects nothing until it flushes.
func (s *Session) upcoming(kind byte) ([]byte, bool) {
	if s.peek() != kind || s.pipe.ended() || !s.roomToRead() {
		return nil, false
	}
	body, err := s.pipe.client.PeekBody(maxMessage)
	s.pipe.idleSince.Clear()
	s.pipe.checkClient(err)
	return body, err == nil
}

// onBind gathers the Describe and Execute that usually follow into one call.
func (s *Session) onBind(fields *wire.Fields, parse func()) {
	c := spareCalls.Get().(*call)
	room := c.values[:0]
	*c = call{portal: string(fields.String()), parse: parse}
	c.statement = s.lookUp(fields.String())
	if c.statement == nil {
		return
	}
	s.pipe.shown.ask(c.statement.whole)
	c.values = append(slices.Grow(room, 1), fields.Rest...) // which nil would not be
	if body, ok := s.upcoming('D'); ok && string(body) == "P"+c.portal+"\x00" {
		s.receive()
		c.describe = true
	}
	if body, ok := s.upcoming('E'); ok && len(body) == len(c.portal)+5 && strings.HasPrefix(string(body), c.portal+"\x00") {
		fields := wire.Fields{Rest: body[len(c.portal)+1:]}
		c.execute, c.limit = true, fields.Int32()
		s.receive()
		c.last = s.peek() == 'S'
	}
	s.run(c)
	if c.recalled {
		*c = call{values: c.values}
		spareCalls.Put(c)
	}
}

// spareCalls are those that the door has answered, to which nothing refers any more. Their memory is still in the processor's cache.
var spareCalls = sync.Pool{New: func() any { return new(call) }}

func (s *Session) lookUp(name []byte) *statement {
	st := s.planner.statements.get(string(name))
	if st == nil && len(name) == 0 {
		s.pipe.fail(sqlstate.Errorf(sqlstate.UnknownStatement, "unnamed prepared statement does not exist"))
	} else if st == nil {
		s.pipe.fail(sqlstate.Errorf(sqlstate.UnknownStatement, "prepared statement %q does not exist", name))
	}
	return st
}

func (s *Session) onDescribe(fields *wire.Fields) {
	kind, name := fields.Byte(), fields.String()
	switch {
	case !fields.Done() || kind != 'S' && kind != 'P':
		s.pipe.fail(errMalformed)
	case kind == 'S':
		if st := s.lookUp(name); st != nil {
			s.run(&call{statement: st, describe: true})
		}
	case s.pipe.makeRoom(len(name)):
		s.transaction.askForCursor(string(name))
		if s.pipe.failed() {
			return
		}
		s.pipe.backend.Begin('D').Byte('P').String(string(name)).End()
		var bound *call
		if len(name) == 0 {
			bound = s.transaction.unnamed
		}
		s.pipe.expect(reply{to: 'D', call: bound})
	}
}

func (s *Session) onExecute(fields *wire.Fields) {
	portal, limit := string(fields.String()), fields.Int32()
	switch bound := s.transaction.portals.get(portal); {
	case !fields.Done():
		s.pipe.fail(errMalformed)
	case bound != nil:
		s.pipe.shown.ask(bound.statement.whole)
		s.run(&call{statement: bound.statement, plan: bound.plan, portal: portal, execute: true, limit: limit, last: s.peek() == 'S'})
	case s.pipe.makeRoom(len(portal)): // a cursor, or a portal that is finished or missing
		s.transaction.bindContext()
		s.transaction.began.tell(&s.pipe)
		s.transaction.begun, s.transaction.durability.ranCode, s.state.plainness.possible = "", true, false
		s.pipe.backend.Begin('E').String(portal).Int32(limit).End()
		s.pipe.expect(reply{to: 'E'})
	}
}

func (s *Session) onClose(fields *wire.Fields) {
	switch kind, name := fields.Byte(), string(fields.String()); {
	case !fields.Done() || kind != 'S' && kind != 'P':
		s.pipe.fail(errMalformed)
	case kind == 'P' && s.pipe.backend != nil:
		s.transaction.portals.drop(name)
		s.pipe.backend.Begin('C').Byte('P').String(name).End()
		s.pipe.expect(reply{to: 'C', undo: s.transaction.noteFetch(name, "")})
	case kind == 'P':
		s.pipe.expect(reply{instead: '3'})
	default:
		st := s.planner.statements.get(name)
		s.planner.statements.drop(name)
		s.pipe.expect(reply{instead: '3', undo: func() {
			if st != nil {
				s.planner.remember(st)
			}
		}})
	}
}

// onFunctionCall serves libpq's large object interface, on main.
func (s *Session) onFunctionCall(body []byte) {
	if s.pipe.branch != nil {
		s.pipe.fail(sqlstate.Errorf(sqlstate.Unsupported, "large objects and fast-path calls are not supported in a branch"))
	} else if s.pipe.makeRoom(len(body)) {
		t := &s.transaction
		s.pipe.backend.KeptFor = &s.pipe // it may be any function
		t.begun, t.wrote, t.durability.ranCode, s.state.plainness.possible = "", true, true, false
		if s.pipe.status == idle {
			t.mayCommitItself()
		}
		s.pipe.backend.Put('F', body)
		s.pipe.expect(reply{to: 'S'})
	}
	s.onSync()
}
