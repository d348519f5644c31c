package views

import "context"

// KindOfType returns pg_type.typtype for what the server now has of a name, or for its elements. It is "" if there is no such type,
// and "b" for any of PostgreSQL's or an extension's.
func (r *Runtime) KindOfType(ctx context.Context, schemas []string, name string) (kind string, err error) {
	err = r.store.Pool().QueryRow(ctx, `SELECT coalesce((
		SELECT CASE WHEN own.oid < 16384 OR tine.in_extension('pg_type', own.oid) OR tine.in_extension('pg_class', own.typrelid) THEN 'b' ELSE own.typtype::text END
		FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace JOIN pg_type own ON own.oid = coalesce(nullif(t.typelem, 0), t.oid)
		WHERE t.typname = $2 AND nspname = ANY ($1::name[]) ORDER BY array_position($1::name[], nspname) LIMIT 1), '')`, schemas, name).Scan(&kind)
	return kind, err
}
