package pool

// Who gets a backend next.
//
// At most size leases are running. A lease that keeps others waiting for
// StallAfter (it is idle in a transaction, waits for a lock, or runs long) is
// stalled and stops counting, so that the statement that would unblock it can
// still get a backend. Stalled or not, there are at most Overflow*size leases, and
// some of those are kept for brief ones, which no idle client can then shut out.
// See extra.go for those beyond, and room.go for a server that has fewer to give.
//
// Under each bound, a share gets another lease only while it has fewer than
// twice as many as are free. No share can thus take the last third of what the
// others leave, and one that holds nothing is admitted whenever anything is free.
//
// A share also has a limit on its busy leases: those that are running, or are
// stalled and still use the server's processors.

import (
	"container/list"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
)

// The constants of the rules above.
const (
	StallAfter = 20 * time.Millisecond
	Overflow   = 4
)

// After longTurn even a holder whose client keeps it busy is asked to yield.
const longTurn = 10 * StallAfter

// A Term says how long a lease may be needed.
type Term uint8

// The terms.
const (
	Brief   Term = iota // the holder can give it up once its statements end
	Lasting             // the holder may need it for as long as the client likes
	terms
)

// A Lease is a holder's right to one backend. The holder sets Term only while it has none.
type Lease struct {
	Holder   Holder
	Share    *Share
	Term     Term
	Settings string   // that the holder will give the backend
	Custom   []string // sorted: the only custom settings that the backend may have had defined since its login
	Intake   int64    // the earliest whose backends will do; see Pool.Outdate
	Login    *Login   // if set, backends whose logins gave them other custom settings are a last resort

	since   clock.Instant // it was granted, or began to wait
	index   int           // in Pool.leases
	stalled bool
	busy    bool
	pinned  bool          // its holder has kept it between transactions
	place   *list.Element // in Share.waiters
	granted chan struct{}
}

// Share is one branch's account with a pool, guarded by the pool's lock.
type Share struct {
	MaxBusy int

	held, running, lasting, busy int

	waiters [terms]list.List // of *Lease
	turn    [terms]*list.Element
}

func (p *Pool) admits(s *Share, term Term) bool {
	return s.busy < s.MaxBusy && s.running < 2*(p.size-p.running) && s.held < 2*(Overflow*p.size+p.extras-len(p.leases)) &&
		(term == Brief || p.admitsLasting(s))
}

func (p *Pool) admitsLasting(s *Share) bool {
	if !p.fitsServer(s.lasting, p.lasting) {
		return false
	}
	if s.lasting < fewLasting {
		return p.leavesReserve(s.lasting, p.lasting-p.extras)
	}
	return p.leavesReserve(s.lasting, p.lasting)
}

func (p *Pool) leavesReserve(own, all int) bool { return own < 2*(p.mostLasting()-all) }

// reserve is how many leases are kept for brief ones.
func (p *Pool) reserve() int { return (p.size + 1) / 2 }

// mostLasting does not count extras.
func (p *Pool) mostLasting() int { return Overflow*p.size - p.reserve() }

func (p *Pool) grant(l *Lease) {
	l.since, l.index, l.stalled, l.pinned = clock.Now(), len(p.leases), false, false
	p.leases = append(p.leases, l)
	p.running++
	l.Share.running++
	l.Share.held++
	p.countLasting(l, 1)
	l.setBusy(true)
}

func (p *Pool) revoke(l *Lease) {
	last := p.leases[len(p.leases)-1]
	p.leases[l.index], last.index = last, l.index
	p.leases = p.leases[:len(p.leases)-1]
	l.Share.held--
	p.countLasting(l, -1)
	p.stall(l)
	l.setBusy(false)
}

func (p *Pool) countLasting(l *Lease, n int) {
	if l.Term == Lasting {
		p.lasting += n
		l.Share.lasting += n
	}
}

// HasRoom reports whether a share could have a lasting lease that is no extra.
func (p *Pool) HasRoom(s *Share) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := p.lasting + p.waiting[Lasting].Len()
	return p.leavesReserve(s.lasting, all) && p.fitsServer(s.lasting, all)
}

