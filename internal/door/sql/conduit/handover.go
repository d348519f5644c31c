package conduit

// A session that has left its backend is nothing but its baggage, so another door can carry on with it. See handover.go in package sqldoor.

import (
	"maps"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/door/sql/session"
)

// askAgain is how soon a session that could not go is looked at again.
const askAgain = time.Second

// Luggage is a session between two doors. Nodes of different releases may exchange it. Its texts are in the client's encoding.
type Luggage struct {
	ID          uint32            `cbor:"1,keyasint"`
	Key         [4]byte           `cbor:"2,keyasint"`
	State       []byte            `cbor:"3,keyasint"`
	Custom      [][]byte          `cbor:"4,keyasint"`
	Statements  []packedStatement `cbor:"5,keyasint"`
	Backslashes bool              `cbor:"6,keyasint"`
}

type packedStatement struct {
	Name      []byte `cbor:"1,keyasint"`
	Text      []byte `cbor:"2,keyasint"`
	Types     []byte `cbor:"3,keyasint"`
	Result    []byte `cbor:"4,keyasint"`
	BySQL     bool   `cbor:"5,keyasint"`
	TypeNames []byte `cbor:"6,keyasint"`
	Lists     bool   `cbor:"7,keyasint"` // the one chore that goes along
}

// AskToLeave is as for a session.Session.
func (s *Session) AskToLeave(leave bool) bool {
	s.asked.Store(leave)
	return !s.stays.Load()
}

// handOverIfAsked needs the turn, and a quiet session. It returns session.ErrHandedOver once the client has had all that the server sent.
func (s *Session) handOverIfAsked() error {
	if !s.asked.Load() || s.tried.Get() != 0 && s.tried.Age() < askAgain {
		return nil
	}
	s.tried.Start()
	for name, c := range s.statements {
		if name != "" && (c.database != nil || c.roles != nil) {
			s.stays.Store(true)
			return nil
		}
	}
	st := s.current.Load()
	locked, err := s.leaveIfLoose(st)
	if err != nil {
		return err
	}
	if away := st.left.Load(); away == nil || away.tied {
		s.stays.Store(!locked)
		return nil
	}
	select {
	case <-st.drained:
	case <-s.ctx.Done():
	}
	return session.ErrHandedOver
}

// offer is handOverIfAsked for a session that may be at rest.
func (s *Session) offer() {
	if s.asked.Load() && s.awaitQuiet(0) {
		defer s.turn.Unlock()
		if err := s.handOverIfAsked(); err != nil {
			s.end(err) // before the way up can have the turn
		}
	}
}

// Pack follows a Serve that has returned session.ErrHandedOver.
func (s *Session) Pack() *Luggage {
	b := s.current.Load().left.Load().baggage
	l := &Luggage{ID: s.ID, Key: s.Key, State: []byte(b.state), Backslashes: s.backslashes.Load()}
	for _, name := range slices.Sorted(maps.Keys(s.traces.custom)) {
		l.Custom = append(l.Custom, []byte(name))
	}
	for _, p := range b.statements {
		if c := s.statements[p.name]; c == nil || c.database == nil {
			l.Statements = append(l.Statements, packedStatement{[]byte(p.name), []byte(p.text), p.types, []byte(p.result), p.bySQL, []byte(p.typeNames), c != nil && c.lists})
		}
	}
	return l
}

// resume gives a new session, which nothing serves yet, another's state.
func (s *Session) resume(st *stay, l *Luggage) error {
	s.ID, s.Key = l.ID, l.Key
	s.backslashes.Store(l.Backslashes)
	for _, name := range l.Custom {
		s.traces.note("", 0, []string{string(name)})
	}
	b := &baggage{state: string(l.State), locks: "{}"}
	for _, packed := range l.Statements {
		p := prepared{name: string(packed.Name), text: string(packed.Text), types: packed.Types, result: string(packed.Result), bySQL: packed.BySQL, typeNames: string(packed.TypeNames)}
		b.statements = append(b.statements, p)
		if p.name == "" {
			s.traces.unnamed = p
		} else {
			s.traces.reading.noteParse(p.text)
		}
		if packed.Lists {
			s.statements[p.name] = &chores{lists: true}
		}
		s.loans.set(objectOf('S', p.name), loanOf(s.onlyStatement(p)))
	}
	return s.unpack(st, b)
}
