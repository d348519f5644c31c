package gitrepo

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
)

// unpackLimit is the number of objects from which, as in git, the target takes a pack whole.
const unpackLimit = 100

// wish is an object that the target must have, with all that it refers to.
type wish struct {
	hash     plumbing.Hash
	blob     bool // so it need not be read
	optional bool // only a log names it
}

func (o *objects) want(hash plumbing.Hash) { o.wanted = append(o.wanted, wish{hash: hash}) }

func (o *objects) wantBlob(hash plumbing.Hash) {
	o.wanted = append(o.wanted, wish{hash: hash, blob: true})
}

// deliver gives the target each wanted object that it lacks, as a fetch would. That includes one which
// the source inherited and the target has since pruned. It leaves out the pack of a source that ran git gc.
func (o *objects) deliver(result *Result, lands func(name string) bool) error {
	packed := map[*pack][]plumbing.Hash{}
	seen := map[plumbing.Hash]bool{plumbing.ZeroHash: true}
	for ; len(o.wanted) > 0; o.wanted = o.wanted[1:] {
		next := o.wanted[0]
		if seen[next.hash] {
			continue
		}
		seen[next.hash] = !next.optional
		_, held, err := o.find(o.theirs, next.hash)
		if err != nil {
			return err
		} else if held {
			continue
		}
		pack, found, err := o.find(o.ours, next.hash)
		switch {
		case err != nil:
		case o.made[next.hash]:
			err = o.unpack(result, next.hash)
		case !found && (next.optional || next.hash == emptyTree || o.mayLack(lands)):
			continue
		case !found && (o.ours.has("shallow") || o.ours.has(alternates)):
			err = ErrIncomplete
		case !found:
			err = fmt.Errorf("git object %s %w from the source", next.hash, errMissing)
		case pack != nil:
			packed[pack] = append(packed[pack], next.hash)
		default:
			result.Copy = append(result.Copy, looseName(next.hash))
		}
		if err == nil && !next.blob {
			err = o.wantParts(next.hash)
		}
		if err != nil {
			return err
		}
	}
	for pack, hashes := range packed {
		if lands(pack.name + ".pack") {
			continue
		}
		marker, err := pack.name+".promisor", errTooLarge
		if len(hashes) < unpackLimit && !o.ours.has(marker) { // only in that pack may they name objects that a partial clone lacks
			err = o.unpack(result, hashes...)
		}
		if errors.Is(err, errTooLarge) {
			result.Copy = append(result.Copy, pack.name+".pack", pack.name+".idx")
			if o.ours.has(marker) {
				result.Copy = append(result.Copy, marker)
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}

const alternates = "objects/info/alternates"

// ErrIncomplete refuses commits that would arrive without the file that says why some of their objects are missing.
var ErrIncomplete = errors.New("the source's commits rest on a shallow history or on borrowed objects, and the target's do not")

// mayLack reports whether the target may go without objects that the source lacks by design: it is shallow or partial, or borrows them.
func (o *objects) mayLack(lands func(name string) bool) bool {
	promised := func(index string) bool { return o.ours.has(strings.TrimSuffix(index, ".idx") + ".promisor") }
	return o.ours.has("shallow") && lands("shallow") || o.ours.has(alternates) && (lands(alternates) || o.theirs.has(alternates)) ||
		slices.ContainsFunc(o.ours.packs, promised)
}

func (o *objects) unpack(result *Result, hashes ...plumbing.Hash) error {
	for _, hash := range hashes {
		got, err := o.read(hash)
		if err != nil {
			return err
		}
		if result.Write[looseName(hash)], err = got.loose(); err != nil {
			return err
		}
	}
	return nil
}

// wantParts wants what an object refers to.
func (o *objects) wantParts(hash plumbing.Hash) error {
	got, err := o.read(hash)
	switch got.kind {
	case plumbing.CommitObject:
		commit, err := o.commit(hash)
		for _, part := range append(commit.ParentHashes, commit.TreeHash) {
			o.want(part)
		}
		return err
	case plumbing.TagObject:
		var tag object.Tag
		err := o.decode(hash, &tag)
		o.want(tag.Target)
		return err
	case plumbing.TreeObject:
		entries, err := o.entries(hash)
		for _, entry := range entries {
			if entry.Mode != filemode.Submodule {
				o.wanted = append(o.wanted, wish{hash: entry.Hash, blob: entry.Mode != filemode.Dir})
			}
		}
		return err
	default:
		return err
	}
}
