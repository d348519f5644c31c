package ddl

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// rebuild copies a table's rows to new side tables, for a change that the old ones cannot follow.
type rebuild struct {
	from, to *schema.Table
	values   map[string]string // by column of to, over the columns of from; the rest take their defaults
	first    bool              // its rows are about to be deleted
}

func newField() string { return "x" + strings.ToLower(rand.Text()[:12]) }

func (e *evolution) evolveTable(ctx context.Context, next, original, before, after *schema.Table) error {
	next.Columns = slices.Clone(after.Columns)
	if err := e.identifyPartitions(ctx, next, original); err != nil {
		return err
	}
	if err := cmp.Or(e.checkRowTypes(before, after), checkWholeRows(before, after), e.checkLostTypes(before, after), e.anchorHashes(ctx, next, after)); err != nil {
		return err
	}
	e.carryTrimmings(next, original, before)
	if original == nil {
		for i := range next.Columns {
			e.bindType(&next.Columns[i])
		}
		if _, from := e.counterpartsOf(after.OID); from != nil {
			return e.detach(ctx, next, from)
		}
		if e.fill != "" {
			e.last = append(e.last, Step{SQL: "INSERT INTO " + next.SQL() + " " + e.fill, Counts: true})
		}
		return e.createSideTable(ctx, next)
	}
	if original.HasRules || original.Inherited || len(original.Inherits) > 0 {
		return refuse("changing table %q, which has rules or inheritance, is not supported", original.Name.Name)
	}
	if original.RowSecurity && !before.RowSecurity { // an early release described no trimmings
		return refuse("this part of the schema cannot be changed")
	}
	if isForced(original) && !original.Secured && !isForced(next) { // the branch would read what main hides from the owner
		return refuse("lifting the forced row security of table %q is not supported", original.Name.Name)
	}
	if err := e.checkUnenforced(original); err != nil {
		return err
	}
	next.ID, next.Family, next.Private, next.Emptied = original.ID, original.Family, original.Private, original.Emptied
	next.Indexes = stable(after.Indexes, before.Indexes, original.Indexes, func(i schema.Index) string { return i.Name })
	carrySwitches(next, original, e.renames)
	e.forgetChecks(before, after)
	next.Checks = stable(after.Checks, before.Checks, original.Checks, func(c schema.Check) string { return c.Name })

	r := rebuild{from: original, to: next, values: map[string]string{}}
	copies := !e.renames && recomputesPartition(before, after)
	var added []*schema.Column
	for i := range next.Columns {
		c := &next.Columns[i]
		e.bindType(c)
		j := slices.IndexFunc(before.Columns, func(was schema.Column) bool { return was.Field == c.Field })
		if j < 0 {
			c.Field, c.Extra, c.Missing, c.Equal = newField(), true, e.missing[&after.Columns[i]], ""
			added = append(added, c)
			if c.Missing != "" {
				r.values[c.Name] = "CAST(" + c.Missing + " AS " + declared(c) + ")"
			}
			if slices.Contains(e.addedNull, c.Name) && c.Default != "" && c.Identity == "" && c.Type == c.Stored { // the default is only for later rows
				r.values[c.Name] = "CAST(NULL AS " + declared(c) + ")"
				continue
			}
			if c.Missing == "" && slices.Contains(e.redefaulted, c.Name) { // existing rows take the default with which it was added
				return refuse("adding column %q with no constant default, and changing its default or identity in the same statement, is not supported", c.Name)
			}
			if c.Default == "" && c.Type != c.Stored { // its domain may forbid nulls
				e.last = append(e.last, Step{SQL: fmt.Sprintf("SELECT CAST(CAST(NULL AS %s) AS %s) FROM %s LIMIT 1", after.Columns[i].Stored, declared(c), next.SQL())})
			}
			copies = copies || c.Missing == "" && (c.Identity != "" || c.Default != "" && !strings.HasPrefix(c.Default, "NULL::"))
			continue
		}
		copies = !e.carryColumn(r, c, &original.Columns[j], &before.Columns[j], after.OID == e.converted) || copies
	}
	if !carryKey(next, original) || copies {
		next.Key = after.Key
		for i := range next.Columns {
			next.Columns[i].Equal = after.Columns[i].Equal
		}
		empty, err := e.relyOnEmpty(ctx, original)
		if err != nil {
			return err
		} else if empty {
			return e.replaceSideTable(ctx, next)
		}
		e.validate(before, after, true)
		return e.rebuild(ctx, r)
	}
	if e.attached != nil && e.attached.to == next {
		e.last = append(e.last, e.attached.validations(e.after, after)...)
	} else if !e.renames {
		if err := e.validateUnlessEmpty(ctx, original, before, after); err != nil {
			return err
		}
	}
	return e.fitSideTable(ctx, next, original, added)
}

