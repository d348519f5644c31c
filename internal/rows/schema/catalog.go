// Package schema describes the user's schema as one branch sees it, and names
// the side tables that hold each table's versions. It does no I/O.
//
// SQL text in a description is deparsed with an empty search_path, so every
// name outside pg_catalog is qualified.
package schema

import (
	"fmt"
	"slices"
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
	return "E'" + literalEscapes.Replace(text) + "'"
}

var literalEscapes = strings.NewReplacer(`'`, `''`, `\`, `\\`)

// Catalog is one generation of the user's schema, as it is spelled in one Era. It never changes.
type Catalog struct {
	// Generation names the contents, in 16 hex digits.
	Generation string
	Schemas    []*Namespace
	Tables     []*Table
	Views      []*View
	Functions  []*Function
	Sequences  []*Sequence
	Types      []*Type
	Grants     []Grant     // that branches have made, oldest first
	Extensions []Extension `json:",omitempty"`
	Lapses     []Lapse     `json:",omitempty"`
	Echoes     []Echo      `json:",omitempty"`
	// Defaults holds the settings of main's sessions, at most once, and only in a generation of main's.
	Defaults []map[string]string `json:",omitempty"`
	// Named lists main's collations, range types and text search objects, each by kind and bare name. It is nil if they are not known.
	Named []string `json:",omitempty"`
	// Subjects are the owners whom row security binds.
	Subjects []Subject `json:",omitempty"`

	// Seen is the snapshot of main that a merge last brought the branch with a schema, if any has. See Grant.Seen.
	Seen string `json:",omitempty"`

	// Series is set in a generation that a branch has made, unless it is older than format 4.
	Series Series `json:",omitzero"`

	Era   int64  `json:",omitempty"`
	Moved []Move `json:"-"` // see Whereabouts
}

// A Series is the generations that one branch has derived from one that it was given. They are dropped together, so they can share what is generated for them.
type Series struct {
	Owner       uint64
	From, First string
}

// An Echo says that a merge has met one change twice, made by each side by itself. The schema shows it once, so one
// that has only the first would pass for having both. See merge_echoes.go in package ddl.
type Echo struct {
	Key   string // of the piece
	Merge uint64
}

// A Lapse says that a merge has brought a branch a trigger, which has not seen rows that the branch had by then.
type Lapse struct {
	Table    uint32 // its serial
	Trigger  string
	Function Name
	Routine  uint32 // that function's serial, unless it is an extension's
	// Writer is a branch that first wrote some of those rows, and Xid the last transaction in which it did.
	Writer, Xid uint64
}

// Grant is a change of rights or of owner. A branch has a single role, so it takes effect only on main.
// It names its object and columns as the Catalog that holds it does: see ddl.FollowGrants.
type Grant struct {
	ID     uint32 `json:"id"`
	Serial uint32 `json:"serial"`         // of the object; zero for a schema
	Part   *Name  `json:"part,omitempty"` // the partition or schema, if it is on one
	// The statement is Before, the object, and After.
	Before string `json:"before"`
	After  string `json:"after"`
	// Defaults makes it one of default privileges, for this kind of object in the schema of Part, or in any.
	Defaults string `json:"defaults,omitempty"`
	// Maker is the role whose new objects those are for, unless that is the branch's. Before format 9, a grant that followed from them had it too.
	Maker string `json:"maker,omitempty"`
	// Members makes it one on all objects of this kind that Extensions have in the schema of Part.
	Members    string   `json:"members,omitempty"`
	Extensions []string `json:"extensions,omitempty"`
	// Birth makes it a note that the object was made. It then has no statement.
	Birth *Birth `json:"birth,omitempty"`
	// With is the id of the change of owner that it repeats for a sequence. If that has landed, so has this.
	With uint32 `json:"with,omitempty"`
	// Seen is the last snapshot of main that its author had. It is empty if that is the one from which the holder of the Catalog was forked.
	Seen string `json:"seen,omitempty"`
	// Follows is false if it is older than format 9. Its names may then have gone to other things.
	Follows bool `json:"follows,omitempty"`
}

// Remakes reports whether it is the birth of a schema or partition for which a merge keeps the target's. One that has been detached since is new.
func (g Grant) Remakes() bool { return g.Birth != nil && g.Birth.Replaces && g.Part != nil }

// A Birth says where an object was made, and so which default privileges it got.
type Birth struct {
	In      string `json:"in,omitempty"`      // the schema, unless that is gone
	Earlier bool   `json:"earlier,omitempty"` // at this point it has only left that schema, or been attached
	// Lost is the OID of that schema once it is gone, and Altered says that a branch had changed its default privileges.
	Lost    uint32 `json:"lost,omitempty"`
	Altered bool   `json:"altered,omitempty"`
	// Replaces is set by a merge that has taken it for a schema or partition of the same name, which its source had dropped.
	Replaces bool `json:"replaces,omitempty"`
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

// Object is what every described object has.
type Object struct {
	Name
	OID     uint32  `json:"oid"` // unique, also for an object made in a branch
	Comment string  `json:"comment"`
	Origin  *Origin `json:"origin"`
}

// Origin ties an object that a merge made or changed on main to the branch's, so that the branch can merge again.
type Origin struct {
	OID     uint32            `json:"oid"`
	Columns map[string]string `json:"columns"` // each ColumnID, by Field
	// The branch's rows of family Family are those of main's family As.
	Family int64 `json:"family"`
	As     int64 `json:"as"`
	// Partitions has main's OID for each that a merge has given the table, by the branch's. It outlasts their detaching and dropping.
	Partitions map[uint32]uint32 `json:"partitions,omitempty"`
}

// Head returns the object itself, for code that handles every kind.
func (o *Object) Head() *Object { return o }

// Serial returns the number that the object keeps through renames and merges.
func (o *Object) Serial() uint32 {
	if o.Origin != nil {
		return o.Origin.OID
	}
	return o.OID
}

// Described is a pointer to any kind of Object.
type Described interface {
	comparable
	Head() *Object
}

// Counterpart finds an object in another generation's list, or returns nil.
func Counterpart[T Described](objects []T, of T) (none T) {
	for _, object := range objects {
		if object.Head().Serial() == of.Head().Serial() {
			return object
		}
	}
	return none
}

// Counterparts returns Counterpart for one list, in which many objects are to be found.
func Counterparts[T Described](objects []T) func(of T) T {
	bySerial := make(map[uint32]T, len(objects))
	for _, object := range slices.Backward(objects) {
		bySerial[object.Head().Serial()] = object
	}
	return func(of T) T { return bySerial[of.Head().Serial()] }
}

// Namespace is a schema, in PostgreSQL's sense.
type Namespace struct {
	OID     uint32 `json:"oid"`
	Name    string `json:"name"`
	Comment string `json:"comment,omitempty"`
}

// View is a view, or a relation whose rows Tine does not version.
type View struct {
	Object
	Kind       string            `json:"kind"` // pg_class.relkind: v, m (materialized), f (foreign) or r (an extension's table)
	Columns    []string          `json:"columns"`
	Definition string            `json:"definition"` // the SELECT
	Options    []string          `json:"options"`    // such as check_option=local
	Triggers   []Trigger         `json:"triggers"`
	Comments   map[string]string `json:"comments,omitempty"`  // on its columns, by name
	HasRules   bool              `json:"has_rules"`           // besides its definition
	Defaults   []Column          `json:"defaults,omitempty"`  // the columns that have one, with no other fields
	Trimmings  []string          `json:"trimmings,omitempty"` // as in Table

	// References are the foreign keys of an extension's table.
	References []Reference `json:"references,omitempty"`

	// A materialized view has a Layout, with its columns and indexes. Rows holds what main or a branch last filled it with.
	Layout   *Table `json:"layout,omitempty"`
	Rows     *Table `json:"rows,omitempty"`
	Unfilled bool   `json:"unfilled,omitempty"` // by WITH NO DATA
}

// Reference is the parent's end of a foreign key, as main numbers it.
type Reference struct {
	Table  uint32   `json:"table"`
	Fields []string `json:"fields"`
}

// Function is a function, procedure or aggregate that belongs to no extension.
type Function struct {
	Object
	Kind            string `json:"kind"`      // pg_proc.prokind: f, p, a or w
	Arguments       string `json:"arguments"` // as DROP FUNCTION takes them
	Result          string `json:"result"`
	Language        string `json:"language"`
	Volatility      string `json:"volatility"` // i, s or v
	SecurityDefiner bool   `json:"security_definer"`
	Definition      string `json:"definition"` // CREATE OR REPLACE ...; empty for an aggregate
}

// Interpreted reports whether the function is in a language that Tine reads.
func (f *Function) Interpreted() bool { return f.Language == "sql" || f.Language == "plpgsql" }

// Sequence is a sequence. Its value is not versioned.
type Sequence struct {
	Object
	Type    string `json:"type"`
	Options string `json:"options"` // as CREATE SEQUENCE takes them
	// OwnerTable and OwnerColumn name the serial or identity column that it feeds, if any.
	OwnerTable  *Name  `json:"owner_table"`
	OwnerColumn string `json:"owner_column"`
	Identity    bool   `json:"identity"`
	Unlogged    bool   `json:"unlogged,omitempty"`

	Real *Name `json:"real"` // where it was made, if in a branch
}

// DrawingFrom returns a sequence with the definition of s, and the values of another copy of it.
func (s *Sequence) DrawingFrom(other *Sequence) *Sequence {
	moved := *s
	moved.OID, moved.Origin, moved.Real = other.OID, other.Origin, other.Real
	return &moved
}

// Shape is what decides a sequence's values.
type Shape struct {
	Increment, Min, Max, Start int64
	Cycle                      bool
}

// Shape reads Options.
func (s *Sequence) Shape() (shape Shape) {
	_, _ = fmt.Sscanf(s.Options, "INCREMENT %d MINVALUE %d MAXVALUE %d START %d", &shape.Increment, &shape.Min, &shape.Max, &shape.Start)
	shape.Cycle = !strings.HasSuffix(s.Options, "NO CYCLE")
	return shape
}

// SQL spells the shape as tine.sequence_clauses takes it.
func (s Shape) SQL() string {
	return fmt.Sprintf("'{%d, %d, %d, %d}'", s.Increment, s.Min, s.Max, map[bool]int{true: 1}[s.Cycle])
}

// Arguments spells what tine_run.setval and tine_run.restart take first.
func (s *Sequence) Arguments() string {
	return fmt.Sprintf("%d::oid, %s, %s", s.OID, Literal(s.Name.Name), s.Shape().SQL())
}

// Type is an enum, domain or composite type that belongs to no extension.
type Type struct {
	Object
	Kind       string   `json:"kind"`   // pg_type.typtype: e, d or c
	Labels     []string `json:"labels"` // of an enum, in order
	Definition string   `json:"definition"`
	Real       *Name    `json:"real"`             // where it lives, if a branch made or changed it, or main has since
	Domain     *Domain  `json:"domain,omitempty"` // missing from descriptions of format 1
}

// LabelArray spells an enum's labels as an array of text.
func (t *Type) LabelArray() string {
	labels := make([]string, len(t.Labels))
	for i, label := range t.Labels {
		labels[i] = Literal(label)
	}
	return "ARRAY[" + strings.Join(labels, ", ") + "]::pg_catalog.text[]"
}

// Domain is what a domain adds to its base type.
type Domain struct {
	NotNull bool    `json:"not_null"`
	Default string  `json:"default"`
	Checks  []Check `json:"checks"`
	// NotNullName is set if that constraint has another name than PostgreSQL would give it.
	NotNullName string `json:"not_null_name,omitempty"`
}
