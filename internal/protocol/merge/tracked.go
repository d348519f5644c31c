package merge

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// What git has committed and staged has a say in the files that it tracks. Package gitrepo has that rule.

// worktree returns the three sides of the repository's working tree.
func (r repository) worktree(ctx context.Context, base, ours index.Reader, failure *error) *gitrepo.Worktree {
	side := func(reader index.Reader) func(string) *gitrepo.File {
		return func(name string) *gitrepo.File {
			return r.space.gitFile(ctx, reader.Get(index.Files, r.fileKey(name)).Entry, failure)
		}
	}
	w := &gitrepo.Worktree{Base: side(base), Ours: side(ours), Theirs: side(r.txn), FromSource: r.isFromSource, Hashes: r.space.hashes}
	w.LeavesOut = func(name string) bool {
		if r.plan.Since == nil {
			return false
		}
		m, err := r.pasts.sidesOf(ctx, r.txn, r.fileKey(name))
		*failure = cmp.Or(*failure, err)
		return r.pasts.horizon().PruneAll(m, nil).LeavesOut()
	}
	for _, record := range r.news {
		if name, inside := r.inWorktree(record.Key); inside {
			w.Written = append(w.Written, name)
		}
	}
	return w
}

func (r repository) fileKey(name string) string { return tree.Key(filewire.Join(r.root, name)) }

func (r repository) inWorktree(key string) (name string, inside bool) {
	return strings.CutPrefix(tree.Path(key), strings.TrimPrefix(r.root+"/", "/"))
}

// gitFile notes the store's failures apart, since they say nothing of the repository.
func (s Space) gitFile(ctx context.Context, entry *index.Entry, failure *error) *gitrepo.File {
	if entry == nil || entry.Mode.Type()&^fs.ModeSymlink != 0 {
		return nil
	}
	write := func(w io.Writer) (err error) {
		if !entry.Mode.IsRegular() {
			_, err = io.WriteString(w, entry.Target)
		} else if err = s.blobs.Read(ctx, w, entry.Extents, 0, entry.Size); err != nil {
			*failure = err
		}
		return err
	}
	file := &gitrepo.File{Mode: entry.Mode, Size: entry.Size, Stat: statOf(entry), WriteTo: write, Identity: entry.Target + extentsOf(entry)}
	for _, extent := range entry.Extents {
		if extent.Hole() {
			file.Holes += extent.Length
		}
	}
	return file
}

func (r repository) isFromSource(name string) (own bool) {
	writer := originOf(r.plan, r.txn.Get(index.Files, r.fileKey(name))).Branch
	r.Manifest.Read(func(s *manifest.State) { own = s.Branch(writer).Handle() == r.plan.Source.Handle() })
	return own
}

// followFates overrules what has been made of some files. Unless it joins, it only makes conflicts and carries out the choices for them.
func (r repository) followFates(fates map[string]gitrepo.Fate, source index.Reader, joins bool) {
	for _, name := range slices.Sorted(maps.Keys(fates)) {
		fate, key := fates[name], r.fileKey(name)
		if filewire.CheckPath(tree.Path(key)) != nil || r.isGits(key) || r.excludes(key, nil) {
			continue
		} else if k := r.keys[key]; k != nil && k.verdict == ancestry.Conflict && r.sideAt(key) != "" { // that has been carried out
			continue
		}
		ours, theirs := source.Get(index.Files, key), r.theirs(key)
		if linked := ours.Entry != nil && ours.Entry.Links != nil || theirs != nil && theirs.Links != nil; linked && r.sideAt(key) == "" {
			fate.Refusal = errAttributes.Error()
		}
		if !joins && r.sideAt(key) == "" {
			fate.Refusal = undoesCommitted
		}
		delete(r.conflicts, key)
		delete(r.made, key)
		r.joined = slices.DeleteFunc(r.joined, func(joined branch.Joined) bool { return joined.Key == tree.Path(key) })
		switch {
		case fate.Refusal != "":
		case fate.Take == branch.Theirs:
			r.overrule(key)
		case fate.Take == branch.Ours:
			r.restore(ours)
		default:
			fate.Refusal = r.checkOut(key, fate)
		}
		if fate.Refusal != "" {
			r.keep(key)
			r.conflicts[key] = branch.Conflict{
				ID: r.conflictID(key), Store: branch.Files, Kind: branch.BothChanged, Key: tree.Path(key), Detail: fate.Refusal,
				Base: tree.Describe(theirs), Ours: tree.Describe(ours.Entry), Theirs: tree.Describe(theirs),
			}
		}
		for dir := parentKey(key); r.landing[key].Entry != nil && tree.Path(dir) != "" && r.merged(dir) == nil; dir = parentKey(dir) {
			r.landing[dir] = index.Record{Key: dir, Entry: source.Get(index.Files, dir).Entry}
		}
	}
}

// overrule keeps the target's version of a key as a choice does, so that the source's counts as received.
func (j *joiner) overrule(key string) {
	for _, kept := range j.keep(key) {
		if k := j.keys[kept]; k != nil {
			k.overruled = k.verdict == ancestry.Land
		}
	}
}

// checkOut gives the target's file other contents, or returns a refusal.
func (r repository) checkOut(key string, fate gitrepo.Fate) (refusal string) {
	entry := *r.theirs(key)
	entry.Mode &= fs.ModePerm
	if executable := entry.Mode&0o100 != 0; fate.Executable && !executable {
		entry.Mode |= entry.Mode & 0o444 >> 2
	} else if executable && !fate.Executable {
		entry.Mode &^= 0o111
	}
	entry.Inode, entry.Modified, entry.Changed, entry.Vouched = filewire.NewInode(), r.now.UnixNano(), r.now.UnixNano(), false
	if len(fate.Contents) > combine.MaxText {
		return combine.ErrTooLarge.Error()
	} else if err := r.make(key, &entry, fate.Contents); err != nil {
		return err.Error()
	}
	r.joined = append(r.joined, branch.Joined{Store: branch.Files, Kind: branch.Lines, Key: tree.Path(key)})
	return ""
}
