package filewire

import (
	"sync/atomic"
	"time"
)

// sequel is how soon after a write has given up a call must begin, to be taken for one that was waiting its turn.
const sequel = 2 * time.Second

// outage is when a write of a session last gave up for want of an answer, unless a door has answered since.
type outage struct{ gaveUp atomic.Pointer[time.Time] }

// SharingPatience returns the session for a client whose calls queue behind each other, as the closes of a program that exits do.
// Once a write has given up, the calls that follow it try each door only once. Otherwise each would wait as long again.
func (s Session) SharingPatience() Session {
	s.outage = &outage{}
	return s
}

// covers reports whether a call that began at some time has had its wait already. The outage may be nil, here and below.
func (o *outage) covers(began time.Time) bool {
	if o == nil {
		return false
	}
	last := o.gaveUp.Load()
	return last != nil && began.Sub(*last) < sequel
}

// note follows a call that has given up. Other calls than writes are made in the background, and would make an idle client's next write fail at once.
func (o *outage) note(method string) {
	switch method {
	case string(ApplyCall), string(StoreCall), string(AnnounceCall):
		if o != nil {
			o.gaveUp.Store(new(time.Now()))
		}
	}
}

func (o *outage) end() {
	if o != nil {
		o.gaveUp.Store(nil)
	}
}
