package consensus

import "slices"

// Fitness is what a node says of its ability to serve, which Raft cannot see: a node that
// has lost a store still answers every heartbeat. It only steers leadership and clients.
// No answer is wrong if it is late or mistaken.
type Fitness struct {
	_ struct{} `cbor:",toarray"`
	// Lacks names what the node needs and cannot reach.
	Lacks []string
	// Aside means that the node hands over what it leads, and is handed nothing. It still votes.
	Aside bool
	// Failing names the node's background jobs that keep failing. It steers nothing.
	Failing []string
}

// strandedTicks is how long a node stands aside before a group that has no other kind of voter is given one.
const strandedTicks = 100

// SetFitness tells the other nodes how fit this one is.
func (h *Host) SetFitness(fitness Fitness) {
	if old := h.fitness.Swap(&fitness); old.Aside != fitness.Aside || !slices.Equal(old.Lacks, fitness.Lacks) {
		h.news.raise()
		h.changed.raise()
	}
}

// Fitness returns what was last set.
func (h *Host) Fitness() Fitness { return *h.fitness.Load() }

func (p *peers) fitness(node nodeID) Fitness {
	if s := p.sighting(node); s != nil {
		return s.Fitness
	}
	return Fitness{}
}

// longAside reports whether a node has stood aside for long, while most have not.
// When most do, the fault is the store's, and moving copies would mend nothing.
func (h *Host) longAside(node nodeID) bool {
	s := h.peers.sighting(node)
	if !s.Fitness.Aside || h.now()-s.turned < strandedTicks {
		return false
	}
	nodes := h.Roster()
	return 2*count(nodes, NodeInfo.Serving) > len(nodes)
}
