package consensus

// GroupID names a Raft group. Group 0 is the package's own.
type GroupID uint32

// NodeName names a node for as long as it belongs to the cluster.
type NodeName string

// Reader reads a group's keys. A disk error ends the process.
type Reader interface {
	// Get returns a value that the caller may keep, but not change.
	Get(key []byte) ([]byte, bool)
	// Cursor covers lo ≤ key < hi; a nil hi means no upper bound. It does not
	// see later writes.
	Cursor(lo, hi []byte) Cursor
}

// Cursor walks keys in order. Each move reports whether it landed on a key.
// Key and Value are valid until the next move.
type Cursor interface {
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	First() bool
	Next() bool
	Prev() bool
	Key() []byte
	Value() []byte
	Close()
}

// Writer changes a group's keys, and sees its own writes. It copies its arguments.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes lo ≤ key < hi; a nil hi means no upper bound.
	DeleteRange(lo, hi []byte)
}

// Machine gives meaning to a group's commands. All that it must remember is in
// the group's keys. Its methods are called one at a time, and must not wait for
// the group.
type Machine interface {
	// Load rebuilds what is kept in memory: at start, and after a snapshot arrives.
	Load(r Reader, index uint64) error
	// Apply must be deterministic. Its result goes to the proposer, if that is
	// this node. Indexes rise, with gaps. A View shows the writes a moment after
	// Apply returns: once WaitApplied(index) has.
	Apply(w Writer, index uint64, cmd []byte) any
}

// Finisher is a Machine that may put off a write until the end of a run of commands. Where
// runs end differs between copies, so neither a result nor the keys at that end may depend on it.
type Finisher interface {
	Finish(w Writer)
}

// GroupSpec describes a group. Every node is given the same specs.
type GroupSpec struct {
	ID GroupID
	// Everywhere makes the nodes that do not vote follow as learners.
	Everywhere bool
	// Bulky, unless it is zero, is the first byte of the keys whose values are large and short-lived. It must never change.
	// Such a value costs no second write if it is a slice of the command that sets it, with its capacity left as it is.
	Bulky byte
	// Apart keeps the state in a store of its own, for a group that is large, much read and little written. It must never change.
	Apart bool
	// Passes, if set, picks the commands of a leader's own that a freeze does not hold. A backup may lack them.
	Passes func(cmd []byte) bool
	// New is called whenever this node gets a copy of the group.
	New func(*Group) Machine
}
