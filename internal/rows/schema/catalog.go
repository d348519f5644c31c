// Package schema describes the user's schema as one branch sees it, and names
// the side tables that hold each table's versions. It does no I/O.
//
// SQL text in a description is deparsed with an empty search_path, so every
// name outside pg_catalog is qualified.
package schema

import (
	"strings"
)

// Name is a schema-qualified name, unquoted.
type Name struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
}

// SQL returns the name quoted for use in a statement.
func (n Name) SQL() string { return Quote(n.Schema) + "." + Quote(n.Name) }

// Display returns the name for a report: without its schema if that is public.
func (n Name) Display() string {
	if n.Schema == "public" {
		return n.Name
	}
	return n.Schema + "." + n.Name
}

// Is reports whether text is one of the ways in which users write the name.
func (n Name) Is(text string) bool {
	for _, name := range []string{n.Name, Quote(n.Name)} {
		if text == n.Schema+"."+name || text == Quote(n.Schema)+"."+name || n.Schema == "public" && text == name {
			return true
		}
	}
	return false
}

// Quote quotes an identifier.
func Quote(identifier string) string {
	return `"` + strings.ReplaceAll(identifier, `"`, `""`) + `"`
}

// Literal quotes a string, whatever standard_conforming_strings says.
func Literal(text string) string {
	return "E'" + strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(text) + "'"
}

// Catalog is one generation of the user's schema. It never changes.
type Catalog struct {
	// Generation is a hash of the contents, in 16 hex digits.
	Generation string
	Schemas    []*Namespace
	Tables     []*Table
	Views      []*View
	Functions  []*Function
	Sequences  []*Sequence
	Types      []*Type
}

// Table finds a table by name, or the root of the partition with that name.
func (c *Catalog) Table(name Name) *Table {
	for _, table := range c.Tables {
		if table.Name == name || table.Partition(name) != nil {
			return table
		}
	}
	return nil
}

// TableByOID finds a table by the identity that it keeps through renames.
func (c *Catalog) TableByOID(oid uint32) *Table {
	for _, table := range c.Tables {
		if table.OID == oid {
			return table
		}
	}
	return nil
}

// Namespace is a schema, in PostgreSQL's sense.
type Namespace struct {
	OID  uint32 `json:"oid"`
	Name string `json:"name"`
}

// View is a view, or a relation whose rows Tine does not version.
type View struct {
	Name
	OID        uint32    `json:"oid"`
	Kind       string    `json:"kind"` // pg_class.relkind: v, m (materialized), f (foreign) or r (an extension's table)
	Columns    []string  `json:"columns"`
	Definition string    `json:"definition"` // the SELECT
	Options    []string  `json:"options"`    // such as check_option=local
	Triggers   []Trigger `json:"triggers"`
}

// Function is a function, procedure or aggregate that belongs to no extension.
type Function struct {
	Name
	OID             uint32 `json:"oid"`
	Kind            string `json:"kind"`      // pg_proc.prokind: f, p, a or w
	Arguments       string `json:"arguments"` // as DROP FUNCTION takes them
	Result          string `json:"result"`
	Language        string `json:"language"`
	Volatility      string `json:"volatility"` // i, s or v
	SecurityDefiner bool   `json:"security_definer"`
	Definition      string `json:"definition"` // CREATE OR REPLACE ...; empty for an aggregate
}

// Sequence is a sequence. Its value is not versioned.
type Sequence struct {
	Name
	OID     uint32 `json:"oid"`
	Type    string `json:"type"`
	Options string `json:"options"` // as CREATE SEQUENCE takes them
	// OwnerTable and OwnerColumn name the serial or identity column that it feeds, if any.
	OwnerTable  *Name  `json:"owner_table"`
	OwnerColumn string `json:"owner_column"`
	Identity    bool   `json:"identity"`
}

// Type is an enum, domain or composite type that belongs to no extension.
type Type struct {
	Name
	OID        uint32   `json:"oid"`
	Kind       string   `json:"kind"`   // pg_type.typtype: e, d or c
	Labels     []string `json:"labels"` // of an enum, in order
	Definition string   `json:"definition"`
}
