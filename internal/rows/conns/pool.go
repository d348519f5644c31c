package conns

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// A Group is one node's open pools for one server. The zero value is empty.
type Group struct{ pools sync.Map }

// Open adds a pool, which connects when first used.
func (g *Group) Open(ctx context.Context, config *pgxpool.Config) (*Pool, error) {
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	p := &Pool{pool, g}
	g.pools.Store(p, nil)
	return p, nil
}

// Pools lists those that are open.
func (g *Group) Pools() (pools []*Pool) {
	for p := range g.pools.Range {
		pools = append(pools, p.(*Pool))
	}
	return pools
}

// A Pool is a pgxpool.Pool that waits while the server is full, for room there or for one of its own connections.
type Pool struct {
	pool  *pgxpool.Pool
	group *Group
}

// Group returns the one that the pool is in.
func (p *Pool) Group() *Group { return p.group }

// Config returns a copy of the pool's.
func (p *Pool) Config() *pgxpool.Config { return p.pool.Config() }

// Stat counts the pool's connections.
func (p *Pool) Stat() *pgxpool.Stat { return p.pool.Stat() }

// Close waits for the connections that are in use.
func (p *Pool) Close() {
	p.group.pools.Delete(p)
	p.pool.Close()
}

// Shed closes all idle connections but some.
func (p *Pool) Shed(ctx context.Context, keep int) {
	for n, conn := range p.pool.AcquireAllIdle(ctx) {
		if n >= keep {
			_ = conn.Conn().Close(ctx)
		}
		conn.Release()
	}
}

// Acquire returns a connection, which the caller must release.
func (p *Pool) Acquire(ctx context.Context) (*pgxpool.Conn, error) {
	return whileFull(ctx, func() (*pgxpool.Conn, error) { return p.pool.Acquire(ctx) })
}

// AcquireFunc lends fn a connection.
func (p *Pool) AcquireFunc(ctx context.Context, fn func(*pgxpool.Conn) error) error {
	conn, err := p.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return fn(conn)
}

// Ping fails unless the server answers.
func (p *Pool) Ping(ctx context.Context) error {
	return p.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return conn.Ping(ctx) })
}

// Exec runs a statement.
func (p *Pool) Exec(ctx context.Context, sql string, args ...any) (done pgconn.CommandTag, err error) {
	err = p.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		done, err = conn.Exec(ctx, sql, args...)
		return err
	})
	return done, err
}

// Query holds a connection until its rows are closed.
func (p *Pool) Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error) {
	return whileFull(ctx, func() (pgx.Rows, error) { return p.pool.Query(ctx, sql, args...) })
}

// QueryRow runs its statement when the row is scanned.
func (p *Pool) QueryRow(ctx context.Context, sql string, args ...any) pgx.Row {
	return row(func(targets ...any) error {
		return p.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return conn.QueryRow(ctx, sql, args...).Scan(targets...) })
	})
}

type row func(targets ...any) error

func (r row) Scan(targets ...any) error { return r(targets...) }

// Begin holds a connection until the transaction ends.
func (p *Pool) Begin(ctx context.Context) (pgx.Tx, error) { return p.BeginTx(ctx, pgx.TxOptions{}) }

// BeginTx is Begin with options.
func (p *Pool) BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error) {
	return whileFull(ctx, func() (pgx.Tx, error) { return p.pool.BeginTx(ctx, options) })
}

// Run sends a batch, whose callbacks read its results.
func (p *Pool) Run(ctx context.Context, batch *pgx.Batch) error {
	return p.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return conn.SendBatch(ctx, batch).Close() })
}
