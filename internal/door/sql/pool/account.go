package pool

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// maxUnread bounds the notifications that wait for one client, in bytes.
const maxUnread = 8 << 20

var (
	errAccountLost = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConnectionFailure, "the connection to the database was lost"),
		"Reconnect. The session's advisory locks are released, and it may have missed notifications.")
	errUnread = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "terminating connection: more than %d MiB of notifications wait for it", maxUnread>>20),
		"Read them as they come, and end transactions sooner.")
)

// An Owner is a client with an Account. Neither method may block.
type Owner interface {
	// Wake says that there are notifications to take.
	Wake()
	// Interrupt ends it, because its Account is of no more use.
	Interrupt(reason error)
}

// Account is what a Keeper holds for one client: the channels that it listens on,
// and the shadows of its advisory locks (see tine_run.shadow). They live on one line,
// and the client is ended if that is lost. Only the client's goroutine calls it.
type Account struct {
	keeper   *Keeper
	owner    Owner
	line     *line       // nil while it holds nothing
	unwatch  func() bool // the line
	channels []string    // sorted
	locks    []Lock

	mu     sync.Mutex
	own    uint32 // the backend whose notifications are the client's own
	unread []pgproto3.NotificationResponse
	bytes  int
}

// Lock is one of a branch's advisory locks.
type Lock struct {
	Key       int64
	Exclusive bool
}

// Account returns an empty one.
func (k *Keeper) Account(owner Owner) *Account { return &Account{keeper: k, owner: owner} }

func (a *Account) ask(then func(), compose func() string) ([]string, error) {
	if a.line == nil {
		ctx, cancel := context.WithTimeout(a.keeper.ctx, silence)
		defer cancel()
		l, err := a.keeper.open(ctx)
		if err != nil {
			return nil, Unreachable(err)
		}
		a.line, a.unwatch = l, context.AfterFunc(l.ctx, func() { a.owner.Interrupt(errAccountLost) })
	}
	row, err := a.line.ask(context.Background(), then, compose)
	if err != nil {
		return nil, errAccountLost
	}
	return row, nil
}

// tidy lets a client that holds nothing outlive the line.
func (a *Account) tidy() {
	if a.line != nil && len(a.channels)+len(a.locks) == 0 {
		a.unwatch()
		a.line = nil
	}
}

// Listen makes a sorted list the account's channels. When it returns, the account has
// all that was committed on the old ones before the call, and gets nothing as old on the
// new ones. Later notifications from backend own are marked as the client's, by a PID of zero.
func (a *Account) Listen(channels []string, own uint32) error {
	defer a.tidy()
	added, removed := without(channels, a.channels), without(a.channels, channels)
	a.channels = channels
	var l *line
	_, err := a.ask(func() { a.subscribe(l, added, removed, own) }, func() string {
		l = a.line
		return l.count(added, 1, "LISTEN") + l.count(removed, -1, "UNLISTEN")
	})
	return err
}

// Listens reports whether a channel is among the account's.
func (a *Account) Listens(channel string) bool { return slices.Contains(a.channels, channel) }

func without(all, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		_, found := slices.BinarySearch(sorted, name)
		return found
	})
}

// count changes the number that want some channels, and returns the command for those that the first came to or the last left.
func (l *line) count(channels []string, by int, command string) string {
	var sql strings.Builder
	for _, name := range channels {
		before := l.channels[name]
		l.channels[name] += by
		if before+by == 0 {
			delete(l.channels, name)
		}
		if before == 0 || before+by == 0 {
			fmt.Fprintf(&sql, "%s %s;", command, pgx.Identifier{name}.Sanitize())
		}
	}
	return sql.String()
}

// subscribe runs in the line's reader.
func (a *Account) subscribe(l *line, added, removed []string, own uint32) {
	for _, name := range added {
		if l.listeners[name] == nil {
			l.listeners[name] = map[*Account]bool{}
		}
		l.listeners[name][a] = true
	}
	for _, name := range removed {
		delete(l.listeners[name], a)
		if len(l.listeners[name]) == 0 {
			delete(l.listeners, name)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.own = own
}

func (a *Account) receive(n pgproto3.NotificationResponse) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.bytes += len(n.Channel) + len(n.Payload) + 64
	if a.bytes > maxUnread {
		a.owner.Interrupt(errUnread)
		return
	}
	if n.PID == a.own {
		n.PID = 0
	}
	a.unread = append(a.unread, n)
	if len(a.unread) == 1 {
		a.owner.Wake()
	}
}

// Take returns the notifications that have come since it was last called.
func (a *Account) Take() []pgproto3.NotificationResponse {
	a.mu.Lock()
	defer a.mu.Unlock()
	unread := a.unread
	a.unread, a.bytes = nil, 0
	return unread
}

// Hold takes the shadows of locks that the client's backend holds: all of them, or none.
// It never waits, since the line serves everybody.
func (a *Account) Hold(locks []Lock) (bool, error) {
	defer a.tidy()
	row, err := a.ask(nil, func() string {
		if a.line.lockRoom < len(locks) {
			return ""
		}
		a.line.lockRoom -= len(locks)
		return onShadows("pg_try_advisory_lock", locks)
	})
	if err != nil || row == nil {
		return false, err
	}
	for i, got := range row {
		if got == "t" {
			a.locks = append(a.locks, locks[i])
		}
	}
	if len(a.locks) == len(locks) {
		return true, nil
	}
	return false, a.release(len(locks))
}

// Release gives up the shadows that Hold took.
func (a *Account) Release() error {
	defer a.tidy()
	return a.release(len(a.locks))
}

func (a *Account) release(room int) error {
	locks := a.locks
	a.locks = nil
	_, err := a.ask(nil, func() string {
		a.line.lockRoom += room
		return onShadows("pg_advisory_unlock", locks)
	})
	return err
}

func onShadows(function string, locks []Lock) string {
	calls := make([]string, len(locks))
	for i, lock := range locks {
		mode := "_shared"
		if lock.Exclusive {
			mode = ""
		}
		calls[i] = fmt.Sprintf("%s%s(tine_run.shadow('%d'))", function, mode, lock.Key)
	}
	return "SELECT " + strings.Join(calls, ", ")
}

// Close gives up all that the account holds. If that fails, the line is lost and has done so.
func (a *Account) Close() {
	if len(a.locks) > 0 {
		_ = a.Release()
	}
	if len(a.channels) > 0 {
		_ = a.Listen(nil, 0)
	}
}

// Empty reports whether it holds no lock and listens to no channel.
func (a *Account) Empty() bool { return len(a.locks)+len(a.channels) == 0 }
