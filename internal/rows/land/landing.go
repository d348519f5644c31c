package land

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// landing is one table's part in a merge, and the argument of its templates.
type landing struct {
	Ours, Base, Theirs lineage.Table // Ours has only the plan's layers; Base may have no Table
	Source             lineage.Table // Ours with all its layers
	Replaced           lineage.Table // see findReplaced; it may have no Table
	Left               lineage.Layer // the target, as far as the source knows it; without a cut if it does not
	Known, Received    lineage.Layers
	Undo               *branch.Undo
	Copies             bool     // ours is every row that the source shows
	Skipped            []string // keys that stay as the target has them
	overruled          []string // keys at which a choice takes ours, which settles every way in which both sides changed them
	halves             []string // those of Skipped that follow from other choices, or that the target has as the source does
	Gone               []string // those of overruled that a ledger no longer has
	Declined           bool     // a choice leaves all of ours out
	Vacated            string   // true of a version v, or in a revert a row m of main's history, that goes with a partition of main's, and does not land

	Marks      marks       // of all its rows together. Unless it is zero, each has its own in tine_marks
	OnlyMarked bool        // it leaves out those of main's writes that can have none
	Returning  []returning // see returning.go
	carrying

	Shared   []*schema.Column          // the target's columns that the source has too
	Added    []*schema.Column          // and the others
	unfilled []*schema.Column          // those of Added whose defaults cannot run, and need not
	matched  map[*schema.Column]string // a literal for some of Added: see matchRemovals
	source   map[*schema.Column]*schema.Column

	// What becomes of the target's triggers that a replicated write would fire, and of its constraint triggers.
	fired, silenced, checked []ddl.Trigger

	stored  []storedColumn // see findStored
	Sparing []sparing

	tablePasts
	verdicts verdicts
	joins    joins
	greatest []string // as in branch.MergeOptions

	Began   string // the snapshot that preceded the checks
	changes int    // rows written so far

	owner  string // whose rights its statements run with, if not Tine's
	whole  bool   // our rows are all that the target's table is to hold
	uncast bool   // the target does not have our types yet
	since  bool   // the plan has a Since
	asIs   bool   // it reads the source's values in their own types, whose names the merge may have changed
}

func newLanding(plan *branch.Merge, ours, base *schema.Table, theirs lineage.Table) *landing {
	l := &landing{
		Ours:     lineage.Table{Table: ours, Layers: lineage.FromCuts(plan.Layers)},
		Base:     lineage.Table{Table: base, Layers: lineage.At(plan.Base)},
		Theirs:   theirs,
		Source:   lineage.Table{Table: ours, Layers: lineage.Of(plan.Source, plan.Layers[0])},
		Left:     lineage.Layer{Branch: plan.Target.Branch, Cut: plan.Known[plan.Target.Branch]},
		Known:    lineage.Known(plan.Known),
		Received: lineage.Known(plan.Received),
		since:    plan.Since != nil,
		greatest: plan.Options.Greater(),
		Undo:     plan.Undo,
		source:   map[*schema.Column]*schema.Column{},
		matched:  map[*schema.Column]string{},
	}
	l.tablePasts = newTablePasts(plan, ours.Serial(), len(ours.Key) > 0)
	if plan.Undo != nil {
		l.Ours = l.Source
	}
	for _, column := range lineage.Columns(theirs.Table) {
		l.source[column] = ours.ColumnByID(theirs.ColumnID(column))
		if own := l.source[column]; own == nil || column.Equal == "" && hasMainsDefault(column) && ddl.Recomputed(ours, own, theirs.Table, column) {
			l.Added = append(l.Added, column)
		} else {
			l.Shared = append(l.Shared, column)
		}
	}
	return l
}

var varcharLength = regexp.MustCompile(`^(character varying)\(\d+\)`)

// Value is SQL for a shared column's value in the source's version v.
func (l *landing) Value(c *schema.Column) string { return l.convert(c, l.source[c].FromVersion("v")) }

// Found is SQL for it in the source's row r, which was looked up by the key of o. That key is equal to the row's,
// but may be spelled in another way, so it stands in only if there is no row.
func (l *landing) Found(c *schema.Column) string {
	if slices.Contains(l.Ours.Key, l.source[c].Name) {
		return "coalesce(" + l.Copied(c) + ", " + l.convert(c, "o."+l.source[c].Field) + ")"
	}
	return l.Copied(c)
}

// Copied is SQL for it in any row r of the source's.
func (l *landing) Copied(c *schema.Column) string { return l.convert(c, "r."+l.source[c].Field) }

func (l *landing) convert(c *schema.Column, value string) string {
	value, stored := "("+value+")", c.Stored
	switch {
	case l.asIs, l.uncast && c.Equal == "":
		return value
	case l.source[c].Stored != c.Stored: // not every pair of types has a cast
		if relabelled := relabel(c, l.source[c], value); relabelled != "" {
			value = fmt.Sprintf("coalesce(%s::text, %s::text)", relabelled, value) // a label that the target lacks must fail, not vanish
		}
		value += "::text"
		stored = varcharLength.ReplaceAllString(stored, "$1") // a cast would cut a long value short, where a write refuses it
	}
	return value + "::" + stored + lineage.Collate(c.Collation)
}

