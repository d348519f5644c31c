package merge

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/index"
)

// pasts reads and judges the pasts of one space's keys, for one merge. Package ancestry has the rule.
type pasts struct {
	*Merger
	plan  *branch.Merge
	space Space

	ours, since []ancestry.Version // of each of the merge's news, as in ancestry.Key

	renewed map[string][]byte // by one run, the new drafts of files that do not land
}

func (m *Merger) readPasts(ctx context.Context, plan *branch.Merge, space Space, news []index.Record) (_ *pasts, err error) {
	p := &pasts{Merger: m, plan: plan, space: space, since: make([]ancestry.Version, len(news))}
	p.ours, err = p.at(ctx, branch.Instant{View: plan.Source, Cut: plan.Layers[0]}, news)
	if err == nil && plan.Undo != nil {
		p.since, err = p.at(ctx, plan.Base, news)
	} else if err == nil && plan.Since != nil {
		p.since, err = p.at(ctx, *plan.Since, news)
	}
	return p, err
}

func position(stamp index.Stamp) ancestry.Position {
	return ancestry.Position{Stamp: uint64(stamp.From), Seen: uint64(stamp.From)}
}

// at returns an instant's version of each record's key.
func (p *pasts) at(ctx context.Context, at branch.Instant, keys []index.Record) (versions []ancestry.Version, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	return versions, p.Index.ReadCut(ctx, at.View, at.Cut, func(r index.Reader) error {
		versions, err = p.in(ctx, r, at.View, keys)
		return err
	})
}

// descent is one key on its way down a lineage.
type descent struct {
	key    string
	layers []ancestry.Layer
}

// in is at, for a reader of the view. A reader shows only a key's nearest version. So it reads
// on under that version's branch, until it meets a record.
func (p *pasts) in(ctx context.Context, top index.Reader, view *branch.View, keys []index.Record) ([]ancestry.Version, error) {
	all, under := make([]*descent, len(keys)), map[branch.ID][]*descent{}
	for i, record := range keys {
		all[i] = &descent{key: record.Key}
	}
	err := p.descend(top, all, under)
	for ; err == nil && view.Parent != nil; view = view.Parent {
		if rest := under[view.Branch]; rest != nil {
			err = p.Index.ReadCut(ctx, view.Parent, view.Cut, func(r index.Reader) error { return p.descend(r, rest, under) })
		}
	}
	versions := make([]ancestry.Version, len(keys))
	for i, d := range all {
		versions[i] = d.resolve()
	}
	return versions, err
}

func (p *pasts) descend(r index.Reader, keys []*descent, under map[branch.ID][]*descent) error {
	for _, d := range keys {
		version, note := r.Get(p.space.id, d.key), r.Get(p.space.id.Pasts(), d.key)
		if version.Stamp == (index.Stamp{}) {
			continue
		}
		layer := ancestry.Layer{Branch: version.Stamp.Branch, Latest: position(version.Stamp), Merged: note.Stamp == version.Stamp}
		if note.Stamp.Branch != layer.Branch {
			layer.Origin = ancestry.Write{Branch: version.Origin.Branch, Stamp: uint64(version.Origin.From)}
			layer.Merged, under[layer.Branch] = version.Origin != index.Stamp{}, append(under[layer.Branch], d)
		} else if err := codec.Unmarshal(note.Note, &layer.Record); err != nil {
			return fmt.Errorf("the past of %q is damaged: %w", p.space.name(d.key), err)
		}
		d.layers = append(d.layers, layer)
	}
	return nil
}

// resolve takes a version that an earlier release landed for a copy of its origin. Stamps here are in order, so that has a position.
func (d *descent) resolve() ancestry.Version {
	version := ancestry.Resolve(d.layers)
	for _, origin := range version.Origins {
		past := ancestry.Past{{Branch: origin.Branch, Through: ancestry.Position{Stamp: origin.Stamp, Seen: origin.Stamp}}}
		version.Past = version.Past.Union(past)
		if origin == version.Shows {
			version.Copies = []ancestry.Copy{{Writer: origin.Branch, Past: past}}
		}
	}
	return version
}

