package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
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
	news, omitted := make([][]index.Record, len(m.Spaces)), make([]map[string]*index.Entry, len(m.Spaces))
	buried := make([]map[string]*index.Entry, len(m.Spaces))
	var mixed branch.Omission
	var ignored []branch.Exclusion
	for i, space := range m.Spaces {
		if news[i], err = m.ours(ctx, plan, space); err != nil {
			return report, nil, err
		}
		var left []index.Record
		if news[i], left, err = m.splitIgnored(ctx, plan, space, news[i]); err != nil {
			return report, nil, err
		}
		for _, record := range left {
			ignored = append(ignored, branch.Exclusion{Store: space.store, Name: space.name(record.Key)})
		}
		if len(ignored) > maxNames {
			ignored = []branch.Exclusion{{Store: space.store}}
		}
		mixed.Names = append(mixed.Names, m.mixedNames(ctx, plan, space, news[i])...)
		if omitted[i], err = m.builtOnOmitted(ctx, plan, space, news[i]); err != nil {
			return report, nil, err
		}
		for _, ours := range news[i] {
			if !slices.Contains(writers, ours.Stamp.Branch) {
				writers = append(writers, ours.Stamp.Branch)
			}
		}
		if plan.Buried != nil {
			var upper []index.Record
			if upper, buried[i], err = m.hiding(ctx, plan, space); err != nil {
				return report, nil, err
			}
			news[i] = nearest(append(news[i], upper...))
		}
	}
	spaces := make([]Space, len(m.Spaces))
	for i, space := range m.Spaces {
		spaces[i] = space.remembering()
	}
	threeWay := func(txn index.Txn) error {
		report = manifest.Report{Counts: map[branch.Store]int{}, Omitted: branch.Omission{Names: append(omittedNames(plan), ignored...), Mixed: &mixed, Overwritten: &branch.Omission{}}}
		made := make([]map[string][]byte, len(m.Spaces))
		for i, space := range spaces {
			if space.id == index.Files && len(news[i]) > 0 {
				if err := owner.Admit(txn, 0); err != nil {
					return err
				}
			}
			staging, err := m.mergeSpace(ctx, txn, plan, space, news[i], omitted[i], buried[i])
			if err != nil {
				return err
			}
			report.Counts[space.store], made[i] = staging.Changes, staging.made
			report.Omitted.Names = append(report.Omitted.Names, staging.Omitted.Names...)
			report.Omitted.Overwritten.Names = append(report.Omitted.Overwritten.Names, staging.overwritten...)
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

// mergeSpace lands each of news in the target, or reports why it cannot.
func (m *Merger) mergeSpace(ctx context.Context, txn index.Txn, plan *branch.Merge, space Space, news []index.Record, omitted, buried map[string]*index.Entry) (outcome, error) {
	choices := map[string]branch.Side{}
	for _, choice := range plan.Options.Choices {
		choices[choice.Conflict] = choice.Take
	}
	staging := outcome{unchanged: map[string]bool{}, undoing: map[string]bool{}}
	chosen, taken := map[string]index.Record{}, map[string]index.Record{} // what the target keeps, and what it takes
	for _, ours := range news {
		theirs := txn.Get(space.id, ours.Key)
		contended, lands, err := m.weigh(ctx, plan, space, ours, theirs, chosen)
		if err != nil {
			return staging, err
		} else if !lands {
			continue
		}
		bothWrote := contended && plan.Undo == nil
		var detail string
		if earlier, builtOn := omitted[ours.Key]; builtOn && !contended {
			same, err := space.same(ctx, earlier, theirs.Entry)
			if err != nil {
				return staging, err
			}
			contended, detail = !same, branch.BuiltOnOmitted
		}
		if earlier, hides := buried[ours.Key]; hides {
			same, err := space.same(ctx, earlier, theirs.Entry)
			if err != nil {
				return staging, err
			} else if same {
				continue
			}
			contended, detail = true, branch.HidesOmitted
		}
		if contended && !fault.Planted("skip-conflict-check") {
			same, err := space.same(ctx, ours.Entry, theirs.Entry)
			if err != nil {
				return staging, err
			}
			name := space.name(ours.Key)
			id := branch.ConflictID(space.store, "", name, fmt.Sprint(theirs.Stamp))
			if same && plan.Undo == nil && (ours.Entry != nil && !ours.Entry.Mode.IsDir() || ours.Entry == nil && detail == branch.BuiltOnOmitted) {
				// It lands all the same, so that a revert of whatever wrote theirs finds a later write, as does the change that it undoes.
				staging.landing = append(staging.landing, index.Record{Key: ours.Key, Entry: theirs.Entry, Origin: originOf(plan, ours)})
				staging.unchanged[ours.Key], staging.undoing[ours.Key] = true, detail == branch.BuiltOnOmitted
			} else if same && bothWrote {
				chosen[ours.Key] = again(plan, ours, theirs)
			}
			if !same && bothWrote && choices[id] == branch.Theirs {
				chosen[ours.Key] = choose(theirs, ours.Identity())
			} else if !same && bothWrote && choices[id] == branch.Ours {
				taken[ours.Key] = choose(ours, theirs.Identity())
			}
			if same || choices[id] == branch.Theirs {
				continue
			}
			if choices[id] != branch.Ours {
				staging.contested = append(staging.contested, ours)
				staging.Conflicts = append(staging.Conflicts, branch.Conflict{
					ID: id, Store: space.store, Kind: branch.BothChanged, Key: cmp.Or(name, "."), Detail: detail,
					Ours: space.describe(ours.Entry), Theirs: space.describe(theirs.Entry),
				})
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
	if err := m.settle(ctx, txn, plan, space, news, &staging); err != nil {
		return staging, err
	}
	staging.Omitted.Names = append(staging.Omitted.Names, space.partlyLanded(txn, omitted, staging)...)
	staging.overwritten = space.overwritten(txn, plan, staging)
	misshapen, err := m.land(ctx, txn, plan, space, &staging)
	for _, conflict := range misshapen {
		conflict.ID = cmp.Or(staging.misfits[conflict.Key].id, conflict.ID)
		staging.Conflicts = append(staging.Conflicts, conflict)
	}
	space.landChoices(txn, staging.landing, chosen, taken)
	return staging, err
}
