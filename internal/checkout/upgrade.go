package checkout

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// legacy is what a state of format 1 had in place of its commits and its root. That was the format of 0.6.0.
type legacy struct {
	Remote map[string]struct {
		Sent []content `cbor:"6,keyasint"` // what commits with no known outcome may have put there
	} `cbor:"5,keyasint"`
	Local map[string]struct {
		_       struct{} `cbor:",toarray"`
		Content content
		Stamp   struct {
			_                       struct{} `cbor:",toarray"`
			Inode                   uint64
			Size, Modified, Changed int64
		}
	} `cbor:"6,keyasint"`
	Looked int64 `cbor:"7,keyasint"` // when Local was made

	made int64       // when the checkout was, or zero
	move branch.Move // the branch's last
}

// upgrade fills in a state from one of format 1. No stamp of that is sure, since it knew nothing of mappings.
func (c *Checkout) upgrade(encoded []byte) error {
	c.earlier, c.Format, c.Local = &legacy{}, format, map[string]local{}
	if err := codec.Unmarshal(encoded, c.earlier); err != nil {
		return err
	}
	if info, err := c.stateDir.Stat(ignoreName); err == nil {
		c.earlier.made = info.ModTime().UnixNano()
	}
	for path, was := range c.earlier.Local {
		c.Local[path] = local{Content: was.Content}
	}
	for path, was := range c.Base {
		if was == nil || !was.Content.exists() {
			delete(c.Base, path)
			continue
		}
		was.Twin.Inode, was.Modified = c.earlier.Local[path].Stamp.Inode, was.Version.Modified
	}
	return nil
}

// isRoot accepts a directory that is old enough, and has one of the very files, or else all of the root's names.
func (l *legacy) isRoot(root identity, found map[string]local) bool {
	all := true
	for path, was := range l.Local {
		now, ok := found[path]
		if ok && now.Stamp.File.Inode == was.Stamp.Inode && now.Stamp.File.Born <= was.Stamp.Changed {
			return true
		}
		all = all && (ok || strings.Contains(path, "/"))
	}
	return all && root.Born != 0 && root.Born <= l.Looked
}

// doubted returns the paths of commits with no known outcome. If the branch has moved, that is any which has changed since the checkout.
func (l *legacy) doubted(move branch.Move) (paths []string) {
	l.move = move
	for path, was := range l.Remote {
		if len(was.Sent) > 0 || move != "" && path != "" && l.Local[path].Stamp.Changed > l.made {
			paths = append(paths, path)
		}
	}
	return paths
}

// sent reports whether some content may be the checkout's own.
func (l *legacy) sent(path string, found content) bool {
	return l != nil && slices.Contains(l.Remote[path].Sent, found)
}

// mayHaveLost reports whether the branch may differ at a path because it lacks what was synced there, and not by another client's work.
func (l *legacy) mayHaveLost(path string, ours local, was, found remote) bool {
	return l != nil && (!was.Content.exists() || !ours.differs(was) && !l.overtaken(path, was, found))
}

// overtaken reports whether what the branch has at a path came after what was synced there. A reset would have left something older.
func (l *legacy) overtaken(path string, was, found remote) bool {
	return len(l.Remote[path].Sent) == 0 && l.move != branch.Reset && (found.Version.Changed == 0 || found.Version.Changed > was.Version.Changed)
}

// undone reports whether the branch may have taken a commit with no known outcome, and another client have put back what was there.
func (l *legacy) undone(path string, was, found content) bool {
	return l != nil && len(l.Remote[path].Sent) > 0 && was == found
}
