package sqldoor

// A branch's first database is the one that is merged, so it never goes. To drop it is to empty it, and it can be created while it is empty.
// So dropdb and createdb, and each framework's reset, end as they do on a private copy, whether or not they ask first if it exists.

import (
	"context"
	"errors"
	"net"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
)

const (
	schemasSQL = `SELECT pg_catalog.quote_ident(nspname) FROM pg_catalog.pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'`
	// An extension of main's stays, as in any new database of the branch's.
	contentsSQL = `SELECT FROM (SELECT oid, relnamespace FROM pg_catalog.pg_class UNION ALL SELECT oid, pronamespace FROM pg_catalog.pg_proc
			UNION ALL SELECT oid, typnamespace FROM pg_catalog.pg_type WHERE typtype IN ('d', 'e')) o (oid, namespace)
		WHERE namespace IN (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema')
			AND oid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE deptype = 'e') LIMIT 1`
)

func (d *Door) emptyFirst(ctx context.Context, owner *branch.View) error {
	return d.asClient(ctx, owner, func(conn *pgconn.PgConn) error {
		listed := conn.ExecParams(ctx, schemasSQL, nil, nil, nil, nil).Read()
		if listed.Err != nil {
			return listed.Err
		}
		schemas := []string{"public"}
		for _, row := range listed.Rows {
			schemas = append(schemas, string(row[0]))
		}
		return conn.Exec(ctx, "DROP SCHEMA IF EXISTS "+strings.Join(schemas, ", ")+" CASCADE; CREATE SCHEMA public").Close()
	})
}

// remakeFirst returns branch.ErrExists unless the first database is empty.
func (d *Door) remakeFirst(ctx context.Context, owner *branch.View) error {
	return d.asClient(ctx, owner, func(conn *pgconn.PgConn) error {
		found := conn.ExecParams(ctx, contentsSQL, nil, nil, nil, nil).Read()
		if found.Err == nil && len(found.Rows) > 0 {
			return branch.ErrExists
		}
		return found.Err
	})
}

// asClient gives fn a session in a branch's first database, with no more rights than any.
func (d *Door) asClient(ctx context.Context, owner *branch.View, fn func(*pgconn.PgConn) error) error {
	access, err := d.config.Directory.Open(ctx, owner.Handle().User())
	if err != nil {
		return err
	} else if access.View.Branch != owner.Branch && !access.View.Relocated { // the statement was meant for what a reset has undone
		return branch.ErrDiscarded
	}
	database, home, err := d.enter(ctx, &access, d.config.Rows.Database())
	if err != nil {
		return err
	}
	near, far := net.Pipe()
	defer near.Close()
	g, err := d.admit(&login{client: wire.NewConn(far)}, access, database, home)
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		reason := mishap.Contain(func() error {
			if err := g.Start(ctx, map[string]string{"user": access.View.Handle().User()}, nil); err != nil {
				return err
			}
			return g.Serve()
		})
		_ = mishap.Run(g.Close)
		d.dismiss(g)
		_ = far.Close()
		ended <- reason
	}()
	conn, err := greet(near)
	if err == nil {
		err = fn(conn)
	}
	g.Interrupt(session.ErrClientGone)
	_ = near.Close()
	if reason := <-ended; err != nil && !errors.Is(reason, session.ErrClientGone) {
		return reason
	}
	return err
}

// greet reads what a session says first, up to its ReadyForQuery.
func greet(socket net.Conn) (*pgconn.PgConn, error) {
	for greeting := wire.NewConn(socket); ; {
		kind, err := greeting.Skip()
		if err != nil {
			return nil, err
		} else if kind == 'Z' {
			break
		}
	}
	config, err := pgconn.ParseConfig("sslmode=disable")
	if err != nil {
		return nil, err
	}
	return pgconn.Construct(&pgconn.HijackedConn{Conn: socket, Config: config, TxStatus: 'I', ParameterStatuses: map[string]string{}})
}
