package session

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// maxChannels bounds a branch's session. The server looks through all the keeper's for each notification.
const maxChannels = 1000

// listens carries out LISTEN and UNLISTEN in the door, so that a listener needs no backend.
//
// As in PostgreSQL, they take effect at commit. The keeper listens from just before
// that, so the client misses nothing that follows. Notifications are passed on only
// between transactions, and the client's own before its commit is acknowledged.
type listens struct {
	pipe    *pipe
	account *pool.Account

	active  channels
	pending channels    // what a commit would make active; nil if the transaction has changed nothing
	saved   []savepoint // those made since pending was
	due     bool        // the keeper must be spoken to when the transaction ends
}

// channels gives the client's name for each of the server's. A value never changes.
type channels map[string]string

type savepoint struct {
	name    string
	pending channels
}

// follow comes after each statement is queued, while the status is still that from before it.
func (l *listens) follow(st *statement) {
	changes := st.Kind == sqltext.Listen || st.Kind == sqltext.DiscardAll && len(l.active) > 0
	if !changes && (l.pending == nil || !st.Kind.Controls()) || !l.pipe.drain() {
		return
	}
	switch st.Kind {
	case sqltext.Listen:
		l.change(st.Text)
		if l.pipe.mirroring && l.pipe.branch == nil {
			l.pipe.own(st.Text)
		}
	case sqltext.DiscardAll:
		l.pending = channels{}
	case sqltext.Savepoint:
		l.saved = append(l.saved, savepoint{st.Name, l.pending})
	case sqltext.Release:
		l.saved = l.saved[:max(l.find(st.Name), 0)]
	case sqltext.RollbackTo:
		i := l.find(st.Name)
		l.pending, l.saved = nil, l.saved[:i+1]
		if i >= 0 {
			l.pending = l.saved[i].pending
		}
	case sqltext.Commit, sqltext.Rollback:
		l.conclude(st.Kind == sqltext.Commit && l.pipe.status != aborted)
	}
}

// find returns the place of the latest savepoint with a name, or -1 if that precedes every change.
func (l *listens) find(name string) int {
	for i, s := range slices.Backward(l.saved) {
		if s.name == name {
			return i
		}
	}
	return -1
}

// change notes a LISTEN or UNLISTEN, whose syntax has been checked.
func (l *listens) change(text string) {
	p := l.pipe
	text, err := p.convert(text, p.encodings.client, "UTF8")
	if err != nil {
		p.fail(err)
		return
	}
	tree, err := pg.Parse(text)
	if err != nil {
		p.fail(sqlstate.Errorf(sqlstate.Syntax, "%s", err))
		return
	}
	next := channels{}
	if l.pending != nil {
		maps.Copy(next, l.pending)
	} else {
		maps.Copy(next, l.active)
	}
	listen, unlisten := tree.Stmts[0].Stmt.GetListenStmt(), tree.Stmts[0].Stmt.GetUnlistenStmt()
	name := listen.GetConditionname() + unlisten.GetConditionname()
	channel, err := l.channelFor(name)
	switch {
	case err != nil:
		p.fail(err)
	case name == "":
		clear(next)
	case unlisten != nil:
		delete(next, channel)
	case len(next) >= maxChannels && p.branch != nil:
		p.fail(sqlstate.Errorf(sqlstate.ConfigurationLimit, "a session of a branch may listen on at most %d channels", maxChannels))
	default:
		next[channel] = name
	}
	l.pending = next
}

// channelFor returns the server's name for a channel, in the server's encoding.
func (l *listens) channelFor(name string) (string, error) {
	if l.pipe.branch != nil {
		return rewrite.Channel(l.pipe.database, name), nil
	}
	return l.pipe.convert(name, "UTF8", l.pipe.encodings.server)
}

// beforeCommit has the keeper listen on what the transaction adds. wrote says that it may have notified.
func (l *listens) beforeCommit(wrote bool) {
	p := l.pipe
	if l.pending == nil && (len(l.active) == 0 || !wrote) || p.failed() || p.status == aborted {
		return
	}
	both := channels{}
	maps.Copy(both, l.active)
	maps.Copy(both, l.pending)
	l.due = true
	if err := l.account.Listen(slices.Sorted(maps.Keys(both)), p.backend.PID); err != nil {
		p.fail(err)
	}
}

