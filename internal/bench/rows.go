package bench

import (
	"context"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/bench/model"
)

const rangeRows = 20 // as in statements.orders

func (s *session) query(ctx context.Context, sql string, args ...any) (result []model.Row, _ error) {
	conn, err := s.conn(ctx)
	if err != nil {
		return nil, err
	}
	options := []any{pgx.QueryResultFormats{pgx.TextFormatCode}}
	if s.Fair {
		options, args = nil, typed(args)
	}
	if s.unprepared {
		options = append(options, pgx.QueryExecModeSimpleProtocol)
	}
	rows, _ := conn.Query(ctx, sql, append(options, args...)...)
	if s.Fair {
		return pgx.CollectRows(rows, func(row pgx.CollectableRow) (model.Row, error) {
			values, err := row.Values()
			return printed(values), err
		})
	}
	for rows.Next() {
		row := make(model.Row, len(rows.RawValues()))
		for i, value := range rows.RawValues() {
			row[i] = string(value)
		}
		result = append(result, row)
	}
	return result, rows.Err()
}

func (s *session) expect(ctx context.Context, name string, want []model.Row, sql string, args ...any) error {
	return s.do(ctx, name, func(ctx context.Context, _ bool) error {
		got, err := s.query(ctx, sql, args...)
		if err == nil && !slices.EqualFunc(got, want, slices.Equal) {
			return mismatchf("%s with %v\n  gave %q\n  want %q", sql, args, got, want)
		}
		return err
	})
}

func (s *session) readRow(ctx context.Context, kind model.Kind, key model.Key) error {
	record := s.state.Get(kind, key)
	row := s.data.Row(record)
	switch {
	case kind == model.Customer:
		return s.expect(ctx, "row by key", []model.Row{row}, s.sql.customer, row[0])
	case kind == model.Order:
		return s.expect(ctx, "row by key", []model.Row{row}, s.sql.order, row[0])
	case record.Exists():
		return s.expect(ctx, "row by key", []model.Row{row}, s.sql.item, row[0], row[1])
	default:
		return s.expect(ctx, "row by key", nil, s.sql.item, row[0], row[1])
	}
}

// readPlaced reads an order that the branch added, if there is one yet.
func (s *session) readPlaced(ctx context.Context, _ model.Kind, key model.Key) error {
	placed := s.state.Placed()
	if len(placed) == 0 {
		return s.readRow(ctx, model.Order, key)
	}
	order := placed[s.random.IntN(len(placed))]
	return s.expect(ctx, "row by key", []model.Row{order}, s.sql.order, order[0])
}

func (s *session) readByEmail(ctx context.Context, kind model.Kind, key model.Key) error {
	row := s.data.Row(s.state.Get(kind, key))
	return s.expect(ctx, "rows by index", []model.Row{row}, s.sql.byEmail, row[2])
}

func (s *session) readOrdersOf(ctx context.Context, _ model.Kind, customer model.Key) error {
	return s.expect(ctx, "rows by index", s.state.OrdersOf(customer), s.sql.ordersOf, model.ID(customer))
}

func (s *session) readInvoice(ctx context.Context, _ model.Kind, order model.Key) error {
	return s.expect(ctx, "row join", s.state.Invoice(order), s.sql.invoice, model.ID(order))
}

func (s *session) readRange(ctx context.Context, _ model.Kind, from model.Key) error {
	return s.expect(ctx, "row range", s.state.Orders(from, rangeRows), s.sql.orders, model.ID(from))
}

func (s *session) scan(ctx context.Context, _ model.Kind, _ model.Key) error {
	return s.expect(ctx, "row scan", []model.Row{s.state.Totals()}, s.sql.totals)
}

// change is one statement that must touch that many rows.
type change struct {
	name string
	rows int64
	sql  string
	args []any
}

