package rowstore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
)

// mostLight is the most versions that a light branch has in one table.
const mostLight = 2000

// A Mirrorable is one branch's part in MirrorLight. Its fields are Mirror's arguments.
type Mirrorable struct {
	View   *branch.View
	Cut    *branch.Cut
	Owners []branch.ID
	Done   bool // if not, it needs Mirror
}

// MirrorLight is Mirror and NeedReadings for many branches of one home, in the round trips of one. It leaves out
// those that could hold the others up: a branch that has changed its schema, or written much.
func (s *Store) MirrorLight(ctx context.Context, home *Store, parts []*Mirrorable) error {
	byBranch := func(a, b *Mirrorable) int { return cmp.Compare(a.View.Branch, b.View.Branch) }
	parts = slices.CompactFunc(slices.SortedFunc(slices.Values(parts), byBranch), func(a, b *Mirrorable) bool { return byBranch(a, b) == 0 })
	var light []*mirroring
	var heavy map[branch.ID]bool
	err := durably(ctx, s.imports, func(conn *pgxpool.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) {
			var all []*mirroring
			for _, part := range parts { // in one order, since each takes a lock
				all = append(all, &mirroring{home: home, tx: tx, view: part.View, cut: part.Cut, owners: part.Owners})
			}
			if light, err = survey(ctx, all); err != nil || light == nil {
				return err
			}
			var closing pgx.Batch
			if heavy, err = home.weigh(ctx, light, &closing); err != nil {
				return err
			}
			light = slices.DeleteFunc(light, func(m *mirroring) bool { return heavy[m.view.Branch] })
			if len(light) == 0 {
				return nil
			}
			return ship(ctx, light, &closing)
		})
	})
	if err != nil {
		return classify("copying branches between servers", err)
	}
	for _, m := range light {
		s.readings.Set(m.cut.Rows.Marker, struct{}{})
	}
	for _, part := range parts {
		part.Done = !heavy[part.View.Branch]
	}
	return nil
}

// weigh returns those of its branches that are not light. It adds the statements that store the cuts' readings to closing.
func (s *Store) weigh(ctx context.Context, all []*mirroring, closing *pgx.Batch) (map[branch.ID]bool, error) {
	heavy, writers := map[branch.ID]bool{}, map[string][]branch.ID{}
	var batch pgx.Batch
	for _, m := range all {
		heavy[m.view.Branch] = m.altered
		for _, one := range m.shipments {
			writers[one.Table.Versions()] = append(writers[one.Table.Versions()], m.view.Branch)
		}
		batch.Queue(readingsSQL, m.cut.Rows.Marker).QueryRow(func(row pgx.Row) error {
			var readings json.RawMessage
			err := row.Scan(&readings)
			closing.Queue(keepReadingsSQL, m.cut.Rows.Marker, readings)
			return err
		})
	}
	for versions, ids := range writers {
		query := fmt.Sprintf(`SELECT b FROM unnest($1::int8[]) b WHERE EXISTS (SELECT FROM %s WHERE tine_branch = b OFFSET %d)`, versions, mostLight)
		batch.Queue(query, ids).Query(func(rows pgx.Rows) error {
			var id branch.ID
			_, err := pgx.ForEachRow(rows, []any{&id}, func() error { heavy[id] = true; return nil })
			return err
		})
	}
	return heavy, s.exports.Run(ctx, &batch)
}
