package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// errUndo ends a transaction whose writes must not be kept.
var errUndo = errors.New("nothing is to be staged")

// has reports whether the knowledge includes the version; see branch.Merge.
func has(known branch.Knowledge, version index.Record) bool {
	sees := func(stamp index.Stamp) bool {
		cut := known[stamp.Branch]
		return cut != nil && stamp.From <= cut.Index
	}
	return sees(version.Stamp) || sees(version.Origin)
}

// stageIndex stages files and objects in one transaction on the target's shard. It also returns the branches
// that wrote them. It calls ready as index.Stage does, and stages nothing if that returns errUndo.
func (m *Merger) stageIndex(ctx context.Context, plan *branch.Merge, ready func() error) (report manifest.Report, writers []branch.ID, err error) {
	offers, pasts, excluded := make([]offer, len(m.Spaces)), make([]*pasts, len(m.Spaces)), false
	spaces := make([]Space, len(m.Spaces))
	for i, space := range m.Spaces {
		spaces[i] = space.remembering()
	}
	for i, space := range spaces {
		if offers[i], err = m.offer(ctx, plan, space); err != nil {
			return report, nil, err
		}
		excluded = excluded || len(offers[i].leftOut) > 0
		for _, ours := range offers[i].news {
			for _, id := range []branch.ID{ours.Stamp.Branch, ours.Origin.Branch} {
				if !slices.Contains(writers, id) {
					writers = append(writers, id)
				}
			}
		}
		if pasts[i], err = m.readPasts(ctx, plan, space, offers[i].news); err != nil {
			return report, nil, err
		}
	}
	threeWay := func(txn index.Txn) error {
		report = manifest.Report{Counts: map[branch.Store]int{}, LeftOut: excluded}
		made := make([]map[string][]byte, len(m.Spaces))
		for i, space := range spaces {
			if space.id == index.Files && len(offers[i].news) > 0 {
				if err := owner.Admit(txn, 0); err != nil {
					return err
				}
			}
			staging, err := m.mergeSpace(ctx, txn, plan, space, offers[i], pasts[i])
			if err != nil {
				return err
			}
			report.Counts[space.store], made[i] = staging.Changes, staging.made
			report.LeftOut = report.LeftOut || staging.LeftOut
			report.Joined = append(report.Joined, staging.Joined...)
			report.Conflicts = append(report.Conflicts, staging.Conflicts[:min(len(staging.Conflicts), branch.MaxConflicts)]...)
		}
		if len(report.Conflicts) > 0 {
			return errUndo
		} else if plan.ID == 0 {
			return cmp.Or(txn.FitsMerge(), errUndo)
		}
		for i, space := range m.Spaces {
			if err := space.storeMade(ctx, txn, plan.Target.Branch, made[i]); err != nil {
				return err
			}
		}
		return nil
	}
	if plan.ID == 0 {
		err = m.Index.Update(ctx, plan.Target, index.WriteOptions{}, threeWay)
	} else {
		err = m.Index.Stage(ctx, plan.Target, plan.ID, threeWay, ready)
	}
	if errors.Is(err, errUndo) {
		err = nil
	}
	return report, writers, err
}

// mergeSpace lands each of an offer's news in the target, or reports why it cannot.
func (m *Merger) mergeSpace(ctx context.Context, txn index.Txn, plan *branch.Merge, space Space, offer offer, pasts *pasts) (outcome, error) {
	choices := map[string]branch.Side{}
	for _, choice := range plan.Options.Choices {
		choices[choice.Conflict] = choice.Take
	}
	staging, news := outcome{}, offer.news
	keys, err := pasts.judge(ctx, txn, news)
	if err != nil {
		return staging, err
	}
	for _, ours := range news {
		k, theirs := keys[ours.Key], txn.Get(space.id, ours.Key)
		if plan.Undo != nil && ours.Note != nil { // see replaced
			if k.verdict == ancestry.Land {
				k.record = new(k.Revert().Unchanged())
			}
			continue
		} else if k.verdict == ancestry.Skip || k.verdict == ancestry.Note {
			continue
		}
		if k.verdict == ancestry.Conflict && !fault.Planted("skip-conflict-check") {
			same, err := space.same(ctx, ours.Entry, theirs.Entry)
			if err != nil {
				return staging, err
			}
			name := space.name(ours.Key)
			id := branch.ConflictID(space.store, "", name, fmt.Sprint(theirs.Stamp))
			if same && k.LeavesOut() { // ours may undo what is left out, and must be offered again once that has come
				k.postponed = true
			} else if same && plan.Undo == nil {
				k.record = new(k.Equal())
			}
			if same || choices[id] == branch.Theirs {
				continue
			}
			if choices[id] != branch.Ours {
				conflict := branch.Conflict{
					ID: id, Store: space.store, Kind: branch.BothChanged, Key: cmp.Or(name, "."),
					Ours: space.describe(ours.Entry), Theirs: space.describe(theirs.Entry),
				}
				if plan.Undo == nil && k.LeavesOut() {
					conflict.Detail = branch.BuiltOnOmitted
				}
				staging.contested, staging.Conflicts = append(staging.contested, ours), append(staging.Conflicts, conflict)
				continue
			}
		}
		// Deleting what the target never had changes nothing that it shows, but
		// still lands: a relative of the source may yet bring an edit of that key.
		if ours.Entry != nil || theirs.Entry != nil {
			staging.Changes++
		}
		ours.Origin = originOf(plan, ours)
		staging.landing = append(staging.landing, ours)
	}
	if err := m.settle(ctx, txn, offer, pasts, keys, &staging); err != nil {
		return staging, err
	}
	misshapen, err := m.land(ctx, txn, pasts, &staging)
	for _, conflict := range misshapen {
		conflict.ID = cmp.Or(staging.misfits[conflict.Key].id, conflict.ID)
		staging.Conflicts = append(staging.Conflicts, conflict)
	}
	pasts.store(txn, news, keys, &staging)
	return staging, err
}
