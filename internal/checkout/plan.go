package checkout

import (
	"cmp"
	"io/fs"
	"maps"
	"slices"
	"time"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// changes returns the paths at which the directory differs from the branch, or may, with each directory before its entries.
func (c *Checkout) changes() []string {
	changed := map[string]bool{}
	for path, was := range c.Remote {
		if path != "" && (was.Content != c.Local[path].Content || len(was.Sent) > 0) {
			changed[path] = true
		}
	}
	for path := range c.Local {
		if !c.Remote[path].Content.exists() {
			changed[path] = true
		}
	}
	return slices.Sorted(maps.Keys(changed))
}

// editable reports whether what the branch has at a path can be changed in place, and so keeps its inode, owner and extended attributes.
// A file with several names cannot: they are separate files here, and only this one has changed.
func (c *Checkout) editable(path string) bool {
	was, now := c.Remote[path], c.Local[path].Content
	return was.Content.exists() && now.exists() && was.Content.Mode.Type() == now.Mode.Type() && now.Mode.Type() != fs.ModeSymlink && !was.Linked
}

func (c *Checkout) needsBytes(path string) bool {
	was, now := c.Remote[path].Content, c.Local[path].Content
	return now.exists() && now.Mode.IsRegular() && now != was && (now.Sum != was.Sum || !c.editable(path))
}

// step is one op, and what the branch then has at its path.
type step struct {
	path  string
	op    filewire.Op
	after remote
}

// plan returns the steps that make the branch like the directory. The tree is whole after each, so they can be sent in parts.
func (c *Checkout) plan(changed []string, stored uploads) ([]step, error) {
	p := planner{Checkout: c, stored: stored, now: time.Now().UnixNano(), made: map[string]remote{}}
	changed = slices.DeleteFunc(slices.Clone(changed), func(path string) bool { return c.Remote[path].Content == c.Local[path].Content })
	var steps []step
	for _, path := range slices.Backward(changed) {
		if c.Remote[path].Content.exists() && !c.editable(path) && !c.replacesFile(path) {
			steps = append(steps, p.remove(path))
		}
	}
	for _, path := range changed {
		switch {
		case !c.Local[path].Content.exists():
		case c.editable(path):
			steps = append(steps, p.edit(path))
		default:
			if c.replacesFile(path) {
				steps = append(steps, p.remove(path))
			}
			made, err := p.create(path)
			if err != nil {
				return nil, err
			}
			steps = append(steps, made)
		}
	}
	return steps, nil
}

// replacesFile reports whether a path's removal needs no other first, and so can stand beside what takes its place.
func (c *Checkout) replacesFile(path string) bool {
	was := c.Remote[path].Content
	return was.exists() && !was.Mode.IsDir() && c.Local[path].Content.exists()
}

type planner struct {
	*Checkout
	stored uploads
	now    int64
	made   map[string]remote // new directories
}

func (p planner) op(verb filewire.Verb, path string) filewire.Op {
	return filewire.Op{Verb: verb, Path: p.inBranch(path), Time: p.now}
}

func (p planner) remove(path string) step { return step{path: path, op: p.op(filewire.Remove, path)} }

func (p planner) edit(path string) step {
	s, now := step{path, p.op(filewire.Update, path), p.Remote[path]}, p.Local[path]
	mode := now.Content.Mode
	if mode.IsDir() {
		mode |= s.after.Version.Mode & (fs.ModeSetgid | fs.ModeSticky)
	} else {
		s.after.Version.Changed = p.now
	}
	s.op.Edit.Mode, s.after.Version.Mode, s.after.Content, s.after.Sent = &mode, mode, now.Content, nil
	if p.needsBytes(path) {
		p.fill(&s)
	}
	return s
}

// create gives a new file its directory's owner, since this user's number means nothing in the branch.
func (p planner) create(path string) (s step, err error) {
	dirPath, _ := filewire.Split(path)
	dir, isNew := p.made[dirPath]
	if !isNew {
		dir = p.Remote[dirPath]
	}
	now := p.Local[path].Content
	s = step{path, p.op(filewire.Create, path), remote{Content: now, UID: dir.UID, GID: dir.GID}}
	s.op.Exclusive, s.op.Inode, s.op.Mode, s.op.UID, s.op.GID = true, filewire.NewInode(), now.Mode, dir.UID, dir.GID
	if now.Mode.Type() == fs.ModeSymlink {
		if s.op.To, err = p.root.Readlink(path); err != nil || bare(now.Mode, s.op.To) != now {
			return s, cmp.Or(err, errMoving(path))
		}
	}
	s.after.Version = (&filewire.File{Mode: now.Mode, Inode: s.op.Inode, Size: int64(len(s.op.To)), Modified: p.now, Changed: p.now}).Version()
	switch {
	case now.Mode.IsDir():
		p.made[path] = s.after
	case now.Mode.IsRegular():
		p.fill(&s)
	}
	return s, nil
}

// fill gives a step the bytes that were stored for its path.
func (p planner) fill(s *step) {
	writes := slices.SortedFunc(slices.Values(p.stored[s.path]), func(a, b filewire.Write) int { return cmp.Compare(a.Offset, b.Offset) })
	modified := p.Local[s.path].Stamp.Modified
	s.op.Edit.Keep, s.op.Edit.Writes, s.op.Edit.Modified = new(int64), writes, &modified
	s.after.Version.Modified, s.after.Version.Size = modified, 0
	for _, write := range writes {
		s.after.Version.Size += write.Stored.Size
	}
}
