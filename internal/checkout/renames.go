package checkout

import (
	"context"
	"maps"
	"slices"
	"strings"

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
	names, err := c.seek(ctx, removed)
	if err != nil {
		return nil, err
	}
	lost := map[uint64][]string{} // the last parts of the other links that the branch lacks, which may have gone with their directories
	for path, was := range c.remote {
		if gone, sought := removed[was.Version.Inode]; sought && !slices.Contains(gone, path) && !names[was.Version.Inode][path] {
			_, name := filewire.Split(path)
			lost[was.Version.Inode] = append(lost[was.Version.Inode], name)
		}
	}
	for inode, gone := range removed {
		maps.DeleteFunc(names[inode], func(path string, _ bool) bool {
			_, name := filewire.Split(path)
			ours := c.Local[path].Content
			return c.remote.at(path).Version.Inode == inode || ours.exists() && ours == found.at(path).Content || slices.Contains(lost[inode], name)
		})
		for _, path := range gone {
			renamed[path] = len(names[inode]) > 0
		}
	}
	return renamed, nil
}

// outside stands for any path that is not under the checkout's root.
const outside = "/"

// seek returns the paths at which the branch has some files, by inode number. Nothing is indexed by that. A TrackCall finds what
// the branch has moved, even meanwhile. A listing finds what a reset or a rebase has, and all of a file's hard links.
func (c *Checkout) seek(ctx context.Context, files map[uint64][]string) (map[uint64]map[string]bool, error) {
	names := map[uint64]map[string]bool{}
	var sought []filewire.Tracked
	for inode, old := range files {
		names[inode] = map[string]bool{}
		sought = append(sought, filewire.Tracked{Path: c.inBranch(old[0]), File: &filewire.File{Inode: inode}, Since: 1})
	}
	all := listing{}
	if _, err := c.list(ctx, all); err != nil {
		return nil, err
	}
	for path, file := range all {
		if names[file.Inode] != nil && !file.Mode.IsDir() {
			names[file.Inode][path] = true
		}
	}
	for some := range slices.Chunk(sought, partSteps) {
		reply, err := filewire.Call(ctx, c.session, filewire.TrackCall, filewire.TrackRequest{Files: some, Locate: true})
		if err != nil {
			return nil, err
		}
		for i, now := range *reply {
			path, inside := strings.CutPrefix(now.Path, strings.TrimPrefix(c.Path+"/", "/"))
			if !inside {
				path = outside
			}
			if now.File != nil {
				names[some[i].File.Inode][path] = true
			}
		}
	}
	return names, nil
}
