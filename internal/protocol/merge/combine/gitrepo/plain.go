package gitrepo

import (
	"errors"
	"io/fs"
	"slices"
)

// Verdict says whether the source's files may land as they are.
//
// They may not after an earlier Merge, which took in the meaning of the source's files and not the files. The two
// sides then spell one state differently, by another HEAD or with other refs packed, and what
// one of them writes next means something else beside the files of the other. The same goes for a revert after git gc.
type Verdict struct {
	Plain    bool // that gives the right refs
	KeepsLog bool // and takes no entry from the reflog
}

// Judge returns the Verdict alone, for which it reads no index and no object.
func Judge(r Request) (Verdict, error) {
	m, err := readRefs(r)
	if err != nil {
		return Verdict{}, err
	}
	return m.judge()
}

func readRefs(r Request) (*merger, error) {
	m := &merger{Request: r, left: maxBytes}
	m.base.dir, m.ours.dir, m.theirs.dir = r.Base, r.Ours, r.Theirs
	return m, errors.Join(m.loadRefs(&m.base), m.loadRefs(&m.ours), m.loadRefs(&m.theirs))
}

func (m *merger) judge() (v Verdict, err error) {
	if v.Plain, err = m.plain(); err == nil {
		v.KeepsLog, err = m.keepsLog()
	}
	return v, err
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
	if m.Own != nil && m.takesOurHead() && landed.refs[head] != ours[head] {
		return false, nil
	}
	// Whichever branch is checked out, it must hold the commit that the index and the working tree go with.
	want, ok := choose(resolve(base, head), resolve(ours, head), resolve(theirs, head))
	if !ok || want != resolve(landed.refs, head) {
		return false, nil
	}
	return m.linkedStayWhole(landed)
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
