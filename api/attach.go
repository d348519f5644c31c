package api

import "github.com/tinedb/tine/internal/branch"

// The values of Status.Attachment.
const (
	Attaching = "attaching"
	Attached  = "attached"
	Detached  = "detached"
)

// PlainStatus compares main with the real paths of one store. Counts stop at 100,000.
type PlainStatus struct {
	Store      Store        `json:"store"`
	Attached   bool         `json:"attached"`
	Adopted    int64        `json:"adopted"`     // paths listed while attaching
	Pending    int          `json:"pending"`     // paths waiting for write-back
	LagSeconds float64      `json:"lag_seconds"` // the age of the oldest of those
	Diverged   int          `json:"diverged"`    // paths changed outside Tine, or that write-back failed on
	Paths      []PathStatus `json:"paths,omitempty"`
	Warnings   []string     `json:"warnings,omitempty"` // settings of the bucket that lose contents, or keep what is deleted
}

// PathStatus is a real path that is not as main has it.
type PathStatus struct {
	Store     Store  `json:"store"`
	Path      string `json:"path"`
	Reason    string `json:"reason"`
	Unwritten bool   `json:"unwritten,omitempty"` // main has a change to it that it does not hold
}

// RescanRequest adopts into main what was changed outside Tine.
type RescanRequest struct {
	DryRun    bool   `json:"dry_run,omitempty"`
	RequestID string `json:"request_id,omitempty"`
}

// RescanReply lists the first hundred paths, and counts them all. It includes the work of earlier calls that failed.
type RescanReply struct {
	Counts map[Store]int `json:"counts"`
	Paths  []PathStatus  `json:"paths"`
	// Snapshots hold the unwritten versions of main that were replaced.
	Snapshots []string `json:"snapshots,omitempty"`
}

// DetachRequest removes Tine from its stores.
type DetachRequest struct {
	Discard bool `json:"discard,omitempty"` // even branches with unmerged changes
}

// DetachReply counts the branches that ended with the call.
type DetachReply struct {
	Discarded int `json:"discarded"`
	// Replaced is how many old files stay under .tine/replaced/, because a program may still have them open.
	Replaced int `json:"replaced,omitempty"`
}

// ExportRequest asks for a branch's schema and rows, as a script for psql.
type ExportRequest struct {
	Branch string `json:"branch"` // any but main, which pg_dump can read
	// WithoutLargeObjects lets it go on although main has large objects.
	WithoutLargeObjects bool `json:"without_large_objects,omitempty"`
	// WithoutPrivileges lets it go on although the database has row security or privileges.
	WithoutPrivileges bool `json:"without_privileges,omitempty"`
	// WithoutOtherDatabases lets it go on although the branch has created databases.
	WithoutOtherDatabases bool `json:"without_other_databases,omitempty"`
}

// CheckOtherDatabases refuses to leave out those of the branch, unless the request allows it.
func (r ExportRequest) CheckOtherDatabases(names []string) error {
	if len(names) == 0 || r.WithoutOtherDatabases {
		return nil
	}
	return branch.ErrUnsupported.Withf("an export holds only the first database, and the branch also has %q; give --without-other-databases, and copy those with pg_dump", names)
}
