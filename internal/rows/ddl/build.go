package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Migration takes a database from one schema to another. Rows that keep to the
// new schema can be written between Before and After, whatever either requires.
type Migration struct {
	Before, After []string
	// Guarded are tables that After locks against writers, although it does not alter them.
	Guarded []schema.Name
	// Replaced are the views that exist, and that Before gives another query.
	Replaced []*schema.View
	Retypes  bool // Before changes the type of a column
}

type builder struct {
	Migration
	from, to *schema.Catalog
	was      map[uint32]object
	emptied  []*schema.Table
	faithful bool            // columns keep their numbers and indexes their order; no rows will come
	alone    bool            // to has one object, which needs no order
	props    []string        // indexes that stand in for a key's own
	kept     map[string]part // the parts of from that stay, by their ids in to
}

// Build returns the Migration for a database whose objects already have the names that to gives them.
// It empties the tables of from that are listed, and leaves what to lacks to Drops.
func Build(from, to *schema.Catalog, emptied []*schema.Table) Migration {
	// A table that is about to be attached is still one in from, and so may be in to.
	whole := *to
	whole.Tables = slices.DeleteFunc(slices.Clone(to.Tables), func(t *schema.Table) bool {
		return slices.ContainsFunc(to.Tables, func(other *schema.Table) bool { return other.Partition(t.Name) != nil })
	})
	return (&builder{from: from, to: &whole, was: bySerial(from), emptied: emptied}).build()
}

func (b *builder) build() Migration {
	from, to, emptied := b.from, b.to, b.emptied
	for _, namespace := range to.Schemas {
		if !hasSchema(from, namespace.Name) {
			b.before("CREATE SCHEMA IF NOT EXISTS %s", schema.Quote(namespace.Name))
		}
		b.commentSchema(namespace)
	}
	trimmed := b.dropTrimmings()
	created := b.dropParts()
	made := slices.Clone(created)
	for _, table := range emptied {
		b.before("TRUNCATE %s%s", map[bool]string{true: "ONLY "}[table.PartitionBy == ""], table.SQL())
	}
	objects := objectsOf(to)
	if !b.alone {
		objects = inOrder(objects)
	}
	for _, o := range objects {
		created = b.object(o, created)
	}
	created = b.earlyTriggers(created)
	for _, sequence := range to.Sequences {
		b.finishSequence(sequence)
	}
	for _, p := range created {
		if p.key == nil {
			b.after("%s", p.create)
		}
	}
	for _, index := range b.props {
		b.after("DROP INDEX IF EXISTS %s", index)
	}
	for _, p := range created {
		if p.key != nil {
			b.addKey(p)
			b.Guarded = append(b.Guarded, p.key.Parent)
		}
		if p.key != nil && !b.faithful {
			b.After = append(b.After, keySwitches(p.on, p.key)...)
		}
	}
	b.commentParts()
	b.finish()
	for _, o := range objectsOf(to) {
		for _, statement := range Uncarried(trimmingsOf(o)) {
			if b.faithful { // one that names what Tine does not version must not keep the rest from loading
				b.after("%s", ifPossible(statement))
			}
		}
	}
	b.makeTrimmings(trimmed, made)
	return b.Migration
}

func (b *builder) before(format string, args ...any) {
	b.Before = append(b.Before, fmt.Sprintf(format, args...))
}

func (b *builder) after(format string, args ...any) {
	b.After = append(b.After, fmt.Sprintf(format, args...))
}

// inOrder puts each object after those that its creation needs.
func inOrder(all []object) (ordered []object) {
	owners := map[schema.Name][]object{}
	for _, o := range all {
		owners[o.Head().Name] = append(owners[o.Head().Name], o)
		if table, ok := o.(*schema.Table); ok {
			for _, partition := range table.Partitions {
				owners[partition.Name] = append(owners[partition.Name], o)
			}
		}
	}
	seen := map[object]bool{}
	var visit func(object)
	visit = func(o object) {
		if seen[o] {
			return
		}
		seen[o] = true
		var needs []schema.Name
		switch o := o.(type) {
		case *schema.Table:
			needs = mentions(createTable(o))
			for _, trigger := range wholeRowTriggers(o) {
				needs = append(needs, mentions(trigger.create)...)
			}
		case *schema.View:
			needs = mentions(o.Definition)
		case *schema.Function, *schema.Type:
			needs = linksOf(o).needs
		}
		for _, name := range needs {
			for _, needed := range owners[name] {
				visit(needed)
			}
		}
		ordered = append(ordered, o)
	}
	for _, o := range all {
		visit(o)
	}
	return ordered
}

