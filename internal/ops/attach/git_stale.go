package attach

// A rescan lets an outside change win. But an index says what the next commit will have, so one that is older than the commit which
// main has checked out would take that commit back. Where that may be so, a rescan adopts nothing.

import (
	"cmp"
	"context"
	pathpkg "path"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// checkIndexes refuses a rescan that would adopt such an index, and notes those whose outside changes may win.
func (r *rescan) checkIndexes(ctx context.Context) error {
	r.winning = map[string]index.Stamp{}
	check := func(names []string) error {
		for _, name := range names {
			if !r.mayBeGitIndex(name) {
				continue
			}
			if err := r.checkIndex(ctx, name); err != nil {
				return err
			}
		}
		return nil
	}
	// One that both sides have added has no placed record, and is marked once write-back has tried it.
	return cmp.Or(r.eachPage(ctx, placed, check), r.eachPage(ctx, mark, check))
}

func (r *rescan) checkIndex(ctx context.Context, name string) error {
	p, err := r.current(ctx, name)
	if err == nil && !p.written() { // which settles one that was only refreshed, or removed
		if err = r.writeThrough(ctx, []string{name}); err == nil {
			p, err = r.current(ctx, name)
		}
	}
	if err != nil || p.main.Entry == nil {
		return err
	}
	item, err := r.look(ctx, name)
	if err != nil {
		return err
	}
	if _, changed := r.changeAt(ctx, p, item); changed == nil {
		r.winning[name] = p.main.Stamp // only a version of main's that is lost can then be replaced
		return nil
	} else if !isOutside(changed) {
		return changed
	}
	staged, err := r.stagedBy(ctx, item)
	if err != nil {
		return err
	}
	// A git that had read the index just before write-back replaced it puts that back.
	putBack := isGitIndex(p.placed.Entry) && staged == p.placed.Entry.Meta[formerKey]
	if staged != "" && (!p.written() || putBack) {
		if moved, err := r.headMovedOutside(ctx, pathpkg.Dir(name), !p.written()); err != nil {
			return err
		} else if !moved {
			return branch.ErrInvalid.Withf("nothing was adopted, because git's index %q was changed outside Tine and may lack main's latest commits, which the next commit would then undo. "+
				"Note what 'git diff --cached' shows in the real tree, remove that file, and rescan. Then run 'git reset' in a mount of main, and stage it again there", name)
		}
	}
	r.winning[name] = p.main.Stamp
	return nil
}

// headMovedOutside reports whether a rescan would give main the real tree's commit in a git directory, as after a commit there. With
// inPlaceOfMains, main must have moved it too, and write-back not: else that outside commit may have been made with main's as its parent.
func (r *rescan) headMovedOutside(ctx context.Context, dir string, inPlaceOfMains bool) (bool, error) {
	p, err := r.current(ctx, dir+"/HEAD")
	if err != nil || p.main.Entry == nil {
		return false, err
	}
	room := holding{room: r.indexRoom[0]}
	head, err := r.readWhole(ctx, &room, p.main.Entry.Extents)
	room.release()
	if isOutside(err) { // an original that has been replaced, so nothing says what it named
		return false, nil
	} else if err != nil {
		return false, err
	}
	if ref, symbolic := strings.CutPrefix(strings.TrimSpace(string(head)), "ref: "); symbolic {
		if pathpkg.Base(pathpkg.Dir(dir)) == "worktrees" { // a linked one has its repository's branches
			dir = pathpkg.Dir(pathpkg.Dir(dir))
		}
		if slices.Contains(strings.Split(ref, "/"), "..") {
			return false, nil
		}
		if p, err = r.current(ctx, pathpkg.Join(dir, ref)); err != nil {
			return false, err
		}
	}
	item, err := r.look(ctx, p.name)
	if err != nil || item == nil || inPlaceOfMains && p.written() {
		return false, err
	}
	if p.placed.Entry == nil {
		return true, nil
	}
	same, err := r.sameContents(ctx, p.placed.Entry, item)
	return !same, err
}

// checkWins refuses an index whose outside change has met one of main's since checkIndexes.
func (r *rescan) checkWins(p *path) error {
	contested := p.main.Entry != nil && !p.written()
	if contested && r.mayBeGitIndex(p.name) && r.winning[p.name] != p.main.Stamp {
		return branch.ErrBusy.Withf("%q is being written back; try again", p.name)
	}
	return nil
}
