package bind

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
