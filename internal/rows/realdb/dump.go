package realdb

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

var errNoDumper = misfit("this node has no pg_dump that is as new as the server")

// dumper finds a pg_dump that can read the server.
func (s *Server) dumper(ctx context.Context) (string, error) {
	major, err := ask.One[int](ctx, s.store.Pool(), `SELECT current_setting('server_version_num')::int / 10000`)
	if err != nil {
		return "", err
	}
	for _, program := range []string{fmt.Sprintf("/usr/lib/postgresql/%d/bin/pg_dump", major), fmt.Sprintf("/usr/pgsql-%d/bin/pg_dump", major), "pg_dump"} {
		said, _ := exec.CommandContext(ctx, program, "--version").Output()
		var version int
		if _, err := fmt.Sscanf(string(said), "pg_dump (PostgreSQL) %d", &version); err == nil && version >= major {
			return program, nil
		}
	}
	return "", cmp.Or[error](ctx.Err(), errNoDumper)
}

// dump writes a database's script. pg_dump is lent a connection, so that it needs no password, and none of the options for finding the primary.
// That is no superuser's: pg_dump reads sequences by name, and to plan that for a table which has since taken the name runs the branch's functions.
func (s *Server) dump(ctx context.Context, database string, tempBytes int64, script io.Writer) error {
	program, err := s.dumper(ctx)
	if err != nil {
		return err
	}
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	b := s.newBackend(at, branch.Main, database)
	defer b.dropRole(context.WithoutCancel(ctx))
	conn, err := b.logIn(ctx, map[string]string{"jit": "off"}, tempBytes)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = s.store.Pool().Exec(ctx, "SET LOCAL synchronous_commit = off; ALTER ROLE "+b.login+" NOLOGIN BYPASSRLS")
	if err := cmp.Or(err, b.wall(ctx, conn), conn.SyncConn(ctx)); err != nil {
		return err
	}
	server, err := conn.Hijack()
	if err != nil {
		return err
	}
	defer server.Conn.Close()
	private, err := os.MkdirTemp("", "tine-dump")
	if err != nil {
		return err
	}
	defer os.RemoveAll(private)
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", filepath.Join(private, ".s.PGSQL.1"))
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go lend(listener, server, stop)

	command := exec.CommandContext(ctx, program, "--host", private, "--port=1", "--username=tine", "--no-password", "--no-owner", "--no-subscriptions", "--lock-wait-timeout=300", "--dbname", database)
	var complaint bytes.Buffer
	command.Stdout, command.Stderr, command.Env = script, &complaint, []string{"PATH=" + os.Getenv("PATH")}
	if err := command.Run(); err != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("pg_dump: %w: %.500s", err, bytes.TrimSpace(complaint.Bytes())))
	}
	return nil
}

// lend joins the first client to a connection that has logged in. It stops the dump at the server's first error.
func lend(listener net.Listener, server *pgconn.HijackedConn, stop func(error)) {
	client, err := listener.Accept()
	if err != nil {
		return
	}
	defer client.Close()
	greeter := pgproto3.NewBackend(client, client)
	if _, err := greeter.ReceiveStartupMessage(); err != nil {
		return
	}
	greeter.Send(&pgproto3.AuthenticationOk{})
	for name, value := range server.ParameterStatuses {
		greeter.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	greeter.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	if greeter.Flush() == nil {
		go io.Copy(server.Conn, client) //nolint:errcheck // pg_dump reports any failure
		if err := passDown(client, server.Conn); err != nil {
			stop(err)
		}
	}
}

// passDown bounds what pg_dump must hold, which is one row and all that is not a row.
func passDown(client io.Writer, server io.Reader) error {
	from, to := bufio.NewReader(server), bufio.NewWriter(client)
	for held := int64(0); ; {
		if from.Buffered() == 0 && to.Flush() != nil {
			return nil
		}
		header, err := from.Peek(5)
		if err != nil { // pg_dump says whether it had finished
			return nil
		}
		kind, size := header[0], 1+int64(binary.BigEndian.Uint32(header[1:]))
		if kind != 'd' {
			held += size
		}
		if max(size, held) > maxScript {
			return errTooLong
		} else if kind == 'E' {
			message, said := make([]byte, size), &pgproto3.ErrorResponse{}
			if _, err := io.ReadFull(from, message); err != nil || said.Decode(message[5:]) != nil {
				return io.ErrUnexpectedEOF
			}
			return pgconn.ErrorResponseToPgError(said)
		}
		if _, err := io.CopyN(to, from, size); err != nil {
			return nil
		}
	}
}
