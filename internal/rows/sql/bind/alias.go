package bind

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// An Alias is a type such as regclass, whose values are the OIDs of objects that a branch may have of its own.
type Alias struct {
	Type          string
	OID, ArrayOID uint32
	Question      string // what of its object a value is spelled as
	Noun, Code    string // of the error for a name that means nothing
}

// Aliases lists them all.
var Aliases = []Alias{
	{"regclass", 2205, 2210, "name", "relation", "42P01"},
	{"regtype", 2206, 2211, "type name", "type", "42704"},
	{"regproc", 24, 1008, "function name", "function", "42883"},
	{"regprocedure", 2202, 2207, "signature", "function", "42883"},
	{"regnamespace", 4089, 4090, "schema name", "schema", "3F000"},
}

// Stores says whether a table's column holds OIDs in such a type.
type Stores int

// What a column may store.
const (
	NoAliases Stores = iota
	Relations        // it is a regclass, or an array of them
	Unkept           // it is of a kind whose OIDs a branch's catalogs do not keep, or has an alias deeper inside
)

// storedAliases has what a column of each type stores. tine.aliases_in lists the same types.
// Text search objects are main's own, and so mean the same in every branch.
var storedAliases = map[string]Stores{
	"regclass": Relations, "regconfig": NoAliases, "regdictionary": NoAliases,
	"regtype": Unkept, "regproc": Unkept, "regprocedure": Unkept, "regnamespace": Unkept, "regoper": Unkept, "regoperator": Unkept, "regcollation": Unkept,
}

func (n *Names) stores(c *schema.Column) Stores {
	if stores, plain := storedAliases[strings.TrimSuffix(c.Stored, "[]")]; plain {
		return stores
	} else if holdsAlias(n.TypeOf(c.Stored).Type) {
		return Unkept
	}
	return NoAliases
}

func holdsAlias(t *Type) bool {
	t = cmp.Or(t.Elements(), t)
	if t == nil {
		return false
	}
	_, alias := storedAliases[t.Name.Name]
	return alias && t.Schema == "pg_catalog" || slices.ContainsFunc(t.Fields, func(c Column) bool { return holdsAlias(c.Type) })
}

// Unkept reports whether some table has such a column of this name.
func (n *Names) Unkept(column string) bool { return n.unkept()[column] }

// AnyUnkept reports whether some table has such a column.
func (n *Names) AnyUnkept() bool { return len(n.unkept()) > 0 }

func (n *Names) findUnkept() map[string]bool {
	names := map[string]bool{}
	for _, relation := range n.Relations {
		if relation.Table == nil || relation.Partition != nil {
			continue
		}
		for i, c := range relation.Table.Columns {
			if n.stores(&relation.Table.Columns[i]) == Unkept {
				names[c.Name] = true
			}
		}
	}
	return names
}