// dropParts drops or renames the parts that do not stay as they are, and returns those to create.
func (b *builder) dropParts() (created []part) {
	var old, dropped []part
	shaken := map[schema.Name]bool{} // tables to which no foreign key may point for a while
	for _, table := range b.emptied {
		for _, p := range table.Parts() {
			shaken[p.Name] = true
		}
	}
	for _, o := range objectsOf(b.to) {
		created = append(created, partsOf(o)...)
		if was := b.was[o.Head().Serial()]; was != nil {
			old = append(old, partsOf(was)...)
		}
	}
	named := map[string]part{}
	for _, p := range created {
		named[p.id()] = p
	}
	b.kept = map[string]part{}
	stays := func(p part) bool { return b.kept[p.id()].name != "" }
	// The name of an index that is defined otherwise now may have passed to another.
	passed := func(was, now part) bool { return was.index != nil && was.body != now.body }
	taken := func(p part) bool {
		return slices.ContainsFunc(old, func(o part) bool { return o.id() == p.id() && !passed(o, p) })
	}
	var asides, renames []string
	for _, isKey := range []bool{false, true} {
		for _, p := range old {
			if (p.key != nil) != isKey {
				continue
			}
			next, found := named[p.id()]
			if i := slices.IndexFunc(created, func(c part) bool {
				return (!found || passed(p, next)) && c.on == p.on && c.kind == p.kind && c.body == p.body && !stays(c) && !taken(c)
			}); i >= 0 {
				next = created[i]
			}
			unproven := p.kind == kindConstraint && strings.HasSuffix(p.body, " NOT VALID") && slices.Contains(b.emptied, b.from.Table(p.on)) // old rows land again
			if unproven || next.body != p.body || defineSwitches(next.key) != defineSwitches(p.key) || isKey && shaken[p.key.Parent] || p.kind == kindTrigger && b.disturbs(p.on) {
				dropped = append(dropped, p)
				shaken[p.on] = shaken[p.on] || p.index != nil && p.index.Unique
			} else {
				b.kept[next.id()] = p
				renamed := next.name != p.name
				if renamed && found {
					aside := fmt.Sprint("tine_swapped_", len(asides))
					asides, p.name = append(asides, p.rename(aside)), aside
				}
				if renamed {
					renames = append(renames, p.rename(next.name))
				}
			}
		}
	}
	for _, p := range slices.Backward(dropped) {
		b.propKey(p)
		b.before("%s", p.drop())
	}
	b.Before = slices.Concat(b.Before, asides, renames)
	return slices.DeleteFunc(created, stays)
}

// propKey keeps the key of a table that keeps its rows, while the index behind it gives way to another.
func (b *builder) propKey(dropped part) {
	t := b.from.Table(dropped.on)
	if dropped.index == nil || t == nil || t.Name != dropped.on || slices.Contains(b.emptied, t) || !isKey(t, dropped.index, t.Key) {
		return
	}
	name := schema.Name{Schema: t.Schema, Name: fmt.Sprint("tine_key_", len(b.props))}
	b.props = append(b.props, name.SQL())
	columns := make([]string, len(t.Key))
	for i, column := range t.Key {
		columns[i] = schema.Quote(column)
	}
	b.before("CREATE UNIQUE INDEX %s ON %s (%s)", name.Name, t.SQL(), strings.Join(columns, ", "))
}

