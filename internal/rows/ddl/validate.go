package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/schema"
)

const codeUnique = "23505"

// validator lists the queries that rows must pass to keep to a new schema.
type validator struct {
	catalog *schema.Catalog          // the new one
	rows    func(schema.Name) string // SQL for the rows of a table or partition
	steps   []Step
}

// Validations returns the queries that a table's rows must pass for what after has and before lacks.
func Validations(catalog *schema.Catalog, before, after *schema.Table, rows func(schema.Name) string) []Step {
	v := validator{catalog: catalog, rows: rows}
	v.table(before, after, func(c *schema.Column) string { return c.Missing }, false)
	return v.steps
}

// Remainders returns the queries that rows must pass once a table has lost some with no record of which: that
// no child is left without its parent, and no row without its partition.
func Remainders(catalog *schema.Catalog, table *schema.Table, rows func(schema.Name) string) []Step {
	v := validator{catalog: catalog, rows: rows}
	v.referrers(table)
	if table.PartitionBy != "" {
		v.expectNone(table.Name, "", failure("23514", "no partition of relation %q found for row", table.Name.Name),
			"SELECT FROM %s %s WHERE NOT (%s)", v.rows(table.Name), schema.Quote(table.Name.Name), Routable(table))
	}
	return v.steps
}

// Routable returns SQL that is true of the rows for which a partitioned table has a leaf.
func Routable(table *schema.Table) string {
	leaves := []string{"false"}
	for _, p := range table.Partitions {
		if p.PartitionBy == "" {
			leaves = append(leaves, "("+cmp.Or(p.Constraint, "true")+") IS TRUE")
		}
	}
	return strings.Join(leaves, " OR ")
}

func (e *evolution) validate(before, after *schema.Table, everything bool) {
	v := validator{catalog: e.after, rows: schema.Name.SQL}
	v.table(before, after, func(c *schema.Column) string { return e.missing[c] }, everything)
	if len(e.using) == 0 { // PostgreSQL builds indexes before it scans a table that it does not rewrite
		rank := func(s Step) int { return slices.Index([]string{codeUnique}, cmp.Or(s.Fail, &pgconn.PgError{}).Code) }
		slices.SortStableFunc(v.steps, func(a, b Step) int { return rank(b) - rank(a) })
	}
	e.last = append(e.last, v.steps...)
}

func (v *validator) table(before, after *schema.Table, missing func(*schema.Column) string, everything bool) {
	was := func(c *schema.Column) *schema.Column { return before.ColumnByID(after.ColumnID(c)) }
	for i := range after.Columns {
		c := &after.Columns[i]
		if c.NeverNull() && (everything || was(c) == nil && missing(c) == "" || was(c) != nil && !was(c).NeverNull()) {
			v.expectNone(after.Name, "", containsNulls(after, c), "SELECT FROM %s t WHERE num_nulls(%s) = 1", v.rows(after.Name), schema.Quote(c.Name))
		}
	}
	for _, p := range after.Partitions {
		for _, own := range p.Own {
			c := after.Column(own.Name)
			if own.NotNull && !c.NotNull && (everything || was(c) == nil || !was(c).In(before.Partition(p.Name)).NotNull) {
				v.expectNone(p.Name, "", containsNulls(after, c), "SELECT FROM %s t WHERE num_nulls(%s) = 1", v.rows(p.Name), schema.Quote(c.Name))
			}
		}
		if before.Partition(p.Name) == nil && slices.ContainsFunc(before.Partitions, func(p schema.Partition) bool { return p.Bound == "DEFAULT" }) {
			v.expectNone(after.Name, "", defaultViolated(&p), "SELECT FROM %s t", v.rows(p.Name))
		}
	}
	// A column that is null in every row breaks no unique index or foreign key, so they need no scan.
	allNull := func(name string) bool {
		c := after.Column(name)
		return !everything && c != nil && was(c) == nil && missing(c) == ""
	}
	old := partsOf(before)
	for _, p := range partsOf(after) {
		if strings.HasSuffix(p.body, " NOT VALID") || !everything && slices.ContainsFunc(old, func(o part) bool { return o.on == p.on && o.body == p.body }) {
			continue
		}
		switch {
		case p.check != nil:
			v.expectNone(p.on, p.name, failure("23514", "check constraint %q of relation %q is violated by some row", p.name, p.on.Name),
				"SELECT FROM %s %s WHERE NOT (%s)", v.rows(p.on), schema.Quote(p.on.Name), p.check.Expression)
		case p.key != nil && (p.key.MatchFull || !slices.ContainsFunc(p.key.Columns, allNull)):
			v.foreignKey(p)
		case p.index != nil && (p.index.NullsNotDistinct || !slices.ContainsFunc(p.index.Keys, func(k schema.IndexKey) bool { return allNull(k.Column) })):
			v.index(p)
		}
	}
	if everything {
		v.referrers(after)
	}
}

