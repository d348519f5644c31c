package index

import (
	"context"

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

// sendParts sends ahead as many of a merge's writes as its commit has no room for.
func (x *Index) sendParts(ctx context.Context, id branch.ShardID, c *shard.Commit) error {
	for size, n := 0, 0; c.Merge != 0 && n < len(c.Writes); n++ {
		size += weight(c.Writes[n])
		if size < partBytes {
			continue
		}
		part := &shard.Part{Branch: c.Branch, Merge: c.Merge, Attempt: c.Attempt, Number: c.Parts, Writes: c.Writes[:n+1]}
		if _, err := x.apply(ctx, id, shard.Command{Part: part}); err != nil {
			return err
		}
		c.Writes, c.Parts = c.Writes[n+1:], c.Parts+1
		size, n = 0, -1
	}
	return nil
}
