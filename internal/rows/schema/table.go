package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
)

// Open is the tine_to of a version that is still current. No snapshot sees it.
const Open = "9223372036854775807"

// Table is a table, or a whole tree of partitions.
//
// Its side tables name columns by Field, so renames leave them alone. A change
// that they cannot follow (of the key, or a column dropped or retyped on main)
// gives the table a new ID, and earlier cuts keep the old side tables.
type Table struct {
	Object
	ID      int64 `json:"id"`
	Family  int64 `json:"family"`  // the same across IDs for as long as keys and values keep their meaning
	Private bool  `json:"private"` // made in a branch: it has Versions, but no Live or History
	// Emptied is the ID that a branch's last TRUNCATE gave it, if any. See ddl.Planner.Empty.
	Emptied int64 `json:"emptied,omitempty"`

	Columns []Column `json:"columns"`
	Dropped []int    `json:"dropped,omitempty"` // the numbers of columns that are gone, in order
	// Key names the columns that identify a row. Without one, the side tables
	// are ledgers of whole rows added and removed.
	Key         []string     `json:"key"`
	Indexes     []Index      `json:"indexes"`
	Checks      []Check      `json:"checks"`
	ForeignKeys []ForeignKey `json:"foreign_keys"`
	Triggers    []Trigger    `json:"triggers"`

	PartitionBy string      `json:"partition_by"` // such as RANGE (day)
	Partitions  []Partition `json:"partitions"`   // every descendant, parents first
	Inherits    []Name      `json:"inherits"`     // parents by INHERITS; Live holds only the table's own rows
	Inherited   bool        `json:"inherited"`    // it has children by INHERITS
	RowSecurity bool        `json:"row_security"`
	// Secured says that a branch has enabled RowSecurity, so that no Subject tells whom it binds.
	Secured bool `json:"secured,omitempty"`
	// Spread says that Live has partitions although PartitionBy is empty, as it is while one is attached. A ctid then names several rows.
	Spread bool `json:"spread,omitempty"`
	// Refused says what it has that keeps a branch from reading or writing it exactly, if anything.
	Refused string `json:"refused,omitempty"`
	// Trimmings are the statements that make its policies, rules, extended statistics, storage and unfinished indexes. See trimming.go in package ddl.
	Trimmings []string `json:"trimmings,omitempty"`
	HasRules  bool     `json:"has_rules"`
	Unlogged  bool     `json:"unlogged"`
	Options   []string `json:"options"` // such as fillfactor=70
}

// Live names the view of main's current rows.
func (t *Table) Live() string { return fmt.Sprintf("tine_rows.l%d", t.ID) }

// CheckRecorded is a true condition, which fails if main's writes are passing the history by. As a rule it costs only its planning.
func (t *Table) CheckRecorded() string {
	if t.Private {
		return "true"
	}
	return fmt.Sprintf("(tine_rows.surely_recorded(%[1]d) OR tine_rows.check_recorded(%[1]d))", t.ID)
}

// History names the table of what main has overwritten.
func (t *Table) History() string { return fmt.Sprintf("tine_rows.h%d", t.ID) }

// Versions names the table of what branches have written.
func (t *Table) Versions() string { return fmt.Sprintf("tine_rows.v%d", t.ID) }

// Origins names the table that says which of main's rows a merge wrote.
func (t *Table) Origins() string { return fmt.Sprintf("tine_rows.o%d", t.ID) }

// Column finds a column by name.
func (t *Table) Column(name string) *Column {
	for i := range t.Columns {
		if t.Columns[i].Name == name {
			return &t.Columns[i]
		}
	}
	return nil
}

// KeyColumns returns the columns of Key.
func (t *Table) KeyColumns() []*Column {
	columns := make([]*Column, len(t.Key))
	for i, name := range t.Key {
		columns[i] = t.Column(name)
	}
	return columns
}

// Equality returns the operator by which a unique index compares a column.
func (t *Table) Equality(column string) string {
	for _, part := range t.Parts() {
		for _, index := range part.Indexes {
			for _, key := range index.Keys {
				if index.Unique && key.Column == column && key.Operator != "" {
					return key.Operator
				}
			}
		}
	}
	return "="
}

