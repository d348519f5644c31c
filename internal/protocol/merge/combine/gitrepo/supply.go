package gitrepo

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
)

// Supply returns the objects that a target needs, besides those that it is getting, if some of the source's files land as they are.
func Supply(ours, theirs fs.FS, lands func(name string) bool) (_ Result, err error) {
	m := &merger{Result: Result{Write: map[string][]byte{}}, left: maxBytes}
	for dir, s := range map[*fs.FS]*state{&ours: &m.ours, &theirs: &m.theirs} {
		if *s, err = m.load(*dir); err != nil {
			return Result{}, err
		}
	}
	m.objects = newObjects(m.ours, m.theirs, &m.left)
	for name, value := range m.ours.refs {
		if !strings.HasPrefix(value, "ref: ") && (lands(name) || lands("packed-refs")) {
			m.objects.want(plumbing.NewHash(value))
		}
	}
	for name, entry := range m.ours.index.entries {
		if lands("index") && entry.Mode != filemode.Submodule && !entry.IntentToAdd && stagedOf(entry) != stagedOf(m.theirs.index.entries[name]) {
			m.objects.wantBlob(entry.Hash)
		}
	}
	err = fs.WalkDir(ours, "logs", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !lands(name) {
			return err
		}
		log, err := m.left.read(ours, name)
		m.wantLogged(string(log))
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Result{}, err
	}
	err = m.objects.deliver(&m.Result, lands)
	m.Copy = slices.DeleteFunc(m.Copy, lands)
	return m.Result, err
}

// SupplyAll is Supply for a repository that cannot be read: the target gets every file of objects that it lacks.
func SupplyAll(ours, theirs fs.FS, lands func(name string) bool) (result Result, _ error) {
	for _, pattern := range []string{"objects/[0-9a-f][0-9a-f]/[0-9a-f]*", "objects/pack/pack-*.pack", "objects/pack/pack-*.idx", "objects/pack/pack-*.promisor"} {
		names, err := fs.Glob(ours, pattern)
		if err != nil {
			return Result{}, err
		}
		result.Copy = append(result.Copy, slices.DeleteFunc(names, func(name string) bool { return lands(name) || state{dir: theirs}.has(name) })...)
	}
	return result, nil
}
