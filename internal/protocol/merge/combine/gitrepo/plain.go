package gitrepo

import (
	"errors"
	"io/fs"
	"slices"
)

// Plain reports whether landing the source's files as they are gives the target the right refs.
//
// It may not after an earlier Merge, which took in the meaning of the source's files and not the files. The two
// sides then spell one state differently, by another HEAD or with other refs packed, and what
// one of them writes next means something else beside the files of the other.
func Plain(r Request) (bool, error) {
	m := &merger{Request: r, left: maxBytes}
	m.base.dir, m.ours.dir, m.theirs.dir = r.Base, r.Ours, r.Theirs
	for _, s := range []*state{&m.base, &m.ours, &m.theirs} {
		if err := m.loadRefs(s); err != nil {
			return false, err
		}
	}
	return m.plain()
}

func (m *merger) plain() (bool, error) {
	landed := state{dir: overlay{m.Request}}
	if err := m.loadRefs(&landed); err != nil {
		return false, err
	}
	base, ours, theirs := m.base.refs, m.ours.refs, m.theirs.refs
	for _, name := range keys(base, ours, theirs, landed.refs) {
		if want, ok := choose(base[name], ours[name], theirs[name]); name != head && (!ok || want != landed.refs[name]) {
			return false, nil
		}
	}
	// Whichever branch is checked out, it must hold the commit that the index and the working tree go with.
	want, ok := choose(resolve(base, head), resolve(ours, head), resolve(theirs, head))
	return ok && want == resolve(landed.refs, head), nil
}

// overlay is the target's git directory once the source's files have landed as they are.
type overlay struct{ Request }

func (o overlay) Open(name string) (fs.File, error) {
	if o.Lands(name) {
		return o.Ours.Open(name)
	}
	return o.Theirs.Open(name)
}

func (o overlay) ReadDir(dir string) (entries []fs.DirEntry, _ error) {
	for i, side := range []fs.FS{o.Ours, o.Theirs} {
		listed, err := fs.ReadDir(side, dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		entries = append(entries, slices.DeleteFunc(listed, func(e fs.DirEntry) bool { return o.Lands(dir+"/"+e.Name()) != (i == 0) })...)
	}
	return entries, nil
}
