package views

import (
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A Variant is what a table's triggers need to know about the statement that fires them.
type Variant struct {
	Partition *schema.Partition // the one that the statement names, if any
	Set       []string          // the columns that an UPDATE assigns
	Repeat    Repeat
	// Commands are all those of a statement that has several, in the order of their BEFORE statement triggers.
	// The first writer to run fires those of all, and the first to end the AFTER triggers, in reverse.
	Commands []string
	// Arbiters name the indexes on which ON CONFLICT acts. A row that conflicts is
	// left out or, with Upsert, returned with its rival in the column tine_existing.
	Arbiters []string
	Upsert   bool
	// Given is for the UPDATE of such rivals. The view has one empty row, and each is assigned to its tine_existing.
	// The columns of which it assigns only Parts are assigned within the row tine_parts.
	Given bool
	Parts []string
	// Bare leaves it to the statement to pass over invisible versions, with Builder.Visible.
	Bare    bool
	InPlace string // the command of a bare statement; Writer clears it if the statement needs the general triggers
	Placed  bool   // it has the column ctid
	Probed  Seek   // if the statement wants a few rows; see Builder.Probed
	Barrier bool   // no condition on it may be tested before visibility
	Cascade bool   // its events wait for the end of the statement that caused it
	// Sets is the command, if all but its first Singly rows go as sets. See Builder.WritesSets.
	Sets   string
	Singly int
	Leaves bool   // in place of Sets, for ON CONFLICT: it only checks the later rows, and returns them
	Draws  string // a column that such an INSERT leaves to its sequence, whose keys a set may draw together. See Builder.DrawsInSets.
}

// Repeat says what happens when one statement comes to a row twice. By default
// it can only be a trigger's doing, which is an error.
type Repeat string

// The kinds of Repeat. The last two are errors that name the command.
const (
	RepeatSkip   Repeat = "skip"
	RepeatMerge  Repeat = "MERGE"
	RepeatUpsert Repeat = "ON CONFLICT DO UPDATE"
)

func (v Variant) identity() string {
	return fmt.Sprintf("%q %q %q %q %q %t %t %t %q %t %t %s %s %d %q %t %q %t", v.relation(), v.Set, v.Repeat, v.Commands, v.Arbiters, v.Upsert, v.Bare, v.Placed, v.Probed, v.Barrier, v.Cascade, v.InPlace, v.Sets, v.Singly, v.Draws, v.Given, v.Parts, v.Leaves)
}

func (v Variant) relation() schema.Name {
	if v.Partition == nil {
		return schema.Name{}
	}
	return v.Partition.Name
}

// Constraint is true of the rows that the statement can reach, or empty if that is all of them.
func (v Variant) Constraint() string {
	if v.Partition == nil {
		return ""
	}
	return v.Partition.Constraint
}

// Old is the row that a writer's trigger is to replace.
func (v Variant) Old() string {
	if v.Given {
		return "NEW.tine_existing"
	}
	return "OLD"
}

// Writer names the view that takes INSERT, UPDATE and DELETE for a table.
func (b *Builder) Writer(t *schema.Table, v Variant) schema.Name {
	// Only the columns that a trigger, a constraint or a stored column watches make a difference.
	var watched []string
	if v.Sets != "" || v.InPlace != "" && b.table(t).writesInPlace(v.Set) {
		watched = b.table(t).constrained()
	} else {
		v.InPlace = ""
	}
	for _, trigger := range b.table(t).triggers() {
		watched = slices.Concat(watched, trigger.Columns, trigger.sources())
	}
	if len(v.Set) > 0 {
		watched = append(watched, b.table(t).storedInputs()...)
	}
	slices.Sort(watched)
	if !b.table(t).HasStatementTriggers(v) {
		v.Commands = nil
	}
	updated := b.table(t).updated(v.Set)
	v.Set = slices.DeleteFunc(slices.Compact(watched), func(name string) bool { return !slices.Contains(updated, name) })
	return b.table(t).require("writer", v)
}

// TruncateStages are the arguments of Truncate's function, in order.
var TruncateStages = []string{"BEFORE", "ROWS", "AFTER"}

// Truncate names a function that empties a table, or one of its partitions.
func (b *Builder) Truncate(t *schema.Table, partition *schema.Partition) schema.Name {
	return b.table(t).require("truncate", Variant{Partition: partition})
}

// Defaults returns the statements that give a copy of a view the view's defaults.
func (b *Builder) Defaults(view *schema.View, copied schema.Name) (sql string) {
	for _, c := range view.Defaults {
		sql += fmt.Sprintf("ALTER VIEW %s ALTER %s SET DEFAULT %s;\n", copied.SQL(), schema.Quote(c.Name), b.table(nil).Default(c))
	}
	return sql
}

// InsteadOf names a view of rows, which is a copy of view, with view's triggers.
func (b *Builder) InsteadOf(view *schema.View, rows schema.Name) schema.Name {
	name := schema.Name{Schema: b.Name, Name: fmt.Sprint("instead", view.OID, b.Lookup.Tag())}
	b.RequireTagged(name, func() string {
		t := b.table(&schema.Table{Object: view.Object, Triggers: view.Triggers})
		return render("instead", map[string]any{"Self": name.Schema + "." + name.Name, "Row": rows.SQL(), "Role": b.Role(), "Triggers": t.triggers(), "Defaults": b.Defaults(view, name)})
	})
	return name
}
