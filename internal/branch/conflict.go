package branch

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
)

// ConflictKind says why a merge was refused.
type ConflictKind string

// The kinds of conflict.
const (
	BothChanged ConflictKind = "both_changed"
	Unique      ConflictKind = "unique"
	ForeignKey  ConflictKind = "foreign_key"
	Constraint  ConflictKind = "constraint"
	TreeShape   ConflictKind = "tree_shape"
)

// BuiltOnOmitted is the detail of a conflict that Merge.Since causes.
const BuiltOnOmitted = "the source changed this on top of a change that the merge leaves out"

// NoSharedBase is the detail of one that cannot be joined, since no version that is kept has just what both sides share.
const NoSharedBase = "the two sides have no base in common for this"

// BaseInDoubt is the detail of one that has two bases, which give different results.
const BaseInDoubt = "each side has taken a merge that the other lacks, which leaves the base in doubt"

// MaxConflicts bounds the conflicts that one store lists in a report.
const MaxConflicts = 1000

// Conflict is one reason for refusing a merge. Base, Ours and Theirs are JSON
// objects (a row's columns; a file's or object's metadata), or null if absent.
type Conflict struct {
	ID     string          `json:"id"`
	Store  Store           `json:"store"`
	Kind   ConflictKind    `json:"kind"`
	Table  string          `json:"table,omitempty"`
	Key    string          `json:"key"` // a path, an object key, or a row's key as a JSON object
	Detail string          `json:"detail,omitempty"`
	Base   json.RawMessage `json:"base"`
	Ours   json.RawMessage `json:"ours"`
	Theirs json.RawMessage `json:"theirs"`
	// Shortened means that long texts are cut off, to keep the report within ReportBytes.
	Shortened bool `json:"shortened,omitempty"`
}

// ConflictID derives a Conflict's ID from its key and the identity of the
// target's version of that key.
func ConflictID(store Store, table, key, theirs string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", store, table, key, theirs))
	return hex.EncodeToString(sum[:12])
}

// Joining says what a merge joined.
type Joining string

// The things that MergeOptions.Combine joins.
const (
	Lines   Joining = "lines"
	Columns Joining = "columns"
	Commits Joining = "commits"
)

// Kept is a file or directory of main's that git ignores, and that stays although the source has removed it. It needs no Combine.
const Kept Joining = "kept"

// Joined is a key that both sides changed, and in which a merge keeps both changes.
type Joined struct {
	Store  Store   `json:"store"`
	Kind   Joining `json:"kind"`
	Table  string  `json:"table,omitempty"`
	Key    string  `json:"key"` // as in Conflict; of commits, the path of their ref
	Detail string  `json:"detail,omitempty"`
}

// Op is what a branch did to a key.
type Op string

// The three changes.
const (
	Added    Op = "added"
	Modified Op = "modified"
	Deleted  Op = "deleted"
)

// Change is one line of a diff. Before and After are as in Conflict.
type Change struct {
	Store  Store           `json:"store"`
	Op     Op              `json:"op"`
	Table  string          `json:"table,omitempty"`
	Key    string          `json:"key"`
	Before json.RawMessage `json:"before"`
	After  json.RawMessage `json:"after"`
	Patch  string          `json:"patch,omitempty"` // of a file or object, if asked for
	// Shortened is as in Conflict.
	Shortened bool `json:"shortened,omitempty"`
}

// Staging is one store's answer to a merge: the number of keys that it will
// change, or the conflicts that refuse it.
type Staging struct {
	Changes   int
	Schema    int // changes to the database's schema, which rows carry along
	Conflicts []Conflict
	Carried   []ID // the source's ancestors whose changes it brings too
	Written   Written
	Joined    []Joined
	// Gains has what a part's past gains, where that is not what the plan Brings. In a revert it has the parts that stay as they are.
	Gains map[Part]Stretches
	// LeftOut says that something which was offered has not landed, and that no choice has rejected it.
	LeftOut bool
}
