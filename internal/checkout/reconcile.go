package checkout

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Conflict refuses a sync. It lists the paths that both the directory and the branch have changed.
type Conflict []string

func (c Conflict) Error() string {
	const most = 20
	more := ""
	if len(c) > most {
		more = fmt.Sprintf(" and %d more", len(c)-most)
	}
	return fmt.Sprintf("the branch has changed since the checkout at %q%s; check it out afresh beside this one, bring those changes into this one's files, and sync with --overwrite", []string(c[:min(len(c), most)]), more)
}

// reconcile looks at what the branch has now at some paths. A new version is no conflict if its content is what
// was there before, or what this checkout is about to send: overwriting that loses nothing.
func (c *Checkout) reconcile(ctx context.Context, doubted []string, overwrite bool) error {
	found, err := c.lookAgain(ctx, doubted)
	if err != nil {
		return err
	}
	if rest := c.giveWay(c.spareReaders(doubted, found), found); len(rest) < len(doubted) { // whose directories may no longer matter
		return c.reconcile(ctx, rest, overwrite)
	}
	if _, gone := found[""]; gone {
		return fmt.Errorf("%s no longer has the directory %q that was checked out", c.Branch, c.Path)
	}
	var conflict Conflict
	var renamed map[string]bool
	if !overwrite {
		if renamed, err = c.renamedOnOneSide(ctx, found); err != nil {
			return err
		}
	}
	for _, path := range slices.Sorted(maps.Keys(found)) {
		was, theirs, ours := c.remote.at(path), found.at(path).Content, c.Local[path]
		switch {
		case renamed[path]:
			conflict = append(conflict, path)
		case theirs == ours.Content, c.earlier.sent(path, theirs), c.onlyRead(path, theirs):
		case theirs == was.Content && !c.earlier.undone(path, was.Content, theirs):
		case !overwrite:
			conflict = append(conflict, path)
		}
	}
	if conflict, err = c.exceptRead(ctx, conflict, found); err != nil {
		return err
	}
	if len(conflict) > 0 {
		return conflict
	}
	c.learn(found)
	return nil
}

// exceptRead returns those of some paths at which the branch's new version is more than the work of a reader, with SQLite or git.
func (c *Checkout) exceptRead(ctx context.Context, all Conflict, found paths) (changed Conflict, _ error) {
	for _, path := range all {
		read, err := c.refreshedThere(ctx, path, found.at(path))
		if !read && err == nil {
			read, err = c.checkpointedThere(ctx, path, found)
		}
		if err != nil {
			return nil, err
		} else if !read {
			changed = append(changed, path)
		}
	}
	return changed, nil
}

// readThere writes the bytes of a regular file in the branch to w. It reports false if that has another version by now.
func (c *Checkout) readThere(ctx context.Context, path string, version filewire.Version, w io.Writer) (bool, error) {
	file, err := c.stat(ctx, path)
	if err != nil || file.Version() != version || file != nil && !file.Mode.IsRegular() {
		return false, err
	}
	if file != nil {
		err = c.session.Copy(ctx, w, file)
	}
	return err == nil, err
}

// giveWay leaves to another client each path that it has changed, and that was at most touched here, or passed through by renames. It returns the other paths.
func (c *Checkout) giveWay(doubted []string, found paths) (rest []string) {
	for _, path := range doubted {
		was, theirs, ours := c.remote.at(path), found.at(path), c.Local[path]
		_, differs := found[path]
		edited := ours.Content != was.Content || c.takenBack[path]
		if !differs || edited || theirs.Content == was.Content || c.earlier.mayHaveLost(path, ours, was, theirs) || c.isBound(path) {
			rest = append(rest, path)
			continue
		}
		c.yielded[path] = true
		if was.Content.exists() {
			c.remote[path].pair(ours.Stamp)
		}
	}
	return rest
}

// spareReaders leaves as the branch has it each path that was changed here only by reading, with SQLite or git.
// It takes those out of what was found, and returns the other paths.
func (c *Checkout) spareReaders(doubted []string, found paths) []string {
	return slices.DeleteFunc(slices.Clone(doubted), func(path string) bool {
		theirs := found.at(path)
		if _, differs := found[path]; !differs || !c.isOwnResidue(path, theirs.Content) && !c.onlyRefreshed(path) {
			return false
		}
		delete(found, path)
		c.spare(path, theirs.Version)
		return true
	})
}

// spare has a path pass for unchanged in this try, given the version that the branch has there.
func (c *Checkout) spare(path string, theirs filewire.Version) {
	delete(c.remote, path)
	if ours := c.Local[path]; ours.Content.exists() {
		c.remote[path] = &remote{Content: ours.Content}
		c.remote[path].pair(ours.Stamp)
	}
	c.spared[path] = theirs
}

// versionAt returns what the branch was last seen to have at a path.
func (c *Checkout) versionAt(path string) filewire.Version {
	if version, ok := c.spared[path]; ok {
		return version
	}
	return c.remote.at(path).Version
}

// learn takes what was found at some paths for what the changes replace. Whatever was in a directory that has gone has gone too.
func (c *Checkout) learn(found paths) {
	for path, now := range found {
		if ours := c.Local[path]; now != nil && now.Content == ours.Content { // then only a later time is worth sending
			now.Twin, now.Modified = ours.Stamp.File, min(now.Version.Modified, ours.Stamp.Modified)
		} else if now != nil {
			now.Twin, now.Modified = c.remote.at(path).Twin, now.Version.Modified
		}
	}
	if len(found) > 0 {
		for _, path := range slices.Sorted(maps.Keys(c.remote)) {
			dir, _ := filewire.Split(path)
			if above, ok := found[dir]; ok && (above == nil || !above.Content.Mode.IsDir()) {
				found[path] = nil
			}
		}
	}
	c.remote.update(found)
	if c.earlier != nil { // whose doubts the next state will not have, even if its commit does not land
		c.Base.update(found)
		c.earlier = nil
	}
	maps.Copy(c.learned, found)
}

// lookAgain returns what the branch has at those of the paths where it has another version, and at any directory above them that it has lost.
func (c *Checkout) lookAgain(ctx context.Context, doubted []string) (paths, error) {
	changed := map[string]bool{} // false for a directory that is only above one
	for _, path := range doubted {
		for dir, _ := filewire.Split(path); ; dir, _ = filewire.Split(dir) {
			if _, met := changed[dir]; met {
				break
			}
			changed[dir] = false
		}
		changed[path] = true
	}
	var mu sync.Mutex
	found := paths{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for path, itself := range changed {
		group.Go(func() error {
			file, err := c.stat(ctx, path)
			if err != nil || file.Version() == c.remote.at(path).Version || !itself && file != nil && file.Mode.IsDir() {
				return err
			}
			var now *remote
			if file != nil {
				now = remoteOf(file, content{})
				now.Content, err = c.read(ctx, file, io.Discard)
			}
			mu.Lock()
			defer mu.Unlock()
			found[path] = now
			return err
		})
	}
	return found, group.Wait()
}
