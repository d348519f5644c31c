package gitrepo

import (
	"bytes"
	"crypto/sha256"
	"io/fs"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/tinedb/tine/internal/base/codec"
)

// BranchPrefix begins the name of each local branch.
const BranchPrefix = "refs/heads/"

// Branches compares a repository's local branches before and after a merge. All of an engineer's branch is at stake, unless it has been pushed.
// Of one that merges have made, only the engineer's commits are that it rests on, which its draft names. What cannot be read holds no commit.
type Branches struct {
	was, now state
	objects  *objects
	stored   func(name string) []byte
}

// CompareBranches takes a git directory before and after a merge, and the stored draft of each branch's file.
func CompareBranches(before, after fs.FS, stored func(name string) []byte) *Branches {
	b, left := &Branches{was: state{dir: before}, now: state{dir: after}, stored: stored}, new(budget(maxBytes))
	for _, side := range []*state{&b.was, &b.now} {
		_ = left.readRefs(side)
		side.packs, _ = fs.Glob(side.dir, "objects/pack/*.idx") // the pattern is valid
	}
	b.objects = newObjects(b.was, b.now, left)
	return b
}

// Had returns a ref's value before the merge.
func (b *Branches) Had(name string) string { return b.was.refs[name] }

// Stays reports whether there is such a ref after the merge.
func (b *Branches) Stays(name string) bool { return b.now.refs[name] != "" }

// Dropped returns the branches with commits at stake that no branch would have any more. One that stays is not, if a reflog still names them, as after an amendment.
func (b *Branches) Dropped() (names []string) {
	// HEAD and the stash hold nothing, since the next winner may move them unasked.
	holders, tags := tipsUnder(b.now, BranchPrefix, "refs/remotes/"), tipsUnder(b.now, "refs/tags/")
	for _, name := range keys(b.was.refs) {
		lost := func(commit string) bool {
			if b.Stays(name) && (b.holds(commit, b.now.refs[name]) || b.logged(commit, name) || b.logged(commit, head)) {
				return false
			}
			return !slices.Contains(tags, commit) && !slices.Contains(tipsUnder(b.was, "refs/remotes/"), commit) && !b.holds(commit, holders...)
		}
		if b.now.refs[name] != b.was.refs[name] && slices.ContainsFunc(b.atStake(name), lost) {
			names = append(names, name)
		}
	}
	return names
}

// DraftOf returns that of a branch whose file lands, or nil if all of it is to be at stake.
func (b *Branches) DraftOf(name string) []byte {
	if b.was.refs[name] != "" && readDraft(b.stored(name)) == nil || !plumbing.IsHash(b.now.refs[name]) {
		return nil
	}
	var stakes []string
	for other := range b.was.refs {
		stakes = append(stakes, b.atStake(other)...)
	}
	bases, err := b.objects.findBases(b.commits(stakes), plumbing.NewHash(b.now.refs[name]), true)
	if err != nil {
		return nil
	}
	var d draft
	for _, base := range bases {
		d.RestsOn = append(d.RestsOn, base.String())
	}
	return codec.Marshal(d)
}

// atStake returns the latest of the engineer's commits in a ref, if that is a local branch.
func (b *Branches) atStake(name string) []string {
	tip := b.was.refs[name]
	if !strings.HasPrefix(name, BranchPrefix) || !validRef(name) || tip == "" || strings.HasPrefix(tip, symbolic) {
		return nil
	} else if d := readDraft(b.stored(name)); d != nil {
		return d.RestsOn
	}
	return []string{tip}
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

func (b *Branches) logged(commit, name string) bool {
	log, _ := b.objects.left.read(b.now.dir, "logs/"+name)
	return bytes.Contains(log, []byte(commit))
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
