package ddl

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

var (
	sizedType = lazy.Compile(`^(character varying|numeric)\((\d+)(,\d+)?\)$`)
	integers  = []string{"smallint", "integer", "bigint", "numeric"}
)

// widens reports whether every value of one type is a value of another, with the same text.
// Only such a cast can be left until a row is read, because it cannot fail on rows that the branch does not see.
func widens(from, to string) bool {
	a, b := sizedType.FindStringSubmatch(from), sizedType.FindStringSubmatch(to)
	switch {
	case a != nil && b != nil:
		narrow, _ := strconv.Atoi(a[2])
		wide, _ := strconv.Atoi(b[2])
		return a[1] == b[1] && a[3] == b[3] && narrow <= wide
	case a != nil:
		from = a[1]
	}
	isText := func(name string) bool { return name == "text" || name == "character varying" }
	rank := slices.Index(integers, from)
	return from == to || isText(from) && isText(to) || rank >= 0 && rank < slices.Index(integers, to)
}

func literals(values []string) string {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = schema.Literal(value)
	}
	return strings.Join(quoted, ", ")
}

// followTypes moves the columns of a changed enum to its new real type.
func (e *evolution) followTypes() error {
	for i, table := range e.next.Tables {
		e.next.Tables[i] = rebind(table, e.Catalog, e.next)
		if slices.ContainsFunc(e.next.Tables[i].KeyColumns(), func(c *schema.Column) bool { return c.Extra }) {
			return refuse("changing an enum that is part of the key of table %q is not supported", table.Name.Name)
		}
	}
	for i, view := range e.next.Views {
		if view.Rows != nil && rebind(view.Rows, e.Catalog, e.next) != view.Rows {
			rebound := *view
			rebound.Rows, e.next.Views[i] = rebind(view.Rows, e.Catalog, e.next), &rebound
		}
	}
	return nil
}

// givesWay reports whether a column has a branch's copy of one of main's types, where a merge has brought main's own again.
func givesWay(c *schema.Column, t *schema.Type) bool {
	held, _ := schema.SplitName(c.Type)
	return t.Real == nil && t.Origin == nil && held.Annexed()
}

// rebind returns the table with each enum column stored as the type that it has in catalog to.
func rebind(table *schema.Table, from, to *schema.Catalog) *schema.Table {
	for i, c := range table.Columns {
		name, _ := schema.SplitName(declared(&c))
		j := slices.IndexFunc(to.Types, func(t *schema.Type) bool {
			return t.Name == name && t.Kind == "e" && (t.Real != nil || givesWay(&c, t) && !slices.Contains(table.Key, c.Name))
		})
		if j < 0 || slices.Contains(mentions(c.Stored), to.Types[j].Home()) {
			continue
		}
		enum := to.Types[j]
		copied := *table
		copied.Columns = slices.Clone(table.Columns)
		table = &copied
		next := &table.Columns[i]
		next.ID, next.Field, next.Extra, next.Was = table.ColumnID(&c), newField(), true, &c
		next.Declared, next.Type = declared(&c), Realize(to, declared(&c))
		next.Stored = next.Type

		// A label that the branch does not have belongs to a row that it does not see.
		const hole = "\x00"
		text, pattern := "("+hole+")::text", "CASE WHEN %[1]s = ANY (ARRAY[%[2]s]::text[]) THEN %[1]s END"
		replace := "CASE %[1]s WHEN %[2]s THEN %[3]s ELSE %[1]s END"
		if strings.HasSuffix(c.Stored, "]") {
			text, pattern = text+"[]", "CASE WHEN array_remove(ARRAY(SELECT unnest(%[1]s)), NULL) <@ ARRAY[%[2]s]::text[] THEN %[1]s END"
			replace = "array_replace(%s, %s, %s)"
		}
		if was := schema.Counterpart(from.Types, enum); was != nil && len(was.Labels) == len(enum.Labels) {
			for k, label := range was.Labels {
				if label != enum.Labels[k] {
					text = fmt.Sprintf(replace, text, schema.Literal(label), schema.Literal(enum.Labels[k]))
					if next.Missing == schema.Literal(label) {
						next.Missing = schema.Literal(enum.Labels[k])
					}
				}
			}
		}
		next.Convert = strings.Split(fmt.Sprintf(pattern, text, literals(enum.Labels)), hole)
	}
	return rebindDomains(table, to)
}
