package conduit

// A FETCH borrows its columns from a cursor, and an EXECUTE from another statement. PostgreSQL up to 15.19 and 18.6 crashes if it is asked to
// describe a FETCH whose cursor has closed, and any release does if the loans go round in a circle.
//
// The door cannot know what a name holds, since a message may fail or be skipped. It knows what a name may hold: a loan counts from
// when it is sent until the server has confirmed its end. So to err is to be careful for nothing.
//
//   - No name both borrows and lends.
//   - A name that may hold a FETCH is described as it is only straight after the Parse or Bind that looked its cursor up.
//     Otherwise the server is made to look again first.

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// maxLoans bounds a session's.
const maxLoans = 10000

var errLoans = sqlstate.Errorf(sqlstate.ConfigurationLimit, "a session can have at most %d prepared statements and portals that FETCH or EXECUTE", maxLoans)

// An object is a statement ('S') or a portal ('P'). A cursor is a portal.
type object struct {
	kind byte
	name string
}

func objectOf(kind byte, name string) object { return object{kind, session.Significant(name)} }

func (o object) isPortal() bool { return o.kind == 'P' }

// A loan is what one object may borrow.
type loan struct {
	lenders []object
	fetch   string // its text, if it is a prepared FETCH and nothing that has been sent may have changed that
}

type loans struct {
	open     map[object]loan
	sent     map[object]loan // what they will be, if nothing fails
	count    int             // of lenders, or more
	portals  bool            // some of them may be portals
	failures int64           // the session's, when all was last answered
	fresh    object          // the last message made it, or else the server is skipping the next
}

// confirm needs all that was sent to have been answered.
func (l *loans) confirm(failures int64, idle bool) {
	if len(l.sent) > 0 && failures == l.failures {
		maps.Copy(l.open, l.sent)
	}
	if len(l.sent) > 0 || idle && l.portals {
		l.count, l.portals = 0, l.portals && !idle
		for o, known := range l.open {
			if known.lenders == nil || idle && o.isPortal() {
				delete(l.open, o)
			} else {
				l.count += len(known.lenders)
			}
		}
	}
	l.sent, l.failures = nil, failures
}

// set notes a message that gives a name a loan, or takes it away.
func (l *loans) set(o object, next loan) {
	lenders := l.open[o].lenders
	for _, lender := range next.lenders {
		if !slices.Contains(lenders, lender) {
			lenders = append(slices.Clip(lenders), lender)
			l.count++
		}
	}
	if lenders == nil {
		return
	}
	if l.open == nil {
		l.open = map[object]loan{}
	}
	if l.sent == nil {
		l.sent = map[object]loan{}
	}
	o.name, l.portals = strings.Clone(o.name), l.portals || o.isPortal()
	l.open[o], l.sent[o] = loan{lenders: lenders}, next
}

// check refuses a loan that would be part of a chain.
func (l *loans) check(o object, lenders []object) error {
	if lenders == nil {
		return nil
	} else if l.count >= maxLoans {
		return errLoans
	}
	for _, lender := range lenders {
		if lender == o || l.open[lender].lenders != nil {
			return session.ErrChain
		}
	}
	if o.name == "" { // no SQL can name it
		return nil
	}
	for _, other := range l.open {
		if slices.Contains(other.lenders, o) {
			return session.ErrChain
		}
	}
	return nil
}

func (l *loans) mayFetch(o object) bool {
	return slices.ContainsFunc(l.open[o].lenders, object.isPortal)
}

// chains reports whether a statement is a FETCH from a portal that may borrow.
func (l *loans) chains(st sqltext.Statement) bool {
	return st.Fetches && l.portals && l.open[objectOf('P', session.CursorOf(st.Text))].lenders != nil
}

// follow takes a statement of a Query. One that is prepared may never run, and so ends no loan.
func (l *loans) follow(st sqltext.Statement) {
	switch {
	case st.Kind == sqltext.DiscardAll, st.Kind == sqltext.Deallocate && st.Name == "":
		for o := range l.open {
			if !o.isPortal() && o.name != "" {
				l.set(o, loan{})
			}
		}
	case st.Kind == sqltext.Deallocate, st.Kind == sqltext.Prepare:
		l.set(objectOf('S', st.Name), loan{})
	}
}

