package api

import "time"

// LogRequest asks for the merges that a branch has taken and that carry all of Labels, newest first.
type LogRequest struct {
	Branch string            `json:"branch,omitempty"` // default "main"
	Labels map[string]string `json:"labels,omitempty"`
	Before uint64            `json:"before,omitempty"` // the previous page's Next
	Limit  int               `json:"limit,omitempty"`  // default 100, and at most 10,000
}

// LogReply is one page of a branch's log. Next is zero on the last.
type LogReply struct {
	Branch string     `json:"branch"`
	Merges []LogEntry `json:"merges"`
	Next   uint64     `json:"next,omitempty"`
	// Last is the id of the branch's latest merge, whatever the labels, or zero.
	// A fork that is made after the reply holds that merge.
	Last uint64 `json:"last"`
}

// LogEntry is a merge that landed, or a move.
type LogEntry struct {
	ID      uint64            `json:"id"`
	Time    time.Time         `json:"time"`
	Branch  string            `json:"branch"` // the source, as it was named then
	Into    string            `json:"into"`
	Since   string            `json:"since,omitempty"`
	Actor   string            `json:"actor"`
	Labels  map[string]string `json:"labels,omitempty"`
	Counts  map[Store]int     `json:"counts"`
	Carries []string          `json:"carries,omitempty"`
	Move    Move              `json:"move,omitempty"` // if Into was reset to Branch, or rebased onto it

	Reverts         uint64    `json:"reverts,omitempty"`         // the merge that this one undid
	RevertedBy      uint64    `json:"reverted_by,omitempty"`     // the merge that undid this one
	RevertibleUntil time.Time `json:"revertible_until,omitzero"` // zero once it can no longer be reverted
}

// RevertRequest undoes a merge by another, which is refused if later writes conflict with it.
type RevertRequest struct {
	RequestID   string            `json:"request_id,omitempty"`
	Merge       uint64            `json:"merge"`
	DryRun      bool              `json:"dry_run,omitempty"`
	Exclude     []Exclusion       `json:"exclude,omitempty"`
	Choices     []Choice          `json:"choices,omitempty"` // ours is what the merge replaced, and theirs the later write
	Labels      map[string]string `json:"labels,omitempty"`
	KeepSeconds *float64          `json:"keep_seconds,omitempty"` // as in MergeRequest

	LockLimitMiB int64 `json:"lock_limit_mib,omitempty"` // likewise
}
