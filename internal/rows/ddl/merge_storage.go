package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// One object can be stored in several ways: a branch keeps its own tables, columns and types apart, and a merge into
// main makes them anew. When the three sides of a Merge do not descend from each other, that must not pass for a change.

// Restate rewrites Ours and Base so that whatever they share with the target, or with each other, is stored as it is there.
func (m *Merge) Restate() {
	base, ours := *m.Base, *m.Ours
	base.Tables, ours.Tables = slices.Clone(base.Tables), slices.Clone(ours.Tables)
	for i, b := range m.Base.Tables {
		if t := schema.Counterpart(m.Theirs.Tables, b); m.ToBranch && t != nil && Related(b, t) {
			base.Tables[i] = storedAs(b, b, t)
		}
		if j := slices.IndexFunc(ours.Tables, func(o *schema.Table) bool { return o.Serial() == b.Serial() }); j >= 0 && Related(ours.Tables[j], b) {
			ours.Tables[j] = storedAs(ours.Tables[j], b, base.Tables[i])
		}
	}
	ours.Views = twins(m, m.Base.Views, ours.Views, m.Theirs.Views, true)
	ours.Functions = twins(m, m.Base.Functions, ours.Functions, m.Theirs.Functions, true)
	ours.Sequences = twins(m, m.Base.Sequences, ours.Sequences, m.Theirs.Sequences, true)
	ours.Types = twins(m, m.Base.Types, ours.Types, m.Theirs.Types, !m.ToBranch)
	base.Views = twins(m, m.Base.Views, m.Base.Views, m.Theirs.Views, true)
	m.Base, m.Ours = &base, &ours
}

// Related reports whether two generations of a table have keys and values that mean the same.
func Related(a, b *schema.Table) bool { return a.Continues(b) || b.Continues(a) }

// storedAs returns t in the side tables of like. So is each column that holds what it does in base, and there what it does in like.
func storedAs(t, base, like *schema.Table) *schema.Table {
	stored := *t
	stored.ID, stored.Family, stored.Private, stored.OID, stored.Origin = like.ID, like.Family, like.Private, like.OID, like.Origin
	stored.Columns = slices.Clone(t.Columns)
	for i := range stored.Columns {
		c := &stored.Columns[i]
		c.ID = t.ColumnID(c)
		was, l := base.ColumnByID(c.ID), like.ColumnByID(c.ID)
		if (sameValues(t, c, base, was) || bypasses(c, was)) && sameValues(base, was, like, l) {
			storeAs(c, l)
		} else if sameValues(base, was, like, l) {
			c.Was = computedFrom(c.Was, was, l)
		}
	}
	return &stored
}

// computedFrom returns a chain of Was with like in the place of was, if it has that.
func computedFrom(chain, was, like *schema.Column) *schema.Column {
	if chain == nil {
		return nil
	} else if chain.Field == was.Field {
		return like
	}
	link := *chain
	link.Was = computedFrom(chain.Was, was, like)
	return &link
}

// Reading returns a merged column as it must be stored to read what a branch has written under another definition of it.
// It is false if there is no way. A type of a branch's own is left to rebind.
func Reading(c schema.Column, had *schema.Column) (schema.Column, bool) {
	for link := &c; link != nil; link = link.Was {
		if link.Field == had.Field {
			return c, true
		}
	}
	switch {
	case c.Declared != "" || had.Declared != "":
		return c, Root(&c).Field == Root(had).Field
	case c.Generated != "":
		return c, false
	case c.Type == had.Type && c.Collation == had.Collation:
		storeAs(&c, had)
		return c, true
	}
	readThrough(&c, had)
	return c, c.Equal == "" && widens(had.Type, c.Type)
}

func storeAs(c, like *schema.Column) {
	c.Field, c.Type, c.Declared, c.Stored, c.Converted = like.Field, like.Type, like.Declared, like.Stored, like.Converted
	c.Extra, c.Missing, c.Was, c.Convert = like.Extra, like.Missing, like.Was, like.Convert
}

// sameValues reports whether two columns have one type, and neither is computed from the other.
func sameValues(at *schema.Table, a *schema.Column, bt *schema.Table, b *schema.Column) bool {
	if a == nil || b == nil || declared(a) != declared(b) || a.Collation != b.Collation {
		return false
	}
	return at.ID != bt.ID || a.Field == b.Field || Root(a).Field != Root(b).Field
}