// forgetChecks drops what the transaction has put off for the foreign keys that a cascade has taken from a table.
func (e *evolution) forgetChecks(before, after *schema.Table) {
	for _, p := range partsOf(before) {
		if e.cascades && p.key != nil && !slices.ContainsFunc(partsOf(after), func(kept part) bool { return kept.id() == p.id() }) {
			e.trusted = append(e.trusted, Step{SQL: fmt.Sprintf(
				"DELETE FROM tine_run.events WHERE xact = pg_current_xact_id() AND rule = %s AND name = %s",
				schema.Literal(p.name), schema.Literal("child "+p.on.SQL()+p.name))})
		}
	}
}

// stable keeps the original text of what the statement left alone. Deparsing what was deparsed may change it.
func stable[T any](after, before, original []T, name func(T) string) []T {
	kept := slices.Clone(after)
	for i, item := range after {
		j := slices.IndexFunc(original, func(o T) bool { return name(o) == name(item) })
		if j >= 0 && slices.ContainsFunc(before, func(was T) bool { return reflect.DeepEqual(was, item) }) {
			kept[i] = original[j]
		}
	}
	return kept
}

func (e *evolution) identifyPartitions(ctx context.Context, next, original *schema.Table) (err error) {
	next.Partitions = slices.Clone(next.Partitions)
	for i := range next.Partitions {
		p := &next.Partitions[i]
		trial, from := e.counterpartsOf(p.OID)
		switch {
		case from == nil:
			if p.OID, err = e.newOID(ctx); err != nil {
				return err
			}
		case trial.OID == p.OID:
			if err := e.attach(next, p, from); err != nil {
				return err
			}
		case trial.Partition(p.Name) == nil:
			return refuse("renaming a partition is not supported")
		default:
			was := from.Partition(p.Name)
			p.OID = was.OID
			if len(was.Columns) > 0 && !slices.Equal(was.Columns, trial.Partition(p.Name).Columns) {
				p.Columns = was.Columns // they are in an order of its own, which a scratch database is not given
			}
		}
	}
	if original != nil {
		for _, p := range original.Partitions {
			if next.Partition(p.Name) == nil && p.PartitionBy == "" {
				e.first = append(e.first, Step{SQL: "DELETE FROM " + p.SQL(), Moves: original.ID})
			}
		}
	}
	return nil
}

// anchorHashes gives each table that is partitioned by hash an empty real one, since its partitions' constraints name it by OID.
func (e *evolution) anchorHashes(ctx context.Context, next, after *schema.Table) error {
	for _, parent := range after.Parts() {
		if !strings.HasPrefix(parent.PartitionBy, "HASH") {
			continue
		}
		anchor, err := e.annex(ctx, parent.Name.Name)
		if err != nil {
			return err
		}
		create := createTable(&schema.Table{Object: schema.Object{Name: *anchor}, Columns: after.Columns, PartitionBy: parent.PartitionBy})
		if pure, err := e.create(ctx, *anchor, create); err != nil || !pure {
			return cmp.Or(err, error(refuse("hash partitions of a table that calls the schema's own functions are not supported")))
		}
		var oid uint32
		if err := e.tx.QueryRow(ctx, `SELECT $1::text::regclass::oid`, anchor.SQL()).Scan(&oid); err != nil {
			return err
		}
		const call = "satisfies_hash_partition('%d'"
		for i, p := range next.Partitions {
			next.Partitions[i].Constraint = strings.ReplaceAll(p.Constraint, fmt.Sprintf(call, parent.OID), fmt.Sprintf(call, oid))
		}
	}
	return nil
}

