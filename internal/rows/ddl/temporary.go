package ddl

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/schema"
)

// unrealize is the reverse of Realize.
func unrealize(c *schema.Catalog, text string) string {
	return replaceNames(text, func(match string) string {
		name, _ := schema.SplitName(match)
		if i := slices.IndexFunc(c.Types, func(t *schema.Type) bool { return t.Real != nil && *t.Real == name }); i >= 0 {
			return c.Types[i].SQL()
		}
		return match
	})
}

// makeTemporary gives the scratch database's session its stand-ins for the user's temporary relations.
func makeTemporary(ctx context.Context, conn *pgx.Conn, script string) error {
	if script == "" {
		return nil
	}
	_, err := conn.Exec(ctx, script)
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok {
		refusal := refuse("making an object from this temporary table is not supported")
		refusal.Detail = cause.Message
		return refusal
	}
	return err
}
