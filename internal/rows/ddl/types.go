package ddl

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

var (
	sizedType = lazy.Compile(`^(character varying|bit varying|numeric|time|timestamp)\((\d+)(,\d+)?\)( with(?:out)? time zone)?$`)
	integers  = []string{"smallint", "integer", "bigint", "numeric"}
)

// unlimited is tine.unlimited: a type without the numbers that only limit its values.
func unlimited(name string) string { return sizedType.ReplaceAllString(name, "$1$4") }

// widens reports whether every value of one type is a value of another, with the same text.
// Only such a cast can be left until a row is read, because it cannot fail on rows that the branch does not see.
func widens(from, to string) bool {
	a, b := sizedType.FindStringSubmatch(from), sizedType.FindStringSubmatch(to)
	if a != nil && b != nil {
		narrow, _ := strconv.Atoi(a[2])
		wide, _ := strconv.Atoi(b[2])
		return unlimited(from) == unlimited(to) && a[3] == b[3] && narrow <= wide
	}
	from = unlimited(from)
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
func (e *evolution) followTypes(ctx context.Context) error {
	for i, table := range e.next.Tables {
		e.next.Tables[i] = rebind(table, e.Catalog, e.next)
		if slices.ContainsFunc(e.next.Tables[i].KeyColumns(), func(c *schema.Column) bool { return c.Extra }) {
			if err := e.rekey(ctx, schema.Counterpart(e.Catalog.Tables, table), table, e.next.Tables[i]); err != nil {
				return err
			}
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

// rekey copies a table whose key has a changed enum, since the side tables know a row by fields that cannot change their type.
func (e *evolution) rekey(ctx context.Context, original, unbound, next *schema.Table) error {
	if original.HasRules || original.Inherited || len(original.Inherits) > 0 || original.RowSecurity || original.PartitionBy != "" {
		return refuse("changing an enum that is part of the key of table %q is not supported", next.Name.Name)
	}
	r := rebuild{from: original, to: next, values: map[string]string{}}
	for i, c := range next.Columns {
		r.values[c.Name] = schema.Quote(c.Name)
		if c.Stored != unbound.Columns[i].Stored {
			name, array := schema.SplitName(declared(&c))
			r.values[c.Name] = fmt.Sprintf("CAST(%s AS %s%s)", strings.Join(c.Convert, schema.Quote(c.Name)), successorOf(name).SQL(), array)
		}
	}
	if empty, err := e.relyOnEmpty(ctx, original); err != nil {
		return err
	} else if empty {
		return e.replaceSideTable(ctx, next)
	}
	e.rekeys = true
	return e.rebuild(ctx, r)
}

// successorOf names the next form of a changed enum, while rows are copied from the last.
func successorOf(enum schema.Name) schema.Name {
	return schema.Name{Schema: enum.Schema, Name: fmt.Sprintf("next %.8x", sha256.Sum256([]byte(enum.Name)))}
}

// successors returns those forms.
func (e *evolution) successors() (types []*schema.Type) {
	for i, enum := range e.next.Types {
		if e.rekeys && enum.Kind == "e" && !slices.Contains(e.Catalog.Types, enum) {
			next := *enum
			next.Object = schema.Object{Name: successorOf(enum.Name), OID: uint32(len(e.rebuilds) + i + 1)}
			types = append(types, &next)
		}
	}
	return types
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
