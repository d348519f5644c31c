package views

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// An Errand is a query that a branch runs outside its session.
type Errand struct {
	Token    string
	Settings [][]string

	SQL     string
	Values  [][]byte
	Formats []int16
	Types   []uint32

	// The branch's limits. Zero is no limit on memory or time.
	TempBytes, Memory int64
	Time              time.Duration
}

const (
	weighEvery = 100 * time.Millisecond
	// mostErrands bounds the node's connections that errands take.
	mostErrands = 2
	// An errand gives way to one that waits once it has had this part of its time, which is ten seconds by default.
	turnsPerTime = 60
)

// errands are a Runtime's.
type errands struct {
	places  *semaphore.Weighted
	waiting atomic.Int32
}

// Elsewhere runs an errand on a connection of its own, and returns its one value.
// It serves a session whose transaction is read-only, in which no table can be made.
func (r *Runtime) Elsewhere(ctx context.Context, e Errand) (string, error) {
	r.errands.waiting.Add(1)
	err := r.errands.places.Acquire(ctx, 1)
	r.errands.waiting.Add(-1)
	if err != nil {
		return "", err
	}
	defer r.errands.places.Release(1)
	config := r.ConnConfig()
	config.RuntimeParams["temp_file_limit"] = strconv.FormatInt(min(e.TempBytes>>10, math.MaxInt32), 10)
	config.RuntimeParams["client_connection_check_interval"] = "2s" // in case this node dies
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return "", fmt.Errorf("connecting as the branch role: %w", err)
	}
	defer conn.Close(context.WithoutCancel(ctx))
	// With its number, this names the process even across a failover.
	started, err := conn.Exec(ctx, `SELECT extract(epoch FROM backend_start) FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())`).ReadAll()
	if err != nil {
		return "", err
	}
	batch := new(pgconn.Batch)
	batch.ExecParams("BEGIN READ WRITE", nil, nil, nil, nil)
	for _, setting := range e.Settings {
		batch.ExecParams("SELECT pg_catalog.set_config($1, $2, true)", [][]byte{[]byte(setting[0]), []byte(setting[1])}, nil, nil, nil)
	}
	batch.ExecParams(BindSQL, [][]byte{[]byte(e.Token)}, nil, nil, nil)
	batch.ExecParams(e.SQL, e.Values, e.Types, e.Formats, nil)

	reading, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	answered, verdict := make(chan struct{}), make(chan error, 1)
	go func(pid uint32) {
		defer hangUp() // its server may never answer again
		verdict <- r.oversee(ctx, pid, string(started[0].Rows[0][0]), e, answered)
	}(conn.PID())
	results, err := conn.ExecBatch(reading, batch).ReadAll()
	close(answered)
	if why := <-verdict; why != nil {
		return "", why
	} else if err != nil {
		return "", err
	}
	return string(results[len(results)-1].Rows[0][0]), nil
}

// oversee ends a process that is given up or past a limit, and says why. A cancel would not do, since the branch's code can catch it.
func (r *Runtime) oversee(ctx context.Context, pid uint32, started string, e Errand, answered <-chan struct{}) (why error) {
	began, tick := time.Now(), time.NewTicker(weighEvery)
	defer tick.Stop()
	for ended := false; !ended; {
		select {
		case <-answered:
			return why
		case <-tick.C:
		}
		look, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
		if ctx.Err() != nil {
			why = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request")
		} else if e.Time > 0 && time.Since(began) > e.Time {
			why = sqlstate.Errorf(sqlstate.Canceled, "canceling statement: a branch's statements may run for at most %s", e.Time)
		} else if turn := max(e.Time/turnsPerTime, time.Second); e.Time > 0 && time.Since(began) > turn && r.errands.waiting.Load() > 0 {
			why = sqlstate.Errorf(sqlstate.Canceled, "canceling statement: while others wait to EXPLAIN in a read-only transaction, a branch's statements may run for at most %s", turn)
		} else if held, _ := r.store.Memory(look, pid); e.Memory > 0 && held[pid] > e.Memory {
			why = sqlstate.Errorf(sqlstate.OutOfMemory, "planning has taken more than %d MB of the database server's memory", e.Memory>>20)
		}
		if why != nil {
			_, err := r.store.Lookout().Exec(look, `SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity($1) WHERE extract(epoch FROM backend_start)::text = $2`, pid, started)
			ended = err == nil // or at the next tick
		}
		cancel()
	}
	return why
}
