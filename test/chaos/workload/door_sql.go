package workload

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	h "github.com/tinedb/tine/test/chaos/history"
)

const (
	createTable = `CREATE TABLE IF NOT EXISTS chaos (area text, key int, value text NOT NULL, drawn int8, PRIMARY KEY (area, key));
		CREATE TABLE IF NOT EXISTS chaos_joined (area text PRIMARY KEY, v0 text, v1 text, v2 text);
		CREATE SEQUENCE IF NOT EXISTS chaos_numbers;
		CREATE TABLE IF NOT EXISTS chaos_kinds (id int PRIMARY KEY);
		INSERT INTO chaos_kinds VALUES (1) ON CONFLICT DO NOTHING;
		CREATE TABLE IF NOT EXISTS chaos_ruled (area text, key int, value text NOT NULL, drawn int8 UNIQUE DEFAULT nextval('chaos_numbers'),
			kind int DEFAULT 1 REFERENCES chaos_kinds, PRIMARY KEY (area, key))`
	upsertRow     = `INSERT INTO chaos VALUES ($1, $2, $3) ON CONFLICT (area, key) DO UPDATE SET value = excluded.value`
	upsertDrawing = `INSERT INTO chaos VALUES ($1, $2, $3, nextval('chaos_numbers'))
		ON CONFLICT (area, key) DO UPDATE SET value = excluded.value, drawn = excluded.drawn RETURNING drawn`
	selectRows = `SELECT key, value FROM chaos WHERE area = $1`
	joinRows   = `SELECT a.key, b.value FROM chaos a JOIN chaos b USING (area, key) WHERE a.area = $1`
)

// statementsFault are the classes of SQLSTATE that blame the statement, or a bug.
var statementsFault = []string{"0A", "21", "22", "23", "26", "42", "P0", "XX"}

var errRolledBack = errors.New("rolled back on purpose")

// viaSQL uses the SQL door or, for some sessions of main, PostgreSQL itself.
func (s *session) viaSQL(ctx context.Context, op *h.Op) error {
	op.Door = "sql"
	url := s.branch.Via(s.turn).DatabaseURL()
	if s.direct {
		op.Door, url = "postgres", s.DatabaseURL
	}
	var err error
	if s.conn == nil {
		s.conn, err = pgx.Connect(ctx, url)
	}
	switch c, _ := first(op); {
	case err != nil:
		op.Outcome = h.Failed
	case c.Store() == h.Schema:
		err = s.define(ctx, op)
	case s.joined:
		err = s.joinedRow(ctx, op)
	case s.hasty && op.Kind != h.Read:
		err = s.interrupt(ctx, op)
	default:
		err = s.statement(ctx, op)
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		op.Gone = strings.Contains(refusal.Message, "discarded") || refusal.Code == "28P01"
		if refusal.Severity == "ERROR" && !strings.HasPrefix(refusal.Code, "08") {
			op.Outcome = h.Failed
		}
		// Changes of the schema race each other to such errors in PostgreSQL too.
		c, _ := first(op)
		op.Wrong = !op.Gone && c.Store() == h.Rows && slices.Contains(statementsFault, refusal.Code[:2])
	} else if err != nil && s.conn != nil {
		op.Wrong = !errors.Is(err, errRolledBack) && ctx.Err() == nil && !s.conn.IsClosed() && !s.hasty
	}
	if err != nil {
		s.hangUp()
	}
	return err
}

