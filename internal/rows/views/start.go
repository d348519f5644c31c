package views

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch that takes jobs from a queue leaves them all in main's index, where each later walk would pass over them. PostgreSQL
// has vacuum for that. A branch has a note of where its rows started at some snapshot, and searches from there.
//
// What must hold: a version is only ever replaced by another, so a row that a branch did not see at that snapshot stays hidden.
// Whatever it has since gained is a version of its own that the snapshot does not see. A note may be missing or old, which costs only time.

// A Start is the first row, in the order of a walk, among those that meet some conditions.
type Start struct {
	Walk     *Walk
	Appended *schema.Column   // as in a Read
	Given    []*schema.Column // these equal the values that its function is given
	Nulls    []*schema.Column // and these are null
	Order    []*schema.Column // the rest of the walk's, as far as one comparison of rows can follow it
	Backward bool
	// Lasting is for a routine, which uses it whether or not it has been noted. Until then it is the least value of each type, which costs no search.
	Lasting bool
}

// ValueType returns the type as which a value is given for a column, or nothing if it can be given none.
func ValueType(c *schema.Column) string {
	switch {
	case c.Extra:
	case slices.Contains([]string{"smallint", "integer", "bigint"}, c.Stored):
		return "pg_catalog.int8"
	case c.Stored == "text", strings.HasPrefix(c.Stored, "character varying") && !strings.HasSuffix(c.Stored, "]"):
		return "pg_catalog.text"
	case c.Stored == "boolean", c.Stored == "uuid":
		return c.Stored
	}
	return ""
}

// Complete finds the Order for the conditions, and reports whether there is one.
func (s *Start) Complete() bool {
	for _, step := range s.Walk.Steps {
		if slices.Contains(s.Given, step.Column) || slices.Contains(s.Nulls, step.Column) {
			continue
		}
		builtIn := ValueType(step.Column) != "" || timeType.MatchString(step.Stored) || step.Stored == "numeric"
		if !builtIn || s.Lasting && extreme(step.Column, false) == "" || !step.NeverNull() || slices.Contains(s.Order, step.Column) || s.Order != nil && step.Descending != s.Backward {
			break
		}
		s.Order, s.Backward = append(s.Order, step.Column), step.Descending
	}
	// A routine's other conditions are not known, so an index that needs them could not find the start.
	unfixed := s.Lasting && slices.ContainsFunc(s.Walk.Open[len(s.Walk.Steps):], func(c *schema.Column) bool {
		return !slices.Contains(s.Given, c) && !slices.Contains(s.Nulls, c)
	})
	return s.Order != nil && !unfixed && !s.Walk.Unsorted && !fault.Slow("starts")
}

// extreme returns the least or the greatest value of a column's type, or nothing if it is not known.
func extreme(c *schema.Column, greatest bool) string {
	kind := c.Stored
	if timeType.MatchString(kind) {
		kind = "date"
	}
	return map[string][2]string{
		"smallint": {"-32768", "32767"}, "integer": {"-2147483648", "2147483647"}, "bigint": {"-9223372036854775808", "9223372036854775807"},
		"uuid": {strings.Repeat("0", 32), strings.Repeat("f", 32)}, "boolean": {"f", "t"}, "date": {"-infinity", "infinity"},
	}[kind][map[bool]int{true: 1}[greatest]]
}

// Unbounded lists values that no row comes before.
func (s *Start) Unbounded() string {
	values := make([]string, len(s.Order))
	for i, c := range s.Order {
		values[i] = schema.Literal(extreme(c, s.Backward)) + "::" + c.Stored
	}
	return strings.Join(values, ", ")
}

func (s *Start) identity() string {
	return fmt.Sprint(s.Walk, s.Where("@field"), s.Appended != nil, s.Lasting)
}

