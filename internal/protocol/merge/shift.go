package merge

import (
	"cmp"
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// Where a plan has a Shift, no instant is the base of what that ancestor has written. One is made, by a join of three that are kept.
// As with any base, only the key's own past says that it is the right one. See journal/moved-ancestors.md.

// shiftedBase returns the version that the join would be at a key. It reports false if there is no Shift, or that does not touch the key.
func (p *pasts) shiftedBase(ctx context.Context, key string) (base ancestry.Version, shifts bool, _ error) {
	if p.plan.Shifted() == nil {
		return base, false, nil
	}
	var all []ancestry.Version
	for _, at := range p.plan.Shifted() {
		found, err := p.at(ctx, at, []index.Record{{Key: key}})
		if err != nil {
			return base, false, err
		}
		all = append(all, found...)
	}
	p.horizon().PruneAll(ancestry.Merge{}, all)
	base, shifts = ancestry.Shift(all[0], all[1], all[2])
	for _, original := range all[2].AsWhole().Copies { // as a rebase makes of the ancestor's, which no merge then offers
		shifted, _ := ancestry.Shift(all[0], all[1], ancestry.Version{Past: original.Past})
		original.Past = shifted.Past
		base.Copies = append(base.Copies, original)
	}
	return base, shifts, nil
}

// joinShifted is joinLines from the join of three entries. It reports whether it has settled the key.
func (j *joiner) joinShifted(ctx context.Context, entries []*index.Entry, ours index.Record, theirs *index.Entry) (_ bool, err error) {
	var texts [3][]byte
	for i, entry := range entries {
		if !isRegular(entry) || entry.Size > combine.MaxText {
			return false, nil
		}
		if texts[i], err = j.space.contents(ctx, entry); err != nil {
			return false, err
		}
	}
	text, refusal := combine.Lines(texts[0], texts[1], texts[2])
	base := j.space.joinEntry(entries[0], entries[1], entries[2], text)
	if refusal == nil && base != nil {
		j.unstored = map[*index.Entry][]byte{base: text}
		refusal, err = j.joinLines(ctx, ours.Key, []*index.Entry{base}, ours.Entry, theirs)
	}
	if refusal != nil || base == nil || err != nil {
		return false, err
	}
	j.joined = append(j.joined, branch.Joined{Store: j.space.store, Kind: branch.Lines, Key: j.space.name(ours.Key)})
	return true, nil
}

// fromLeft returns the repository as a merge would see it whose one base is the plan's Left with its LeftShift. That is only to be read.
func (r repository) fromLeft() repository {
	plan, j, p := *r.plan, *r.joiner, *r.pasts
	plan.Agreed, plan.Base, plan.Shift = []branch.Instant{plan.Left}, plan.Left, plan.LeftShift
	j.plan, j.pasts, p.plan = &plan, &p, &plan
	r.joiner = &j
	return r
}

// withShift calls merge with the repository's Shift, or with nil if it has none.
func (r repository) withShift(ctx context.Context, failure *error, merge func(*gitrepo.Shift)) error {
	shift := r.plan.Shift
	if r.plan.Shifted() == nil {
		merge(nil)
		return nil
	}
	return r.Index.ReadCut(ctx, shift.From.View, shift.From.Cut, func(from index.Reader) error {
		return r.Index.ReadCut(ctx, shift.To.View, shift.To.Cut, func(to index.Reader) error {
			dirs, files := [2]*tree.FS{tree.NewFS(ctx, from, r.space.blobs, r.dir), tree.NewFS(ctx, to, r.space.blobs, r.dir)}, r.worktree(ctx, from, to, failure)
			merge(&gitrepo.Shift{From: dirs[0], To: dirs[1], FromFile: files.Base, ToFile: files.Ours, Adds: shift.Adds})
			return cmp.Or(dirs[0].Err(), dirs[1].Err())
		})
	})
}
