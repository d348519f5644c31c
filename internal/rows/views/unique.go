package views

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// unique is a unique index or an exclusion constraint.
type unique struct {
	schema.Index
	t    table
	part schema.Partition
}

func (t table) Uniques() []unique {
	var uniques []unique
	for _, part := range t.Parts() {
		for _, index := range part.Indexes {
			if index.Unique || index.Constraint == "x" {
				uniques = append(uniques, unique{index, t, part})
			}
		}
	}
	return slices.DeleteFunc(uniques, t.spares)
}

func (t table) Arbiters(v Variant) []unique {
	return slices.DeleteFunc(t.Uniques(), func(u unique) bool { return !slices.Contains(v.Arbiters, u.Name) })
}

func (u unique) identity() string { return u.part.SQL() + u.Name }
func (u unique) Event() string    { return "unique " + u.identity() }
func (u unique) Rule() rule       { return rule{u.Name, u.Deferrable, u.Deferred} }

// IsKey reports whether this is the index that the side tables are keyed by.
func (u unique) IsKey() bool {
	return u.Unique && u.Predicate == "" && u.part.Name == u.t.Name && slices.EqualFunc(u.Keys, u.t.Keys(),
		func(k schema.IndexKey, c *schema.Column) bool {
			return k.Column == c.Name && k.Collation == c.Collation && k.Operator == c.Equal && k.As == ""
		})
}

func (u unique) values(row string) []string {
	values := make([]string, len(u.Keys))
	for i, key := range u.Keys {
		values[i] = u.t.Expression(collated(key), row)
	}
	return values
}

func collated(key schema.IndexKey) string {
	if key.Collation == "" || key.Collation == `"default"` {
		return key.Operand(key.Expression)
	}
	return fmt.Sprintf("(%s COLLATE %s)", key.Operand(key.Expression), key.Collation)
}

func (u unique) covers(row string) string {
	return u.t.Expression(fmt.Sprintf("(%s) AND (%s)", cmp.Or(u.part.Constraint, "true"), cmp.Or(u.Predicate, "true")), row)
}

// Applies is true if tine_new can collide with anything.
func (u unique) Applies() string {
	if u.NullsNotDistinct {
		return u.covers("tine_new")
	}
	return fmt.Sprintf("CASE WHEN %s THEN num_nulls(%s) = 0 END", u.covers("tine_new"), strings.Join(u.values("tine_new"), ", "))
}

// Span is the last key of an index WITHOUT OVERLAPS, which may not be empty.
func (u unique) Span() string {
	if !u.Unique || !u.Excludes() {
		return ""
	}
	return u.Keys[len(u.Keys)-1].Column
}

// Changed is true unless tine_new has the entry that tine_old had.
func (u unique) Changed() string {
	if u.IsKey() {
		return "NOT (" + u.t.same("tine_new", "tine_old") + ")"
	}
	return fmt.Sprintf("(CASE WHEN (%s) AND (%s) THEN NOT %s ELSE true END)", u.covers("tine_new"), u.covers("tine_old"),
		identical(strings.Join(u.values("tine_new"), ", "), strings.Join(u.values("tine_old"), ", ")))
}

// identical compares two lists of values byte for byte.
func identical(a, b string) string { return fmt.Sprintf("record_image_eq(ROW(%s), ROW(%s))", a, b) }

// Hash is the same for rows that may collide.
func (u unique) Hash() string {
	if u.IsKey() {
		return u.t.Hash("tine_new")
	}
	values := []string{schema.Literal(u.Name) + "::text"}
	for i, value := range u.values("tine_new") {
		key, c := u.Keys[i], u.t.Column(u.Keys[i].Column)
		switch {
		case !strings.HasSuffix(key.Operator, ".=)") || key.As != "" || key.Unhashable || !hashableUnder(c, key.Operator):
		case c == nil && key.Operator == plainEqual:
			values = append(values, value)
		default:
			values = append(values, forHash(c, value))
		}
	}
	return hashOf(strings.Join(values, ", "))
}

// Probe finds the row, other than tine_old, with which tine_new collides.
func (u unique) Probe() string {
	if u.IsKey() {
		return fresh(u.t.Row(), u.t.Need("find"), "tine_new")
	}
	return fresh(u.t.Row(), u.Search(), "tine_new", "tine_old")
}

// MayCollide reports whether two rows may have one value until the constraint is checked. Only that check waits for the other row's writer.
func (u unique) MayCollide() bool {
	return u.Deferrable && len(u.t.Key) > 0 && !u.IsKey() && !u.Excludes()
}

// Seen is Probe in the transaction's own snapshot.
func (u unique) Seen() string {
	if u.IsKey() {
		return u.t.Need("find") + "(tine_new)"
	}
	return u.Search() + "(tine_new, tine_old)"
}

// Search names a function that finds a row like its first argument, other than its second.
func (u unique) Search() string {
	if aside, ok := u.aside(); ok {
		return u.t.Need("probe aside", aside)
	}
	return u.Unaided()
}

// Covered is true if a row tine_t has an entry, and Matches if that is tine_new's.
func (u unique) Covered() string { return u.covers("tine_t") }

func (u unique) Matches() string {
	terms := u.values("tine_t")
	for i, given := range u.values("tine_new") {
		terms[i] = fmt.Sprintf("(%s) %s (%s)", terms[i], u.Keys[i].Operator, given)
	}
	return strings.Join(terms, " AND ")
}

// Unaided is Search without a side index.
func (u unique) Unaided() string {
	conditions := []string{"(" + cmp.Or(u.Predicate, "true") + ")"}
	for _, key := range u.Keys {
		given := "($1)." + schema.Quote(key.Column)
		if key.Column == "" {
			given = fmt.Sprintf("(SELECT %s FROM (SELECT ($1).*) given)", key.Expression)
		}
		match := fmt.Sprintf("%s %s %s", collated(key), key.Operator, key.Operand(given))
		if u.NullsNotDistinct {
			match = fmt.Sprintf("(%s OR (%s) IS NULL AND %s IS NULL)", match, key.Expression, given)
		}
		conditions = append(conditions, match)
	}
	return u.t.Need("probe", probe{u.t.Row(), u.t.query(u.part.Name, strings.Join(conditions, " AND ")) + " LIMIT 2", u.t.same("tine_found", "($2)"), u.t.Table})
}

func (u unique) Shown() string {
	names := make([]string, len(u.Keys))
	for i, key := range u.Keys {
		names[i] = key.Expression
	}
	return shown(names, u.values("tine_new"))
}
