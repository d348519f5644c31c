package gitrepo

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
)

// Reflogs and notes are the memory of whoever works in a repository, and a pull brings none. So they are those
// of the side that is at home: the target, or in a rebase the source, whose programs go on in the result.

// home returns that side, and the one that it pulls.
func (m *merger) home() (home, guest state) {
	if m.Own != nil {
		return m.ours, m.theirs
	}
	return m.theirs, m.ours
}

// writeLogs adds each move of a ref to its log.
func (m *merger) writeLogs(refs map[string]string) error {
	home, _ := m.home()
	for _, name := range keys(refs) {
		side, file := m.theirs, "logs/"+name
		own := m.Own[file] || m.Own != nil && name == head
		if own {
			side = m.ours
		}
		old, now := resolve(side.refs, name), resolve(refs, name)
		moved := refs[name] != side.refs[name] || name == head && old != now
		logged := !now.IsZero() && !strings.HasPrefix(name, "refs/tags/") && (m.theirs.has("logs") || m.ours.has("logs"))
		switch {
		case name == stashRef:
		case moved && logged:
			log, err := m.left.read(side.dir, file)
			if err != nil {
				return err
			}
			m.Write[file] = fmt.Appendf(log, "%s %s %s %d +0000\tmerge %s\n", old, now, signature, m.Now.Unix(), m.Source)
		case own && m.ours.has(file):
			m.Copy = append(m.Copy, file)
		}
	}
	if old := resolve(home.refs, head); !old.IsZero() && old != resolve(refs, head) {
		m.Write["ORIG_HEAD"] = []byte(old.String() + "\n")
	}
	for _, name := range notes {
		if m.Own[name] && m.ours.has(name) && m.Write[name] == nil {
			m.Copy = append(m.Copy, name)
		}
	}
	return nil
}

// keepsLog reports whether the home side's log of HEAD would outlast a landing file by file. A source may
// expire entries as it may edit any file. But after a Merge its log is no copy of the target's at all.
func (m *merger) keepsLog() (bool, error) {
	const file = "logs/" + head
	if m.Undo || m.Own != nil && !m.Own[file] || m.Lands(file) == (m.Own != nil) {
		return true, nil
	}
	home, guest := m.home()
	own, err := m.left.read(home.dir, file)
	if err != nil {
		return false, err
	}
	other, err := m.left.read(guest.dir, file)
	return bytes.HasPrefix(other, own) || m.Own == nil && !bytes.Contains(other, []byte(signature)), err
}

// mergeStash takes the source's stash, if the target has left its own alone.
func (m *merger) mergeStash() error {
	list, ok := choose(string(m.base.stash), string(m.ours.stash), string(m.theirs.stash))
	switch {
	case !ok:
		return fmt.Errorf("both sides changed %q", stashRef)
	case list == "" || list == string(m.theirs.stash):
		return nil
	}
	m.Write[stashLog] = []byte(list)
	m.wantLogged(list)
	return nil
}

// keepAbandoned brings the commits that the source made and then amended or reset. They count
// as received, and a later merge may land its log, or a ref to one of them, as a plain file.
func (m *merger) keepAbandoned() error {
	before, err := m.left.read(m.Base, "logs/"+head)
	if m.Own != nil { // all of that log stays, and the target may have pruned what it names
		before = nil
	} else if m.replayed {
		return err
	}
	log, failure := m.left.read(m.Ours, "logs/"+head)
	m.wantLogged(string(bytes.TrimPrefix(log, before)))
	return cmp.Or(err, failure)
}

func (m *merger) wantLogged(log string) {
	for _, commit := range Logged(log) {
		m.objects.wanted = append(m.objects.wanted, wish{hash: plumbing.NewHash(commit), optional: true})
	}
}

// Logged returns the commits in a ref's log, oldest first.
func Logged(log string) (commits []string) {
	for line := range strings.Lines(log) {
		if fields := strings.Fields(line); len(fields) > 1 {
			commits = append(commits, fields[1])
		}
	}
	return commits
}
