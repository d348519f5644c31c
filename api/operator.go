package api

import (
	"context"
	"time"
)

// Operator is the part of the control API that is about the cluster itself.
type Operator interface {
	RowHosts
	Tokens
	// Drain moves a node's groups and leadership to others, and keeps it so until Resume.
	Drain(context.Context, NodeRequest) error
	Resume(context.Context, NodeRequest) error
	// Remove drains a node, running or dead, and takes it out of the cluster for good.
	Remove(context.Context, NodeRequest) error
	Activity(context.Context) (Activity, error)
	Tree(context.Context, TreeRequest) (TreeReply, error)
	Backup(context.Context, BackupRequest) (BackupReply, error)
}

// NodeRequest names a node.
type NodeRequest struct {
	Node string `json:"node"`
}

// Activity is what each node says of itself.
type Activity struct {
	// Settled means that every node serves and every group is where it should be, so any one node may be stopped.
	Settled bool           `json:"settled"`
	Bounds  []float64      `json:"bounds"` // of RequestTotals.Within, in seconds
	Nodes   []NodeActivity `json:"nodes"`
}

// NodeActivity is one node's totals since it started.
type NodeActivity struct {
	Name          string          `json:"name"`
	Problem       string          `json:"problem,omitempty"` // why it does not serve
	Settled       bool            `json:"settled"`
	UptimeSeconds float64         `json:"uptime_seconds"`
	CPUSeconds    float64         `json:"cpu_seconds"`
	MemoryBytes   int64           `json:"memory_bytes"` // resident
	Requests      []RequestTotals `json:"requests"`
}

// RequestTotals counts one kind of request.
type RequestTotals struct {
	Door   string   `json:"door"`
	Op     string   `json:"op"`
	Count  uint64   `json:"count"`
	Failed uint64   `json:"failed"`
	Within []uint64 `json:"within"` // how many were answered within each bound
}

// TreeRequest asks for the part of the branch tree that someone is looking at.
type TreeRequest struct {
	Open map[uint64]int `json:"open,omitempty"` // how many children to list, by branch id
	// Search replaces Open with the branches whose name, or a label as KEY=VALUE, holds this text.
	Search string `json:"search,omitempty"`
}

// TreeReply lists live branches depth first, each under its nearest live ancestor.
type TreeReply struct {
	Rows    []TreeRow `json:"rows"`
	Matches int       `json:"matches"` // of the search; only the first hundred are listed
}

// TreeRow is one branch of a TreeReply.
type TreeRow struct {
	Branch
	Level       int  `json:"level"`
	Children    int  `json:"children"`
	Descendants int  `json:"descendants"`
	Match       bool `json:"match,omitempty"`
}

// BackupStep is one step of a backup. They come in the order listed.
type BackupStep string

// A backup's file is the Data of all its replies, joined.
const (
	BackupFreeze BackupStep = "freeze" // hold every change to Tine's state
	BackupRenew  BackupStep = "renew"  // once a second, while the stores are backed up
	BackupClock  BackupStep = "clock"  // at any time; see BackupReply.BucketTime
	BackupThaw   BackupStep = "thaw"   // fails unless nothing has changed since the freeze
	BackupRead   BackupStep = "read"   // until the reply has no Cursor
	BackupEnd    BackupStep = "end"    // also after a failure
)

// BackupRequest takes one step of the backup with the caller's chosen ID.
type BackupRequest struct {
	ID     string     `json:"id"`
	Step   BackupStep `json:"step"`
	Cursor []byte     `json:"cursor,omitempty"` // from the last read
}

// BackupReply is the next part of a backup's file.
type BackupReply struct {
	Data   []byte `json:"data,omitempty"`
	Cursor []byte `json:"cursor,omitempty"`
	// BucketTime is the second that a real bucket's clock showed during the step "clock". The bucket can be restored to a
	// second that is at least two after a reading that follows the freeze, and is earlier than one that precedes the thaw.
	BucketTime time.Time `json:"bucket_time,omitzero"`
}