func (s *session) statement(ctx context.Context, op *h.Op) (err error) {
	c, v := first(op)
	value := string(contents(s.area, c, v))
	switch {
	case op.Kind == h.Read:
		err = s.readRows(ctx, op)
	case op.Kind == h.Swap && op.Expect == h.Absent:
		err = s.insert(ctx, op, c, value)
	case op.Kind == h.Swap:
		var tag pgconn.CommandTag
		tag, err = s.conn.Exec(ctx, s.onTable(`UPDATE chaos SET value = $3 WHERE area = $1 AND key = $2 AND value = $4`),
			s.area, c.Key(), value, string(contents(s.area, c, op.Expect)))
		if err == nil && tag.RowsAffected() == 0 {
			op.Outcome = h.Refused
		}
	case v == h.Absent:
		_, err = s.conn.Exec(ctx, s.onTable(`DELETE FROM chaos WHERE area = $1 AND key = $2`), s.area, c.Key())
	case len(op.Values) == 1 && s.updates:
		var tag pgconn.CommandTag
		tag, err = s.conn.Exec(ctx, s.onTable(`UPDATE chaos SET value = $3 WHERE area = $1 AND key = $2`), s.area, c.Key(), value)
		if err == nil && tag.RowsAffected() == 0 {
			_, err = s.conn.Exec(ctx, s.onTable(upsertRow), s.area, c.Key(), value)
		}
	case len(op.Values) == 1 && s.rand.IntN(4) == 0:
		err = s.conn.QueryRow(ctx, s.onTable(upsertDrawing), s.area, c.Key(), value).Scan(&op.Drawn)
	case len(op.Values) == 1 && s.rand.IntN(3) > 0:
		_, err = s.conn.Exec(ctx, s.onTable(upsertRow), s.area, c.Key(), value)
	default:
		err = pgx.BeginFunc(ctx, s.conn, func(tx pgx.Tx) error { return s.transact(ctx, tx, op) })
	}
	return err
}

// onTable points a statement at the episode's table.
func (e *episode) onTable(statement string) string {
	if e.ruled {
		return strings.ReplaceAll(statement, " chaos ", " chaos_ruled ")
	}
	return statement
}

// insert is a swap that expects no row. Only a ruled episode makes one.
func (s *session) insert(ctx context.Context, op *h.Op, c h.Cell, value string) error {
	err := s.conn.QueryRow(ctx, `INSERT INTO chaos_ruled (area, key, value) VALUES ($1, $2, $3) RETURNING drawn`, s.area, c.Key(), value).Scan(&op.Drawn)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == "23505" && refusal.ConstraintName == "chaos_ruled_pkey" {
		op.Outcome = h.Refused
		return nil
	}
	return err
}

// readRows reads one row or all three, in one of several ways.
func (s *session) readRows(ctx context.Context, op *h.Op) error {
	read := func(query string, args ...any) error {
		mode := []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheStatement, pgx.QueryExecModeSimpleProtocol}[s.rand.IntN(3)]
		if s.textual {
			mode = pgx.QueryExecModeSimpleProtocol
		}
		rows, _ := s.conn.Query(ctx, s.onTable(query), append([]any{mode, s.area}, args...)...)
		var key int
		var value string
		_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
			if c := h.Rows.Cell(key); op.Values[c] == h.Absent {
				saw(op, s.area, c, []byte(value))
			} else {
				op.Values[c], op.Note = h.Garbled, "two rows with one key"
			}
			return nil
		})
		return err
	}
	switch c, _ := first(op); {
	case len(op.Values) == 1:
		return read(selectRows+` AND key = $2`, c.Key())
	case s.rand.IntN(8) > 0:
		return read([]string{selectRows, selectRows, selectRows + ` ORDER BY key DESC LIMIT 4`, joinRows}[s.rand.IntN(4)])
	}
	return pgx.BeginTxFunc(ctx, s.conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) (err error) {
		for key := 0; key < h.Keys && err == nil; key++ {
			err = read(selectRows+` AND key = $2`, key)
		}
		return err
	})
}

func (s *session) transact(ctx context.Context, tx pgx.Tx, op *h.Op) error {
	op.Outcome = h.Failed // until COMMIT is sent
	for key := range h.Keys {
		if v, ok := op.Values[h.Rows.Cell(key)]; ok {
			if _, err := tx.Exec(ctx, s.onTable(upsertRow), s.area, key, string(contents(s.area, h.Rows.Cell(key), v))); err != nil {
				return err
			}
		}
	}
	s.think()
	if s.rand.IntN(10) == 0 {
		return errRolledBack
	}
	op.Outcome = ""
	return nil
}

func (s *session) hangUp() {
	if s.conn != nil {
		_ = s.conn.PgConn().Conn().Close()
		_ = s.conn.Close(context.Background())
		s.conn = nil
	}
}
