package views

// A direct write is an UPDATE of one table that is a whole transaction. It is a single sealed statement, with no trigger and
// no token: it reads the rows, tries the locks that the triggers would take, and inserts the next versions.
//
// It waits for no lock of Tine's, and its errors say nothing. So whoever runs it must, on failure, run the statement in
// its general form, which waits or says what is wrong. Its snapshot precedes its locks. That is safe because it can
// break no constraint between rows, and a write that came in between has left an open version for it to collide with.
//
// Only its first 200 rows are locked. If there are more, it shows at the last one that nobody else holds any lock in
// the branch. Whoever locked one of them meanwhile, and did not write it, has then finished, and so came first.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// byteLimit is what a branch may write.
type byteLimit int64

func (l byteLimit) identity() string { return fmt.Sprint(int64(l)) }

type directUpdate struct {
	Read  Read
	Row   string // the alias of Rows
	Rows  string
	Limit byteLimit
	set   []string
}

// Assigned is the alias whose columns stand for the values that a direct update assigns.
const Assigned = "tine_set"

// Source returns the alias that has a column's next value.
func (d directUpdate) Source(c *schema.Column) string {
	if slices.Contains(d.set, c.Name) {
		return Assigned
	}
	return d.Row
}

type typeName string

func (n typeName) identity() string { return string(n) }

// TypeOf is the argument of the template "typed".
func (table) TypeOf(c *schema.Column) typeName { return typeName(c.Stored) }

// DirectUpdate returns an INSERT that writes the rows of a Read afresh, or "" if assigning
// these columns takes more than that. The rows come from its first WITH query, if it has one.
func (b *Builder) DirectUpdate(of *schema.Table, set []string, read Read, alias string, maxBytes int64) string {
	t := b.table(of)
	narrowed := t.Assigning(Variant{InPlace: "UPDATE", Set: set})
	// A column that the branch has added is kept as text, and only a real one can enforce a length or a precision.
	unfit := func(c *schema.Column) bool {
		return slices.Contains(t.Key, c.Name) || slices.Contains(set, c.Name) && strings.Contains(c.Stored, "(")
	}
	if !t.writesInPlace(set) || narrowed.HasConstraints() || t.RowSecurity ||
		len(t.Unverifiable()) > 0 || slices.ContainsFunc(t.Extras(), unfit) || !slices.ContainsFunc(t.Keys(), hashable) || slices.ContainsFunc(t.Breaches(), needsToken) {
		return ""
	}
	read.Own = true
	return render("direct update", t.With(directUpdate{read, schema.Quote(alias), b.Inline(of, read), byteLimit(maxBytes), set}))
}

func needsToken(expression string) bool {
	return strings.Contains(expression, "tine_run.") || strings.Contains(expression, Prefix)
}

// Breaches are conditions on tine_new, one of which is true if the template "check row" would refuse it.
func (t table) Breaches() (breaches []string) {
	for _, c := range t.Columns {
		if rule := t.LabelRule(c); rule != nil {
			breaches = append(breaches, "("+rule.Stranger+") IS NOT NULL")
		}
		for _, rule := range t.DomainRules(c) {
			breaches = append(breaches, rule.Broken)
		}
	}
	for _, required := range t.Required() {
		breaches = append(breaches, required.Broken)
	}
	for _, check := range t.Conditions() {
		breaches = append(breaches, "NOT ("+t.Expression(check.Expression, "tine_new")+")")
	}
	return breaches
}
