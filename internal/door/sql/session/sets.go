package session

// A write of many rows computes them all before it checks their constraints. So a later row's own error can hide an
// earlier row's breach, and a breach has lost its line of a COPY. Such a statement runs again row by row, for its error.

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// sets is what the attempts at one call have shown of that.
type sets struct {
	gathering bool // see rewrite.CodeGathers
	gathered  bool // at any time
	drew      bool // from a sequence
	forgone   bool // the next attempts go row by row
}

// notOfARow are the classes of errors about races, waits, limits and the server, and Tine's own.
var notOfARow = []string{"08", "40", "53", "55", "57", "58", "XX", "TN"}

// wantsRowByRow reports whether the call might have failed otherwise, had it gone row by row.
func (c *call) wantsRowByRow(e *pgproto3.ErrorResponse) bool {
	if !c.sets.gathered || c.sets.forgone || slices.ContainsFunc(notOfARow, func(class string) bool { return strings.HasPrefix(e.Code, class) }) {
		return false
	}
	// A foreign key's error has no line on PostgreSQL either. And new draws could make a right error go away.
	lacksLine := c.statement.Kind == sqltext.Copy && e.Code != sqlstate.ForeignKeyViolation && !c.sets.drew
	return c.sets.gathering || lacksLine
}
