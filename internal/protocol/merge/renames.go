package merge

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// By paths alone, a rename is a removal and an addition. If the other side has renamed the file too, both copies would land, and if it
// has removed the file, that would be undone. So where both sides have taken a file from its path, it is looked for among what each has written.

// move is a file or directory that neither side has where the base has it.
type move struct {
	base         index.Record
	ours, theirs []string // the keys at which only that side has it
	removed      bool     // one side has it nowhere, and has nothing in its place
	edited       bool     // by a side too, so a choice for its directory does not cover it
	inner        []*move  // of a directory: the entries that only went with it, on both sides
}

// findMoves returns the base's files at the keys that both sides have emptied, or one has and the other has given to another file.
// A directory precedes its entries.
func (j *joiner) findMoves(ctx context.Context) (*tracer, error) {
	both := slices.DeleteFunc(slices.Clone(j.news), func(ours index.Record) bool {
		return j.keys[ours.Key].verdict != ancestry.Conflict || j.isGits(ours.Key)
	})
	slices.SortFunc(both, func(a, b index.Record) int { return len(a.Key) - len(b.Key) })
	bases, err := j.read(ctx, j.plan.Base, j.space, both)
	moved := newTracer(j.space)
	for i, base := range bases {
		base.Entry = cmp.Or(cmp.Or(j.keys[both[i].Key].bases...), base.Entry) // the plan's can be older, as after a revert
		base.Key = both[i].Key
		ours, theirs := both[i].Entry, j.theirs(both[i].Key)
		saved := isRegular(ours) && isRegular(theirs) // by each, and the other names are backups
		if base.Entry != nil && !stays(base, ours) && !stays(base, theirs) && !saved {
			moved.add(base)
		}
	}
	j.learnSecondBases(moved, both)
	return moved, err
}

// learnSecondBases has a tracer know its files by their second bases too, unless a side still has that version at the key. It takes the source's records.
func (j *joiner) learnSecondBases(t *tracer, news []index.Record) {
	for _, ours := range news {
		bases := j.keys[ours.Key].bases
		if len(bases) < 2 || bases[1] == nil || t.identify(bases[0]) != ours.Key {
			continue
		}
		if second := (index.Record{Key: ours.Key, Entry: bases[1]}); !stays(second, ours.Entry) && !stays(second, j.theirs(ours.Key)) {
			t.learn(second)
		}
	}
}

// whereabouts returns, by the old key of each moved file, the keys of those records that have it. Equal contents count
// only for a file that is not found otherwise, and then similar ones. Target is as in findSimilar.
func (j *joiner) whereabouts(ctx context.Context, moved *tracer, records []index.Record, target index.Reader) (map[string][]string, error) {
	found := map[string][]string{}
	var others, strangers []index.Record
	for _, record := range records {
		if old := moved.identify(record.Entry); old != "" {
			found[old] = append(found[old], record.Key)
		} else {
			others = append(others, record)
		}
	}
	for _, record := range others {
		if len(found) == len(moved.all) {
			break
		}
		equal, err := moved.equals(ctx, record)
		if err != nil {
			return nil, err
		} else if i := slices.IndexFunc(equal, func(old string) bool { return found[old] == nil }); i >= 0 {
			found[equal[i]] = []string{record.Key}
		} else {
			strangers = append(strangers, record)
		}
	}
	missing := slices.DeleteFunc(slices.Clone(moved.all), func(old index.Record) bool { return found[old.Key] != nil })
	similar, err := j.findSimilar(ctx, missing, strangers, target)
	for old, key := range similar {
		found[old] = []string{key}
	}
	return found, err
}

