// Package history is the record of what clients sent and got back.
//
// A run is many episodes. Each has an area of its own, the same few keys in all
// three stores, and a tree of branches that work on it. Every write stores a value
// that no other write does, so a read names the write that it saw. Linearizability
// is local, so each episode can be checked alone.
package history

import (
	"fmt"
	"time"
)

// Store is one of the three, or the database's schema.
type Store int

// The stores.
const (
	Rows Store = iota
	Files
	Objects
	Schema
)

// The size of an area.
const (
	Stores = 4
	Keys   = 3
	Cells  = Stores * Keys
)

// Cell is one key of one store.
type Cell int

// Cell returns the store's nth.
func (s Store) Cell(key int) Cell { return Cell(int(s)*Keys + key) }

// Store returns the store that the cell is in.
func (c Cell) Store() Store { return Store(c / Keys) }

// Key returns the cell's number within its store.
func (c Cell) Key() int { return int(c % Keys) }

func (c Cell) String() string {
	return fmt.Sprint([...]string{"row", "file", "object", "schema"}[c.Store()], c.Key())
}

// Value is the number of a write in its episode, or one of the constants.
type Value int32

// What a read can return besides a written value.
const (
	Absent  Value = 0
	Present Value = -1 // listed, with no contents
	Garbled Value = -2 // contents that nobody wrote to this cell
)

// Values holds some cells' values.
type Values map[Cell]Value

// Kind is what an operation asked for.
type Kind string

// The operations. A fork's cut and a merge's changes are not in their own
// records: the new branch is read in full before it is written, and a source
// before it is merged. Only a merge that has a Base says what it brings.
const (
	Read    Kind = "read"    // Values, all at one instant
	Write   Kind = "write"   // Values, all at one instant; Absent deletes
	Swap    Kind = "swap"    // a Write of one cell, if it holds Expect
	Fork    Kind = "fork"    // makes Other of Branch
	Merge   Kind = "merge"   // Other into Branch
	Discard Kind = "discard" // Branch
	Append  Kind = "append"  // one of Records, to the area's ledger
	Tail    Kind = "tail"    // reads all the ledger's Records
)

// Outcome is what the reply promised.
type Outcome string

// The outcomes.
const (
	Done    Outcome = "done"
	Refused Outcome = "refused" // a swap that did not match, or a merge with conflicts
	Failed  Outcome = "failed"  // it has had no effect, and never will
	Unknown Outcome = "unknown" // it may take effect at any time after Call
)

// The doors that the checker treats differently.
const (
	Main  = "main"  // the branch
	Mount = "mount" // the door
)

// Op is one request and its reply. Times are on the recorder's monotonic clock.
type Op struct {
	Kind      Kind          `json:"kind"`
	Branch    string        `json:"branch"`
	Other     string        `json:"other,omitempty"`
	Door      string        `json:"door"`
	Call      time.Duration `json:"call"`
	Return    time.Duration `json:"return"`
	Outcome   Outcome       `json:"outcome"`
	Values    Values        `json:"values,omitempty"`
	Expect    Value         `json:"expect,omitempty"`
	Base      Values        `json:"base,omitempty"` // of a merge: what both sides last had, and Values is all of the source
	Way       string        `json:"way,omitempty"`  // of such a merge, for the report
	Records   []Value       `json:"records,omitempty"`
	Hung      bool          `json:"hung,omitempty"`  // a client with no timeout had no reply within the patience
	Drawn     int64         `json:"drawn,omitempty"` // from a sequence of main's, by a write
	Conflicts []Cell        `json:"conflicts,omitempty"`
	Host      string        `json:"host,omitempty"`  // of a fork
	Gone      bool          `json:"gone,omitempty"`  // the reply was that the branch is discarded
	Wrong     bool          `json:"wrong,omitempty"` // the error in Note is one that no fault excuses
	Sent      int           `json:"sent,omitempty"`  // times that a control call was sent, under one request id
	Note      string        `json:"note,omitempty"`
}

func (o Op) String() string {
	text := fmt.Sprintf("%.6f-%.6f %s %s %s %s %v %s", o.Call.Seconds(), o.Return.Seconds(), o.Branch, o.Door, o.Kind, o.Other, o.Values, o.Outcome)
	if o.Kind == Swap {
		text += fmt.Sprint(" expecting ", o.Expect)
	}
	if o.Base != nil {
		text += fmt.Sprint(" ", o.Way, " from ", o.Base)
	}
	if o.Records != nil {
		text += fmt.Sprint(" ", o.Records)
	}
	if o.Conflicts != nil {
		text += fmt.Sprint(" ", o.Conflicts)
	}
	return text + " " + o.Note
}

// Episode is everything that was done in one area, which starts empty in main.
type Episode struct {
	Area string `json:"area"`
	Ops  []Op   `json:"ops"`
	// Schema says whether the schema's cells are in use.
	Schema bool `json:"schema,omitempty"`
	// Abandoned has the branches on which a client ran out of patience.
	Abandoned []string `json:"abandoned,omitempty"`
	// Lost has what could not be done even with the longest patience.
	Lost []string `json:"lost,omitempty"`
}

// Stores returns how many stores the episode uses.
func (e *Episode) Stores() int {
	if e.Schema {
		return Stores
	}
	return int(Schema)
}

// Span is a named stretch of time.
type Span struct {
	Name string        `json:"name"`
	On   string        `json:"on,omitempty"`
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// Holding is how much of one thing the cluster held before the run, and once it was quiet after it.
type Holding struct {
	Name   string `json:"name"`
	Before int64  `json:"before"`
	After  int64  `json:"after"`
}

// Flood is how a node bore far more clients than it could serve.
type Flood struct {
	On      string `json:"on"`
	Served  int64  `json:"served"`
	Refused int64  `json:"refused"`
	Rude    string `json:"rude,omitempty"` // an error that did not say to try again
	Peak    int64  `json:"peak"`           // bytes that any node has had resident
	Budget  int64  `json:"budget"`
}

// Shortcut says how many more times a node has taken one, by its own count.
type Shortcut struct {
	Name  string `json:"name"`
	Times int    `json:"times"`
}

// Entry is one line of a history. One field is set.
type Entry struct {
	Start     *Start    `json:"start,omitempty"`
	Episode   *Episode  `json:"episode,omitempty"`
	Fault     *Span     `json:"fault,omitempty"`
	Interrupt *Span     `json:"interrupt,omitempty"` // a fault point that was reached
	Stall     *Span     `json:"stall,omitempty"`     // a probe that had to wait
	Crash     *Span     `json:"crash,omitempty"`     // a process that ended by itself, or a cluster that did not recover
	Turnover  *Span     `json:"turnover,omitempty"`  // a row host was added and removed
	Flood     *Flood    `json:"flood,omitempty"`
	Holding   *Holding  `json:"holding,omitempty"`
	Shortcut  *Shortcut `json:"shortcut,omitempty"`
}

// Start opens a history.
type Start struct {
	Version int       `json:"version"`
	Seed    uint64    `json:"seed"`
	Time    time.Time `json:"time"`
}
