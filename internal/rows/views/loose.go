package views

// The door's part in runtime_loose.sql.

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Overrule takes from the open transactions of some nodes whatever loose locks they have on a branch's tables.
func Overrule(ctx context.Context, store *rowstore.Store, id branch.ID, tables []int64, nodes []string) error {
	_, err := store.Pool().Exec(ctx, `
		WITH old AS (DELETE FROM tine_run.overruled WHERE ctid = ANY (ARRAY(
			SELECT ctid FROM tine_run.overruled WHERE at < now() - interval '7 days' AND branch <> $1 FOR UPDATE SKIP LOCKED)))
		INSERT INTO tine_run.overruled SELECT DISTINCT $1::int8, tbl, node FROM unnest($2::int8[]) tbl, unnest($3::text[]) node ORDER BY 2, 3
		ON CONFLICT (branch, tbl, node) DO UPDATE SET at = excluded.at`, int64(id), tables, nodes)
	return err
}

// AnswerLocker gives tine_run.ask_doors its result, and returns once the backend has that or has stopped waiting.
func AnswerLocker(ctx context.Context, store *rowstore.Store, ticket int64, held bool) error {
	answer := ticket + 1
	if held {
		answer = ticket + 2
	}
	_, err := store.Pool().Exec(ctx, "SELECT pg_advisory_xact_lock($1) FROM pg_advisory_xact_lock($2)", ticket, answer)
	return err
}
