package land

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// PostgreSQL computes a stored column again whenever an update sets one of its inputs, and gets another value if a function has
// been replaced meanwhile. So a merge into main does not set the inputs of one that the source has left as main has it.

// storedColumn is one whose expression depends on something that can be replaced.
type storedColumn struct {
	column *schema.Column
	inputs []*schema.Column // that an update may set
	reads  []*schema.Column // all of them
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
func (ck *checker) findStored(ctx context.Context) error {
	for _, l := range ck.landings {
		stores := slices.ContainsFunc(l.Theirs.Columns, func(c schema.Column) bool { return c.Generated == "s" })
		if !stores || !ck.target.IsMainNow() {
			continue
		}
		spares := !l.whole && !l.Theirs.HasRules && slices.Contains(ck.steps(l, false), "update")
		if err := ck.readStored(ctx, l); err != nil {
			return err
		} else if err := ck.checkKept(ctx, l, spares); err != nil {
			return err
		} else if l.stored == nil || !spares {
			continue
		}
		findings, err := ck.find(ctx, l.owner, "SELECT DISTINCT ON (tine_states) tine_states, '', NULL::json FROM ("+render("stored states", l)+") n")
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

// keptQuery is the argument of the templates "recomputed" and "outdated".
type keptQuery struct {
	Landing *landing
	Spares  bool             // a row that keeps its key is not computed again
	Values  []*schema.Column // a stored column and its inputs
	Agrees  string           // true of a row whose value main would compute
}

// checkKept refuses a landing that takes a row out and puts one in with the same stored value and inputs, if main would compute another value.
// Where rows are to land just as they were, any such value is a conflict instead: nobody can change a revert's rows, so a choice must be able to let them in.
func (ck *checker) checkKept(ctx context.Context, l *landing, spares bool) error {
	for _, s := range l.stored {
		if !slices.Contains(l.Shared, s.column) {
			continue
		}
		agrees := agreesWithExpression(s.column)
		for _, p := range l.Theirs.Partitions {
			if own := s.column.In(&p); p.PartitionBy == "" && own.Default != s.column.Default {
				agrees = fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", cmp.Or(p.Constraint, "true"), agreesWithExpression(&own), agrees)
			}
		}
		template, verbatim := "recomputed", ck.plan.Undo != nil || l.whole
		if verbatim {
			template = "outdated"
		}
		if found, err := ck.find(ctx, l.owner, render(template, keptQuery{l, spares, append(slices.Clone(s.reads), s.column), orWithDomains(agrees, s.reads)})); err != nil {
			return err
		} else if len(found) > 0 && verbatim {
			detail := fmt.Sprintf("main would compute column %q again, and its function now gives other values, which ours accepts", s.column.Name)
			ck.schemaConflict(l.Theirs.Table, "values of "+s.column.Name, detail, "", branch.Ours)
		} else if len(found) > 0 {
			return branch.ErrUnsupported.Withf("main would compute column %q of %s again in rows that the branch has changed, and its function now gives other values; "+
				"take main and set an input of that column to itself in those rows, or leave the table out", s.column.Name, l.Theirs.Display())
		}
	}
	return nil
}

// orWithDomains tries a failed condition again with the columns in their domains, as main has them, since that may choose another overload.
func orWithDomains(condition string, columns []*schema.Column) string {
	var casts []string
	for _, c := range columns {
		if c.Type != c.Stored {
			casts = append(casts, fmt.Sprintf("%s::%s AS %[1]s", schema.Quote(c.Name), cmp.Or(c.Declared, c.Type)))
		}
	}
	if casts == nil {
		return condition
	}
	return fmt.Sprintf("CASE WHEN %s THEN true ELSE (SELECT %[1]s FROM (SELECT %s) tine_typed) END", condition, strings.Join(casts, ", "))
}

// readStored finds a landing's stored columns, and their inputs in any partition.
func (tx *transaction) readStored(ctx context.Context, l *landing) error {
	var name string
	var inputs []string
	result, _ := tx.conn.Query(ctx, `
		SELECT stored.attname::text, array_remove(array_agg(input.attname::text), NULL) FROM pg_attribute stored
		JOIN pg_attrdef e ON (e.adrelid, e.adnum) = (stored.attrelid, stored.attnum)
		JOIN pg_depend d ON (d.classid, d.objid) = ('pg_attrdef'::regclass, e.oid)
		LEFT JOIN pg_attribute input ON d.refclassid = 'pg_class'::regclass AND (input.attrelid, input.attnum) = (d.refobjid, d.refobjsubid) AND input.attgenerated = ''
		WHERE stored.attrelid = ANY ($1::text::regclass || ARRAY(SELECT relid FROM pg_partition_tree($1::text::regclass))) AND stored.attgenerated = 's'
		GROUP BY 1 HAVING bool_or(d.refclassid <> 'pg_class'::regclass)`, l.Theirs.SQL())
	_, err := pgx.ForEachRow(result, []any{&name, &inputs}, func() error {
		if column := l.Theirs.Column(name); column != nil {
			other := func(c *schema.Column) bool { return !slices.Contains(inputs, c.Name) }
			l.stored = append(l.stored, storedColumn{column, slices.DeleteFunc(l.Settable(), other), slices.DeleteFunc(lineage.Columns(l.Theirs.Table), other)})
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