func (p *pasts) horizon() ancestry.Horizon {
	return ancestry.NewHorizon(p.plan.Reclaim, func(cut *branch.Cut, stamp uint64) bool { return stamp <= uint64(cut.Index) })
}

// after returns the position of the target's own last write of a key.
func (p *pasts) after(txn index.Txn, key string) ancestry.Position {
	if stamp := txn.Get(p.space.id, key).Stamp; stamp.Branch == p.plan.Target.Branch {
		return position(stamp)
	}
	return ancestry.Position{}
}

// judged is one of a merge's news, beside what the target has now.
type judged struct {
	ancestry.Key
	verdict ancestry.Verdict
	bases   []*index.Entry // of a conflict: one, or two after a criss-cross
	noBase  string         // or why it has none
	shifted []*index.Entry // three whose join is a better base; see shift.go
	// record is what to store, if that does not follow from whether the key lands.
	record *ancestry.Record
	// absorbed means that the join of a git repository has settled the key, whether or not it wrote there.
	absorbed bool
	// overruled means that the key could have landed, and that what git has committed has kept the target's version.
	overruled bool
	// postponed means that the two sides agree, and that nothing is to record that.
	postponed bool
	// residue means that the source's version is only what a reader has left beside a database. Unless it lands, nothing records it.
	residue bool
	draft   []byte // for the record, if the key lands
}

// judge applies the rule to each of news.
func (p *pasts) judge(ctx context.Context, txn index.Txn, news []index.Record) (map[string]*judged, error) {
	theirs, err := p.in(ctx, txn, p.plan.Target, news)
	if err != nil || len(news) == 0 {
		return nil, err
	}
	var contested []index.Record
	horizon, keys := p.horizon(), make(map[string]*judged, len(news))
	for i, ours := range news {
		k := &judged{Key: ancestry.Key{Plan: p.plan}}
		k.Merge = horizon.PruneAll(ancestry.Merge{Source: p.ours[i], Target: theirs[i], Since: p.since[i], After: p.after(txn, ours.Key)}, nil)
		k.verdict = k.Verdict()
		keys[ours.Key] = k
		if k.verdict == ancestry.Conflict {
			contested = append(contested, ours)
		}
	}
	return keys, p.findBases(ctx, keys, contested)
}

// findBases judges some keys again, beside their versions at the plan's Candidates.
func (p *pasts) findBases(ctx context.Context, keys map[string]*judged, contested []index.Record) error {
	if contested == nil {
		return nil
	}
	versions, entries := make([][]ancestry.Version, len(contested)), make([][]*index.Entry, len(contested))
	for _, at := range p.plan.Candidates {
		pasts, err := p.at(ctx, at, contested)
		if err != nil {
			return err
		}
		found, err := p.read(ctx, at, p.space, contested)
		if err != nil {
			return err
		}
		for i := range contested {
			versions[i], entries[i] = append(versions[i], pasts[i]), append(entries[i], found[i].Entry)
		}
	}
	horizon := p.horizon()
	for i, ours := range contested {
		k := keys[ours.Key]
		k.Merge = horizon.PruneAll(k.Merge, versions[i])
		k.Vouch(false, versions[i]...)
		k.verdict = k.Verdict()
		k.TrimAncient(versions[i])
		var places []int
		places, k.noBase = k.Bases(versions[i])
		for _, place := range places {
			k.bases = append(k.bases, entries[i][place])
		}
		for _, place := range k.ShiftedBases(versions[i]) {
			k.shifted = append(k.shifted, entries[i][place])
		}
	}
	return nil
}

// sidesOf returns the versions of a key, unpruned. The source need not have written it.
func (p *pasts) sidesOf(ctx context.Context, txn index.Txn, key string) (ancestry.Merge, error) {
	keys := []index.Record{{Key: key}}
	versions, err := p.in(ctx, txn, p.plan.Target, keys)
	for _, at := range []*branch.Instant{{View: p.plan.Source, Cut: p.plan.Layers[0]}, p.plan.Since} {
		found := make([]ancestry.Version, 1)
		if err == nil && at != nil {
			found, err = p.at(ctx, *at, keys)
		}
		versions = append(versions, found...)
	}
	if err != nil {
		return ancestry.Merge{}, err
	}
	return ancestry.Merge{Target: versions[0], Source: versions[1], Since: versions[2]}, nil
}

