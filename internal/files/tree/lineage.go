package tree

import (
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Beyond these, describing a lineage would cost more than the listings that it saves.
const (
	maxDiverged    = 4096    // directories
	maxMainChanges = 50_000  // keys
	maxPassedOver  = 200_000 // of a fork's ancestors' keys, in search of its own
)

// Lineage says which directories of the tree that a fork inherits are as main
// had them, and which of main's have changed between a version and then.
func (t *Tree) Lineage(ctx context.Context, view *branch.View, since branch.Version) (*filewire.LineageReply, error) {
	if view.Parent == nil {
		return nil, branch.ErrInvalid.Withf("main inherits nothing")
	}
	reply := &filewire.LineageReply{Changed: map[filewire.DirID]branch.Version{}}
	main, err := t.index.Diverged(ctx, view, index.Files, func(key string) string {
		reply.Diverged = append(reply.Diverged, listedIn(key))
		if len(reply.Diverged) > maxDiverged {
			return ""
		}
		return pastListing(key)
	})
	if err != nil || len(reply.Diverged) > maxDiverged {
		return &filewire.LineageReply{}, err
	}
	reply.Main = main
	if since == 0 || since >= main {
		return reply, nil
	}
	keys := 0
	reply.Complete, err = t.index.MainChanges(ctx, index.Files, since, main, func(key string, at branch.Version) bool {
		reply.Changed[listedIn(key)] = at
		keys++
		return keys < maxMainChanges
	})
	if !reply.Complete {
		reply.Changed = nil
	}
	return reply, err
}

// Touched returns the directories whose listings a branch has itself changed, and whether it has written no file at all.
// The first is nil for main, and if they are too many.
func (t *Tree) Touched(ctx context.Context, view *branch.View) (_ *filewire.Touched, pristine bool, err error) {
	if view.Parent == nil {
		return nil, false, nil
	}
	err = t.index.Read(ctx, view, func(r index.Reader) error { // which waits for a merge that is being revealed
		pristine = r.Get(index.Files, writtenKey).Stamp.Branch != view.Branch
		return nil
	})
	touched := &filewire.Touched{}
	if pristine || err != nil {
		return touched, pristine, err
	}
	complete, err := t.index.OwnKeys(ctx, view, index.Files, maxPassedOver, func(key string) string {
		touched.Dirs = append(touched.Dirs, listedIn(key))
		if len(touched.Dirs) > maxDiverged {
			return ""
		}
		return pastListing(key)
	})
	if !complete {
		return nil, false, err
	}
	slices.Sort(touched.Dirs)
	return touched, false, nil
}

// pastListing returns the first key after all those that are listed with one.
func pastListing(key string) string {
	dir, _, _ := strings.Cut(key, "\x00")
	_, next := entryRange(dir, "")
	return next
}

// listedIn returns the directory whose listing shows a key's record.
func listedIn(key string) filewire.DirID {
	dir, _, _ := strings.Cut(key, "\x00")
	return filewire.IDOfDir(dir)
}
