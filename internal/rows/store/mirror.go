package rowstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// mirroring brings one server's mirror of a branch up to a cut.
//
// A mirror holds a branch's versions as its home has them, transaction ids
// included. Whether a cut sees a version follows from those ids and the cut's
// snapshot alone, so reads and merges use a mirror just as they would the original.
// A mirror through one cut serves every earlier cut that is still kept. It goes
// when the branch is forgotten, and is not pruned before that.
type mirroring struct {
	home           *Store
	tx             pgx.Tx // on the server that has the mirror
	view           *branch.View
	cut            *branch.Cut
	owners         []branch.ID // of all that the branch's schema may use
	shareSequences func(context.Context) error

	// What survey finds.
	since     branch.Snapshot
	altered   bool // it has changed its schema, or set a sequence
	shipments []shipment
}

// Mirror makes a cut of view's branch readable here, durably, given that its
// ancestors' are. It copies from home what has changed since the last call on any node.
// What the branch's schema uses must belong to owners. It calls shareSequences if the branch may have new ones.
func (s *Store) Mirror(ctx context.Context, home *Store, view *branch.View, cut *branch.Cut, owners []branch.ID, shareSequences func(context.Context) error) error {
	err := durably(ctx, s.imports, func(conn *pgxpool.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			return (&mirroring{home: home, tx: tx, view: view, cut: cut, owners: owners, shareSequences: shareSequences}).run(ctx, s)
		})
	})
	if state := sqlstate.Of(err); state == sqlstate.UniqueViolation || state == sqlstate.UndefinedTable { // it raced another mirror's belongings, or a drop
		return branch.ErrBusy.Withf("copying a branch between servers: %v; try again", err)
	}
	return classify("copying a branch between servers", err)
}

// Mirrored reports whether a cut of a branch is durably readable here already. Its home is not asked.
func (s *Store) Mirrored(ctx context.Context, id branch.ID, cut *branch.Cut) (bool, error) {
	var through string
	err := durably(ctx, s.imports, func(conn *pgxpool.Conn) error { // a write, so that the copy's own commit is confirmed with it
		return conn.QueryRow(ctx, `UPDATE tine.mirrors SET through = through WHERE branch = $1 RETURNING coalesce(through::text, '')`, id).Scan(&through)
	})
	if errors.Is(err, pgx.ErrNoRows) {
		return false, nil
	} else if err != nil || through == "" {
		return false, err
	}
	held, err := branch.ParseSnapshot(through)
	return err == nil && held.Covers(cut.Rows.Snapshot), err
}

func (m *mirroring) run(ctx context.Context, s *Store) error {
	lacking, err := survey(ctx, []*mirroring{m})
	if err != nil || len(lacking) == 0 {
		return err
	}
	if m.altered {
		if err := m.copySchema(ctx, s); err != nil {
			return err
		}
	}
	return ship(ctx, lacking, &pgx.Batch{})
}

// survey locks some mirrors, which share a transaction and a home, and finds out what is new for those that lack their cuts.
func survey(ctx context.Context, all []*mirroring) (lacking []*mirroring, _ error) {
	var opening, news pgx.Batch
	for _, m := range all {
		opening.Queue(`SELECT tine.open_mirror($1)`, m.view.Branch).QueryRow(func(row pgx.Row) (err error) {
			var through string
			if err = row.Scan(&through); err == nil {
				m.since, err = branch.ParseSnapshot(through)
			}
			if err == nil && !m.since.Covers(m.cut.Rows.Snapshot) {
				lacking = append(lacking, m)
				m.askForNews(&news)
			}
			return err
		})
	}
	if err := sendPrepared(ctx, all[0].tx.Conn(), &opening); err != nil || lacking == nil {
		return nil, err
	}
	fault.Point("mirror.opened")
	return lacking, all[0].home.exports.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return sendPrepared(ctx, conn.Conn(), &news) })
}

