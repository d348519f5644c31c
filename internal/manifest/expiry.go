package manifest

import (
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// TickInterval is how often the leader advances the manifest's clock.
const TickInterval = 500 * time.Millisecond

// Life is a time to live, and the proposer's wall clock when it was given.
type Life struct {
	Now int64         `cbor:"1,keyasint"` // Unix milliseconds
	TTL time.Duration `cbor:"2,keyasint,omitempty"`
	Fit bool          `cbor:"3,keyasint,omitempty"` // a token's limit shortens it, and does not refuse it
}

// Fitted returns the Life with Fit set so.
func (l Life) Fitted(fit bool) Life {
	l.Fit = fit
	return l
}

// NewLife returns a Life of ttl from now. Zero means for ever.
func NewLife(ttl time.Duration) Life { return Life{Now: time.Now().UnixMilli(), TTL: ttl} }

// Tick advances the clock by Elapsed, provided that it still reads From.
type Tick struct {
	From    time.Duration `cbor:"1,keyasint"`
	Elapsed time.Duration `cbor:"2,keyasint"`
}

// Renew gives every named branch a new Life, or none of them.
type Renew struct {
	Names []string `cbor:"1,keyasint"`
	Life  Life     `cbor:"2,keyasint"`

	by Token // see checkRenewal
}

// maxTick bounds one step of the clock, and so how far behind it can be. A
// deadline allows for that much, so a branch is never discarded early.
const maxTick = 2 * TickInterval

func expiresSooner(a, b *node) bool {
	return a.Deadline < b.Deadline || a.Deadline == b.Deadline && a.ID < b.ID
}

func (s *State) expiry(life Life) (expires int64, deadline time.Duration) {
	if life.TTL == 0 {
		return 0, 0
	}
	return life.Now + life.TTL.Milliseconds(), s.Clock + maxTick + life.TTL
}

func (s *State) tick(w consensus.Writer, t *Tick) {
	if t.From != s.Clock {
		return
	}
	s.Clock += min(t.Elapsed, maxTick)
	forgetOutcomes(w, t.From-OutcomeLifetime, s.Clock-OutcomeLifetime)
	s.expireKept(w)
	for n, ok := s.expiring.Min(); ok && n.Deadline <= s.Clock; n, ok = s.expiring.Min() {
		s.discardHandle(w, n)
	}
}

func (s *State) renew(w consensus.Writer, r *Renew) Outcome {
	for _, name := range r.Names {
		if n, err := s.named(name); err != nil {
			return Outcome{Err: err}
		} else if n.ID == branch.Main {
			return Outcome{Err: branch.ErrInvalid.Withf("main cannot expire")}
		}
	}
	for _, name := range r.Names {
		n := s.names[name]
		s.expiring.Delete(n)
		n.Expires, n.Deadline = s.expiry(r.by.fit(n.Created, r.Life))
		if n.Deadline != 0 {
			s.expiring.Set(n)
		}
		n.save(w)
	}
	return Outcome{}
}
