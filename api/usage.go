package api

import "time"

// UsageRequest names a live branch.
type UsageRequest struct {
	Branch string `json:"branch"`
}

// BranchUsage is what a branch's clients have asked of all nodes since it was forked, through any resets and rebases.
type BranchUsage struct {
	Branch
	Owner string `json:"owner"`           // the token that forked it: its name, "admin", or "(revoked)"
	Mount string `json:"mount,omitempty"` // where its local mount is; Top leaves this out
	Consumption
	// Gaps names the nodes whose share is or may be missing. With any, each figure is only a lower bound.
	Gaps []UsageGap `json:"gaps,omitempty"`
	// Clean says that there are no gaps, no losses, and no refusals but those that Tine's own clients repeat.
	Clean bool `json:"clean"`
}

// Consumption is the part of a BranchUsage that nodes count.
type Consumption struct {
	SQL         DoorUsage `json:"sql"`
	Files       DoorUsage `json:"files"`
	Objects     DoorUsage `json:"objects"`
	Connections int       `json:"connections"` // to the SQL door, open now
	Logins      int64     `json:"logins"`      // to the SQL door
	// LockSeconds is the part of SQL.Seconds spent waiting for PostgreSQL's locks. It is sampled, and misses waits of under a second.
	LockSeconds float64          `json:"lock_seconds"`
	LastUsed    time.Time        `json:"last_used,omitzero"`
	Refusals    []Refusal        `json:"refusals,omitempty"`
	Running     []RunningRequest `json:"running,omitempty"` // the oldest few, oldest first
}

// DoorUsage counts the requests at one kind of door. The times include those of requests in progress.
type DoorUsage struct {
	Requests       int64   `json:"requests"`
	Seconds        float64 `json:"seconds"`         // for which clients waited, added up
	QueuedSeconds  float64 `json:"queued_seconds"`  // the part of that spent in Tine's queues
	LongestSeconds float64 `json:"longest_seconds"` // of one request
	BytesIn        int64   `json:"bytes_in"`
	BytesOut       int64   `json:"bytes_out"`
}

// RefusalKind says why Tine failed a request that the store itself might have served.
type RefusalKind string

// The kinds of refusal.
const (
	RefusalUnsupported RefusalKind = "unsupported" // a branch cannot do that
	RefusalLimit       RefusalKind = "limit"       // the branch was over one of its limits
	RefusalFailure     RefusalKind = "failure"     // overload, or a fault of a node or a store
	RefusalDoubtful    RefusalKind = "doubtful"    // Tine cannot tell whether it or the program was the cause
	RefusalRetried     RefusalKind = "retried"     // a failure at the file door, whose clients try again by themselves
	RefusalDiffers     RefusalKind = "differs"     // it was served, but not as the store itself would have
)

// Refusal counts a branch's refusals with one code.
type Refusal struct {
	Door  string      `json:"door"` // sql, files or objects
	Kind  RefusalKind `json:"kind"`
	Code  string      `json:"code"` // as the client saw it; "other" once the branch has met many
	Count int64       `json:"count"`
}

// RunningRequest is a request in progress.
type RunningRequest struct {
	Node    string  `json:"node"`
	Door    string  `json:"door"`
	Seconds float64 `json:"seconds"`
	// What is the operation, or the statement without its values. Only the admin is shown statements.
	What      string `json:"what,omitempty"`
	WaitsFor  string `json:"waits_for,omitempty"`  // "queue", or PostgreSQL's type of wait event, such as "Lock"
	ServerPID uint32 `json:"server_pid,omitempty"` // in pg_stat_activity on the branch's server
}

// UsageGap says why a node's share is not, or may not all be, in a sum.
type UsageGap struct {
	Node   string `json:"node"`
	Reason string `json:"reason"`
}

// TopOrders lists what Top can rank by. The first is the default.
func TopOrders() []string {
	return []string{"time", "sql", "waits", "running", "bytes", "connections", "refusals"}
}

// TopRequest asks for the forks that have used the most.
type TopRequest struct {
	By     string            `json:"by,omitempty"` // one of TopOrders
	Labels map[string]string `json:"labels,omitempty"`
	Limit  int               `json:"limit,omitempty"` // default 20
}

// TopReply lists them, the most first. Those that have used none are left out.
type TopReply struct {
	Branches []BranchUsage `json:"branches"`
	// Gaps covers every fork that was considered. With any, one that belongs in the list may be missing.
	Gaps []UsageGap `json:"gaps,omitempty"`
}

// Total adds up the three doors.
func (c *Consumption) Total() DoorUsage { return c.SQL.Plus(c.Files).Plus(c.Objects) }

// Plus returns the counts of both sets of requests.
func (d DoorUsage) Plus(other DoorUsage) DoorUsage {
	return DoorUsage{
		Requests: d.Requests + other.Requests, Seconds: d.Seconds + other.Seconds, QueuedSeconds: d.QueuedSeconds + other.QueuedSeconds,
		LongestSeconds: max(d.LongestSeconds, other.LongestSeconds), BytesIn: d.BytesIn + other.BytesIn, BytesOut: d.BytesOut + other.BytesOut,
	}
}

// Refused counts the refusals that reached the branch's programs.
func (c *Consumption) Refused() (count int64) {
	for _, r := range c.Refusals {
		if r.Kind != RefusalRetried {
			count += r.Count
		}
	}
	return count
}
