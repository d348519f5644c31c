package sqldoor

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A trial of the other design for a branch's databases: each is a real one, owned by a role of the branch's, and the door
// passes its bytes through. It is only enough to measure. Forks do not inherit these, and nothing reclaims them.

var realDatabases = os.Getenv("REAL_DATABASES") != ""

func realRole(owner branch.ID) string { return fmt.Sprint("tine_real_", owner) }

func realName(owner branch.ID, name string) string {
	return fmt.Sprintf("%s_%.8x", realRole(owner), sha256.Sum256([]byte(name)))
}

func (d *Door) realPassword(owner branch.ID) string {
	return fmt.Sprintf("%x", mac([]byte(d.config.Rows.Secret()), realRole(owner)))
}

func (d *Door) createReal(ctx context.Context, owner branch.ID, create *pg.CreatedbStmt) error {
	template, admin := "template0", d.config.Rows.Pool()
	for _, node := range create.Options {
		if option := node.GetDefElem(); option.Defname == "template" && option.Arg.GetString_().GetSval() != template {
			template = realName(owner, option.Arg.GetString_().GetSval())
		}
	}
	role, name := realRole(owner), realName(owner, create.Dbname)
	for _, statement := range []string{
		fmt.Sprintf("DO $$ BEGIN CREATE ROLE %s LOGIN PASSWORD %s; EXCEPTION WHEN duplicate_object THEN END $$", role, schema.Literal(d.realPassword(owner))),
		fmt.Sprintf("CREATE DATABASE %s OWNER %s TEMPLATE %s", name, role, template),
		fmt.Sprintf("REVOKE ALL ON DATABASE %s FROM PUBLIC", name),
	} {
		if _, err := admin.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (d *Door) dropReal(ctx context.Context, owner branch.ID, drop *pg.DropdbStmt) error {
	_, err := d.config.Rows.Pool().Exec(ctx, fmt.Sprintf("DROP DATABASE IF EXISTS %s (FORCE)", realName(owner, drop.Dbname)))
	return err
}

// openReal returns nil if the branch has no such database.
func (l *login) openReal(ctx context.Context, owner branch.ID, name string) *pgconn.HijackedConn {
	config := l.door.config.Rows.Config().Config.Copy()
	config.Database, config.User, config.Password = realName(owner, name), realRole(owner), l.door.realPassword(owner)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil
	}
	real, _ := conn.Hijack()
	return real
}

// splice serves the client until either side leaves.
func (l *login) splice() error {
	defer l.real.Conn.Close()
	for name, value := range l.real.ParameterStatuses {
		l.client.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	l.client.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	if err := l.client.Flush(); err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(l.socket, l.real.Conn)
		_ = l.socket.Close()
	}()
	_, err := io.Copy(l.real.Conn, l.socket)
	return err
}
