package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// setSequences returns the OIDs of the sequences that some layers have set.
func (ld *Lander) setSequences(ctx context.Context, layers lineage.Layers) ([]uint32, error) {
	branches, _ := layers.Arrays()
	return ask.All[uint32](ctx, ld.Pool, `SELECT DISTINCT sequence FROM tine.positions WHERE branch = ANY ($1)`, branches)
}

// drawsApart reports whether the source may have drawn numbers that the target's sequences know nothing of: it has set one, or made one.
func (of *offer) drawsApart() bool {
	return len(of.set) > 0 || of.plan.Undo == nil && slices.ContainsFunc(of.ours.Sequences, func(s *schema.Sequence) bool { return s.Real != nil })
}

// rejoined returns the sequences of the target, a branch, with main's in place of each that a branch made and main has since
// been given, if the source has that. It refuses if one is further ahead than a branch may draw from main's, since both would go on to draw the same.
func (tx *transaction) rejoined(ctx context.Context, sequences []*schema.Sequence) ([]*schema.Sequence, error) {
	sequences = slices.Clone(sequences)
	for i, own := range sequences {
		if own.Real == nil || tx.plan.Undo != nil || tx.target.IsMainNow() {
			continue
		}
		mains := schema.Counterpart(tx.ours.Sequences, own)
		if mains == nil || mains.Real != nil || mains.Shape() != own.Shape() {
			continue
		}
		lead, err := tx.leadOf(ctx, own, mains)
		if err != nil {
			return nil, err
		} else if lead.allowed(own.Shape()) {
			sequences[i] = own.DrawingFrom(mains)
		} else if lead.keys != nil {
			return nil, branch.ErrUnsupported.Withf("the target is at %d in sequence %s, too far ahead to share main's copy; merge it into main first, or move main's there with setval",
				*lead.value, own.Display())
		}
	}
	return sequences, nil
}

// lead is where the target's copy of a sequence stands, and by how many keys that is ahead of main's. Either may be unknown.
type lead struct {
	value  *int64
	called *bool
	keys   *float64
	most   float64 // that a merge may draw, to take main's copy past it
}

func (tx *transaction) leadOf(ctx context.Context, own, mains *schema.Sequence) (l lead, err error) {
	targets, cuts := tx.target.Arrays()
	err = tx.conn.QueryRow(ctx, `
		SELECT own.last_value, own.is_called, ((own.last_value::numeric - mains.last_value) / $1::int8 + own.is_called::int - mains.is_called::int)::float8,
			tine.most_skipped()
		FROM tine.sequence_state($2) mains, tine.state_in(tine.position($3, $4, $5::text[]::pg_snapshot[]), tine.own_readings($6), $7) own`,
		own.Shape().Increment, mains.OID, own.OID, targets, cuts, tx.plan.Target.Branch, []uint64(lineage.MarkersOf(tx.plan.Target))).Scan(&l.value, &l.called, &l.keys, &l.most)
	return l, err
}

// allowed reports whether a branch could have drawn that far from main's copy: see tine_run.draw. Branches share its first half at least.
func (l lead) allowed(shape schema.Shape) bool {
	if l.keys == nil || *l.keys <= 0 {
		return l.keys != nil
	} else if shape.Cycle { // which nobody can use up
		return *l.keys <= l.most
	}
	end := shape.Max
	if shape.Increment < 0 {
		end = shape.Min
	}
	left := ((float64(shape.Start)+float64(end))/2 - float64(*l.value)) / float64(shape.Increment)
	return left > 0 && *l.keys <= min(max(left/64, 1000), l.most)
}

// passOwn takes main's copy of a sequence past the keys that the target drew from its own, which it has just given up.
func (tx *transaction) passOwn(ctx context.Context, own, mains *schema.Sequence) error {
	l, err := tx.leadOf(ctx, own, mains)
	if err != nil || l.keys == nil || own.Shape().Cycle && *l.keys <= 0 {
		return err
	}
	keys := int64(max(0, min(*l.keys, l.most)))
	if _, err := tx.conn.Exec(ctx, `SELECT tine.skip_keys($1, $2)`, mains.OID, keys-1); err != nil {
		return err
	}
	// The last key that it draws is the last that the target has used, or a later one.
	_, err = tx.conn.Exec(ctx, `SELECT tine.note_use($1, $2, 0, $3, $4, tine.next_order()),
		CASE WHEN $6::int8 > 0 THEN tine.draw_beyond($2, $5, $3::int8::numeric - $5::int8 * (NOT $4)::int - sign($5::int8::numeric), $6) END`,
		tx.plan.Target.Branch, mains.OID, l.value, l.called, own.Shape().Increment, keys)
	return err
}

