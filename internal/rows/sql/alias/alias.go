// Package alias keeps a regclass, and the other aliases of oid, from showing any name but the branch's own.
//
// PostgreSQL prints such a value from the real catalogs, in results and in errors, so any OID that got into one would
// show the name of another branch's object. An explicit cast looks in the branch's own catalog instead. So each implicit
// one is made explicit, and where a value would come in with no cast, the statement is refused. Where one becomes text, it is spelled.
package alias

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
)

// A Pass serves one statement.
type Pass struct {
	*analysis.Statement
	Columns   Columns
	Variables *Variables // of its routine, or nil
	OnHost    bool       // it runs on a row host

	// Stores is set by Cast if the statement reads or writes a stored regclass. Any that it casts or spells must then name a table, view or sequence.
	Stores bool

	mixed map[any]bool // see unmixed.go
	rows  map[any]bool // those that may be records with no named type
}

// Columns has the type of each column of a catalog that is an alias, by its name alone.
type Columns map[string]string

// ColumnsOf reads a catalog.
func ColumnsOf(catalog *schema.Catalog) Columns {
	columns := Columns{}
	for _, table := range catalog.Tables {
		for _, c := range table.Columns {
			if spelledTypes[c.Stored] != 0 {
				columns[c.Name] = c.Stored
			}
		}
	}
	return columns
}

// Cast adds the casts and the spelling to a tree that has been bound. That must then be bound again, for FindMixed.
func (p *Pass) Cast(statement *pg.Node) {
	p.checkStored(statement)
	if vetted := p.vetCompared(statement); p.castVariables(statement) || vetted {
		p.Bind(statement)
	}
	p.castToNames(statement)
	p.spellNames(statement)
}
