package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// The values of a new column land as text. A type that the other side has changed may read that as another value.

type typeNames map[schema.Name]bool

// in returns one of them that a text names, if any.
func (types typeNames) in(text string) string {
	if len(types) == 0 {
		return ""
	}
	for _, name := range mentions(text) {
		if types[name] {
			return name.Display()
		}
	}
	return ""
}

// changedTypes returns those of a side's types that differ in merged, and all that are made of them.
func changedTypes(side, merged *schema.Catalog, differ func(had, now *schema.Type) bool) typeNames {
	changed, after := typeNames{}, bySerial(merged)
	for known := -1; known < len(changed); {
		known = len(changed)
		for _, had := range side.Types {
			if now, ok := after[had.Serial()].(*schema.Type); ok && differ(had, now) || changed.in(had.Definition) != "" {
				changed[had.Name] = true
			}
		}
	}
	return changed
}

// checkValues reports the columns to which one side has given such a type.
func (m *Merge) checkValues(side, merged *schema.Catalog) {
	changed := changedTypes(side, merged, func(had, now *schema.Type) bool { return movesLabel(had, now) || !m.ToBranch && mayMisread(had, now) })
	remedy, byText := "give it another type first", m.Reverting && side == m.Ours
	if byText {
		remedy = "take ours to bring them back by their text, or leave the table out"
	}
	for _, table := range side.Tables {
		for _, c := range table.Columns {
			name := changed.in(declared(&c))
			if name == "" {
				continue
			}
			id := table.ColumnID(&c)
			if was := counterColumn(m.Base, table, id); counterColumn(merged, table, id) != nil && (was == nil || declared(was) != declared(&c)) {
				m.conflict(table.Display(), "column "+c.Name, fmt.Sprintf("the other side has changed the labels or attributes of %s, so its values could change too; %s", name, remedy),
					"", defineColumn(&c), "", false, byText)
			}
		}
	}
}

// movesLabel reports whether renames have given one of an enum's labels to another value.
func movesLabel(had, now *schema.Type) bool {
	if len(had.Labels) != len(now.Labels) {
		return false
	}
	for i, label := range had.Labels {
		if label != now.Labels[i] && slices.Contains(now.Labels, label) {
			return true
		}
	}
	return false
}

// mayMisread reports whether main has changed a composite type's attributes, or both renamed and added labels, so that nothing says which is which.
// It copies a type before it renames a label, and not before it adds one.
func mayMisread(had, now *schema.Type) bool {
	if !strings.HasPrefix(had.Home().Schema, "tine_was_") || had.Home() == now.Home() {
		return false
	}
	return had.Kind == "c" && had.Definition != now.Definition || len(had.Labels) != len(now.Labels)
}
