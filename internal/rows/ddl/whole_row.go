package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// PostgreSQL allows a generated column beside a BEFORE trigger whose condition takes the whole new row only if the trigger
// came first. No dump of such a table can be restored, so a branch may not make one. Main's are copied in that order.

func firstGenerated(t *schema.Table) int {
	return slices.IndexFunc(t.Columns, func(c schema.Column) bool { return c.Generated != "" })
}

// wholeRowTriggers returns those of a table that must precede its generated columns.
func wholeRowTriggers(t *schema.Table) []part {
	if t == nil || firstGenerated(t) < 0 {
		return nil
	}
	return slices.DeleteFunc(partsOf(t), func(p part) bool {
		head, rest, _ := strings.Cut(p.create, " FOR EACH ROW WHEN ")
		condition, _, _ := strings.Cut(rest, " EXECUTE FUNCTION ")
		return p.kind != kindTrigger || !strings.Contains(head, " BEFORE ") || !strings.Contains(condition, "new.*")
	})
}

// checkWholeRows refuses a statement that gives a table both. Before may be nil.
func checkWholeRows(before, after *schema.Table) error {
	triggers := wholeRowTriggers(after)
	if len(triggers) == 0 || len(wholeRowTriggers(before)) > 0 {
		return nil
	}
	refusal := refuse("a generated column beside trigger %q, whose condition takes the whole new row, is not supported", triggers[0].name)
	refusal.Hint = "Name the columns in the trigger's WHEN, or test them in its function."
	return refusal
}

// createInOrder makes a table, with any such triggers, and returns the parts that are still to create.
func (b *builder) createInOrder(t *schema.Table, created []part) []part {
	triggers := wholeRowTriggers(t)
	if len(triggers) == 0 || t.PartitionBy != "" {
		b.before("%s", createTable(t))
		return created
	}
	head := *t
	head.Columns = t.Columns[:firstGenerated(t)]
	b.before("%s", createTable(&head))
	for _, trigger := range triggers {
		b.before("%s", trigger.create)
		created = slices.DeleteFunc(created, func(p part) bool { return p.id() == trigger.id() })
	}
	var additions []string
	for _, c := range t.Columns[len(head.Columns):] {
		additions = append(additions, "ADD "+bareColumn(&c)+inlineNotNull(&c))
	}
	b.before("ALTER TABLE %s %s", t.SQL(), strings.Join(additions, ", "))
	return created
}
