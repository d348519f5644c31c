package merge

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// A choice settles a path at which the merged tree would have no valid shape. Theirs leaves the source's change there
// out, with whatever rests on it. Ours lands it, and changes as much else of the target as that takes.

func isDir(entry *index.Entry) bool { return entry != nil && entry.Mode.IsDir() }

// merged returns what a key is to hold.
func (j *joiner) merged(key string) *index.Entry {
	if record, lands := j.landing[key]; lands {
		return record.Entry
	}
	return j.theirs(key)
}

// misfit is a landing record that may break the tree's shape.
type misfit struct {
	id       string   // of its conflict, which covers all that ours would replace
	above    []string // the keys of the directories that it lacks
	stranded []string // of the target's entries in the directory that it removes
	links    []string // of its other names, on either side
}

// misfits returns them by path.
func (j *joiner) misfits() map[string]misfit {
	found := map[string]misfit{}
	for key, record := range j.landing {
		var m misfit
		path, theirs := tree.Path(key), j.theirs(key)
		for dir, _ := filewire.Split(path); record.Entry != nil && dir != "" && !isDir(j.merged(tree.Key(dir))); dir, _ = filewire.Split(dir) {
			m.above = append(m.above, tree.Key(dir))
		}
		if isDir(theirs) && !isDir(record.Entry) {
			tree.Walk(j.txn, path, func(below index.Record) bool {
				if j.merged(below.Key) != nil {
					m.stranded = append(m.stranded, below.Key)
				}
				return j.merged(below.Key) != nil
			})
		}
		for _, entry := range []*index.Entry{record.Entry, theirs} {
			for i := 0; entry != nil && i < len(entry.Links); i++ {
				m.links = append(m.links, tree.Key(entry.Links[i]))
			}
		}
		var stamps []index.Stamp
		for _, other := range slices.Concat(m.above, m.stranded, m.links) {
			stamps = append(stamps, j.txn.Get(index.Files, other).Stamp)
		}
		if stamps != nil {
			m.id = branch.ConflictID(branch.Files, string(branch.TreeShape), path, fmt.Sprint(j.txn.Get(index.Files, key).Stamp, stamps))
			found[path] = m
		}
	}
	return found
}

// reshape carries out the choices, and returns the misfits that remain.
func (j *joiner) reshape(ctx context.Context) (map[string]misfit, error) {
	done := map[string]bool{}
	for {
		misfits, before := j.misfits(), len(done)
		for _, path := range slices.Sorted(maps.Keys(misfits)) {
			m := misfits[path]
			if _, lands := j.landing[tree.Key(path)]; !lands || done[m.id] || j.choice(m.id) == "" {
				continue
			}
			done[m.id] = true
			if j.choice(m.id) == branch.Theirs {
				j.leaveOut(path, m)
			} else if err := j.makeWay(ctx, path, m); err != nil {
				return nil, err
			}
		}
		if len(done) > before {
			continue
		}
		if more, err := j.keepRenamesWhole(ctx); !more {
			return misfits, err
		}
	}
}

func (j *joiner) leaveOut(path string, m misfit) {
	for _, key := range append(m.links, tree.Key(path)) {
		j.reject(key)
	}
	if m.above == nil {
		return
	}
	for key := range j.landing {
		if strings.HasPrefix(tree.Path(key), path+"/") {
			j.reject(key)
		}
	}
}

// reject carries out a choice of theirs at a key.
func (j *joiner) reject(key string) {
	for _, kept := range j.keep(key) {
		j.decided[kept] = branch.Theirs
	}
}

// keepAll is reject for all that lands at a path or below.
func (j *joiner) keepAll(dir string) {
	for _, key := range slices.Collect(maps.Keys(j.landing)) {
		if underPath(tree.Path(key), dir) {
			j.reject(key)
		}
	}
}

// keep leaves the target what it has at a key, with the directories above that. It returns their keys.
func (j *joiner) keep(key string) []string {
	keys := []string{key}
	for dir := parentKey(key); j.theirs(key) != nil && tree.Path(dir) != "" && !isDir(j.merged(dir)); dir = parentKey(dir) {
		keys = append(keys, dir)
	}
	for _, key := range keys {
		delete(j.landing, key)
		delete(j.made, key)
	}
	return keys
}

// makeWay lands the source's entries around a misfit, as the target's own writes.
func (j *joiner) makeWay(ctx context.Context, path string, m misfit) error {
	for _, key := range m.stranded {
		j.unlink(key)
		j.decided[tree.Key(path)] = branch.Ours
	}
	return j.Index.ReadCut(ctx, j.plan.Source, j.plan.Layers[0], func(ours index.Reader) error {
		for _, key := range slices.Concat(m.above, m.links) {
			if _, lands := j.landing[key]; !lands || j.decided[key] == branch.Ours { // for which it was only removed
				entry := ours.Get(index.Files, key).Entry
				if laterLink := j.keys[key] == nil && !slices.Contains(m.above, key); laterLink && forgets(j.plan, j.txn.Get(index.Files, key)) {
					entry = nil
				}
				j.landing[key], j.decided[key] = index.Record{Key: key, Entry: entry}, branch.Ours
			}
		}
		return nil
	})
}

// unlink removes one of the target's names. The file keeps those that the source has not changed.
func (j *joiner) unlink(key string) {
	entry := j.merged(key)
	j.landing[key], j.decided[key] = index.Record{Key: key}, branch.Ours
	j.forgetLink(key, entry, func(link string) bool { return j.landing[link].Origin == (index.Stamp{}) })
}

// forgetLink takes a name out of a file's list of links, at each of its keys that mend accepts.
func (j *joiner) forgetLink(key string, entry *index.Entry, mend func(link string) bool) {
	for i := 0; entry != nil && i < len(entry.Links); i++ {
		link := tree.Key(entry.Links[i])
		if other := j.merged(link); other != nil && mend(link) {
			rest := *other
			rest.Links = slices.DeleteFunc(slices.Clone(other.Links), func(name string) bool { return name == tree.Path(key) })
			if len(rest.Links) == 1 {
				rest.Links = nil
			}
			j.landing[link] = index.Record{Key: link, Entry: &rest}
		}
	}
}
