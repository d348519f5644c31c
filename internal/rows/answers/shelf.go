package answers

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// shelves hold the entries. Half of all reads put one, which a general cache made cost
// as much as a hit saves: each write there wakes a goroutine to do its bookkeeping.
type shelves struct {
	each  [64]shelf
	bytes atomic.Int64 // that one generation of one shelf may hold
}

// A shelf has two generations. When the young one is full, the old one is dropped, but for what has been used since.
type shelf struct {
	mu         sync.Mutex
	young, old map[uint64]*entry
	bytes      int // of young
}

func (s *shelves) find(question *Question, within scope) (*shelf, uint64) {
	return &s.each[int(question[8])%len(s.each)], binary.LittleEndian.Uint64(question[:]) + uint64(within)
}

// get returns nil if there is no such entry.
func (s *shelves) get(question *Question, within scope) *entry {
	sh, key := s.find(question, within)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	e, young := sh.young[key]
	if !young {
		e = sh.old[key]
	}
	if e == nil || e.question != *question {
		return nil
	}
	if !young {
		sh.put(key, e, int(s.bytes.Load()))
	}
	return e
}

func (s *shelves) put(within scope, e *entry) {
	sh, key := s.find(&e.question, within)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.put(key, e, int(s.bytes.Load()))
}

// resize drops the generations that no longer fit.
func (s *shelves) resize(bytes int64) {
	limit := bytes / 2 / int64(len(s.each))
	if s.bytes.Swap(limit) <= limit {
		return
	}
	for i := range s.each {
		sh := &s.each[i]
		sh.mu.Lock()
		sh.old = nil
		if int64(sh.bytes) > limit {
			sh.young = nil
		}
		sh.mu.Unlock()
	}
}

func (s *shelves) clear() {
	for i := range s.each {
		sh := &s.each[i]
		sh.mu.Lock()
		sh.young, sh.old = nil, nil
		sh.mu.Unlock()
	}
}

func (sh *shelf) put(key uint64, e *entry, limit int) {
	if sh.young == nil || sh.bytes > limit {
		sh.old, sh.young, sh.bytes = sh.young, make(map[uint64]*entry, len(sh.young)), 0
	}
	sh.young[key] = e
	sh.bytes += e.bytes()
}
