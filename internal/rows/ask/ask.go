// Package ask reads the results of queries.
package ask

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// Querier is a pool, connection or transaction.
type Querier interface {
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// All returns a query's one column.
func All[T any](ctx context.Context, db Querier, sql string, args ...any) ([]T, error) {
	result, _ := db.Query(ctx, sql, args...)
	return pgx.CollectRows(result, pgx.RowTo[T])
}

// One returns a query's one value.
func One[T any](ctx context.Context, db Querier, sql string, args ...any) (value T, err error) {
	err = db.QueryRow(ctx, sql, args...).Scan(&value)
	return value, err
}
