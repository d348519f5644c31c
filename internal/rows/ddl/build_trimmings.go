package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// drop returns the statement that takes a trimming from a table.
func (t trimming) drop(table *schema.Table) string {
	statement := strings.NewReplacer("%%", "%", "%s", table.SQL()).Replace(t.undo)
	if name, isStorage := strings.CutPrefix(t.label, "storage of column "); isStorage && table.Column(name) != nil {
		return strings.TrimSuffix(statement, "DEFAULT") + usualStorage(table.Column(name).Stored)
	}
	return statement
}

// usualStorage spells that of a type whose values vary in length. PostgreSQL 15 lacks the word DEFAULT, which only the user's types need.
func usualStorage(typeName string) string {
	switch base, _, _ := strings.Cut(typeName, "("); {
	case strings.HasSuffix(typeName, "]"):
	case slices.Contains([]string{"numeric", "inet", "cidr"}, base):
		return "MAIN"
	case strings.Contains(base, "."):
		return "DEFAULT"
	}
	return "EXTENDED"
}

// dropTrimmings takes away those that do not stay as they are. It returns the labels of those that do, by their table's serial.
func (b *builder) dropTrimmings() map[uint32][]string {
	kept := map[uint32][]string{}
	for _, table := range b.to.Tables {
		was, _ := b.was[table.Serial()].(*schema.Table)
		wanted := carried(table)
		for _, t := range slices.Backward(carried(was)) {
			// PostgreSQL changes the type of no column that a policy uses.
			holds := t.isPolicy() && slices.ContainsFunc(mentions(t.statement()), b.disturbs)
			switch next, stays := labelled(wanted, t.label); {
			case stays && next.body() == t.body() && !holds:
				kept[table.Serial()] = append(kept[table.Serial()], t.label)
			case !stays, t.isPolicy(), t.isStatistics(): // any other is simply set again
				b.before("%s", t.drop(was))
			}
		}
	}
	return kept
}

// makeTrimmings comes last, so that no policy or forced row security meets the rows. created are the parts that have been made.
func (b *builder) makeTrimmings(kept map[uint32][]string, created []part) {
	for _, table := range b.to.Tables {
		var made []string
		for _, p := range created {
			if p.index != nil && p.on == table.Name {
				made = append(made, kindIndex+" "+p.name)
			}
		}
		for _, t := range carried(table) {
			if asideMark.MatchString(t.label) { // its column goes
				continue
			}
			resets := strings.Contains(t.label, " of column ") && b.disturbs(table.Name) // as a change of type does
			if slices.Contains(kept[table.Serial()], t.label) && !slices.Contains(made, t.restsOn) && !resets {
				continue
			}
			made = append(made, t.label)
			if b.faithful {
				b.after("%s", t.load())
			} else {
				b.after("%s", t.statement())
			}
		}
	}
}

// addKey makes a foreign key. PostgreSQL checks it as the owner, from whom forced row security would hide rows at either end.
func (b *builder) addKey(p part) {
	var forced []schema.Name
	for _, name := range []schema.Name{p.on, p.key.Parent} {
		if !b.faithful && !slices.Contains(forced, name) && hasTrimming(b.from.Table(name), labelForced) && hasTrimming(b.to.Table(name), labelForced) && b.to.Table(name).Name == name {
			forced = append(forced, name)
			b.after("ALTER TABLE %s NO FORCE ROW LEVEL SECURITY", name.SQL())
		}
	}
	b.after("%s", p.create)
	for _, name := range forced {
		b.after("ALTER TABLE %s FORCE ROW LEVEL SECURITY", name.SQL())
	}
}

// load makes a trimming in a scratch database. Main may have dropped one of its roles since, or never had it.
// The scratch database's own role then stands for them all, and carryTrimmings puts them back.
func (t trimming) load() string {
	if _, roles, _ := t.roles(); roles == "" {
		return ifPossible(t.statement())
	}
	return ifPossible("DO " + schema.Literal("BEGIN EXECUTE "+schema.Literal(t.statement())+
		"; EXCEPTION WHEN undefined_object THEN EXECUTE "+schema.Literal(t.withRoles(" TO CURRENT_USER").statement())+"; END"))
}
