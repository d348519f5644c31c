package merge

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// By paths alone, two renames of one file are two equal removals and two additions, and both copies would land.
// So where both sides have taken a file from its path, it is looked for among what each has written.

// move is a file or directory that neither side has where the base has it.
type move struct {
	base         index.Record
	ours, theirs []string // the keys at which only that side has it
	inner        []*move  // of a directory: the entries that went with it on both sides
}

// moves finds them by what a rename leaves alone. A merge gives a file a new inode number, but not new extents.
type moves struct {
	all       []*move // shortest path first, so a directory precedes its entries
	byInode   map[uint64]*move
	byExtents map[string]*move
}

// maxDerived is how many moves are also tried against each derived inode number, which takes a hash for every pair.
const maxDerived = 64

func (ms moves) of(entry *index.Entry) *move {
	if entry == nil {
		return nil
	} else if m := ms.byInode[entry.Inode]; m != nil {
		return m
	} else if m := ms.byExtents[extentsOf(entry)]; m != nil {
		return m
	}
	for _, m := range ms.all[:min(len(ms.all), maxDerived)] {
		if filewire.Derived(entry.Inode, m.base.Entry.Inode, tree.Path(m.base.Key)) {
			return m
		}
	}
	return nil
}

func extentsOf(entry *index.Entry) string { return string(codec.Marshal(entry.Extents)) }

// findMoves returns the base's files at the keys that both sides have emptied, or one has and the other has given to another file.
// Git's own mean nothing one at a time.
func (j *joiner) findMoves(ctx context.Context, news []index.Record) (moves, error) {
	both := slices.DeleteFunc(slices.Clone(news), func(ours index.Record) bool {
		if j.keys[ours.Key].verdict != ancestry.Conflict {
			return true
		}
		dir, _ := splitGit(tree.Path(ours.Key))
		bare, _ := j.gitDir(tree.Path(ours.Key))
		return dir != "" || bare != ""
	})
	slices.SortFunc(both, func(a, b index.Record) int { return len(a.Key) - len(b.Key) })
	bases, err := j.read(ctx, j.plan.Base, j.space, both)
	ms := moves{byInode: map[uint64]*move{}, byExtents: map[string]*move{}}
	for i, base := range bases {
		stays := func(e *index.Entry) bool {
			return e != nil && (e.Inode == base.Entry.Inode || filewire.Derived(e.Inode, base.Entry.Inode, tree.Path(base.Key)) || sameContents(e, base.Entry))
		}
		if base.Entry == nil || ms.byInode[base.Entry.Inode] != nil || stays(both[i].Entry) || stays(j.theirs(base.Key)) {
			continue
		}
		if isRegular(both[i].Entry) && isRegular(j.theirs(base.Key)) { // each has saved it, and the other names are backups
			continue
		}
		m := &move{base: base}
		ms.all, ms.byInode[base.Entry.Inode] = append(ms.all, m), m
		if slices.ContainsFunc(base.Entry.Extents, func(e blob.Extent) bool { return !e.Hole() }) {
			ms.byExtents[extentsOf(base.Entry)] = m
		}
	}
	return ms, err
}

// traceRenames makes a conflict of each file that the two sides have renamed differently, or carries out the choice for it.
func (j *joiner) traceRenames(ctx context.Context, news []index.Record) error {
	ms, err := j.findMoves(ctx, news)
	if err != nil || len(ms.all) == 0 {
		return err
	}
	renamed, written := false, map[string]bool{}
	for _, ours := range news {
		m := ms.of(ours.Entry)
		written[ours.Key] = ours.Entry != nil
		if _, lands := j.landing[ours.Key]; m != nil && lands && !j.unmoved(ms, m, ours) {
			m.ours, renamed = append(m.ours, ours.Key), true
		}
	}
	if !renamed {
		return nil
	}
	unseen, err := j.unseenFiles(ctx, j.plan)
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(unseen)) {
		if later := unseen[key].Entry; written[key] || later != nil && ms.of(later) == nil {
			continue
		}
		if m := ms.of(j.merged(key)); m != nil {
			m.theirs = append(m.theirs, key)
		}
	}
	for _, m := range ms.all {
		m.ours, m.theirs = j.successors(m, m.ours), j.successors(m, m.theirs)
	}
	for _, m := range outermost(ms.all) {
		j.settleMove(m)
	}
	return nil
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

// unmoved reports whether the target has the file, or a copy of it, under the source's name already.
func (j *joiner) unmoved(ms moves, m *move, ours index.Record) bool {
	theirs := j.theirs(ours.Key)
	return ms.of(theirs) == m || isDir(theirs) && isDir(ours.Entry) || j.landing[ours.Key].Entry == theirs
}

// outermost returns the moves on which the sides differ. Those that only went with their directory become its inner ones.
func outermost(all []*move) (outer []*move) {
	type route struct{ from, ours, theirs string }
	carriers := map[route]*move{}
	parent := func(key string) string {
		dir, _ := filewire.Split(tree.Path(key))
		return tree.Key(dir)
	}
	for _, m := range all {
		if m.ours == nil || m.theirs == nil {
			continue
		}
		carrier := carriers[route{parent(m.base.Key), parent(m.ours[0]), parent(m.theirs[0])}]
		if carrier == nil {
			carrier, outer = m, append(outer, m)
		} else {
			carrier.inner = append(carrier.inner, m)
		}
		carriers[route{m.base.Key, m.ours[0], m.theirs[0]}] = carrier
	}
	return outer
}

// settleMove keeps the chosen side's names. Whatever else a side has put in a directory that goes is then a conflict of the tree's shape.
func (j *joiner) settleMove(m *move) {
	var ours, theirs []string
	var stamps []index.Stamp
	for _, part := range append(m.inner, m) {
		ours, theirs = append(ours, part.ours...), append(theirs, part.theirs...)
	}
	for _, key := range theirs {
		stamps = append(stamps, j.txn.Get(index.Files, key).Stamp)
	}
	name, here, there := tree.Path(m.base.Key), tree.Path(m.ours[0]), tree.Path(m.theirs[0])
	id := branch.ConflictID(branch.Files, "renamed", name, fmt.Sprint(here, there, stamps))
	switch _, reported := j.conflicts[m.base.Key]; {
	case j.choice(id) == branch.Ours:
		for _, key := range theirs {
			j.unlink(key)
		}
	case j.choice(id) == branch.Theirs:
		for _, key := range ours {
			j.forgetLink(key, j.merged(key), func(link string) bool { return j.landing[link].Entry != nil })
			delete(j.landing, key)
			delete(j.made, key)
		}
	case !reported:
		j.conflicts[m.base.Key] = branch.Conflict{
			ID: id, Store: branch.Files, Kind: branch.BothChanged, Key: name,
			Detail: fmt.Sprintf("the source renamed it to %q, and the target to %q", here, there),
			Base:   tree.Describe(m.base.Entry), Ours: tree.Describe(j.merged(m.ours[0])), Theirs: tree.Describe(j.theirs(m.theirs[0])),
		}
	}
}

// unseenFiles returns, by key, the latest version of each file that the target's lineage has written past what the source knows.
// They may be later than what a transaction reads, and are no part of it.
func (m *Merger) unseenFiles(ctx context.Context, plan *branch.Merge) (map[string]index.Record, error) {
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
	unseen := map[string]index.Record{}
	for _, record := range records {
		if _, hidden := unseen[record.Key]; !hidden && tree.Mergeable(record.Key) {
			unseen[record.Key] = record
		}
	}
	return unseen, err
}