// bypasses reports whether a column lacks only the field in which base holds its values as a branch's copy of an enum.
// So it is with main's, once that branch has landed. Versions written under base cannot be read without that field.
func bypasses(c, base *schema.Column) bool {
	if base == nil || declared(c) != declared(base) || c.Converted != base.Converted || Root(c).Stored != Root(base).Stored {
		return false
	}
	for from := c; from != nil; from = from.Was {
		if from.Field == base.Field {
			return false
		}
	}
	held, _ := schema.SplitName(base.Stored)
	return base.Was != nil && (held.Annexed() || base.Stored == Root(base).Stored) && c.Collation == base.Collation
}

// Recomputed reports whether two generations of a generated column have other expressions, beyond the names of columns.
func Recomputed(at *schema.Table, a *schema.Column, bt *schema.Table, b *schema.Column) bool {
	return a.Generated != "" && b.Generated != "" && withColumnIDs(at, a.Default) != withColumnIDs(bt, b.Default)
}

// withColumnIDs spells an expression over a table in a way that no rename of a column changes.
func withColumnIDs(table *schema.Table, text string) string {
	return anyName.ReplaceAllStringFunc(text, func(word string) string {
		if c := table.Column(unquote(word)); c != nil {
			return table.ColumnID(c)
		}
		return word
	})
}

// Outdated reports whether a column has the copy that main kept of a type when it changed it, where catalog has a later one.
func Outdated(catalog *schema.Catalog, c *schema.Column) bool {
	held, _ := schema.SplitName(c.Type)
	meant, _ := schema.SplitName(declared(c))
	return strings.HasPrefix(held.Schema, "tine_was_") && slices.ContainsFunc(catalog.Types, func(t *schema.Type) bool { return t.Name == meant && t.Home() != held })
}

// Root returns the column from which c is computed, or c itself.
func Root(c *schema.Column) *schema.Column {
	for c.Was != nil {
		c = c.Was
	}
	return c
}

// twins returns ours, with each object that it has not changed replaced by the one that the target, or else the base, has
// made of it. One that it has changed is a conflict, unless it can take its twin's place.
func twins[T interface {
	schema.Described
	object
}](m *Merge, base, ours, theirs []T, replaceable bool) []T {
	var none T
	ours = slices.Clone(ours)
	for i, o := range ours {
		b, t := schema.Counterpart(base, o), schema.Counterpart(theirs, o)
		switch {
		case b == none || o.Head().OID == b.Head().OID && o.Head().OID == cmp.Or(t, b).Head().OID:
		case define(o) != define(b):
			if t != none && !replaceable && o.Head().OID != t.Head().OID {
				m.unfit = append(m.unfit, signature(o))
			}
		case t != none && define(t) == define(b):
			ours[i] = t
		default:
			ours[i] = b
		}
	}
	return ours
}

// keepStorage leaves the target, a branch, drawing from the sequences that it has, whatever their definitions become.
// It keeps its own copy of a type too, unless that changes.
func (m *Merge) keepStorage(merged *schema.Catalog) {
	for i, s := range merged.Sequences {
		if theirs := schema.Counterpart(m.Theirs.Sequences, s); theirs != nil && theirs.OID != s.OID {
			merged.Sequences[i] = s.DrawingFrom(theirs)
		}
	}
	for i, t := range merged.Types {
		if theirs := schema.Counterpart(m.Theirs.Types, t); theirs != nil && theirs != t && !theirs.Inherited() && define(theirs) == define(t) {
			merged.Types[i] = theirs
		}
	}
}

// checkStorage reports what the source has changed or used in its own copy of a type, where the target has another.
func (m *Merge) checkStorage(merged *schema.Catalog) {
	const advice = "; fork main afresh, and make the change there"
	for _, label := range m.unfit {
		m.conflict("", label, "the source has changed its own copy of this, and the target has another"+advice, "", "", "", false, false)
	}
	for _, enum := range merged.Types {
		if m.ToBranch {
			m.checkRelabelled(merged, enum, m.Ours)
			m.checkRelabelled(merged, enum, m.Theirs)
			m.checkContainers(merged, enum, m.Ours, m.Theirs)
			m.checkContainers(merged, enum, m.Theirs, m.Ours)
		}
	}
	for _, table := range merged.Tables {
		for _, c := range table.Columns {
			name, _ := schema.SplitName(declared(&c))
			if !m.ToBranch || c.Declared == "" || c.Declared == c.Type {
				continue
			}
			if slices.ContainsFunc(merged.Types, func(t *schema.Type) bool { return t.Name == name && t.Real == nil && t.Origin != nil }) {
				m.conflict(table.Display(), "column "+c.Name, "it has the source's own copy of its type, and the target has main's"+advice, "", defineColumn(&c), "", false, false)
			}
		}
	}
}

