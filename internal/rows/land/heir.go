package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// keepBehind gives the heir of a rebase the source's own position in a sequence, where that is behind main's, and reports whether it has.
// To the branch a rebase is a merge of main, which moves a position forward only for what main has drawn since the two last met.
func (st *staging) keepBehind(ctx context.Context, ours, theirs *schema.Sequence) (bool, error) {
	plan := st.plan
	// What Since leaves out may be the removal of the keys that lie ahead.
	if !plan.Rebasing || plan.Since != nil || ours.OID == theirs.OID && !slices.Contains(st.set, ours.OID) {
		return false, nil
	}
	sources, sourceCuts := lineage.Of(plan.Source, plan.Layers[0]).Arrays()
	taken, landed := []uint64{plan.Known[branch.Main].Rows.Marker, lineage.MarkersOf(plan.Source).Main()}, []uint64{}
	if cut := plan.Received[plan.Source.Branch]; cut != nil {
		landed = append(landed, cut.Rows.Marker)
	}
	var value *int64
	var called *bool
	var behind, mainDrew bool
	err := st.conn.QueryRow(ctx, `
		WITH own AS (SELECT tine.position($1, $2, $3::text[]::pg_snapshot[]) AS sequence), states AS (
			SELECT 'own' AS whose, last_value, is_called FROM own, tine.sequence_state(own.sequence) WHERE own.sequence <> $4
			UNION ALL SELECT 'main', * FROM tine.state_in($4, '{}', $5)
			UNION ALL SELECT 'met', * FROM tine.state_in($4, '{}', $6)
			UNION ALL SELECT 'met', * FROM tine.state_in($1, '{}', $7)
		), places AS (SELECT *, last_value::numeric / $8::int8 + is_called::int AS next FROM states)
		SELECT own.last_value, own.is_called, (own.next < main.next) IS TRUE, (main.next > (SELECT max(next) FROM places WHERE whose = 'met')) IS NOT FALSE
		FROM places main LEFT JOIN places own ON own.whose = 'own' WHERE main.whose = 'main'`,
		ours.OID, sources, sourceCuts, theirs.OID, []uint64(lineage.MarkersOf(plan.Target)), taken, landed, theirs.Shape().Increment).Scan(&value, &called, &behind, &mainDrew)
	if err == nil && behind && mainDrew {
		mainDrew, err = st.mayHoldNewKeys(ctx, theirs)
	}
	shape := theirs.Shape()
	if err != nil || !behind || mainDrew || *value < shape.Min || *value > shape.Max {
		return false, err
	}
	_, err = st.conn.Exec(ctx, `SELECT tine.put_position($1, $2, $3, `+shape.SQL()+`, $4, $5)`, plan.Target.Branch, theirs.OID, theirs.Name.Name, value, called)
	return true, err
}

// mayHoldNewKeys reports whether an heir may have rows of main's with keys from a sequence that its source has not seen.
// Other branches draw from main's sequences too, so that one has moved says nothing of its table.
func (st *staging) mayHoldNewKeys(ctx context.Context, sequence *schema.Sequence) (bool, error) {
	i := slices.IndexFunc(st.found.Tables, func(t *schema.Table) bool { return sequence.OwnerTable != nil && t.Name == *sequence.OwnerTable })
	if i < 0 {
		return true, nil
	}
	table, seen := st.found.Tables[i], lineage.Layer{Branch: branch.Main, Cut: st.plan.Left.Cut}
	if !slices.ContainsFunc(st.left.Tables, func(t *schema.Table) bool { return t.ID == table.ID }) {
		return true, nil
	}
	return ask.One[bool](ctx, st.conn, `SELECT EXISTS (SELECT FROM `+table.History()+` WHERE `+seen.Misses("tine_to")+` AND `+st.target.Main().Sees("tine_to")+`)`)
}
