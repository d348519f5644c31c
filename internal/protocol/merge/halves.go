package merge

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// A rename is stored as a removal and an addition, and a choice or an exclusion names only one of them. The other does not
// land unasked. A choice of theirs takes it along, if it is certain to be that change and no more. Otherwise it is a conflict.

// half is a landing key, whose rename's other half stays out.
type half struct {
	other string
	sure  bool
}

// keepRenamesWhole reports whether it has left anything more out.
func (j *joiner) keepRenamesWhole(ctx context.Context) (more bool, _ error) {
	var rejected []index.Record
	for _, ours := range j.news {
		if _, lands := j.landing[ours.Key]; !lands && j.sideAt(ours.Key) == branch.Theirs {
			rejected = append(rejected, ours)
		}
	}
	if len(rejected)+len(j.leftOut) == 0 {
		return false, nil
	}
	halves, err := j.lonelyRemovals(ctx, rejected)
	if err != nil {
		return false, err
	}
	maps.Copy(halves, j.lonelyAdditions(rejected))
	groups := map[string][]string{} // what went with a directory is settled with it
	for _, key := range slices.Sorted(maps.Keys(halves)) {
		top := key
		for halves[parentKey(top)].other != "" {
			top = parentKey(top)
		}
		groups[top] = append(groups[top], key)
	}
	before := len(j.landing)
	for _, top := range slices.Sorted(maps.Keys(groups)) {
		j.settleHalves(top, halves[top], groups[top])
	}
	return len(j.landing) < before, nil
}

// lonelyRemovals returns the keys at which the target is to lose a file that the source has under a name which stays out.
func (j *joiner) lonelyRemovals(ctx context.Context, rejected []index.Record) (map[string]half, error) {
	lost := newTracer(j.space)
	for _, ours := range j.news {
		if record, lands := j.landing[ours.Key]; lands && !j.isGits(ours.Key) {
			if old := j.txn.Get(index.Files, ours.Key); old.Entry != nil && !stays(old, record.Entry) {
				lost.add(old)
			}
		}
	}
	unclaimed := map[string]bool{}
	for _, old := range lost.all {
		unclaimed[old.Key] = true
	}
	if len(unclaimed) == 0 {
		return map[string]half{}, nil
	}
	for _, record := range j.landing {
		delete(unclaimed, lost.identify(record.Entry))
	}
	out := slices.Concat(rejected, j.leftOut)
	slices.SortStableFunc(out, func(a, b index.Record) int { return len(a.Key) - len(b.Key) })
	halves, origins := map[string]half{}, map[string]string{}
	for _, ours := range out {
		if ours.Entry == nil || j.isGits(ours.Key) {
			continue
		}
		from := []string{lost.identify(ours.Entry)}
		sure := from[0] != ""
		if dir := origins[parentKey(ours.Key)]; !sure && dir != "" { // it may have been saved anew since
			from[0] = tree.Key(filewire.Join(tree.Path(dir), path.Base(tree.Path(ours.Key))))
		} else if !sure {
			equal, err := lost.equals(ctx, ours)
			if err != nil {
				return nil, err
			}
			// A build may have copied what git has since removed, and still has.
			from = slices.DeleteFunc(equal, func(key string) bool { return j.ignored[ours.Key] && j.tracked[key] })
		}
		_, chosen := j.keys[ours.Key]
		for _, key := range from {
			origins[ours.Key] = key
			successor := j.landing[key].Entry
			saved := isRegular(successor) && isRegular(j.theirs(key)) // and what is excluded is its backup
			if unclaimed[key] && (chosen || !saved) && !halves[key].sure && !stays(ours, j.theirs(ours.Key)) {
				halves[key] = half{ours.Key, sure && chosen && successor == nil && j.sideAt(key) == ""}
			}
		}
	}
	rest := slices.DeleteFunc(lost.all, func(old index.Record) bool { return !unclaimed[old.Key] || halves[old.Key].other != "" })
	similar, err := j.findSimilar(ctx, rest, slices.DeleteFunc(out, func(ours index.Record) bool { return origins[ours.Key] != "" }), nil)
	for old, key := range similar {
		halves[old] = half{other: key}
	}
	return halves, err
}

// lonelyAdditions returns the keys at which a file is to land that a choice has kept at its old path.
func (j *joiner) lonelyAdditions(rejected []index.Record) map[string]half {
	kept, halves := newTracer(j.space), map[string]half{}
	for _, ours := range rejected {
		if bases := j.keys[ours.Key].bases; ours.Entry == nil && bases != nil && bases[0] != nil && !isDir(bases[0]) && j.theirs(ours.Key) != nil {
			kept.add(index.Record{Key: ours.Key, Entry: bases[0]})
		}
	}
	j.learnSecondBases(kept, rejected)
	for key, record := range j.landing {
		if len(kept.all) == 0 {
			break
		} else if from := kept.identify(record.Entry); from != "" && record.Entry.Links == nil && kept.identify(j.theirs(key)) != from {
			halves[key] = half{from, sameContents(record.Entry, j.keys[from].bases[0]) && j.sideAt(key) == ""}
		}
	}
	return halves
}

func (j *joiner) settleHalves(top string, h half, keys []string) {
	var stamps []index.Stamp
	for _, key := range keys {
		stamps = append(stamps, j.txn.Get(index.Files, key).Stamp)
	}
	name := tree.Path(top)
	id := branch.ConflictID(branch.Files, "half", name, fmt.Sprint(stamps))
	switch _, reported := j.conflicts[top]; {
	case j.choice(id) == branch.Ours:
	case j.choice(id) == branch.Theirs || h.sure:
		for _, key := range keys {
			for _, link := range j.namesOf(key) {
				j.reject(link)
			}
		}
	case !reported:
		theirs := tree.Describe(j.theirs(top))
		j.conflicts[top] = branch.Conflict{
			ID: id, Store: branch.Files, Kind: branch.TreeShape, Key: name, Base: theirs, Ours: tree.Describe(j.merged(top)), Theirs: theirs,
			Detail: fmt.Sprintf("it may be one half of a rename, whose other half, %q, is left out; ours lands it alone", tree.Path(h.other)),
		}
	}
}

// namesOf returns a key, with those of the other hard links of the target's file there.
func (j *joiner) namesOf(key string) []string {
	keys := []string{key}
	if theirs := j.theirs(key); theirs != nil {
		for _, link := range theirs.Links {
			keys = append(keys, tree.Key(link))
		}
	}
	return keys
}
