package kernel

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/files/journal"
)

// From Linux 6.9 on, a process that takes a device over can have the kernel send again the requests that were left unanswered.
// Each must take effect once. So the reply to one that changes anything is recorded in the journal with its last change, and is
// given again. A file system that lets go of the lock after a change, and before the reply, records how far it has come by Note.
const (
	capResend = 1 << 39
	resent    = 1 << 63 // in a request's number
)

const (
	initRecord = journal.OfKernel + iota
	progressRecord
)

// Progress is what a request has made so far, as its file system chooses to say.
type Progress struct{ Node, Handle uint64 }

type progress struct {
	Progress
	reply     []byte
	inherited bool // from the last process, which may have answered it
}

// unanswered is the requests that have had an effect, by number. Replies are sent without the file system's lock, so it has its own.
type unanswered struct {
	mu       sync.Mutex
	requests map[uint64]progress
	sifting  bool // some are inherited; guarded by the file system's lock
}

// Note records that a request, unless its number is zero, has made a change which must not be made again.
func (d *Device) Note(request uint64, made Progress) {
	if request != 0 {
		d.note(request, progress{Progress: made})
	}
}

// Fail settles the answer to a request that the last process began, before it comes again.
func (d *Device) Fail(request uint64, status fuse.Status) {
	reply := make([]byte, outHeaderSize)
	frame(&fuse.InHeader{}, status, 0, reply)
	d.note(request, progress{reply: reply})
}

// Noted returns what the last process noted of a request.
func (d *Device) Noted(request uint64) (Progress, bool) {
	p, found := d.inherit(request)
	return p.Progress, found
}

func (d *Device) note(request uint64, p progress) {
	d.unanswered.mu.Lock()
	defer d.unanswered.mu.Unlock()
	d.unanswered.requests[request&^resent] = p
	d.recordProgress(request&^resent, p)
}

func (d *Device) recordProgress(request uint64, p progress) {
	d.lock.Put(progressRecord, func(c *journal.Coder) { journal.Ints(c, &request, &p.Node, &p.Handle) }, p.reply...)
}

func (d *Device) inherit(request uint64) (p progress, found bool) {
	if request&resent == 0 {
		return p, false
	}
	d.unanswered.mu.Lock()
	defer d.unanswered.mu.Unlock()
	p, found = d.unanswered.requests[request&^resent]
	if found {
		p.inherited = false
		d.unanswered.requests[request&^resent] = p
	}
	return p, found
}

func (d *Device) answered(request uint64) {
	d.unanswered.mu.Lock()
	defer d.unanswered.mu.Unlock()
	delete(d.unanswered.requests, request&^resent)
}

// repeat writes the reply that the last process had for a request, and returns its length, or zero if it had none.
func (d *Device) repeat(in *fuse.InHeader, reply []byte) int {
	// The kernel puts all that it sends again before any other request that takes a reply.
	u := &d.unanswered
	if u.sifting && in.Unique&resent == 0 && in.Opcode != opForget && in.Opcode != opBatchForget && in.Opcode != opInterrupt {
		u.mu.Lock()
		maps.DeleteFunc(u.requests, func(_ uint64, p progress) bool { return p.inherited })
		u.sifting = false
		u.mu.Unlock()
	}
	p, _ := d.inherit(in.Unique)
	if copy(reply, p.reply) == 0 {
		return 0
	}
	at[fuse.OutHeader](reply).Unique = in.Unique
	// What it says may have changed since, so the kernel must not keep it.
	switch in.Opcode {
	case opSymlink, opMknod, opMkdir, opLink, opCreate, opTmpfile:
		at[fuse.EntryOut](reply[outHeaderSize:]).SetEntryTimeout(0)
		at[fuse.EntryOut](reply[outHeaderSize:]).SetAttrTimeout(0)
	case opSetAttr:
		at[fuse.AttrOut](reply[outHeaderSize:]).SetTimeout(0)
	}
	return len(p.reply)
}

// keepReply records one unless its request can be answered afresh, and reports whether it has.
// A lookup that is counted twice only keeps its node for longer.
func (d *Device) keepReply(request, reply []byte) bool {
	switch in := at[fuse.InHeader](request); in.Opcode {
	case opLookup, opGetAttr, opRead, opReadDir, opReadDirPlus, opReadlink, opListXattr, opIoctl, opForget, opBatchForget, opInterrupt:
		return false
	case opInit:
		d.init = slices.Clone(request)
		d.lock.Put(initRecord, func(*journal.Coder) {}, d.init...)
		if at[fuse.InitIn](request).Flags64()&capResend == 0 {
			d.lock.GiveUp(errors.New("that takes Linux 6.9"))
		}
		return false
	case opGetXattr: // the answer to AskSync tells of a loss only once
		if len(reply) == outHeaderSize || len(reply) > outHeaderSize+MaxAnswer {
			return false
		}
	}
	d.note(at[fuse.InHeader](request).Unique, progress{reply: reply})
	return true
}

// resume takes over from the process that began the journal.
func (d *Device) resume() {
	for kind, c := range d.lock.Records {
		switch kind {
		case initRecord:
			d.init = c.Tail()
		case progressRecord:
			request, p := uint64(0), progress{inherited: true}
			journal.Ints(c, &request, &p.Node, &p.Handle)
			p.reply = c.Tail()
			d.unanswered.requests[request], d.unanswered.sifting = p, true
		}
	}
	d.greetAgain()
	_ = d.write(notice(nil, fuse.NOTIFY_RESEND, 0)) // it fails if the mount has ended
}

// RecordChanges implements journal.Part.
func (*Device) RecordChanges() {}

// RecordedBytes implements journal.Part.
func (*Device) RecordedBytes() int { return 0 }

// RecordAll implements journal.Part.
func (d *Device) RecordAll() {
	d.lock.Put(initRecord, func(*journal.Coder) {}, d.init...)
	d.unanswered.mu.Lock()
	defer d.unanswered.mu.Unlock()
	for request, p := range d.unanswered.requests {
		d.recordProgress(request, p)
	}
}
