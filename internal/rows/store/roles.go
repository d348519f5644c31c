package rowstore

import (
	"context"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// CopyRoles lets grants and policies on a row host name some of main's roles. Other names are passed over. The copies cannot log in, and have no members.
func (s *Store) CopyRoles(ctx context.Context, main *Store, names []string) error {
	if main == s || main == nil || len(names) == 0 {
		return nil
	}
	names, err := ask.All[string](ctx, s.admin, `SELECT name FROM unnest($1::text[]) name WHERE name NOT IN (SELECT rolname FROM pg_roles)`, names)
	if err == nil && len(names) > 0 {
		names, err = ask.All[string](ctx, main.admin, `SELECT rolname::text FROM pg_roles WHERE rolname = ANY ($1) AND rolname !~ '^(pg|tine)_'`, names)
	}
	for _, name := range names {
		if err == nil {
			_, err = s.admin.Exec(ctx, "SELECT set_config('tine.role', "+schema.Literal(name)+", true);\n"+script("copy_role"))
		}
	}
	return err
}
