package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// A turn is one pass of a replica over all that has come for it. Whoever brings news (a connection's
// reader, the log store, the clock or the beat) takes the turns of all the replicas concerned, and
// only then lets their messages and log writes go. So groups that move together share one message to
// each node and one sync, and no goroutine is woken for them.
//
// A turn never waits for the disk or the network. Chores may, so only the replica's loop runs them;
// news that comes meanwhile is left to the loop too.

// post gives r messages, for the next stir.
func (r *replica) post(messages ...*pb.Message) {
	if len(messages) > 0 {
		r.inbox.put(messages...)
		r.markDue()
	}
}

func (r *replica) markDue() {
	if !r.due.Swap(true) {
		r.host.due.put(r)
	}
}

// stir takes the turns that are due.
func (h *Host) stir() {
	for _, r := range h.due.take() {
		r.due.Store(false)
		if !r.turning.TryLock() {
			r.group.wake.raise()
			continue
		}
		if !r.stopped {
			r.receive()
			r.advance()
		}
		r.turning.Unlock()
	}
	h.dispatch()
}

// dispatch lets go what turns have queued.
func (h *Host) dispatch() {
	if h.log.queue.len() > 0 {
		h.log.queue.ready.raise()
	}
	for _, client := range h.peers.unflushed.take() {
		client.Flush()
	}
}

// stirAll gives a turn to the replica of each group that wants one.
func (h *Host) stirAll(wants func(*Group) bool) {
	for _, g := range *h.held.Load() {
		if r := g.replica.Load(); wants(g) && r != nil {
			r.markDue()
		}
	}
	h.stir()
}

// releaseProposals ends the wait of the proposals that are held for the beat.
func (h *Host) releaseProposals() {
	h.stirAll(func(g *Group) bool { return g.proposals.release() })
}

func (r *replica) loop() {
	for stopping := false; !stopping; {
		rang := false
		select {
		case <-r.stopping:
			stopping = true
		case <-r.group.wake:
		case <-r.outbox.alarm.C:
			rang = true
		}
		r.turning.Lock()
		if stopping {
			r.stopped = true
			r.dropFreeze()
		} else {
			r.turnWithChores(rang)
		}
		r.turning.Unlock()
		r.host.dispatch()
	}
}

func (r *replica) turnWithChores(rang bool) {
	if rang {
		r.outbox.rang(r.status.Commit)
	}
	r.receive()
	for _, chore := range r.chores.take() {
		chore()
	}
	r.advance()
}

func (r *replica) receive() {
	for _, m := range r.inbox.take() {
		r.step(m)
	}
}

func (r *replica) advance() {
	if now := r.host.now(); now != r.now {
		// Groups take their turns to apply, so that a node never stops to apply them all.
		if offset := int64(r.group.ID()); (now+offset)/applyTicks != (r.now+offset)/applyTicks || r.status.Lead == 0 {
			r.applyNow()
		}
		r.now, r.outbox.overdue = now, true
		r.tick()
	}
	r.shareFavourite()
	for r.submit(); r.raft.HasReady(); r.submit() {
		r.handle(r.raft.Ready())
	}
	r.outbox.flush(r.group.log.last, r.status.Commit, r.send)
}

// shareFavourite follows the choice that another of this node's groups has lately made, so that one
// follower syncs for them all. If that copy is late, this group chooses again, as it always would.
func (r *replica) shareFavourite() {
	node := nodeID(r.host.favourite.Load())
	if node == r.hint || r.outbox.favourite == 0 {
		return
	}
	r.hint = node
	for _, id := range r.group.position().Members.Voters {
		if id.node() == node {
			r.outbox.favourite = id
		}
	}
}