// sendPrepared sends a batch of statements that never vary. The mirrors' connections would otherwise describe each in a round trip of its own, and plan it again.
func sendPrepared(ctx context.Context, conn *pgx.Conn, batch *pgx.Batch) error {
	if batch.Len() == 0 {
		return nil
	}
	for _, query := range batch.QueuedQueries {
		if _, err := conn.Prepare(ctx, query.SQL, query.SQL); err != nil { // which remembers
			return err
		}
	}
	return conn.SendBatch(ctx, batch).Close()
}

func (m *mirroring) askForNews(batch *pgx.Batch) {
	id, since, until := m.view.Branch, m.since.String(), m.cut.Rows.Snapshot.String()
	batch.Queue(script("mirror_news"), id, since, until, m.cut.Rows.Marker).QueryRow(func(row pgx.Row) error {
		var current bool
		var archived *string
		if err := row.Scan(&current, &archived, &m.altered); err != nil {
			return err
		}
		if archived != nil { // home is main's server, which keeps the branch for a row host that has gone
			held, err := branch.ParseSnapshot(*archived)
			current = err == nil && held.Covers(m.cut.Rows.Snapshot)
		}
		if !current {
			return branch.ErrUnavailable.Withf("the server that answers for a branch's home lacks its cut %d", m.cut.Rows.Marker)
		}
		return nil
	})
	batch.Queue(`SELECT * FROM tine.written_between($1, $2::text::pg_snapshot, $3::text::pg_snapshot, $4)`, id, since, until, slices.Max(append(m.owners, id))).Query(func(result pgx.Rows) (err error) {
		m.shipments, err = pgx.CollectRows(result, func(row pgx.CollectableRow) (shipment, error) {
			one := shipment{Branch: int64(id), Since: m.since, Until: m.cut.Rows.Snapshot}
			return one, row.Scan(&one.Table, &one.Fields)
		})
		return err
	})
}

// ship copies what survey has found, with one stream for each table, and then sends closing with the mirrors' new ends.
func ship(ctx context.Context, all []*mirroring, closing *pgx.Batch) error {
	fields := map[int64][]string{}
	var asking pgx.Batch
	for _, m := range all {
		for _, s := range m.shipments {
			if _, asked := fields[s.Table.ID]; !asked {
				fields[s.Table.ID] = nil
				asking.Queue(`SELECT tine.version_fields($1)`, s.Table.ID).QueryRow(func(row pgx.Row) error {
					var here []string
					err := row.Scan(&here)
					fields[s.Table.ID] = here
					return err
				})
			}
		}
	}
	if err := sendPrepared(ctx, all[0].tx.Conn(), &asking); err != nil {
		return err
	}
	streams := map[string][]shipment{} // by the statement that receives them
	for _, m := range all {
		for _, s := range m.shipments {
			// Main may have added a column that only one of the servers has yet. The branch has never seen it.
			s.Fields = slices.DeleteFunc(s.Fields, func(field string) bool { return !slices.Contains(fields[s.Table.ID], field) })
			var err error
			if s.numbered, err = m.mirroredFields(ctx, s); err != nil {
				return err
			}
			receive := render("receive versions", s)
			streams[receive] = append(streams[receive], s)
		}
		closing.Queue(`UPDATE tine.mirrors SET through = $2::text::pg_snapshot WHERE branch = $1`, m.view.Branch, m.cut.Rows.Snapshot.String())
	}
	for _, receive := range slices.Sorted(maps.Keys(streams)) {
		if err := all[0].copyVersions(ctx, receive, streams[receive]); err != nil {
			return err
		}
	}
	fault.Point("mirror.copied")
	return sendPrepared(ctx, all[0].tx.Conn(), closing)
}

