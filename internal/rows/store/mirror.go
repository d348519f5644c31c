package rowstore

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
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
	large     bool // see mostLight
	readings  json.RawMessage
	shipments []shipment
}

// Mirror makes a cut of view's branch readable here, durably, given that its
// ancestors' are. It copies from home what has changed since the last call on any node.
// What the branch's schema uses must belong to owners. It calls shareSequences if the branch may have new ones.
func (s *Store) Mirror(ctx context.Context, home *Store, view *branch.View, cut *branch.Cut, owners []branch.ID, shareSequences func(context.Context) error) error {
	err := s.witnessed(ctx, s.imports, func(conn *pgxpool.Conn) error {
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
	err := s.witnessed(ctx, s.imports, func(conn *pgxpool.Conn) error { // a write, so that the copy's own commit is confirmed with it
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
	lacking, err := survey(ctx, []*mirroring{m}, 0)
	if err != nil || len(lacking) == 0 {
		return err
	}
	if m.altered {
		if err := m.copySchema(ctx, s); err != nil {
			return err
		}
	}
	return ship(ctx, lacking)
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
	err = m.home.witnessed(ctx, m.home.exports, func(conn *pgxpool.Conn) error {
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

// Guests lists the branches of which this server holds a mirror, a belonging or a shortcut.
func (s *Store) Guests(ctx context.Context) ([]branch.ID, error) {
	ids, err := ask.All[branch.ID](ctx, s.reclaim, `SELECT DISTINCT tine.guests()`)
	return ids, classify("listing mirrors", err)
}
