package consensus

// Group is this node's copy of one Raft group.
type Group struct{}