// traceRenames makes a conflict of each file that one side has renamed and the other has renamed differently or removed, or carries out the choice for it.
func (j *joiner) traceRenames(ctx context.Context) error {
	moved, err := j.findMoves(ctx)
	if err != nil || len(moved.all) == 0 {
		return err
	}
	offered, written := slices.Concat(j.news, j.leftOut), map[string]bool{}
	for _, record := range offered {
		written[record.Key] = record.Entry != nil
	}
	ours, err := j.whereabouts(ctx, moved, offered, nil)
	if err != nil {
		return err
	}
	unseen, err := j.unseenFiles(ctx, j.plan)
	if err != nil {
		return err
	}
	theirs, err := j.whereabouts(ctx, moved, unseen, j.txn)
	if err != nil {
		return err
	}
	var all []*move
	for _, base := range moved.all {
		m := &move{base: base}
		m.removed = ours[base.Key] == nil && !written[base.Key] || theirs[base.Key] == nil && j.theirs(base.Key) == nil
		m.ours = j.successors(m, slices.DeleteFunc(ours[base.Key], func(key string) bool { return !j.arrivesAt(key, moved, base.Key) }))
		m.theirs = j.successors(m, slices.DeleteFunc(theirs[base.Key], func(key string) bool {
			_, replaced := j.landing[key]
			return written[key] || replaced || j.theirs(key) == nil
		}))
		if m.edited, err = j.isEdited(ctx, m); err != nil {
			return err
		}
		all = append(all, m)
	}
	for _, m := range outermost(all) {
		j.settleMove(m)
	}
	return nil
}

// isEdited reports whether a side has changed more of a file than its names.
func (j *joiner) isEdited(ctx context.Context, m *move) (bool, error) {
	if isDir(m.base.Entry) {
		return false, nil
	}
	for _, key := range slices.Concat(m.ours, m.theirs) {
		now := *j.merged(key)
		now.Links = m.base.Entry.Links
		if same, err := j.space.same(ctx, m.base.Entry, &now); !same {
			return true, err
		}
	}
	return false, nil
}

// successors returns the keys that took the place of a file's names. Any more are new links, which no choice may remove.
// First come those whose directory goes anyway, and then those that are most like the old one.
func (j *joiner) successors(m *move, keys []string) []string {
	distance := func(key string) (n int) {
		if dir, _ := filewire.Split(tree.Path(key)); dir == "" || isDir(j.merged(tree.Key(dir))) {
			n += 4
		}
		if path.Base(tree.Path(key)) != path.Base(tree.Path(m.base.Key)) {
			n += 2
		}
		if j.merged(key).Inode != m.base.Entry.Inode {
			n++
		}
		return n
	}
	slices.SortStableFunc(keys, func(a, b string) int { return distance(a) - distance(b) })
	return keys[:min(len(keys), max(1, len(m.base.Entry.Links)))]
}

// arrivesAt reports whether the source's name for a moved file lands, and the target does not have the file there already.
func (j *joiner) arrivesAt(key string, moved *tracer, old string) bool {
	ours, theirs := j.landing[key].Entry, j.theirs(key)
	return ours != nil && ours != theirs && moved.identify(theirs) != old && (!isDir(theirs) || !isDir(ours))
}

// outermost returns the moves on which the sides differ. Those that only went with their directory become its inner ones.
func outermost(all []*move) (outer []*move) {
	type route struct{ from, ours, theirs string }
	carriers := map[route]*move{}
	parent := func(keys []string) string {
		if len(keys) == 0 {
			return ""
		}
		return parentKey(keys[0])
	}
	for _, m := range all {
		if ours, theirs := len(m.ours) > 0, len(m.theirs) > 0; !ours && !theirs || ours != theirs && !m.removed {
			continue
		}
		carrier := carriers[route{parentKey(m.base.Key), parent(m.ours), parent(m.theirs)}]
		if carrier == nil || m.edited {
			carrier, outer = m, append(outer, m)
		} else {
			carrier.inner = append(carrier.inner, m)
		}
		carriers[route{m.base.Key, cmp.Or(m.ours...), cmp.Or(m.theirs...)}] = carrier
	}
	// A side may have moved a directory's files one by one, as git does. So only a file counts as removed.
	return slices.DeleteFunc(outer, func(m *move) bool {
		return m.removed && !slices.ContainsFunc(append(m.inner, m), func(part *move) bool { return !isDir(part.base.Entry) })
	})
}

