package ddl

import (
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// What partitions and views say of their columns, apart from the tables behind them.

func setDefault(alter string, c *schema.Column) string {
	if plainDefault(c) == "" {
		return alter + " DROP DEFAULT"
	}
	return alter + " SET DEFAULT " + c.Default
}

// defineOwn spells such columns for a definition.
func defineOwn(relation schema.Name, columns []schema.Column) (text string) {
	for _, c := range columns {
		text += fmt.Sprintf(";\nALTER %s ALTER %s%s", relation.SQL(), schema.Quote(c.Name), clause(" DEFAULT ", c.Default))
		if c.NotNull {
			text += " NOT NULL" + clause(" AS ", c.Required.Name)
		}
	}
	return text
}

// partitionColumns follows a table's own columns, whose changes reach all its partitions. was may be nil.
func (b *builder) partitionColumns(was, t *schema.Table) {
	if was == nil {
		was = &schema.Table{}
	}
	for _, c := range t.Columns {
		old := was.ColumnByID(t.ColumnID(&c))
		special := slices.ContainsFunc(t.Partitions, func(p schema.Partition) bool { return c.In(&p).Default != c.Default })
		for _, p := range t.Partitions {
			// What the partition would have if nothing more were said, where that is known.
			now, had, known := c.In(&p), c, !special
			if before := was.Partition(p.Name); before != nil && old != nil {
				had = old.In(before)
				known = true
				if old.Default != c.Default {
					had.Default, had.DomainDefault = c.Default, c.DomainDefault
				}
				had.NotNull = c.NotNull || had.NotNull && !old.NotNull
				if old.NotNull {
					had.Required = schema.Requirement{}
				}
			}
			column := p.SQL() + " ALTER COLUMN " + schema.Quote(c.Name)
			switch {
			case now.Default == had.Default && (known || c.Generated != ""), now.Identity != "":
			case c.Generated != "":
				b.before("ALTER TABLE %s SET EXPRESSION AS (%s)", column, now.Default)
			default:
				b.after("%s", setDefault("ALTER TABLE ONLY "+column, &now))
			}
			if now.NotNull && !had.NotNull {
				b.after("%s", addNotNull(p.Name, &now))
			} else if had.NotNull && !now.NotNull {
				b.before("ALTER TABLE %s DROP NOT NULL", column)
			}
			if !c.NotNull {
				b.requirements(p.Name, []schema.Column{now}, func(*schema.Column) *schema.Column { return &had })
			}
		}
	}
}

// viewDefaults gives a new view its defaults. A branch cannot change those of one that exists.
func (b *builder) viewDefaults(v *schema.View) {
	for _, c := range v.Defaults {
		if !c.DomainDefault {
			b.after("%s", setDefault("ALTER VIEW "+v.SQL()+" ALTER COLUMN "+schema.Quote(c.Name), &c))
		}
	}
}
