package rowstore

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// SequenceAhead reports whether a branch has taken a sequence that it set or made beyond main's. A merge would move main's up,
// though it counts no change. s is main's server, and home the branch's.
func (s *Store) SequenceAhead(ctx context.Context, home *Store, view *branch.View) (_ bool, err error) {
	defer func() { err = classify("comparing sequences", err) }()
	layers := lineage.Of(view, nil)
	ours, err := home.catalogAt(ctx, layers)
	if err != nil {
		return false, err
	}
	mains, err := s.catalogAt(ctx, lineage.Of(&branch.View{Branch: branch.Main}, nil))
	if err != nil {
		return false, err
	}
	var own, theirs []uint32
	onMain := schema.Counterparts(mains.Sequences)
	for _, sequence := range ours.Sequences {
		if counterpart := onMain(sequence); counterpart != nil {
			own, theirs = append(own, sequence.OID), append(theirs, counterpart.OID)
		}
	}
	branches, snapshots := layers.Arrays()
	states, err := ask.One[string](ctx, home.admin, `
		SELECT coalesce(jsonb_agg(apart), '[]')::text FROM (
			SELECT mains, state.* FROM unnest($1::oid[], $2::oid[]) pairs (own, mains), tine.position(own, $3, $4::text[]::pg_snapshot[]) source,
				tine.state_in(source, (SELECT tine.own_readings($5)), $6) state
			WHERE source <> mains) apart`, own, theirs, branches, snapshots, view.Branch, []uint64(lineage.MarkersOf(view)))
	if err != nil {
		return false, err
	}
	return ask.One[bool](ctx, s.admin, `SELECT EXISTS (
		SELECT FROM jsonb_to_recordset($1::text::jsonb) own (mains oid, last_value numeric, is_called bool), tine.sequence_state(mains) main, tine.sequence_options(mains)
		WHERE (own.last_value - main.last_value) / seqincrement + own.is_called::int - main.is_called::int > 0)`, states)
}
