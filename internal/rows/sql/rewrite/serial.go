package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// The statements with which a REPEATABLE READ transaction is made serializable. See runtime_serial.sql.
const (
	// NoteReadsSQL takes no snapshot.
	NoteReadsSQL = "SET LOCAL tine.reads = ','"
	// NoteAllReadSQL follows a rollback to a savepoint.
	NoteAllReadSQL = "SET LOCAL tine.reads = ',0,'"
	// CertifySQL needs the context. Deferred triggers may read and write, so they go first.
	CertifySQL = "DO 'BEGIN CALL tine_run.set_constraints(NULL, false); PERFORM tine_run.certify(); END'"
)

const isolationSetting = "transaction_isolation"

// namesIsolation reports whether a BEGIN, SET or SHOW would tell a serializable transaction its real level.
func (t *Translation) namesIsolation(n *pg.Node) bool {
	set := n.GetVariableSetStmt()
	return t.serializable && (strings.EqualFold(n.GetVariableShowStmt().GetName(), isolationSetting) ||
		len(n.GetTransactionStmt().GetOptions()) > 0 || set.GetName() == "TRANSACTION" || strings.EqualFold(set.GetName(), isolationSetting))
}

// passForSerializable swaps the two levels, so that only a true change fails.
func (t *Translation) passForSerializable(n *pg.Node) {
	if n.GetVariableShowStmt() != nil {
		n.Node, t.result.Tag = parse("SELECT tine_run.isolation() AS "+isolationSetting).Node, "SHOW"
	}
	inspect(n, func(part *pg.Node) bool {
		switch level := part.GetAConst().GetSval(); strings.ToLower(level.GetSval()) {
		case "serializable":
			level.Sval = "repeatable read"
		case "repeatable read":
			level.Sval = "serializable"
		}
		return true
	})
}

// noteRead returns a condition that notes an inline read, or nil if the transaction needs no notes.
// The general views take their own.
func (t *Translation) noteRead(src *source, pinned map[string]*pg.Node) *pg.Node {
	if !t.serializable {
		return nil
	}
	var values []string
	for _, c := range src.table.KeyColumns() {
		if value := pinned[c.Name]; value != nil && constant(value) && value.GetAConst().GetFval() == nil && hashesAs(c) != "" {
			values = append(values, "("+deparseExpression(value)+")::"+hashesAs(c))
		}
	}
	key := "NULL"
	if len(values) == len(src.table.Key) {
		key = "pg_catalog.hash_record_extended(ROW(" + strings.Join(values, ", ") + "), 0)"
	}
	return expression(fmt.Sprintf("(SELECT tine_run.note_read(%d, %s))", src.table.ID, key))
}

// hashesAs returns a type in which a value has the hash that it would have in a column, or "".
func hashesAs(c *schema.Column) string {
	switch {
	case c.Extra:
	case slices.Contains(integers, c.Stored):
		return "pg_catalog.int8"
	case c.Stored == "uuid", c.Stored == "date":
		return "pg_catalog." + c.Stored
	case c.Stored == "text", strings.HasPrefix(c.Stored, "character varying") && !strings.HasSuffix(c.Stored, "]"):
		return "pg_catalog.text COLLATE " + c.Collation
	}
	return ""
}
