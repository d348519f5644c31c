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
	healthGone          // as healthSilent, but gives up its votes in the groups of which every node has a copy
	healthDead
)

// planner decides where groups should be. It moves as little as it can, and the
// groups' leaders get there one safe step at a time.
type planner struct {
	*registry
	specs  map[GroupID]GroupSpec
	known  map[nodeID]nodeRecord
	health func(nodeID) health
	takers []nodeID // the nodes that may be given copies and leadership
	// Of the groups that are being spread, how many each node holds, and how many it leads.
	copies, leads map[nodeID]int
}

// place updates r.Voters.
func (r *registry) place(specs map[GroupID]GroupSpec, healthOf func(nodeID) health) {
	p := planner{registry: r, specs: specs, known: map[nodeID]nodeRecord{}, health: healthOf}
	for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
		node := r.Nodes[name]
		p.known[node.ID] = node
		if !node.Draining && healthOf(node.ID) == healthUp {
			p.takers = append(p.takers, node.ID)
		}
	}
	// The groups that only their voters hold carry most of the load, so they are spread among themselves.
	// The others' votes then go to the nodes that have least.
	those := func(everywhere bool) []GroupID {
		return slices.DeleteFunc(r.groups(), func(id GroupID) bool { return specs[id].Everywhere != everywhere })
	}
	p.spread(those(false), those(false))
	p.spread(those(true), r.groups())
}

// spread moves some groups a step towards an even share of their leaders, and of the copies of all that are counted.
// Repeated steps come to an end: each evens out the leaders, or evens out the copies and leaves the leaders as even.
func (p *planner) spread(groups, counted []GroupID) {
	p.count(groups, counted)
	for _, group := range groups {
		p.repair(group)
	}
	p.count(groups, counted)
	for _, group := range groups {
		p.passLead(group)
	}
	for _, group := range groups {
		p.moveCopy(group)
	}
}

func (p *planner) count(groups, counted []GroupID) {
	p.copies, p.leads = map[nodeID]int{}, map[nodeID]int{}
	for _, group := range counted {
		for i, id := range p.Voters[group] {
			p.copies[id]++
			if i == 0 && slices.Contains(groups, group) {
				p.leads[id]++
			}
		}
	}
}

func (p *planner) unfit(id nodeID) bool { return p.known[id].Draining || p.health(id) == healthDead }

// emptiest returns the taker with the fewest copies that is not among voters, or 0.
func (p *planner) emptiest(voters []nodeID) nodeID { return p.least(p.copies, voters) }

func (p *planner) least(counts map[nodeID]int, but []nodeID) (best nodeID) {
	for _, id := range p.takers {
		if !slices.Contains(but, id) && (best == 0 || counts[id] < counts[best]) {
			best = id
		}
	}
	return best
}

func (p *planner) move(voters []nodeID, i int, to nodeID) {
	p.copies[voters[i]]--
	p.copies[to]++
	if i == 0 {
		p.leads[voters[0]]--
		p.leads[to]++
	}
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
		// Until a vote moves, the group needs both of the others, and one of those may have just inherited the lost node's load.
		cheap := p.specs[group].Everywhere && p.health(id) == healthGone
		if to := p.emptiest(voters); to != 0 && (p.unfit(id) || cheap) {
			p.move(voters, i, to)
		}
	}
	stranded := !slices.ContainsFunc(voters, func(id nodeID) bool { return p.health(id) != healthAside })
	if to := p.emptiest(voters); to != 0 && stranded {
		p.move(voters, 0, to)
	}
	p.Voters[group] = voters
}

// passLead gives a group to another of its voters, if that leads fewer. It costs no copying.
func (p *planner) passLead(group GroupID) {
	voters := p.Voters[group]
	for i, id := range voters {
		if first := voters[0]; slices.Contains(p.takers, id) && (p.unfit(first) || p.leads[first] > p.leads[id]+1) {
			p.promote(voters, i)
		}
	}
}

// moveCopy moves at most one of a group's copies, and none while it is short of one. A node that
// leads too few may share no group with one that leads too many, and then gets the leader's copy.
func (p *planner) moveCopy(group GroupID) {
	voters := p.Voters[group]
	to := p.emptiest(voters)
	if to == 0 || slices.ContainsFunc(voters, func(id nodeID) bool { return p.health(id) != healthUp }) {
		return
	}
	if idlest := p.least(p.leads, voters); p.leads[voters[0]] > p.leads[idlest]+1 {
		p.move(voters, 0, idlest)
		return
	}
	// The leader's copy moves only if the lead can go to a node that leads fewer: the new voter, or else another.
	leadsFewer := func(id nodeID) bool { return slices.Contains(p.takers, id) && p.leads[id] < p.leads[voters[0]] }
	movable, heir := voters[1:], slices.IndexFunc(voters, leadsFewer)
	if leadsFewer(to) || heir > 0 {
		movable = voters
	}
	from := slices.MaxFunc(movable, func(a, b nodeID) int { return cmp.Compare(p.copies[a], p.copies[b]) })
	if p.copies[from] <= p.copies[to]+1 {
		return
	}
	if from == voters[0] && !leadsFewer(to) {
		p.promote(voters, heir)
	}
	p.move(voters, slices.Index(voters, from), to)
}

func (p *planner) promote(voters []nodeID, i int) {
	p.leads[voters[0]]--
	p.leads[voters[i]]++
	voters[0], voters[i] = voters[i], voters[0]
}
