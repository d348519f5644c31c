package ddl

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// PostgreSQL cannot take a column from a view, make a column generated, or put one back where it was. A revert
// needs all three. So it cuts main's own view or column loose from its identity: that one is dropped, and another made.

// Remade lists, by serial, what a merge makes again: a view, or the columns of a table with these IDs.
type Remade map[uint32][]string

// Narrowed returns the serials of main's views that have more columns than in merged.
func Narrowed(main, merged *schema.Catalog) (serials []uint32) {
	for _, view := range main.Views {
		if next := schema.Counterpart(merged.Views, view); next != nil && view.Kind == "v" && len(next.Columns) < len(view.Columns) {
			serials = append(serials, view.Serial())
		}
	}
	return serials
}

// Misplaced returns the columns of main's table that must become generated, and the others that
// followed one of those, or one that comes back, in the table as it was before.
func Misplaced(before, main, merged *schema.Table) (generated, following []string) {
	behind := false
	for _, c := range before.Columns {
		id := before.ColumnID(&c)
		now, next := main.ColumnByID(id), merged.ColumnByID(id)
		switch {
		case next == nil:
		case now == nil:
			behind = true
		case now.Generated == "" && next.Generated != "":
			behind, generated = true, append(generated, id)
		case behind:
			following = append(following, id)
		}
	}
	return generated, following
}

// broughtBack reports whether ours has a column that a branch's table lacks ahead of one that the branch has not added, as only a revert leaves it.
func broughtBack(ours, t *schema.Table) bool {
	_, following := Misplaced(ours, t, ours)
	return slices.ContainsFunc(following, func(id string) bool { return !t.ColumnByID(id).Extra })
}

// Reordered returns a table whose columns are in the order that they had before. Any others follow.
func Reordered(before, t *schema.Table) *schema.Table {
	place := func(c schema.Column) int {
		i := slices.IndexFunc(before.Columns, func(was schema.Column) bool { return before.ColumnID(&was) == t.ColumnID(&c) })
		return (i + len(before.Columns) + 1) % (len(before.Columns) + 1)
	}
	order := func(a, b schema.Column) int { return cmp.Compare(place(a), place(b)) }
	if slices.IsSortedFunc(t.Columns, order) {
		return t
	}
	sorted := *t
	sorted.Columns = slices.SortedStableFunc(slices.Values(t.Columns), order)
	return &sorted
}

// Untied returns, by OID, the origins under which nothing knows those of main's any longer.
func (r Remade) Untied(main *schema.Catalog) map[uint32]*schema.Origin {
	origins := map[uint32]*schema.Origin{}
	for _, o := range objectsOf(main) {
		ids := r[o.Head().Serial()]
		if ids == nil {
			continue
		}
		origin := *cmp.Or(o.Head().Origin, &schema.Origin{OID: o.Head().OID})
		origins[o.Head().OID] = &origin
		table, ok := o.(*schema.Table)
		if !ok {
			origin.OID = math.MaxUint32 - uint32(len(origins))
			continue
		}
		columns := map[string]string{}
		maps.Copy(columns, origin.Columns)
		for _, id := range ids {
			columns[table.ColumnByID(id).Field] = "former " + id
		}
		origin.Columns = columns
	}
	return origins
}

// Restorable leaves out of some trimmings the indexes that were never finished, and puts each of the rest after what it rests on.
func Restorable(trimmings []string) []string {
	statements := slices.DeleteFunc(Uncarried(trimmings), func(statement string) bool {
		return strings.HasPrefix(statement, "CREATE INDEX ") || strings.HasPrefix(statement, "CREATE UNIQUE INDEX ") ||
			strings.HasPrefix(statement, "ALTER TABLE ONLY ") && strings.Contains(statement, " ADD CONSTRAINT ")
	})
	for _, t := range carried(&schema.Table{Trimmings: trimmings}) {
		statements = append(statements, t.statement())
	}
	return statements
}

// LostTrimmings returns those of ours that no merge carries, and that main lacks now, because base had lost them, or because
// the merge has made something again since found. A rename changes their text, but not their number.
func LostTrimmings(ours, base, found, now *schema.Catalog) (statements []string) {
	of := func(o object) []string { return Uncarried(trimmingsOf(o)) }
	bases, founds, nows := bySerial(base), bySerial(found), bySerial(now)
	for _, o := range objectsOf(ours) {
		serial := o.Head().Serial()
		if nows[serial] == nil {
			continue
		}
		wanted, inBase, had, has := of(o), of(bases[serial]), of(founds[serial]), of(nows[serial])
		for _, statement := range Restorable(wanted) {
			dropped := len(inBase) < len(wanted) && !slices.Contains(inBase, statement)
			if !slices.Contains(has, statement) && (dropped || len(has) < len(had) && slices.Contains(had, statement)) {
				statements = append(statements, statement)
			}
		}
	}
	return statements
}

// TakesOver reports whether a sequence of later has the name of one of earlier, or feeds a column that it fed, or that column's namesake.
func TakesOver(earlier *schema.Catalog, old *schema.Sequence, later *schema.Catalog, made *schema.Sequence) bool {
	fed := func(c *schema.Catalog, s *schema.Sequence) (columns []string) {
		for _, t := range c.Tables {
			for _, column := range t.Columns {
				if column.Sequence != nil && *column.Sequence == s.Name || slices.Contains(mentions(column.Default), s.Name) {
					columns = append(columns, fmt.Sprint(t.Serial(), " ", t.ColumnID(&column)), t.SQL()+"."+column.Name)
				}
			}
		}
		return columns
	}
	before := fed(earlier, old)
	return old.Name == made.Name || slices.ContainsFunc(fed(later, made), func(column string) bool { return slices.Contains(before, column) })
}
