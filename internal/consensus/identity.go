package consensus

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// identity says whose disk this is. An empty disk gets a random ID before the
// node speaks, so it can never pass for the one that it replaces.
type identity struct {
	Format int      `cbor:"1,keyasint"`
	Name   NodeName `cbor:"2,keyasint"`
	ID     nodeID   `cbor:"3,keyasint"`
	// Founding is the cluster's first registry; nil until the node is in a cluster.
	Founding *registry `cbor:"4,keyasint"`
	// Void means that the disk is known to have lost writes made under ID.
	Void bool `cbor:"5,keyasint"`
}

func (i *identity) cluster() uint64 {
	if i.Founding == nil {
		return 0
	}
	return i.Founding.Cluster
}

func (h *Host) setIdentity(me identity, also func(*pebble.Batch)) {
	h.log.write(logWrite{fill: func(b *pebble.Batch) {
		setRecord(b, 0, tagIdentity, me)
		if also != nil {
			also(b)
		}
	}})
	h.identity.Store(&me)
}

// loadIdentity checks that the disk is this node's, and clears away any state
// that a crash has left without an owner.
func (h *Host) loadIdentity() error {
	me := getRecord[identity](h.log.db, 0, tagIdentity)
	switch {
	case me.ID == 0:
		me = identity{Format: diskFormat, Name: h.config.Name, ID: newNodeID()}
	case me.Format > diskFormat:
		return branch.ErrUnsupported.Withf("%s has format %d, and this version reads format %d; run the version that wrote it", h.config.Dir, me.Format, diskFormat)
	case me.Name != h.config.Name:
		return branch.ErrInvalid.Withf("%s belongs to node %q, not %q; give each node a directory of its own", h.config.Dir, me.Name, h.config.Name)
	case me.Founding != nil:
		if err := h.checkGroups(me.Founding.groups()); err != nil {
			return err
		}
	}
	me.Format = diskFormat
	var orphans []GroupID
	for id := range h.specs {
		at := getRecord[position](h.state.of(id), id, tagPosition)
		if present := h.copyRecord(id).present(); present && at.Index < logStart(h.log.db, id) {
			me.Void = true // the state is older than the log can repair
		} else if !present && at.Index != 0 {
			orphans = append(orphans, id)
		}
	}
	if len(orphans) > 0 {
		h.state.reset(orphans...)
	}
	h.setIdentity(me, func(b *pebble.Batch) {
		for _, id := range orphans {
			check(b.DeleteRange(diskKey(id, tagEntry, nil), diskKey(id, tagCopy, nil), nil))
		}
	})
	return nil
}

// GroupIDs returns the ids of all the groups of the cluster, in order.
func (h *Host) GroupIDs() []GroupID { return slices.Sorted(maps.Keys(h.specs)) }

func (h *Host) checkGroups(theirs []GroupID) error {
	if !slices.Equal(theirs, h.GroupIDs()) {
		return branch.ErrInvalid.Withf("node %s is set up for %d groups and the other side for %d; the number of shards is fixed when a cluster is founded, so set it alike everywhere",
			h.config.Name, len(h.specs), len(theirs))
	}
	return nil
}

func (h *Host) newRegistry(founders map[NodeName]nodeRecord) *registry {
	r := &registry{Cluster: 1 + rand.N[uint64](1<<63), Nodes: founders, Backup: h.backup.ID, Voters: map[GroupID][]nodeID{}, Retired: map[nodeID]verdict{}}
	for id := range h.specs {
		r.Voters[id] = nil
	}
	for range 3 {
		r.place(h.specs, func(nodeID) health { return healthUp })
	}
	return r
}

var errOtherBackup = branch.ErrInvalid.Withf("the founding nodes are not all restoring the same backup; give each the same file, or none")

// found gives this node its share of a new cluster. Every founder derives the
// same first state from the registry. The identity is written last, so a crash
// on the way starts over.
func (h *Host) found(first *registry) error {
	if first.Backup != h.backup.ID {
		return errOtherBackup
	}
	h.copying.Lock()
	defer h.copying.Unlock()
	me := *h.identity.Load()
	start := map[GroupID]position{}
	for id, spec := range h.specs {
		at := position{Index: 1, Term: 1}
		for i, node := range first.wanted(spec) {
			if i < len(first.Voters[id]) {
				at.Members.Voters = append(at.Members.Voters, node.replica(0))
			} else {
				at.Members.Learners = append(at.Members.Learners, node.replica(0))
			}
		}
		if at.Members.on(me.ID) != 0 {
			start[id] = at
		}
	}
	if first.Backup != "" {
		if err := h.restore(start); err != nil {
			return err
		}
	}
	h.state.write(registryGroup, func(b *pebble.Batch) { newWriter(b, registryGroup).Set(registryKey, codec.Marshal(first)) })
	for id, at := range start {
		h.state.write(id, func(b *pebble.Batch) { setRecord(b, id, tagPosition, at) })
	}
	h.state.flush()
	for id, at := range start {
		if g := h.Group(id); g != nil {
			g.replace(at, func() {})
			continue
		}
		g, err := openGroup(h, h.specs[id])
		if err != nil {
			return fmt.Errorf("found the cluster: %w", err)
		}
		h.setGroup(id, g)
	}
	me.Founding = first
	h.setIdentity(me, func(b *pebble.Batch) {
		for id := range start {
			setRecord(b, id, tagCopy, copyRecord{Replica: me.ID.replica(0)})
		}
	})
	return nil
}