func (b *builder) retypes(name schema.Name) bool {
	from, to := b.from.Table(name), b.to.Table(name)
	return from != nil && to != nil && slices.ContainsFunc(to.Columns, func(c schema.Column) bool {
		was := from.ColumnByID(to.ColumnID(&c))
		return was != nil && columnType(was) != columnType(&c)
	})
}

// object creates or alters one object, and returns the parts that are still to create.
func (b *builder) object(o object, created []part) []part {
	was := b.was[o.Head().Serial()]
	switch o := o.(type) {
	case *schema.Table:
		old, _ := was.(*schema.Table)
		return b.table(old, o, created)
	case *schema.View:
		if old, _ := was.(*schema.View); createView(o) != "" && (old == nil || o.Kind == "v" && createView(old) != createView(o)) {
			b.before("%s", createView(o))
			if old != nil {
				b.Replaced = append(b.Replaced, old)
			}
		}
		if was == nil {
			b.viewDefaults(o)
		}
		b.commentColumns(was, o)
	case *schema.Function:
		if old, _ := was.(*schema.Function); o.Definition != "" && (old == nil || old.Definition != o.Definition) {
			b.before("%s", strings.TrimSpace(o.Definition))
		}
	case *schema.Sequence:
		if was == nil && !o.Identity {
			b.before("CREATE %s%s%s", map[bool]string{true: "UNLOGGED "}[o.Unlogged], signature(o), sequenceOptions(o))
		}
	case *schema.Type:
		if was == nil {
			b.before("%s", o.Definition)
		} else {
			b.Before = append(b.Before, NewLabels(was.(*schema.Type), o)...)
			b.domain(was.(*schema.Type), o)
		}
	}
	return created
}

// NewLabels returns the statements that give an enum the labels that it lacks.
func NewLabels(from, to *schema.Type) (statements []string) {
	for i, label := range slices.Backward(to.Labels) {
		if !slices.Contains(from.Labels, label) {
			statement := fmt.Sprintf("ALTER TYPE %s ADD VALUE IF NOT EXISTS %s", from.SQL(), schema.Literal(label))
			if i+1 < len(to.Labels) {
				statement += " BEFORE " + schema.Literal(to.Labels[i+1])
			}
			statements = append(statements, statement)
		}
	}
	return statements
}

// finishSequence alters one that exists ahead of the rows: whoever has drawn from it may come to wait for one of them.
func (b *builder) finishSequence(s *schema.Sequence) {
	was, existed := b.was[s.Serial()].(*schema.Sequence)
	if existed && sequenceOptions(was) != sequenceOptions(s) {
		b.before("ALTER %s%s", signature(s), sequenceOptions(s))
	}
	if !s.Identity && existed && sequenceOwner(was) != sequenceOwner(s) {
		b.before("ALTER %s OWNED BY %s", signature(s), sequenceOwner(s))
	} else if !s.Identity && !existed && s.OwnerTable != nil {
		b.after("ALTER %s OWNED BY %s", signature(s), sequenceOwner(s))
	}
}

func (b *builder) finish() {
	for _, o := range objectsOf(b.to) {
		was, existed := b.was[o.Head().Serial()]
		if existed {
			b.comment(signature(o), was.Head().Comment, o.Head().Comment)
		} else if creatable(o) {
			b.comment(signature(o), "", o.Head().Comment)
		}
		if table, ok := o.(*schema.Table); ok && !existed {
			for _, parent := range table.Inherits {
				b.after("ALTER TABLE %s INHERIT %s", table.SQL(), parent.SQL())
			}
		}
	}
}

// Omitted lists what Build does not create of a catalog, given its Exportable: foreign tables, views of them, and the tables of extensions.
func Omitted(c, exportable *schema.Catalog) (names []string) {
	made := map[string]bool{}
	for _, o := range objectsOf(exportable) {
		made[signature(o)] = creatable(o)
	}
	for _, o := range objectsOf(c) {
		if !made[signature(o)] {
			names = append(names, signature(o))
		}
	}
	return names
}

func creatable(o object) bool {
	switch o := o.(type) {
	case *schema.View:
		return createView(o) != ""
	case *schema.Function:
		return o.Definition != ""
	}
	return true
}