// advanceSequences moves the target's sequences past what the source may have drawn elsewhere. It moves none back, but see keepBehind.
func (st *staging) advanceSequences(ctx context.Context) error {
	sources, sourceCuts := lineage.Of(st.plan.Source, st.plan.Layers[0]).Arrays()
	targets, targetCuts := st.target.Arrays()
	inTheirs, inFound := schema.Counterparts(st.theirs.Sequences), schema.Counterparts(st.found.Sequences)
	for _, ours := range st.ours.Sequences {
		theirs, was := inTheirs(ours), inFound(ours)
		owns := func(t *schema.Table) bool { return ours.OwnerTable != nil && t.Name == *ours.OwnerTable }
		set := slices.Contains(st.set, ours.OID)
		if theirs == nil || !set && ours.OID == theirs.OID && (st.target.IsMainNow() || !slices.ContainsFunc(st.written, owns)) ||
			slices.ContainsFunc(st.ours.Tables, func(t *schema.Table) bool { return owns(t) && st.excluded[t.Serial()] }) {
			continue
		}
		if kept, err := st.keepBehind(ctx, ours, theirs); err != nil {
			return err
		} else if kept {
			continue
		}
		shape := theirs.Shape().SQL()
		_, err := st.conn.Exec(ctx, `SELECT tine.catch_up($1, $2::text[]::pg_snapshot[], $3, $4, `+shape+`, tine.position($5, $6, $7::text[]::pg_snapshot[]), $8)`,
			targets, targetCuts, theirs.OID, theirs.Name.Name, ours.OID, sources, sourceCuts, (set || ours.OID != theirs.OID) && was != nil && was.Shape().SQL() != shape)
		if err != nil {
			return err
		}
	}
	if st.target.IsMainNow() {
		if err := st.passKeys(ctx); err != nil {
			return err
		}
		return st.passReplaced(ctx)
	}
	for _, own := range st.found.Sequences {
		if mains := schema.Counterpart(st.theirs.Sequences, own); own.Real != nil && mains != nil && mains.Real == nil {
			if err := st.passOwn(ctx, own, mains); err != nil {
				return err
			}
		}
	}
	var taken []uint64
	for _, cut := range st.plan.Layers {
		taken = append(taken, cut.Rows.Marker)
	}
	_, err := st.conn.Exec(ctx, `SELECT tine.take_readings($1, $2, $3)`, st.plan.Target.Branch, []uint64(lineage.MarkersOf(st.plan.Target)), taken)
	return err
}

// passReplaced moves each sequence that the merge has made on main past the one that it takes over from, which others may have drawn from since.
func (st *staging) passReplaced(ctx context.Context) error {
	for _, old := range st.found.Sequences {
		last := st.Written.Sequences[old.Serial()]
		if last == nil {
			continue
		}
		for _, made := range st.theirs.Sequences {
			if schema.Counterpart(st.found.Sequences, made) != nil || !ddl.TakesOver(st.found, old, st.theirs, made) ||
				made.Shape().Increment > 0 != (old.Shape().Increment > 0) {
				continue
			}
			if err := st.movePast(ctx, made, *last); err != nil {
				return err
			}
		}
	}
	return nil
}

// movePast has a sequence that the merge has made, and nobody else sees yet, go on from a value unless it is beyond that.
func (tx *transaction) movePast(ctx context.Context, made *schema.Sequence, last int64) error {
	shape := made.Shape()
	if last < shape.Min || last > shape.Max {
		return nil
	}
	_, err := tx.conn.Exec(ctx, `SELECT setval($1::oid, $2::int8) FROM tine.sequence_state($1) WHERE sign($2::numeric - last_value) <> -sign($3::int8)`,
		made.OID, last, shape.Increment)
	return err
}

// OwnSequences returns the OIDs of the sequences that the plan's source, or any of its ancestors short of main, has made or set.
func (ld *Lander) OwnSequences(ctx context.Context, plan *branch.Merge) ([]uint32, error) {
	layers := lineage.Of(plan.Source, plan.Layers[0])
	ours, err := ld.CatalogAt(ctx, layers)
	if err != nil {
		return nil, err
	}
	own, err := ld.setSequences(ctx, layers.Branches())
	for _, sequence := range ours.Sequences {
		if sequence.Real != nil {
			own = append(own, sequence.OID)
		}
	}
	slices.Sort(own)
	return slices.Compact(own), err
}