// checkRelabelled reports the columns that one side has added or stored anew with an enum's old labels, if the other has both renamed
// and added some. Labels are matched by their places, so nothing then says what those values have become.
func (m *Merge) checkRelabelled(merged *schema.Catalog, enum *schema.Type, side *schema.Catalog) {
	base, had := schema.Counterpart(m.Base.Types, enum), schema.Counterpart(side.Types, enum)
	if base == nil || had == nil || enum.Real == nil && had.Inherited() || len(base.Labels) == len(enum.Labels) ||
		!slices.ContainsFunc(had.Labels, func(label string) bool { return !slices.Contains(enum.Labels, label) }) {
		return
	}
	for _, table := range side.Tables {
		was := cmp.Or(schema.Counterpart(m.Base.Tables, table), &schema.Table{})
		for _, c := range table.Columns {
			id := table.ColumnID(&c)
			now, ours := counterColumn(merged, table, id), counterColumn(m.Ours, table, id)
			rebound := now != nil && now.Was != nil && now.Was.Field == c.Field && ours != nil && ours.Field != now.Field && side == m.Theirs
			if name, _ := schema.SplitName(declared(&c)); name == had.Name && (was.ColumnByID(id) == nil || rebound) {
				m.conflict(table.Display(), "column "+c.Name, "the other side has both renamed and added labels of its type; make one side's changes on a fork of the other",
					"", defineColumn(&c), define(enum), false, false)
			}
		}
	}
}

// checkContainers reports the domains and composite types that one side has made out of a type which the other has changed.
// A change gives a branch another real type, and theirs would go on holding the old one.
func (m *Merge) checkContainers(merged *schema.Catalog, part *schema.Type, side, other *schema.Catalog) {
	had := schema.Counterpart(side.Types, part)
	if m.Joining || had == nil || had.Home() == part.Home() || had.Definition == part.Definition || part.Kind == "e" && slices.Equal(had.Labels, part.Labels) {
		return
	}
	names := madeFrom(side.Types, had.Name)[1:]
	for _, made := range side.Types {
		if !slices.Contains(names, made.Name) || schema.Counterpart(other.Types, made) != nil {
			continue
		}
		if now := schema.Counterpart(merged.Types, made); now != nil && now.Home() == made.Home() {
			detail := "it contains type " + part.Display() + ", which the other side has changed; make it on a fork that has that change"
			m.conflict("", "type "+made.Display(), detail, "", define(made), define(part), false, false)
		}
	}
}

// HasComputed reports whether one side's table has an index that computes what an index of merged does, beyond the names of columns and functions.
func HasComputed(side, merged *schema.Catalog, table *schema.Table, index schema.Index) bool {
	spell := func(c *schema.Catalog, t *schema.Table, index schema.Index) string {
		return withColumnIDs(t, replaceNames(index.Computable(), func(text string) string {
			name, _ := schema.SplitName(text)
			if i := slices.IndexFunc(c.Functions, func(f *schema.Function) bool { return f.Name == name }); i >= 0 {
				return cmp.Or(schema.Counterpart(merged.Functions, c.Functions[i]), c.Functions[i]).SQL()
			}
			return text
		}))
	}
	had, text := schema.Counterpart(side.Tables, table), spell(merged, table, index)
	return had != nil && slices.ContainsFunc(had.Parts(), func(part schema.Partition) bool {
		return slices.ContainsFunc(part.Indexes, func(own schema.Index) bool { return spell(side, had, own) == text })
	})
}

// counterColumn finds a column of a table in another catalog, or returns nil.
func counterColumn(c *schema.Catalog, table *schema.Table, id string) *schema.Column {
	return cmp.Or(schema.Counterpart(c.Tables, table), &schema.Table{}).ColumnByID(id)
}