// referrers adds the foreign keys by which other tables point at parent.
func (v *validator) referrers(parent *schema.Table) {
	for _, other := range v.catalog.Tables {
		for _, p := range partsOf(other) {
			if other != parent && p.key != nil && v.catalog.Table(p.key.Parent) == parent && !strings.HasSuffix(p.body, " NOT VALID") {
				v.foreignKey(p)
			}
		}
	}
}

func defaultViolated(added *schema.Partition) *pgconn.PgError {
	return failure("23514", "updated partition constraint for the default partition of %q would be violated by some row", added.Parent.Name)
}

func containsNulls(t *schema.Table, c *schema.Column) *pgconn.PgError {
	fail := failure("23502", "column %q of relation %q contains null values", c.Name, t.Name.Name)
	fail.TableName, fail.ColumnName = t.Name.Name, c.Name
	return fail
}

func (v *validator) expectNone(on schema.Name, constraint string, fail *pgconn.PgError, format string, args ...any) {
	fail.SchemaName, fail.TableName, fail.ConstraintName = on.Schema, on.Name, constraint
	v.steps = append(v.steps, Step{SQL: fmt.Sprintf(format, args...) + " LIMIT 1", Fail: fail})
}

func (v *validator) foreignKey(p part) {
	var columns, matches []string
	for i, name := range p.key.Columns {
		columns = append(columns, "child."+schema.Quote(name))
		value := columns[i]
		if child, parent := v.catalog.Table(p.on), v.catalog.Table(p.key.Parent); child != nil && parent != nil {
			value += child.Column(name).Referring(parent.Column(p.key.ParentColumns[i]))
		}
		matches = append(matches, fmt.Sprintf("parent.%s %s %s", schema.Quote(p.key.ParentColumns[i]), p.key.Operators[i], value))
	}
	mostNulls := 0
	if p.key.MatchFull {
		mostNulls = len(columns) - 1
	}
	v.expectNone(p.on, p.name, failure("23503", "insert or update on table %q violates foreign key constraint %q", p.on.Name, p.name),
		"SELECT FROM %s child WHERE num_nulls(%s) <= %d AND NOT EXISTS (SELECT FROM %s parent WHERE %s)",
		v.rows(p.on), strings.Join(columns, ", "), mostNulls, v.rows(p.key.Parent), strings.Join(matches, " AND "))
}

func (v *validator) index(p part) {
	var values, names, collisions []string
	for i, key := range p.index.Keys {
		names = append(names, fmt.Sprint("k", i))
		values = append(values, fmt.Sprintf("%s%s AS k%d", key.Operand(key.Expression), clause(" COLLATE ", key.Collation), i))
		collisions = append(collisions, fmt.Sprintf("a.k%d %s b.k%[1]d", i, key.Operator))
	}
	keys := fmt.Sprintf("SELECT row_number() OVER () AS n, %s FROM %s %s WHERE %s",
		strings.Join(values, ", "), v.rows(p.on), schema.Quote(p.on.Name), cmp.Or(p.index.Predicate, "true"))
	list := strings.Join(names, ", ")
	pairs := fmt.Sprintf("WITH keys AS (%s) SELECT FROM keys a JOIN keys b ON a.n < b.n AND %s", keys, strings.Join(collisions, " AND "))
	switch {
	case p.index.Excludes():
		v.expectNone(p.on, p.name, failure("23P01", "could not create exclusion constraint %q", p.name), "%s", pairs)
	case p.index.Peculiar() && !p.index.NullsNotDistinct:
		v.expectNone(p.on, p.name, failure(codeUnique, "could not create unique index %q", p.name), "%s", pairs)
	case p.index.Unique:
		v.expectNone(p.on, p.name, failure(codeUnique, "could not create unique index %q", p.name),
			"SELECT FROM (%s) keys WHERE %t OR num_nulls(%s) = 0 GROUP BY %[3]s HAVING count(*) > 1", keys, p.index.NullsNotDistinct, list)
	case p.index.Computable() != "": // which may fail
		v.steps = append(v.steps, Step{SQL: fmt.Sprintf("SELECT count(%s) FROM %s %s", p.index.Computable(), v.rows(p.on), schema.Quote(p.on.Name))})
	}
}
