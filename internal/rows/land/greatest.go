package land

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Nearly every ORM sets a column such as updated_at in each row that it saves, so two edits of one row always meet
// there. A merge can name such columns. Where both sides changed one, only the greater value counts as a change.

var ordered = regexp.MustCompile(`^(timestamp|date|smallint|integer|bigint|numeric|real|double precision)\b[^[]*$`)

// namesColumn reports whether COLUMN or TABLE.COLUMN means a column of a table.
func namesColumn(name string, table *schema.Table, c *schema.Column) bool {
	of, qualified := strings.CutSuffix(name, "."+c.Name)
	return name == c.Name || qualified && table.Is(of)
}

// checkGreatest refuses a name that could settle nothing, which is likely to be a mistake.
func (of *offer) checkGreatest() error {
	for _, name := range of.plan.Options.Greatest {
		has := func(table *schema.Table) bool {
			return slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return namesColumn(name, table, &c) && ordered.MatchString(c.Stored) })
		}
		if !slices.ContainsFunc(of.ours.Tables, has) {
			return branch.ErrInvalid.Withf("cannot keep the greatest %q: the branch has no such column of timestamps, dates or numbers", name)
		}
	}
	return nil
}

// Changed is SQL for whether a joined row should take a column from row o or t. It is a conflict if from both.
func (l *landing) Changed(c *schema.Column, row string) string {
	named := slices.ContainsFunc(l.greatest, func(name string) bool { return namesColumn(name, l.Ours.Table, l.source[c]) })
	if !named || !ordered.MatchString(c.Stored) || !ordered.MatchString(l.source[c].Stored) {
		return l.differs(c, row)
	}
	other, loses := "t", "<"
	if row == "t" {
		other, loses = "o", "<="
	}
	// A null is neither greater nor less, and so stays a conflict.
	return fmt.Sprintf("(%s AND (%s AND %s.%s %s %s.%[4]s) IS NOT TRUE)", l.differs(c, row), l.differs(c, other), row, c.Field, loses, other)
}
