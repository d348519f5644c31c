package rowstore

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
)

// mostLight is the most versions that a light branch has in one table.
const mostLight = 2000

// A Mirrorable is one branch's part in MirrorLight. Its first fields are Mirror's arguments.
type Mirrorable struct {
	View   *branch.View
	Cut    *branch.Cut
	Owners []branch.ID
	Above  *Mirrorable // its nearest ancestor, if that is among the parts and may not be readable yet
	Done   bool        // if not, it needs Mirror
}

// MirrorLight is Mirror and NeedReadings for many branches of one home, in the round trips of one. It leaves out those that
// could hold the others up: a branch that has changed its schema, or written much, and so any that needs such a one to come first.
func (s *Store) MirrorLight(ctx context.Context, home *Store, parts []*Mirrorable) error {
	latest := map[branch.ID]*Mirrorable{}
	for _, part := range parts {
		if other := latest[part.View.Branch]; other == nil || part.Cut.Rows.Snapshot.Covers(other.Cut.Rows.Snapshot) {
			latest[part.View.Branch] = part
		}
	}
	heavy := map[branch.ID]bool{}
	var arrives func(*Mirrorable) bool
	arrives = func(part *Mirrorable) bool {
		if part == nil {
			return true
		}
		sent := latest[part.View.Branch]
		return !heavy[part.View.Branch] && sent.Cut.Rows.Snapshot.Covers(part.Cut.Rows.Snapshot) && arrives(sent.Above)
	}
	var light []*mirroring
	err := s.witnessed(ctx, s.imports, func(conn *pgxpool.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			lacking, err := survey(ctx, each(slices.Sorted(maps.Keys(latest)), func(id branch.ID) *mirroring {
				return &mirroring{home: home, tx: tx, view: latest[id].View, cut: latest[id].Cut, owners: latest[id].Owners}
			}), mostLight)
			for _, m := range lacking {
				heavy[m.view.Branch] = m.altered || m.large
			}
			light = slices.DeleteFunc(lacking, func(m *mirroring) bool { return !arrives(latest[m.view.Branch]) })
			if err != nil || len(light) == 0 {
				return err
			}
			if err := ship(ctx, light); err != nil {
				return err
			}
			return keepReadings(ctx, tx, each(light, (*mirroring).marker), each(light, func(m *mirroring) json.RawMessage { return m.readings }))
		})
	})
	if err != nil {
		return classify("copying branches between servers", err)
	}
	for _, m := range light {
		s.readings.Set(m.cut.Rows.Marker, struct{}{})
	}
	for _, part := range parts {
		part.Done = arrives(part)
	}
	return nil
}
