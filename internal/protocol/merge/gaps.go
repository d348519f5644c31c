package merge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// omits reports whether a key was left out.
func (s Space) omits(o branch.Omission, key string) bool {
	return o.All || slices.ContainsFunc(o.Names, func(x branch.Exclusion) bool { return x.Store == s.store && s.excluder(x.Name)(key) })
}

// seenBy reports whether a side, which has some knowledge and gaps in it, has seen a version and not merely received it.
func (s Space) seenBy(known branch.Knowledge, gaps branch.Gaps, version index.Record) bool {
	stamp := version.Stamp
	if has(known, index.Record{Stamp: version.Origin}) {
		stamp = version.Origin
	}
	return has(known, version) && !slices.ContainsFunc(gaps, func(gap branch.Gap) bool {
		made := slices.ContainsFunc(gap.Of.Made, func(m branch.Made) bool { return stamp == index.Stamp{Branch: m.Branch, From: m.Revealed} })
		return (lies(stamp, gap) || made) && s.omits(gap.Of, version.Key)
	})
}

// lies reports whether a stamp is in a gap's stretch.
func lies(stamp index.Stamp, gap branch.Gap) bool {
	return gap.To.Branch == stamp.Branch && stamp.From <= gap.To.Index && (gap.From == nil || gap.From.Index < stamp.From)
}

// shared reports whether a version at one of the plan's bases is one that both sides started from.
func (s Space) shared(plan *branch.Merge, base index.Record) bool {
	return plan.Undo != nil || base.Stamp == (index.Stamp{}) || plan.Alike[base.Stamp.Branch] != nil && base.Origin == (index.Stamp{}) && s.seenBy(plan.Alike, plan.AlikeGaps, base) ||
		s.seenBy(plan.Known, plan.Unseen, base) && s.seenBy(plan.Received, plan.Declined.Where(plan.BarsJoins), base)
}

// omittedNames returns the files and objects that a merge leaves out.
func omittedNames(plan *branch.Merge) []branch.Exclusion {
	return slices.DeleteFunc(slices.Clone(plan.Options.Exclude), func(x branch.Exclusion) bool { return x.Store != branch.Files && x.Store != branch.Objects })
}

// maxNames bounds the names in a gap. With more, it covers their whole store.
const maxNames = 1000

// partlyLanded names the keys that were built on a change which is left out, and whose versions do not land as they are.
// The target has not seen those versions, although it may have taken some of their lines. Nor has it seen one that only undoes that change.
func (s Space) partlyLanded(txn index.Txn, omitted map[string]*index.Entry, o outcome) (names []branch.Exclusion) {
	whole := map[string]bool{}
	for _, record := range o.landing {
		whole[record.Key] = record.Origin != index.Stamp{}
	}
	for _, key := range slices.Sorted(maps.Keys(omitted)) {
		if !whole[key] && omitted[key] != nil && !omitted[key].Mode.IsDir() && txn.Get(s.id, key).Entry != nil {
			names = append(names, branch.Exclusion{Store: s.store, Name: s.name(key)})
		}
	}
	if len(names) > maxNames {
		return []branch.Exclusion{{Store: s.store}}
	}
	return names
}

// owedConflicts reports the branches of a plan's Owed, unless it takes theirs for them.
func (m *Merger) owedConflicts(plan *branch.Merge) (conflicts []branch.Conflict) {
	const detail = "a merge with since took later changes without this branch's earlier ones, which the source has, and which this merge cannot land; " +
		"merge that branch first or, if that is refused too, take theirs to land the rest without them, and make them again in the target"
	null := json.RawMessage("null")
	for _, id := range plan.Owed {
		conflict := branch.Conflict{ID: branch.ConflictID(branch.Rows, "", "branch", fmt.Sprint(id)), Store: branch.Rows, Kind: branch.BothChanged, Detail: detail, Base: null, Ours: null, Theirs: null}
		m.Manifest.Read(func(s *manifest.State) { conflict.Key = "branch " + cmp.Or(s.Branch(id).Name, fmt.Sprint(id)) })
		if !slices.Contains(plan.Options.Choices, branch.Choice{Conflict: conflict.ID, Take: branch.Theirs}) {
			conflicts = append(conflicts, conflict)
		}
	}
	return conflicts
}
