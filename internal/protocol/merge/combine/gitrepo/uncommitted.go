package gitrepo

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// Uncommitted work is how a path's index entry and its file differ from HEAD, and from each other. A Survey looks for that in a target
// as it is, and then for the same work in the target as a merge would leave it. It needs no base, and does not ask what the source meant.
// What cannot be read counts as lost. See journal/uncommitted-work.md.

// maxDraftLines bounds a draft. A file in which more lines are the target's own gets none.
const maxDraftLines = 256

// draft is stored with a file that a merge lands, and holds until the file is written again. Of all that is then uncommitted there,
// only its lines are the target's own work. Without one, everything is.
type draft struct {
	Committed uint64   `cbor:"1,keyasint,omitempty"` // digests of what the merge left below the file
	Staged    uint64   `cbor:"2,keyasint,omitempty"`
	Lines     []uint32 `cbor:"3,keyasint,omitempty"` // sorted digests
	Carried   bool     `cbor:"4,keyasint,omitempty"` // the file is the target's own under a new name, and so all of it counts
	RestsOn   []string `cbor:"5,keyasint,omitempty"` // for a branch's file; see Branches
	Own       bool     `cbor:"6,keyasint,omitempty"` // that branch is an engineer's, which merges have moved
}

func (i item) digest() uint64 {
	if i == (item{}) {
		return 0
	}
	return xxhash.Sum64(i.hash[:]) + uint64(i.mode)
}

func lineDigest(line string) uint32 { return uint32(xxhash.Sum64String(line)) }

// owns reports whether a line may be the target's own work.
func (d *draft) owns(line string) bool {
	if d == nil {
		return true
	}
	_, found := slices.BinarySearch(d.Lines, lineDigest(line))
	return found
}

// readDraft returns nil if all of the file counts.
func readDraft(stored []byte) (d *draft) {
	if codec.Unmarshal(stored, &d) != nil || d != nil && d.Carried {
		return nil
	}
	return d
}

// OwnsNothing reports whether a stored draft leaves the target no work of its own in a file that git does not track.
func OwnsNothing(stored []byte) bool {
	d := readDraft(stored)
	return d != nil && d.Committed == 0 && len(d.Lines) == 0
}

// NoWork is the draft of such a file.
var NoWork = codec.Marshal(draft{})

// Carried is the draft of a file of the target's own that a merge has renamed. No tool has built it, whatever its new name says.
var Carried = codec.Marshal(draft{Carried: true})

// Survey compares one working tree before and after a merge.
type Survey struct {
	before, after snapshot
	objects       *objects
	hashes        Hashes
	config        func() []byte // the repository's own
}

// Surveyor makes the Surveys of one merge, which share one budget for objects.
type Surveyor struct {
	left   budget
	hashes Hashes
}

// NewSurveyor takes the hashes that the merge knows.
func NewSurveyor(hashes Hashes) *Surveyor { return &Surveyor{maxBytes, hashes} }

// Survey takes the git directory before and after the merge, and whether its index may differ. The caller bounds how many indexes are read.
func (by *Surveyor) Survey(before, after fs.FS, restaged bool) *Survey {
	sides := [2]state{{dir: before}, {dir: after}}
	for i, side := range sides {
		sides[i].packs, _ = fs.Glob(side.dir, "objects/pack/*.idx") // the pattern is valid
	}
	s := &Survey{objects: newObjects(sides[0], sides[1], &by.left), hashes: by.hashes}
	s.config = sync.OnceValue(func() []byte {
		config, _ := by.left.read(before, "config") // without it, more counts as work
		return config
	})
	s.before.objects = s.objects
	s.before.readIndex(before)
	s.after = s.before
	if restaged {
		s.after.index = nil
		s.after.readIndex(after)
	}
	s.before.readHead(sides[0])
	s.after.readHead(sides[1])
	return s
}

// Restaged returns the paths at which the merge changes what is staged.
func (s *Survey) Restaged() []string {
	if s.before.index == s.after.index {
		return nil
	}
	names := slices.Collect(maps.Keys(s.before.index.Differences(s.after.index)))
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "/") }) // a sparse index's directories
}

// Tracks reports whether a path was committed or staged before the merge.
func (s *Survey) Tracks(name string) bool {
	committed, _ := s.before.committed(name)
	return committed != item{} || s.before.staged(name) != item{}
}

