package land

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// PostgreSQL computes a stored column again whenever an update sets one of its inputs, and gets another value if a function has
// been replaced meanwhile. So a merge into main does not set the inputs of one that the source has left as main has it.

// storedColumn is one whose expression depends on something that can be replaced.
type storedColumn struct {
	column *schema.Column
	inputs []*schema.Column
}

// What one of the source's rows has done to such a column.
const (
	storedKept       = 'k'
	storedRecomputed = 'r' // from the same inputs
	storedChanged    = 'c' // with an input
)

// sparing has the columns to set in the rows that have some states, one for each stored column.
type sparing struct {
	States string
	Set    []*schema.Column
}

// findStored sets the Sparing of each landing in main. A table with rules takes no update inside a WITH.
func (st *staging) findStored(ctx context.Context) error {
	for _, l := range st.landings {
		stores := slices.ContainsFunc(l.Theirs.Columns, func(c schema.Column) bool { return c.Generated == "s" })
		if !stores || !st.target.IsMainNow() || l.whole || l.Theirs.HasRules || !slices.Contains(st.steps(l, false), "update") {
			continue
		}
		if err := st.readStored(ctx, l); err != nil {
			return err
		} else if l.stored == nil {
			continue
		}
		findings, err := st.find(ctx, l.owner, "SELECT DISTINCT ON (tine_states) tine_states, '', NULL::json FROM ("+render("stored states", l)+") n")
		if err != nil {
			return err
		}
		for _, found := range findings {
			if set := l.toSet(found.Key); len(set) > 0 && len(set) < len(l.Settable()) {
				l.Sparing = append(l.Sparing, sparing{found.Key, set})
			}
		}
	}
	return nil
}

// readStored finds a landing's stored columns, and their inputs in any partition.
func (st *staging) readStored(ctx context.Context, l *landing) error {
	var name string
	var inputs []string
	result, _ := st.conn.Query(ctx, `
		SELECT stored.attname::text, array_remove(array_agg(input.attname::text), NULL) FROM pg_attribute stored
		JOIN pg_attrdef e ON (e.adrelid, e.adnum) = (stored.attrelid, stored.attnum)
		JOIN pg_depend d ON (d.classid, d.objid) = ('pg_attrdef'::regclass, e.oid)
		LEFT JOIN pg_attribute input ON d.refclassid = 'pg_class'::regclass AND (input.attrelid, input.attnum) = (d.refobjid, d.refobjsubid) AND input.attgenerated = ''
		WHERE stored.attrelid = ANY ($1::text::regclass || ARRAY(SELECT relid FROM pg_partition_tree($1::text::regclass))) AND stored.attgenerated = 's'
		GROUP BY 1 HAVING bool_or(d.refclassid <> 'pg_class'::regclass)`, l.Theirs.SQL())
	_, err := pgx.ForEachRow(result, []any{&name, &inputs}, func() error {
		if column := l.Theirs.Column(name); column != nil {
			l.stored = append(l.stored, storedColumn{column, slices.DeleteFunc(l.Settable(), func(c *schema.Column) bool { return !slices.Contains(inputs, c.Name) })})
		}
		return nil
	})
	return err
}

// StoredStates is SQL for those of our row o, beside main's row t.
func (l *landing) StoredStates() string {
	differs := func(c *schema.Column) string { return l.Text(c, "o") + " IS DISTINCT FROM " + l.Text(c, "t") }
	return sqlfile.Join(l.stored, " || ", func(s storedColumn) string {
		changed, recomputed := "false", "false"
		for _, input := range s.inputs {
			changed += " OR " + differs(input)
		}
		if slices.Contains(l.Shared, s.column) {
			recomputed = differs(s.column)
		}
		return fmt.Sprintf("CASE WHEN %s THEN '%c' WHEN %s THEN '%c' ELSE '%c' END", changed, storedChanged, recomputed, storedRecomputed, storedKept)
	})
}

// toSet returns the columns to set in a row with some states.
func (l *landing) toSet(states string) []*schema.Column {
	spared := map[*schema.Column]bool{}
	for i, s := range l.stored {
		for _, input := range s.inputs {
			spared[input] = spared[input] || states[i] == storedKept
		}
	}
	for i, s := range l.stored {
		if states[i] == storedRecomputed && !slices.ContainsFunc(s.inputs, func(c *schema.Column) bool { return !spared[c] }) {
			for _, input := range s.inputs {
				spared[input] = false
			}
		}
	}
	return slices.DeleteFunc(l.Settable(), func(c *schema.Column) bool { return spared[c] })
}
