package consensus

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

const (
	helloMethod rpc.Method[hello, greeting] = "consensus.hello"
	joinMethod  rpc.Method[hello, struct{}] = "consensus.join"

	helloTimeout   = time.Second
	joinTimeout    = 3 * time.Second
	admissionPause = 25 * time.Millisecond
	recheckNodes   = 4
	recheckPause   = 2 * time.Second
	// witnessTicks is how long a starting node waits to hear from every other,
	// before it makes do with a majority.
	witnessTicks = 20
)

// verdict is what one node thinks of another's disk. A higher one prevails.
type verdict int

const (
	verdictNone     verdict = iota // it is not in the same cluster
	verdictSound                   // it knows of no write that the disk lacks
	verdictOutdated                // the disk has lost writes, or its id has been replaced
	verdictRemoved
)

type hello struct {
	Sender  stamp
	Name    NodeName
	Node    nodeRecord
	Groups  []GroupID
	Waiting bool // to be admitted
}

type greeting struct {
	Name     NodeName
	Node     nodeRecord
	Verdict  verdict
	Cluster  uint64
	Backup   string    // that it would found a cluster from
	Founding *registry // for a caller that is in no cluster yet
	// Roster is the nodes as of entry Listed of the registry, for a caller that may have missed changes to them.
	Roster map[NodeName]string
	Listed uint64
	Floors Floors // with Roster
}

// ErrRemoved is the Standing of a node that has been removed from its cluster.
var ErrRemoved = &branch.Error{Code: "removed", Message: "this node was removed from the cluster; to add it again, start it with an empty directory"}

// ErrStray is the Standing of a node that may found no cluster, and has heard from none.
var ErrStray = &branch.Error{Code: "stray", Message: "waiting to hear from the cluster that has attached the stores"}

// membership keeps the node out of Raft until the others have vouched for its
// disk, and takes it out again if one of them later proves it wrong.
func (h *Host) membership() {
	for patience := h.now() + witnessTicks; h.ctx.Err() == nil; {
		var err error
		putBack := h.putBack.Load()
		switch {
		case putBack:
			h.withdraw()
			err = ErrPutBack
		case h.admitted.Load():
			err = h.recheck()
		default:
			err = h.seekAdmission(h.now() > patience)
		}
		h.obstacle.Store(&err)
		if err != nil && (h.now() > patience || !errors.Is(err, branch.ErrUnavailable)) {
			h.complain(err)
		}
		if errors.Is(err, ErrRemoved) || putBack {
			return
		}
		if h.admitted.Load() {
			retry.Sleep(h.ctx, recheckPause)
		} else if err != nil {
			retry.Sleep(h.ctx, min(admissionPause*time.Duration(1+h.now()/witnessTicks), 10*admissionPause))
		}
	}
}

// complain logs each cause once.
func (h *Host) complain(cause error) {
	if _, said := h.complaints.LoadOrStore(cause.Error(), nil); !said {
		h.logger.Warn("trouble with the other nodes", "cause", cause)
	}
}

func (h *Host) recheck() error {
	if h.witness.rewound.Load() {
		me := *h.identity.Load()
		me.Void = true
		h.setIdentity(me, nil)
		h.withdraw()
		return nil
	}
	names := h.acquaintances()
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if worst(h.canvass(names[:min(len(names), recheckNodes)])) > verdictSound {
		h.withdraw()
	}
	return nil
}

func worst(answers map[NodeName]*greeting) (v verdict) {
	for _, answer := range answers {
		v = max(v, answer.Verdict)
	}
	return v
}

// seekAdmission makes one attempt, and returns what stands in the way.
func (h *Host) seekAdmission(impatient bool) error {
	asked := h.acquaintances()
	answers := h.canvass(asked)
	me, known := h.identity.Load(), worst(answers)
	if impatient && me.Founding != nil && !h.vouchedFor(asked, answers, impatient) {
		if later := h.laterAcquaintances(asked); later != nil {
			asked, answers = later, h.canvass(later)
		}
	}
	switch v := max(known, worst(answers)); { // an objection counts even if its node is not asked again
	case me.Founding == nil:
		return h.findCluster(asked, answers)
	case v == verdictRemoved:
		return ErrRemoved
	case v == verdictOutdated || me.Void || h.nextID != 0:
		h.disown()
		return h.join(h.nextID, me.Founding, answers)
	case !h.vouchedFor(asked, answers, impatient):
		return waitingFor("to confirm that this disk is current", asked, answers)
	}
	if err := h.askOutside(asked, answers); err != nil {
		return err
	}
	h.cleared = true
	h.admit()
	return nil
}

