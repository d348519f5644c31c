package views

import "context"

// Deliver gives a backend the translation for which it waits in tine_run.await. No backend waits for as long as old ones are kept.
func (r *Runtime) Deliver(ctx context.Context, pid, ticket, translation string) error {
	_, err := r.store.Pool().Exec(ctx, `WITH old AS (DELETE FROM tine_run.awaited WHERE pid IN (
			SELECT pid FROM tine_run.awaited WHERE given < now() - interval '2 minutes' AND pid <> $1::text::int FOR UPDATE SKIP LOCKED))
		INSERT INTO tine_run.awaited VALUES ($1::text::int, $2::text::uuid, $3)
		ON CONFLICT (pid) DO UPDATE SET ticket = excluded.ticket, translation = excluded.translation, given = excluded.given`, pid, ticket, translation)
	return err
}
