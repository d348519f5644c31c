package conduit

// PostgreSQL crashes if it is asked to describe a prepared FETCH whose cursor has closed since. So it is only asked about one that it has just parsed.

import (
	"maps"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func (s *Session) onlyStatement(p prepared) (st sqltext.Statement) {
	if all := sqltext.Split(nil, p.text, s.backslashes.Load()); len(all) == 1 {
		st = all[0]
	}
	return st
}

// borrowsColumns reports whether its results are those of a cursor or of another statement. It is carried without being described.
func (s *Session) borrowsColumns(p prepared) bool {
	st := s.onlyStatement(p)
	return st.Fetches || st.Kind == sqltext.Execute
}

// fetchIn returns the FETCH that a statement is or executes, or "".
func (u *up) fetchIn(st sqltext.Statement) string {
	if st.Fetches {
		return strings.Clone(st.Text)
	} else if st.Kind == sqltext.Execute && st.Name != "" {
		if c := u.statements[st.Name]; c != nil && c.fetch != nil {
			return c.fetch.text
		}
	}
	return ""
}

// forgetFetches follows a statement that drops prepared ones.
func (u *up) forgetFetches(st sqltext.Statement) {
	all := st.Kind == sqltext.DiscardAll && u.status.Load() == 'I'
	if !all && (st.Kind != sqltext.Deallocate || u.status.Load() == 'E') {
		return
	}
	maps.DeleteFunc(u.statements, func(name string, c *chores) bool {
		return c.fetch != nil && name != "" && (all || st.Name == "" || st.Name == name)
	})
}

// ofPortal leaves out what only a statement needs.
func (c *chores) ofPortal() *chores {
	if c != nil && c.fetch != nil {
		return nil
	}
	return c
}

// describeFetch answers the Describe of a prepared FETCH from a second preparation. It leaves any other unread.
func (u *up) describeFetch(size int) (done bool, _ error) {
	if len(u.statements) == 0 || size > wire.BufferSize {
		return false, nil
	}
	body, err := u.Client.PeekBody(MaxText)
	if err != nil {
		return false, clientError(err)
	}
	fields := wire.Fields{Rest: body}
	if fields.Byte() != 'S' {
		return false, nil
	}
	c := u.statements[string(fields.String())]
	if c == nil || c.fetch == nil || c == u.justParsed {
		return false, nil
	}
	if _, _, err := u.Client.Next(MaxText); err != nil {
		return false, clientError(err)
	}
	ctx, cancel := u.call()
	defer cancel()
	if u.catchUp(ctx) != nil { // since replies are counted from the last ReadyForQuery
		u.provoked.Store(session.Response(sqlstate.Errorf(sqlstate.ActiveTransaction, "a prepared FETCH cannot be described in a pipeline, behind a long statement")))
		u.server.Begin('D').Byte('S').String(u.backend.Name).End()
		return true, nil
	}
	u.ownCloses.Store(u.closes+1, true)
	u.ownCloses.Store(u.closes+2, false)
	u.hides.Store(true)
	u.closes += 2
	u.exchangeWith(u.stay).parse(trialStatement, c.fetch.text, c.fetch.types).describe(trialStatement).close(trialStatement)
	return true, nil
}

// isOwn reports whether a reply is to a Close or a Parse from describeFetch.
func (d *down) isOwn(kind byte) (own bool) {
	switch kind {
	case '1':
		own, d.hidesParse = d.hidesParse, false
	case '3':
		d.closes++
		if d.hides.Load() {
			var parses any
			parses, own = d.ownCloses.Load(d.closes)
			d.hidesParse = parses == true
		}
	}
	return own
}
