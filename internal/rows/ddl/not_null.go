package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// From PostgreSQL 18 on, a column's NOT NULL is a constraint with a name. Older descriptions lack it, so it is no part
// of a column's definition: if it were, main would seem to have changed every table under the forks that have those.

// inlineNotNull returns what follows a column in CREATE TABLE. One that is unproven must wait for the rows.
func inlineNotNull(c *schema.Column) string {
	if !c.NeverNull() {
		return ""
	}
	text := " NOT NULL"
	if c.Required.Name != "" {
		text = " CONSTRAINT " + schema.Quote(c.Required.Name) + text
	}
	if c.Required.NoInherit {
		text += " NO INHERIT"
	}
	return text
}

// beginsNotNull reports whether a new column can have its NOT NULL at once, for which PostgreSQL reads no row: they all get one constant.
func beginsNotNull(c *schema.Column) bool {
	return c.NeverNull() && c.Generated == "" && strings.HasPrefix(c.Missing, "E'")
}

// addNotNull returns the statement that gives a column of a table its NOT NULL.
func addNotNull(table schema.Name, c *schema.Column) string {
	if c.Required.Name == "" {
		return fmt.Sprintf("ALTER TABLE %s ALTER COLUMN %s SET NOT NULL", table.SQL(), schema.Quote(c.Name))
	}
	text := fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s NOT NULL %s", table.SQL(), schema.Quote(c.Required.Name), schema.Quote(c.Name))
	if c.Required.NoInherit {
		text += " NO INHERIT"
	}
	if c.Required.Unproven {
		text += " NOT VALID"
	}
	return text
}

// liftUnproven drops each NOT NULL of a table that its old rows may break, until they have landed again. It returns the table as it then is.
func (b *builder) liftUnproven(was, t *schema.Table) *schema.Table {
	lifted := *was
	lifted.Columns = slices.Clone(was.Columns)
	for i := range lifted.Columns {
		c := &lifted.Columns[i]
		if next := t.ColumnByID(was.ColumnID(c)); c.NotNull && next != nil && next.NotNull && next.Required.Unproven {
			b.before("ALTER TABLE %s ALTER COLUMN %s DROP NOT NULL", t.SQL(), schema.Quote(c.Name))
			c.NotNull, c.Required = false, schema.Requirement{}
		}
	}
	return &lifted
}

// requirements renames, validates and comments on the NOT NULL constraints of a table. was holds each column as it is so far, or nil.
func (b *builder) requirements(table schema.Name, columns []schema.Column, was func(*schema.Column) *schema.Column) {
	var moves []move
	for _, c := range columns {
		var had schema.Requirement
		if old := was(&c); old != nil {
			had = old.Required
		}
		if c.Required.Name == "" {
			continue
		}
		if had.Name != "" {
			moves = append(moves, move{schema.Name{Name: had.Name}, schema.Name{Name: c.Required.Name}, func(from, to schema.Name) []string {
				return []string{part{kind: kindConstraint, on: table, name: from.Name}.rename(to.Name)}
			}})
		}
		if had.Unproven && !c.Required.Unproven {
			b.after("ALTER TABLE %s VALIDATE CONSTRAINT %s", table.SQL(), schema.Quote(c.Required.Name))
		}
		b.comment(constraint(table, c.Required.Name, "", "").commentTargets()[0], had.Comment, c.Required.Comment)
	}
	b.Before = append(b.Before, rename(moves)...)
}

// changedRequirement reports whether a side has changed the NOT NULL constraint that a column had in base, and kept it.
func changedRequirement(base, side *schema.Column) bool {
	return base != nil && side != nil && base.Required.Name != "" && side.Required.Name != "" && base.Required != side.Required
}

// changedRequirements reports whether that is so of any column.
func changedRequirements(base, side *schema.Table) bool {
	return slices.ContainsFunc(side.Columns, func(c schema.Column) bool { return changedRequirement(base.ColumnByID(side.ColumnID(&c)), &c) })
}

// requirements settles the NOT NULL constraints that both sides have kept.
func (m *Merge) requirements(merged, base, ours, theirs, current *schema.Table) {
	for i := range merged.Columns {
		c := &merged.Columns[i]
		b, o, t, now := base.ColumnByID(c.ID), ours.ColumnByID(c.ID), theirs.ColumnByID(c.ID), current.ColumnByID(c.ID)
		if !c.NotNull || b == nil || !b.NotNull || now == nil || !now.NotNull {
			continue
		}
		c.Required = now.Required
		if !changedRequirement(b, o) || o.Required == now.Required {
			continue
		}
		table, label := ours.Display(), "constraint "+b.Required.Name
		define := func(c *schema.Column) string { return addNotNull(ours.Name, c) + clause(" -- ", c.Required.Comment) }
		if changedRequirement(b, t) && m.conflict(table, label, "", define(b), define(o), define(t), true, true) != branch.Ours {
			continue
		}
		c.Required = o.Required
		m.Changes = append(m.Changes, branch.Change{Store: branch.Schema, Op: branch.Modified, Table: table, Key: label, Before: document(define(b)), After: document(define(o))})
	}
}
