package gitrepo

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/tinedb/tine/internal/base/codec"
)

// BranchPrefix begins the name of each local branch.
const BranchPrefix = "refs/heads/"

// Branches compares a repository's local branches before and after a merge. An engineer's commits are at stake, unless they have been pushed.
// Once merges have written a branch, its draft names those that it rests on. What cannot be read holds no commit.
type Branches struct {
	was, now state
	objects  *objects
	stored   func(name string) []byte
	unread   bool // the target's reftables cannot be read
}

// CompareBranches takes a git directory before and after a merge, and the stored draft of each branch's file.
func CompareBranches(before, after fs.FS, stored func(name string) []byte) *Branches {
	b, left := &Branches{was: state{dir: before}, now: state{dir: after}, stored: stored}, new(budget(maxBytes))
	for _, side := range []*state{&b.was, &b.now} {
		if !side.has(TableList) {
			_ = left.readRefs(side)
		} else if err := left.readTables(side); err != nil && side == &b.was {
			b.unread = true
		}
		side.packs, _ = fs.Glob(side.dir, "objects/pack/*.idx") // the pattern is valid
	}
	b.objects = newObjects(b.was, b.now, left)
	return b
}

// Had returns a ref's value before the merge.
func (b *Branches) Had(name string) string { return b.was.refs[name] }

// CanRestore reports whether a ref has been removed, and a file of its name would bring it back.
func (b *Branches) CanRestore(name string) bool {
	return b.now.refs[name] == "" && !b.was.has(TableList) && !b.now.has(TableList)
}

// Dropped returns the refs with commits at stake that no branch would have any more.
func (b *Branches) Dropped() (names []string) {
	if b.unread {
		return []string{BranchPrefix + "*"}
	}
	for _, name := range keys(b.was.refs) {
		if b.now.refs[name] != b.was.refs[name] && b.drops(name) {
			names = append(names, name)
		}
	}
	if b.was.logs != nil { // or the stashes have a file, which is guarded by itself
		kept := Logged(string(b.log(b.now, stashRef)))
		if slices.ContainsFunc(Logged(string(b.log(b.was, stashRef))), func(stash string) bool { return !slices.Contains(kept, stash) }) {
			names = append(names, stashRef)
		}
	}
	return names
}

// drops takes a ref that changes. A winner may amend, squash or rebase an engineer's commits, if the new ones have their work.
// From what winners have added to an engineer's branch, it may also move that away, but not remove it.
func (b *Branches) drops(name string) bool {
	was, now, stakes := b.was.refs[name], b.tipOf(name), b.atStake(name)
	own := b.isOwn(name)
	if len(stakes) == 0 && !own || b.advances(name) {
		return false
	}
	lost := func(commit string) bool { return !b.isKept(commit) && !b.isRedone(commit, now) }
	if slices.ContainsFunc(stakes, lost) {
		return true
	}
	logged := func(name string) bool { return bytes.Contains(b.log(b.now, name), []byte(was)) }
	remembered := now != "" && (logged(name) || logged(head))
	return own && !slices.Contains(stakes, was) && !remembered && lost(was)
}

// tipOf returns the commit that a ref is to lead to, or "".
func (b *Branches) tipOf(name string) string {
	if target, points := strings.CutPrefix(b.now.refs[name], symbolic); points {
		name = target
	}
	return b.now.refs[name]
}

// advances reports whether a ref keeps its whole history. Where the commits cannot show that, its reflog may.
func (b *Branches) advances(name string) bool {
	was, now := b.was.refs[name], b.tipOf(name)
	if now == "" || b.holds(was, now) {
		return now != ""
	}
	for _, line := range slices.Backward(slices.Collect(strings.Lines(string(b.log(b.now, name))))) {
		step := adding.FindStringSubmatch(line)
		if step == nil || step[2] != now {
			return false
		} else if step[1] == was {
			return true
		}
		now = step[1]
	}
	return false
}

// adding matches a reflog's entry for a command that only adds commits.
var adding = regexp.MustCompile(`^(\w+) (\w+) [^\t]*\t(commit( \(merge\))?: |cherry-pick: |revert: |(merge|pull)[^:]*: (Fast-forward|Merge made))`)

// holders returns the tips whose histories are safe. HEAD, tags and the stash are none, since the next winner may move them unasked.
func (b *Branches) holders() []string {
	return append(tipsUnder(b.now, BranchPrefix, "refs/remotes/"), tipsUnder(b.was, "refs/remotes/")...)
}

func (b *Branches) isKept(commit string) bool { return b.holds(commit, b.holders()...) }

// maxRedone is how far below a tip an engineer's work is sought.
const maxRedone = 64

