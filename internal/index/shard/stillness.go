package shard

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/tinedb/tine/internal/branch"
)

// stillness lets readers of main's shard tell, without a look at the state, that a key has not been written
// since they last read it. Keys share slots, so it can say that one has when it has not, and never the reverse.
//
// A command notes its writes as it is applied, which is before any reader can see its version.
type stillness struct {
	loaded   atomic.Uint64 // the version of the last state that did not come from the log
	retained atomic.Uint64 // the version of the last Retain, without which no cut stops being intact
	written  [1 << 16]atomic.Uint64
}

func (st *stillness) slot(key string) *atomic.Uint64 {
	return &st.written[maphash.String(filterSeed, key)%uint64(len(st.written))]
}

func (st *stillness) note(key string, at branch.Version) {
	if st != nil {
		st.slot(key).Store(uint64(at))
	}
}

// StillSince reports whether main certainly has not written a key after a version, among
// the commands that this copy showed before the call. It is for main's shard, and any goroutine.
func (m *Machine) StillSince(key string, since branch.Version) bool {
	return max(m.still.slot(key).Load(), m.still.loaded.Load()) <= uint64(since)
}

// RetainedSince is false only if every cut of main that was intact at a version still is, in all that this copy showed before the call.
func (m *Machine) RetainedSince(since branch.Version) bool {
	return max(m.still.retained.Load(), m.still.loaded.Load()) > uint64(since)
}
