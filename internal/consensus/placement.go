package consensus

import (
	"cmp"
	"maps"
	"slices"
)

// votersPerGroup lets a group survive the loss of any one node.
const votersPerGroup = 3

type health int

const (
	healthUp     health = iota
	healthSilent        // keeps its copies, and gets no new ones
	healthAside         // likewise, unless a group has no other kind of voter
	healthDead
)

// planner decides where groups should be. It moves as little as it can, and the
// groups' leaders get there one safe step at a time.
type planner struct {
	*registry
	known  map[nodeID]nodeRecord
	health func(nodeID) health
	takers []nodeID // the nodes that may be given copies and leadership
	copies map[nodeID]int
}

// place updates r.Voters.
func (r *registry) place(specs map[GroupID]GroupSpec, healthOf func(nodeID) health) {
	p := planner{registry: r, known: map[nodeID]nodeRecord{}, health: healthOf, copies: map[nodeID]int{}}
	for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
		node := r.Nodes[name]
		p.known[node.ID] = node
		if !node.Draining && healthOf(node.ID) == healthUp {
			p.takers = append(p.takers, node.ID)
		}
	}
	for _, voters := range r.Voters {
		for _, id := range voters {
			p.copies[id]++
		}
	}
	for _, group := range r.groups() {
		p.repair(group)
	}
	for _, group := range r.groups() {
		p.spreadCopies(group)
	}
	// The other groups carry most of the load, so they are spread among themselves.
	for _, everywhere := range []bool{true, false} {
		p.spreadLeaders(slices.DeleteFunc(r.groups(), func(id GroupID) bool { return specs[id].Everywhere != everywhere }))
	}
}

func (p *planner) unfit(id nodeID) bool { return p.known[id].Draining || p.health(id) == healthDead }

// emptiest returns the taker with the fewest copies that is not among voters, or 0.
func (p *planner) emptiest(voters []nodeID) (best nodeID) {
	for _, id := range p.takers {
		if !slices.Contains(voters, id) && (best == 0 || p.copies[id] < p.copies[best]) {
			best = id
		}
	}
	return best
}

func (p *planner) move(voters []nodeID, i int, to nodeID) {
	p.copies[voters[i]]--
	p.copies[to]++
	voters[i] = to
}

func (p *planner) repair(group GroupID) {
	voters := slices.DeleteFunc(p.Voters[group], func(id nodeID) bool {
		node, ok := p.known[id]
		return !ok || node.Leaving
	})
	for to := p.emptiest(voters); to != 0 && len(voters) < votersPerGroup; to = p.emptiest(voters) {
		voters = append(voters, to)
		p.copies[to]++
	}
	for i, id := range voters {
		if to := p.emptiest(voters); to != 0 && p.unfit(id) {
			p.move(voters, i, to)
		}
	}
	stranded := !slices.ContainsFunc(voters, func(id nodeID) bool { return p.health(id) != healthAside })
	if to := p.emptiest(voters); to != 0 && stranded {
		p.move(voters, 0, to)
	}
	p.Voters[group] = voters
}

// spreadCopies moves at most one of a group's copies, and none while it is short of one.
func (p *planner) spreadCopies(group GroupID) {
	voters := p.Voters[group]
	to := p.emptiest(voters)
	if to == 0 || slices.ContainsFunc(voters, func(id nodeID) bool { return p.health(id) != healthUp }) {
		return
	}
	from := slices.MaxFunc(voters, func(a, b nodeID) int { return cmp.Compare(p.copies[a], p.copies[b]) })
	if p.copies[from] > p.copies[to]+1 {
		p.move(voters, slices.Index(voters, from), to)
	}
}

func (p *planner) spreadLeaders(groups []GroupID) {
	leads := map[nodeID]int{}
	for _, group := range groups {
		if voters := p.Voters[group]; len(voters) > 0 {
			leads[voters[0]]++
		}
	}
	for _, group := range groups {
		voters := p.Voters[group]
		for i, id := range voters {
			if first := voters[0]; slices.Contains(p.takers, id) && (p.unfit(first) || leads[first] > leads[id]+1) {
				leads[first]--
				leads[id]++
				voters[0], voters[i] = id, first
			}
		}
	}
}
