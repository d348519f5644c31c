package realdb

// A crash or a failover empties unlogged tables, also in a copy that stands for an instant. So a copy that has such rows is
// marked with the server's life, which each of those ends, and it is copied no further in a later one.

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

const (
	unloggedMark = `'Has unlogged rows of life '`
	lifeSQL      = `SELECT concat(` + unloggedMark + `, (SELECT began FROM tine.lives))`
)

var errUnloggedLost = branch.ErrUnsupported.Withf("this branch's copy of a real database had rows in unlogged tables, and a crash of the server has emptied them; drop the database, and make it again")

// markUnlogged takes a copy that conn has made. A crash would have ended that connection.
func (s *Server) markUnlogged(ctx context.Context, conn *pgx.Conn, database string) error {
	life, err := ask.One[string](ctx, conn, lifeSQL)
	if err != nil {
		return err
	}
	return s.inside(ctx, database, render("mark unlogged", map[string]string{"Name": database, "Life": schema.Literal(life)}))
}

func checkUnlogged(ctx context.Context, conn *pgx.Conn, database string) error {
	lost, err := ask.One[bool](ctx, conn, `SELECT EXISTS (SELECT FROM pg_database, shobj_description(oid, 'pg_database') mark
		WHERE datname = $1 AND mark ^@ `+unloggedMark+` AND mark <> (`+lifeSQL+`))`, database)
	if lost {
		return errUnloggedLost
	}
	return err
}
