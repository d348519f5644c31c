// Package gitrepo merges two sides' changes to one git directory, as a pull into the target would.
//
// A git directory's files mean nothing one at a time: a ref may move between a file of its own and
// packed-refs, and an object between a file and a pack. So this package reads what they mean on each
// side, merges that, and returns the files to write to the target. It only ever adds to the target's
// objects. The working tree is the caller's to merge. Commits, the index and the working tree all
// merge from the same instant by the same rule, so what was clean on both sides is clean afterwards.
//
// It runs no program, and reads neither the repository's config nor its hooks or attributes.
package gitrepo

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// Request asks for a merge. Each file system is a git directory, whose files are io.ReaderAts.
type Request struct {
	Base, Ours, Theirs fs.FS
	Source             string // the name by which messages call ours
	Now                time.Time
	// Choice returns the side that the working tree takes at a path that cannot be joined, or "".
	Choice func(path string) branch.Side
	// Lands reports whether the source's file, or its removal, would land if the directory merged file by file.
	Lands func(name string) bool
}

// Result is what to do to the target's git directory. The source's changes to Managed files are otherwise left out.
type Result struct {
	Write  map[string][]byte
	Copy   []string // from the source
	Delete []string
	Joined []Joined
	// Diverged says that the target's refs, index or packs have changed, or that the merge is not Plain.
	// Otherwise the source's files can land as they are.
	Diverged bool
}

// Equal reports whether two results write the same files.
func (r Result) Equal(other Result) bool {
	return maps.EqualFunc(r.Write, other.Write, bytes.Equal) && slices.Equal(r.Delete, other.Delete) &&
		slices.Equal(slices.Sorted(slices.Values(r.Copy)), slices.Sorted(slices.Values(other.Copy)))
}

// Joined is a ref that holds both sides' commits.
type Joined struct{ Ref, Detail string }

// ErrFormat is a kind of repository that this package does not read.
var ErrFormat = errors.New("the repository's format is not supported")

// LockedError says that git is at work in the target, or was killed there.
type LockedError struct {
	Name  string
	Since time.Time
}

func (e *LockedError) Error() string {
	return fmt.Sprintf("the target holds %s; remove it if no git command is running", e.Name)
}

// notes are files in which git keeps what its last command did, or hints that it can do without.
var notes = []string{"COMMIT_EDITMSG", "ORIG_HEAD", "FETCH_HEAD", "AUTO_MERGE", "REBASE_HEAD", "MERGE_RR", "TAG_EDITMSG", "gc.log", "gc.pid", "info/refs"}

// unfinished are there while an operation waits for its user.
var unfinished = []string{"MERGE_HEAD", "CHERRY_PICK_HEAD", "REVERT_HEAD", "BISECT_LOG", "rebase-merge", "rebase-apply", "sequencer"}

// Managed reports whether Merge decides a path in a git directory. The others, such as config and hooks, are ordinary files.
func Managed(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return slices.Contains(notes, strings.TrimSuffix(name, ".lock")) || name != "objects/info/alternates" &&
		slices.Contains([]string{"HEAD", "index", "packed-refs", "refs", "logs", "objects"}, strings.TrimSuffix(top, ".lock"))
}

// state is what one side's git directory means.
type state struct {
	dir    fs.FS
	refs   map[string]string // HEAD too; a hash, or "ref: " and a name
	locks  []string          // among the refs
	index  *stage
	stash  []byte // the stash's log, which is its list
	packs  []string
	packed []byte // packed-refs
}

type merger struct {
	Request
	Result
	base, ours, theirs state
	objects            *objects
	left               budget
	replayed           bool // the target has copies of the source's commits, and not those themselves
}

// Merge returns the changes to the target, or why there are none that keep both sides' work.
func Merge(r Request) (Result, error) {
	m := &merger{Request: r, Result: Result{Write: map[string][]byte{}}, left: maxBytes}
	var err error
	for dir, s := range map[*fs.FS]*state{&r.Base: &m.base, &r.Ours: &m.ours, &r.Theirs: &m.theirs} {
		if *s, err = m.load(*dir); err != nil {
			return Result{}, err
		}
	}
	m.Diverged = !m.theirs.same(m.base) || !slices.Equal(m.theirs.packs, m.base.packs) || !bytes.Equal(m.theirs.packed, m.base.packed)
	if !m.Diverged {
		plain, err := m.plain()
		if err != nil {
			return Result{}, err
		}
		m.Diverged = !plain
	}
	if err = m.ours.checkIdle("source"); err == nil && !m.ours.same(m.base) {
		err = m.merge()
	}
	return m.Result, err
}

func (m *merger) merge() error {
	if err := errors.Join(m.theirs.checkUnlocked(), m.theirs.checkIdle("target")); err != nil {
		return err
	}
	m.objects = newObjects(m.ours, m.theirs, &m.left)
	refs, err := m.mergeRefs()
	if err != nil {
		return err
	}
	for _, step := range []func() error{m.mergeIndex, m.mergeStash, m.keepAbandoned, func() error { return m.writeRefs(refs) }} {
		if err := step(); err != nil {
			return err
		}
	}
	return m.objects.deliver(&m.Result)
}

func (m *merger) load(dir fs.FS) (s state, err error) {
	s.dir = dir
	if s.has("reftable") {
		return s, fmt.Errorf("%w: its refs are in a reftable", ErrFormat)
	}
	if err = m.loadRefs(&s); err != nil {
		return s, err
	}
	if s.index, err = m.loadIndex(dir); err != nil {
		return s, err
	}
	if s.stash, err = m.left.read(dir, stashLog); err != nil {
		return s, err
	}
	s.packs, err = fs.Glob(dir, "objects/pack/*.idx")
	return s, err
}

func (s state) has(name string) bool {
	_, err := fs.Stat(s.dir, name)
	return err == nil
}

func (s state) same(other state) bool {
	return maps.Equal(s.refs, other.refs) && s.index.same(other.index) && slices.Equal(s.stash, other.stash)
}

func (s state) checkIdle(side string) error {
	if i := slices.IndexFunc(unfinished, s.has); i >= 0 {
		return fmt.Errorf("the %s is in the middle of a git operation (%s); finish or abort it", side, unfinished[i])
	}
	if s.index.unmerged {
		return fmt.Errorf("the %s's index has unmerged paths; resolve them", side)
	}
	return nil
}

// checkUnlocked honours git's locks. Their holder would rename its own file over the merged one.
func (s state) checkUnlocked() error {
	for _, name := range append([]string{"index.lock", "HEAD.lock", "packed-refs.lock"}, s.locks...) {
		if info, err := fs.Stat(s.dir, name); err == nil {
			return &LockedError{Name: path.Join(".git", name), Since: info.ModTime()}
		}
	}
	return nil
}

// choose is the three-way rule for one value. It fails if both sides changed it, and differently.
func choose[T comparable](base, ours, theirs T) (_ T, ok bool) {
	if ours == base {
		return theirs, true
	}
	return ours, theirs == base || theirs == ours
}

// keys returns those of all the maps, sorted.
func keys[V any](all ...map[string]V) (names []string) {
	for _, m := range all {
		names = slices.AppendSeq(names, maps.Keys(m))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// nested returns a name in m that another has as a directory, or "".
func nested[V any](m map[string]V) string {
	for name := range m {
		for slash := strings.LastIndexByte(name, '/'); slash > 0; slash = strings.LastIndexByte(name[:slash], '/') {
			if _, both := m[name[:slash]]; both {
				return name[:slash]
			}
		}
	}
	return ""
}
