package rowstore

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

// Readings returns where the sequences stood at each of some cuts of this server's.
func (s *Store) Readings(ctx context.Context, cuts ...branch.RowCut) ([]json.RawMessage, error) {
	readings, err := ask.All[json.RawMessage](ctx, s.admin,
		`SELECT coalesce((SELECT tine.all_readings(d) FROM tine.draws d WHERE marker = cut), '{}') FROM unnest($1::int8[]) cut`, each(cuts, markerOf))
	return readings, classify("reading a cut's sequences", err)
}

func markerOf(cut branch.RowCut) int64 { return int64(cut.Marker) }

// HasReadings reports whether this server is known to have the Readings of another's cut. It does no I/O.
func (s *Store) HasReadings(cut branch.RowCut) bool {
	_, known := s.readings.GetIfPresent(cut.Marker)
	return known
}

// A Fetch gets the Readings of some cuts from the server that took them.
type Fetch func(context.Context, ...branch.RowCut) ([]json.RawMessage, error)

// NeedReadings makes sure that this server has the Readings of another's cuts, and calls fetch for those that it has not.
func (s *Store) NeedReadings(ctx context.Context, fetch Fetch, cuts ...branch.RowCut) error {
	return s.Admit(ctx, func() error { return nil }, fetch, cuts...)
}

// Admit is NeedReadings, once check has found the rest that those cuts need here. A node asks no more after that, so it is all witnessed.
func (s *Store) Admit(ctx context.Context, check func() error, fetch Fetch, cuts ...branch.RowCut) error {
	cuts = slices.DeleteFunc(slices.Clone(cuts), s.HasReadings)
	if len(cuts) == 0 {
		return nil
	}
	on := s.Timeline()
	err := s.Witnessed(ctx, func() error {
		if err := check(); err != nil {
			return err
		}
		return s.fetchReadings(ctx, fetch, cuts)
	})
	if err != nil && s.Timeline() != on && ctx.Err() == nil { // it may only have been the first to meet the new primary
		return s.Admit(ctx, check, fetch, cuts...)
	} else if err != nil {
		return err
	}
	for _, cut := range cuts {
		s.readings.Set(cut.Marker, struct{}{})
	}
	return nil
}

func (s *Store) fetchReadings(ctx context.Context, fetch Fetch, cuts []branch.RowCut) error {
	held, err := ask.All[int64](ctx, s.admin, `SELECT marker FROM tine.draws WHERE marker = ANY ($1)`, each(cuts, markerOf))
	lacking := slices.DeleteFunc(slices.Clone(cuts), func(cut branch.RowCut) bool { return slices.Contains(held, markerOf(cut)) })
	if err == nil && len(lacking) > 0 {
		var readings []json.RawMessage
		if readings, err = fetch(ctx, lacking...); err != nil {
			return err
		}
		err = keepReadings(ctx, s.admin, each(lacking, markerOf), readings)
	}
	return classify("copying a cut's sequences", err)
}

func keepReadings(ctx context.Context, db ask.Querier, markers []int64, readings []json.RawMessage) error {
	_, err := ask.All[int64](ctx, db, `INSERT INTO tine.draws SELECT * FROM unnest($1::int8[], $2::text[]::jsonb[]) ORDER BY 1 ON CONFLICT DO NOTHING RETURNING marker`,
		undescribed, markers, each(readings, func(r json.RawMessage) string { return string(r) }))
	return err
}

// pruneReadings deletes those of other servers' cuts that are no longer kept. This server's go with their markers.
func (s *Store) pruneReadings(ctx context.Context, keep *branch.Retention) error {
	var firsts, horizons, kept []uint64
	for _, horizon := range append(slices.Collect(maps.Values(keep.Horizon.Hosts)), keep.Horizon.Rows) {
		if horizon.Host() != s.host {
			firsts, horizons = append(firsts, horizon.Host().Markers()), append(horizons, horizon.Marker)
		}
	}
	if firsts == nil {
		return nil
	}
	for _, cuts := range keep.Cuts {
		for _, cut := range cuts {
			kept = append(kept, cut.Rows.Marker)
		}
	}
	_, err := s.reclaim.Exec(ctx, `DELETE FROM tine.draws USING unnest($1::int8[], $2::int8[]) server (first, horizon)
		WHERE marker >= first AND marker < horizon AND (marker IN (SELECT unnest($3::int8[]))) IS NOT TRUE`, firsts, horizons, kept)
	return err
}
