// Package gitrepo merges two sides' changes to one git directory, as a pull into the target would.
//
// A git directory's files mean nothing one at a time: a ref may move between a file of its own and
// packed-refs, and an object between a file and a pack. So this package reads what they mean on each
// side, merges that, and returns the files to write to the target. It only ever adds to the target's
// objects. The working tree is the caller's to merge, but for the files to which layers.go gives another fate.
//
// It runs no program, and reads neither the repository's config nor its hooks or attributes.
package gitrepo

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/tinedb/tine/internal/branch"
)

// Request asks for a merge. Each file system is a git directory, whose files are io.ReaderAts.
type Request struct {
	Base, Ours, Theirs fs.FS
	Source             string // the name by which messages call the side that is pulled
	Now                time.Time
	Undo               bool      // the merge is a revert
	Worktree           *Worktree // if set, the index and the files are merged in layers
	Shift              *Shift    // goes with a Worktree
	// Own, if set, makes the merge a rebase, in which it is the source that pulls. It has each file that the source has ever written.
	Own map[string]bool
	// Choice returns the side that has been chosen at a path of the working tree, or "". It counts where both sides have changed that.
	Choice func(path string) branch.Side
	// Decided has the choices that count in any case, since the other side's change is at another path.
	Decided map[string]branch.Side
	// Refused reports whether a path of the working tree has a conflict.
	Refused func(path string) bool
	// Lands reports whether the source's file, or its removal, would land if the directory merged file by file.
	Lands func(name string) bool
}

// Result is what to do to the target's git directory. The source's changes to Managed files are otherwise left out.
type Result struct {
	Write  map[string][]byte
	Copy   []string // from the source
	Delete []string
	Joined []Joined
	Files  map[string]Fate // of the working tree
	Verdict
	// Diverged says that the target's refs, index or packs have changed.
	Diverged bool
	// Moved says that the target's refs or index have changed in what they mean.
	Moved bool
	// Unfinished says that the source has begun an operation that waits for its user.
	Unfinished bool
}

// Equal reports whether two results write the same files.
func (r Result) Equal(other Result) bool {
	return maps.EqualFunc(r.Write, other.Write, bytes.Equal) && slices.Equal(r.Delete, other.Delete) && maps.EqualFunc(r.Files, other.Files, Fate.equal) &&
		slices.Equal(slices.Sorted(slices.Values(r.Copy)), slices.Sorted(slices.Values(other.Copy)))
}

// Joined is a ref that holds both sides' commits.
type Joined struct{ Ref, Detail string }

// ErrFormat is a kind of repository that this package does not read.
var ErrFormat = errors.New("the repository's format is not supported")

// notes are files in which git keeps what its last command did, or hints that it can do without.
var notes = []string{"COMMIT_EDITMSG", "ORIG_HEAD", "FETCH_HEAD", "AUTO_MERGE", "REBASE_HEAD", "MERGE_RR", "TAG_EDITMSG", "gc.log", "gc.pid", "info/refs"}

// unfinished are there while an operation waits for its user.
var unfinished = []string{"MERGE_HEAD", "CHERRY_PICK_HEAD", "REVERT_HEAD", "BISECT_LOG", "rebase-merge", "rebase-apply", "sequencer"}

// Managed reports whether Merge decides a path in a git directory. The others, such as config and hooks, are ordinary files.
func Managed(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return slices.Contains(notes, strings.TrimSuffix(name, ".lock")) || name != alternates &&
		slices.Contains([]string{"HEAD", "index", "packed-refs", "refs", "logs", "objects"}, strings.TrimSuffix(top, ".lock"))
}

// HoldsObjects reports whether a file of a git directory is an object or part of a pack, or is about to be, and no summary of all of them.
func HoldsObjects(name string) bool {
	return strings.HasPrefix(name, "objects/") && !strings.HasPrefix(name, "objects/info/") && !strings.Contains(name, "multi-pack-index")
}

// state is what one side's git directory means.
type state struct {
	dir    fs.FS
	refs   map[string]string // HEAD too; a hash, or "ref: " and a name
	index  *stage
	stash  []byte // the stash's log, which is its list
	packs  []string
	packed []byte            // packed-refs
	logs   map[string][]byte // the reflogs by their refs' names, if those are in reftables
}

type merger struct {
	Request
	Result
	base, ours, theirs state
	objects            *objects
	left               budget
	depth              int  // of sharedTree's calls
	replayed           bool // the target has copies of the source's commits, and not those themselves

	from, to  state // of the Shift
	madeBases map[plumbing.Hash]madeBase

	checkout checkout
	index    *stage // as merged
	// These are by path in the working tree.
	stirred      map[string]bool // the source has committed or staged a change
	unjoined     map[string]bool // the target's stands in for a conflict
	aboveDecided map[string]bool
}

// Merge returns the changes to the target, or why there are none that keep both sides' work.
func Merge(r Request) (_ Result, err error) {
	m := &merger{
		Request: r, Result: Result{Write: map[string][]byte{}, Files: map[string]Fate{}}, left: maxBytes,
		stirred: map[string]bool{}, unjoined: map[string]bool{}, aboveDecided: above(r.Decided), madeBases: map[plumbing.Hash]madeBase{},
	}
	unreadable := Result{Verdict: Verdict{Plain: true, KeepsLog: true}}
	for dir, s := range map[*fs.FS]*state{&r.Base: &m.base, &r.Ours: &m.ours, &r.Theirs: &m.theirs} {
		if *s, err = m.load(*dir); err != nil {
			return unreadable, err
		}
	}
	m.objects = newObjects(m.ours, m.theirs, &m.left)
	if r.Shift != nil {
		if err := m.shiftBase(); err != nil {
			return Result{}, err
		}
	}
	if m.Verdict, err = m.judge(); err != nil {
		return unreadable, err
	}
	m.Moved = !m.theirs.same(m.base)
	m.Diverged = m.Moved || !slices.Equal(m.theirs.packs, m.base.packs) || !bytes.Equal(m.theirs.packed, m.base.packed)
	m.Unfinished = m.ours.checkIdle("source") != nil && m.base.checkIdle("base") == nil
	err = m.merge()
	return m.Result, err
}

func (m *merger) merge() error {
	if err := m.ours.checkIdle("source"); err != nil {
		return err
	}
	brings, busy := !m.ours.same(m.base) || m.Own != nil, m.theirs.checkIdle("target")
	if brings && busy != nil {
		return busy
	} else if busy != nil {
		return nil
	}
	refs, err := m.mergeRefs()
	for _, step := range []func(map[string]string) error{m.checkNotElsewhere, m.writeRefs, m.writeLogs} {
		if err == nil {
			err = step(refs)
		}
	}
	for _, step := range []func() error{m.mergeIndex, m.mergeFiles, m.mergeStash, m.keepAbandoned} {
		if err == nil {
			err = step()
		}
	}
	if err != nil {
		return err
	}
	return m.objects.deliver(&m.Result, func(name string) bool { return !Managed(name) && m.Lands(name) })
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
