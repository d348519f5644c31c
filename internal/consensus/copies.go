package consensus

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// copyRecord is the last Raft id that a node has had in a group. It outlives the
// copy, so that a late message cannot bring the id back with its votes forgotten.
type copyRecord struct {
	Replica replicaID `cbor:"1,keyasint"`
	Removed bool      `cbor:"2,keyasint"`
}

func (c copyRecord) present() bool { return c.Replica != 0 && !c.Removed }

type invitation struct {
	group GroupID
	id    replicaID
}

// Group returns this node's copy of a group, or nil if it has none.
func (h *Host) Group(id GroupID) *Group { return (*h.held.Load())[id] }

func (h *Host) groups() map[GroupID]*Group { return *h.held.Load() }

func (h *Host) setGroup(id GroupID, g *Group) {
	held := maps.Clone(h.groups())
	held[id] = g
	if g == nil {
		delete(held, id)
	}
	h.held.Store(&held)
}

func (h *Host) copyRecord(id GroupID) copyRecord { return getRecord[copyRecord](h.log.db, id, tagCopy) }

// replicaFor returns the replica that a message is for. If there is none, the
// message shows that the group has made this node a member, and one is started.
func (h *Host) replicaFor(group GroupID, id replicaID) *replica {
	if g := h.Group(group); g != nil {
		if r := g.replica.Load(); r != nil && r.id == id {
			return r
		}
	}
	select {
	case h.invitations <- invitation{group, id}:
	default:
	}
	return nil
}

func (h *Host) acceptInvitations() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case to := <-h.invitations:
			h.accept(to)
		}
	}
}

// accept keeps whatever log and state the node has of the group: under a new id
// they carry no promises, and they spare it a snapshot.
func (h *Host) accept(to invitation) {
	h.copying.Lock()
	defer h.copying.Unlock()
	spec, ok := h.specs[to.group]
	last := h.copyRecord(to.group).Replica
	if !ok || !h.admitted.Load() || to.id.node() != h.identity.Load().ID || last.node() == to.id.node() && last >= to.id {
		return
	}
	if h.Group(to.group) == nil {
		h.setGroup(to.group, must(openGroup(h, spec)))
	}
	h.log.write(logWrite{promise: true, fill: func(b *pebble.Batch) { setRecord(b, to.group, tagCopy, copyRecord{Replica: to.id}) }})
	h.Group(to.group).attach(to.id)
}

// dropRemovedCopies deletes the copies whose groups have committed their removal.
func (h *Host) dropRemovedCopies() {
	h.copying.Lock()
	defer h.copying.Unlock()
	me, reg := h.identity.Load().ID, h.registry()
	for id, g := range h.groups() {
		if g.spec.Everywhere || reg.nameOf(me) == "" || slices.Contains(reg.Voters[id], me) {
			continue
		}
		record := h.copyRecord(id)
		if now := h.membersOf(id); now == nil || !now.removed(record.Replica) {
			continue
		}
		h.setGroup(id, nil)
		g.detach()
		g.part()
		close(g.done)
		record.Removed = true
		h.log.write(logWrite{promise: true, fill: func(b *pebble.Batch) {
			check(b.DeleteRange(diskKey(id, tagEntry, nil), diskKey(id, tagCopy, nil), nil))
			setRecord(b, id, tagCopy, record)
		}})
		h.state.reset(id)
		h.logger.Info("dropped a copy", "group", id)
	}
}

// compact cuts the logs once they have grown by their budget. The state is
// flushed first, because nothing else could replay what is cut.
func (h *Host) compact() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.overgrown:
		}
		h.logged.Store(0)
		groups := h.groups()
		keep := h.config.LogBytes / int64(len(groups))
		flushed, stores := map[*Group]uint64{}, map[*pebble.DB]bool{}
		for id, g := range groups {
			if applied := g.Applied(); !g.spec.Apart || g.log.isLong(applied, 2*keep) {
				flushed[g], stores[h.state.of(id)] = applied, true
			}
		}
		for db := range stores {
			check(db.Flush())
		}
		h.copying.Lock()
		for g, index := range flushed {
			if h.Group(g.ID()) == g {
				g.log.cut(index, keep, h.logLimit())
			}
		}
		h.copying.Unlock()
	}
}
