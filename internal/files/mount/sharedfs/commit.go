package sharedfs

import (
	"errors"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// change is one request's part in a commit. A mount has one commit under way at
// most, and changes that arrive meanwhile share the next.
type change struct {
	// prepare runs when no commit is under way, so its paths are right. It runs
	// again if the commit fails for what may be another change's fault.
	prepare func() ([]filewire.Op, error)
	// done runs with the outcome, before the mount takes in the reply.
	done func(reply *filewire.ApplyReply, err error)
	// alone, if set, says whether the change needs a commit of its own, as one
	// does that would change the path or the state of another's file.
	alone func() bool
	// apart is set once it has failed with only its partners, any of which may be at fault. See partners.go.
	apart bool

	// These tell another process how to stand in for done; see effect.
	kind    effectKind
	request uint64
	subject **node // as it is after prepare
	ops     []filewire.Op

	finished bool
	err      error
	reply    *filewire.ApplyReply
	asked    filecache.Ticket
}

// sending is the commit that is under way, as the journal has it.
type sending struct {
	commit  *filecache.Commit
	effects []effect
	refused bool // so it cannot be sent again
}

// effect is what one change in it does to the mount.
type effect struct {
	kind    effectKind
	request uint64 // the kernel's, unless it is flushing
	subject uint64 // a node, or zero
	ops     []filewire.Op
}

type effectKind uint8

const (
	amending effectKind = iota
	flushing            // the subject's draft
	naming              // the subject, if that is from Tmpfile
	unnaming            // by a removal or a rename, of which the subject is the victim
)

func always() bool { return true }

func (m *FS) commit(c *change) error {
	m.queue = append(m.queue, c)
	for !c.finished {
		if m.committing {
			m.wait()
			continue
		}
		m.committing = true
		m.cache.BeginCommit()
		m.commitBatch()
		m.cache.Wire.Unlock()
		m.committing = false
		m.changed.Broadcast()
	}
	return c.err
}

func (c *change) finish(reply *filewire.ApplyReply, asked filecache.Ticket, err error) {
	c.finished, c.reply, c.asked, c.err = true, reply, asked, err
	if c.done != nil {
		c.done(reply, err)
	}
}

// ready prepares a change, and finishes it if that fails.
func (c *change) ready() bool {
	var err error
	if c.ops, err = c.prepare(); err != nil {
		c.finish(nil, 0, err)
	}
	return err == nil
}

// nextBatch counts a change and its partners as one part.
func (m *FS) nextBatch() (batch []*change, ops []filewire.Op, parts int) {
	for size := 0; len(m.queue) > 0 && size < filewire.MaxWrite; {
		c := m.queue[0]
		alone := c.alone != nil && c.alone()
		if len(batch) > 0 && alone {
			break
		}
		m.queue = m.queue[1:]
		if !c.ready() {
			continue
		}
		// Partners come first, so that if they are queued again, whoever waits for c sees them through.
		partners := slices.DeleteFunc(m.takePartners(c), func(partner *change) bool { return !partner.ready() })
		for _, c := range append(partners, c) {
			batch, ops = append(batch, c), append(ops, c.ops...)
			for i := range c.ops {
				size += c.ops[i].Edit.Bytes()
			}
		}
		parts++
		if alone {
			break
		}
	}
	return batch, ops, parts
}

func (m *FS) commitBatch() {
	batch, ops, parts := m.nextBatch()
	fault.Point("mount.commit")
	request := filewire.ApplyRequest{Ops: ops, Claims: slices.Collect(maps.Values(m.claims)), Absent: m.reservedPaths(), Expect: m.expectations(batch)}
	reply, asked, in := &filewire.ApplyReply{}, m.cache.Tick(), m.cache.Branch.Branch
	var err error
	if len(ops) > 0 && m.beaten {
		err = errBeaten
	} else if len(ops) > 0 {
		reply, err = m.send(&sending{commit: m.cache.Prepare(request), effects: effectsOf(batch)})
	}
	unknown := errors.Is(err, branch.ErrUnavailable)
	if err != nil && !unknown && (len(batch) > 1 || in != m.cache.Branch.Branch) {
		for _, c := range batch {
			c.alone, c.apart = always, c.apart || parts == 1 && in == m.cache.Branch.Branch
		}
		m.queue = slices.Concat(batch, m.queue)
		return
	}
	for _, c := range batch {
		c.finish(reply, asked, err)
	}
	if err == nil {
		m.takeIn(reply, asked)
	}
}

func effectsOf(batch []*change) (effects []effect) {
	for _, c := range batch {
		e := effect{kind: c.kind, request: c.request, ops: c.ops}
		if c.subject != nil {
			e.subject = (*c.subject).idOrZero()
		}
		if len(c.ops) > 0 {
			effects = append(effects, e)
		}
	}
	return effects
}

// send has a commit in the journal until it returns. The caller takes in the outcome before it next lets go of the lock.
func (m *FS) send(s *sending) (*filewire.ApplyReply, error) {
	m.sending = s
	m.journal.Put(commitRecord, m.codeSending)
	defer func() {
		m.sending = nil
		m.journal.Put(commitRecord, m.codeSending)
	}()
	if s.refused {
		return nil, filewire.ErrUnknown
	}
	reply, err := m.cache.Send(m.ctx, s.commit, func() {
		s.refused = true
		m.journal.Put(commitRecord, m.codeSending)
	})
	fault.Point("mount.committed")
	if err == nil && reply.Repeated && m.reconstruct(reply, s.commit.Request.Ops) != nil {
		err = filewire.ErrUnknown
	}
	return reply, err
}

// reconstruct stands in for a reply that was lost, as far as the nodes need it.
func (m *FS) reconstruct(reply *filewire.ApplyReply, ops []filewire.Op) error {
	for _, op := range ops {
		path := op.Path
		if op.Verb == filewire.Link {
			path = op.To
		} else if op.Verb != filewire.Create && op.Verb != filewire.Update {
			continue
		}
		now, err := filecache.Ask(m.ctx, m.cache, filewire.StatCall, filewire.StatRequest{Path: path})
		if err != nil {
			return err
		}
		reply.Changes = append(reply.Changes, filewire.Change{Path: path, File: now.File})
	}
	return nil
}

// takeIn brings nodes up to date with the mount's own commit.
func (m *FS) takeIn(reply *filewire.ApplyReply, asked filecache.Ticket) {
	for _, c := range reply.Changes {
		if n := m.paths[c.Path]; n != nil && c.Path != "" && !m.unborn[n] && !n.is(c.File) {
			m.displace(n)
		}
	}
	for _, c := range reply.Changes {
		if c.File == nil {
			continue
		}
		if n := m.known(c.Path, c.File); n != nil {
			m.takeInFile(n, c.Path, c.File, asked)
		}
	}
}
