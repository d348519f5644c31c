package conduit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/pgcatalog"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// MaxText bounds a message that holds SQL. Others pass in pieces.
	MaxText = 256 << 20
	// textTimeout is how long a client may take over a long text, for which others may be waiting.
	textTimeout = time.Minute
	// maxChores bounds the prepared statements of a session that need something of the door.
	maxChores = 1000
)

var errLength = sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid message length: a statement may hold at most %d MiB", MaxText>>20)

// up is the way from the client to the server.
type up struct {
	*Session
	*stay                       // while it has the turn
	portals  map[string]*chores // those that have any
	executed bool               // something has run since the last Sync
	syncs    int64              // since the last Execute. The server ignores them if that began a COPY.

	closes int // since the last message that is owed a ReadyForQuery
}

func (u *up) run() error {
	u.portals = map[string]*chores{}
	for {
		u.Client.Rest()
		kind, size, err := u.Client.Peek()
		if err != nil {
			return clientError(err)
		}
		if err := u.step(kind, size); errors.Is(err, errLastWord) {
			<-u.ctx.Done()
			return nil
		} else if err != nil {
			return err
		}
	}
}

// errLastWord leaves it to the server to end the session.
var errLastWord = errors.New("nothing more can go up")

func (u *up) step(kind byte, size int) (err error) {
	if u.stay, err = u.takeTurn(kind == 'X'); err != nil {
		return err
	}
	defer u.turn.Unlock()
	if u.Database.IsGone() {
		return errGone
	}
	u.catchUpReading()
	u.stirred.Store(true)
	u.leaving.Store(kind == 'X')
	if u.sent.Get() == 0 {
		u.sent.Start()
	}
	u.confirmLoans()
	if kind != 'D' && kind != 'H' {
		u.loans.fresh = object{}
	}
	switch kind {
	case 'Q', 'S', 'F':
		u.midway, u.closes = false, 0
	case 'c', 'f': // a Sync follows, unless a Query began the COPY
		u.midway = u.midway || u.syncs > 0
	case 'd', 'H':
	default:
		u.midway = true
	}
	if err := u.pass(kind, size); err != nil {
		return err
	}
	if (kind == 'X' || u.Client.Buffered() < wire.HeaderSize) && u.server.Flush() != nil || kind == 'X' {
		return errLastWord
	}
	return nil
}

func (u *up) pass(kind byte, size int) error {
	switch kind {
	case 'Q', 'P':
		return u.passText(size)
	case 'D':
		if done, err := u.describe(size); done || err != nil {
			return err
		}
	case 'C':
		u.closes++
		fallthrough
	case 'B', 'E':
		if err := u.follow(kind, size); err != nil {
			return err
		}
	case 'S':
		u.syncs++
		fallthrough
	case 'F':
		u.executed = false
		u.owed.Add(1)
	case 'c', 'f':
		u.owed.Add(-u.syncs)
		u.syncs = 0
	}
	if u.Client.Relay(u.server, size) != nil {
		return session.ErrLost
	}
	return nil
}

// hold makes room to read a whole message.
func (u *up) hold(size int) (release func(), _ error) {
	if size <= wire.BufferSize {
		return func() {}, nil
	} else if size > MaxText {
		return nil, errLength
	} else if err := u.Texts.Acquire(u.ctx, int64(size)); err != nil {
		return nil, err
	}
	slow := time.AfterFunc(textTimeout, func() {
		u.end(sqlstate.Errorf(sqlstate.ConnectionFailure, "a statement took more than %s to send", textTimeout))
	})
	return func() {
		_ = u.server.Flush() // the next write meets any error again
		slow.Stop()
		u.Texts.Release(int64(size))
	}, nil
}

