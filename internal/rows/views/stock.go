package views

import (
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A trigger function in C can be called only by a real table. For those that come with PostgreSQL, stock.sql has stand-ins.

// Stock returns the name of the trigger's function if it has a stand-in, and the trigger is one that the function accepts.
func (g trigger) Stock() string {
	function, args := g.stored.Function, g.Arguments
	if !g.Row || slices.ContainsFunc(g.t.b.Catalog.Functions, func(f *schema.Function) bool { return f.Name == function }) {
		return ""
	}
	before := func(operations ...string) bool {
		return g.Timing == "BEFORE" && !slices.ContainsFunc(g.Operations, func(op string) bool { return !slices.Contains(operations, op) })
	}
	writes := len(args) > 0 && g.t.Column(args[0]) != nil && before("INSERT", "UPDATE")
	var accepted bool
	switch function.Name {
	case "tsvector_update_trigger", "tsvector_update_trigger_column":
		accepted = writes && len(args) > 2
	case "suppress_redundant_updates_trigger":
		accepted = before("UPDATE")
	case "moddatetime":
		accepted = writes && len(args) == 1 && before("UPDATE")
	case "insert_username":
		accepted = writes && len(args) == 1
	case "autoinc":
		accepted = writes && len(args)%2 == 0
	case "triggered_change_notification":
		accepted = g.Timing == "AFTER" && len(args) < 2 && g.PrimaryKey() != nil
	}
	if !accepted {
		return ""
	}
	return function.Name
}

// sources returns the columns of which an UPDATE must assign one for the function to act, if it cares.
func (g trigger) sources() []string {
	if g.BuildsVector() {
		return g.Arguments[2:]
	}
	return nil
}

func (g trigger) BuildsVector() bool {
	return g.Stock() == "tsvector_update_trigger" || g.Stock() == "tsvector_update_trigger_column"
}

func (g trigger) Function() string   { return g.stored.Function.SQL() }
func (g trigger) Parameters() string { return fmt.Sprintf(TriggerParameters, g.t.Row()) }

// Assigned are the columns that a BEFORE trigger is given values for.
func (g trigger) Assigned() []*schema.Column {
	return slices.DeleteFunc(g.t.All(), func(c *schema.Column) bool { return c.Generated != "" })
}

func (g trigger) PrimaryKey() []schema.IndexKey {
	for _, index := range slices.Concat(g.part.Indexes, g.t.Indexes) {
		if index.Constraint == "p" {
			return index.Keys
		}
	}
	return nil
}

// A counter is a pair of autoinc's arguments.
type counter struct{ Column, Next string }

func (g trigger) Counters() (counters []counter) {
	for pair := range slices.Chunk(g.Arguments, 2) {
		counters = append(counters, counter{pair[0], g.t.b.translator.Call("nextval(" + schema.Literal(pair[1]) + ")")})
	}
	return counters
}
