package conduit

import (
	"errors"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/session"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// maxShown is how much is kept of the client's latest text.
const maxShown = 1023

// show notes a text that is on its way up. One that came behind another in a pipeline may find the meter stopped.
func (s *Session) show(text string) string {
	s.latest.Store(strings.Clone(text[:min(len(text), maxShown)]))
	if tap := s.Client.Tap; tap != nil {
		tap.Read(0)
	}
	return text
}

// Running is as for a session.Session.
func (s *Session) Running() (text string, server *rowstore.Store, pid uint32) {
	text, _ = s.latest.Load().(string)
	st := s.current.Load()
	if st.left.Load() == nil {
		pid = st.backend.PID
	}
	return text, st.Home.Store, pid
}

// Settled reports whether the server owes no ReadyForQuery.
func (s *Session) Settled() bool { return s.owed.Load() <= 0 }

// Wished reports whether a session of either kind has ended because its branch's user asked for that.
func Wished(reason error) bool {
	return errors.Is(reason, errGone) || errors.Is(reason, session.ErrTerminated) || errors.Is(reason, session.ErrDiscarded)
}
