// Package conns gets the connections that Tine needs for its own work.
//
// All nodes' pools together may be larger than a server's max_connections, and the server
// has other clients too. A full server is therefore only busy: work waits for room there, as it does in a full pool.
package conns

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// Each attempt costs the server a process.
	firstPause, longestPause = 10 * time.Millisecond, 200 * time.Millisecond
	// patience ends the wait of work that holds one connection and needs another, in case such work holds them all.
	patience = 30 * time.Second
)

// Full reports whether any of the servers that were tried had no room for a connection.
func Full(err error) bool {
	switch err := err.(type) { //nolint:errorlint // errors.As would stop at the first server's refusal
	case *pgconn.PgError:
		return err.Code == sqlstate.TooManyConnections
	case interface{ Unwrap() error }:
		return Full(err.Unwrap())
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), Full)
	}
	return false
}

// Connect opens a connection that belongs to no pool.
func Connect(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	return whileFull(ctx, func() (*pgx.Conn, error) { return pgx.ConnectConfig(ctx, config) })
}

func whileFull[T any](ctx context.Context, connect func() (T, error)) (T, error) {
	conn, err := connect()
	if !Full(err) {
		return conn, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for pause := firstPause; Full(err) && retry.Sleep(ctx, pause/2+rand.N(pause/2)); pause = min(2*pause, longestPause) {
		conn, err = connect()
	}
	return conn, err
}
