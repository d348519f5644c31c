// Package api defines the requests and replies of Tine's control API.
package api

import (
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// The types that the API shares with the stores.
type (
	// Error is the body of every failed call.
	Error = branch.Error
	// Store is "rows", "schema", "files" or "objects".
	Store = branch.Store
	// Conflict is one reason for refusing a merge.
	Conflict = branch.Conflict
	// Joined is a row, file, object or git ref in which a merge kept both sides' changes.
	Joined = branch.Joined
	// Change is one line of a diff.
	Change = branch.Change
	// Exclusion leaves a table, path or key prefix out of a merge.
	Exclusion = branch.Exclusion
	// Choice settles one reported conflict.
	Choice = branch.Choice
	// Usage is the storage that Tine holds in one store.
	Usage = branch.Usage
	// Scope limits credentials to a directory of the tree or a prefix of the bucket, or to reading.
	Scope = branch.Scope
)

// Branch describes a live branch.
type Branch struct {
	Name     string            `json:"name"`
	ID       uint64            `json:"id"`
	Parent   string            `json:"parent,omitempty"`
	ParentID uint64            `json:"parent_id,omitempty"`
	Depth    int               `json:"depth"`
	Snapshot bool              `json:"snapshot,omitempty"`
	Created  time.Time         `json:"created"`
	Expires  time.Time         `json:"expires,omitzero"`
	Labels   map[string]string `json:"labels,omitempty"`
	Host     string            `json:"host,omitempty"`   // the row host that runs its SQL; empty for main's server
	Losses   []Loss            `json:"losses,omitempty"` // that its user has yet to accept

	RealDatabases bool  `json:"real_databases,omitempty"` // see ForkRequest
	MaxBytes      int64 `json:"max_bytes,omitempty"`      // likewise
	// OtherDatabases names those that it has created. Diffs, merges and exports cover only the first.
	OtherDatabases []string `json:"other_databases,omitempty"`
}

// Credentials open one branch on every door, and end with it.
type Credentials struct {
	User   string `json:"user"`   // the SQL user and the S3 access key id
	Secret string `json:"secret"` // the SQL password and the S3 secret key
	// SQLUser, which only main has, may stand for User at the SQL door. It is the role that its statements run as.
	SQLUser string `json:"sql_user,omitempty"`
}

// Limit returns credentials that open no more than both c and the scope do. The scope's Path starts at the root that c sees.
func (c Credentials) Limit(scope Scope) (Credentials, error) {
	if scope == (Scope{}) {
		return c, nil
	}
	user, secret, err := scope.Limit(c.User, c.Secret)
	return Credentials{User: user, Secret: secret}, err
}

// Doors lists where branches can be opened. Addresses are host:port, with the answering node's first.
type Doors struct {
	SQL      []string `json:"sql"`
	S3       []string `json:"s3"`
	File     []string `json:"file"`
	TLS      bool     `json:"tls,omitempty"`
	Database string   `json:"database"`
	Bucket   string   `json:"bucket"`
	Region   string   `json:"region"`
	Cluster  string   `json:"cluster"` // the same whichever of its doors are listed
}

// Fork is a branch together with what opens it.
type Fork struct {
	Branch
	Credentials Credentials `json:"credentials"`
	Nearest     Nearest     `json:"nearest,omitzero"`
}

// Nearest names the doors of the node that reaches a branch's files and objects, or its
// row host, in the fewest steps. Clients put them before those in Doors, any of which will also do.
type Nearest struct {
	SQL  string `json:"sql"`
	S3   string `json:"s3"`
	File string `json:"file"`
}

// ForkRequest asks for Count forks of one cut. With a Name and a Count above
// one, they are called NAME-1, NAME-2 and so on.
type ForkRequest struct {
	RequestID  string            `json:"request_id,omitempty"`
	Name       string            `json:"name,omitempty"`
	From       string            `json:"from,omitempty"`  // default "main"
	Count      int               `json:"count,omitempty"` // default 1
	TTLSeconds float64           `json:"ttl_seconds,omitempty"`
	Labels     map[string]string `json:"labels,omitempty"`
	Snapshot   bool              `json:"snapshot,omitempty"`
	Host       string            `json:"host,omitempty"` // a row host; by default Tine chooses
	// AtHome gains a snapshot with the tables that a row host refuses; its cost was not measured. It is off so that snapshots spread over the hosts.
	// Turn it on to read all of a branch, as an export does. See journal/bugs/main-cannot-be-exported-while-a-row-host-refuses-a-table.md.
	AtHome bool `json:"at_home,omitempty"` // for a snapshot with no Host: it stays on the server of its parent's rows, if that takes new branches
	// FirstDatabaseOnly leaves out the parent's other databases, as an export does, so that no real one has to be copied.
	FirstDatabaseOnly bool `json:"first_database_only,omitempty"`
	// RealDatabases says whether the branch's CREATE DATABASE always makes real ones, in which tests run at nearly PostgreSQL's own speed, or never.
	// If neither it nor an ancestor has said, they are real where its server suits, and hidden forks elsewhere. See journal/sealed-databases.md.
	RealDatabases *bool `json:"real_databases,omitempty"`
	// MaxBytes is how much each fork may write to files and objects together, and how much to rows, within the nodes' own limits.
	// The default is the parent's, or an equal share of the token's if that is less.
	MaxBytes int64 `json:"max_bytes,omitempty"`
	// FitTTL is as in RenewRequest.
	FitTTL bool `json:"fit_ttl,omitempty"`
	IDs    IDs  `json:"ids,omitempty"`
}

// IDs has the id of the branch that a call means by each of some names. If another has taken such a name, the call fails as not found, and a discard leaves it alone.
type IDs = map[string]uint64

// ForkReply lists the new branches.
type ForkReply struct {
	Branches []Fork `json:"branches"`
	Doors    Doors  `json:"doors"`
}

// OpenRequest asks for an existing branch's credentials, limited to the Scope.
type OpenRequest struct {
	Branch string `json:"branch"`
	Scope
}

// OpenReply is everything needed to connect to one branch.
type OpenReply struct {
	Fork
	Doors Doors `json:"doors"`
}

// RenewRequest gives branches a new time to live, counted from now. Zero means for ever.
type RenewRequest struct {
	RequestID  string   `json:"request_id,omitempty"`
	Branches   []string `json:"branches"`
	TTLSeconds float64  `json:"ttl_seconds"`
	// FitTTL shortens a time to live to what the token allows, where the call would be refused. It is off so that nobody counts on time
	// that they have not got. Turn it on to keep a branch alive while it is in use. See journal/bugs/a-fork-in-use-expired-under-a-tokens-max-ttl.md.
	FitTTL bool `json:"fit_ttl,omitempty"`
	IDs    IDs  `json:"ids,omitempty"`
}

// DiscardRequest discards branches. Names that do not exist are ignored.
type DiscardRequest struct {
	RequestID string   `json:"request_id,omitempty"`
	Branches  []string `json:"branches"`
	// Descendants also discards all that was forked from them, at any remove, in the same step.
	Descendants bool `json:"descendants,omitempty"`
	IDs         IDs  `json:"ids,omitempty"`
}

// ListRequest asks for live branches that carry all of Labels, oldest first.
type ListRequest struct {
	Labels map[string]string `json:"labels,omitempty"`
	After  uint64            `json:"after,omitempty"` // the previous page's Next
	Limit  int               `json:"limit,omitempty"` // default and most 10,000
}

// ListReply is one page of branches. Next is zero on the last.
type ListReply struct {
	Branches []Branch `json:"branches"`
	Next     uint64   `json:"next,omitempty"`
}

// DiffRequest asks what a branch has changed since it left an ancestor, or how it differs from any other branch or snapshot.
type DiffRequest struct {
	Branch  string `json:"branch"`
	Against string `json:"against,omitempty"` // default: the nearest live ancestor
	Limit   int    `json:"limit,omitempty"`   // changes listed for each store; default 1,000
	Patch   bool   `json:"patch,omitempty"`   // give each listed file and object its unified diff
	// Paths, if any, are the only files to cover. They are read as an Exclusion's are.
	Paths   []string    `json:"paths,omitempty"`
	Exclude []Exclusion `json:"exclude,omitempty"`
	IDs     IDs         `json:"ids,omitempty"`
}

// DiffReply lists changes up to the limit, and counts them all.
type DiffReply struct {
	Against string        `json:"against"`
	Changes []Change      `json:"changes"`
	Counts  map[Store]int `json:"counts"`
	// Unlisted counts the changes that are in Counts and not in Changes. It is empty unless the limit has cut the list.
	Unlisted map[Store]int `json:"unlisted,omitempty"`
	// LeftOut counts the files and objects that Paths and Exclude have kept out of both.
	LeftOut map[Store]int `json:"left_out,omitempty"`
	// OtherDatabases names those that the branch has created. A diff covers only the first.
	OtherDatabases []string `json:"other_databases,omitempty"`
}

// GitIgnored is the Exclusion of the files that git ignores in the source.
var GitIgnored = branch.GitIgnored

// MergeRequest merges a branch into any other, from their common base.
type MergeRequest struct {
	RequestID string      `json:"request_id,omitempty"`
	Branch    string      `json:"branch"`
	Into      string      `json:"into,omitempty"` // default: the nearest live ancestor
	DryRun    bool        `json:"dry_run,omitempty"`
	Combine   bool        `json:"combine,omitempty"`  // join edits to different lines and columns, and both sides' git commits
	Greatest  []string    `json:"greatest,omitempty"` // with Combine: columns, such as updated_at, that keep the greater of two changes
	Exclude   []Exclusion `json:"exclude,omitempty"`
	Choices   []Choice    `json:"choices,omitempty"`

	Since string `json:"since,omitempty"` // an ancestor or snapshot; only what changed after it lands
	// WinnerOf lands a rollout of this prepared branch in the usual way: Since it, by default Into main, with Combine,
	// without what git ignores, and with the later of two changes to a column such as updated_at.
	WinnerOf string            `json:"winner_of,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	// AfterMerge fails the merge as "overtaken" unless it is the id of the target's latest, or zero if that has taken none.
	AfterMerge *uint64 `json:"after_merge,omitempty"`
	// KeepSeconds is how long the merge can be reverted, in place of the node's setting. Zero keeps nothing.
	KeepSeconds *float64 `json:"keep_seconds,omitempty"`
	// LockLimitMiB is how much of main's tables a change of schema may read or write while it has them locked. Zero means 256.
	LockLimitMiB int64 `json:"lock_limit_mib,omitempty"`
	IDs          IDs   `json:"ids,omitempty"`
}

// MergeReply is the outcome of a merge. A dry run never lands; it would have if Conflicts is empty.
type MergeReply struct {
	ID        uint64        `json:"id,omitempty"` // in the target's log, if it landed
	Reverts   uint64        `json:"reverts,omitempty"`
	Carries   []string      `json:"carries,omitempty"` // the ancestors of Branch whose changes it brings too
	Branch    string        `json:"branch"`
	Into      string        `json:"into"`
	Landed    bool          `json:"landed"`
	Counts    map[Store]int `json:"counts"`
	Conflicts []Conflict    `json:"conflicts"`
	Joined    []Joined      `json:"joined,omitempty"` // up to 1,000 for each store
	Note      string        `json:"note,omitempty"`   // why nothing landed, if that was not for conflicts
	// OtherDatabases names those that Branch has created. A merge brings only the first.
	OtherDatabases []string `json:"other_databases,omitempty"`
}
