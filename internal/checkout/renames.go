package checkout

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// renamedOnOneSide returns the paths that both sides have emptied, and whose file one of them has under a name that the other lacks.
// The two do not agree, though they have the same there.
func (c *Checkout) renamedOnOneSide(ctx context.Context, found paths) (map[string]bool, error) {
	emptied, renamed := map[string]bool{}, map[string]bool{}
	for path, now := range found {
		if now == nil && !c.Local[path].Content.exists() {
			emptied[path] = true
		}
	}
	if len(emptied) == 0 {
		return renamed, nil
	}
	for path, from := range c.trace(false).origin {
		renamed[from] = emptied[from] && found[path] == nil
		delete(emptied, from)
	}
	removed := map[uint64][]string{}
	for path := range emptied {
		if was := c.remote.at(path); !was.Content.Mode.IsDir() {
			removed[was.Version.Inode] = append(removed[was.Version.Inode], path)
		}
	}
	if len(removed) == 0 {
		return renamed, nil
	}
	if err := c.seekOutside(ctx, removed, renamed); err != nil {
		return nil, err
	}
	// Nothing is indexed by inode number, and a reset or a rebase brings renames that are not among the branch's writes.
	return renamed, c.walkBranch(ctx, func(path string, inode uint64) {
		ours := c.Local[path].Content
		if c.remote.at(path).Version.Inode == inode || ours.exists() && ours == found.at(path).Content {
			return
		}
		for _, from := range removed[inode] {
			renamed[from] = true
		}
	})
}

// seekOutside marks as renamed each of some files, by inode number, that the branch has moved out of the checkout's root.
func (c *Checkout) seekOutside(ctx context.Context, files map[uint64][]string, renamed map[string]bool) error {
	var sought []filewire.Tracked
	for inode, names := range files {
		if was := c.remote.at(names[0]); c.Path != "" && was.Content.Mode.IsRegular() && !was.Linked {
			sought = append(sought, filewire.Tracked{Path: c.inBranch(names[0]), File: &filewire.File{Inode: inode}, Since: 1})
		}
	}
	for some := range slices.Chunk(sought, partSteps) {
		reply, err := filewire.Call(ctx, c.session, filewire.TrackCall, filewire.TrackRequest{Files: some, Locate: true})
		if err != nil {
			return err
		}
		for i, now := range *reply {
			renamed[files[some[i].File.Inode][0]] = now.File != nil && !strings.HasPrefix(now.Path, c.Path+"/")
		}
	}
	return nil
}

// walkBranch visits all but the directories that the branch has under the checkout's root, one at a time.
func (c *Checkout) walkBranch(ctx context.Context, visit func(path string, inode uint64)) error {
	for dirs := []string{""}; len(dirs) > 0; {
		var mu sync.Mutex
		var below []string
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(atOnce)
		for _, dir := range dirs {
			group.Go(func() error {
				files, err := c.entries(ctx, dir)
				if dir != "" && isAny(err, branch.ErrNotFound, filewire.ErrNotDir) { // it has just gone, maybe to where the walk has been
					return branch.ErrMoved
				}
				mu.Lock()
				defer mu.Unlock()
				for _, file := range files {
					if path := filewire.Join(dir, file.Name); file.Mode.IsDir() {
						below = append(below, path)
					} else {
						visit(path, file.Inode)
					}
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		dirs = below
	}
	return nil
}
