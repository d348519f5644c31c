package api

import "time"

// Status describes the whole cluster.
type Status struct {
	Nodes     []NodeStatus  `json:"nodes"`
	Stores    []StoreStatus `json:"stores"`
	Branches  int           `json:"branches"`  // live, main included
	Retired   int           `json:"retired"`   // discarded, but kept for descendants
	Discarded int           `json:"discarded"` // awaiting reclaim
	Horizon   uint64        `json:"horizon"`   // rises with each round of reclaim
	Merges    []MergeStatus `json:"merges"`    // in progress
	Recent    []MergeStatus `json:"recent"`    // ended, newest first

	Hosts      []HostStatus `json:"hosts,omitempty"`
	Incomplete []Branch     `json:"incomplete,omitempty"` // the oldest MaxIncomplete that have Losses

	Attachment string        `json:"attachment,omitempty"` // attaching, attached or detached; empty if unknown
	Plain      []PlainStatus `json:"plain,omitempty"`      // the stores that have real paths
}

// NodeStatus is one node, as the answering node sees it.
type NodeStatus struct {
	Name     string   `json:"name"`
	Address  string   `json:"address"`
	Up       bool     `json:"up"`
	Draining bool     `json:"draining,omitempty"`
	Aside    bool     `json:"aside,omitempty"`   // it leaves its work to nodes that lack less
	Lacks    []string `json:"lacks,omitempty"`   // the stores that it cannot reach
	Failing  []string `json:"failing,omitempty"` // its background jobs that keep failing; its log says why
	Groups   int      `json:"groups"`            // Raft groups that it holds a copy of
	Leads    int      `json:"leads"`
}

// StoreStatus is one of the user's stores, and what Tine holds in it.
type StoreStatus struct {
	Store Store  `json:"store"`
	Error string `json:"error,omitempty"` // why it could not be reached
	Held  Usage  `json:"held"`
}

// MergeStatus is one merge.
type MergeStatus struct {
	ID          uint64     `json:"id"`
	Branch      string     `json:"branch"`
	Into        string     `json:"into"`
	State       string     `json:"state"` // queued, staging, committed, aborted or refused
	Coordinator string     `json:"coordinator"`
	Started     time.Time  `json:"started"`
	Conflicts   []Conflict `json:"conflicts,omitempty"`
}
