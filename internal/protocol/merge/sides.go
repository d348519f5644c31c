package merge

import (
	"context"
	"reflect"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// ours returns, in key order, the source's version of each key that may differ from the target's.
func (m *Merger) ours(ctx context.Context, plan *branch.Merge, space Space) (records []index.Record, err error) {
	source := branch.Instant{View: plan.Source, Cut: plan.Layers[0]}
	switch {
	case plan.Undo != nil:
		records, err = m.replaced(ctx, source, plan.Undo, space)
	case plan.Comparing:
		records, err = m.differing(ctx, source, plan, space)
	default:
		records, err = m.unreceived(ctx, source, plan, space)
	}
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(records, func(r index.Record) bool { return !space.mergeable(r.Key) }), nil
}

// unreceived returns the source's versions that the plan offers.
func (m *Merger) unreceived(ctx context.Context, source branch.Instant, plan *branch.Merge, space Space) ([]index.Record, error) {
	records, err := m.beyond(ctx, source, plan.Unsearched(), space)
	var reopened []index.Record
	records = slices.DeleteFunc(records, func(ours index.Record) bool {
		received := has(plan.Received, ours) || liesIn(plan.Passed, ours.Stamp) || liesIn(plan.Passed, ours.Origin)
		if received && liesIn(plan.Reopened, ours.Stamp) {
			reopened = append(reopened, ours)
		}
		return received
	})
	if err != nil || reopened == nil {
		return records, err
	}
	versions, err := (&pasts{Merger: m, plan: plan, space: space}).at(ctx, source, reopened)
	owed := func(id branch.ID, stamp uint64) bool {
		return liesIn(plan.Owed, index.Stamp{Branch: id, From: branch.Version(stamp)})
	}
	for i, version := range versions {
		if version.BuiltOn(owed) {
			records = append(records, reopened[i])
		}
	}
	return nearest(records), err
}

// liesIn reports whether a write is among some.
func liesIn(writes branch.Stretches, stamp index.Stamp) bool {
	sees := func(cut *branch.Cut) bool {
		return cut != nil && has(branch.Knowledge{cut.Branch: cut}, index.Record{Stamp: stamp})
	}
	return slices.ContainsFunc(writes, func(s branch.Span[*branch.Cut]) bool { return sees(s.Through) && !sees(s.After) })
}

// beyond returns the nearest version of at least each key that a lineage has written past some knowledge.
func (m *Merger) beyond(ctx context.Context, at branch.Instant, known branch.Knowledge, space Space) ([]index.Record, error) {
	cuts := at.Cuts()
	for len(cuts) > 0 && known.Covers(cuts[len(cuts)-1]) {
		cuts = cuts[:len(cuts)-1]
	}
	var records []index.Record
	for i, cut := range cuts {
		var since branch.Version
		if floor := known[cut.Branch]; floor != nil && i == len(cuts)-1 { // any other layer may hide what lies under it
			since = floor.Index
		}
		written, err := m.Index.WrittenBetween(ctx, at.View, since, cut.Index, space.id)
		if err != nil {
			return nil, err
		}
		records, at.View = append(records, written...), at.View.Parent
	}
	return nearest(records), nil
}

func nearest(records []index.Record) []index.Record {
	slices.SortStableFunc(records, func(a, b index.Record) int { return strings.Compare(a.Key, b.Key) })
	return slices.CompactFunc(records, func(a, b index.Record) bool { return a.Key == b.Key })
}

// replaced returns what the target had before a merge, at each key that it revealed. These land as new writes.
func (m *Merger) replaced(ctx context.Context, before branch.Instant, undo *branch.Undo, space Space) ([]index.Record, error) {
	written, err := m.Index.Revealed(ctx, before.View, undo, space.id)
	if err != nil {
		return nil, err
	}
	records, err := m.read(ctx, before, space, written)
	for i, record := range records {
		records[i] = index.Record{Key: record.Key, Entry: record.Entry}
		if written[i].Origin == (index.Stamp{}) && reflect.DeepEqual(written[i].Entry, record.Entry) { // the merge changed nothing there
			records[i].Note = []byte{}
		}
	}
	return records, err
}

// differing returns the source's version of each key that it does not share with the plan's base.
func (m *Merger) differing(ctx context.Context, source branch.Instant, plan *branch.Merge, space Space) ([]index.Record, error) {
	ahead, err := m.beyond(ctx, source, plan.Received, space)
	if err != nil {
		return nil, err
	}
	behind, err := m.beyond(ctx, plan.Base, plan.Known, space)
	if err != nil {
		return nil, err
	}
	return m.read(ctx, source, space, nearest(append(ahead, behind...)))
}

// read returns an instant's version of each record's key.
func (m *Merger) read(ctx context.Context, at branch.Instant, space Space, records []index.Record) ([]index.Record, error) {
	if len(records) == 0 {
		return nil, nil
	}
	found := make([]index.Record, len(records))
	return found, m.Index.ReadCut(ctx, at.View, at.Cut, func(r index.Reader) error {
		for i, record := range records {
			found[i] = r.Get(space.id, record.Key)
		}
		return nil
	})
}

// bases returns what both sides last had in common at each record's key.
func (m *Merger) bases(ctx context.Context, plan *branch.Merge, space Space, records []index.Record) ([]*index.Entry, error) {
	found, err := m.read(ctx, plan.Base, space, records)
	entries := make([]*index.Entry, len(records))
	for i, record := range found {
		entries[i] = record.Entry
	}
	return entries, err
}

// originOf returns the identity that a version keeps in the target. One that main
// holds goes by main's stamp once the source can no longer vouch for its origin.
func originOf(plan *branch.Merge, ours index.Record) index.Stamp {
	if ours.Origin == (index.Stamp{}) || ours.Stamp.Branch == branch.Main && !has(plan.Known, index.Record{Stamp: ours.Origin}) {
		return ours.Stamp
	}
	return ours.Origin
}
