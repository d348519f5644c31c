package postgres

import (
	"context"
	_ "embed" // for the script
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Owner is the login that a database service gives its customer. Config.Password opens it too.
const Owner = "admin"

//go:embed managed.sql
var managedSQL string

// AddOwner gives the database to Owner, unless that role exists. If managed is set, the role has the rights
// that a service would give it and no more. Otherwise it is a superuser, as a row host's login of the same name must be.
func AddOwner(ctx context.Context, superuser *pgx.Conn, managed bool) error {
	var exists bool
	if err := superuser.QueryRow(ctx, `SELECT to_regrole($1) IS NOT NULL`, Owner).Scan(&exists); err != nil || exists {
		return err
	}
	rights := "ALTER ROLE " + Owner + " SUPERUSER"
	if managed {
		rights = managedSQL
	}
	config := superuser.Config()
	_, err := superuser.Exec(ctx, fmt.Sprintf("CREATE ROLE %[1]s LOGIN PASSWORD '%[2]s'; ALTER DATABASE %[3]s OWNER TO %[1]s; %[4]s",
		Owner, strings.ReplaceAll(config.Password, "'", "''"), pgx.Identifier{config.Database}.Sanitize(), rights))
	return err
}
