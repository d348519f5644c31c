package checkout

import (
	"cmp"
	"crypto/rand"
	"io/fs"
	"maps"
	"slices"
	"time"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// step is one op, and what the branch then has at each path that it changes.
type step struct {
	op    filewire.Op
	after paths
}

// node is one of the branch's files, where the steps so far have left it.
type node struct {
	remote
	parent  *node
	name    string
	entries map[string]*node
	stays   bool // the directory has it, here or elsewhere
}

func (n *node) path() string {
	if n.parent == nil {
		return ""
	}
	return filewire.Join(n.parent.path(), n.name)
}

func (n *node) moveTo(dir *node, name string) {
	if n.parent != nil {
		delete(n.parent.entries, n.name)
	}
	if dir.entries == nil {
		dir.entries = map[string]*node{}
	}
	n.parent, n.name, dir.entries[name] = dir, name, n
}

// all returns what is in n, and then n.
func (n *node) all() (nodes []*node) {
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		nodes = append(nodes, n.entries[name].all()...)
	}
	return append(nodes, n)
}

// planner plays the steps on a model of the branch's tree, which is whole after each. So they can be sent in parts.
type planner struct {
	*tracing
	stored  uploads
	largest int // of the directories that one step renames, in names
	now     int64
	steps   []step
}

// plan returns the steps that make the branch like the directory. It puts each file in its place, from the top down, and then removes what is left over.
func (t *tracing) plan(stored uploads, largest int) ([]step, error) {
	p := &planner{tracing: t, stored: stored, largest: largest, now: time.Now().UnixNano()}
	root := &node{remote: t.remote.at(""), stays: true}
	before, placed := map[string]*node{"": root}, map[string]*node{"": root}
	for _, path := range slices.Sorted(maps.Keys(t.remote)) {
		if dir, name := filewire.Split(path); path != "" && before[dir] != nil {
			before[path] = &node{remote: t.remote.at(path), stays: t.claimed[path]}
			before[path].moveTo(before[dir], name)
		}
	}
	delete(before, "")
	for _, path := range t.paths {
		dir, name := filewire.Split(path)
		var err error
		if placed[path], err = p.place(before[t.origin[path]], placed[dir], name, path); err != nil {
			return nil, err
		}
	}
	for _, n := range root.all() {
		if !n.stays {
			p.remove(n)
		}
	}
	return p.steps, nil
}

// place gives a name in dir what the directory has at a path. That comes from n, unless it is nil.
func (p *planner) place(n, dir *node, name, path string) (*node, error) {
	if n == nil || dir.entries[name] != n {
		if n != nil && len(n.all()) > p.largest { // its entries go one by one
			n.stays, n = false, nil
		}
		p.vacate(dir, name)
		if n == nil {
			return p.create(dir, name, path)
		}
		p.rename(n, dir, name)
	}
	if p.Local[path].differs(n.remote) {
		p.edit(n, path)
	}
	return n, nil
}

// vacate frees a name. What has it is removed, or set aside if some of it has yet to be placed.
func (p *planner) vacate(dir *node, name string) {
	n := dir.entries[name]
	if n == nil {
		return
	}
	all := n.all()
	if slices.ContainsFunc(all, func(each *node) bool { return each.stays }) {
		p.rename(n, dir, ".tine-"+rand.Text())
		return
	}
	for _, each := range all {
		p.remove(each)
	}
}

func (p *planner) op(verb filewire.Verb, n *node) filewire.Op {
	return filewire.Op{Verb: verb, Path: p.inBranch(n.path()), Time: p.now}
}

func (p *planner) remove(n *node) {
	p.steps = append(p.steps, step{p.op(filewire.Remove, n), paths{n.path(): nil}})
	delete(n.parent.entries, n.name)
}

func (p *planner) rename(n, dir *node, name string) {
	s, all := step{p.op(filewire.Rename, n), paths{}}, n.all()
	for _, each := range all {
		s.after[each.path()] = nil
	}
	n.moveTo(dir, name)
	for _, each := range all {
		if each.Linked {
			each.Version.Changed = p.now
		}
		s.after[each.path()] = new(each.remote)
	}
	s.op.To, s.op.Exclusive = p.inBranch(n.path()), true
	p.steps = append(p.steps, s)
}

// edit keeps a file's owner and extended attributes. It becomes another file if it has here, or if it is to differ from its other names.
func (p *planner) edit(n *node, path string) {
	op, now := p.op(filewire.Update, n), p.Local[path]
	mode := now.Content.Mode
	switch {
	case mode.IsDir():
		mode |= n.Version.Mode & (fs.ModeSetgid | fs.ModeSticky)
	case n.Linked && now.Content != n.Content || n.Twin != now.Stamp.File:
		op.Verb, op.Inode = filewire.Replace, filewire.NewInode()
		n.Version.Inode, n.Linked = op.Inode, false
		fallthrough
	default:
		n.Version.Changed = p.now
	}
	if now.Content != n.Content {
		op.Edit.Mode, n.Version.Mode = &mode, mode
	}
	p.finish(op, n, path)
}

// create gives a new file its directory's owner, since this user's number means nothing in the branch.
func (p *planner) create(dir *node, name, path string) (_ *node, err error) {
	n, now := &node{remote: remote{UID: dir.UID, GID: dir.GID}, stays: true}, p.Local[path].Content
	n.moveTo(dir, name)
	op := p.op(filewire.Create, n)
	op.Exclusive, op.Inode, op.Mode, op.UID, op.GID = true, filewire.NewInode(), now.Mode, n.UID, n.GID
	if now.Mode.Type() == fs.ModeSymlink {
		if op.To, err = p.root.Readlink(path); err != nil || bare(now.Mode, op.To) != now {
			return nil, cmp.Or(err, errMoving(path))
		}
	}
	n.Version = (&filewire.File{Mode: now.Mode, Inode: op.Inode, Size: int64(len(op.To)), Modified: p.now, Changed: p.now}).Version()
	p.finish(op, n, path)
	return n, nil
}

// finish gives an op a regular file's time, and the bytes that were stored for it, and makes it a step.
func (p *planner) finish(op filewire.Op, n *node, path string) {
	now := p.Local[path]
	if now.Content.Mode.IsRegular() {
		op.Edit.Modified, n.Version.Modified = &now.Stamp.Modified, now.Stamp.Modified
	}
	if p.needsBytes(path) {
		op.Edit.Keep, n.Version.Size = new(int64), 0
		op.Edit.Writes = slices.SortedFunc(slices.Values(p.stored[path]), func(a, b filewire.Write) int { return cmp.Compare(a.Offset, b.Offset) })
		for _, write := range op.Edit.Writes {
			n.Version.Size = write.Offset + write.Stored.Size
		}
	}
	n.Content = now.Content
	p.describe(&n.remote, path)
	n.pair(now.Stamp)
	p.steps = append(p.steps, step{op, paths{path: new(n.remote)}})
}
