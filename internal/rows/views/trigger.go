package views

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Trigger is the definition of one of the user's triggers.
type Trigger struct {
	Timing               string // BEFORE, AFTER or INSTEAD OF
	Row                  bool
	Operations           []string
	Columns              []string // of UPDATE OF
	When                 string   // not translated
	Arguments            []string
	Deferrable, Deferred bool
	Tables               Transitions
}

// Transitions are the names, if any, under which a trigger reads a statement's rows, and the type of those.
type Transitions struct{ Old, New, Row string }

// Query reads the transition table of that name. It is empty if there is none.
func (t Transitions) Query(name string) string {
	if name != t.Old && name != t.New {
		return ""
	}
	return fmt.Sprintf("SELECT * FROM tine_run.transition(%t, NULL::%s)", name == t.New, t.Row)
}

// TriggerParameters stand in for the variables of a trigger function, given the row type.
const TriggerParameters = "new %[1]s, old %[1]s, tg_op text, tg_name name, tg_when text, tg_level text, " +
	"tg_relid oid, tg_table_schema name, tg_table_name name, tg_relname name, tg_nargs int, tg_argv text[]"

type trigger struct {
	Trigger
	Name   string
	t      table
	stored schema.Trigger
	part   schema.Partition
}

// triggers returns all that may fire, in the order in which they do.
func (t table) triggers() []trigger {
	var triggers []trigger
	for _, part := range t.Parts() {
		for _, stored := range part.Triggers {
			if stored.Enabled != "D" || len(stored.Switches) > 0 {
				triggers = append(triggers, trigger{t.b.translator.Trigger(stored), stored.Name, t, stored, part})
			}
		}
	}
	slices.SortStableFunc(triggers, func(a, b trigger) int { return cmp.Compare(a.Name, b.Name) })
	return triggers
}

// Triggers returns those of one timing and level that a statement can fire.
func (t table) Triggers(v Variant, timing string, row bool) []trigger {
	triggers := slices.DeleteFunc(t.triggers(), func(g trigger) bool {
		return g.Timing != timing || g.Row != row || !row && g.part.Name != cmp.Or(v.relation(), t.Name)
	})
	for i, g := range triggers {
		for _, watched := range [][]string{g.Columns, g.sources()} {
			if len(watched) > 0 && !overlap(watched, v.Set) {
				triggers[i].Operations = slices.DeleteFunc(slices.Clone(g.Operations), func(op string) bool { return op == "UPDATE" })
			}
		}
	}
	return triggers
}

// TruncateTriggers returns those of a table or partition, and then of the partitions below it.
func (t table) TruncateTriggers(v Variant, timing string) (triggers []trigger) {
	for _, part := range t.Subtree(cmp.Or(v.relation(), t.Name)) {
		triggers = append(triggers, t.Triggers(Variant{Partition: &part}, timing, false)...)
	}
	return slices.DeleteFunc(triggers, func(g trigger) bool { return !slices.Contains(g.Operations, "TRUNCATE") })
}

// updated adds to the columns that an UPDATE assigns the generated ones that PostgreSQL counts with them.
func (t table) updated(set []string) []string {
	if len(set) == 0 || !slices.ContainsFunc(t.Columns, func(c schema.Column) bool { return c.Generated != "" }) {
		return set
	}
	unknown := t.mayEdit(t.Table.Triggers)
	set = slices.Clone(set)
	for _, c := range t.Columns {
		if c.Generated != "" && (unknown || overlap(t.inputs(c.Default), set)) {
			set = append(set, c.Name)
		}
	}
	return set
}

// mayEdit reports whether one of the triggers could change any column of an update. PostgreSQL does not ask whether it is enabled.
func (t table) mayEdit(triggers []schema.Trigger) bool {
	return slices.ContainsFunc(triggers, func(stored schema.Trigger) bool {
		g := t.b.translator.Trigger(stored)
		return g.Row && g.Timing == "BEFORE" && slices.Contains(g.Operations, "UPDATE")
	})
}

// storedInputs returns the columns from which any stored column is computed, in any partition.
func (t table) storedInputs() (names []string) {
	for _, c := range t.Columns {
		if c.Generated != "s" {
			continue
		}
		names = append(names, t.inputs(c.Default)...)
		for _, p := range t.Partitions {
			if own := c.In(&p).Default; own != c.Default {
				names = append(names, t.inputs(own)...)
			}
		}
	}
	return names
}

