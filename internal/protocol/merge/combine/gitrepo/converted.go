package gitrepo

import (
	"bytes"
	"errors"

	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// Git may convert a file when it stages it, by attributes that this package does not read. An edited file then differs from its blob
// in more than the edit. Line ends can be told from the texts, and any other conversion only from the size in the index.

var (
	crlf         = []byte("\r\n")
	errConverted = errors.New("git converts it, so nothing tells whether the source has kept the target's change")
)

// convert gives a layer's files the line ends of their blobs, if all three have other ones. It reports whether git converts them in some other way.
func (m *merger) convert(name string, l *layer) (otherwise bool, _ error) {
	if !l.below.base.isFile() || l.ours == l.below.ours && l.theirs == l.below.theirs {
		return false, nil
	}
	staged, err := m.objects.read(l.below.base.hash)
	if err != nil { // which matters only where its lines are needed
		return false, nil //nolint:nilerr // see above
	}
	size := m.base.index.entries[name].Size
	otherwise = size != 0 && int(size) != len(staged.contents)
	if bytes.Contains(staged.contents, crlf) || combine.CheckText(staged.contents) != nil {
		return otherwise, nil
	}
	for _, file := range []*File{m.Worktree.Base(name), m.Worktree.Ours(name), m.Worktree.Theirs(name)} {
		if file == nil {
			continue
		} else if file.Size > combine.MaxText {
			return otherwise, nil
		} else if text, err := file.read(); err != nil || !bytes.Contains(text.contents, crlf) {
			return otherwise, err
		}
	}
	for _, version := range []*item{&l.base, &l.ours, &l.theirs} {
		if !version.isFile() {
			continue
		}
		text, err := m.objects.read(version.hash)
		if err != nil {
			return false, err
		}
		if version.hash, err = m.objects.add(loaded{text.kind, bytes.ReplaceAll(text.contents, crlf, crlf[1:])}); err != nil {
			return false, err
		}
	}
	return false, nil
}

// mayHaveDiscarded reports whether mergeLayer's verdict rests on the lines of a file that the source has edited.
func (m *merger) mayHaveDiscarded(l layer) bool {
	edited := l.base != l.below.base && l.ours != l.base && l.ours != l.below.ours && l.ours != l.theirs
	if edited && l.theirs == l.below.theirs && l.below.theirs != l.below.base { // all of the target's work is between two blobs
		if joined, err := m.join(trio{l.below.base, l.ours, l.theirs}); err == nil && joined == l.ours {
			return false
		}
	}
	return edited && l.below.theirs != l.below.base
}
