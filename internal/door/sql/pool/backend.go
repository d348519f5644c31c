package pool

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/wire"
)

var (
	//go:embed sql/started.sql
	startedSQL string
	//go:embed sql/signal.sql
	signalSQL string
)

const signalTimeout = 10 * time.Second

// Login is the settings with which a backend started. It never changes.
type Login struct {
	Given  []string          // the names of those that the database and the role gave it
	Values map[string]string // of all that a session can change
}

// Beyond yields the custom settings that this login gave, and another did not.
func (l *Login) Beyond(other *Login) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, name := range l.Given {
			if _, had := other.Values[name]; !had && strings.Contains(name, ".") && !slices.Contains(other.Given, name) && !yield(name) {
				return
			}
		}
	}
}

// Plans says what the plans that functions keep on a backend may have taken in.
type Plans struct {
	Kept     bool   // some function has run
	Settings string // under which all did
	Of       Holder // if not nil, some may suit only this one
}

// Backend is one connection to PostgreSQL. Its fields belong to whoever has its
// lease, and tell the next holder what the last ones left on the server.
type Backend struct {
	*wire.Conn
	PID       uint32
	Slot      string // the number in the names of its temporary tables' files
	Isolation string // the server's default level
	Login     *Login

	Statements
	Status   map[string]string // the parameters that the server reports
	Settings string            // as in Lease.Settings
	Custom   []string          // as in Lease.Custom: what its holders may have defined, which it cannot forget
	KeptFor  Holder            // may have defined others, whose names nobody knows
	JudgedBy string            // on main, the stamp of the schema by which the door judged what its first statement may define
	Plans    Plans
	SoiledBy Holder // may have left state that the door does not track
	Spotless bool   // but has shown that it left none
	// SeemsSpotless says that it has run only what looked plain. That client's next commit may still do without a lookout.
	SeemsSpotless bool
	Streak        int    // the leases that it has had in a row, on main
	DrawnBy       Holder // whose values currval returns
	PortalLeft    bool   // a failure may have left the door's portal open

	keeper    *Keeper
	count     *atomic.Int64 // its pool's, once it is in that
	era       int64         // see Pool.Renew
	intake    int64         // see Pool.Outdate
	started   string        // with PID, names the process even across a failover
	line      *line         // the keeper's, when it was enrolled
	idleSince clock.Instant
	outgrown  atomic.Bool // see outgrown.go

	signal     sync.Mutex
	cancelable Holder
}

func dial(ctx context.Context, config *pgconn.Config, keeper *Keeper) (*Backend, error) {
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	b, err := hijack(ctx, conn, keeper)
	if err != nil {
		_ = conn.Close(ctx)
		return nil, fmt.Errorf("starting a backend: %w", err)
	}
	if err := keeper.enrol(ctx, b); err != nil {
		b.close()
		return nil, fmt.Errorf("starting a backend: %w", err)
	}
	return b, nil
}

func hijack(ctx context.Context, conn *pgconn.PgConn, keeper *Keeper) (*Backend, error) {
	started := conn.ExecParams(ctx, startedSQL, nil, nil, nil, []int16{0, 0, 0, 0, 1}).Read()
	if started.Err != nil {
		return nil, started.Err
	}
	row := started.Rows[0]
	login := &Login{Given: strings.Fields(string(row[3]))}
	if err := json.Unmarshal(row[4], &login.Values); err != nil {
		return nil, err
	}
	if err := conn.SyncConn(ctx); err != nil {
		return nil, err
	}
	raw, err := conn.Hijack()
	if err != nil {
		return nil, err
	}
	return &Backend{
		Conn: wire.NewConn(raw.Conn), PID: raw.PID, Status: maps.Clone(raw.ParameterStatuses), keeper: keeper,
		started: string(row[0]), Isolation: string(row[1]), Slot: string(row[2]), Login: login,
		Statements: Statements{prefix: "tine_" + rand.Text()[:8] + "_", named: map[Key]*Prepared{}},
	}, nil
}

// mayBeGone reports whether the server may have ended an idle backend. It ends them all before their keeper's
// line, but after a partition TCP can take many seconds to bring the news of each.
func (b *Backend) mayBeGone() bool {
	return b.line.ctx.Err() != nil || b.idleSince.Age() >= recheckAfter && b.HungUp()
}

// close says goodbye to a backend that owes no reply.
func (b *Backend) close() {
	b.Put('X', nil)
	_ = b.Flush()
	_ = b.Close()
	b.strike()
}

func (b *Backend) strike() {
	b.keeper.strike(b)
	if b.count != nil {
		b.count.Add(-1)
	}
}

// kill ends the process of a backend that may be running a statement. It can catch a mere cancel.
func (b *Backend) kill() {
	_ = b.Close()
	defer b.strike()
	ctx, cancel := context.WithTimeout(context.Background(), signalTimeout)
	defer cancel()
	for {
		var spared bool
		err := b.keeper.admin.QueryRow(ctx, signalSQL, b.PID, b.started, true).Scan(&spared)
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			slog.Warn("cannot end an abandoned statement", "pid", b.PID, "error", err)
		}
		if !spared || !retry.Sleep(b.keeper.ctx, redialPause) {
			return
		}
	}
}

// CheckAlive asks on another connection whether the server still has this process. If so, it has not crashed since that began.
func (b *Backend) CheckAlive(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, signalTimeout)
	defer cancel()
	err := b.keeper.admin.QueryRow(ctx, `SELECT FROM pg_stat_get_activity($1::int8::int4) WHERE extract(epoch FROM backend_start)::text = $2`, b.PID, b.started).Scan()
	if errors.Is(err, pgx.ErrNoRows) {
		return errors.New("the database has ended the session's process, and may have restarted")
	}
	return err
}

// AllowCancel names the holder whose cancels may reach the backend from now on, or nil.
func (b *Backend) AllowCancel(h Holder) {
	b.signal.Lock()
	defer b.signal.Unlock()
	b.cancelable = h
}

// Cancel stops the running statement, if it is h's and due then reports true. With terminate it ends the process, which h must then drop.
//
// It holds the signal lock until the server has taken the request. A holder needs
// that lock to give the backend up, so a cancel never strikes the next one's statement.
func (b *Backend) Cancel(h Holder, terminate bool, due func() bool) {
	if !b.signal.TryLock() {
		return
	}
	defer b.signal.Unlock()
	if b.cancelable != h || !due() {
		return
	}
	ctx, cancel := context.WithTimeout(b.keeper.ctx, signalTimeout)
	defer cancel()
	if _, err := b.keeper.admin.Exec(ctx, signalSQL, b.PID, b.started, terminate); err != nil {
		slog.Warn("cannot cancel a statement", "pid", b.PID, "error", err)
	}
}