// bothHave reports whether both sides descend from an instant's version of a key, or from all of that which Since does not leave out.
func (p *pasts) bothHave(ctx context.Context, txn index.Txn, at branch.Instant, key string) (bool, error) {
	m, err := p.sidesOf(ctx, txn, key)
	if err != nil {
		return false, err
	}
	base, err := p.at(ctx, at, []index.Record{{Key: key}})
	if err != nil {
		return false, err
	}
	base[0] = base[0].AsWhole() // no merge offers the record of an absorption, so only one side may have that
	if shifted, shifts, err := p.shiftedBase(ctx, key); err != nil {
		return false, err
	} else if shifts {
		base[0] = shifted
	}
	m = p.horizon().PruneAll(m, base)
	lacksSince := m.LeavesOut() && m.Source.Past.Holds(m.Since.Past) && !base[0].Past.Holds(m.Since.Past) // as main does, for a rebased source
	return p.plan.Undo != nil || m.BothHave(base[0]) && !lacksSince, nil
}

// restate stores the record of a key that is about to be written as it is.
func (p *pasts) restate(ctx context.Context, txn index.Txn, key string) error {
	theirs, err := p.in(ctx, txn, p.plan.Target, []index.Record{{Key: key}})
	if err == nil {
		m := ancestry.Merge{Target: p.horizon().Prune(theirs[0]), After: p.after(txn, key)}
		record := m.Restated()
		record.Draft = p.space.draftAt(txn, key)
		if draft, renewed := p.renewed[key]; renewed {
			record.Draft = draft
		}
		txn.Note(p.space.id.Pasts(), key, codec.Marshal(record))
	}
	return err
}

// store gives a record to each of news that has landed, and to each that the target has settled by keeping its own.
// What was taken out for the sake of a rename or the tree's shape gets none, as if it were excluded.
func (p *pasts) store(txn index.Txn, news []index.Record, keys map[string]*judged, o *outcome) {
	landed := map[string]index.Record{}
	for _, record := range o.landing {
		landed[record.Key] = record
	}
	for _, ours := range news {
		k := keys[ours.Key]
		version, lands := landed[ours.Key]
		if k.residue && !lands {
			continue
		}
		if k.absorbed && !lands && k.verdict != ancestry.Skip {
			// That is no choice for other branches to take, so the version keeps the identity by which receipts know it.
			if theirs := txn.Get(p.space.id, ours.Key); theirs.Stamp != (index.Stamp{}) {
				txn.Land(p.space.id, ours.Key, theirs.Entry, originOf(p.plan, theirs))
				txn.Note(p.space.id.Pasts(), ours.Key, codec.Marshal(k.Absorbed()))
			}
			continue
		}
		outcome := ancestry.Kept
		if lands && version.Origin == (index.Stamp{}) {
			outcome = ancestry.Joined
		} else if lands {
			outcome = ancestry.Taken
		}
		record := cmp.Or(k.record, k.Record(outcome))
		if k.overruled && !lands {
			record = new(k.Theirs())
		}
		if record == nil || k.postponed && !lands {
			o.LeftOut = o.LeftOut || k.verdict == ancestry.Land && (isRegular(ours.Entry) || o.decided[ours.Key] == branch.Theirs)
			continue
		}
		record.Draft = k.draft
		if !lands {
			record.Draft = p.space.draftAt(txn, ours.Key)
		}
		// A choice is the target's own write, so that no receipt for the version which it kept withholds it.
		if !lands || !record.IsLanding() {
			txn.Put(p.space.id, ours.Key, txn.Get(p.space.id, ours.Key).Entry)
		}
		txn.Note(p.space.id.Pasts(), ours.Key, codec.Marshal(record))
	}
}
