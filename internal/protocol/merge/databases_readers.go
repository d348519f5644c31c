package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// A program that only reads an SQLite database still writes. It makes or removes an empty log and its index, and the last to close moves
// the log's commits into the file. None of that is a change: it conflicts with nothing, and does not disturb the target's connections.

// discountReaders comes before any other rule, which then sees only what has really changed.
func (j *joiner) discountReaders(ctx context.Context, families []family) error {
	for _, f := range families {
		side, err := j.onlyWriter(ctx, f)
		if err != nil {
			return err
		}
		j.oneSided[f[filePart].Key] = side != ""
		for _, part := range f[:indexPart] {
			_, refused := j.conflicts[part.Key]
			_, lands := j.landing[part.Key]
			strays := side == branch.Theirs && lands || side == branch.Ours && !sameContents(part.Entry, j.merged(part.Key))
			if side != "" && refused || strays {
				j.takeSide(part, side)
			}
		}
		if err := j.discountEmptyLogs(ctx, f); err != nil {
			return err
		}
		j.settleIndex(f)
	}
	return nil
}

// baseOf returns what both sides last had at the key of one of the source's records, if that is known.
func (j *joiner) baseOf(ours index.Record) (_ *index.Entry, known bool) {
	switch k := j.keys[ours.Key]; {
	case j.leavesOut(ours.Key), k != nil && k.LeavesOut():
		return nil, false
	case k == nil, k.verdict == ancestry.Skip, k.verdict == ancestry.Note:
		return ours.Entry, true
	case k.verdict == ancestry.Land:
		return j.theirs(ours.Key), true
	default:
		return cmp.Or(k.bases...), len(k.bases) == 1
	}
}

// onlyWriter returns a side whose database is to be taken whole, since the other has rearranged its files, and changed nothing.
func (j *joiner) onlyWriter(ctx context.Context, f family) (branch.Side, error) {
	var base parts
	for i, part := range f[:indexPart] {
		entry, known := j.baseOf(part)
		if !known {
			return "", nil
		}
		base[i] = entry
	}
	ours, theirs := f.ours(), f.in(j.theirs)
	if isEmpty(base[logPart]) && isEmpty(ours[logPart]) && isEmpty(theirs[logPart]) {
		return "", nil // the files alone tell
	}
	// If neither has written, the side whose programs go on keeps its files. A revert leaves what a later merge has wanted.
	if j.plan.Rebasing {
		if read, err := j.space.holdSame(ctx, base, theirs); read || err != nil {
			return branch.Ours, err
		}
	}
	// A checkpoint that disturbs nobody lands like any edit. The source's next write, or its commit in git, is built on that.
	if j.isUnused(base, theirs) {
		return "", nil
	}
	if read, err := j.space.holdSame(ctx, base, ours); read || err != nil {
		return branch.Theirs, err
	}
	wanted := func(part index.Record) bool {
		k := j.keys[part.Key]
		return j.plan.Undo != nil && k != nil && k.verdict == ancestry.Conflict && k.Target.Copies != nil
	}
	if read, err := j.space.holdSame(ctx, base, theirs); !read || err != nil || slices.ContainsFunc(f[:indexPart], wanted) {
		return "", err
	}
	// Once the target has made a checkpoint, only the base shows what the source has discarded.
	if drops, err := j.space.dropsCommits(ctx, base, ours); drops && j.plan.Undo == nil || err != nil {
		return "", err
	}
	return branch.Ours, nil
}

// isUnused reports whether the target has a database's files as the base does, and no connection to it.
func (j *joiner) isUnused(base, theirs parts) bool {
	for i := range indexPart {
		if !sameContents(base[i], theirs[i]) && (!isEmpty(base[i]) || !isEmpty(theirs[i])) {
			return false
		}
	}
	return theirs[filePart] != nil && !tree.IsClaimed(j.txn, theirs[filePart].Inode)
}

// discountEmptyLogs takes a log or journal that holds nothing for the same as none.
func (j *joiner) discountEmptyLogs(ctx context.Context, f family) (failure error) {
	file, empty := f[filePart], j.emptiness(ctx, f, &failure)
	replaced := !sameFile(file.Key, j.theirs(file.Key), j.merged(file.Key))
	for _, ours := range f[journalPart:indexPart] {
		theirs := j.theirs(ours.Key)
		base, known := j.baseOf(ours)
		_, refused := j.conflicts[ours.Key]
		switch offered := j.keys[ours.Key] != nil; {
		case empty(ours.Entry) && empty(theirs) && (replaced && !j.leavesOut(ours.Key) || j.plan.Rebasing && offered):
			j.takeSide(ours, branch.Ours)
		case empty(ours.Entry) && (empty(theirs) || known && empty(base)) && !replaced:
			j.passOver(ours.Key)
		case refused && known && empty(base) && empty(theirs):
			j.takeSide(ours, branch.Ours)
		}
	}
	return failure
}

// passOver leaves the target what it has at a key, where the source has only a reader's residue.
func (j *joiner) passOver(key string) {
	j.keep(key)
	delete(j.conflicts, key)
	if k := j.keys[key]; k != nil {
		k.residue = true
	}
}

// keepOwnResidue gives a rebase's heir the branch's empty logs and their indexes, which its connections have open.
// An earlier merge has passed over those, so they count as received and are not offered.
func (j *joiner) keepOwnResidue() {
	for some := range slices.Chunk(j.databasesApart, len(family{})) {
		f := family(some)
		ours, now := f.ours(), f.in(j.merged)
		alike := func(part int) bool {
			return isEmpty(ours[part]) && isEmpty(now[part]) || sameContents(ours[part], now[part])
		}
		if !isPaged(ours[filePart]) || !alike(filePart) || !alike(journalPart) || !alike(logPart) {
			continue
		}
		for part := journalPart; part <= indexPart; part++ {
			own := f[part]
			if j.keys[own.Key] == nil && isOwn(own) && isRegular(own.Entry) && (part == indexPart || isEmpty(own.Entry)) {
				j.restore(own)
			}
		}
	}
}
