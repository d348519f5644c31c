package realdb

// A crash or a failover empties unlogged tables, also in a sealed database, which stands for an instant. So one that has such rows is
// marked with the server's life, which each of those ends, and no fork copies it in a later one.

import (
	"context"
	"slices"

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

// markUnlogged takes a database that conn is about to seal. A crash would have ended that connection.
func (s *Server) markUnlogged(ctx context.Context, conn *pgx.Conn, database string) error {
	life, err := ask.One[string](ctx, conn, lifeSQL)
	if err != nil {
		return err
	}
	return s.inside(ctx, database, render("mark unlogged", map[string]string{"Name": database, "Life": schema.Literal(life)}))
}

func lostUnlogged(ctx context.Context, q ask.Querier, databases ...string) ([]string, error) {
	return ask.All[string](ctx, q, `SELECT datname::text FROM pg_database, shobj_description(oid, 'pg_database') mark
		WHERE datname = ANY ($1) AND mark ^@ `+unloggedMark+` AND mark <> (`+lifeSQL+`)`, databases)
}

// Emptied returns those of some sealed databases that have lost their unlogged rows.
func (s *Server) Emptied(ctx context.Context, ids []branch.RealID) ([]branch.RealID, error) {
	at, err := s.locate(ctx)
	if err != nil {
		return nil, err
	}
	lost, err := lostUnlogged(ctx, s.store.Pool(), at.names(ids)...)
	if err == nil && len(lost) > 0 { // one may have been marked by a fork that went no further
		var open []string
		open, err = at.unsealed(ctx, s.store.Pool(), ids)
		lost = slices.DeleteFunc(lost, func(name string) bool { return slices.Contains(open, name) })
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id branch.RealID) bool { return !slices.Contains(lost, at.name(id)) }), explain("looking at real databases", err)
}