// Parts returns the table itself, as the partition that holds all its rows, and then its partitions.
func (t *Table) Parts() []Partition {
	whole := Partition{
		Name: t.Name, OID: t.OID, PartitionBy: t.PartitionBy,
		Indexes: t.Indexes, Checks: t.Checks, ForeignKeys: t.ForeignKeys, Triggers: t.Triggers,
	}
	return append([]Partition{whole}, t.Partitions...)
}

// Subtree returns the one of Parts that has this name, and then all below it.
func (t *Table) Subtree(name Name) (parts []Partition) {
	for _, p := range t.Parts() {
		if p.Name == name || slices.ContainsFunc(parts, func(above Partition) bool { return above.Name == p.Parent }) {
			parts = append(parts, p)
		}
	}
	return parts
}

// In returns a column as a partition has it. p may be nil.
func (c Column) In(p *Partition) Column {
	if p == nil {
		return c
	}
	for _, own := range p.Own {
		if own.Name == c.Name {
			c.Default, c.DomainDefault, c.Identity, c.NotNull = own.Default, own.DomainDefault, own.Identity, own.NotNull
			c.Required = cmp.Or(own.Required, c.Required)
		}
	}
	return c
}

// Partition finds a partition by name.
func (t *Table) Partition(name Name) *Partition {
	for i := range t.Partitions {
		if t.Partitions[i].Name == name {
			return &t.Partitions[i]
		}
	}
	return nil
}

// Column is a column of a table.
type Column struct {
	Name      string `json:"name"`
	Field     string `json:"field"`     // its name in the side tables
	Type      string `json:"type"`      // with its modifier
	Stored    string `json:"stored"`    // its type in the side tables: Type, or a domain's base type
	Collation string `json:"collation"` // quoted; empty if the type has none
	Equal     string `json:"equal"`     // for a key column, its equality as OPERATOR(...)
	NotNull   bool   `json:"not_null"`
	Default   string `json:"default"`   // or the expression of a generated column
	Generated string `json:"generated"` // s (stored), v (virtual) or empty
	Identity  string `json:"identity"`  // a (always), d (by default) or empty
	Sequence  *Name  `json:"sequence"`  // of a serial or identity column
	Comment   string `json:"comment"`

	DomainDefault bool `json:"domain_default,omitempty"` // Default is its type's
	// Required is the constraint behind NotNull. It is zero before PostgreSQL 18, and in descriptions older than format 4.
	Required Requirement `json:"required,omitzero"`

	// The rest is set only by a branch's schema changes.
	ID       string `json:"id,omitempty"`       // see Table.ColumnID
	Declared string `json:"declared,omitempty"` // Type as the user wrote it, where Type names a Real one
	// Converted is new each time that a USING clause replaces the values, which the type may not show.
	Converted string `json:"converted,omitempty"`
	// Extra marks a column that the side tables lack. Versions hold its text in
	// tine_extra under Field. Rows without it read as Was, with Convert's parts
	// around each use of that value, or else as the literal Missing.
	Extra   bool     `json:"extra,omitempty"`
	Missing string   `json:"missing,omitempty"`
	Was     *Column  `json:"was,omitempty"`
	Convert []string `json:"convert,omitempty"`
}

// Requirement is a NOT NULL constraint.
type Requirement struct {
	Name      string `json:"name"`
	Unproven  bool   `json:"unproven,omitempty"` // NOT VALID: it holds only of rows written since
	NoInherit bool   `json:"no_inherit,omitempty"`
	Comment   string `json:"comment,omitempty"`
}

// NeverNull reports whether every row has a value in the column.
func (c *Column) NeverNull() bool { return c.NotNull && !c.Required.Unproven }

// ColumnID returns what identifies a column through renames, changes of type and merges.
func (t *Table) ColumnID(c *Column) string {
	if t.Origin != nil {
		return cmp.Or(c.ID, t.Origin.Columns[c.Field], c.Field)
	}
	return cmp.Or(c.ID, c.Field)
}

// ColumnByID finds a column by its ColumnID.
func (t *Table) ColumnByID(id string) *Column {
	for i := range t.Columns {
		if t.ColumnID(&t.Columns[i]) == id {
			return &t.Columns[i]
		}
	}
	return nil
}

// Continues reports whether the keys and values of an earlier generation of the table mean the same in this one.
func (t *Table) Continues(earlier *Table) bool {
	return t.Family == earlier.Family || t.Origin != nil && t.Origin.As == t.Family && t.Origin.Family == earlier.Family
}

