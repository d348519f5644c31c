package session

// Between transactions a portable session is nothing but what the door keeps of it. So another door can carry on with that.

import (
	"errors"
	"sync/atomic"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// ErrHandedOver ends a session that is to go on at another door. The client has not been told, and nothing that is unread has run.
var ErrHandedOver = errors.New("the session has been handed over")

// Luggage is what a session has come by since its login. Nodes of different releases may exchange it.
type Luggage struct {
	Settings   map[string][]byte `cbor:"1,keyasint"` // in the client's encoding, as are texts
	Statements []packedStatement `cbor:"2,keyasint"`
	Drawn      map[string]string `cbor:"3,keyasint"`
}

type packedStatement struct {
	Name  []byte `cbor:"1,keyasint"`
	Text  []byte `cbor:"2,keyasint"`
	Types []byte `cbor:"3,keyasint"`
	// What the client was told, if it was told anything.
	Told      bool   `cbor:"4,keyasint"`
	ToldTypes []byte `cbor:"5,keyasint"`
	Columns   uint64 `cbor:"6,keyasint"`
}

// leaving is a session's part in its door's departure.
type leaving struct {
	asked atomic.Bool
	tied  atomic.Bool // when it was last between transactions, it had something on the server
}

// AskToLeave has the session end with ErrHandedOver as soon as it can, or withdraws that. It reports
// whether that is worth waiting for. Any goroutine may call it.
func (s *Session) AskToLeave(leave bool) bool {
	if s.leaving.asked.Swap(leave) != leave {
		s.pipe.client.nudge()
	}
	return !s.leaving.tied.Load()
}

// leaveIfAsked follows a ReadyForQuery.
func (s *Session) leaveIfAsked() {
	p := &s.pipe
	if !s.leaving.asked.Load() || p.failed() || !p.betweenTransactions() {
		return
	}
	tied := p.backend != nil || !s.state.portable() || !s.state.locks.account.Empty()
	s.leaving.tied.Store(tied)
	if !tied {
		p.end(ErrHandedOver)
	}
}

// Pack comes between the end of Serve and Close.
func (s *Session) Pack() *Luggage {
	l := &Luggage{Settings: map[string][]byte{}, Drawn: s.state.draws.values}
	for name, value := range s.state.settings.values {
		l.Settings[name] = []byte(value)
	}
	for name, entry := range s.planner.statements.entries {
		st := entry.value
		packed := packedStatement{Name: []byte(name), Text: []byte(st.whole), Types: []byte(st.types)}
		if st.origin != nil {
			packed.Told, packed.ToldTypes, packed.Columns = true, []byte(st.origin.Types), st.origin.Columns
		}
		l.Statements = append(l.Statements, packed)
	}
	return l
}

func (l *Luggage) settings() *settings {
	values := map[string]string{}
	for name, value := range l.Settings {
		values[name] = string(value)
	}
	return newSettings(values)
}

// unpack needs the session to have its settings. It does not ask the allowance, since the client has been told that it has these statements.
func (s *Session) unpack(l *Luggage) {
	s.state.draws.values = l.Drawn
	for _, packed := range l.Statements {
		st := &statement{alias: string(packed.Name), whole: string(packed.Text), types: string(packed.Types), parsed: true, rehomed: true}
		if list := sqltext.Split(nil, st.whole, s.pipe.backslashes); len(list) > 0 {
			st.Statement = list[0]
		}
		if packed.Told {
			st.origin = &pool.Prepared{Types: string(packed.ToldTypes), Columns: packed.Columns}
		}
		s.planner.remember(st)
	}
}
