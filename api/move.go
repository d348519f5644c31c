package api

import "github.com/tinedb/tine/internal/branch"

// Move is "reset" or "rebase".
type Move = branch.Move

// ResetRequest makes a branch show just what a snapshot does, in place: it keeps its name, credentials, connections and mounts.
type ResetRequest struct {
	RequestID string `json:"request_id,omitempty"`
	Branch    string `json:"branch"`
	To        string `json:"to"` // the snapshot
}
