package rowstore

// The steps of a copy between servers. Each is one round trip and one plan, however many mirrors share it:
// after a failover the connections are new and the processors full, and each round trip waits for both.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// undescribed, as a statement's first argument, spares it a round trip. The others must have types that pgx knows.
const undescribed = pgx.QueryExecModeExec

func each[T, U any](all []T, of func(T) U) []U {
	list := make([]U, len(all))
	for i, one := range all {
		list[i] = of(one)
	}
	return list
}

func (m *mirroring) id() int64     { return int64(m.view.Branch) }
func (m *mirroring) marker() int64 { return int64(m.cut.Rows.Marker) }
func (m *mirroring) until() string { return m.cut.Rows.Snapshot.String() }

// survey locks some mirrors in order, which share a transaction and a home, and finds out what is new for those that lack their cuts.
// If most is not zero, it also finds their readings, and which have more versions than that in some table.
func survey(ctx context.Context, all []*mirroring, most int) (lacking []*mirroring, _ error) {
	throughs, err := ask.All[string](ctx, all[0].tx, `SELECT tine.open_mirror(id) FROM unnest($1::int8[]) id`, undescribed, each(all, (*mirroring).id))
	if err != nil {
		return nil, err
	}
	for i, m := range all {
		if m.since, err = branch.ParseSnapshot(throughs[i]); err != nil {
			return nil, err
		} else if !m.since.Covers(m.cut.Rows.Snapshot) {
			lacking = append(lacking, m)
		}
	}
	if lacking == nil {
		return nil, nil
	}
	fault.Point("mirror.opened")
	return lacking, askForNews(ctx, lacking, most)
}

// news is the result of mirror_news.sql.
type news struct {
	Branches []struct {
		Current, Altered bool
		Archived         *string
		Readings         json.RawMessage
	}
	Tables []struct {
		Description    *schema.Table
		Fields         []string
		Writers, Large []int64
	}
}

func askForNews(ctx context.Context, all []*mirroring, most int) error {
	lastOwner := slices.Max(each(all, func(m *mirroring) branch.ID { return slices.Max(append(slices.Clip(m.owners), m.view.Branch)) }))
	var told news
	if err := all[0].home.exports.QueryRow(ctx, script("mirror_news"), undescribed, each(all, (*mirroring).id), each(all, func(m *mirroring) string { return m.since.String() }),
		each(all, (*mirroring).until), each(all, (*mirroring).marker), int64(lastOwner), most).Scan(&told); err != nil {
		return err
	}
	for i, m := range all {
		own := told.Branches[i]
		if own.Archived != nil { // home is main's server, which keeps the branch for a row host that has gone
			held, err := branch.ParseSnapshot(*own.Archived)
			own.Current = err == nil && held.Covers(m.cut.Rows.Snapshot)
		}
		if !own.Current {
			return branch.ErrUnavailable.Withf("the server that answers for a branch's home lacks its cut %d", m.cut.Rows.Marker)
		}
		m.altered, m.readings = own.Altered, own.Readings
		for _, t := range told.Tables {
			m.large = m.large || slices.Contains(t.Large, m.id())
			if slices.Contains(t.Writers, m.id()) {
				m.shipments = append(m.shipments, shipment{Table: t.Description, Fields: t.Fields, Branch: m.id(), Since: m.since, Until: m.cut.Rows.Snapshot})
			}
		}
	}
	return nil
}

// shipment is one table's part in a mirroring, and the argument of its templates.
type shipment struct {
	Table        *schema.Table
	Fields       []string
	Branch       int64
	Since, Until branch.Snapshot
	numbered     map[string]string // see mirroredFields
}

// Value is SQL for what is sent of a field.
func (s shipment) Value(field string) string { return cmp.Or(s.numbered[field], "v."+field) }

// Replaces reports whether the mirror may have versions of the keys that arrive.
func (s shipment) Replaces() bool { return len(s.Table.Key) > 0 && s.Since.Xmax > 1 }

// Records returns the id under which the branch has its records.
func (s shipment) Records() int64 { return s.Branch + lineage.Records }

// Aside returns what is added to the branch of the versions as they arrive. Those that replace others wait under ids that nothing else has.
func (s shipment) Aside() int64 {
	if s.Replaces() {
		return 1 << 62
	}
	return 0
}

// ship copies what survey has found, and notes the mirrors' new ends.
func ship(ctx context.Context, all []*mirroring) error {
	streams, err := pack(ctx, all)
	if err == nil && streams != nil {
		err = all[0].copyVersions(ctx, streams)
	}
	if err != nil {
		return err
	}
	fault.Point("mirror.copied")
	_, err = all[0].tx.Exec(ctx, `UPDATE tine.mirrors SET through = ($2::text[])[array_position($1::int8[], branch)]::pg_snapshot WHERE branch = ANY ($1::int8[])`,
		undescribed, each(all, (*mirroring).id), each(all, (*mirroring).until))
	return err
}

