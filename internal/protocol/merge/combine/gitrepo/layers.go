package gitrepo

import (
	"errors"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// A path has three layers: what is committed, what is staged, and the file. A layer's own work is how it differs from the one below.
//
// To merge each layer from the base's by itself is right only while work stays in its layer. But git add and git commit move
// work down without writing the layer above, and a pull on both sides moves the commits' base and no other. One side's
// reset would then be unopposed above, and undo what the other has committed. So each layer is merged on top of the merged
// one below it, and what is clean on both sides is clean afterwards. See journal/git-in-layers.md.

// layer is one path's index or file, and what lies below that.
type layer struct {
	trio
	below  trio
	merged item // of below
	// pulled says that both sides have the same later commits at this path, so that the base is too old to merge from.
	pulled bool
}

var errOutdated = errors.New("one side has discarded a change that the other has not committed, and both have pulled another since")

// isOrdinary reports whether the three-way rule is right for a layer, whatever the two sides have in it.
func (l layer) isOrdinary() bool {
	only := func(changed, other item) bool { return other == l.below.base && changed == l.merged }
	return !l.pulled && l.base == l.below.base && (only(l.below.ours, l.below.theirs) || only(l.below.theirs, l.below.ours))
}

// mergeLayer returns what a layer is to hold.
func (m *merger) mergeLayer(name string, l layer) (item, error) {
	switch {
	case l.ours == l.below.ours && l.theirs == l.below.theirs:
		return l.merged, nil
	case l.ours == l.theirs || l.isOrdinary():
		return m.joinLayer(name, l)
	case l.base == l.below.base:
		if alone, err := m.tookFileAlone(name, l); err != nil {
			return item{}, err
		} else if alone {
			return m.joinLayer(name, l)
		}
		return m.reapply(l)
	}
	// Both sides have inherited work in this layer.
	var lacks [4]bool
	for i, version := range []item{l.ours, l.theirs, l.below.ours, l.below.theirs} {
		var err error
		if lacks[i], err = m.lacks(version, l.below.base, l.base); err != nil {
			return item{}, err
		}
	}
	oursDropped, theirsDropped := lacks[0], lacks[1]
	switch {
	case !oursDropped && !theirsDropped && !l.pulled:
		return m.joinLayer(name, l)
	case oursDropped == theirsDropped, oursDropped && !lacks[3], theirsDropped && !lacks[2]: // the other has moved it down
		if merged, err := m.reapply(l); err == nil || l.pulled || !m.Worktree.FromSource(name) { // which may rewrite its own lines
			return merged, err
		}
	case l.pulled:
		return item{}, errOutdated
	}
	return m.joinLayer(name, l)
}

// joinLayer is the three-way rule. An edit that the merge leaves out lands below all the same once the source has moved it down.
// The target must then get it in this layer too, or it would seem to have taken it out.
func (m *merger) joinLayer(name string, l layer) (item, error) {
	if l.merged == l.below.theirs || l.ours == l.theirs || !m.Worktree.LeavesOut(name) {
		return m.join(l.trio)
	}
	movedDown, err := m.common(trio{l.below.theirs, l.base, l.merged})
	if err == nil {
		l.theirs, err = m.join(trio{l.below.theirs, movedDown, l.theirs})
	}
	if err != nil {
		return item{}, err
	}
	return m.join(l.trio)
}

// common returns the base with the changes that both sides have made.
func (m *merger) common(s trio) (item, error) {
	if s.ours == s.theirs {
		return s.ours, nil
	}
	var text []byte
	texts, err := m.askOfTexts(func(base, ours, theirs []byte) bool {
		text = combine.Common(base, ours, theirs)
		return true
	}, s.base, s.ours, s.theirs)
	if !texts {
		return s.base, err
	} else if s.ours.mode == s.theirs.mode {
		s.base.mode = s.ours.mode
	}
	s.base.hash, err = m.objects.add(loaded{plumbing.BlobObject, text})
	return s.base, err
}

// tookFileAlone reports whether what the target has in a layer beyond the one below is the source's work, and not its own.
// An earlier merge has landed that file without its commit.
func (m *merger) tookFileAlone(name string, l layer) (bool, error) {
	if l.pulled || l.below.theirs == l.below.base || !m.Worktree.FromSource(name) {
		return false, nil
	}
	return m.lacks(l.theirs, l.below.base, l.below.theirs)
}

// reapply puts each side's own work on the merged layer below, as git stash pop would.
func (m *merger) reapply(l layer) (item, error) {
	ours, err := m.join(trio{l.below.ours, l.ours, l.merged})
	if err != nil {
		return item{}, err
	}
	theirs, err := m.join(trio{l.below.theirs, l.merged, l.theirs})
	if err != nil {
		return item{}, err
	}
	return m.join(trio{l.merged, ours, theirs})
}

// lacks reports whether a version has nothing of a change.
func (m *merger) lacks(version, before, after item) (bool, error) {
	if version == before || version == after || !version.isFile() || !before.isFile() {
		return version == before, nil
	} else if !after.isFile() {
		return true, nil
	} else if before.hash == after.hash {
		return version.mode == before.mode, nil
	}
	return m.askOfTexts(func(before, after, version []byte) bool { return !combine.Keeps(before, after, version) }, before, after, version)
}

// askOfTexts reports false unless all three are texts.
func (m *merger) askOfTexts(ask func(before, after, version []byte) bool, before, after, version item) (bool, error) {
	var texts [3][]byte
	for i, file := range []item{before, after, version} {
		if !file.isFile() {
			return false, nil
		}
		blob, err := m.objects.read(file.hash)
		if errors.Is(err, combine.ErrTooLarge) || combine.CheckText(blob.contents) != nil {
			return false, nil
		} else if err != nil {
			return false, err
		}
		texts[i] = blob.contents
	}
	return ask(texts[0], texts[1], texts[2]), nil
}