// A Parser spells an expression that reads text as a value of a type.
type Parser func(text, kind string) string

// Cast is the Parser of a session whose settings are Tine's own.
func Cast(text, kind string) string { return "(" + text + ")::" + kind }

// FromMain is InMain for one of Tine's own sessions.
func (c *Column) FromMain(row string) string { return c.InMain(row, Cast) }

// FromVersion is InVersion for one of Tine's own sessions.
func (c *Column) FromVersion(row string) string { return c.InVersion(row, Cast) }

// InMain returns the column's value, as its Stored type, in a row of Live or History.
func (c *Column) InMain(row string, parse Parser) string {
	if c.Extra {
		return c.otherwise(row, parse, (*Column).InMain)
	}
	return row + "." + c.Field
}

// InVersion returns the column's value, as its Stored type, in a row of Versions.
func (c *Column) InVersion(row string, parse Parser) string {
	if c.Extra {
		return c.cast(fmt.Sprintf("CASE WHEN %s.tine_extra ? '%s' THEN %s ELSE %s END",
			row, c.Field, parse(row+".tine_extra ->> '"+c.Field+"'", c.Stored), c.otherwise(row, parse, (*Column).InVersion)))
	}
	return row + "." + c.Field
}

func (c *Column) otherwise(row string, parse Parser, read func(*Column, string, Parser) string) string {
	switch {
	case c.Was != nil:
		return c.cast(strings.Join(c.Convert, read(c.Was, row, parse)))
	case c.Missing != "":
		return c.cast(parse(c.Missing, c.Stored))
	}
	return c.cast("NULL")
}

func (c *Column) cast(value string) string {
	if c.Collation != "" {
		return fmt.Sprintf("((%s)::%s COLLATE %s)", value, c.Stored, c.Collation)
	}
	return fmt.Sprintf("(%s)::%s", value, c.Stored)
}

// Index is an index, and the constraint that it backs, if any.
type Index struct {
	Name             string     `json:"name"`
	Constraint       string     `json:"constraint"` // p, u, x (exclusion) or empty
	Unique           bool       `json:"unique"`
	NullsNotDistinct bool       `json:"nulls_not_distinct"`
	Deferrable       bool       `json:"deferrable"`
	Deferred         bool       `json:"deferred"`
	Method           string     `json:"method"`
	Keys             []IndexKey `json:"keys"`
	Predicate        string     `json:"predicate"`
	// Definition is what follows ADD CONSTRAINT name, or else the CREATE INDEX statement.
	Definition   string `json:"definition"`
	Comment      string `json:"comment,omitempty"` // on its constraint
	IndexComment string `json:"index_comment,omitempty"`
}

// Excludes reports whether the index is an exclusion constraint, as a key WITHOUT OVERLAPS is too.
func (i Index) Excludes() bool { return i.Constraint == "x" || i.Unique && i.Method != "btree" }

// Once constants, quoted names and casts to text are taken out of a deparsed condition, only a call, a cast or an operator that does not compare can fail.
var (
	inertText = lazy.Compile(`'[^']*'(::[\w."]+)?|"[^"]*"|::text\b`)
	mayFail   = lazy.Compile(`[-+*/%^~|&@#:]|\w\(`)
)

// Computable returns a condition that no row makes false, but that fails wherever the index's expressions or its predicate do.
// It is empty if none can, or if they are evaluated anyway to find collisions.
func (i Index) Computable() string {
	var expressions []string
	for _, key := range i.Keys {
		if key.Column == "" {
			expressions = append(expressions, key.Expression)
		}
	}
	if i.Unique || i.Excludes() || expressions == nil && !mayFail.MatchString(inertText.ReplaceAllString(i.Predicate, "x")) {
		return ""
	} else if expressions == nil {
		return fmt.Sprintf("CASE WHEN %s THEN true END", i.Predicate)
	}
	return fmt.Sprintf("CASE WHEN %s THEN num_nulls(%s) >= 0 END", cmp.Or(i.Predicate, "true"), strings.Join(expressions, ", "))
}

// Peculiar reports whether a unique index tells values apart otherwise than GROUP BY does.
func (i Index) Peculiar() bool {
	return i.Unique && slices.ContainsFunc(i.Keys, func(k IndexKey) bool { return k.As != "" || !strings.HasSuffix(k.Operator, ".=)") })
}

