package api

import "github.com/tinedb/tine/internal/branch"

// Move is "reset" or "rebase".
type Move = branch.Move

// ResetRequest makes a branch show just what a snapshot does, in place: it keeps its name, credentials, connections and mounts.
type ResetRequest struct {
	RequestID string `json:"request_id,omitempty"`
	Branch    string `json:"branch"`
	To        string `json:"to"` // the snapshot
	IDs       IDs    `json:"ids,omitempty"`
}

// RebaseRequest puts a branch's changes on today's main, in place. It is a merge of the branch into a new fork of main, which then
// takes the branch's place, so the other fields are as in MergeRequest. Ours is the branch, and theirs is main.
type RebaseRequest struct {
	RequestID string            `json:"request_id,omitempty"`
	Branch    string            `json:"branch"`
	DryRun    bool              `json:"dry_run,omitempty"`
	Combine   bool              `json:"combine,omitempty"`
	Greatest  []string          `json:"greatest,omitempty"`
	Exclude   []Exclusion       `json:"exclude,omitempty"`
	Choices   []Choice          `json:"choices,omitempty"`
	Since     string            `json:"since,omitempty"`
	Labels    map[string]string `json:"labels,omitempty"`
	// DropLeftOut allows it although the branch then loses the changes that a merge into main left out, or that main has reverted.
	DropLeftOut bool `json:"drop_left_out,omitempty"`
	IDs         IDs  `json:"ids,omitempty"`
}
