package rowstore

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

const (
	readingsSQL     = `SELECT coalesce((SELECT tine.all_readings(d) FROM tine.draws d WHERE marker = $1), '{}')`
	keepReadingsSQL = `INSERT INTO tine.draws VALUES ($1, $2) ON CONFLICT DO NOTHING`
)

// Readings returns where the sequences stood at one of this server's cuts.
func (s *Store) Readings(ctx context.Context, cut branch.RowCut) (json.RawMessage, error) {
	readings, err := ask.One[json.RawMessage](ctx, s.admin, readingsSQL, cut.Marker)
	return readings, classify("reading a cut's sequences", err)
}

// NeedReadings makes sure that this server has the Readings of another's cut, and calls fetch if it has not.
func (s *Store) NeedReadings(ctx context.Context, cut branch.RowCut, fetch func() (json.RawMessage, error)) error {
	if _, ok := s.readings.GetIfPresent(cut.Marker); ok {
		return nil
	}
	held, err := ask.One[bool](ctx, s.admin, `SELECT EXISTS (SELECT FROM tine.draws WHERE marker = $1)`, cut.Marker)
	if err == nil && !held {
		var readings json.RawMessage
		if readings, err = fetch(); err != nil {
			return err
		}
		_, err = s.admin.Exec(ctx, keepReadingsSQL, cut.Marker, readings)
	}
	if err == nil {
		s.readings.Set(cut.Marker, struct{}{})
	}
	return classify("copying a cut's sequences", err)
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