func (u *up) passText(size int) error {
	release, err := u.hold(size)
	if err != nil {
		return err
	}
	defer release()
	kind, body, err := u.Client.Next(MaxText)
	if err != nil {
		return clientError(err)
	}
	fields := wire.Fields{Rest: body}
	if kind == 'Q' {
		text, chores, _ := u.admit(u.show(string(fields.String())), true)
		if err := u.do(chores); err != nil {
			text = failing(err)
		}
		u.executed, u.syncs = false, 0
		u.owed.Add(1)
		delete(u.statements, "")
		u.loans.set(object{kind: 'S'}, loan{})
		u.traces.unnamed = prepared{}
		u.server.Begin('Q').String(text).Bytes(fields.Rest).End()
		return nil
	}
	name := string(fields.String())
	text, chores, borrowed := u.admit(u.show(string(fields.String())), false)
	if !remember(u.statements, name, chores) {
		text = failing(sqlstate.Errorf(sqlstate.ConfigurationLimit, "a session can prepare at most %d statements about databases and roles", maxChores))
	}
	text = u.borrow(name, text, borrowed)
	if name == "" {
		u.traces.unnamed = prepared{}
		if len(text) < maxCarried/4 { // a longer one is not bound twice
			u.traces.unnamed = prepared{text: text, types: slices.Clone(fields.Rest)}
		}
	} else {
		u.traces.reading.noteParse(text)
	}
	u.server.Begin('P').String(name).String(text).Bytes(fields.Rest).End()
	return nil
}

// remember reports false if there is no room.
func remember(known map[string]*chores, name string, c *chores) bool {
	delete(known, name)
	if c != nil && len(known) < maxChores && len(name) < wire.BufferSize {
		known[name] = c
	}
	return known[name] == c
}

// follow takes chores from a statement to its portal, and does them before that runs. It leaves the message unread.
func (u *up) follow(kind byte, size int) error {
	if kind == 'E' {
		defer func() { u.executed, u.syncs = true, 0 }()
	}
	if len(u.statements)+len(u.portals)+len(u.loans.open) == 0 {
		return nil
	}
	release, err := u.hold(size)
	if err != nil {
		return err
	}
	defer release()
	body, err := u.Client.PeekBody(MaxText)
	if err != nil {
		return clientError(err)
	}
	switch fields := (wire.Fields{Rest: body}); kind {
	case 'B':
		portal, statement := string(fields.String()), string(fields.String())
		u.bind(portal, statement)
		if !remember(u.portals, portal, u.statements[statement]) {
			return sqlstate.Errorf(sqlstate.ConfigurationLimit, "a session can have at most %d portals about databases and roles", maxChores)
		}
	case 'C':
		kind, name := fields.Byte(), string(fields.String())
		u.loans.set(objectOf(kind, name), loan{})
		if kind == 'S' {
			delete(u.statements, name)
		} else {
			delete(u.portals, name)
		}
	default:
		portal := string(fields.String())
		if err := u.do(u.portals[portal]); err != nil {
			u.provoke(err)
		}
		delete(u.portals, portal)
	}
	return nil
}

// provoke makes the server fail too, and so skip what follows.
func (u *up) provoke(err error) {
	u.provoked.Store(session.Response(err))
	u.server.Begin('D').Byte('S').String(u.backend.Name).End()
}

// do does what a statement needs of the door before the server runs it.
func (u *up) do(c *chores) error {
	if c == nil {
		return nil
	}
	ctx, cancel := u.call()
	defer cancel()
	if c.roles != nil {
		if err := u.Server.CopyRoles(ctx, u.Main, c.roles); err != nil {
			return err
		}
	}
	if c.lists {
		return u.showDatabases(ctx)
	} else if c.database == nil {
		return nil
	}
	if err := u.catchUp(ctx); err != nil {
		return err
	}
	owner, err := u.Owner, error(nil)
	if owner.IsGone() { // a rebase leaves the database as it is
		owner, err = u.Finder.Follow(ctx, owner.View)
	}
	create := c.database.GetCreatedbStmt()
	switch {
	case err != nil:
		return err
	case u.Database.IsGone():
		return errGone
	case u.executed || u.status.Load() != 'I':
		return errInBlock(c.database)
	case create != nil:
		return u.Home.Databases.Create(ctx, owner.View, create, func(string, string) bool { return false })
	}
	return u.Home.Databases.Drop(ctx, owner.View, u.Database.View, c.database.GetDropdbStmt())
}

// catchUp waits until the server has answered all that came before the last Sync.
func (u *up) catchUp(ctx context.Context) error {
	err := u.server.Flush()
	for err == nil && u.owed.Load() > 0 {
		if !retry.Sleep(ctx, time.Millisecond) {
			return sqlstate.Errorf(sqlstate.ActiveTransaction, "a database cannot be created or dropped in a pipeline, behind a long statement")
		}
	}
	return err
}

func (u *up) showDatabases(ctx context.Context) error {
	views, err := u.Home.Databases.List(ctx, u.Owner.View.Handle())
	if err != nil {
		return err
	}
	return u.backend.ShowDatabases(ctx, views, u.Main.Database(), pgcatalog.Maintenance)
}
