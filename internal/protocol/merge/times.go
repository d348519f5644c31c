package merge

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// A build tool trusts a built file that is newer than its inputs. After a merge, what either side has built lies
// beside inputs that only the other had. Times cannot tell an input from an output, but git can: it tracks the inputs.
//
// So each tracked file in which the sides differ ends up newer than all that either has built. One that lands gets
// the time of landing, as in a pull. One of the target's gets it too, if an untracked file lands that would hide it.
// A revert renews every file whose contents it replaces, since git need not track an input. All else keeps its time.
// See journal/file-times.md.

// timekeeper sets the times of one run of a merge, after its files have landed in the transaction.
// Theirs is the tree that programs have been using, and ours the one whose changes come to it. In a rebase, that is main.
type timekeeper struct {
	*landed
	ours index.Reader
	used func(read func(index.Reader) error) error // reads theirs, outside the transaction

	replaced  map[string]*index.Entry // what theirs had, at each key that has been written
	worktrees map[string]*worktree    // by each directory in them
	indexes   indexTally
}

// span has the oldest time that some files had in the source, and the newest that they have once landed.
type span struct{ oldest, newest int64 }

// justNow stands for the time of landing, until that is known.
const justNow = math.MaxInt64

// theirs returns what the target had before the merge.
func (t *timekeeper) theirs(key string) *index.Entry {
	if entry, written := t.replaced[key]; written {
		return entry
	}
	return t.merged(key)
}

func (t *timekeeper) setTimes(ctx context.Context, keys []string) error {
	t.worktrees = map[string]*worktree{}
	var inputs []string
	built := map[*worktree]span{} // the times of the untracked files that land in each
	for _, key := range keys {
		name, ours, theirs := tree.Path(key), t.merged(key), t.replaced[key]
		if dir, inside := splitGit(name); inside == "index" {
			if _, err := t.worktreeOf(ctx, dir); err != nil { // to be mended
				return err
			}
			continue
		} else if dir != "" || !isRegular(ours) || sameContents(ours, theirs) && ours.Modified == theirs.Modified {
			continue
		}
		w, err := t.worktreeOf(ctx, name)
		if err != nil {
			return err
		} else if w != nil && w.tracks(name) {
			if !sameContents(ours, theirs) || ours.Modified < theirs.Modified {
				inputs = append(inputs, key)
			}
			continue
		}
		landsAt := ours.Modified
		// All that the target has built from the merge's contents is newer than what a revert restores.
		if t.plan.Undo != nil && theirs != nil && !sameContents(ours, theirs) {
			inputs, landsAt = append(inputs, key), justNow
		}
		for ; w != nil; w = w.outer {
			built[w] = span{min(cmp.Or(built[w].oldest, ours.Modified), ours.Modified), max(built[w].newest, landsAt)}
		}
	}
	var last []string // to be newer than any untracked file that is renewed
	for w, times := range built {
		hidden, err := t.hiddenInputs(ctx, w, times, map[*worktree]bool{})
		if err != nil {
			return err
		} else if times.newest == justNow {
			last = append(last, hidden...)
		} else {
			inputs = append(inputs, hidden...)
		}
	}
	t.renew(inputs, last)
	for dir, w := range t.worktrees {
		if w != nil && w.root == dir {
			t.mendIndex(w)
		}
	}
	return nil
}

// hiddenInputs returns the target's tracked files that would look older than what lands, though that was not built from them.
// Either the source lacks them, or it took them in after it built. It reads outside the transaction, which would otherwise
// run again for any edit in the working tree. An edit that it misses is newer than what lands.
func (t *timekeeper) hiddenInputs(ctx context.Context, w *worktree, built span, seen map[*worktree]bool) (keys []string, _ error) {
	if seen[w] { // the indexes of several working trees around it may name it
		return nil, nil
	}
	seen[w] = true
	var submodules []string
	err := t.used(func(target index.Reader) error {
		keys, submodules = nil, nil
		for _, entry := range w.merged.Entries {
			key := tree.Key(filewire.Join(w.root, entry.Name))
			record := target.Get(index.Files, key)
			theirs := record.Entry
			if isDir(theirs) {
				submodules = append(submodules, tree.Path(key))
			} else if isRegular(theirs) && theirs.Modified <= built.newest {
				ours := t.ours.Get(index.Files, key).Entry
				if forgets(t.plan, record) || !sameContents(ours, theirs) || ours.Modified > built.oldest && (ours.Modified > theirs.Modified || built.newest == justNow) {
					keys = append(keys, key)
				}
			}
		}
		return nil
	})
	for _, root := range submodules {
		var inner *worktree
		var more []string
		if err == nil {
			inner, err = t.worktreeOf(ctx, root+"/.git")
		}
		if err == nil && inner != nil && inner.root == root {
			more, err = t.hiddenInputs(ctx, inner, built, seen)
		}
		keys = append(keys, more...)
	}
	return slices.DeleteFunc(keys, func(key string) bool { return !isRegular(t.merged(key)) }), err
}

// renew makes files look modified now, one group after another. Those of a group keep their order in time, since one may be
// built from another.
func (t *timekeeper) renew(groups ...[]string) {
	now := time.Now().UnixNano()
	next := now
	for _, keys := range groups {
		times := map[int64]bool{}
		for _, key := range keys {
			times[t.merged(key).Modified] = true
		}
		order := slices.Sorted(maps.Keys(times))
		for _, key := range keys {
			file := t.merged(key)
			if file.Modified >= now { // in the future, or renewed already
				continue
			}
			rank, _ := slices.BinarySearch(order, file.Modified)
			for _, name := range tree.PathsOf(tree.Path(key), file) {
				link := *t.merged(tree.Key(name))
				link.Modified, link.Changed = next+int64(rank), next+int64(rank)
				t.rewrite(tree.Key(name), &link)
			}
		}
		next += int64(len(order))
	}
}

// rewrite is restate, which also remembers what theirs had.
func (t *timekeeper) rewrite(key string, entry *index.Entry) {
	t.replaced[key] = t.theirs(key)
	t.restate(key, entry)
}
