package pool

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/conns"
)

const (
	beatEvery = 2 * time.Second
	// silence is how long the server bears with a node that it does not hear from.
	silence = 10 * time.Second
)

// Keeper is a node's standing presence on one server: two connections, from its first backend on.
//
// The first is its line. That listens and holds advisory locks for resting
// clients (see Account), holds a roll of the node's backends, and speaks every
// few seconds. The second runs tine.watch_door, which ends everything on the roll
// once the line has been silent. So the server needs no help, from this node or any
// other, to free the locks of one that is frozen or cut off, and the length of a
// transaction does not come into it.
type Keeper struct {
	// Node and Failed, if set before use, name this node and those that the cluster has given up. See makeRoom.
	Node   string
	Failed func() []string

	admin   *conns.Pool
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	opening chan struct{} // a lock on line, which can be waited for with a context
	line    *line

	mu   sync.Mutex
	roll map[*Backend]*line // the line that has enrolled it, if any
	gone map[*Backend]*line // closed, and yet to be struck from that line's roll
}

// NewKeeper does no I/O. admin has connections with Tine's own rights.
func NewKeeper(admin *conns.Pool) *Keeper {
	k := &Keeper{admin: admin, opening: make(chan struct{}, 1), roll: map[*Backend]*line{}, gone: map[*Backend]*line{}}
	k.ctx, k.stop = context.WithCancel(context.Background())
	k.running.Go(k.beat)
	k.running.Go(k.keepWeighing)
	return k
}

// Close ends the keeper's connections, and with them every Account.
func (k *Keeper) Close() {
	k.stop()
	k.opening <- struct{}{} // no line is opened after this
	<-k.opening
	k.running.Wait()
}

func (k *Keeper) beat() {
	for retry.Sleep(k.ctx, beatEvery) {
		k.mu.Lock()
		needed := len(k.roll) > 0
		k.mu.Unlock()
		if needed || k.current() != nil {
			ctx, cancel := context.WithTimeout(k.ctx, silence)
			_ = k.callRoll(ctx) // a line that fails is replaced at the next beat
			cancel()
		}
	}
}

// current returns the line if it is open, or nil.
func (k *Keeper) current() *line {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.line == nil || k.line.ctx.Err() != nil {
		return nil
	}
	return k.line
}

// open returns the line, having made a new one if there is none.
func (k *Keeper) open(ctx context.Context) (*line, error) {
	select {
	case k.opening <- struct{}{}:
		defer func() { <-k.opening }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if l := k.current(); l != nil {
		return l, nil
	}
	if err := k.ctx.Err(); err != nil {
		return nil, err
	}
	l, err := dialLine(ctx, k.ctx, k.config())
	if err != nil {
		return nil, err
	}
	k.running.Go(l.read)
	k.running.Go(func() { k.watch(l) })
	k.mu.Lock()
	defer k.mu.Unlock()
	k.line = l
	return l, nil
}

func (k *Keeper) config() *pgconn.Config { return &k.admin.Config().ConnConfig.Config }

// watch keeps tine.watch_door running for as long as a line is open.
func (k *Keeper) watch(l *line) {
	for {
		conn, err := pgconn.ConnectConfig(l.ctx, k.config())
		if err == nil {
			err = conn.Exec(l.ctx, fmt.Sprintf("CALL tine.watch_door(%d, %d) -- %x", l.pid, silence/time.Second, k.Node)).Close()
			_ = conn.Close(l.ctx)
		}
		if !retry.Sleep(l.ctx, beatEvery) {
			return
		}
		slog.Warn("the database is not watching for this node's silence", "error", err)
	}
}

// keepersSQL finds keepers by their calls in watch. It ends with the node's name, in hexadecimal, for a comparison to follow.
const keepersSQL = `FROM pg_stat_activity, regexp_match(query, '^CALL tine.watch_door[(]([0-9]+), [0-9]+[)] -- (.*)$') call
	WHERE (datname, usename) = (current_database(), current_user) AND call[2]`

// HasKeeper reports whether a server has yet to give a node up.
func HasKeeper(ctx context.Context, admin *conns.Pool, node string) (has bool, err error) {
	err = admin.QueryRow(ctx, `SELECT EXISTS (SELECT `+keepersSQL+` = $1 AND call[1]::int IN (SELECT pid FROM pg_stat_activity))`, fmt.Sprintf("%x", node)).Scan(&has)
	return has, err
}

// enrol puts a new backend on the roll, before any client can take a lock with it.
func (k *Keeper) enrol(ctx context.Context, b *Backend) (err error) {
	if b.line, err = k.open(ctx); err != nil {
		return err
	}
	k.mu.Lock()
	k.roll[b] = nil
	k.mu.Unlock()
	return k.callRoll(ctx)
}

func (k *Keeper) strike(b *Backend) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if l := k.roll[b]; l != nil {
		k.gone[b] = l
	}
	delete(k.roll, b)
}

// callRoll brings the server's copy of the roll up to date, and so also tells it that the node lives.
func (k *Keeper) callRoll(ctx context.Context) error {
	l, err := k.open(ctx)
	if err != nil {
		return err
	}
	_, err = l.ask(ctx, nil, func() string { return k.rollChanges(l) })
	return err
}

func (k *Keeper) rollChanges(l *line) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	var sql strings.Builder
	for b, on := range k.gone {
		if on == l {
			fmt.Fprintf(&sql, "SELECT pg_advisory_unlock_shared(%s);", b.rollKey())
		}
	}
	clear(k.gone)
	for b, on := range k.roll {
		if on != l {
			fmt.Fprintf(&sql, "SELECT pg_try_advisory_lock_shared(%s);", b.rollKey())
			k.roll[b] = l
		}
	}
	return sql.String()
}

// rollKey is a backend's entry on the roll, as tine.watch_door reads it.
func (b *Backend) rollKey() string {
	whole, _, _ := strings.Cut(b.started, ".")
	second, _ := strconv.ParseInt(whole, 10, 64)
	return fmt.Sprintf("%d, %d", b.PID, second%(1<<31))
}
