package consensus

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
)

const registryGroup GroupID = 0

var registryKey = []byte("registry")

// registry is the state of group 0: who is in the cluster, and where the groups
// should be. Each group's own log says where it is. A published registry is
// never changed in place.
type registry struct {
	Cluster uint64                  `cbor:"1,keyasint"`
	Version uint64                  `cbor:"2,keyasint"`
	Nodes   map[NodeName]nodeRecord `cbor:"3,keyasint"`
	Voters  map[GroupID][]nodeID    `cbor:"4,keyasint"` // the first should lead
	Retired map[nodeID]verdict      `cbor:"5,keyasint"`
	Backup  string                  `cbor:"6,keyasint"` // that the cluster was founded from
}

type nodeRecord struct {
	ID       nodeID `cbor:"1,keyasint"`
	Addr     string `cbor:"2,keyasint"`
	Info     []byte `cbor:"3,keyasint"`
	Draining bool   `cbor:"4,keyasint"`
	Leaving  bool   `cbor:"5,keyasint"` // its votes go even if no other node can take them
}

func (r *registry) nameOf(id nodeID) NodeName {
	for name, node := range r.Nodes {
		if node.ID == id {
			return name
		}
	}
	return ""
}

func (r *registry) groups() []GroupID { return slices.Sorted(maps.Keys(r.Voters)) }

func (r *registry) clone() *registry {
	c := new(registry)
	check(codec.Unmarshal(codec.Marshal(r), c))
	return c
}

func (r *registry) equal(other *registry) bool {
	return maps.Equal(r.Retired, other.Retired) && maps.EqualFunc(r.Voters, other.Voters, slices.Equal) &&
		maps.EqualFunc(r.Nodes, other.Nodes, func(a, b nodeRecord) bool {
			return bytes.Equal(codec.Marshal(a), codec.Marshal(b))
		})
}

// wanted returns the nodes that should hold a copy of a group, voters first.
func (r *registry) wanted(spec GroupSpec) []nodeID {
	nodes := slices.Clone(r.Voters[spec.ID])
	if spec.Everywhere {
		for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
			if id := r.Nodes[name].ID; !slices.Contains(r.Voters[spec.ID], id) {
				nodes = append(nodes, id)
			}
		}
	}
	return nodes
}

// registryMachine has one command: the next version of the registry, whole.
type registryMachine struct{ host *Host }

func (m registryMachine) Load(r Reader, _ uint64) error {
	loaded := new(registry)
	if value, ok := r.Get(registryKey); ok {
		if err := codec.Unmarshal(value, loaded); err != nil {
			return err
		}
	}
	m.host.nodes.Store(loaded)
	return nil
}

func (m registryMachine) Apply(w Writer, _ uint64, cmd []byte) any {
	next := new(registry)
	check(codec.Unmarshal(cmd, next))
	if next.Version != m.host.registry().Version+1 {
		return false
	}
	w.Set(registryKey, cmd)
	m.host.nodes.Store(next)
	m.host.changed.raise()
	return true
}

func (h *Host) registry() *registry { return h.nodes.Load() }

// updateRegistry applies edit, which may run several times, to the latest registry.
func (h *Host) updateRegistry(ctx context.Context, edit func(*registry) error) error {
	g := h.Group(registryGroup)
	for {
		if _, err := g.Barrier(ctx); err != nil {
			return err
		}
		current := h.registry()
		next := current.clone()
		if err := edit(next); err != nil || next.equal(current) {
			return err
		}
		next.Version++
		won, err := g.Propose(ctx, codec.Marshal(next))
		if err == nil && won.(bool) {
			return nil
		}
		if err != nil && (ctx.Err() != nil || !errors.Is(err, errUnknownOutcome)) {
			return err
		}
	}
}
