package merge

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// pasts reads and judges the pasts of one space's keys, for one merge. Package ancestry has the rule.
type pasts struct {
	*Merger
	plan    *branch.Merge
	space   Space
	horizon ancestry.Horizon

	// For each of the merge's news. In a revert, ours is from before the merge that it undoes, and since is from after.
	ours, since []ancestry.Version
}

func (m *Merger) readPasts(ctx context.Context, plan *branch.Merge, space Space, news []index.Record) (_ *pasts, err error) {
	fates := map[branch.ID]ancestry.Fate{} // so that one answer serves the whole merge
	p := &pasts{Merger: m, plan: plan, space: space, since: make([]ancestry.Version, len(news)), horizon: ancestry.Horizon{
		Ancient: func(at ancestry.Position) bool { return at.Stamp <= uint64(plan.Ancient) },
		Fate: func(id branch.ID) ancestry.Fate {
			if _, asked := fates[id]; !asked {
				m.Manifest.Read(func(s *manifest.State) { fates[id] = s.Fate(id) })
			}
			return fates[id]
		},
	}}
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
	key     string
	layers  []ancestry.Layer
	origins []index.Stamp // for each layer, if its version is a copy that has no record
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
		versions[i] = p.horizon.Prune(d.resolve())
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
		if layer.Merged {
			version.Origin = index.Stamp{}
		}
		if note.Stamp.Branch != layer.Branch {
			under[layer.Branch] = append(under[layer.Branch], d)
		} else if err := codec.Unmarshal(note.Note, &layer.Record); err != nil {
			return fmt.Errorf("the past of %q is damaged: %w", p.space.name(d.key), err)
		}
		d.layers, d.origins = append(d.layers, layer), append(d.origins, version.Origin)
	}
	return nil
}

// resolve takes a version that has an origin and no record for a copy of that. An earlier release landed it, or a merge gave it a new time.
func (d *descent) resolve() ancestry.Version {
	version := ancestry.Resolve(d.layers)
	for i, origin := range d.origins {
		if origin == (index.Stamp{}) {
			continue
		}
		past := ancestry.Past{{Branch: origin.Branch, Through: position(origin)}}
		version.Past = version.Past.Union(past)
		if i == 0 {
			version.Copies = []ancestry.Copy{{Writer: origin.Branch, Past: past}}
		}
	}
	return version
}

// judged is one of a merge's news, beside what the target has now.
type judged struct {
	ancestry.Merge
	verdict ancestry.Verdict
	// record is what to store, if that does not follow from whether the key lands.
	record *ancestry.Record
	// absorbed means that the join of a git repository has settled the key, whether or not it wrote there.
	absorbed bool
}

func (k *judged) revert() ancestry.Revert {
	return ancestry.Revert{Before: k.Source, Merged: k.Since, Now: k.Target, After: k.After}
}

// judge applies the rule to each of news.
func (p *pasts) judge(ctx context.Context, txn index.Txn, news []index.Record) (map[string]*judged, error) {
	theirs, err := p.in(ctx, txn, p.plan.Target, news)
	keys := make(map[string]*judged, len(news))
	for i, ours := range news {
		k := &judged{Merge: ancestry.Merge{Source: p.ours[i], Target: theirs[i], Since: p.since[i]}}
		if stamp := txn.Get(p.space.id, ours.Key).Stamp; stamp.Branch == p.plan.Target.Branch {
			k.After = position(stamp)
		}
		switch {
		case p.plan.Undo == nil:
			k.verdict = k.Verdict()
		case k.revert().Conflicts():
			k.verdict = ancestry.Conflict
		default:
			k.verdict = ancestry.Land
		}
		keys[ours.Key] = k
	}
	return keys, err
}

// bases returns the versions from which each record's key can be joined: one, or two after a criss-cross, or none.
func (p *pasts) bases(ctx context.Context, keys map[string]*judged, contested []index.Record) (map[string][]*index.Entry, error) {
	candidates := p.plan.Candidates
	if p.plan.Undo != nil {
		candidates = []branch.Instant{p.plan.Base}
	}
	versions, entries := make([][]ancestry.Version, len(contested)), make([][]*index.Entry, len(contested))
	for _, at := range candidates {
		pasts, err := p.at(ctx, at, contested)
		if err != nil {
			return nil, err
		}
		found, err := p.read(ctx, at, p.space, contested)
		if err != nil {
			return nil, err
		}
		for i := range contested {
			versions[i], entries[i] = append(versions[i], pasts[i]), append(entries[i], found[i].Entry)
		}
	}
	bases := map[string][]*index.Entry{}
	for i, ours := range contested {
		if k := keys[ours.Key]; p.plan.Undo != nil {
			bases[ours.Key] = entries[i]
		} else if one := k.Base(versions[i]); one >= 0 {
			bases[ours.Key] = entries[i][one : one+1]
		} else if a, b, found := k.CrossedBases(versions[i]); found {
			bases[ours.Key] = []*index.Entry{entries[i][a], entries[i][b]}
		}
	}
	return bases, nil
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
		if k.absorbed && !lands && k.verdict != ancestry.Skip {
			// That is no choice for other branches to take, so the version keeps the identity by which receipts know it.
			if theirs := txn.Get(p.space.id, ours.Key); theirs.Stamp != (index.Stamp{}) {
				txn.Land(p.space.id, ours.Key, theirs.Entry, originOf(p.plan, theirs))
				txn.Note(p.space.id.Pasts(), ours.Key, codec.Marshal(k.Theirs()))
			}
			continue
		}
		record, own := p.recordOf(k, lands, version.Origin == index.Stamp{})
		if record == nil {
			continue
		}
		if own { // so that no receipt for the version which it kept withholds it
			txn.Put(p.space.id, ours.Key, txn.Get(p.space.id, ours.Key).Entry)
		}
		txn.Note(p.space.id.Pasts(), ours.Key, codec.Marshal(record))
	}
}

// recordOf also reports whether the version must be made the target's own write.
func (p *pasts) recordOf(k *judged, lands, made bool) (_ *ancestry.Record, own bool) {
	switch undo := p.plan.Undo != nil; {
	case k.record != nil:
		return k.record, !lands
	case undo && !lands:
		return nil, false
	case undo && p.plan.Forgets:
		return new(k.revert().Forgotten()), false
	case undo:
		return new(k.revert().Overruled()), false
	case k.verdict == ancestry.Note && !lands:
		return new(k.Noted()), true
	case k.verdict == ancestry.Conflict && !lands:
		return new(k.Theirs()), true
	case !lands:
		return nil, false
	case made:
		return new(k.Joined()), false
	case k.verdict == ancestry.Land:
		return new(k.Landed()), false
	}
	return new(k.Ours()), true
}
