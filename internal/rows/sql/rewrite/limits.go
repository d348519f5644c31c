package rewrite

import (
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// maxLookups bounds the names that one statement may resolve. A translation runs inside the node, where no timeout
// of PostgreSQL's can end it, and a short text can name each of its WITH queries twice in the next.
const maxLookups = 2_000_000

// spend counts a step that may recur, and gives up if the client has.
func (t *Translation) spend() {
	t.lookups++
	if t.lookups > maxLookups {
		panic(bind.ErrTooComplex)
	}
	if t.Context.Err() != nil {
		panic(t.Context.Err())
	}
}
