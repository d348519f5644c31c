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

// IsUsersNamed reports whether the server has anything of a kind and name in tine.named, and whether main has noted it and all such are the user's own.
func (r *Runtime) IsUsersNamed(ctx context.Context, kind, name string) (users, found bool, err error) {
	err = r.store.Pool().QueryRow(ctx, `SELECT count(*) > 0 AND bool_and(users AND NOT tine.in_extension(catalog, object)) AND EXISTS (
			SELECT FROM tine.objects o WHERE (to_xid, o.kind) = ('9223372036854775807', 'shared') AND description ->> 'named' = $1 || ' ' || $2), count(*) > 0
		FROM tine.named WHERE kind = $1::text AND name = $2::text::name`, kind, name).Scan(&users, &found)
	return users, found, err
}
