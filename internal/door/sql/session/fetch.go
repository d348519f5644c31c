package session

// PostgreSQL up to 15.19 and 18.6 crashes if it is asked to describe a FETCH whose cursor has closed. So it has always just looked that cursor up.

import (
	"strings"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// ErrChain refuses what the server would describe by following names that nobody has checked.
var ErrChain = syntax.Unsupported("a FETCH or EXECUTE of a portal or statement that may itself be one")

// CursorOf returns the cursor that a FETCH names, or "" if the server will report a bad text.
func CursorOf(fetch string) (name string) {
	_ = syntax.Attempt(func() { name = syntax.Parse(strings.ToValidUTF8(fetch, "\uFFFD")).GetFetchStmt().GetPortalname() })
	return name
}

// Significant returns the part of a statement's or a portal's name by which the server knows it.
func Significant(name string) string { return name[:min(len(name), 63)] }

// noteFetch precedes a message that gives a portal a FETCH, or with "" takes that away. It returns the undo for its reply.
func (t *transaction) noteFetch(portal, fetch string) (undo func()) {
	portal = Significant(portal)
	before := t.fetches[portal]
	if before == fetch {
		return nil
	}
	if fetch == "" {
		delete(t.fetches, portal)
	} else if t.fetches == nil {
		t.fetches = map[string]string{portal: fetch}
	} else {
		t.fetches[portal] = fetch
	}
	return func() { t.noteFetch(portal, before) }
}

// refuseChain takes a FETCH that is to be described.
func (t *transaction) refuseChain(fetch string) {
	named := len(t.fetches) > 1 || len(t.fetches) == 1 && t.fetches[""] == ""
	if named && t.fetches[CursorOf(fetch)] != "" {
		t.pipe.fail(ErrChain)
	}
}

// askForCursor precedes the Describe of a portal, and fails if that is a FETCH whose cursor has closed.
func (t *transaction) askForCursor(portal string) {
	fetch := t.fetches[Significant(portal)]
	if fetch == "" {
		return
	}
	t.refuseChain(fetch)
	if !t.pipe.failed() {
		t.pipe.backend.Begin('D').Byte('P').String(CursorOf(fetch)).End()
		t.pipe.expect(reply{to: 'D', hidden: true})
	}
}

// prepareAfresh returns a statement for a FETCH that has just been parsed.
func (pl *planner) prepareAfresh(c *call) *pool.Prepared {
	pl.pipe.backend.Unnamed = pool.Key{}
	return pl.prepareUnnamed(c, pl.keyOf(c))
}
