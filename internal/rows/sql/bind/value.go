package bind

import (
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A Type is one of the server's or of a branch's catalog. Two are the same only if their pointers are.
// A domain has none: its values have the base type, and are marked as Own.
type Type struct {
	schema.Name
	Kind      string // pg_type.typtype
	Category  string // pg_type.typcategory
	Preferred bool
	Ordered   bool     // it has a default b-tree class
	Element   *Type    // of an array
	Fields    []Column // of a composite type, if they are known
	Own       bool     // it is the user's, so the server's operators and casts do not name it

	array     *Type
	arrayOnce sync.Once
}

// Array returns the type of t's arrays. Like every method of Type, it takes nil for a type that is not known.
func (t *Type) Array() *Type {
	if t == nil || t.Element != nil {
		return t
	}
	t.arrayOnce.Do(func() {
		t.array = &Type{Name: schema.Name{Schema: t.Schema, Name: "_" + t.Name.Name}, Kind: "b", Category: "A", Element: t, Own: t.Own}
	})
	return t.array
}

// IsText reports whether any value can be assigned to t, by being printed.
func (t *Type) IsText() bool { return t != nil && t.Category == "S" }

// Is reports whether t is PostgreSQL's own type of one of these names.
func (t *Type) Is(names ...string) bool {
	return t != nil && t.Schema == "pg_catalog" && slices.Contains(names, t.Name.Name)
}

// Elements returns the type of an array's elements, or nil.
func (t *Type) Elements() *Type {
	if t == nil {
		return nil
	}
	return t.Element
}

// A Value is what is known of an expression's values. The zero Value is one of which nothing is.
type Value struct {
	Type *Type
	// Untyped marks a literal or parameter that takes the type which its context wants.
	Untyped bool
	Null    bool // it is the literal NULL
	// Fickle marks a parameter whose uses want different types, of which PostgreSQL will pick one.
	Fickle bool
	// Own marks a value of a domain.
	Own bool
	// Lost is the column whose domain the value, or its elements, would have on main. The server sees only the base type.
	Lost *schema.Column
	// Bounded marks a numeric whose modifier lets it fit any float.
	Bounded bool
	// Fields are those of a row, if they are known.
	Fields []Column
	// Origin is the stored column that a result simply is, if any.
	Origin Origin
	// Stores is set on a table's column.
	Stores Stores
	// Partition is set on the row of one, whose Type is its table's.
	Partition *schema.Name
}

// A Column is a column of a relation or of a result, or a field of a row.
type Column struct {
	Name string
	Value
}

func valueOf(t *Type) Value {
	if t == nil {
		return Value{}
	}
	return Value{Type: t, Fields: t.Fields}
}

// Opaque reports whether the value has some type, and it is not known which.
func (v Value) Opaque() bool { return v.Type == nil && !v.Untyped }

func find(columns []Column, name string) (Value, bool) {
	for _, c := range columns {
		if c.Name == name {
			return c.Value, true
		}
	}
	return Value{}, false
}

// A Function is one that the server would run as it is.
type Function struct {
	schema.Name
	Kind       string // pg_proc.prokind
	Volatility string // i, s or v
	Set        bool
	Definer    bool
	Leakproof  bool
	Language   string
	Library    string      // of a function in C, with no directory
	Symbol     string      // of a function in C, or an internal one
	Extension  string      // that it belongs to
	Lent       schema.Name // of its copy, if that extension is the branch's own
	Users      bool        // it is neither PostgreSQL's nor an extension's
	Source     string      // of a user's function in SQL or PL/pgSQL
	Orders     bool        // it is a comparison of a b-tree class, or the negation of one

	Support []*Function // what an aggregate calls, unless it is PostgreSQL's own

	args     []*Type  // nil for one of the user's types
	domains  []domain // nil, or one for each of args
	defaults int
	variadic *Type
	result   Value
	out      []Column
}

// MayTakeRow reports whether a row of any type could be the function's only argument.
func (f *Function) MayTakeRow() bool {
	return len(f.args) > 0 && len(f.args)-f.defaults <= 1 && (f.args[0] == nil || f.args[0].Kind == "p" || f.args[0].Kind == "c")
}

// Steps that are no function of the catalog's.
var (
	// Unknown stands for whatever the binder could not work out.
	Unknown = &Function{Name: schema.Name{Name: "unknown"}}
	// Print is the output function of one of PostgreSQL's own types, or of an enum.
	Print = &Function{Name: schema.Name{Name: "print"}}
)
