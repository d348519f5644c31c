package ddl

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

// PostgreSQL runs the user's functions in a scratch database when it folds a constant or computes a default. They have no rights
// there, but they can ignore a cancel, and there are few such databases.

const (
	longestTrial      = 2 * time.Minute
	longestInspection = 10 * time.Minute
	queryCanceled     = "57014"
)

// Patience is called on the caller's goroutine before a loan that may run the user's code. What it returns is then
// polled from another until the loan has ended, and ends it with an error, which must have a SQLSTATE.
type Patience func() (check func() error)

type patienceKey struct{}

// WithPatience lets a client stop the code that is run for it, without canceling work that it shares with others.
func WithPatience(ctx context.Context, patience Patience) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

// Patiently runs fn, and cancels it if the caller's Patience runs out.
func Patiently(ctx context.Context, fn func(context.Context) error) error {
	patience, given := ctx.Value(patienceKey{}).(Patience)
	if !given {
		return fn(ctx)
	}
	check, stopped := patience(), make(chan error, 1)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		var reason error
		for reason == nil && retry.Sleep(ctx, 20*time.Millisecond) {
			reason = check()
		}
		stop()
		stopped <- reason
	}()
	err := fn(ctx)
	stop()
	if reason, ok := errors.AsType[*pgconn.PgError](<-stopped); ok && err != nil {
		return failure(reason.Code, "%s", reason.Message) // with a severity, so that no function's copy keeps it
	}
	return err
}

// queues lets each branch run its code in one of a node's scratch databases at a time.
type queues struct {
	mu      sync.Mutex
	running map[branch.ID]chan struct{} // closed when the branch's turn ends
}

func (q *queues) enter(ctx context.Context, user branch.ID) (leave func(), err error) {
	for {
		q.mu.Lock()
		ended, busy := q.running[user]
		if !busy {
			ended = make(chan struct{})
			q.running[user] = ended
		}
		q.mu.Unlock()
		if !busy {
			return func() {
				q.mu.Lock()
				defer q.mu.Unlock()
				delete(q.running, user)
				close(ended)
			}, nil
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// supervise is use for a loan with code. It ends the server's process if the caller leaves, the branch is discarded or time runs out.
func (p *Planner) supervise(ctx context.Context, h *holding, l loan, fn func(*holding) error) error {
	limit := longestTrial
	if l.user == 0 {
		limit = longestInspection
	}
	pid, config := h.conn.PgConn().PID(), h.conn.Config()
	working, finish := context.WithCancel(ctx)
	defer finish()
	terminate := func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
		defer cancel()
		_, err := p.Admin.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity($1) WHERE usesysid = to_regrole($2)`, pid, config.User)
		if err != nil {
			slog.Warn("a branch's function may still be running in a scratch database", "database", config.Database, "error", err)
		}
	}
	stopped := make(chan error, 1)
	go func() {
		reason := p.awaitReason(ctx, working.Done(), l.user, limit)
		if reason != nil || ctx.Err() != nil {
			terminate()
		}
		stopped <- reason
	}()
	err := p.use(ctx, h, l, fn)
	finish()
	reason := <-stopped
	if reason == nil && h.conn.IsClosed() {
		terminate()
	}
	return cmp.Or(reason, err)
}

// awaitReason returns why a branch's code must stop, or nil once it is done.
func (p *Planner) awaitReason(ctx context.Context, done <-chan struct{}, user branch.ID, limit time.Duration) error {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); {
		select {
		case <-done:
			return nil
		case <-time.After(time.Second):
		}
		gone, _ := ask.One[bool](ctx, p.Admin, `SELECT tine.fenced($1)`, user) // asked again in a second
		if gone && user != 0 {
			return failure(queryCanceled, "canceling statement because its branch was discarded")
		}
	}
	return failure(queryCanceled, "canceling a schema change whose functions ran for more than %s", limit)
}
