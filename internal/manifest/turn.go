package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// A merge may stage only once it has its turn, and its plan must not change after that. A plan is made of
// the target's receipts for the branches that the source knows. So two merges into main have their turns
// together if neither brings a branch that the other's source knows. To the stores each is then to the other
// as any writer of main is: keys that both write are found there, and the target's shard lets one land at a time.
//
// A merge into a branch locks all its rows, so those take turns one by one.

const (
	// maxOverlap bounds the merges into main that have their turns, each with a connection to the database.
	maxOverlap = 8
	// lookAhead bounds how far down the queue a merge can be and still pass those that wait.
	lookAhead = 32
)

// queue returns the merges into a target, oldest first.
func (s *State) queue(target branch.ID) []*Merge {
	return slices.DeleteFunc(s.merges.Values(), func(m *Merge) bool { return m.Target != target || m.DryRun })
}

// HasTurn reports whether m may stage. Once it may, that lasts until it finishes.
func (s *State) HasTurn(m *Merge) bool {
	if m.DryRun {
		return false
	}
	queue := s.queue(m.Target)
	return slices.ContainsFunc(queue, func(queued *Merge) bool { return queued.ID == m.ID && (queued.Turn || queued == queue[0]) })
}

// Earlier returns the unfinished merges into m's target that were queued before it.
func (s *State) Earlier(m *Merge) (ids []branch.MergeID) {
	for _, other := range s.queue(m.Target) {
		if other.ID < m.ID {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// reach is what a merge's plan rests on, and what its commit changes.
type reach struct {
	knows   branch.Knowledge
	brings  []branch.ID
	reverts branch.MergeID
}

func (s *State) reachOf(m *Merge) reach {
	plan := s.Plan(m.ID)
	r := reach{knows: plan.Known, brings: m.Brings, reverts: m.Reverts}
	if !m.Turn { // once it has committed, its plan would say that it brings nothing
		for _, cut := range brought(plan) {
			r.brings = append(r.brings, cut.Branch)
		}
	}
	return r
}

func (r reach) alters(other reach) bool {
	return r.reverts != 0 && r.reverts == other.reverts || slices.ContainsFunc(r.brings, func(id branch.ID) bool { return other.knows[id] != nil })
}

// giveTurns gives one to each merge into a target that neither alters the plan of an earlier one, nor has its own altered.
func (s *State) giveTurns(w consensus.Writer, target branch.ID) {
	if target != branch.Main {
		return
	}
	queue, turns := s.queue(target), 0
	for _, m := range queue {
		if m.Turn {
			turns++
		}
	}
	var earlier []reach
	for i, m := range queue[:min(len(queue), lookAhead)] {
		if !m.Overlaps || turns == len(queue) || turns >= maxOverlap && i > 0 {
			return
		}
		r := s.reachOf(m)
		if !m.Turn && !slices.ContainsFunc(earlier, func(other reach) bool { return r.alters(other) || other.alters(r) }) {
			m.Turn, m.Brings = true, r.brings
			m.save(w)
			turns++
		}
		earlier = append(earlier, r)
	}
}

// number keeps a log's ids in the order in which its merges commit. One that has been overtaken takes a new id.
func (s *State) number(m *Merge) {
	overtaken := func(other *Merge) bool { return other.Verdict == Committed && other.Logged() > m.ID }
	if s.node(m.Target).LastMerge > m.ID || slices.ContainsFunc(s.queue(m.Target), overtaken) {
		m.Renumbered = s.NextMerge
		s.NextMerge++
	}
}

// Logged returns the id by which users know m.
func (m *Merge) Logged() branch.MergeID { return max(m.ID, m.Renumbered) }
