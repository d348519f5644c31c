package sharedfs

import "time"

// guard is a node's part in guards.
type guard struct {
	until time.Duration // after epoch
	place int32         // one more than its index there, or zero
}

// epoch lets an instant be kept in one word.
var epoch = time.Now()

// guards is the nodes whose attributes the kernel may have as a guard; see kernelCache.
type guards []*node

// renew notes that a node's guard expires within some time.
func (all *guards) renew(n *node, life time.Duration) {
	n.guard.until = time.Since(epoch) + life
	if n.guard.place == 0 {
		*all = append(*all, n)
		n.guard.place = int32(len(*all))
	}
}

func (all *guards) remove(n *node) {
	if n.guard.place == 0 {
		return
	}
	last := len(*all) - 1
	moved := (*all)[last]
	(*all)[n.guard.place-1], moved.guard.place = moved, n.guard.place
	(*all)[last], *all, n.guard.place = nil, (*all)[:last], 0
}

// revoke removes those that a notice ends, and those that have expired.
func (all *guards) revoke(ends func(*node) bool) {
	now := time.Since(epoch)
	for i := len(*all) - 1; i >= 0; i-- {
		if n := (*all)[i]; ends(n) || now > n.guard.until {
			all.remove(n)
		}
	}
}