// settleMove keeps the chosen side's names. Whatever else a side has put in a directory that goes is then a conflict of the tree's shape.
func (j *joiner) settleMove(m *move) {
	var old, ours, theirs []string
	var stamps []index.Stamp
	for _, part := range append(m.inner, m) {
		old, ours, theirs = append(old, part.base.Key), append(ours, part.ours...), append(theirs, part.theirs...)
	}
	for _, key := range theirs {
		stamps = append(stamps, j.txn.Get(index.Files, key).Stamp)
	}
	name, here, there := tree.Path(m.base.Key), cmp.Or(m.ours...), cmp.Or(m.theirs...)
	id := branch.ConflictID(branch.Files, "renamed", name, fmt.Sprint(tree.Path(here), tree.Path(there), stamps))
	switch j.choice(id) {
	case branch.Ours:
		for _, key := range theirs {
			j.unlink(key)
		}
	case branch.Theirs:
		for _, key := range ours {
			j.forgetLink(key, j.merged(key), func(link string) bool { return j.landing[link].Entry != nil })
			j.reject(key)
		}
	default:
		slot := m.base.Key
		if _, taken := j.conflicts[slot]; taken { // by one over the path's new file, which needs a choice of its own
			slot += "\x00\x00"
		}
		j.conflicts[slot] = j.moveConflict(id, m.base, here, there)
		return
	}
	for _, key := range slices.Concat(ours, theirs, slices.DeleteFunc(old, func(key string) bool { return j.merged(key) != nil })) {
		j.decided[key] = j.choice(id)
	}
}

// moveConflict takes the key at which each side has the file, or "".
func (j *joiner) moveConflict(id string, base index.Record, ours, theirs string) branch.Conflict {
	null := tree.Describe(nil)
	c := branch.Conflict{ID: id, Store: branch.Files, Kind: branch.BothChanged, Key: tree.Path(base.Key), Base: tree.Describe(base.Entry), Ours: null, Theirs: null}
	switch {
	case ours == "":
		c.Theirs = tree.Describe(j.theirs(theirs))
		c.Detail = fmt.Sprintf("the source removed it, and the target renamed it to %q", tree.Path(theirs))
	case theirs == "":
		c.Ours = tree.Describe(j.merged(ours))
		c.Detail = fmt.Sprintf("the source renamed it to %q, and the target removed it", tree.Path(ours))
	default:
		c.Ours, c.Theirs = tree.Describe(j.merged(ours)), tree.Describe(j.theirs(theirs))
		c.Detail = fmt.Sprintf("the source renamed it to %q, and the target to %q", tree.Path(ours), tree.Path(theirs))
	}
	return c
}

// unseenFiles returns the latest version of each file that the target's lineage has written past what the source knows.
// They may be later than what a transaction reads, and are no part of it.
func (m *Merger) unseenFiles(ctx context.Context, plan *branch.Merge) ([]index.Record, error) {
	known := func(view *branch.View) branch.Version {
		if cut := plan.Known[view.Branch]; cut != nil {
			return cut.Index
		}
		return 0
	}
	records, err := m.Index.WrittenSince(ctx, plan.Target, index.Files, known(plan.Target))
	for view, cut := range plan.Target.Ancestors() {
		if err == nil && known(view) < cut.Index {
			var inherited []index.Record
			inherited, err = m.Index.WrittenBetween(ctx, view, known(view), cut.Index, index.Files)
			records = append(records, inherited...)
		}
	}
	return slices.DeleteFunc(nearest(records), func(record index.Record) bool { return !tree.Mergeable(record.Key) }), err
}
