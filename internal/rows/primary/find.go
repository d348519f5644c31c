package primary

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/conns"
)

const everyAddress = -1

// seek returns a connection to the primary, or nil once ctx has ended or the process has no use for one.
//
// A server that is silent may be dead or only slow. So one search at a time waits as long as a login may take, and
// finds a slow one. Brief searches begin afresh beside it, and find a name that has moved or a route that has healed.
func (f *Follower) seek(ctx context.Context) *pgconn.PgConn {
	ctx, stop := context.WithCancel(ctx)
	var (
		searches sync.WaitGroup
		found    atomic.Pointer[pgconn.PgConn]
		full     atomic.Bool
		patient  = semaphore.NewWeighted(1)
		brief    int
	)
	search := func(ctx context.Context, only int) {
		conn := f.find(ctx, only, &full)
		if conn == nil {
			return
		}
		if !found.CompareAndSwap(nil, conn) {
			_ = conn.Close(ctx)
		}
		stop()
	}
	for ctx.Err() == nil && !f.idle() {
		f.ask()
		check, done := context.WithTimeout(ctx, checkTimeout)
		if patient.TryAcquire(1) {
			searches.Go(func() {
				defer done()
				defer patient.Release(1)
				search(ctx, everyAddress)
			})
			<-check.Done()
		} else {
			brief++
			search(check, brief) // each at the next address, or a silent one would hide the others
		}
		done()
		if full.Swap(false) {
			f.hear()
		} else if ctx.Err() == nil {
			f.miss()
		}
		retry.Sleep(ctx, checkEvery)
	}
	stop()
	searches.Wait()
	return found.Load()
}

// find tries every server at once, and returns a connection to the primary or nil. While
// any has yet to answer, those that have refused are asked again, since one may be promoted meanwhile.
//
// A name's addresses are tried in turn, unless only numbers one of them. They may all be one server's, and to
// choose another than the process's connections have chosen would cut those.
//
// It sets full if a server was. The way to that one is open, so a node that gave it up would only lose the connections that it has.
func (f *Follower) find(ctx context.Context, only int, full *atomic.Bool) (found *pgconn.PgConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *pgconn.PgConn)
	var silent atomic.Int32
	silent.Store(int32(len(f.servers)))
	waiting, allAnswered := context.WithCancel(ctx)
	defer allAnswered()
	lookUp := func(ctx context.Context, name string) ([]string, error) {
		ips, err := f.lookUp(ctx, name)
		if only == everyAddress || len(ips) == 0 {
			return ips, err
		}
		return []string{ips[only%len(ips)]}, err
	}
	connect := func(config *pgconn.Config) *pgconn.PgConn {
		config = config.Copy()
		config.LookupFunc = lookUp
		conn, err := pgconn.ConnectConfig(ctx, config)
		if conns.Full(err) {
			full.Store(true)
		}
		return conn
	}
	for _, config := range f.servers {
		go func() {
			conn := connect(config)
			if silent.Add(-1) == 0 {
				allAnswered()
			}
			for conn == nil && retry.Sleep(waiting, checkEvery) {
				conn = connect(config)
			}
			results <- conn
		}()
	}
	for range f.servers {
		if conn := <-results; conn != nil && found == nil {
			found = conn
			cancel()
		} else if conn != nil {
			_ = conn.Close(ctx)
		}
	}
	return found
}
