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
		created = b.create(t, created)
		for i, c := range t.Columns {
			b.finishColumn(t, &schema.Column{NotNull: c.NeverNull()}, &t.Columns[i])
		}
	} else {
		if emptied {
			was = b.liftUnproven(was, t)
		}
		b.columns(was, t, emptied)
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

func (b *builder) create(t *schema.Table, created []part) []part {
	padded := *t
	var drops []string
	for _, number := range t.Dropped {
		if b.faithful && number <= len(padded.Columns)+1 {
			gap := schema.Column{Name: fmt.Sprint("tine_dropped_", number), Type: "boolean"}
			padded.Columns, drops = slices.Insert(slices.Clone(padded.Columns), number-1, gap), append(drops, "DROP "+gap.Name)
		}
	}
	created = b.createInOrder(&padded, created)
	if drops != nil {
		b.before("ALTER TABLE %s %s", t.SQL(), strings.Join(drops, ", "))
	}
	return created
}

// isKey reports whether an index keeps these columns of a table unique.
func isKey(t *schema.Table, index *schema.Index, columns []string) bool {
	return index.Unique && index.Predicate == "" && slices.EqualFunc(index.Keys, columns, func(key schema.IndexKey, name string) bool {
		return key.Column == name && t.Column(name).NotNull
	})
}

// columns readies those of a table for rows. An expression lets go of other columns first, and takes hold of them last.
func (b *builder) columns(was, t *schema.Table, emptied bool) {
	alter := func(c *schema.Column) string {
		return "ALTER TABLE " + t.SQL() + " ALTER COLUMN " + schema.Quote(c.Name)
	}
	now := make([]*schema.Column, len(t.Columns))
	for i, c := range t.Columns {
		now[i] = was.ColumnByID(t.ColumnID(&c))
		if now[i] != nil && now[i].Generated != "" && c.Generated == "" {
			b.before("%s DROP EXPRESSION", alter(&c))
			plain := *now[i]
			plain.Default, plain.Generated, now[i] = "", "", &plain
		}
	}
	for i, c := range t.Columns {
		if now[i] != nil {
			now[i] = b.column(alter(&c), now[i], &c, emptied)
		}
	}
	for i, c := range t.Columns {
		if now[i] == nil {
			earlier := c.Missing
			if earlier == "" && (strings.HasPrefix(plainDefault(&c), "NULL::") || beganNull(b.to, &c)) { // which overrides a domain's default
				earlier = "NULL"
			}
			now[i] = &schema.Column{Default: earlier, NotNull: beginsNotNull(&c)}
			b.before("ALTER TABLE %s ADD %s%s%s", t.SQL(), bareColumn(&c), clause(" DEFAULT ", earlier), map[bool]string{true: inlineNotNull(&c)}[now[i].NotNull])
			if c.Generated != "" {
				now[i].Default, now[i].Generated = c.Default, c.Generated
			}
		}
	}
	for i, c := range t.Columns {
		if c.Generated != "" && now[i].Default != c.Default {
			b.before("%s SET EXPRESSION AS (%s)", alter(&c), c.Default)
		}
		b.finishColumn(t, now[i], &c)
	}
}

// column gives one that exists its type, and returns it as it then is.
func (b *builder) column(alter string, was, c *schema.Column, emptied bool) *schema.Column {
	now := *was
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
		b.Retypes = true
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
		sequence := &schema.Sequence{Type: c.Type}
		if i := slices.IndexFunc(b.to.Sequences, func(s *schema.Sequence) bool { return s.Name == *c.Sequence }); i >= 0 {
			sequence = b.to.Sequences[i]
		}
		b.after("%s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)", alter, identityKinds[c.Identity], c.Sequence.SQL(), sequence.Options)
		if sequence.Type != c.Type { // LIKE makes it a bigint, whatever the column is
			b.after("ALTER SEQUENCE %s AS %s %s", sequence.SQL(), sequence.Type, sequence.Options)
		}
	} else if c.Identity != "" && c.Identity != was.Identity {
		b.after("%s SET GENERATED %s", alter, identityKinds[c.Identity])
	}
	b.comment("COLUMN "+t.SQL()+"."+schema.Quote(c.Name), was.Comment, c.Comment)
}

// ReachesChildren reports whether taking a table from one generation to another would alter its children by INHERITS.
func ReachesChildren(was, t *schema.Table) bool {
	inherited := func(t *schema.Table) string {
		text := columnIDs(t)
		for _, c := range t.Columns {
			c.Comment = ""
			text += defineColumn(&c) + c.Converted
		}
		for _, check := range t.Checks {
			text += check.Name + check.Definition
		}
		return text
	}
	return inherited(was) != inherited(t)
}