// loanOf returns what a statement would borrow.
func loanOf(st sqltext.Statement) (l loan) {
	if st.Fetches {
		return loan{lenders: []object{objectOf('P', session.CursorOf(st.Text))}, fetch: strings.Clone(st.Text)}
	}
	if st.Kind == sqltext.Execute && !strings.HasPrefix(st.Text[st.NameSpan[1]:], "&") {
		l.lenders = []object{objectOf('S', strings.Clone(st.Name))}
	} else if st.Kind == sqltext.Execute { // its name has escapes
		_ = syntax.Attempt(func() { l.lenders = []object{objectOf('S', outline(st.Text).GetExecuteStmt().GetName())} }) // the server reports a bad one
	}
	return l
}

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

// confirmLoans needs the turn.
func (s *Session) confirmLoans() {
	if s.still() {
		s.loans.confirm(s.failures.Load(), s.status.Load() == 'I')
	}
}

// borrow notes a Parse, and returns the text to send. An EXECUTE of a FETCH becomes that FETCH.
func (u *up) borrow(name, text string, next loan) string {
	o := objectOf('S', name)
	if len(next.lenders) == 1 && u.loans.open[next.lenders[0]].fetch != "" {
		next = u.loans.open[next.lenders[0]]
		text = next.fetch
	}
	if err := u.loans.check(o, next.lenders); err != nil {
		text, next = failing(err), loan{}
	}
	u.loans.set(o, next)
	u.loans.fresh = o
	return text
}

// bind notes a Bind, and makes the server skip one that is refused.
func (u *up) bind(portal, statement string) {
	o, next := objectOf('P', portal), loan{lenders: u.loans.open[objectOf('S', statement)].lenders}
	if err := u.loans.check(o, next.lenders); err != nil {
		u.provoke(err)
		return
	}
	u.loans.set(o, next)
	u.loans.fresh = o
}

// describe answers for a statement that may be a FETCH from a new portal of it. For such a portal, it first asks for the cursor, and leaves the message unread like any other.
func (u *up) describe(size int) (done bool, _ error) {
	if len(u.loans.open) == 0 {
		return false, nil
	}
	release, err := u.hold(size)
	if err != nil {
		return false, err
	}
	defer release()
	body, err := u.Client.PeekBody(MaxText)
	if err != nil {
		return false, clientError(err)
	}
	fields := wire.Fields{Rest: body}
	o := objectOf(fields.Byte(), string(fields.String()))
	if o == u.loans.fresh || !u.loans.mayFetch(o) {
		return false, nil
	}
	ctx, cancel := u.call()
	defer cancel()
	if u.catchUp(ctx) != nil { // since replies are counted from the last ReadyForQuery
		u.provoke(sqlstate.Errorf(sqlstate.ActiveTransaction, "a FETCH cannot be described in a pipeline, behind a long statement"))
		return false, nil
	}
	if o.isPortal() {
		u.closeOwn(hideDescriptions)
		for _, lender := range u.loans.open[o].lenders {
			u.server.Send(&pgproto3.Describe{ObjectType: lender.kind, Name: lender.name})
		}
		u.closeOwn(hideNothing)
		return false, nil
	}
	if _, _, err := u.Client.Next(MaxText); err != nil {
		return false, clientError(err)
	}
	u.closeOwn(hideBind)
	u.server.Send(&pgproto3.Bind{DestinationPortal: trialStatement, PreparedStatement: o.name})
	u.server.Send(&pgproto3.Describe{ObjectType: 'P', Name: trialStatement})
	u.closeOwn(hideNothing)
	return true, nil
}

// hiding says which replies after a Close of the door's are the door's too.
type hiding int

const (
	hideNothing hiding = iota
	hideBind           // which stands for a statement's lack of parameters
	hideDescriptions
)

func (u *up) closeOwn(then hiding) {
	u.closes++
	u.ownCloses.Store(u.closes, then)
	u.hides.Store(true)
	u.server.Send(&pgproto3.Close{ObjectType: 'P', Name: trialStatement})
}

// isOwn reports whether a reply is to a message that describe has added.
func (d *down) isOwn(kind byte) bool {
	switch {
	case kind == '3':
		d.closes++
		if !d.hides.Load() {
			return false
		}
		then, own := d.ownCloses.Load(d.closes)
		d.hiding, _ = then.(hiding)
		return own
	case d.hiding == hideBind && kind == '2':
		d.Client.Send(&pgproto3.ParameterDescription{})
		return true
	}
	return d.hiding == hideDescriptions && (kind == 'T' || kind == 't' || kind == 'n')
}
