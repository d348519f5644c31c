package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/schema"
)

// validate adds the queries that a table's rows must pass: for what is new in it, or for everything.
func (e *evolution) validate(t, before *schema.Table, added []*schema.Column, everything bool) {
	after := schema.Counterpart(e.after.Tables, before)
	for i, c := range t.Columns {
		was := before.ColumnByID(after.Columns[i].Field)
		if c.NotNull && (everything || was == nil && c.Missing == "" || was != nil && !was.NotNull) {
			fail := failure("23502", "column %q of relation %q contains null values", c.Name, t.Name.Name)
			fail.ColumnName = c.Name
			e.expectNone(t.Name, "", fail, "SELECT FROM %s WHERE num_nulls(%s) = 1", t.SQL(), schema.Quote(c.Name))
		}
	}
	for _, p := range t.Partitions {
		if before.Partition(p.Name) == nil {
			e.expectNone(t.Name, "", failure("23514", "updated partition constraint for the default partition of %q would be violated by some row", p.Parent.Name),
				"SELECT FROM %s", p.SQL())
		}
	}
	// A column that is null in every row breaks no unique index or foreign key, so they need no scan.
	allNull := func(name string) bool {
		return slices.ContainsFunc(added, func(c *schema.Column) bool { return c.Name == name && c.Missing == "" })
	}
	old := partsOf(before)
	for _, p := range partsOf(after) {
		if strings.HasSuffix(p.body, " NOT VALID") || !everything && slices.ContainsFunc(old, func(o part) bool { return o.on == p.on && o.body == p.body }) {
			continue
		}
		switch {
		case p.check != nil:
			e.expectNone(p.on, p.name, failure("23514", "check constraint %q of relation %q is violated by some row", p.name, p.on.Name),
				"SELECT FROM %s WHERE NOT (%s)", p.on.SQL(), p.check.Expression)
		case p.key != nil && (p.key.MatchFull || !slices.ContainsFunc(p.key.Columns, allNull)):
			e.validateForeignKey(p)
		case p.index != nil && (p.index.NullsNotDistinct || !slices.ContainsFunc(p.index.Keys, func(k schema.IndexKey) bool { return allNull(k.Column) })):
			e.validateIndex(p)
		}
	}
	for _, other := range e.after.Tables {
		for _, p := range partsOf(other) {
			if everything && other != after && p.key != nil && e.after.Table(p.key.Parent) == after && !strings.HasSuffix(p.body, " NOT VALID") {
				e.validateForeignKey(p)
			}
		}
	}
}

func (e *evolution) expectNone(on schema.Name, constraint string, fail *pgconn.PgError, format string, args ...any) {
	fail.SchemaName, fail.TableName, fail.ConstraintName = on.Schema, on.Name, constraint
	e.last = append(e.last, Step{SQL: fmt.Sprintf(format, args...) + " LIMIT 1", Fail: fail})
}

func (e *evolution) validateForeignKey(p part) {
	var columns, matches []string
	for i, name := range p.key.Columns {
		columns = append(columns, "child."+schema.Quote(name))
		matches = append(matches, fmt.Sprintf("parent.%s %s %s", schema.Quote(p.key.ParentColumns[i]), p.key.Operators[i], columns[i]))
	}
	mostNulls := 0
	if p.key.MatchFull {
		mostNulls = len(columns) - 1
	}
	e.expectNone(p.on, p.name, failure("23503", "insert or update on table %q violates foreign key constraint %q", p.on.Name, p.name),
		"SELECT FROM %s child WHERE num_nulls(%s) <= %d AND NOT EXISTS (SELECT FROM %s parent WHERE %s)",
		p.on.SQL(), strings.Join(columns, ", "), mostNulls, p.key.Parent.SQL(), strings.Join(matches, " AND "))
}

func (e *evolution) validateIndex(p part) {
	var values, names, collisions []string
	for i, key := range p.index.Keys {
		names = append(names, fmt.Sprint("k", i))
		values = append(values, fmt.Sprintf("(%s)%s AS k%d", key.Expression, clause(" COLLATE ", key.Collation), i))
		collisions = append(collisions, fmt.Sprintf("a.k%d %s b.k%[1]d", i, key.Operator))
	}
	keys := fmt.Sprintf("SELECT row_number() OVER () AS n, %s FROM %s WHERE %s", strings.Join(values, ", "), p.on.SQL(), cmp.Or(p.index.Predicate, "true"))
	list := strings.Join(names, ", ")
	switch {
	case p.index.Constraint == "x" || p.index.Unique && p.index.Method != "btree":
		e.expectNone(p.on, p.name, failure("23P01", "could not create exclusion constraint %q", p.name),
			"WITH keys AS (%s) SELECT FROM keys a JOIN keys b ON a.n < b.n AND %s", keys, strings.Join(collisions, " AND "))
	case p.index.Unique:
		e.expectNone(p.on, p.name, failure("23505", "could not create unique index %q", p.name),
			"SELECT FROM (%s) keys WHERE %t OR num_nulls(%s) = 0 GROUP BY %[3]s HAVING count(*) > 1", keys, p.index.NullsNotDistinct, list)
	case slices.ContainsFunc(p.index.Keys, func(k schema.IndexKey) bool { return k.Column == "" }):
		e.last = append(e.last, Step{SQL: fmt.Sprintf("SELECT sum(num_nulls(%s)) FROM (%s) keys", list, keys)}) // an expression may fail
	}
}
