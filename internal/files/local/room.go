package local

import (
	"math"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// nameBytes is the most that one name takes in a node's memory, besides its path and the like, with what a move leaves at its old path.
	nameBytes = 512
	// weightMemory is the most that a unit of a batch's weight does.
	weightMemory = weightBytes + nameBytes
)

var errNoRoom = branch.ErrLimit.Withf("the branch is at its limit on names, or its --max-bytes; remove some names, raise memory_bytes, or merge it and fork main again")

// room keeps the mount from accepting more names or bytes than the branch can take, since a batch that is refused holds up all that follow.
// It overestimates what changes take, so it refuses one only after it has sent the rest and asked.
type room struct {
	spent    int64 // on all changes so far
	allowed  int64 // what spent can reach before the branch may be full
	spare    int64 // how much further removals can take it
	contents bool  // as in filewire.Room
}

// learn takes in what the branch had left, once it had the changes on which so much was spent. The next change needs so much.
func (r *room) learn(spent, need int64, told *filewire.Room) {
	if told == nil {
		r.allowed = math.MaxInt64 / 2
		return
	}
	// Removals get half of the overdraft. Objects may take all that is left at any time, so other changes count on no more than the other half.
	r.spare, r.contents = told.Overdraft/2, told.Contents
	r.allowed = spent + min(told.Left, max(need, 0)+r.spare)
}

// lacks reports whether a change that needs so many bytes might not fit.
func (r *room) lacks(need int64) bool { return r.spent+need > r.allowed }

// need is what must be left for a kind of change to begin. A mapping's stores were made some time before they come, so they
// get half of the spare room. The rest is for removals.
func (r *room) need(k kind) int64 {
	switch k {
	case removing:
		return -r.spare
	case paging:
		return -r.spare / 2
	default:
		return 0
	}
}

// findRoom sends all changes, and fails unless the branch then has so many bytes left.
func (t *Tree) findRoom(need int64) error {
	spent, in := t.room.spent, t.cache
	var told *filewire.Room
	err := t.flushUnlessMoved() // its caller may have a page locked
	if err == nil {
		t.unlocked(func() { told, err = filewire.Call(t.ctx, in.Session, filewire.RoomCall, filewire.None{}) })
	}
	t.noteMove(in, err)
	if t.overtaken || t.cache != in {
		return nil
	}
	if err != nil {
		return err
	}
	t.room.learn(spent, need, told)
	if told.Left < need {
		return errNoRoom
	}
	return nil
}
