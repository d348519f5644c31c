package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A Retest is a check constraint, or what an index computes, with functions to which no branch has held some rows.
type Retest struct {
	Name    string
	Columns []*schema.Column // that it may read
	// Query takes an array of text for each of those. It fails, or returns true, if such a row would be rejected.
	// It is empty if an empty copy of the schema cannot tell, as when a function may read tables.
	Query string
}

// Retests returns those of one of the target's tables, for rows that come from source.
func Retests(source, target *schema.Catalog, table *schema.Table) (all []Retest) {
	add := func(part schema.Partition, name, condition string) {
		reached := reachedFrom(target, condition)
		if !slices.ContainsFunc(reached, func(f *schema.Function) bool {
			had := schema.Counterpart(source.Functions, f)
			return had != nil && had.Definition != f.Definition
		}) {
			return
		}
		all = append(all, NewRetest(target, table, part, name, condition))
	}
	for _, part := range table.Parts() {
		for _, check := range part.Checks {
			add(part, check.Name, check.Expression)
		}
		for _, index := range part.Indexes {
			index.Unique, index.Constraint = false, "" // only whether it can be computed
			add(part, index.Name, index.Computable())
		}
	}
	return all
}

// NewRetest returns that of one condition, on one part of a table.
func NewRetest(target *schema.Catalog, table *schema.Table, part schema.Partition, name, condition string) Retest {
	r := Retest{Name: name}
	condition = fmt.Sprintf("CASE WHEN %s THEN NOT (%s) END", cmp.Or(part.Constraint, "true"), condition)
	words := wordsOf(condition)
	var arrays, values []string
	for i := range table.Columns {
		if c := &table.Columns[i]; words[c.Name] || strings.Contains(condition, schema.Quote(c.Name)) || strings.Contains(condition, ".*") || i == 0 {
			r.Columns = append(r.Columns, c)
			arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[]) AS c%[1]d", len(r.Columns)))
			values = append(values, fmt.Sprintf("c%d::%s AS %s", len(r.Columns), columnType(c), schema.Quote(c.Name)))
		}
	}
	if !slices.ContainsFunc(calledBy(target, condition), func(f *schema.Function) bool { return f.Volatility != "i" && !hasImmutableNamesake(target, f) }) {
		r.Query = fmt.Sprintf("SELECT pg_catalog.bool_or(%s) IS TRUE FROM (SELECT %s FROM (SELECT %s) given OFFSET 0) %s",
			condition, strings.Join(values, ", "), strings.Join(arrays, ", "), schema.Quote(part.Name.Name))
	}
	return r
}

// calledBy returns the functions that deparsed SQL names, with their overloads.
func calledBy(c *schema.Catalog, text string) []*schema.Function {
	names := mentions(text)
	return slices.DeleteFunc(slices.Clone(c.Functions), func(f *schema.Function) bool { return !slices.Contains(names, f.Name) })
}

func hasImmutableNamesake(c *schema.Catalog, f *schema.Function) bool {
	return slices.ContainsFunc(c.Functions, func(other *schema.Function) bool { return other.Name == f.Name && other.Volatility == "i" })
}

// reachedFrom returns all the functions that deparsed SQL may come to call. In a body, any word may be a call.
func reachedFrom(c *schema.Catalog, text string) []*schema.Function {
	reached := calledBy(c, text)
	for i := 0; i < len(reached); i++ {
		words := wordsOf(reached[i].Definition)
		for _, f := range c.Functions {
			if words[f.Name.Name] && !slices.Contains(reached, f) {
				reached = append(reached, f)
			}
		}
	}
	return reached
}