// IndexKey is one key of an index.
type IndexKey struct {
	Column     string `json:"column"`     // empty for an expression
	Expression string `json:"expression"` // the expression, or the quoted column
	Collation  string `json:"collation"`
	Operator   string `json:"operator"`     // OPERATOR(...): equality, or an exclusion constraint's operator
	As         string `json:"as,omitempty"` // the type that Operator takes, if the value's own has another equality
	// Unhashable marks an expression, in a unique index or an exclusion constraint, whose equality has no hash function.
	Unhashable bool `json:"unhashable,omitempty"`
}

// Operand returns an expression of the key's type as its Operator must be given it.
func (k IndexKey) Operand(expression string) string {
	expression = "(" + expression + ")"
	if k.As != "" {
		return "(" + expression + "::" + k.As + ")"
	}
	return expression
}

// Check is a check constraint.
type Check struct {
	Name       string `json:"name"`
	Expression string `json:"expression"`
	Definition string `json:"definition"` // what follows ADD CONSTRAINT name
	Comment    string `json:"comment,omitempty"`
}

// ForeignKey is a foreign key, listed under the table that holds the reference.
type ForeignKey struct {
	Name          string   `json:"name"`
	Columns       []string `json:"columns"`
	Parent        Name     `json:"parent"`
	ParentColumns []string `json:"parent_columns"`
	Operators     []string `json:"operators"` // parent OPERATOR(...) child, for each column
	// OnUpdate and OnDelete are a (no action), r (restrict), c (cascade), n (set null) or d (set default).
	OnUpdate   string   `json:"on_update"`
	OnDelete   string   `json:"on_delete"`
	SetColumns []string `json:"set_columns"` // of ON DELETE SET NULL (...); empty means all
	MatchFull  bool     `json:"match_full"`
	Deferrable bool     `json:"deferrable"`
	Deferred   bool     `json:"deferred"`
	Definition string   `json:"definition"` // what follows ADD CONSTRAINT name
	Comment    string   `json:"comment,omitempty"`
	Period     bool     `json:"period,omitempty"` // its last column is a range that parents must cover
	Switches   Switches `json:"switches,omitempty"`
}

// Trigger is one of the user's triggers.
type Trigger struct {
	Name       string   `json:"name"`
	Function   Name     `json:"function"`
	Enabled    string   `json:"enabled"`    // pg_trigger.tgenabled: O, A, R or D
	Definition string   `json:"definition"` // the CREATE TRIGGER statement
	Comment    string   `json:"comment,omitempty"`
	Switches   Switches `json:"switches,omitempty"`
}

// Partition is a partition at any level, with what it has beyond its parent.
type Partition struct {
	Name
	OID         uint32   `json:"oid"`
	Parent      Name     `json:"parent"`
	Bound       string   `json:"bound"`        // FOR VALUES ..., or DEFAULT
	Constraint  string   `json:"constraint"`   // true of exactly its rows; empty if that is all of them
	PartitionBy string   `json:"partition_by"` // empty for a leaf
	Comment     string   `json:"comment,omitempty"`
	Options     []string `json:"options,omitempty"`
	// Columns are in the partition's own order, which may not be its table's.
	Columns []string `json:"columns"`
	// Own are the columns whose default, expression or NOT NULL is not the table's. They have no other fields.
	Own     []Column `json:"own,omitempty"`
	Refused string   `json:"refused,omitempty"` // as in Table

	Indexes     []Index      `json:"indexes"`
	Checks      []Check      `json:"checks"`
	ForeignKeys []ForeignKey `json:"foreign_keys"`
	Triggers    []Trigger    `json:"triggers"`
}

// Referring returns the cast, if any, under which a foreign key compares the column with its parent. The key takes
// the parent's own equality, where SQL's rules would choose another for the two types.
func (c *Column) Referring(parent *Column) string {
	if c == nil || parent == nil { // the server will say which is missing
		return ""
	}
	kind := func(c *Column) string {
		name, _, _ := strings.Cut(c.Stored, "(")
		return strings.Replace(name, "bpchar", "character", 1)
	}
	switch own, theirs := kind(c), kind(parent); {
	case own == theirs:
	case theirs == "character":
		return "::pg_catalog.bpchar"
	case own == "character" && theirs == "character varying":
		return "::pg_catalog.text"
	case theirs == "real" && own != "double precision":
		return "::pg_catalog.float4"
	}
	return ""
}
