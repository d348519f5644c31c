package index

import (
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

const (
	// mergeNameBytes bounds a merge's keys, which its shard stores and sends as one value.
	mergeNameBytes = 30 << 20
	// mergeBytes bounds what a merge writes, and what it replaces, since a revert writes that. A node holds all of it at once.
	mergeBytes     = 256 << 20
	mergeReadBytes = 16 << 20
	partBytes      = 8 << 20
)

// stepWrites is about how many of a merge's writes another to the same shard waits for.
var stepWrites = fault.Threshold(8192, 4)

func (t *transaction) FitsMerge() error {
	written := t.layer
	defer func() { t.layer = written }()
	t.layer = t.before
	var names, writes, replaced int
	for _, w := range t.writes {
		if Space(w.key[0]).isPasts() { // which are sent in parts, and are never among the reads
			continue
		}
		old := t.reader.Get(Space(w.key[0]), w.record.Key)
		names += len(w.key) + 4
		writes += weight(versionOf(w.key, w.record))
		replaced += weight(versionOf(w.key, &old))
	}
	if names > mergeNameBytes || max(writes, replaced) > mergeBytes {
		return branch.ErrLimit.Withf("a merge can change files and objects with at most %d MiB of names and %d MiB of metadata, before or after, "+
			"and this one has %d and %d; spread the change over several forks", mergeNameBytes>>20, mergeBytes>>20, names>>20, max(writes, replaced)>>20)
	}
	return nil
}

// sendParts sends ahead a merge's steps, and as many more of its writes as its commit has no room for.
func (x *Index) sendParts(ctx context.Context, id branch.ShardID, c *shard.Commit) error {
	if c.Merge == 0 {
		return nil
	}
	send := func(n int, number *int) error {
		part := &shard.Part{Branch: c.Branch, Merge: c.Merge, Attempt: c.Attempt, Number: *number, Writes: c.Writes[:n], Step: number == &c.Steps}
		c.Writes, *number = c.Writes[n:], *number+1
		_, err := x.apply(ctx, id, shard.Command{Part: part})
		return err
	}
	for _, n := range intoSteps(c.Writes, c.Uploads) {
		if err := send(n, &c.Steps); err != nil {
			return err
		}
	}
	for size, n := 0, 0; n < len(c.Writes); n++ {
		size += weight(c.Writes[n])
		if size < partBytes {
			continue
		}
		if err := send(n+1, &c.Parts); err != nil {
			return err
		}
		size, n = 0, -1
	}
	return nil
}

// intoSteps reorders a merge's writes, and returns the lengths of the runs at their start that can be revealed apart. It leaves some over.
// Only objects can, since files make sense only together. An object stays with its past, which is known by having the same stamp.
// One that points into the merge's own uploads stays with the commit, which checks that those have not expired.
func intoSteps(writes []shard.Version, uploads []blob.ID) (lengths []int) {
	if len(writes) <= stepWrites {
		return nil
	}
	objects, made := 0, map[string]bool{}
	for _, v := range writes {
		if slices.ContainsFunc(v.Blobs, func(id blob.ID) bool { return slices.Contains(uploads, id) }) {
			made[v.Key[1:]] = true
		}
	}
	for i, v := range writes {
		if space := Space(v.Key[0]); (space == Objects || space == Objects.Pasts()) && !made[v.Key[1:]] {
			writes[i], writes[objects] = writes[objects], writes[i]
			objects++
		}
	}
	slices.SortFunc(writes[:objects], func(a, b shard.Version) int { return strings.Compare(a.Key[1:], b.Key[1:]) })
	for start, size, n := 0, 0, 1; n < objects; n++ {
		size += weight(writes[n-1])
		if (n-start >= stepWrites || size >= partBytes) && writes[n].Key[1:] != writes[n-1].Key[1:] {
			lengths, start, size = append(lengths, n-start), n, 0
		}
	}
	return lengths
}
