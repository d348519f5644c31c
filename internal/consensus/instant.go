package consensus

import "github.com/cockroachdb/pebble/v2"

// instant is one group's state at one position, which all its readers share. Making or closing
// a Pebble snapshot takes the lock that commits need, so a snapshot for each read starved them.
//
// A group's current instant is given up before its next position is announced, so no View is
// older than Applied. It is also given up at each tick, since it holds back every group's compactions.
type instant struct {
	snapshot *pebble.Snapshot
	at       position
	era      *era
	users    int // counting the store itself while it is current
}

// share returns g's current instant, or nil. The caller has entered the store, and must leave the instant.
func (s *stateStore) share(g *Group) *instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.current[g]
	if i != nil {
		i.users++
	}
	return i
}

// capture is share, but makes an instant if there is none. The caller keeps g's state from changing.
func (s *stateStore) capture(g *Group) *instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current[g] == nil {
		s.current[g] = &instant{snapshot: s.of(g.ID()).NewSnapshot(), at: g.stored, era: s.era.join(), users: 1}
	}
	s.current[g].users++
	return s.current[g]
}

func (s *stateStore) leave(i *instant) {
	s.mu.Lock()
	i.users--
	last := i.users == 0
	s.mu.Unlock()
	if last {
		check(i.snapshot.Close())
		i.era.leave()
	}
}

// outdate gives up g's current instant, or with nil every group's.
func (s *stateStore) outdate(g *Group) {
	var old []*instant
	s.mu.Lock()
	for owner, i := range s.current {
		if g == nil || owner == g {
			old = append(old, i)
			delete(s.current, owner)
		}
	}
	s.mu.Unlock()
	for _, i := range old {
		s.leave(i)
	}
}
