package views

import (
	"bytes"
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Deliver gives a backend the translation for which it waits in tine_run.await. No backend waits for as long as old ones are kept.
func (r *Runtime) Deliver(ctx context.Context, pid, ticket, translation string) error {
	_, err := r.store.Pool().Exec(ctx, `WITH old AS (DELETE FROM tine_run.awaited WHERE pid IN (
			SELECT pid FROM tine_run.awaited WHERE given < now() - interval '2 minutes' AND pid <> $1::text::int FOR UPDATE SKIP LOCKED))
		INSERT INTO tine_run.awaited VALUES ($1::text::int, $2::text::uuid, $3)
		ON CONFLICT (pid) DO UPDATE SET ticket = excluded.ticket, translation = excluded.translation, given = excluded.given`, pid, ticket, translation)
	return err
}

// DeliverFrozen is Deliver for a backend whose snapshot would never show the row. It freezes a copy of every answer
// that may still be awaited. A dump of a managed main can hold that table, and the backend then stops waiting by itself.
func (r *Runtime) DeliverFrozen(ctx context.Context, pid, ticket, translation string) error {
	if err := r.Deliver(ctx, pid, ticket, translation); err != nil {
		return err
	}
	err := pgx.BeginFunc(ctx, r.store.Pool(), func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "SET LOCAL lock_timeout = '5s'; TRUNCATE tine_run.awaited_frozen"); err != nil {
			return err
		}
		var rows bytes.Buffer
		conn := tx.Conn().PgConn()
		if _, err := conn.CopyTo(ctx, &rows, "COPY (SELECT * FROM tine_run.awaited WHERE given > now() - interval '20 seconds') TO STDOUT"); err != nil {
			return err
		}
		_, err := conn.CopyFrom(ctx, &rows, "COPY tine_run.awaited_frozen FROM STDIN (FREEZE)")
		return err
	})
	if sqlstate.Of(err) == sqlstate.LockNotAvailable {
		return nil
	}
	return err
}
