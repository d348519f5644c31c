package consensus

import (
	"fmt"
	"slices"
	"testing"
)

// A branch's files and objects go to the node that leads its shard, so the cluster is as slow as the node that leads most.
func TestLeadersAreEvenHoweverTheClusterGrew(t *testing.T) {
	const everywhere = 3
	for _, size := range []int{4, 6, 12, 25, 48} {
		for _, shards := range []int{6, size, 2*size + 1} {
			r := &registry{Nodes: map[NodeName]nodeRecord{}, Voters: map[GroupID][]nodeID{}}
			specs := map[GroupID]GroupSpec{}
			for id := range GroupID(everywhere + shards) {
				specs[id], r.Voters[id] = GroupSpec{Everywhere: id < everywhere}, nil
			}
			// Nodes are numbered from 1, and those above up are dead.
			settle := func(up int) {
				t.Helper()
				healthOf := func(id nodeID) health {
					if int(id) > up {
						return healthDead
					}
					return healthUp
				}
				for rounds, before := 0, new(registry); !before.equal(r); rounds++ {
					if rounds > 10 {
						t.Fatalf("%d shards never settle on %d nodes", shards, up)
					}
					before = r.clone()
					r.place(specs, healthOf)
				}
				leads, copies := make([]int, up), make([]int, up)
				for _, group := range r.groups()[everywhere:] {
					leads[r.Voters[group][0]-1]++
					for _, id := range r.Voters[group] {
						copies[id-1]++
					}
				}
				if slices.Max(leads) > slices.Min(leads)+1 || slices.Max(copies) > slices.Min(copies)+1 {
					t.Fatalf("%d shards on %d nodes: they lead %v, and hold %v", shards, up, leads, copies)
				}
			}
			for n := 1; n <= size; n++ {
				r.Nodes[NodeName(fmt.Sprint("n", n))] = nodeRecord{ID: nodeID(n)}
				if n >= votersPerGroup {
					settle(n)
				}
			}
			settle(size - 1)
		}
	}
}

func TestVotesAreEvenWhetherNodesJoinTogetherOrInTurn(t *testing.T) {
	for stepsApart := range 4 {
		r := &registry{Nodes: map[NodeName]nodeRecord{}, Voters: map[GroupID][]nodeID{}}
		specs := map[GroupID]GroupSpec{}
		for id := range GroupID(5) {
			specs[id], r.Voters[id] = GroupSpec{Everywhere: id < 2}, nil
		}
		for n, steps := range []int{0, 0, 3, stepsApart, 10} {
			r.Nodes[NodeName(fmt.Sprint("n", n))] = nodeRecord{ID: nodeID(n + 1)}
			for range steps {
				r.place(specs, func(nodeID) health { return healthUp })
			}
		}
		votes := make([]int, 5)
		for _, voters := range r.Voters {
			for _, id := range voters {
				votes[id-1]++
			}
		}
		if slices.Max(votes) != slices.Min(votes) {
			t.Errorf("with %d steps between the joins, the nodes have %v votes", stepsApart, votes)
		}
	}
}

func TestANodeThatIsGoneLosesOnlyTheVotesThatCostNoCopying(t *testing.T) {
	const everywhere, shard = GroupID(1), GroupID(2)
	specs := map[GroupID]GroupSpec{everywhere: {Everywhere: true}, shard: {}}
	r := &registry{Nodes: map[NodeName]nodeRecord{}, Voters: map[GroupID][]nodeID{everywhere: {1, 2, 3}, shard: {1, 2, 3}}}
	for n := range nodeID(4) {
		r.Nodes[NodeName(fmt.Sprint("n", n+1))] = nodeRecord{ID: n + 1}
	}
	for _, lost := range []health{healthSilent, healthGone} {
		r.place(specs, func(id nodeID) health { return map[nodeID]health{2: lost}[id] })
		if slices.Contains(r.Voters[everywhere], 2) != (lost == healthSilent) || !slices.Contains(r.Voters[shard], 2) {
			t.Fatalf("with node 2 in state %d, the voters are %v", lost, r.Voters)
		}
	}
}
