package views

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A session chooses how values print and how text is read, and some of its choices lose
// information. So generated code makes text only through runtime_values.sql, and tells
// whole rows apart by their binary form.

// unsteady matches the types whose text a session may read in a way of its own. One with a schema may hold any of the others.
var unsteady = lazy.Compile(`^(money|xml|reg)|[.\]]`)

// unpacked reads text that tine_run.pack could have written.
func unpacked(text, kind string) string {
	if !unsteady.MatchString(kind) {
		return schema.Cast(text, kind)
	}
	return fmt.Sprintf("tine_run.unpack(%s, NULL::%s)", text, kind)
}

// fresh calls a STABLE function on everything committed so far. It is for the
// body of a VOLATILE function, where READ COMMITTED does that by itself.
func fresh(result, function string, args ...string) string {
	spelled := slices.Clone(args)
	for i, arg := range args {
		spelled[i] = "'NULL'"
		if arg != "NULL" {
			spelled[i] = "tine_run.as_sql(" + arg + ")"
		}
	}
	query := fmt.Sprintf("format('SELECT tine_run.pack(%s(%s))', %s)", function, strings.Repeat(",%s", len(args))[1:], strings.Join(spelled, ", "))
	return fmt.Sprintf("(CASE WHEN tine_run.read_committed() THEN %s(%s) ELSE %s END)", function, strings.Join(args, ", "), unpacked("tine_run.latest("+query+")", result))
}

// Image is the same for two rows of a table exactly if they hold the same values. pattern is as for each.
func (t table) Image(pattern string) string {
	values := make([]string, len(t.Columns))
	for i, c := range t.All() {
		values[i] = each([]*schema.Column{c}, pattern, "")
		if !t.sends(c) {
			values[i] = "tine_run.pack(" + values[i] + ")"
		}
	}
	return "pg_catalog.record_send(ROW(" + strings.Join(values, ", ") + "))"
}

// sends reports whether a column surely has a binary form.
func (t table) sends(c *schema.Column) bool {
	if !strings.Contains(c.Stored, ".") {
		return !strings.HasPrefix(c.Stored, "aclitem") && !strings.HasPrefix(c.Stored, "gtsvector")
	}
	return slices.ContainsFunc(t.b.Catalog.Types, func(e *schema.Type) bool { return e.Kind == "e" && e.Schema+"."+e.Name.Name == c.Stored })
}

// Same is true if two rows of a table are one: they have the same key or, without one, the same values.
// If the key has an index, its form keeps PostgreSQL from hashing, so that it looks one up for each other in turn.
func (b *Builder) Same(t *schema.Table, one, other string) string {
	if !b.LooksUp(t) {
		return b.table(t).same(one, other)
	}
	return each(t.KeyColumns(), one+".@name @equal ANY (ARRAY["+other+".@name])", " AND ")
}

// LooksUp reports whether Same has that form.
func (b *Builder) LooksUp(t *schema.Table) bool {
	key := t.KeyColumns()
	return len(key) > 0 && !t.Private && !slices.ContainsFunc(key, func(c *schema.Column) bool { return c.Extra || strings.HasSuffix(c.Stored, "]") })
}

func (t table) same(a, b string) string {
	if len(t.Key) > 0 {
		return each(t.Keys(), a+".@name @equal "+b+".@name", " AND ")
	}
	return fmt.Sprintf("pg_catalog.num_nulls(%s) = 0 AND %s = %s", b, t.Image(a+".@name"), t.Image(b+".@name"))
}

// unhashable matches the types, PostgreSQL's and its extensions', that have a b-tree class but no hash class.
var unhashable = lazy.Compile(`^(bit|money|tsvector|tsquery)\b|\.(ltree|cube|seg|ean13|is[bms]n(13)?|upc)\b`)

// hashedByExtension matches the types with an equality of their own that are known to have a hash function.
var hashedByExtension = lazy.Compile(`\.(citext|hstore)$`)

func hashable(c *schema.Column) bool { return c == nil || hashableUnder(c, c.Equal) }

// hashableUnder takes the column's equality, if that is known. A column that is left out of a hash only makes a lock wider.
func hashableUnder(c *schema.Column, equal string) bool {
	return c == nil || !unhashable.MatchString(c.Stored) &&
		(equal == "" || strings.HasPrefix(equal, "OPERATOR(pg_catalog.") || hashedByExtension.MatchString(c.Stored))
}

// Hash stands for a row in locks. Without a key, equal rows share one.
func (t table) Hash(row string) string {
	values := t.Image(row + ".@name")
	if len(t.Key) > 0 {
		var keys []string
		for _, c := range t.Keys() {
			if hashable(c) {
				keys = append(keys, forHash(c, row+"."+schema.Quote(c.Name)))
			}
		}
		values = strings.Join(keys, ", ")
	}
	if values == "" {
		return "2"
	}
	return hashOf(values)
}

// forHash lets hashOf take a value of an extension's type, whose old versions have only the plain hash function.
// c is nil for an expression of such a type.
func forHash(c *schema.Column, value string) string {
	if c == nil || hashedByExtension.MatchString(strings.TrimSuffix(c.Stored, "[]")) {
		return "pg_catalog.hash_record(ROW(" + value + "))"
	}
	return value
}

func hashOf(values string) string { return "hash_record_extended(ROW(" + values + "), 0)" }

// Recorded lists the columns of a row r of the history. That may hold NULL for a virtual column, as when its
// expression failed, so a NULL is computed again, and fails as it would have on main.
func (t table) Recorded() string {
	values := make([]string, len(t.Columns))
	for i, c := range t.All() {
		values[i] = inMain(c)
		if c.Generated == "v" && !c.Extra {
			values[i] = fmt.Sprintf("coalesce(%s, (%s)::%s)", values[i], t.ofRecorded(c.Default), c.Stored)
		}
	}
	return strings.Join(values, ", ")
}

func inMain(c *schema.Column) string { return each([]*schema.Column{c}, "@main", "") }

// ofRecorded translates one of the table's expressions for a row r of the history.
func (t table) ofRecorded(sql string) string {
	return t.b.translator.Expression(sql, t.Table, func(reference []string) string {
		if reference[0] == "tableoid" {
			return t.holderBy(t.ofRecorded, "oid", partitionOID)
		}
		return inMain(t.Column(reference[0]))
	})
}
