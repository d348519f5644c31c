package ddl

import (
	"cmp"
	"context"
	_ "embed" // for the script
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Enabling and disabling triggers is planned here, without a scratch database. Only a superuser could switch
// a foreign key's triggers there, and a fixture loader does it twice for every table.

//go:embed sql/switch_key.sql
var switchKeySQL string

// switchStates gives the pg_trigger.tgenabled that each form of ALTER TABLE sets.
var switchStates = map[pg.AlterTableType]string{
	pg.AlterTableType_AT_EnableTrig: "O", pg.AlterTableType_AT_EnableTrigUser: "O", pg.AlterTableType_AT_EnableTrigAll: "O",
	pg.AlterTableType_AT_DisableTrig: "D", pg.AlterTableType_AT_DisableTrigUser: "D", pg.AlterTableType_AT_DisableTrigAll: "D",
	pg.AlterTableType_AT_EnableAlwaysTrig: "A", pg.AlterTableType_AT_EnableReplicaTrig: "R",
}

var switchVerbs = map[string]string{"O": "ENABLE", "D": "DISABLE", "A": "ENABLE ALWAYS", "R": "ENABLE REPLICA"}

// switching is an ALTER TABLE that does nothing but enable and disable triggers.
type switching struct {
	only     bool
	commands []*pg.AlterTableCmd
}

// admitSwitches reports whether a statement is a switching. It leaves one that a scratch database can at least reject.
func (s *statement) admitSwitches(alter *pg.AlterTableStmt) bool {
	if slices.ContainsFunc(alter.Cmds, func(n *pg.Node) bool { return switchStates[n.GetAlterTableCmd().Subtype] == "" }) {
		return false
	}
	s.switching = &switching{only: !alter.Relation.Inh}
	for _, n := range alter.Cmds {
		command := n.GetAlterTableCmd()
		s.switching.commands = append(s.switching.commands, &pg.AlterTableCmd{Subtype: command.Subtype, Name: command.Name})
		if command.Name == "" {
			command.Subtype = pg.AlterTableType_AT_EnableTrigUser
		}
	}
	return true
}

// planSwitches returns nil if the statement names something that does not exist.
func (p *Planner) planSwitches(ctx context.Context, r Request, s *statement) (*Change, error) {
	change := &Change{Tag: "ALTER TABLE", Catalog: r.Catalog}
	name, unversioned := findRelation(r.Catalog, s.table, r.Path)
	if unversioned { // no branch writes it
		return change, nil
	}
	next := *r.Catalog
	next.Tables = slices.Clone(next.Tables)
	for _, command := range s.switching.commands {
		if next.Table(name) == nil || !s.switching.apply(&next, name, command) {
			return nil, nil
		}
	}
	if slices.Equal(next.Tables, r.Catalog.Tables) {
		return change, nil
	}
	if err := pgx.BeginTxFunc(ctx, p.Admin, Making, func(tx pgx.Tx) error { return r.register(ctx, tx, &next) }); err != nil {
		return nil, err
	}
	change.Catalog, change.Steps = &next, []Step{entering(r.Branch, r.Own, &next)}
	return change, nil
}

// findRelation resolves a name as written, and reports whether it is a foreign table's or an extension's.
func findRelation(c *schema.Catalog, written schema.Name, path []string) (name schema.Name, unversioned bool) {
	if written.Schema != "" {
		path = []string{written.Schema}
	}
	for _, in := range path {
		name = schema.Name{Schema: in, Name: written.Name}
		if i := slices.IndexFunc(c.Views, func(v *schema.View) bool { return v.Name == name }); i >= 0 {
			return name, c.Views[i].Kind == "f" || c.Views[i].Kind == "r"
		}
		if c.Table(name) != nil {
			return name, false
		}
	}
	return written, false
}

// apply replaces the tables that one command changes, and reports whether the trigger that it names exists.
func (w *switching) apply(c *schema.Catalog, name schema.Name, command *pg.AlterTableCmd) bool {
	root, state := c.Table(name), switchStates[command.Subtype]
	reached := root.Subtree(name)
	if w.only {
		reached = reached[:1]
	}
	found := command.Name == ""
	keys := command.Subtype == pg.AlterTableType_AT_EnableTrigAll || command.Subtype == pg.AlterTableType_AT_DisableTrigAll
	for i, table := range c.Tables {
		if table != root && (!keys || !refersTo(table, root)) {
			continue
		}
		next := editParts(table, func(holder *schema.Partition) {
			for j := range holder.Triggers {
				if g := &holder.Triggers[j]; table == root && cmp.Or(command.Name, g.Name) == g.Name {
					found = switchTrigger(g, root.Subtree(holder.Name), reached, state) || found
				}
			}
			for j := range holder.ForeignKeys {
				if key := &holder.ForeignKeys[j]; keys {
					switchKey(key, table.Subtree(holder.Name), reached, state, schema.ChildInsert, schema.ChildUpdate)
					switchKey(key, root.Subtree(key.Parent), reached, state, schema.ParentDelete, schema.ParentUpdate)
				}
			}
		})
		if !reflect.DeepEqual(next, table) {
			c.Tables[i] = next
		}
	}
	return found
}

func refersTo(child, parent *schema.Table) bool {
	return slices.ContainsFunc(child.Parts(), func(p schema.Partition) bool {
		return slices.ContainsFunc(p.ForeignKeys, func(key schema.ForeignKey) bool { return len(parent.Subtree(key.Parent)) > 0 })
	})
}

// editParts returns a copy of a table, in which edit has had the triggers and foreign keys of each of its Parts.
func editParts(t *schema.Table, edit func(*schema.Partition)) *schema.Table {
	next, parts := *t, t.Parts()
	for i := range parts {
		parts[i].Triggers, parts[i].ForeignKeys = slices.Clone(parts[i].Triggers), slices.Clone(parts[i].ForeignKeys)
		edit(&parts[i])
	}
	next.Triggers, next.ForeignKeys = parts[0].Triggers, parts[0].ForeignKeys
	if len(parts) > 1 {
		next.Partitions = parts[1:]
	}
	return &next
}

func holds(parts []schema.Partition, name schema.Name) bool {
	return slices.ContainsFunc(parts, func(p schema.Partition) bool { return p.Name == name })
}

// switchTrigger switches the copies of a trigger that a command reaches, and reports whether there are any. holders starts with the trigger's own table.
func switchTrigger(g *schema.Trigger, holders, reached []schema.Partition, state string) bool {
	if tree, err := pg.Parse(g.Definition); err == nil && !tree.Stmts[0].Stmt.GetCreateTrigStmt().Row {
		holders = holders[:1]
	}
	// A command goes down from the table that it names, along the copies of that table's triggers.
	if !holds(holders, reached[0].Name) {
		return false
	}
	was := *g
	if holders[0].Name == reached[0].Name {
		g.Enabled = state
	}
	g.Switches = nil
	for _, p := range holders[1:] {
		next := schema.Switch{Partition: p.Name, Enabled: was.Switches.Get("", p.Name, was.Enabled)}
		if holds(reached, p.Name) {
			next.Enabled = state
		}
		g.Switches = g.Switches.With(next, g.Enabled)
	}
	return true
}

// switchKey switches the triggers at one end of a foreign key. holders starts with the table at that end.
func switchKey(key *schema.ForeignKey, holders, reached []schema.Partition, state string, events ...string) {
	for _, p := range holders {
		if p.PartitionBy != "" || !holds(reached, p.Name) || !holds(holders, reached[0].Name) {
			continue
		}
		next := schema.Switch{Enabled: state}
		if p.Bound != "" {
			next.Partition = p.Name
		}
		for _, next.Event = range events {
			key.Switches = key.Switches.With(next, "O")
		}
	}
}

// carrySwitches gives a table's foreign keys the Switches that its copy in a scratch database could not have.
func carrySwitches(next, original *schema.Table, renames bool) {
	*next = *editParts(next, func(holder *schema.Partition) {
		was := original.ForeignKeys
		if p := original.Partition(holder.Name); p != nil {
			was = p.ForeignKeys
		} else if holder.Bound != "" {
			return
		}
		for i := range holder.ForeignKeys {
			key := &holder.ForeignKeys[i]
			if j := slices.IndexFunc(was, func(k schema.ForeignKey) bool { return k.Name == key.Name }); j >= 0 {
				key.Switches = was[j].Switches
			} else if renames && len(was) == len(holder.ForeignKeys) {
				key.Switches = was[i].Switches
			}
		}
	})
}

// triggerSwitches returns the statements that follow a trigger's creation, each after a semicolon.
func triggerSwitches(on schema.Name, g schema.Trigger) (sql string) {
	if g.Enabled != "O" && g.Enabled != "" {
		sql = fmt.Sprintf(";\nALTER TABLE %s %s TRIGGER %s", on.SQL(), switchVerbs[g.Enabled], schema.Quote(g.Name))
	}
	for _, s := range g.Switches {
		sql += fmt.Sprintf(";\nALTER TABLE ONLY %s %s TRIGGER %s", s.Partition.SQL(), switchVerbs[s.Enabled], schema.Quote(g.Name))
	}
	return sql
}

// keySwitches returns the statements that follow a foreign key's creation. They take a superuser.
func keySwitches(on schema.Name, key *schema.ForeignKey) (statements []string) {
	for _, s := range key.Switches {
		holder, function := on, map[string]string{
			schema.ChildInsert: "check_ins", schema.ChildUpdate: "check_upd", schema.ParentDelete: "_del", schema.ParentUpdate: "(?<!check)_upd",
		}[s.Event]
		if strings.HasPrefix(s.Event, "parent") {
			holder = key.Parent
		}
		statements = append(statements, "DO "+schema.Literal(fmt.Sprintf(switchKeySQL,
			schema.Literal(on.SQL()), schema.Literal(key.Name), schema.Literal(cmp.Or(s.Partition, holder).SQL()), function, switchVerbs[s.Enabled])))
	}
	slices.Sort(statements)
	return statements
}

// defineSwitches spells a foreign key's Switches for a definition.
func defineSwitches(key *schema.ForeignKey) string {
	if key == nil {
		return ""
	}
	var lines []string
	for _, s := range key.Switches {
		lines = append(lines, fmt.Sprintf("\n-- %s on %s%s", switchVerbs[s.Enabled], s.Event, clause(" in ", s.Partition.Name)))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}
