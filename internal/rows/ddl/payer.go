package ddl

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A Payer is a branch whose limit on bytes also covers what Tine makes for its schema. That is committed
// apart from the branch's transaction, and stays if that rolls back. So the charge is committed with it.
// The zero Payer is charged nothing.
type Payer struct {
	Branch  branch.ID
	Allowed int64
}

// Pay charges for the objects of a Making transaction, but for those in the schema free, if that is not empty.
// It never refuses, since a full branch can still be read.
func (p Payer) Pay(ctx context.Context, making Database, free string) error {
	if p == (Payer{}) {
		return nil
	}
	_, err := making.Exec(ctx, `SELECT tine_run.bill($1, tine_run.made_bytes(to_regnamespace(nullif($2, ''))))`, p.Branch, free)
	return err
}

// buy is Pay for a transaction that has registered generations for a statement. It fails if the branch cannot afford that.
func (p Payer) buy(ctx context.Context, making Database, statement string) error {
	if p == (Payer{}) {
		return nil
	}
	_, err := making.Exec(ctx, `SELECT tine_run.has_room($1, $2) FROM tine_run.bill($1, tine_run.made_bytes(NULL) + greatest($3::int8,
		(SELECT sum(pg_column_size(changes)) FROM tine.generations WHERE branch = $1 AND xmin = pg_current_xact_id()::xid)))`, p.Branch, p.Allowed, len(statement))
	if full, ok := errors.AsType[*pgconn.PgError](err); ok && full.Code == CodeFull {
		return sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "%s", full.Message), full.Hint)
	}
	return err
}

// register records and pays for a change that has only one generation.
func (r Request) register(ctx context.Context, making Database, next *schema.Catalog) error {
	if err := Register(ctx, making, r.Branch, r.Catalog, next); err != nil {
		return err
	}
	return r.Payer.buy(ctx, making, r.SQL)
}

// CodeFull is the SQLSTATE of tine_run.within_limit.
const CodeFull = "TN053"
