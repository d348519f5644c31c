package views

import (
	"crypto/sha256"
	"fmt"
)

// Inline queries take the lineage as parameters, so the views that they read cannot filter by branch. They check the
// statement instead: they can be planned only for the client-level statement of a connection, and only if a node has
// sealed its text. Text that a function runs is neither, whoever let that function through.
//
// The check is an IMMUTABLE function, which PostgreSQL evaluates once, as it plans. It costs a prepared statement nothing.

// Mark returns the start of the sealed statement that stands for a client's.
func Mark(original string) string {
	sum := sha256.Sum256([]byte(original))
	return fmt.Sprintf("/*sealed %x ", sum[:8])
}

// Seal lets a statement read the views of inline.sql. tine_run.sealed knows the lengths of its parts.
func (r *Runtime) Seal(mark, sql string) string {
	signature := sha256.Sum256(append([]byte(mark+sql), r.key...))
	return fmt.Sprintf("%s%x*/ %s", mark, signature, sql)
}

// Prefix puts a comment before a statement, inside its seal if it has one. A client's text that only looks sealed gains no seal.
func (r *Runtime) Prefix(comment, sql string) string {
	const markEnds, sealEnds = 26, 93
	if len(sql) > sealEnds && r.Seal(sql[:markEnds], sql[sealEnds:]) == sql {
		return r.Seal(sql[:markEnds], comment+sql[sealEnds:])
	}
	return comment + sql
}

// Window names the layers, the history or the versions, for a query that has the rights of the role or of a view.
func (t table) Window(s source, kind string) string {
	switch {
	case s.Sealed:
		return t.Need("sealed " + kind)
	case kind == "history":
		return t.History()
	case kind == "versions":
		return t.Versions()
	}
	return t.Need(kind)
}
