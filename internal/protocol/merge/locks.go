package merge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// Git changes a file by writing NAME.lock and renaming that over it. Whatever lands meanwhile is lost, and the next commit then takes it
// out of the history. So no index or ref lands, by any way, while a lock stands in the tree that programs will go on using: the
// target, or in a rebase the source. A lock that a fork or a merge has copied has no holder, and counts for nothing.

// lockPatience is how long after git took a lock a merge still waits for it, and does not refuse.
const lockPatience = 10 * time.Second

// errHeldGit is a rebase's ErrBusy. It holds the branch's writers, git among them, so it must let go before it tries again.
var errHeldGit = errors.New("git is at work in the branch; try again")

func (j *joiner) isLock(key string) bool { return strings.HasSuffix(key, ".lock") && j.isGits(key) }

// isHeld reports whether a record is a lock that a program in a branch has made.
func isHeld(lock index.Record, in *branch.View) bool {
	for view := in; lock.Entry != nil && view != nil; view = view.Parent {
		if view.Branch == lock.Stamp.Branch {
			return view.Handle() == in.Handle()
		}
	}
	return false
}

// await has the merge tried again if a lock is new enough to be a running command's.
func (j *joiner) await(lock index.Record) error {
	switch {
	case time.Since(time.Unix(0, lock.Entry.Modified)).Abs() >= lockPatience:
		return nil
	case j.plan.Rebasing:
		return fmt.Errorf("%w: %w", errHeldGit, branch.ErrBusy)
	}
	return &index.Obstacle{Space: index.Files, Key: lock.Key, Err: branch.ErrBusy.Withf("git holds %q in the target; try again", tree.Path(lock.Key))}
}

// settleLocks decides the locks themselves. The source's land only in a rebase, in which main's do not come along.
func (j *joiner) settleLocks() error {
	for _, ours := range slices.Concat(j.news, j.apart) {
		if !j.isLock(ours.Key) {
			continue
		}
		delete(j.conflicts, ours.Key)
		theirs := j.txn.Get(index.Files, ours.Key)
		if isHeld(theirs, j.plan.Target) {
			if err := j.await(theirs); err != nil {
				return err
			}
			continue
		}
		switch {
		case j.plan.Rebasing && isHeld(ours, j.plan.Source):
			j.restore(ours)
		case ours.Entry != nil || theirs.Entry != nil:
			j.landing[ours.Key] = index.Record{Key: ours.Key}
		}
	}
	return nil
}

// respectLocks comes after all else has been decided.
func (j *joiner) respectLocks(ctx context.Context) error {
	keys := slices.Sorted(maps.Keys(j.landing))
	if !j.plan.Rebasing {
		return j.checkLocks(j.txn, j.plan.Target, keys)
	}
	for _, record := range j.apart {
		keys = append(keys, record.Key)
	}
	return j.Index.ReadCut(ctx, j.plan.Source, j.plan.Layers[0], func(source index.Reader) error { return j.checkLocks(source, j.plan.Source, keys) })
}

// checkLocks takes the tree that programs are using, and the keys at which the merged one may differ.
func (j *joiner) checkLocks(used index.Reader, view *branch.View, keys []string) error {
	for _, key := range keys {
		dir, locks := j.locksOf(tree.Path(key))
		for _, name := range locks {
			lock := used.Get(index.Files, tree.Key(name))
			if !isHeld(lock, view) {
				continue
			} else if was, now := used.Get(index.Files, key).Entry, j.merged(key); was == now || sameContents(was, now) {
				break
			} else if err := j.await(lock); err != nil {
				return err
			} else if j.merged(lock.Key) != nil {
				j.repository(dir, nil).refuse(fmt.Errorf("git holds %q; remove it if no git command is running", name))
			}
		}
	}
	return nil
}

// locksOf returns the locks that bar a change to an index or a ref, and its git directory. Other paths have none.
func (j *joiner) locksOf(name string) (dir string, locks []string) {
	dir, _ = j.gitDir(name)
	if _, inside := splitGit(name); dir == "" && strings.HasPrefix(inside, "worktrees/") {
		dir = path.Dir(name)
	}
	whole := []string{"index", "HEAD", "packed-refs", "reftable/tables.list"}
	if inside := strings.TrimPrefix(name, dir+"/"); dir == "" || !slices.Contains(whole, inside) && !strings.HasPrefix(inside, "refs/") {
		return "", nil
	}
	for _, file := range whole {
		locks = append(locks, dir+"/"+file+".lock")
	}
	return dir, append(locks, name+".lock")
}
