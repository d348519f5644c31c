package views

import (
	"github.com/tinedb/tine/internal/rows/schema"
)

// A plan over a branch's views shows its layers and main's indexes. So EXPLAIN plans over a likeness instead: plain tables with the
// branch's rows, columns and indexes, under their own names. The session makes and analyzes those, and rolls them back.
// Of a large table it copies every so many blocks, and tells the planner the true number of rows.
//
// What must hold: the branch role makes them from its own views, so they hold nothing that it cannot read, and nobody else ever sees them.

// A Likeness is what tine_run.likened takes, as JSON.
type Likeness struct {
	// Stem begins the names of its schemas. Each run puts a new one in its place.
	Stem    string      `json:"stem"`
	Schemas [][2]string `json:"schemas"` // each with the name of the user's that it stands for
	Path    string      `json:"path"`    // what goes before the search path
	Shown   [][2]string `json:"shown"`   // texts of the plan, in order, with what replaces each
	Bytes   int64       `json:"bytes"`   // the most to copy of a table

	Before string `json:"before"` // DDL
	Tables []Copy `json:"tables"`
	After  string `json:"after"`

	// These are EXPLAINs, as formats that take the literals of the statement's parameters.
	Planning  string `json:"planning"`
	Measuring string `json:"measuring,omitempty"`
}

// A Copy is one of its tables.
type Copy struct {
	ID      int64             `json:"id"`
	Name    string            `json:"name"`
	Rows    string            `json:"rows"`    // the result of Builder.Blocks
	Columns string            `json:"columns"` // of that
	Fields  map[string]string `json:"fields"`  // of the columns that main has too
}

// Blocks names a view like Rows, with the further column tine_ctid.
func (b *Builder) Blocks(t *schema.Table) schema.Name { return b.table(t).require("blocks", nil) }

// SessionSettingsSQL lists those that a session has been given, bar the few that another cannot take. See Runtime.Elsewhere.
const SessionSettingsSQL = `SELECT name, pg_catalog.current_setting(name) FROM pg_catalog.pg_settings
	WHERE source OPERATOR(pg_catalog.=) 'session' AND context OPERATOR(pg_catalog.=) 'user' AND name OPERATOR(pg_catalog.!~) 'transaction_|^client_encoding$'`