// copySchema copies the branch's generations and all that they name.
func (m *mirroring) copySchema(ctx context.Context, s *Store) error {
	if err := m.shareSequences(ctx); err != nil {
		return err
	}
	layers := lineage.Of(m.view, m.cut)
	if _, err := s.catalogAt(ctx, lineage.Layers{layers.Main()}); err != nil { // which records the generation that they derive from
		return err
	}
	owners := m.owners
	have, err := ask.All[string](ctx, m.tx, `SELECT concat_ws(' ', name, branch) FROM tine.belongings WHERE branch = ANY ($1)`, owners)
	if err != nil {
		return err
	}
	err = durably(ctx, m.home.exports, func(conn *pgxpool.Conn) error {
		_, err := conn.Exec(ctx, `SELECT tine.share_tables($1)`, owners)
		return err
	})
	if err != nil {
		return err
	}
	statements, err := m.definitions(ctx, have)
	for _, statement := range statements {
		if _, err := m.tx.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return err
}

// eraPatience is how long a mirror waits for a row host to follow main's latest change of a type.
const eraPatience = 3 * time.Second

// definitions returns the statements that copy a schema. Those of tables and types name other types as the home's era
// does, so they are returned only once this server is in the same one, and then it stays there.
func (m *mirroring) definitions(ctx context.Context, have []string) ([]string, error) {
	namesTypes := func(statement string) bool {
		return strings.HasPrefix(statement, "SELECT tine.receive('table'") || strings.HasPrefix(statement, "SELECT tine.receive('annex'")
	}
	for began := time.Now(); time.Since(began) < eraPatience; time.Sleep(eraPatience / 30) {
		var statements []string
		var before, after int64
		var batch pgx.Batch
		batch.Queue(`SELECT tine.era()`).QueryRow(func(row pgx.Row) error { return row.Scan(&before) })
		batch.Queue(script("mirror_schema"), m.view.Branch, m.cut.Rows.Snapshot.String(), m.owners, have).Query(func(result pgx.Rows) (err error) {
			statements, err = pgx.CollectRows(result, pgx.RowTo[string])
			return err
		})
		batch.Queue(`SELECT tine.era()`).QueryRow(func(row pgx.Row) error { return row.Scan(&after) })
		if err := m.home.exports.Run(ctx, &batch); err != nil {
			return nil, err
		} else if !slices.ContainsFunc(statements, namesTypes) {
			return statements, nil
		}
		// To stay in an earlier era would keep this server from following.
		here, err := ask.One[int64](ctx, m.tx, `SELECT tine.era() FROM pg_relation_size('pg_seclabel')`) // a new lock brings news of the catalogs
		if err != nil {
			return nil, err
		} else if here != before || here != after {
			continue
		}
		if stays, err := ask.One[bool](ctx, m.tx, `SELECT tine.stay_in($1)`, here); err != nil {
			return nil, err
		} else if stays {
			return statements, nil
		}
		break
	}
	return nil, branch.ErrBusy.Withf("a row host has yet to follow main's change of a type; try again")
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

func (m *mirroring) copyVersions(ctx context.Context, receive string, shipments []shipment) error {
	var sending, replacing []string
	for _, s := range shipments {
		sending = append(sending, render("ship versions", s))
		if s.Replaces() {
			replacing = append(replacing, render("replace versions", s))
		}
	}
	out := &chunks{send: func(rows *bytes.Buffer) error {
		_, err := m.tx.Conn().PgConn().CopyFrom(ctx, rows, receive)
		return err
	}}
	err := m.home.exports.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		_, err := conn.Conn().PgConn().CopyTo(ctx, out, strings.Join(sending, ";"))
		return err
	})
	if err == nil {
		err = out.send(&out.rows)
	}
	if err == nil && replacing != nil {
		_, err = m.tx.Exec(ctx, strings.Join(replacing, ";"))
	}
	return err
}

// chunks passes on whole rows of a COPY in short statements, so that a stalled one can be told from a long one.
type chunks struct {
	rows bytes.Buffer
	send func(*bytes.Buffer) error
}

func (c *chunks) Write(row []byte) (n int, err error) {
	n, _ = c.rows.Write(row)
	if c.rows.Len() > 1<<20 {
		err = c.send(&c.rows)
	}
	return n, err
}

// Guests lists the branches of which this server holds a mirror, a belonging or a shortcut.
func (s *Store) Guests(ctx context.Context) ([]branch.ID, error) {
	ids, err := ask.All[branch.ID](ctx, s.reclaim, `SELECT DISTINCT tine.guests()`)
	return ids, classify("listing mirrors", err)
}