// Keeps is true if a write leaves a generated column as it is in tine_old. It is empty if none does.
func (t table) Keeps(v Variant, c schema.Column) string {
	if c.Generated != "s" {
		return ""
	}
	edited := map[schema.Name]bool{}
	var leaves []string
	for _, p := range t.Parts() {
		edited[p.Name] = edited[p.Parent] || t.mayEdit(p.Triggers)
		if p.PartitionBy == "" && !edited[p.Name] && (len(v.Set) == 0 || !overlap(t.inputs(c.In(&p).Default), v.Set)) {
			leaves = append(leaves, partitionOID(p))
		}
	}
	updates := "tine_op = 'UPDATE'"
	if v.Repeat == RepeatUpsert || v.Repeat == RepeatMerge { // for which PostgreSQL 15 computes them all
		updates += " AND pg_catalog.current_setting('server_version_num')::int >= 160000"
	}
	switch {
	case len(leaves) == 0:
		return ""
	case t.PartitionBy == "":
		return updates
	}
	// A row that moves is inserted.
	return fmt.Sprintf("(CASE WHEN %s THEN %s = %s AND %[2]s IN (%[4]s) END)", updates, t.HolderOID("tine_old"), t.HolderOID("tine_new"), strings.Join(leaves, ", "))
}

// inputs returns the columns that an expression names.
func (t table) inputs(sql string) (names []string) {
	t.b.translator.Expression(sql, t.Table, func(reference []string) string {
		names = append(names, reference[0])
		return "NULL"
	})
	return names
}

// MaySkipInserts reports whether a trigger could keep a row from being inserted.
func (b *Builder) MaySkipInserts(t *schema.Table) bool {
	return slices.ContainsFunc(b.table(t).Triggers(Variant{}, "BEFORE", true), func(g trigger) bool { return slices.Contains(g.Operations, "INSERT") })
}

// KeepsRows reports whether a trigger will want the rows that the statement has written.
func (t table) KeepsRows(v Variant) bool {
	return slices.ContainsFunc(t.Triggers(v, "AFTER", false), func(g trigger) bool { return g.Tables != Transitions{} })
}

func (t table) HasStatementTriggers(v Variant) bool {
	return len(t.Triggers(v, "BEFORE", false))+len(t.Triggers(v, "AFTER", false)) > 0
}

// Subject identifies the table or partition that a statement names.
func (t table) Subject(v Variant) uint32 {
	if v.Partition != nil {
		return v.Partition.OID
	}
	return t.OID
}

func (t table) AfterRowTriggers() []trigger { return t.Triggers(Variant{}, "AFTER", true) }

func (g trigger) identity() string { return g.Event() }
func (g trigger) Event() string    { return "trigger " + g.Name + " on " + g.part.SQL() }
func (g trigger) Rule() rule       { return rule{g.Name, g.Deferrable, g.Deferred} }

// ofRow evaluates an expression on the row that decides which partition's triggers fire.
func ofRow(expression func(row string) string) string {
	return fmt.Sprintf("(CASE tine_op WHEN 'INSERT' THEN %s ELSE %s END)", expression("tine_new"), expression("tine_old"))
}

// whenEnabled spells each value of pg_trigger.tgenabled as a condition.
var whenEnabled = map[string]string{"O": "NOT tine_run.replica()", "R": "tine_run.replica()", "A": "true", "D": "false"}

// enabled is true if the trigger for an event fires in the partition that holds a row.
func (t table) enabled(switches schema.Switches, event, usual, row string) string {
	usual = switches.Get(event, schema.Name{}, usual)
	cases := ""
	for _, p := range t.Partitions {
		if state := switches.Get(event, p.Name, usual); state != usual {
			cases += fmt.Sprintf(" WHEN %d::oid THEN %s", p.OID, whenEnabled[state])
		}
	}
	if cases == "" {
		return whenEnabled[usual]
	}
	return fmt.Sprintf("(CASE %s%s ELSE %s END)", t.HolderOID(row), cases, whenEnabled[usual])
}