// relabel returns SQL that takes a value of column from through the changes that a target branch
// has since made to its enum, which give c. It is empty if there are none.
func relabel(c, from *schema.Column, value string) string {
	if c.Was == nil || strings.Join(c.Convert, "") == "" {
		return ""
	}
	if c.Was.Field != from.Field {
		value = relabel(c.Was, from, value)
	}
	if value == "" {
		return ""
	}
	return "(" + strings.Join(c.Convert, value) + ")::" + c.Stored
}

// Fill is SQL for an added column's value in our row o: what the target's row t has, or else its default.
func (l *landing) Fill(c *schema.Column) string {
	value := cmp.Or(c.Default, "NULL")
	switch {
	case l.matched[c] != "":
		value = l.matched[c]
	case !l.Theirs.Layers.IsMainNow() && (!hasMainsDefault(c) || slices.Contains(l.unfilled, c)): // a branch's defaults can run only in the branch
		value = cmp.Or(c.Missing, "NULL")
	case c.Generated != "":
		inputs := lineage.Aliased(l.Shared, "o")
		for _, other := range l.Added {
			if other.Generated == "" {
				inputs += ", " + l.Fill(other) + " AS " + schema.Quote(other.Name)
			}
		}
		return fmt.Sprintf("(SELECT %s FROM (SELECT %s) tine_row)::%s", value, strings.TrimPrefix(inputs, ","), c.Stored)
	case c.Identity != "":
		value = "nextval(" + schema.Literal(c.Sequence.SQL()) + ")"
	}
	if len(l.Theirs.Key) == 0 {
		return fmt.Sprintf("(%s)::%s", value, c.Stored)
	}
	value = fmt.Sprintf("(%s)::%s", value, c.Stored)
	return fmt.Sprintf("CASE WHEN o.tine_deleted THEN t.%[1]s %[2]s WHEN t.tine_weight IS NULL THEN %[3]s ELSE t.%[1]s END", c.Field, l.carriedCases(c, value), value)
}

// KeyOf is SQL for the key of a row as users see it. Without one, that is the whole row.
// Equal keys may be spelled differently, so it can name a row only among those of one side. Two sides' are compared by lineage.SameKey.
func (l *landing) KeyOf(row string) string {
	if len(l.Theirs.Key) == 0 {
		return lineage.AsJSON(l.Shared, row) + "::text"
	}
	return lineage.AsJSON(l.Theirs.KeyColumns(), row) + "::text"
}

// HasBase reports whether the rows that the source inherited can be found by key.
func (l *landing) HasBase() bool {
	return l.Base.Table != nil && len(l.Base.Key) > 0 && ddl.Related(l.Base.Table, l.Ours.Table) && len(l.Theirs.Key) > 0
}

// Writable returns the columns that an INSERT into main names.
func (l *landing) Writable() []*schema.Column {
	return slices.DeleteFunc(lineage.Columns(l.Theirs.Table), func(c *schema.Column) bool { return c.Generated != "" })
}

// Settable returns the columns that an UPDATE of main names.
func (l *landing) Settable() []*schema.Column {
	return slices.DeleteFunc(slices.Clone(l.Shared), func(c *schema.Column) bool { return c.Generated != "" || c.Identity == "a" })
}

// Indexed returns a column by which the rows of a table without a key can be found, if there is one.
func (l *landing) Indexed() *schema.Column {
	for _, index := range l.Theirs.Indexes {
		column := l.Theirs.Column(index.Keys[0].Column)
		if column != nil && index.Keys[0].Operator == "OPERATOR(pg_catalog.=)" && index.Predicate == "" && !strings.HasSuffix(column.Stored, "]") {
			return column
		}
	}
	return nil
}

// holds reports whether an error is about the target's table or one of its partitions.
func (l *landing) holds(refusal *pgconn.PgError) bool {
	name := schema.Name{Schema: refusal.SchemaName, Name: refusal.TableName}
	return l.Theirs.Name == name || l.Theirs.Partition(name) != nil
}

var typesWithOneSpelling = regexp.MustCompile(`^(smallint|integer|bigint|uuid|date|boolean|bytea|text|character varying(\(\d+\))?)$`)

// Respells reports whether equal keys of the target's table may differ in their text, as 1.0 and 1.00 do.
func (l *landing) Respells() bool {
	return slices.ContainsFunc(l.Theirs.KeyColumns(), func(c *schema.Column) bool {
		return !typesWithOneSpelling.MatchString(c.Stored) || !slices.Contains([]string{"", `"default"`, `"C"`}, c.Collation)
	})
}

func sameKeyTypes(a, b *schema.Table) bool {
	return slices.EqualFunc(a.KeyColumns(), b.KeyColumns(), func(a, b *schema.Column) bool { return a.Stored == b.Stored })
}