// conclude follows the end of a transaction.
func (l *listens) conclude(committed bool) {
	if committed && l.pending != nil {
		l.active = l.pending
	}
	l.pending, l.saved = nil, nil
}

// deliver passes notifications on. It runs between transactions.
func (l *listens) deliver() {
	p := l.pipe
	if !l.due && len(l.active) == 0 {
		return
	}
	if l.due {
		l.due = false
		if err := l.account.Listen(slices.Sorted(maps.Keys(l.active)), 0); err != nil {
			p.end(err)
		}
	}
	for _, n := range l.account.Take() {
		name, wanted := l.active[n.Channel]
		if !wanted {
			continue
		}
		if n.PID == 0 {
			n.PID = p.id
		}
		var nameErr, payloadErr error
		n.Channel, nameErr = p.convert(name, "UTF8", p.encodings.client)
		n.Payload, payloadErr = p.convert(n.Payload, p.encodings.server, p.encodings.client)
		if err := cmp.Or(nameErr, payloadErr); err != nil {
			p.end(err)
			return
		}
		p.client.Send(&n)
	}
}

// mirror listens on the backend as well until the next capture, if a call may ask which channels the session has.
// Any transaction of main's may also change them, in a function or a trigger. It reports whether a capture is due.
func (l *listens) mirror(c *call) bool {
	p, st := l.pipe, c.statement
	lists := st.Has(sqltext.ListsChannels) && c.values != nil
	inDoor := st.Kind == sqltext.DiscardAll || c.last && p.betweenTransactions() && (st.Kind == sqltext.Listen || st.Text == "")
	changes := p.branch == nil && !inDoor
	switch {
	case p.mirroring, !lists && !changes:
		return false
	case len(l.active) == 0:
		if !changes || st.Kind != sqltext.Listen {
			return false
		}
	case !p.betweenTransactions():
		if lists {
			p.fail(sqlstate.Errorf(sqlstate.Unsupported, "pg_listening_channels is not supported inside a transaction of a session that listens"))
		}
		return false
	}
	return l.startMirror()
}

// mirrorBatch does so for a batch of statements that the door is about to put in a transaction.
func (l *listens) mirrorBatch() bool {
	p := l.pipe
	return p.branch == nil && len(l.active) > 0 && !p.mirroring && p.betweenTransactions() && l.startMirror()
}

func (l *listens) startMirror() bool {
	p := l.pipe
	if !p.acquire() {
		return false
	}
	p.mirroring = true
	for _, name := range l.active {
		spelled, _ := p.convert(name, "UTF8", p.encodings.client)
		p.own("LISTEN " + pgx.Identifier{spelled}.Sanitize())
	}
	if len(l.active) > 0 {
		p.finish()
	}
	return true
}

// isRelayed reports whether the keeper listens on a channel that the backend has named.
func (l *listens) isRelayed(name string) bool {
	channel, err := l.pipe.convert(name, l.pipe.encodings.client, l.pipe.encodings.server)
	return err != nil || l.account.Listens(channel)
}

// takeOver moves to the keeper the channels that the backend was found to listen on, which main's functions can change.
func (l *listens) takeOver(found []string) {
	p := l.pipe
	mirrored := p.mirroring
	defer func() { p.mirroring = false }()
	if len(found) == 0 && !mirrored {
		return
	}
	if !mirrored || p.branch == nil {
		next := channels{}
		if !mirrored {
			maps.Copy(next, l.active)
		}
		for _, encoded := range found {
			name, _ := hex.DecodeString(encoded)
			channel, _ := l.channelFor(string(name))
			next[channel] = string(name)
		}
		l.active = next
		if err := l.account.Listen(slices.Sorted(maps.Keys(next)), 0); err != nil {
			p.end(err)
		}
	}
	p.own("UNLISTEN *")
	p.insist()
}

// encodings are those that the server has reported. The keeper speaks the server's.
type encodings struct{ client, server string }

// convert asks the server to recode text, in the rare case that it must be.
func (p *pipe) convert(text, from, to string) (string, error) {
	ascii := !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
	if ascii || from == "UTF8" && to == "UTF8" && utf8.ValidString(text) {
		return text, nil
	}
	var converted []byte
	err := p.home.Store.Pool().QueryRow(p.home.ctx, "SELECT convert($1, $2, $3)", []byte(text), from, to).Scan(&converted)
	return string(converted), err
}
