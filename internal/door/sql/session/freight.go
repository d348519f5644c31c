package session

// Most of a small write's cost is waking a backend, fetching its memory into the processor, and committing. So on a busy
// door, direct writes of one row wait for the beat, and go to one backend as one transaction. See carrier.go.
//
// Each is a whole transaction of a different branch, so they share nothing but the commit. A write is answered only once
// that has succeeded. If it surely has not been committed, it is returned, and runs by itself as if it had never left.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	maxParcels     = 32
	maxParcelBytes = 4 << 10 // of parameters
	// A write that fails has cost its fellows an attempt, so its branch stays out for this long.
	groundedFor = time.Second
)

// freight holds a home's writes until the beat.
type freight struct {
	home  *Home
	gate  *beat.Gate
	share pool.Share
	depot depot

	mu    sync.Mutex
	loads []*load
}

// A load is parcels that can share a backend and a transaction.
type load struct {
	settings *settings
	parcels  []*parcel
	bytes    int
	awaited  atomic.Int32                // by so many sessions
	stop     atomic.Pointer[func(error)] // ends what carries it
}

// A fate is what has become of a parcel.
//
//	waiting ──▶ aboard ──▶ delivered, returned, refused or lost
//	waiting ──▶ returned
type fate = int32

const (
	waiting   fate = iota
	aboard         // it may be committed at any time
	delivered      // it has been
	returned       // it has not been, and will not be
	refused        // likewise, and it is what failed
	lost           // nobody knows
)

// A parcel is one write. Its session changes nothing in it or its call, and reads the carrier's fields only once the fate is final.
type parcel struct {
	branch branch.ID
	call   *call
	key    pool.Key
	draft  *answers.Draft // in place of those, if it is for the depot
	load   *load
	fate   atomic.Int32
	news   chan struct{}

	// The carrier's.
	args   []string
	answer []byte // the server's messages
	used   string // the message of its codeUsed notice
	reason error  // for which it is lost
	slow   bool   // it was refused only for taking too long
}

func (c *parcel) size() int {
	size := 64 + len(c.call.values)
	for _, arg := range c.args {
		size += 6 + len(arg)
	}
	return size
}

func (c *parcel) nudge() {
	select {
	case c.news <- struct{}{}:
	default:
	}
}

// settle gives the parcel a final fate, unless it has one.
func (c *parcel) settle(end fate) {
	if c.fate.CompareAndSwap(aboard, end) || c.fate.CompareAndSwap(waiting, returned) {
		c.load.awaited.Add(-1)
		c.nudge()
	}
}

func newFreight(home *Home) *freight {
	f := &freight{home: home}
	f.share.MaxBusy = home.PoolSize
	f.gate = beat.NewGate(0, f.dispatch)
	return f
}

// take reports whether the parcel is to wait for the beat.
func (f *freight) take(c *parcel, with *settings) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.gate.Hold(uint64(c.branch)) {
		return false
	}
	size := c.size()
	i := slices.IndexFunc(f.loads, func(l *load) bool {
		return len(l.parcels) < maxParcels && l.bytes+size < maxInFlight && l.settings.encoded == with.encoded &&
			!slices.ContainsFunc(l.parcels, func(other *parcel) bool { return other.branch == c.branch })
	})
	if i < 0 {
		i, f.loads = len(f.loads), append(f.loads, &load{settings: with})
	}
	l := f.loads[i]
	c.load, l.parcels, l.bytes = l, append(l.parcels, c), l.bytes+size
	l.awaited.Add(1)
	return true
}

func (f *freight) dispatch() {
	f.storeDeposits()
	f.mu.Lock()
	loads := f.loads
	f.loads = nil
	f.mu.Unlock()
	for _, l := range loads {
		if len(l.parcels) == 1 {
			l.parcels[0].settle(returned)
		} else {
			go f.carry(l)
		}
	}
}

// send reports whether freight has dealt with a call. If it has not, the call must be run.
func (s *Session) send(c *call) bool {
	p := &s.pipe
	s.transaction.announce(c)
	sent := &parcel{branch: s.Database(), call: c, key: s.planner.keyOf(c), args: c.args, news: make(chan struct{}, 1)}
	if p.failed() || sent.size() > maxParcelBytes || !p.mayCommit() || !p.home.freight.take(sent, s.state.settings) {
		return false
	}
	end := p.await(sent)
	if end != aboard && sent.used != "" {
		p.draws.hear(c, sent.used)
	}
	switch end {
	case delivered:
		metric.SQLShared.Inc()
		p.unpack(c, sent.answer)
		return true
	case aboard, lost:
		p.synced = false
		if end == lost && asSQL(sent.reason).Code == sqlstate.OutcomeUnknown {
			p.end(sent.reason)
		}
		p.end(ErrLost)
		return true
	case refused:
		c.indirect = !sent.slow
		s.tenant.groundedAt.Start()
	}
	if !p.failed() && (c.indirect || c.spare != "") {
		s.plan(c)
	}
	return false
}

// await returns a parcel's final fate, or aboard if the session is interrupted first. A cancel stops only one that is still waiting.
func (p *pipe) await(c *parcel) fate {
	var stopped atomic.Pointer[error]
	p.mu.Lock()
	p.stopWaiting = func(reason error) {
		stopped.Store(&reason)
		c.nudge()
	}
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stopWaiting = nil
	}()
	for {
		interruption := p.client.interrupted.Load()
		reason := interruption
		if reason == nil {
			reason = stopped.Load()
		}
		switch end := c.fate.Load(); {
		case end == waiting && reason != nil:
			if c.fate.CompareAndSwap(waiting, returned) {
				c.load.abandon(*reason)
				p.fail(*reason)
				return returned
			}
		case end == aboard && interruption != nil:
			c.load.abandon(*interruption)
			return aboard
		case end != waiting && end != aboard:
			return end
		default:
			<-c.news
		}
	}
}

// abandon stops the carrier once no session waits for it, as when the server has fallen silent.
func (l *load) abandon(reason error) {
	if stop := l.stop.Load(); l.awaited.Add(-1) == 0 && stop != nil {
		(*stop)(reason)
	}
}

// unpack relays what the server said to a call, from Bind to Execute.
func (p *pipe) unpack(c *call, answer []byte) {
	if c.parse != nil {
		p.client.Put('1', nil)
	}
	c.statement.parsed = true
	for kind, body := range wire.Messages(answer) {
		p.relayMessage(&reply{call: c, hidden: kind == '2' && c.simple}, kind, body)
	}
}
