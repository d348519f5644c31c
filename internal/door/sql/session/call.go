package session

import (
	"bytes"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// statement is what a client has prepared. It lives in the door, and is prepared
// on whichever backend comes to run it.
type statement struct {
	sqltext.Statement
	types    string // the parameters' type OIDs, as they are on the wire
	alias    string // the client's name for it
	whole    string // the Parse's text, of which Text is part
	recent   rewrite.Recent
	composed composed
	rehomed  bool           // since origin was made, so the branch's own types have other OIDs
	parsed   bool           // the client has been told so
	origin   *pool.Prepared // what the client was told that it takes and returns
}

// A call is a run of client messages about one statement. The door handles it
// as a unit, so that it can undo and repeat it without the client seeing.
type call struct {
	statement *statement
	plan      *rewrite.Statement
	args      []string // the plan's parameters, which follow the client's
	preamble  string   // what precedes the statement in a simple query
	simple    bool

	parse    func() // set if the client sent Parse: forgets the statement
	portal   string
	values   wire.Values // set if the client sent Bind
	describe bool        // the portal if there are values, else the statement
	execute  bool
	limit    int
	last     bool // a Sync follows

	hearing  *hearing            // set while its answer may be kept
	walked   answers.Composition // if the door has failed to compose it
	recalled bool                // the door has answered it

	heading []byte // its RowDescription or NoData, if it has a Change
	typical bool   // its transaction has asked for nothing that could let it do more than a draft may
	told    []byte // its rows and tag, if it is part of a draft

	locked map[pool.Lock]int // how often its attempt has taken each of the session's advisory locks, less how often it has released it

	copied copied

	labelled int32 // the length of the comment that its text was sent with; see label.go

	census        string // for rewrite.SessionsSQL, if the attempt needs it
	lacksSessions bool   // an attempt has failed without

	sets    sets
	lasting lasting

	unrepeatable error // see seededRefusal

	starved   bool   // see maxRaces
	guarded   bool   // its attempt can be undone
	done      bool   // the door has run it already; see relevel
	hopeless  bool   // see maxStale
	opens     bool   // nothing precedes it in its transaction
	asWritten bool   // it is planned afresh with its own values, so that it fails as on PostgreSQL
	indirect  bool   // its direct form has failed
	spare     string // the use of a sequence that its direct form has made
	committed bool   // it is a procedure that has, and so cannot be repeated
	start     int64  // where its output starts in the client's stream
}

// resumes reports whether the call only goes on with a portal that an earlier one bound.
func (c *call) resumes() bool { return c.execute && c.values == nil }

// looks reports whether the statement depends on the branch's schema.
func (c *call) looks() bool { return c.plan.NeedsContext || len(c.args) > 0 }

func (c *call) isInert() bool { return c.statement.Kind == sqltext.Query && c.plan.Inert() }

// needsEntry is rewrite.Statement.NeedsEntry, given the call's values.
func (c *call) needsEntry() bool {
	n := c.plan.LimitParam
	if c.values == nil || c.plan.NeedsEntry() || n == 0 {
		return c.values != nil && c.plan.NeedsEntry()
	}
	limit, inBinary := c.Param(n)
	if inBinary {
		return len(bytes.Trim(limit, "\x00")) == 0
	}
	return len(limit) == 0 || limit[0] < '1' || limit[0] > '9'
}
