package land

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A merge repeats some changes by statements that need a right which the source's own did not. It lends that for as long as it takes,
// and only where the role could have had the same result by itself, or through the member that makes the schema's objects.

// withOwnRights runs a step with the owners of the tables that land whole able to empty and fill them, though they have revoked that from themselves.
func (st *staging) withOwnRights(ctx context.Context, step func() error) error {
	var tables []uint32
	for _, table := range st.found.Tables {
		if _, whole := st.whole[table.Serial()]; whole {
			tables = append(tables, table.OID)
		}
	}
	if tables == nil {
		return step()
	}
	undo, err := ask.One[string](ctx, st.conn, `SELECT tine.lend_own_rights($1)`, tables)
	if err == nil {
		err = step()
	}
	if err != nil || undo == "" || len(st.Conflicts) > 0 {
		return err
	}
	return st.exec(ctx, []string{undo})
}

// createSequence makes a column's as its table's owner. PostgreSQL asks only that whoever adds the column may create in the schema.
func (tx *transaction) createSequence(ctx context.Context, role, maker string, home uint32, statement string) error {
	closed, err := ask.All[string](ctx, tx.conn, `SELECT nspname::text FROM pg_namespace WHERE oid = $3 AND NOT has_schema_privilege($1::name, oid, 'CREATE')
		AND has_schema_privilege($2::name, oid, 'CREATE') AND pg_has_role($2::name, $1::name, 'USAGE')`, role, maker, home)
	if err != nil {
		return err
	} else if len(closed) == 0 {
		return tx.runDDL(ctx, role, statement)
	}
	lend := func(verb, preposition string) error {
		return tx.exec(ctx, []string{
			`SELECT pg_advisory_xact_lock(tine.grants_lock())`, fmt.Sprintf("%s CREATE ON SCHEMA %s %s %s", verb, schema.Quote(closed[0]), preposition, schema.Quote(role)),
		})
	}
	if err := lend("GRANT", "TO"); err != nil {
		return err
	}
	if err := tx.runDDL(ctx, role, statement); err != nil {
		return err
	}
	return lend("REVOKE", "FROM")
}