// isRedone reports whether the latest commits of a tip have all that a commit changes, counting from the history that is kept.
func (b *Branches) isRedone(commit, tip string) bool {
	if !plumbing.IsHash(commit) || !plumbing.IsHash(tip) {
		return false
	}
	bases, err := b.objects.mergeBases(b.commits(b.holders()), plumbing.NewHash(commit))
	before, errBefore := b.objects.root(cmp.Or(bases...))
	old, errOld := b.objects.commit(plumbing.NewHash(commit))
	if cmp.Or(err, errBefore, errOld) != nil {
		return false
	}
	var later []item
	after, survey := item{filemode.Dir, old.TreeHash}, &Survey{objects: b.objects}
	redone := after != before // or its message is all its work
	for next := plumbing.NewHash(tip); !next.IsZero() && !slices.Contains(bases, next) && len(later) < maxRedone; {
		found, err := b.objects.commit(next)
		if err != nil {
			break
		}
		later, next = append(later, item{filemode.Dir, found.TreeHash}), cmp.Or(found.ParentHashes...)
		redone = redone || found.Message == old.Message
	}
	err = b.objects.eachChange("", trio{before, after, after}, func(name string, change trio) {
		redone = redone && slices.ContainsFunc(later, func(tree item) bool {
			version, err := b.objects.leaf(tree, name)
			return err == nil && survey.undoes(step{change.base.asLeaf(), change.ours.asLeaf()}, func() item { return version }, nil) == ""
		})
	})
	return redone && err == nil
}

// DraftOf returns that of a branch whose file lands, or nil if all of it is to be at stake.
func (b *Branches) DraftOf(name string) []byte {
	was, now, d := b.was.refs[name], b.now.refs[name], draft{Own: b.isOwn(name)}
	if !plumbing.IsHash(now) {
		return nil
	}
	var stakes, floor []string
	if was != "" && b.advances(name) { // so the search need not go below its old tip
		d.RestsOn, floor = b.atStake(name), []string{was}
	} else if slices.ContainsFunc(b.atStake(name), func(commit string) bool { return !b.isKept(commit) }) { // its new commits have that work
		return nil
	}
	for other := range b.was.refs {
		stakes = append(stakes, b.atStake(other)...)
	}
	bases, err := b.objects.findBases(b.commits(append(floor, stakes...)), plumbing.NewHash(now), true)
	if err != nil {
		return nil
	}
	for _, base := range bases {
		if commit := base.String(); !slices.Contains(floor, commit) || slices.Contains(stakes, commit) {
			d.RestsOn = append(d.RestsOn, commit)
		}
	}
	d.RestsOn = slices.Compact(slices.Sorted(slices.Values(d.RestsOn)))
	return codec.Marshal(d)
}

func (b *Branches) isBranch(name string) bool {
	tip := b.was.refs[name]
	return strings.HasPrefix(name, BranchPrefix) && validRef(name) && tip != "" && !strings.HasPrefix(tip, symbolic)
}

// isOwn reports whether a ref is a branch that an engineer has made or written.
func (b *Branches) isOwn(name string) bool {
	if !b.isBranch(name) {
		return false
	}
	d := readDraft(b.stored(name))
	return d == nil || d.Own
}

// atStake returns the latest of the engineer's commits in a ref, if that is a local branch, or a detached HEAD at which one was made.
func (b *Branches) atStake(name string) []string {
	tip := b.was.refs[name]
	if name == head && !strings.HasPrefix(tip, symbolic) && !OwnsNothing(b.stored(head)) && b.wasMadeAtHead(tip) {
		return []string{tip}
	} else if !b.isBranch(name) {
		return nil
	} else if d := readDraft(b.stored(name)); d != nil {
		return d.RestsOn
	}
	return []string{tip}
}

func (b *Branches) wasMadeAtHead(commit string) bool {
	for line := range strings.Lines(string(b.log(b.was, head))) {
		if strings.Contains(line, " "+commit+" ") && strings.Contains(line, "\tcommit") {
			return true
		}
	}
	return false
}

func tipsUnder(s state, prefixes ...string) (tips []string) {
	for name, tip := range s.refs {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			tips = append(tips, tip)
		}
	}
	slices.Sort(tips)
	return tips
}

// commits returns those of some refs' values that can be read as commits.
func (b *Branches) commits(tips []string) (hashes []plumbing.Hash) {
	for _, tip := range slices.Compact(slices.Sorted(slices.Values(tips))) {
		if !plumbing.IsHash(tip) {
			continue
		} else if got, err := b.objects.read(plumbing.NewHash(tip)); err == nil && got.kind == plumbing.CommitObject {
			hashes = append(hashes, plumbing.NewHash(tip))
		}
	}
	return hashes
}

func (b *Branches) log(side state, name string) []byte {
	if side.logs != nil {
		return side.logs[name]
	}
	log, _ := b.objects.left.read(side.dir, "logs/"+name)
	return log
}

func (b *Branches) holds(commit string, tips ...string) bool {
	if slices.Contains(tips, commit) {
		return true
	} else if !plumbing.IsHash(commit) {
		return b.holdsLoosely(commit, tips)
	}
	held, _ := b.objects.isAncestor(plumbing.NewHash(commit), b.commits(tips)...)
	return held
}

// holdsLoosely is holds for SHA-256, whose packs are not read. A winner's new commits are seldom in one.
func (b *Branches) holdsLoosely(commit string, tips []string) bool {
	seen := map[string]bool{}
	for tips = slices.Clone(tips); len(tips) > 0 && !seen[commit]; tips = tips[1:] {
		next := tips[0]
		if seen[next] || len(next) != 2*sha256.Size {
			continue
		}
		seen[next] = true
		got, _ := b.objects.readLoose(b.now, "objects/"+next[:2]+"/"+next[2:])
		header, _, _ := bytes.Cut(got.contents, []byte("\n\n"))
		for line := range bytes.Lines(header) {
			if parent, is := bytes.CutPrefix(line, []byte("parent ")); is {
				tips = append(tips, string(bytes.TrimSpace(parent)))
			}
		}
	}
	return seen[commit]
}