// disown chooses the id under which a node whose disk has lost writes will rejoin.
func (h *Host) disown() {
	if h.nextID == 0 {
		h.logger.Warn("this disk has lost writes; the node will rejoin under a new id")
		h.nextID = newNodeID()
	}
}

func waitingFor(purpose string, asked []NodeName, answers map[NodeName]*greeting) error {
	missing := slices.DeleteFunc(slices.Clone(asked), func(name NodeName) bool { return answers[name] != nil })
	return branch.ErrUnavailable.Withf("waiting for nodes %v %s; check that they are up, in this cluster, and hold the same token", missing, purpose)
}

// vouchedFor wants an answer from everyone or, once impatient, from a majority
// of the nodes or of the registry's voters. This node counts towards both.
func (h *Host) vouchedFor(asked []NodeName, answers map[NodeName]*greeting, impatient bool) bool {
	if len(answers) == len(asked) || !impatient {
		return len(answers) == len(asked)
	}
	sound := []nodeID{h.identity.Load().ID}
	for _, answer := range answers {
		if answer.Verdict == verdictSound {
			sound = append(sound, answer.Node.ID)
		}
	}
	voters := h.Group(registryGroup).position().Members.Voters
	return 2*len(sound) > len(asked)+1 || 2*count(voters, func(id replicaID) bool { return slices.Contains(sound, id.node()) }) > len(voters)
}

// findCluster is for an empty disk. A cluster is founded only by the first of
// the Peers, and only once all the others have said that they are in none.
func (h *Host) findCluster(asked []NodeName, answers map[NodeName]*greeting) error {
	me := h.identity.Load()
	founders, agreed := map[NodeName]nodeRecord{me.Name: h.record(me.ID)}, true
	for name, answer := range answers {
		switch first := answer.Founding; {
		case first != nil && first.Nodes[me.Name].ID == me.ID:
			return h.found(first)
		case first != nil:
			return h.join(me.ID, first, answers)
		case h.config.Peers[name] != "":
			founders[name], agreed = answer.Node, agreed && answer.Backup == h.backup.ID
		}
	}
	if !agreed {
		return errOtherBackup
	}
	names := slices.Sorted(maps.Keys(h.config.Peers))
	if len(answers) < len(asked) || names[0] != me.Name {
		return waitingFor("to found the cluster or to let this node in", asked, answers)
	}
	if h.stray {
		return ErrStray
	}
	return h.found(h.newRegistry(founders))
}

// join has the registry give this node's name to id, which retires its former id.
func (h *Host) join(id nodeID, first *registry, answers map[NodeName]*greeting) error {
	var err error = branch.ErrUnavailable.Withf("waiting for a majority of the cluster to let this node in")
	for name, answer := range answers {
		if answer.Cluster != first.Cluster {
			continue
		}
		ctx, cancel := context.WithTimeout(h.ctx, joinTimeout)
		_, err = joinMethod.Call(ctx, h.peers.client(name), h.hello(id))
		cancel()
		if err == nil {
			fault.Point("consensus.joined")
			h.setIdentity(identity{Format: diskFormat, Name: h.config.Name, ID: id, Founding: first}, nil)
			h.nextID, h.cleared = 0, true
			h.witness.rewound.Store(false)
			break
		}
	}
	return err
}

func (h *Host) admit() {
	h.copying.Lock()
	defer h.copying.Unlock()
	for id, g := range h.groups() {
		if record := h.copyRecord(id); record.present() && record.Replica.node() == h.identity.Load().ID {
			g.attach(record.Replica)
		}
	}
	h.admitted.Store(true)
	h.news.raise()
}

func (h *Host) withdraw() {
	h.copying.Lock()
	defer h.copying.Unlock()
	h.admitted.Store(false)
	for _, g := range h.groups() {
		g.detach()
	}
}

// acquaintances returns the other nodes, as far as this one knows.
func (h *Host) acquaintances() []NodeName {
	names := slices.AppendSeq(h.peers.upNames(), maps.Keys(h.registry().Nodes))
	if len(h.registry().Nodes) == 0 {
		names = append(names, h.peers.names()...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name NodeName) bool { return name == h.config.Name })
}

