package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// table creates or alters a table, and returns the parts that are still to create.
func (b *builder) table(was, t *schema.Table, created []part) []part {
	emptied := slices.Contains(b.emptied, was)
	if was == nil {
		b.create(t)
	}
	for i := range t.Columns {
		c := &t.Columns[i]
		old := &schema.Column{NotNull: c.NeverNull()}
		if was != nil {
			old = b.column(t, was.ColumnByID(t.ColumnID(c)), c, emptied)
		}
		b.finishColumn(t, old, c)
	}
	b.requirements(t.Name, t.Columns, func(c *schema.Column) *schema.Column { return cmp.Or(was, &schema.Table{}).ColumnByID(t.ColumnID(c)) })
	if was != nil {
		b.options(t.Name, was.Options, t.Options)
	}
	for i, partition := range t.Partitions {
		if was == nil || was.Partition(partition.Name) == nil {
			b.partition(t, &t.Partitions[i], created)
		}
		had := &schema.Partition{Options: partition.Options}
		if holder := b.from.Table(partition.Name); holder != nil {
			had = cmp.Or(holder.Partition(partition.Name), &schema.Partition{Comment: holder.Comment, Options: holder.Options})
		}
		b.options(partition.Name, had.Options, partition.Options)
		b.comment("TABLE "+partition.SQL(), had.Comment, partition.Comment)
	}
	b.partitionColumns(was, t)
	if was != nil && !emptied {
		return created
	}
	// Main knows rows by their key, so it comes before them.
	i := slices.IndexFunc(created, func(p part) bool { return p.on == t.Name && p.index != nil && isKey(t, p.index, t.Key) })
	if i < 0 {
		return created
	}
	for _, name := range t.Key {
		if was != nil {
			b.before("%s", addNotNull(t.Name, t.Column(name)))
		}
	}
	var later []part
	for j, p := range created {
		// An index that calls a function may have to wait for it.
		if j == i || j < i && b.faithful && p.on == t.Name && p.index != nil && !slices.ContainsFunc(mentions(p.create), func(name schema.Name) bool { return name != t.Name }) {
			b.before("%s", p.create)
		} else {
			later = append(later, p)
		}
	}
	return later
}

func (b *builder) options(table schema.Name, was, now []string) {
	if slices.Equal(was, now) {
		return
	}
	for _, option := range was {
		name, _, _ := strings.Cut(option, "=")
		b.before("ALTER TABLE %s RESET (%s)", table.SQL(), schema.Quote(name))
	}
	if now != nil {
		b.before("ALTER TABLE %s SET%s", table.SQL(), strings.TrimPrefix(with(now), " WITH"))
	}
}

func (b *builder) create(t *schema.Table) {
	padded := *t
	var drops []string
	for _, number := range t.Dropped {
		if b.faithful && number <= len(padded.Columns)+1 {
			gap := schema.Column{Name: fmt.Sprint("tine_dropped_", number), Type: "boolean"}
			padded.Columns, drops = slices.Insert(slices.Clone(padded.Columns), number-1, gap), append(drops, "DROP "+gap.Name)
		}
	}
	b.before("%s", createTable(&padded))
	if drops != nil {
		b.before("ALTER TABLE %s %s", t.SQL(), strings.Join(drops, ", "))
	}
}

// isKey reports whether an index keeps these columns of a table unique.
func isKey(t *schema.Table, index *schema.Index, columns []string) bool {
	return index.Unique && index.Predicate == "" && slices.EqualFunc(index.Keys, columns, func(key schema.IndexKey, name string) bool {
		return key.Column == name && t.Column(name).NotNull
	})
}

// column makes a column ready for rows, and returns it as it then is.
func (b *builder) column(t *schema.Table, was, c *schema.Column, emptied bool) *schema.Column {
	if was == nil {
		b.before("ALTER TABLE %s ADD %s%s", t.SQL(), bareColumn(c), clause(" DEFAULT ", c.Missing))
		return &schema.Column{Default: c.Missing}
	}
	now := *was
	alter := "ALTER TABLE " + t.SQL() + " ALTER COLUMN " + schema.Quote(c.Name)
	if was.Generated != "" && c.Generated == "" {
		b.before("%s DROP EXPRESSION", alter)
		now.Default, now.Generated = "", ""
	}
	if columnType(was) != columnType(c) || emptied && c.Converted != "" {
		if plainDefault(&now) != "" {
			b.before("%s DROP DEFAULT", alter)
			now.Default = ""
		}
		using := ""
		if emptied && c.Generated == "" {
			using = " USING NULL"
		}
		b.before("%s TYPE %s%s", alter, columnType(c), using)
	}
	if c.Generated != "" && was.Default != c.Default {
		b.before("%s SET EXPRESSION AS (%s)", alter, c.Default)
	}
	if was.NotNull && !c.NotNull {
		b.before("%s DROP NOT NULL", alter)
	}
	return &now
}

func (b *builder) finishColumn(t *schema.Table, was, c *schema.Column) {
	alter := "ALTER TABLE " + t.SQL() + " ALTER COLUMN " + schema.Quote(c.Name)
	if plainDefault(c) != plainDefault(was) {
		b.after("%s", setDefault(alter, c))
	}
	if c.NotNull && !was.NotNull {
		b.after("%s", addNotNull(t.Name, c))
	}
	if c.Identity != "" && was.Identity == "" {
		options := ""
		if i := slices.IndexFunc(b.to.Sequences, func(s *schema.Sequence) bool { return s.Name == *c.Sequence }); i >= 0 {
			options = b.to.Sequences[i].Options
		}
		b.after("%s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)", alter, identityKinds[c.Identity], c.Sequence.SQL(), options)
	} else if c.Identity != "" && c.Identity != was.Identity {
		b.after("%s SET GENERATED %s", alter, identityKinds[c.Identity])
	}
	b.comment("COLUMN "+t.SQL()+"."+schema.Quote(c.Name), was.Comment, c.Comment)
}
