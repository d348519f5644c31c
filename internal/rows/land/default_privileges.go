package land

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

func (tx *transaction) readDefaults(ctx context.Context, home *holder) ([]branch.DefaultPrivilege, error) {
	result, _ := tx.conn.Query(ctx, script("default_privileges"), home.oid)
	return pgx.CollectRows(result, pgx.RowToStructByPos[branch.DefaultPrivilege])
}

// setDefaults grants or revokes some in a schema.
func (tx *transaction) setDefaults(ctx context.Context, home *holder, defaults []branch.DefaultPrivilege, grant bool) error {
	if len(defaults) == 0 {
		return nil
	}
	name, err := tx.spellHolder(ctx, home)
	if err != nil {
		return err
	}
	var statements []string
	for _, d := range defaults {
		before, after := ddl.RightsChange{Grants: grant, Option: grant && d.Option, Privileges: []ddl.Privilege{{Name: d.Privilege}}, Roles: []string{d.Grantee}}.Around()
		statements = append(statements, "ALTER DEFAULT PRIVILEGES FOR ROLE "+schema.Quote(d.Maker)+" IN SCHEMA "+name+" "+before+" "+d.Kind+" "+after)
	}
	return tx.exec(ctx, statements)
}

// dropDefaults takes away all of a schema's, as dropping it would.
func (tx *transaction) dropDefaults(ctx context.Context, home *holder) error {
	defaults, err := tx.readDefaults(ctx, home)
	if err != nil {
		return err
	}
	return tx.setDefaults(ctx, home, defaults, false)
}

// vetDefaults refuses default privileges that would reach further than the owner's own objects, and those of its roles.
func (st *staging) vetDefaults(ctx context.Context, owner string, g schema.Grant) error {
	maker := cmp.Or(g.Maker, owner)
	member, err := ask.One[bool](ctx, st.conn, script("memberships")+`SELECT $2::name IN (SELECT pg_get_userbyid(role) FROM memberships)`, owner, maker)
	if err != nil {
		return err
	}
	own, err := ask.One[bool](ctx, st.conn, makesOwnObjects, maker)
	switch {
	case err != nil:
	case own && g.Part.Schema == "":
		st.refuse("", "default privileges", "those of role "+maker+" for all schemas would reach Tine's own objects; use IN SCHEMA, or make this change on main yourself")
	case !member:
		st.refuse("", "default privileges", "the tables' owner "+owner+" has not been made a member of role "+maker+"; make this change on main yourself")
	}
	return err
}

// makesOwnObjects asks whether Tine makes its tables, schemas and functions as a role.
const makesOwnObjects = `SELECT $1::name IN (session_user, pg_get_userbyid(nspowner)) OR starts_with($1::name, 'tine_branch') FROM pg_namespace WHERE nspname = 'tine'`
