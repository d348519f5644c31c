package sqldoor

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestWhatABranchKeepsInTheNodeIsBounded(t *testing.T) {
	door := startDoor(t, Config{KeptBytes: 4 << 20})
	text := func(i int) string { return fmt.Sprintf("SELECT %d, '%s'", i, strings.Repeat("x", 100<<10)) }
	for name, keep := range map[string]func(conn *pgx.Conn, i int) error{
		"statements": func(conn *pgx.Conn, i int) error {
			_, err := conn.PgConn().Prepare(t.Context(), fmt.Sprint("s", i), text(i), nil)
			return err
		},
		"PREPARE": func(conn *pgx.Conn, i int) error {
			_, err := conn.Exec(t.Context(), fmt.Sprintf("PREPARE s%d AS %s", i, text(i)))
			return err
		},
		"portals": func(conn *pgx.Conn, i int) error {
			if i == 0 {
				exec(t, conn, "BEGIN")
			}
			frontend := conn.PgConn().Frontend()
			frontend.Send(&pgproto3.Parse{Query: "SELECT $1::text"})
			frontend.Send(&pgproto3.Bind{DestinationPortal: fmt.Sprint("p", i), Parameters: [][]byte{[]byte(text(i))}})
			frontend.Send(&pgproto3.Sync{})
			for err := frontend.Flush(); ; {
				switch message := must(frontend.Receive()).(type) {
				case *pgproto3.ErrorResponse:
					err = pgconn.ErrorResponseToPgError(message)
				case *pgproto3.ReadyForQuery:
					return err
				}
			}
		},
	} {
		conn, sibling := door.connect(t, fork(t)), door.connect(t, fork(t))
		fill := func() (count int) {
			var err error
			for ; err == nil && count < 50; count++ {
				err = keep(conn, count)
			}
			requireCode(t, sqlstate.ConfigurationLimit, err)
			return count
		}
		count := fill()
		require.Greater(t, count, 5, name)
		require.Equal(t, "one", value[string](t, sibling, "SELECT note FROM t WHERE id = $1", 1))
		exec(t, sibling, "DEALLOCATE ALL")
		exec(t, conn, "ROLLBACK; DEALLOCATE ALL")
		require.Equal(t, count, fill(), name)
		exec(t, conn, "ROLLBACK; DEALLOCATE ALL")
	}
}

func TestAHugeErrorIsCutShort(t *testing.T) {
	conn := startDoor(t, Config{}).connect(t, fork(t))
	_, err := conn.Exec(t.Context(), "DO $$ BEGIN RAISE '%', repeat('é', 3000000) USING DETAIL = repeat('€', 3000000), HINT = 'whole'; END $$")
	var said *pgconn.PgError
	require.ErrorAs(t, err, &said)
	for _, field := range []string{said.Message, said.Detail} {
		require.InDelta(t, 2<<20, len(field), 10)
		require.True(t, utf8.ValidString(field))
	}
	require.Equal(t, "whole", said.Hint)
	require.Equal(t, 3, value[int](t, conn, "SELECT count(*) FROM t"))
}

func TestNoticesDoNotPileUpInTheNode(t *testing.T) {
	config := must(pgconn.ParseConfig(startDoor(t, Config{}).url(fork(t))))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { cancel() }
	conn := must(pgconn.ConnectConfig(ctx, config))
	defer conn.Close(ctx)
	_ = conn.Exec(ctx, "DO $$ BEGIN FOR i IN 1..8 LOOP RAISE NOTICE '%', repeat('x', 1000000); END LOOP; PERFORM pg_sleep(90); END $$").Close()
	require.ErrorIs(t, ctx.Err(), context.Canceled, "no notice came while the statement ran")
}