// Where is those conditions, on columns that are named by a pattern. The Order has no nulls now, but a replaced
// version may be older than that constraint, and a null would pass for having no row.
func (s *Start) Where(column string) string {
	terms := []string{"true"}
	for i, c := range s.Given {
		terms = append(terms, fmt.Sprintf("%s = tine_given[%d]::%s", each(s.Given[i:i+1], column, ""), i+1, ValueType(c)))
	}
	return strings.Join(terms, " AND ") + each(s.Nulls, " AND "+column+" IS NOT DISTINCT FROM NULL", "") +
		each(s.Order, " AND "+column+" IS DISTINCT FROM NULL", "")
}

// Values is an array of the values, spelled alike however they were given.
func (s *Start) Values() string {
	var values []string
	for i, c := range s.Given {
		values = append(values, fmt.Sprintf("tine_given[%d]::%s::text", i+1, ValueType(c)))
	}
	return "ARRAY[" + strings.Join(values, ", ") + "]::text[]"
}

// By is what follows ORDER BY, likewise.
func (s *Start) By(column string) string {
	return each(s.Order, column+map[bool]string{true: " DESC"}[s.Backward], ", ")
}

// From is the comparison that holds of a row which is not before another.
func (s *Start) From() string { return map[bool]string{false: ">=", true: "<="}[s.Backward] }

// Partial reports whether the index may have a predicate, which only a plan for the values themselves can use.
func (s *Start) Partial() bool { return len(s.Walk.Open) > len(s.Walk.Steps) }

// Read is the walk, in a function of Tine's own.
func (s *Start) Read() Read {
	own := fromVariables
	own.Gate, own.Trusted = "true", true
	return Read{Walk: s.Walk, Appended: s.Appended, token: &own}
}

// Started returns a query for the rows of another from their Start on, and the name to give NoteStart. given are expressions of type text.
func (b *Builder) Started(t *schema.Table, s *Start, query string, given []string) (started, name string) {
	name = b.table(t).Need("start", s)
	return fmt.Sprintf("SELECT * FROM (%s) tine_t WHERE (%s) OPERATOR(pg_catalog.%s) (SELECT * FROM %s(ARRAY[%s]::pg_catalog.text[]))",
		query, each(s.Order, "tine_t.@name", ", "), s.From(), name, strings.Join(given, ", ")), name
}

// A Note is the name of a Lasting Start of a table, and its values.
type Note struct {
	Table int64
	Name  string
	Given []string
}

// Is reports whether two are the same.
func (n Note) Is(other Note) bool { return n.Name == other.Name && slices.Equal(n.Given, other.Given) }

// NeedNote has whatever comes to use the object that is being defined see to a note.
func (b *Builder) NeedNote(n Note) {
	b.needs[need{table: n.Table, note: strings.Join(append([]string{n.Name}, n.Given...), "\x00")}] = true
}

// Notes lists those that are among the needs.
func (needs Needs) Notes() (notes []Note) {
	for n := range needs {
		if parts := strings.Split(n.note, "\x00"); n.note != "" {
			notes = append(notes, Note{n.table, parts[0], parts[1:]})
		}
	}
	return notes
}

// manyHidden is a number of entries that take about as long to pass over as a Start does to find.
func manyHidden() int { return fault.Threshold(32, 0) }

// MayHideMany reports whether a lineage has enough versions of a table for a note to be of use.
func (r *Runtime) MayHideMany(ctx context.Context, table int64, l Lineage) (bool, error) {
	return ask.One[bool](ctx, r.store.Pool(), `SELECT tine_run.has_versions($1, $2::text::int8[], $3)`, table, l.Branches, 4*manyHidden())
}

// NoteStart notes or renews a branch's Start, and reports whether that spares it anything.
func (r *Runtime) NoteStart(ctx context.Context, name string, l Lineage, given []string) (bool, error) {
	return ask.One[bool](ctx, r.store.Pool(), "SELECT "+name+"_note($1::text::int8, $2::text::int8[], $3::text::pg_snapshot[], $4::text::pg_snapshot, $5, $6)",
		l.Branch, l.Branches, l.Snapshots, l.Cut, append([]string{}, given...), manyHidden())
}
