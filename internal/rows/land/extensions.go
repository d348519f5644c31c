package land

import (
	"context"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// createExtensions gives main the source's new ones, with the rights of its tables' owner. It needs no cell,
// whose count of statements a script would pass: PostgreSQL trusts these, and none of the source's code is on main yet.
func (st *staging) createExtensions(ctx context.Context, m *ddl.Merge, merged *schema.Catalog) error {
	var statements []string
	owner := st.makers.of(0).role
	for _, e := range m.NewExtensions(merged) {
		elsewhere, err := ask.All[string](ctx, st.conn, `SELECT nspname::text FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace WHERE extname = $1 AND nspname <> $2`, e.Name, e.Schema)
		if err != nil {
			return err
		} else if len(elsewhere) > 0 {
			st.refuse("", "extension "+e.Name, "main has created it in schema "+elsewhere[0]+", and the source in "+e.Schema+"; move main's, or drop the source's")
			return nil
		}
		if alien, err := ask.One[bool](ctx, st.conn, script("memberships")+isAnothersSchema, owner, e.Schema, e.Name); err != nil {
			return err
		} else if alien {
			st.refuse("", "extension "+e.Name, "schema "+e.Schema+" is another role's, which has not let "+owner+" create in it; create the extension on main yourself")
			return nil
		}
		st.noteEvents(e.Create())
		statements = append(statements, "SET LOCAL ROLE "+schema.Quote(owner)+"; "+e.Create()+"; SET LOCAL ROLE NONE; SET LOCAL tine.installing = on") // which the event triggers turn off
	}
	return st.exec(ctx, statements)
}

// isAnothersSchema asks whether only a superuser's powers would let an extension be made. A schema of pg_database_owner's, as public is, is nobody's in particular.
const isAnothersSchema = `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $2 AND nspowner <> 'pg_database_owner'::regrole AND nspowner NOT IN (TABLE memberships)
		AND NOT EXISTS (SELECT FROM aclexplode(nspacl) WHERE privilege_type = 'CREATE' AND (grantee = 0 OR grantee IN (TABLE memberships))))
	AND NOT EXISTS (SELECT FROM pg_extension WHERE extname = $3)`
