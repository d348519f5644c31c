package api

import "github.com/tinedb/tine/internal/branch"

// Loss marks a branch that may lack some of its writes while it has later ones.
type Loss = branch.Loss

// MaxIncomplete is the most branches with losses that Status lists.
const MaxIncomplete = 100

// AcceptLossRequest clears the Losses of branches, and not those of their forks.
type AcceptLossRequest struct {
	RequestID string   `json:"request_id,omitempty"`
	Branches  []string `json:"branches"`
	IDs       IDs      `json:"ids,omitempty"`
}