// WillTrack reports whether a path is staged after the merge.
func (s *Survey) WillTrack(name string) bool { return s.after.staged(name) != item{} }

// KeepStaged returns the merged index with some paths staged as before, or nil if no such index can be made.
func (s *Survey) KeepStaged(names map[string]bool) []byte {
	return s.after.index.withEntriesOf(s.before.index, names)
}

// Finding is what a merge would do to the uncommitted work at one path.
type Finding struct {
	Lost     string // what of it, or ""
	Unstaged bool   // the index would lack some, though the file may have it
	Draft    []byte // to be stored with the merged file, or nil
}

// step is a change from one layer to a higher one.
type step struct{ before, after item }

// Weigh takes a path's stored draft, and its file before and after the merge.
func (s *Survey) Weigh(name string, stored []byte, was, now *File) (f Finding) {
	committed, known := s.before.committed(name)
	staged, restaged := s.before.staged(name), s.after.staged(name)
	skipped := s.before.index != nil && s.before.index.Skips(name)
	if s.before.index == nil || skipped && staged == (item{}) {
		staged = committed
	}
	if committed == (item{}) && staged == (item{}) && (was == nil || now == nil || was.Size != now.Size) { // nothing can equal either
		was, now = was.unlikeAny(), now.unlikeAny()
	}
	file := sync.OnceValue(func() item {
		switch {
		case s.before.vouches(name, was):
			s.objects.files[staged.hash] = was
			return staged
		case was == nil && (skipped || staged.mode == filemode.Submodule):
			return staged
		}
		return s.asGitSees(name, was, staged)
	})
	merged := sync.OnceValue(func() item {
		if was == now {
			return file()
		}
		return s.itemOf(now)
	})

	own := readDraft(stored)
	switch {
	case own == nil:
	case own.Committed != committed.digest(), own.Staged != staged.digest(): // by no merge, which would have renewed the draft
		own = nil
	case len(own.Lines) == 0:
		return Finding{Draft: s.NoWorkAt(name)}
	}
	if !known && restaged == staged && file() == staged { // the index goes on holding it
		return Finding{}
	}

	steps := slices.Compact([]step{{committed, file()}, {staged, file()}})
	for _, edit := range steps {
		f.Lost = cmp.Or(f.Lost, s.undoes(edit, merged, own))
	}
	staging := step{committed, staged}
	f.Unstaged = s.undoes(staging, func() item { return restaged }, own) != ""
	if f.Unstaged && f.Lost == "" {
		if lost := s.undoes(staging, merged, own); lost != "" {
			f.Lost = lost + ", as it is staged"
		}
	}
	if lines, all := s.linesOf(append(steps, staging), own, f.Lost != ""); all {
		f.Draft = s.draftOf(name, lines)
	}
	return f
}

// MovesHead reports whether the merge leaves a repository at another commit.
func (s *Survey) MovesHead() bool { return s.before.head != s.after.head && !s.after.head.IsZero() }

// WeighSubmodule is Weigh for the commit that a repository inside this one is at.
func (s *Survey) WeighSubmodule(name string, inner *Survey) Finding {
	committed, _ := s.before.committed(name)
	staged := s.before.staged(name)
	if staged.mode != filemode.Submodule || committed.hash == inner.before.head {
		return Finding{}
	} else if held, _ := inner.objects.isAncestor(inner.before.head, inner.after.head); held {
		return Finding{}
	}
	return Finding{Lost: "the commit that the submodule is at", Unstaged: staged != committed && staged != s.after.staged(name)}
}

// itemOf leaves a failure to whoever made the file, since only the store can fail.
func (s *Survey) itemOf(file *File) (found item) {
	if file != nil {
		found, _ = s.objects.addFile(file, s.hashes)
	}
	return found
}

// asGitSees is itemOf for the target's file, less the differences from what is staged that git would not show: a mode that it is told
// to ignore, and line ends that it converts. The size in the index shows a conversion wherever that is configured.
func (s *Survey) asGitSees(name string, file *File, staged item) item {
	found := s.itemOf(file)
	if found == staged || !found.isFile() || !staged.isFile() {
		return found
	}
	if found.mode != staged.mode && isSet(s.config(), fileMode, "false", "no", "off", "0") {
		found.mode = staged.mode
	}
	entry, indexed := cmp.Or(s.before.index, &IndexFile{}).Find(name)
	if found.hash == staged.hash || !indexed {
		return found
	}
	if int64(entry.Stat().Size) == file.Size || isSet(s.config(), autoCRLF, "true", "yes", "on", "1", "input") {
		text, err := file.read()
		if err == nil && plumbing.ComputeHash(text.kind, bytes.ReplaceAll(text.contents, crlf, crlf[1:])) == staged.hash {
			found.hash = staged.hash
		}
	}
	return found
}

