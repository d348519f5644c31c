package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/branch"
)

// MaxCommand is the size limit of a command.
const MaxCommand = 32 << 20

const (
	maxProposedBytes = 2 * MaxCommand // by one copy, and not yet applied
	maxBatchBytes    = 4 << 20
	proposalIDSize   = 8
)

var errUnknownOutcome = branch.ErrUnavailable.Withf("lost touch with the group's leader; the command may or may not be applied")

// proposal is a command and its waiting caller. The entry starts with the id,
// by which the proposer knows it again.
type proposal struct {
	id            uint64
	parts         [][]byte // of the command
	length        int
	sent, settled bool
	stays         bool  // sendAhead has passed it over
	deadline      int64 // a tick; 0 while Raft is sure to settle it
	done          chan struct{}
	result        any
	err           error
}

func (p *proposal) size() int { return proposalIDSize + p.length + entryOverhead }

// appendEntry joins the id and the command.
func (p *proposal) appendEntry(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(slices.Grow(out, proposalIDSize+p.length), p.id)
	for _, part := range p.parts {
		out = append(out, part...)
	}
	return out
}

// proposals holds a copy's commands from Propose until they are applied or given up.
type proposals struct {
	mu       sync.Mutex
	lastID   uint64
	open     map[uint64]*proposal
	queue    []*proposal // not yet handed to Raft; may hold finished ones
	bytes    int
	released bool // the queue is not waiting for the beat
}

func (ps *proposals) init() {
	ps.lastID = rand.Uint64()
	ps.open = map[uint64]*proposal{}
}

func (ps *proposals) add(cmd [][]byte) (*proposal, error) {
	p := &proposal{parts: cmd, done: make(chan struct{})}
	for _, part := range cmd {
		p.length += len(part)
	}
	if p.length > MaxCommand {
		return nil, branch.ErrLimit.Withf("a change of %d bytes is over the limit of %d; make it in parts", p.length, MaxCommand)
	}

	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.bytes+p.size() > maxProposedBytes {
		return nil, branch.ErrBusy.Withf("too many changes are waiting to be committed; try again")
	}
	ps.lastID++
	p.id = ps.lastID
	ps.open[p.id] = p
	ps.queue = append(ps.queue, p)
	ps.bytes += p.size()
	return p, nil
}

// release lets all that is queued go, and reports whether there is any.
func (ps *proposals) release() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.released = len(ps.queue) > 0
	return ps.released
}

// send offers the next batch of entries to propose. If that refuses them, they stay queued.
func (ps *proposals) send(deadline int64, propose func([]*proposal) bool) (more bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.dropFinished()
	if !ps.released {
		return false
	}
	count := 0
	for size := 0; count < len(ps.queue) && size < maxBatchBytes; count++ {
		size += ps.queue[count].size()
	}
	if count == 0 || !propose(ps.queue[:count]) {
		return false
	}
	for _, p := range ps.queue[:count] {
		p.sent, p.deadline = true, deadline
	}
	ps.queue = slices.Delete(ps.queue, 0, count)
	ps.released = len(ps.queue) > 0
	return ps.released
}

// sendAhead offers the commands that pass to a leader, and leaves the rest queued.
func (ps *proposals) sendAhead(passes func(cmd []byte) bool, propose func([]*proposal) bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.dropFinished()
	ps.queue = slices.DeleteFunc(ps.queue, func(p *proposal) bool {
		p.stays = p.stays || !passes(slices.Concat(p.parts...))
		p.sent = !p.stays && propose([]*proposal{p})
		return p.sent
	})
}

func (ps *proposals) dropFinished() {
	ps.queue = slices.DeleteFunc(ps.queue, func(p *proposal) bool { return p.settled })
}

func (ps *proposals) finish(id uint64, result any, err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.open[id]; p != nil {
		ps.settle(p, result, err)
	}
}

func (ps *proposals) settle(p *proposal, result any, err error) {
	delete(ps.open, p.id)
	ps.bytes -= p.size()
	p.parts, p.settled, p.result, p.err = nil, true, result, err
	close(p.done)
}

// hurry brings forward the deadline of all that Raft has been given.
func (ps *proposals) hurry(deadline int64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.open {
		if p.sent && (p.deadline == 0 || p.deadline > deadline) {
			p.deadline = deadline
		}
	}
}

// postpone puts off the deadlines that have not been hurried.
func (ps *proposals) postpone(now, deadline int64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.open {
		if p.deadline > now+settleTicks {
			p.deadline = deadline
		}
	}
}

func (ps *proposals) expire(now int64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.open {
		if p.deadline != 0 && p.deadline <= now {
			ps.settle(p, nil, errUnknownOutcome)
		}
	}
}

// abandon gives up all that Raft has been given.
func (ps *proposals) abandon() {
	ps.hurry(1)
	ps.expire(1)
}
