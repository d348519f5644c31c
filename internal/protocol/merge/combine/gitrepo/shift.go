package gitrepo

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/index"
	"github.com/go-git/go-git/v5/plumbing/object"
)

// A fork that lands without its ancestor's commits gives the target copies of its own. What the two then share was never in one
// repository: it is the fork's, less the ancestor's work. Once the fork has pulled the target, it is the target's, plus that work.

// Shift is the change by which a Request's Base differs from what the two sides share.
type Shift struct {
	From, To         fs.FS
	FromFile, ToFile func(path string) *File // as in Worktree
	// Adds says that To is the ancestor, which the target is not to get. Otherwise From is, and it is to.
	Adds bool
}

// madeBase stands for the three commits of which shiftBase has made one.
type madeBase struct{ from, to, base plumbing.Hash }

// shiftBase applies the Shift to the base's refs, index and stash.
func (m *merger) shiftBase() (err error) {
	m.from, m.to = state{dir: m.Shift.From, index: &stage{}}, state{dir: m.Shift.To, index: &stage{}}
	if !m.from.has(head) && !m.to.has(head) { // the repository is newer than the ancestor
		return nil
	}
	if m.from, err = m.load(m.Shift.From); err != nil {
		return err
	}
	if m.to, err = m.load(m.Shift.To); err != nil {
		return err
	}
	from, to, base := m.from, m.to, m.base
	tip, err := m.shiftCommit(madeBase{resolve(from.refs, head), resolve(to.refs, head), resolve(base.refs, head)})
	current := checkedOut(base.refs)
	for _, name := range keys(from.refs, to.refs) {
		if err == nil && name != head && name != current {
			err = m.shiftRef(name)
		}
	}
	delete(base.refs, current)
	if !tip.IsZero() {
		base.refs[current] = tip.String()
	}
	for _, name := range keys(from.index.entries, to.index.entries) {
		switch now := m.shiftItem(trio{from.index.item(name), to.index.item(name), base.index.item(name)}); now {
		case base.index.item(name):
		case item{}:
			delete(base.index.entries, name)
		default:
			base.index.entries[name] = &index.Entry{Name: name, Mode: now.mode, Hash: now.hash}
		}
	}
	if slices.Equal(base.stash, from.stash) {
		m.base.stash = to.stash
	}
	return err
}

func (m *merger) shiftItem(s trio) item {
	if shifted, err := m.join(s); err == nil {
		return shifted
	}
	return disputed
}

func (m *merger) shiftCommit(c madeBase) (plumbing.Hash, error) {
	if tip, ok := choose(c.from, c.to, c.base); ok {
		return tip, nil
	}
	from, err := m.objects.root(c.from)
	if err != nil {
		return c.base, err
	}
	tree, err := m.mergeSnapshots(from, c.to, c.base, ofBases)
	if err != nil {
		return c.base, err
	}
	made, err := m.objects.encode(&object.Commit{TreeHash: tree, Message: fmt.Sprint(c)}) // which nothing names, so no side gets it
	m.madeBases[made] = c
	return made, err
}

func (m *merger) shiftRef(name string) error {
	from, to, base := m.from.refs, m.to.refs, m.base.refs
	value, ok := choose(from[name], to[name], base[name])
	switch {
	case ok && value == "":
		delete(base, name)
	case ok:
		base[name] = value
	case plumbing.ReferenceName(name).IsBranch() && plumbing.IsHash(base[name]):
		tip, err := m.shiftCommit(madeBase{resolve(from, name), resolve(to, name), resolve(base, name)})
		base[name] = tip.String()
		return err
	}
	return nil
}

// baseFile returns what git add would stage for the base's file.
func (m *merger) baseFile(name string) (item, error) {
	base, err := m.itemOf(m.Worktree.Base(name), m.base.index.entries[name])
	if err != nil || m.Shift == nil || identity(m.Shift.FromFile(name)) == identity(m.Shift.ToFile(name)) {
		return base, err
	}
	from, err := m.itemOf(m.Shift.FromFile(name), m.from.index.entries[name])
	if err != nil {
		return base, err
	}
	to, err := m.itemOf(m.Shift.ToFile(name), m.to.index.entries[name])
	return m.shiftItem(trio{from, to, base}), err
}

func identity(f *File) string {
	if f == nil {
		return ""
	}
	return f.Mode.String() + f.Identity
}

// mergeShifted is mergeCommits from a base that shiftBase has made.
func (m *merger) mergeShifted(ref string, made, ours, theirs plumbing.Hash, p purpose) (tip plumbing.Hash, shared item, err error) {
	c := m.madeBases[made]
	precedes := func(a, b plumbing.Hash) bool {
		is, failure := m.objects.isAncestor(a, b)
		err = cmp.Or(err, failure)
		return is
	}
	shared, err = m.objects.root(made)
	kept := precedes(c.base, ours) && (!m.Shift.Adds || precedes(c.to, ours))
	switch {
	case err != nil:
	case !kept || ours.IsZero() || theirs.IsZero():
		err = fmt.Errorf("the source has rewritten or left the history of %q since the two sides last met", ref)
	case m.Shift.Adds:
		tip, err = m.replayOwn(ref, c, shared, ours, theirs, p)
	case precedes(theirs, ours):
		tip = ours
	case precedes(ours, theirs):
		tip = theirs
	case err == nil:
		tip, err = m.commitFrom(ref, shared, ours, theirs, p)
	}
	return tip, shared, err
}