// changeTo returns the statement that writes a record. If again, it may have run before.
func (s *session) changeTo(record model.Record, again bool) change {
	row, existed := s.data.Row(record), s.state.Get(record.Kind, record.Key).Exists()
	switch {
	case record.Kind == model.Customer:
		return change{"row update", 1, s.sql.setCustomer, []any{row[0], row[2], row[3]}}
	case record.Kind == model.Order:
		return change{"row update", 1, s.sql.setOrder, []any{row[0], row[3], row[4], row[5]}}
	case !record.Exists() && existed:
		return change{"row delete", 1, s.sql.dropItem, []any{row[0], row[1]}}
	case !record.Exists():
		return change{"row delete", 0, s.sql.dropItem, []any{row[0], row[1]}}
	case existed:
		return change{"row update", 1, s.sql.setItem, []any{row[0], row[1], row[3]}}
	case again:
		return change{"row insert", 1, s.sql.putItem, []any{row[0], row[1], row[2], row[3]}}
	default:
		return change{"row insert", 1, s.sql.addItem, []any{row[0], row[1], row[2], row[3]}}
	}
}

func (s *session) trackTo(track int, step uint32) change {
	return change{"row update", 1, s.sql.setTrack, []any{track, int64(step)}}
}

// commit sends changes together. They are a transaction of their own, unless the session has one open.
func (s *session) commit(ctx context.Context, again bool, changes ...change) error {
	conn, err := s.conn(ctx)
	if err != nil {
		return err
	}
	var batch pgx.Batch
	for _, c := range changes {
		if s.Fair {
			c.args = typed(c.args)
		}
		batch.Queue(c.sql, c.args...)
	}
	results := conn.SendBatch(ctx, &batch)
	defer results.Close()
	for _, c := range changes {
		tag, err := results.Exec()
		if err != nil {
			return err
		}
		if tag.RowsAffected() != c.rows && (!again || !tag.Delete()) {
			return mismatchf("%s with %v touched %d rows, not %d", c.sql, c.args, tag.RowsAffected(), c.rows)
		}
	}
	return results.Close()
}

func (s *session) writeRow(ctx context.Context, record model.Record) error {
	return s.change(ctx, func(again bool) change { return s.changeTo(record, again) })
}

// change makes one write, whose statement depends on whether it may have run before.
func (s *session) change(ctx context.Context, statement func(again bool) change) error {
	s.begin()
	err := s.do(ctx, statement(false).name, func(ctx context.Context, again bool) error { return s.commit(ctx, again, statement(again)) })
	s.wrote(statement(true))
	return err
}

// place adds an order with a generated key.
func (s *session) place(ctx context.Context, customer string) error {
	order := s.data.Row(model.Record{Kind: model.Order, Key: model.Key(s.random.Uint32()), Rev: s.freshRev()})
	order[1] = customer
	s.begin()
	return s.do(ctx, "row insert", func(ctx context.Context, again bool) error {
		if again && !s.unchecked {
			if _, err := s.query(ctx, s.sql.unplace, customer, order[5]); err != nil {
				return err
			}
		}
		ids, err := s.query(ctx, s.sql.place, order[1], order[2], order[3], order[4], order[5])
		if err != nil {
			return err
		}
		if len(ids) != 1 {
			return mismatchf("%s returned %q", s.sql.place, ids)
		}
		order[0] = ids[0][0]
		s.state.Place(order)
		s.wrote(change{sql: s.sql.placeAgain, args: []any{order[0], order[1], order[2], order[3], order[4], order[5]}})
		return nil
	})
}

// readTracks returns the step that each track has committed.
func (s *session) readTracks(ctx context.Context) (steps []uint32, err error) {
	err = s.do(ctx, "tracks", func(ctx context.Context, _ bool) error {
		rows, err := s.query(ctx, s.sql.tracks)
		if err != nil {
			return err
		}
		if len(rows) != s.data.Tracks() {
			return mismatchf("%s gave %d rows, not %d", s.sql.tracks, len(rows), s.data.Tracks())
		}
		for _, row := range rows {
			step, err := strconv.ParseUint(row[0], 10, 32)
			if err != nil {
				return mismatch(err.Error())
			}
			steps = append(steps, uint32(step))
		}
		return nil
	})
	return steps, err
}
