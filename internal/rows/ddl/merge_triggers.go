package ddl

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Events are kinds of write, as the bits of pg_trigger.tgtype.
type Events int32

// The kinds of write that a merge makes.
const (
	Inserts Events = 1 << 2
	Deletes Events = 1 << 3
	Updates Events = 1 << 4
)

// Trigger is one of a target's enabled triggers, and what a merge's source knew of it.
type Trigger struct {
	schema.Trigger
	On         schema.Name // the table or partition
	Routine    uint32      // the serial of its function, unless that is an extension's
	Events     Events
	Constraint bool
	Known      bool // the source had it, and it fired there
	Ran        bool // and its function was what it is now
}

// Triggers returns the enabled triggers of one of target's tables. The source has had these catalogs.
func Triggers(target *schema.Catalog, table *schema.Table, source ...*schema.Catalog) (triggers []Trigger, err error) {
	for _, part := range table.Parts() {
		for _, g := range part.Triggers {
			if g.Enabled == "D" {
				continue
			}
			tree, err := pg.Parse(g.Definition)
			if err != nil {
				return nil, fmt.Errorf("reading trigger %q: %w", g.Name, err)
			}
			create := tree.Stmts[0].Stmt.GetCreateTrigStmt()
			trigger := Trigger{Trigger: g, On: part.Name, Events: Events(create.Events), Constraint: create.Isconstraint}
			if f := triggerFunction(target, g); f != nil {
				trigger.Routine = f.Serial()
			}
			for _, c := range source {
				for _, own := range firingLike(schema.Counterpart(c.Tables, table), firing(table, g)) {
					same := triggerBody(c, own) == triggerBody(target, g)
					trigger.Known = trigger.Known || same || own.Name == g.Name || own.Function == g.Function
					trigger.Ran = trigger.Ran || same
				}
			}
			triggers = append(triggers, trigger)
		}
	}
	return triggers, nil
}

// firingLike returns the triggers that a branch's writes to a table, if there is one, fire on that occasion.
func firingLike(table *schema.Table, occasion string) (triggers []schema.Trigger) {
	if table == nil {
		return nil
	}
	for _, part := range table.Parts() {
		for _, g := range part.Triggers {
			if (g.Enabled == "O" || g.Enabled == "A") && firing(table, g) == occasion {
				triggers = append(triggers, g)
			}
		}
	}
	return triggers
}

// firing spells when a trigger fires, and its arguments, in a way that no rename changes.
func firing(table *schema.Table, g schema.Trigger) string {
	text := g.Definition[max(strings.Index(g.Definition, " BEFORE "), strings.Index(g.Definition, " AFTER "), 0):]
	text = replaceNames(text, func(match string) string {
		if name, _ := schema.SplitName(match); name == table.Name || name == g.Function {
			return ""
		}
		return match
	})
	return withColumnIDs(table, text)
}

func triggerFunction(c *schema.Catalog, g schema.Trigger) *schema.Function {
	if i := slices.IndexFunc(c.Functions, func(f *schema.Function) bool { return f.Name == g.Function && f.Arguments == "" }); i >= 0 {
		return c.Functions[i]
	}
	return nil
}

// triggerBody returns the source text of a trigger's function, or else the name of an extension's.
func triggerBody(c *schema.Catalog, g schema.Trigger) string {
	if f := triggerFunction(c, g); f != nil {
		_, body, _ := strings.Cut(f.Definition, "\nAS ")
		return body
	}
	return g.Function.SQL()
}

// Reads returns the tables that a trigger may read. It errs on the side of more.
func (g Trigger) Reads(c *schema.Catalog) []*schema.Table {
	f := triggerFunction(c, g.Trigger)
	if f == nil {
		return c.Tables
	}
	words := wordsOf(f.Definition)
	for unread, grew := appendAll(appendAll(nil, c.Functions), c.Views), true; grew; {
		before := len(unread)
		unread = slices.DeleteFunc(unread, func(o object) bool {
			if !words[o.Head().Name.Name] {
				return false
			}
			for word := range wordsOf(bodyOf(o)) {
				words[word] = true
			}
			return true
		})
		grew = len(unread) < before
	}
	return slices.DeleteFunc(slices.Clone(c.Tables), func(t *schema.Table) bool {
		return !words[anything] && !slices.ContainsFunc(t.Parts(), func(p schema.Partition) bool { return words[p.Name.Name] })
	})
}

// disturbs reports whether a table's triggers must be out of the way of a Migration: of a change of type, or of its own TRUNCATE.
func (b *builder) disturbs(name schema.Name) bool {
	return b.retypes(name) || slices.Contains(b.emptied, b.from.Table(name))
}

// earlyTriggers creates, ahead of a merge's rows, the triggers that may have to see them. It returns the other parts.
func (b *builder) earlyTriggers(created []part) []part {
	return slices.DeleteFunc(created, func(p part) bool {
		if p.kind != kindTrigger || len(b.was) == 0 {
			return false
		}
		table := b.from.Table(p.on)
		early := strings.HasPrefix(p.create, "CREATE CONSTRAINT ") || table != nil && slices.ContainsFunc(partsOf(table), func(old part) bool { return old.id() == p.id() })
		if early {
			b.before("%s", p.create)
		}
		return early
	})
}