var fileMode, autoCRLF = regexp.MustCompile(`(?im)^\s*filemode\s*=\s*(\w+)`), regexp.MustCompile(`(?im)^\s*autocrlf\s*=\s*(\w+)`)

// isSet reports whether the last line of a config for some setting has one of some values.
func isSet(config []byte, setting *regexp.Regexp, values ...string) bool {
	lines := setting.FindAllSubmatch(config, -1)
	return lines != nil && slices.Contains(values, strings.ToLower(string(lines[len(lines)-1][1])))
}

// undoes returns what a version lacks of a step, or "".
func (s *Survey) undoes(st step, later func() item, own *draft) string {
	if st.before == st.after {
		return ""
	}
	version, none := later(), item{}
	switch {
	case version == st.after:
		return ""
	case own != nil: // which has only lines
	case st.after == none:
		return "the removal of the file"
	case version == none:
		return "the file"
	case st.before != none && st.before.mode != st.after.mode && version.mode != st.after.mode:
		return "its mode"
	case st.before.hash == st.after.hash || version.hash == st.after.hash:
		return ""
	}
	texts, readable := s.texts(st.before, st.after, version)
	if !readable {
		return "its contents"
	} else if line := combine.ChangeOf(texts[0], texts[1]).UndoneIn(texts[2], own.owns); line > 0 {
		return fmt.Sprintf("the change at line %d", line)
	} else if own == nil && (version.hash == st.before.hash || undoesLineEnds(texts[0], texts[1], texts[2])) {
		return "its line ends"
	}
	return ""
}

// undoesLineEnds covers what a comparison of lines cannot see: their kind of end, and an edit that only ends the last.
func undoesLineEnds(before, after, version []byte) bool {
	if bare, ended := bytes.CutSuffix(after, crlf[1:]); ended && bytes.Equal(bare, before) {
		return !bytes.HasSuffix(version, crlf[1:])
	}
	return changesLineEnds(before, after) && changesLineEnds(version, after)
}

func changesLineEnds(before, after []byte) bool {
	return bytes.Contains(before, []byte("\n")) && bytes.Contains(before, crlf) != bytes.Contains(after, crlf)
}

// texts returns those of some items, of which nothing has an empty one.
func (s *Survey) texts(items ...item) (texts [][]byte, readable bool) {
	for _, it := range items {
		var blob loaded
		var err error
		if it.isFile() {
			blob, err = s.objects.read(it.hash)
		} else if it != (item{}) {
			return nil, false
		}
		if err != nil || combine.CheckText(blob.contents) != nil {
			return nil, false
		}
		texts = append(texts, blob.contents)
	}
	return texts, true
}

// linesOf returns the digests of the target's own lines in some steps, and whether those are all of its work that may outlast the merge.
// Work that has no parts does not, if it has been found lost: the merge then lands only by a choice.
func (s *Survey) linesOf(steps []step, own *draft, lost bool) (digests []uint32, all bool) {
	if own != nil {
		return own.Lines, true
	}
	for _, st := range steps {
		if st.before == st.after {
			continue
		}
		texts, readable := s.texts(st.before, st.after)
		if !readable || st.after == (item{}) {
			if lost {
				continue
			}
			return nil, false
		}
		lines := combine.ChangeOf(texts[0], texts[1]).Lines()
		changesMode := st.before != item{} && st.before.mode != st.after.mode
		if len(lines) == 0 || changesMode || changesLineEnds(texts[0], texts[1]) {
			return nil, false
		}
		for _, line := range lines {
			digests = append(digests, lineDigest(line))
		}
	}
	slices.Sort(digests)
	digests = slices.Compact(digests)
	return digests, len(digests) <= maxDraftLines
}

// NoWorkAt returns the draft of a merged file that has none of the target's work.
func (s *Survey) NoWorkAt(name string) []byte { return s.draftOf(name, nil) }

func (s *Survey) draftOf(name string, lines []uint32) []byte {
	committed, _ := s.after.committed(name)
	return codec.Marshal(draft{Committed: committed.digest(), Staged: s.after.staged(name).digest(), Lines: lines})
}