// laterAcquaintances is for a node whose peers were replaced while it was down. It asks those of the
// configured Peers that it does not know, and returns the other nodes by the latest registry, if that is later than its own.
func (h *Host) laterAcquaintances(known []NodeName) (names []NodeName) {
	strangers := slices.DeleteFunc(slices.Collect(maps.Keys(h.config.Peers)), func(name NodeName) bool {
		return name == h.config.Name || slices.Contains(known, name)
	})
	latest := &greeting{Listed: h.Group(registryGroup).position().Index}
	for _, answer := range h.canvass(strangers) {
		if answer.Listed > latest.Listed {
			latest = answer
		}
	}
	for _, name := range slices.Sorted(maps.Keys(latest.Roster)) {
		if name != h.config.Name {
			names = append(names, name)
		}
		if !slices.Contains(h.peers.names(), name) {
			h.peers.learn(name, latest.Roster[name])
		}
	}
	return names
}

func (h *Host) record(id nodeID) nodeRecord {
	return nodeRecord{ID: id, Addr: h.config.Addr, Info: h.config.Info}
}

func (h *Host) hello(id nodeID) *hello {
	return &hello{h.stamp(), h.config.Name, h.record(id), h.GroupIDs(), !h.admitted.Load()}
}

// canvass greets the named nodes, and returns the answers that came.
func (h *Host) canvass(names []NodeName) map[NodeName]*greeting {
	ctx, cancel := context.WithTimeout(h.ctx, helloTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	answers, req := map[NodeName]*greeting{}, h.hello(h.identity.Load().ID)
	for _, name := range names {
		calls.Go(func() {
			answer, err := helloMethod.Call(ctx, h.peers.client(name), req)
			if err == nil && answer.Name == name {
				mu.Lock()
				defer mu.Unlock()
				answers[name] = answer
			} else if err != nil && !errors.Is(err, branch.ErrUnavailable) {
				h.complain(err)
			}
		})
	}
	calls.Wait()
	return answers
}

func (h *Host) greet(_ context.Context, req *hello) (*greeting, error) {
	if err := h.checkGroups(req.Groups); err != nil {
		return nil, err
	}
	me := h.identity.Load()
	answer := &greeting{Name: me.Name, Node: h.record(me.ID), Cluster: me.cluster(), Backup: h.backup.ID}
	switch retired := h.registry().Retired[req.Sender.Node]; {
	case req.Sender.Cluster == 0:
		answer.Founding = me.Founding
	case me.Founding == nil:
		h.peers.learn(req.Name, req.Node.Addr)
	case req.Sender.Cluster != me.cluster():
		return nil, branch.ErrInvalid.Withf("nodes %s and %s are in different clusters; empty the directory of the one that is in the wrong cluster", req.Name, me.Name)
	case retired != verdictNone:
		answer.Verdict = retired
	case !h.witness.accept(req.Sender):
		answer.Verdict = verdictOutdated
	default:
		answer.Verdict = verdictSound
		h.peers.learn(req.Name, req.Node.Addr)
	}
	if req.Waiting && answer.Verdict != verdictNone && h.admitted.Load() {
		answer.Listed, answer.Roster = h.Group(registryGroup).position().Index, map[NodeName]string{}
		for name, node := range h.registry().Nodes {
			answer.Roster[name] = node.Addr
		}
		if floors := h.floors.Load(); floors != nil {
			answer.Floors = *floors
		}
	}
	return answer, nil
}

func (h *Host) letIn(ctx context.Context, req *hello) (*struct{}, error) {
	if !h.admitted.Load() {
		return nil, branch.ErrUnavailable.Withf("waiting for a majority of the cluster to let this node in")
	}
	return &struct{}{}, h.updateRegistry(ctx, func(r *registry) error {
		old, node := r.Nodes[req.Name], req.Node
		_, retired := r.Retired[node.ID]
		switch {
		case old.ID == node.ID:
			return nil
		case retired || r.nameOf(node.ID) != "":
			return branch.ErrExists.Withf("this node's id has been used before; start it with an empty directory")
		case old.Addr != node.Addr && h.peers.up(old.ID):
			return branch.ErrExists.Withf("a node named %s is running at %s; give this one another name", req.Name, old.Addr)
		case old.ID != 0:
			r.Retired[old.ID] = verdictOutdated
			node.Draining, node.Leaving = old.Draining, old.Leaving
			for _, voters := range r.Voters {
				if i := slices.Index(voters, old.ID); i >= 0 {
					voters[i] = node.ID
				}
			}
		}
		r.Nodes[req.Name] = node
		return nil
	})
}
