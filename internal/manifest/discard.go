package manifest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

func (s *State) discardNames(w consensus.Writer, names []string) Outcome {
	if slices.Contains(names, branch.MainName) {
		return Outcome{Err: branch.ErrInvalid.Withf("main cannot be discarded; nothing was")}
	}
	homes, missing := map[branch.HostID]bool{}, map[string]bool{}
	for _, name := range names {
		if n := s.names[name]; n != nil {
			for _, gone := range s.discardHandle(w, n) {
				homes[gone.Host] = true
			}
		} else {
			missing[name] = true
		}
	}
	if len(missing) > 0 && s.hosts.Len() > 0 { // another call may have taken them
		for _, n := range s.unfenced {
			homes[n.Host] = homes[n.Host] || missing[n.Name]
		}
	}
	maps.DeleteFunc(homes, func(id branch.HostID, owes bool) bool { return id == branch.MainHost || !owes })
	return Outcome{Hosts: slices.Sorted(maps.Keys(homes))}
}

func (s *State) discard(w consensus.Writer, n *node) {
	if n.Phase != Live {
		return
	}
	if n.heir != nil { // which goes only with the branch that it is to replace, since that may be fenced already
		s.abandon(w, &Abandon{Heir: n.heir.ID})
		n = n.holder
	}
	for len(n.databases) > 0 {
		s.discard(w, n.databases[0])
	}
	if n.Database != nil {
		owner := s.handleOf(n.Database.Owner)
		owner.databases = slices.DeleteFunc(owner.databases, func(other *node) bool { return other == n })
	}
	delete(s.names, n.Name)
	s.real.Delete(n.ID)
	s.expiring.Delete(n)
	s.unenrol(n)
	n.holder = nil
	s.end(w, n)
	if s.onDiscard != nil {
		s.onDiscard(n.Handle())
	}
}

func (s *State) end(w consensus.Writer, n *node) {
	s.count(n, -1, 0)
	s.refund(n)
	n.Phase, n.Labels = Discarded, nil
	s.unfenced[n.ID] = n
	n.save(w)
}

func (s *State) fenced(w consensus.Writer, ids []branch.ID) {
	for _, id := range ids {
		if n := s.unfenced[id]; n != nil {
			delete(s.unfenced, id)
			n.Phase = Retired
			s.retired[id] = n
			n.save(w)
		}
	}
}

// Unfenced returns the discarded branches that the stores may still serve.
func (s *State) Unfenced() []*branch.View {
	views := make([]*branch.View, 0, len(s.unfenced))
	for _, n := range s.unfenced {
		views = append(views, &n.view)
	}
	return views
}

// UnfencedOn returns those of Unfenced that have one home, but for those that a move will fence.
func (s *State) UnfencedOn(host branch.HostID) (views []*branch.View) {
	for _, n := range s.unfenced {
		if n.Host == host && !n.moving() {
			views = append(views, &n.view)
		}
	}
	return views
}

// Unneeded returns the retired branches on which only others in the result
// depend, children first. A retired branch gains no dependants, so the answer
// stays true however old it gets.
func (s *State) Unneeded() []*branch.View {
	retired := slices.SortedFunc(maps.Values(s.retired), func(a, b *node) int { return cmp.Compare(b.ID, a.ID) })
	freed, unneeded := map[*node]int{}, map[*node]bool{}
	for _, n := range retired {
		if n.dependants == freed[n] {
			unneeded[n] = true
			freed[n.parent]++
		}
	}
	s.spareBases(unneeded)
	s.spareLenders(unneeded)
	var views []*branch.View
	for _, n := range retired {
		if unneeded[n] {
			views = append(views, &n.view)
		}
	}
	return views
}

func (s *State) forget(w consensus.Writer, ids []branch.ID) {
	for _, id := range ids {
		n := s.retired[id]
		if n == nil || n.dependants > 0 {
			continue
		}
		delete(s.retired, id)
		s.branches.Delete(id)
		s.count(n, 0, -1)
		w.Delete(key(branchRecord, uint64(id)))
		n.parent.dependants--
		s.releaseCut(w, n.Marker)
		s.forgetReceipts(w, id)
		if s.leaveHandle(n) {
			s.tokens.forgetUnder(w, n.Handle())
			s.forgetLog(w, n)
		}
		s.saveWriters(w, s.writers.Remove(id, !s.replaying))
		delete(s.borrowers, id)
	}
	s.forgetMainsReceipts(w)
}

// Forgotten reports whether a branch has existed and is gone for good. A copy that lags may say no, but never wrongly yes.
func (s *State) Forgotten(id branch.ID) bool { return id < s.NextBranch && s.node(id) == nil }