// replayOwn is replay for a history that has pulled the target. Those pulls may have settled conflicts, so the last commit gets the tree
// that a merge gives. A commit that no longer applies by itself becomes one with those that follow it.
func (m *merger) replayOwn(ref string, c madeBase, shared item, ours, tip plumbing.Hash, p purpose) (plumbing.Hash, error) {
	final, err := m.mergeSnapshots(shared, ours, tip, p)
	if err != nil {
		return tip, err
	}
	commits, err := m.unlanded(c, ours)
	if err != nil {
		return tip, err
	}
	if len(commits) == 0 {
		if theirs, err := m.objects.root(tip); err != nil || theirs.hash == final {
			return tip, err
		}
		last, err := m.objects.commit(ours)
		if err != nil {
			return tip, err
		}
		commits = append(commits, last)
	}
	m.replayed = true
	m.Joined = append(m.Joined, Joined{ref, fmt.Sprintf("replayed %.12s..%.12s onto %.12s", c.to, ours, tip)})
	message := ""
	for i, commit := range commits {
		tree, again := final, *commit
		if i < len(commits)-1 {
			before, err := m.objects.root(cmp.Or(commit.ParentHashes...))
			if err != nil {
				return tip, err
			}
			if tree, err = m.mergeSnapshots(before, commit.Hash, tip, ofOtherRef); err != nil || message != "" {
				message += commit.Message + "\n"
				continue
			}
		}
		again.Message = message + commit.Message
		if tip, err = m.commitAgain(&again, tree, tip); err != nil {
			return tip, err
		}
	}
	return tip, nil
}

// unlanded returns the commits of ours, parents first, that are neither merges nor the ancestor's, and of which the base has no copy.
func (m *merger) unlanded(c madeBase, ours plumbing.Hash) ([]*object.Commit, error) {
	own, err := m.objects.between(ours, c.base, c.to)
	if err != nil {
		return nil, err
	}
	landed, err := m.objects.between(c.base, c.from)
	author := func(c *object.Commit) string { return fmt.Sprint(c.Author.String(), c.Author.When.Unix()) }
	copies := map[string][]string{} // their messages
	for _, commit := range landed {
		copies[author(commit)] = append(copies[author(commit)], commit.Message)
	}
	var rest []*object.Commit
	for _, commit := range slices.DeleteFunc(own, func(c *object.Commit) bool { return len(c.ParentHashes) > 1 }) {
		rest = append(rest, commit)
		for i, message := range copies[author(commit)] {
			if n := madeOf(message, rest); n > 0 {
				rest, copies[author(commit)] = rest[:len(rest)-n], slices.Delete(copies[author(commit)], i, i+1)
				break
			}
		}
	}
	return rest, err
}

// madeOf returns how many of the last of some commits replayOwn would give a message as one, or zero.
func madeOf(message string, commits []*object.Commit) int {
	message += "\n"
	for i, commit := range slices.Backward(commits) {
		var ends bool
		message, ends = strings.CutSuffix(message, commit.Message+"\n")
		if !ends {
			break
		} else if message == "" {
			return len(commits) - i
		}
	}
	return 0
}

// isIdle reports whether a side's ref has nothing but the base's commits, and merges of those.
func (m *merger) isIdle(side map[string]string, name string) (bool, error) {
	c, made := m.madeBases[resolve(m.base.refs, name)]
	if !made || !m.Shift.Adds {
		return side[name] == m.base.refs[name], nil
	}
	commits, err := m.unlanded(c, resolve(side, name))
	return len(commits) == 0, err
}

// between returns the commits in the history of tip and of none of some others, parents first.
func (o *objects) between(tip plumbing.Hash, others ...plumbing.Hash) (commits []*object.Commit, _ error) {
	d, met := o.descend(others, tip), map[plumbing.Hash]*object.Commit{}
	open := func(marks int) bool { return marks == underB }
	for c := d.next(open); c != nil; c = d.next(open) {
		met[c.Hash] = c
		d.reach(d.marks[c.Hash], c.ParentHashes...)
	}
	var visit func(plumbing.Hash)
	visit = func(hash plumbing.Hash) {
		c := met[hash]
		delete(met, hash)
		under := func(other plumbing.Hash) bool { // which the marks miss if dates are equal or wrong
			is, err := o.isAncestor(hash, other)
			d.err = cmp.Or(d.err, err)
			return is
		}
		if c == nil || d.marks[hash] != underB || slices.ContainsFunc(others, under) {
			return
		}
		for _, parent := range c.ParentHashes {
			visit(parent)
		}
		commits = append(commits, c)
	}
	visit(tip)
	return commits, d.err
}