// checkRowTypes refuses to add a column that holds a table's rows, or to change the columns of a table whose rows one holds.
func (e *evolution) checkRowTypes(before, after *schema.Table) error {
	for _, table := range e.after.Tables {
		for _, c := range table.Columns {
			for _, name := range mentions(c.Type) {
				isNew := table == after && (before == nil || before.ColumnByID(c.Field) == nil || before.ColumnByID(c.Field).Type != c.Type)
				isRow := e.after.Table(name) != nil || slices.ContainsFunc(e.after.Views, func(v *schema.View) bool { return v.Name == name })
				if isRow && isNew || name == after.Name && before != nil && !reflect.DeepEqual(before.Columns, after.Columns) {
					return refuse("changing column %q or the table whose rows it holds is not supported", c.Name)
				}
			}
		}
	}
	return nil
}

// checkLost refuses a definition that names a type of which main could keep no copy. It would be taken for text.
func (e *evolution) checkLost(text string) error {
	for _, name := range mentions(text) {
		if move := e.Catalog.Whereabouts(schema.MovedType, name); move != nil && move.Lost {
			return refuse("using type %s, which main has dropped or moved with its extension, is not supported", name.Display())
		}
	}
	return nil
}

// checkLostTypes does so for the types that a statement gives to a table's columns. Before may be nil.
func (e *evolution) checkLostTypes(before, after *schema.Table) (err error) {
	for _, c := range after.Columns {
		if before == nil || !slices.ContainsFunc(before.Columns, func(was schema.Column) bool { return was.Type == c.Type }) {
			err = cmp.Or(err, e.checkLost(c.Type))
		}
	}
	return err
}

// bindType points a column at the real types of a branch's own.
func (e *evolution) bindType(c *schema.Column) {
	if real := Realize(e.next, c.Type); real != c.Type {
		c.Declared, c.Type = c.Type, real
	}
	c.Stored, c.Collation = Realize(e.next, c.Stored), Realize(e.next, c.Collation)
}

// carryColumn gives c the place in the side tables that it had, and reports whether its values can stay there.
func (e *evolution) carryColumn(r rebuild, c, original, before *schema.Column, named bool) bool {
	recomputed := c.Generated != "" && c.Default != before.Default && !e.renames
	if c.Default == before.Default {
		c.Default = original.Default
	}
	c.ID, c.Missing, c.Equal = r.from.ColumnID(original), original.Missing, original.Equal
	using, converts := e.using[before.Name]
	converts = converts && named
	r.values[c.Name] = schema.Quote(before.Name)
	if converts {
		r.values[c.Name] = using
	}
	c.Converted = original.Converted
	if converts && !e.casts[before.Name] {
		c.Converted = newField()
	}
	retyped := !e.renames && (declared(c) != before.Type || c.Collation != before.Collation)
	if recomputed || converts && !e.casts[before.Name] || retyped && !widens(before.Type, declared(c)) {
		return false
	}
	if retyped {
		readThrough(c, original)
	} else {
		c.Field, c.Extra, c.Was, c.Convert, c.Stored = original.Field, original.Extra, original.Was, original.Convert, original.Stored
	}
	return true
}

// readThrough has a column read the values of a narrower one in the rows that were written before it.
func readThrough(c, narrower *schema.Column) {
	c.Field, c.Extra, c.Was, c.Convert = newField(), true, narrower, []string{"", ""}
}

// Widened returns main's column as a branch stores it that has had a narrower one. It is false if it is no such column.
func Widened(c schema.Column, had *schema.Column) (schema.Column, bool) {
	fits := c.Was == nil && c.Equal == "" && c.Generated+had.Generated == "" && c.Converted == had.Converted &&
		declared(had) != declared(&c) && widens(declared(had), declared(&c))
	readThrough(&c, had)
	return c, fits
}

// carryKey keeps the columns by which the side tables know a row, and reports whether they still can.
func carryKey(next, original *schema.Table) bool {
	if len(original.Key) == 0 && original.Private {
		return len(next.Key) == 0
	}
	next.Key = nil
	for _, was := range original.KeyColumns() {
		c := next.ColumnByID(original.ColumnID(was))
		if c == nil || c.Extra {
			return false
		}
		next.Key = append(next.Key, c.Name)
	}
	return next.Key == nil || slices.ContainsFunc(next.Indexes, func(index schema.Index) bool { return isKey(next, &index, next.Key) })
}