func (g trigger) Fires() string {
	condition := fmt.Sprintf("tine_op = ANY ('{%s}')", strings.Join(g.Operations, ","))
	if g.Row && g.part.PartitionBy != "" {
		condition += " AND " + ofRow(func(row string) string { return g.t.enabled(g.stored.Switches, "", g.stored.Enabled, row) })
	} else {
		condition += " AND " + whenEnabled[g.stored.Enabled]
	}
	if g.Row && g.part.Constraint != "" {
		condition += " AND " + ofRow(func(row string) string { return g.t.Expression(g.part.Constraint, row) })
	}
	return fmt.Sprintf("(CASE WHEN %s THEN %s END)", condition, g.when())
}

func (g trigger) when() string {
	if g.Row && g.Tables != (Transitions{}) {
		return refusal("trigger " + g.Name + ", a row trigger with transition tables,")
	}
	return g.t.b.translator.Expression(cmp.Or(g.When, "true"), g.t.Table, func(reference []string) string {
		row := "tine_" + reference[0]
		switch {
		case len(reference) == 1 || reference[1] == "":
			return g.t.asTriggersSee(row)
		case reference[1] == "tableoid":
			return g.t.HolderOID(row)
		}
		return g.t.field(row, reference[1])
	})
}

// asTriggersSee blanks a row's virtual columns.
func (t table) asTriggersSee(row string) string {
	if !slices.ContainsFunc(t.Columns, func(c schema.Column) bool { return c.Generated == "v" }) {
		return row
	}
	values := make([]string, len(t.Columns))
	for i, c := range t.Columns {
		values[i] = "NULL"
		if c.Generated != "v" {
			values[i] = t.field(row, c.Name)
		}
	}
	return fmt.Sprintf("(CASE num_nulls(%s) WHEN 0 THEN ROW(%s)::%s END)", row, strings.Join(values, ", "), t.Row())
}

func (g trigger) Call() string { return g.CallAs(g.t.Row()) }

func (g trigger) CallAs(row string) string {
	about := func(kind string, value func(schema.Partition) string) string {
		if !g.Row || g.t.PartitionBy == "" {
			return value(g.part)
		}
		return ofRow(func(row string) string { return g.t.holder(row, kind, value) })
	}
	level, arguments := "STATEMENT", "NULL"
	if g.Row {
		level = "ROW"
	}
	if len(g.Arguments) > 0 {
		escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
		quoted := make([]string, len(g.Arguments))
		for i, argument := range g.Arguments {
			quoted[i] = `"` + escape.Replace(argument) + `"`
		}
		arguments = schema.Literal(fmt.Sprintf("[0:%d]={%s}", len(quoted)-1, strings.Join(quoted, ",")))
	}
	given := fmt.Sprintf("(%s, %s, tine_op, %s, '%s', '%s', %s, %s, %s, %[8]s, %d, %s)",
		g.t.asTriggersSee("tine_new"), g.t.asTriggersSee("tine_old"), schema.Literal(g.Name), g.Timing, level,
		about("oid", partitionOID), about("text", func(p schema.Partition) string { return schema.Literal(p.Schema) }), about("text", partitionName),
		len(g.Arguments), arguments)
	call, lookup := g.function(row)+given, g.t.b.Lookup
	if !g.Deferrable || lookup.Path == nil {
		return call
	}
	// It may run after the function that set the path has ended. Under any third path, the copy's own check decides.
	defer g.t.b.Under(Lookup{Hiding: lookup.Hiding, Role: lookup.Role})()
	return fmt.Sprintf(`CASE WHEN pg_catalog.translate(pg_catalog.current_setting('search_path'), '" ', '') OPERATOR(pg_catalog.=) pg_catalog.translate(%s, '" ', '') THEN %s ELSE %s END`,
		schema.Literal(strings.Join(lookup.Path, ",")), call, g.function(row)+given)
}

func (g trigger) function(row string) string {
	if g.Stock() != "" {
		return g.t.Need("stock trigger", g)
	}
	tables := g.Tables
	if tables != (Transitions{}) {
		tables.Row = row
	}
	return g.t.b.translator.TriggerFunction(g.stored.Function, row, tables, g.Deferred)
}