// pack groups the shipments that one statement can send.
func pack(ctx context.Context, all []*mirroring) (streams [][]shipment, _ error) {
	var tables []int64
	for _, m := range all {
		tables = append(tables, each(m.shipments, func(s shipment) int64 { return s.Table.ID })...)
	}
	if tables == nil {
		return nil, nil
	}
	tables = slices.Compact(slices.Sorted(slices.Values(tables)))
	here, err := ask.All[[]string](ctx, all[0].tx, `SELECT tine.version_fields(id)::text[] FROM unnest($1::int8[]) id`, undescribed, tables)
	if err != nil {
		return nil, err
	}
	alike := map[string][]shipment{}
	for _, m := range all {
		for _, s := range m.shipments {
			// Main may have added a column that only one of the servers has yet. The branch has never seen it.
			fields := here[slices.Index(tables, s.Table.ID)]
			s.Fields = slices.DeleteFunc(slices.Clone(s.Fields), func(field string) bool { return !slices.Contains(fields, field) })
			if s.numbered, err = m.mirroredFields(ctx, s); err != nil {
				return nil, err
			}
			kind := fmt.Sprint(s.Table.ID, s.Replaces(), s.numbered)
			alike[kind] = append(alike[kind], s)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(alike)) {
		streams = append(streams, alike[kind])
	}
	return streams, nil
}

// endOfStream sends an empty line, which no version is.
const endOfStream = "COPY (SELECT) TO STDOUT"

func (m *mirroring) copyVersions(ctx context.Context, streams [][]shipment) error {
	var sending, replacing []string
	for _, stream := range streams {
		sending = append(sending, render("ship versions", stream), endOfStream)
		for _, s := range stream {
			if s.Replaces() {
				replacing = append(replacing, render("replace versions", s))
			}
		}
	}
	out := &chunks{send: func(stream int, rows io.Reader) error {
		_, err := m.tx.Conn().PgConn().CopyFrom(ctx, rows, render("receive versions", streams[stream][0]))
		return err
	}}
	err := m.home.exports.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		_, err := conn.Conn().PgConn().CopyTo(ctx, out, strings.Join(sending, ";"))
		return err
	})
	if out.long != nil {
		err = cmp.Or(err, out.endLong(io.ErrUnexpectedEOF))
	}
	if err == nil && out.stream != len(streams) {
		err = fmt.Errorf("%d of %d tables have arrived", out.stream, len(streams))
	}
	if err == nil {
		err = out.flush()
	}
	if err == nil && replacing != nil {
		_, err = m.tx.Exec(ctx, strings.Join(replacing, ";"))
	}
	return err
}

// chunks passes on whole rows of a COPY in short statements, so that a stalled one can be told from a long one.
// It holds up to a chunk back. A small copy so frees its home's connection, which many share, before it waits for the other server.
type chunks struct {
	held   []*bytes.Buffer // by stream
	size   int
	stream int
	send   func(stream int, rows io.Reader) error

	// A row that comes in pieces, as conns.InPieces has it, goes on as it comes.
	long *io.PipeWriter
	sent chan error
}

const chunkBytes = 1 << 20

func (c *chunks) Write(row []byte) (_ int, err error) {
	if c.long != nil || !endsRow(row) {
		return len(row), c.writeLong(row)
	}
	if string(row) == "\n" {
		c.stream++
		return len(row), nil
	}
	for len(c.held) <= c.stream {
		c.held = append(c.held, new(bytes.Buffer))
	}
	c.held[c.stream].Write(row)
	c.size += len(row)
	if c.size > chunkBytes {
		err = c.flush()
	}
	return len(row), err
}

func endsRow(piece []byte) bool { return bytes.HasSuffix(piece, []byte("\n")) }

func (c *chunks) writeLong(piece []byte) error {
	if c.long == nil {
		if err := c.flush(); err != nil {
			return err
		}
		var row *io.PipeReader
		row, c.long = io.Pipe()
		c.sent = make(chan error, 1)
		go func(stream int) {
			err := c.send(stream, row)
			row.CloseWithError(err)
			c.sent <- err
		}(c.stream)
	}
	if _, err := c.long.Write(piece); err != nil || endsRow(piece) {
		return cmp.Or(c.endLong(err), err)
	}
	return nil
}

// endLong waits for the statement, which fails if there is a cause.
func (c *chunks) endLong(cause error) error {
	c.long.CloseWithError(cause)
	c.long = nil
	return <-c.sent
}

func (c *chunks) flush() error {
	c.size = 0
	for stream, rows := range c.held {
		if rows.Len() == 0 {
			continue
		}
		if err := c.send(stream, rows); err != nil {
			return err
		}
		c.held[stream] = new(bytes.Buffer)
	}
	return nil
}
