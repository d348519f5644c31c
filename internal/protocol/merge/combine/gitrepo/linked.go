package gitrepo

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
)

// A linked working tree has its own HEAD and index, under worktrees/, and shares the repository's refs and objects.

// Linked returns a linked working tree's git directory as if it were a whole one.
func Linked(own, common fs.FS) fs.FS { return linked{own, common} }

type linked struct{ own, common fs.FS }

func (l linked) holder(name string) fs.FS {
	top, _, _ := strings.Cut(strings.TrimPrefix(name, "logs/"), "/")
	if slices.Contains([]string{"refs", "packed-refs", "reftable", "objects", "shallow", "config"}, top) {
		return l.common
	}
	return l.own
}

func (l linked) Open(name string) (fs.File, error) { return l.holder(name).Open(name) }

func (l linked) ReadDir(name string) ([]fs.DirEntry, error) { return fs.ReadDir(l.holder(name), name) }

func (s state) linkedHeads() []string {
	heads, _ := fs.Glob(s.dir, "worktrees/*/HEAD") // the pattern is valid
	return heads
}

// linkedStayWhole reports whether each linked working tree would be on the commit that its index and files go with.
func (m *merger) linkedStayWhole(landed state) (bool, error) {
	for _, file := range append(m.ours.linkedHeads(), m.theirs.linkedHeads()...) {
		var commits [4]plumbing.Hash
		for i, side := range []state{m.base, m.ours, m.theirs, landed} {
			value, err := m.left.read(side.dir, file)
			if err != nil {
				return false, err
			}
			refs := maps.Clone(side.refs)
			refs[head] = strings.TrimSpace(string(value))
			commits[i] = resolve(refs, head)
		}
		if want, ok := choose(commits[0], commits[1], commits[2]); ok && want != commits[3] {
			return false, nil
		}
	}
	return true, nil
}

// checkNotElsewhere refuses to move a branch under a linked working tree, whose files and index would stay behind.
func (m *merger) checkNotElsewhere(refs map[string]string) error {
	for i, side := range []state{m.theirs, m.ours} {
		heads, _ := fs.Glob(side.dir, "worktrees/*/HEAD") // the pattern is valid
		for _, file := range heads {
			if isOurs := m.Own[path.Join(path.Dir(file), "index")]; isOurs != (i == 1) {
				continue
			}
			value, err := m.left.read(side.dir, file)
			if name := strings.TrimPrefix(strings.TrimSpace(string(value)), symbolic); err != nil || refs[name] != side.refs[name] {
				return cmp.Or(err, fmt.Errorf("%q is checked out in a linked working tree", name))
			}
		}
	}
	return nil
}