// Prolong makes a brief lease lasting, if there is room for that or anyway.
func (p *Pool) Prolong(l *Lease, anyway bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !anyway && !p.admitsLasting(l.Share) {
		return false
	}
	l.Term = Lasting
	p.countLasting(l, 1)
	return true
}

// Pin notes that a holder keeps its backend between transactions.
func (p *Pool) Pin(l *Lease) {
	if l.Term == Brief {
		p.Prolong(l, true)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l.pinned = true
}

// MayPin reports whether, in a pool of one share, that would leave the backends that are kept for brief leases.
func (p *Pool) MayPin(l *Lease) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	pinned := 0
	for _, other := range p.leases {
		if other == l && l.pinned {
			return true
		}
		if other.pinned {
			pinned++
		}
	}
	return p.leavesReserve(pinned, pinned)
}

func (l *Lease) setBusy(busy bool) {
	if busy && !l.busy {
		l.Share.busy++
	} else if l.busy && !busy {
		l.Share.busy--
	}
	l.busy = busy
}

func (p *Pool) stall(l *Lease) {
	if !l.stalled {
		l.stalled = true
		p.running--
		l.Share.running--
	}
}

func (p *Pool) enqueue(l *Lease) {
	s := l.Share
	l.since, l.granted = clock.Now(), make(chan struct{})
	l.place = s.waiters[l.Term].PushBack(l)
	if s.turn[l.Term] == nil {
		s.turn[l.Term] = p.waiting[l.Term].PushBack(s)
	}
	if p.timer == nil {
		p.timer = time.AfterFunc(StallAfter/4, p.relieve)
	}
}

func (p *Pool) dequeue(l *Lease) {
	s := l.Share
	s.waiters[l.Term].Remove(l.place)
	l.place = nil
	if s.waiters[l.Term].Len() > 0 {
		p.waiting[l.Term].MoveToBack(s.turn[l.Term])
		return
	}
	p.waiting[l.Term].Remove(s.turn[l.Term])
	s.turn[l.Term] = nil
}

// dispatch grants all that it can. Of the two queues' first leases, the one that has waited longer goes first.
func (p *Pool) dispatch() {
	for {
		l, lasting := p.next(Brief), p.next(Lasting)
		if l == nil || lasting != nil && lasting.since < l.since {
			l = lasting
		}
		if l == nil {
			return
		}
		p.dequeue(l)
		p.grant(l)
		close(l.granted)
	}
}

// next returns the first lease in a queue that can be granted, or nil.
func (p *Pool) next(term Term) *Lease {
	turn := p.waiting[term].Front()
	if turn == nil || !p.admits(&Share{MaxBusy: 1}, term) {
		return nil
	}
	for ; turn != nil; turn = turn.Next() {
		if s := turn.Value.(*Share); p.admits(s, term) {
			return s.waiters[term].Front().Value.(*Lease)
		}
	}
	return nil
}

// relieve makes room, for as long as anybody waits.
func (p *Pool) relieve() {
	p.mu.Lock()
	defer p.mu.Unlock()
	crowded := len(p.leases) >= Overflow*p.size/2 || p.shortOfRoom()
	for _, l := range p.leases {
		if l.since.Age() < StallAfter {
			continue
		}
		p.stall(l)
		l.setBusy(l.Holder.Computing())
		if crowded && (l.Holder.Resting() >= StallAfter || l.since.Age() >= longTurn) {
			l.Holder.Yield()
		}
	}
	p.dispatch()
	p.seekExtras()
	if p.shortOfRoom() {
		p.regauge(redialPause)
	}
	if p.waiting[Brief].Len()+p.waiting[Lasting].Len() == 0 {
		p.timer = nil
		return
	}
	p.timer.Reset(StallAfter / 4)
}

// Holders lists those that have a lease.
func (p *Pool) Holders() []Holder { return p.holders(func(*Lease) bool { return true }) }

// HoldingUp lists the holders whose long statements keep others of their branch waiting.
func (p *Pool) HoldingUp() []Holder {
	return p.holders(func(l *Lease) bool { return l.stalled && (l.Share.turn[Brief] != nil || l.Share.turn[Lasting] != nil) })
}

func (p *Pool) holders(pick func(*Lease) bool) (holders []Holder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.leases {
		if pick(l) {
			holders = append(holders, l.Holder)
		}
	}
	return holders
}
