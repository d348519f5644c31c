package ddl

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Merge is a three-way merge of schemas. Objects and columns are matched by
// identity, and indexes, constraints, triggers and partitions by name.
type Merge struct {
	Base, Ours, Theirs *schema.Catalog
	Choices            map[string]branch.Side
	// ToBranch says that the target stores rows as the result describes, where main is altered to match it.
	ToBranch bool

	Changes   []branch.Change
	Conflicts []branch.Conflict
}

// Diff lists how ours differs from base.
func Diff(base, ours *schema.Catalog) []branch.Change {
	if base.Generation == ours.Generation {
		return nil
	}
	m := Merge{Base: base, Ours: ours, Theirs: base}
	m.Run(base)
	return m.Changes
}

// Run returns the merged schema, and sets Changes and Conflicts. What the target
// keeps is taken from current: Theirs, or what Clear has left of it.
func (m *Merge) Run(current *schema.Catalog) *schema.Catalog {
	m.Changes, m.Conflicts = nil, nil
	merged := &schema.Catalog{
		Schemas: mergeList(m, kind[*schema.Namespace]{
			id:     func(n *schema.Namespace) string { return n.Name },
			label:  func(n *schema.Namespace) string { return "schema " + n.Name },
			define: func(n *schema.Namespace) string { return "CREATE SCHEMA " + schema.Quote(n.Name) },
			settle: func(_, _, _, current *schema.Namespace) (*schema.Namespace, bool) { return current, true },
		}, m.Base.Schemas, m.Ours.Schemas, m.Theirs.Schemas, current.Schemas),
		Views:     mergeList(m, objects[*schema.View]("view", nil), m.Base.Views, m.Ours.Views, m.Theirs.Views, current.Views),
		Functions: mergeList(m, objects[*schema.Function]("function", nil), m.Base.Functions, m.Ours.Functions, m.Theirs.Functions, current.Functions),
		Sequences: mergeList(m, objects[*schema.Sequence]("sequence", nil), m.Base.Sequences, m.Ours.Sequences, m.Theirs.Sequences, current.Sequences),
		Types:     mergeList(m, objects("type", m.enum), m.Base.Types, m.Ours.Types, m.Theirs.Types, current.Types),
	}
	tables := objects("table", m.table)
	tables.holdsRows, tables.divisible = true, true
	if m.ToBranch {
		tables.storage = func(t *schema.Table) string { return fmt.Sprint(t.ID, storageOf(t.Columns...)) }
	}
	merged.Tables = mergeList(m, tables, m.Base.Tables, m.Ours.Tables, m.Theirs.Tables, current.Tables)
	for i, table := range merged.Tables {
		if m.ToBranch {
			merged.Tables[i] = rebind(table, m.Base, merged)
		}
	}
	m.checkLabels(merged)
	return merged
}

func storageOf(columns ...schema.Column) (fields string) {
	for _, c := range columns {
		fields += c.Field + " "
	}
	return fields
}

// kind says how to merge one sort of thing.
type kind[T comparable] struct {
	table             string
	id, label, define func(T) string // no two things may have one label
	storage           func(T) string // what can differ although the definition does not
	// settle may combine two changes. For what is divisible it also takes one side's, and reports the changes itself.
	settle    func(base, ours, theirs, current T) (T, bool)
	divisible bool
	holdsRows bool // so the source cannot bring it back
}

func objects[T schema.Described](noun string, settle func(base, ours, theirs, current T) (T, bool)) kind[T] {
	return kind[T]{
		id: func(o T) string { return fmt.Sprint(o.Head().Serial()) },
		label: func(o T) string {
			if f, ok := any(o).(*schema.Function); ok {
				return "function " + f.Display() + "(" + f.Arguments + ")"
			}
			return noun + " " + o.Head().Display()
		},
		define: func(o T) string { return define(o) }, settle: settle,
	}
}

// sides are the versions of one thing, any of which may be absent.
type sides[T comparable] struct{ base, ours, theirs, current T }

func (k kind[T]) text(item T) (text string) {
	var none T
	if item != none {
		text = k.define(item)
	}
	return text
}

func (k kind[T]) same(a, b T) bool {
	var none T
	return a == b || a != none && b != none && k.define(a) == k.define(b) && (k.storage == nil || k.storage(a) == k.storage(b))
}

func mergeList[T comparable](m *Merge, k kind[T], base, ours, theirs, current []T) (merged []T) {
	var order []*sides[T]
	byID := map[string]*sides[T]{}
	for side, list := range [][]T{theirs, ours, base, current} {
		for _, item := range list {
			s := byID[k.id(item)]
			if s == nil {
				s = new(sides[T])
				order, byID[k.id(item)] = append(order, s), s
			}
			*[]*T{&s.theirs, &s.ours, &s.base, &s.current}[side] = item
		}
	}
	var none T
	labels := map[string]*sides[T]{}
	for _, s := range order {
		item := mergeOne(m, k, s)
		if item == none {
			continue
		}
		if other := labels[k.label(item)]; other != nil {
			if s.theirs != none && k.label(s.theirs) == k.label(item) {
				s, other = other, s
			}
			m.conflict(k.table, k.label(item), "both sides use this name", "", k.text(s.ours), k.text(other.theirs), s.base == none, false)
			continue
		}
		merged, labels[k.label(item)] = append(merged, item), s
	}
	return merged
}

func mergeOne[T comparable](m *Merge, k kind[T], s *sides[T]) T {
	var none T
	label := k.label(cmp.Or(s.ours, s.theirs, s.base, s.current))
	weChanged, theyChanged := !k.same(s.base, s.ours), !k.same(s.base, s.theirs)
	present := s.ours != none && s.theirs != none && s.current != none
	if present && k.settle != nil && (weChanged && theyChanged || k.divisible && (weChanged || s.current != s.theirs)) {
		if item, ok := k.settle(s.base, s.ours, s.theirs, s.current); ok {
			return item
		}
	}
	switch {
	case !weChanged && !theyChanged && s.base != none:
		if k.holdsRows && (k.divisible || m.ToBranch) {
			return s.current
		}
		return s.ours
	case !weChanged:
		if s.theirs != none && s.current == none {
			m.conflict(k.table, label, "it depends on something that the source drops", k.text(s.base), k.text(s.ours), k.text(s.theirs), false, true)
		}
		return s.current
	case theyChanged && s.ours == none && s.theirs == none:
		return none
	case theyChanged:
		canTakeOurs := !k.holdsRows || s.ours == none || s.theirs != none && !k.divisible
		if m.conflict(k.table, label, "", k.text(s.base), k.text(s.ours), k.text(s.theirs), true, canTakeOurs) != branch.Ours {
			return s.current
		}
	}
	if before, after := k.text(s.base), k.text(s.ours); before != after {
		op := branch.Modified
		if before == "" {
			op = branch.Added
		} else if after == "" {
			op = branch.Deleted
		}
		m.Changes = append(m.Changes, branch.Change{Store: branch.Schema, Op: op, Table: k.table, Key: label, Before: document(before), After: document(after)})
	}
	return s.ours
}

// conflict reports one, unless a choice that can be carried out settles it.
func (m *Merge) conflict(table, label, detail, base, ours, theirs string, canTakeTheirs, canTakeOurs bool) branch.Side {
	id := branch.ConflictID(branch.Schema, table, label, theirs)
	if choice := m.Choices[id]; choice == branch.Theirs && canTakeTheirs || choice == branch.Ours && canTakeOurs {
		return choice
	}
	m.Conflicts = append(m.Conflicts, branch.Conflict{
		ID: id, Store: branch.Schema, Kind: branch.BothChanged, Table: table, Key: label, Detail: detail,
		Base: document(base), Ours: document(ours), Theirs: document(theirs),
	})
	return ""
}

func document(definition string) json.RawMessage {
	if definition == "" {
		return json.RawMessage("null")
	}
	text, _ := json.Marshal(map[string]string{"definition": definition})
	return text
}

// enum lets one side's labels stand if they include the other's.
func (m *Merge) enum(_, ours, theirs, current *schema.Type) (*schema.Type, bool) {
	includes := func(a, b *schema.Type) bool {
		return slices.Equal(b.Labels, slices.DeleteFunc(slices.Clone(a.Labels), func(label string) bool { return !slices.Contains(b.Labels, label) }))
	}
	if ours.Kind != "e" || ours.Name != theirs.Name || ours.Comment != theirs.Comment {
		return nil, false
	}
	if includes(theirs, ours) {
		return current, true
	}
	return ours, includes(ours, theirs)
}

func (m *Merge) checkLabels(merged *schema.Catalog) {
	for _, enum := range merged.Types {
		theirs := schema.Counterpart(m.Theirs.Types, enum)
		if !m.ToBranch && theirs != nil && slices.ContainsFunc(theirs.Labels, func(label string) bool { return !slices.Contains(enum.Labels, label) }) {
			m.conflict("", "type "+enum.Display(), "main's forks share its enums, so a merge cannot rename or remove a label", "", define(enum), define(theirs), false, false)
		}
	}
}

// table merges a table piece by piece, unless one side has rebuilt it.
func (m *Merge) table(base, ours, theirs, current *schema.Table) (*schema.Table, bool) {
	if base == nil {
		return nil, false
	}
	rebuilt := ours.Family != base.Family
	if rebuilt && define(theirs) != define(base) || m.ToBranch && theirs.Family != base.Family {
		return nil, false
	}
	stored := current
	if rebuilt {
		stored = ours
	}
	merged, name := *stored, ours.Display()
	all := []*schema.Table{base, ours, theirs, current}

	heads := pieces(m, all, kind[*schema.Object]{
		table: name, id: func(*schema.Object) string { return "" }, label: func(*schema.Object) string { return "table " + name },
		define: func(o *schema.Object) string { return "TABLE " + o.SQL() + clause(" -- ", o.Comment) },
	}, func(t *schema.Table) []schema.Object { return []schema.Object{t.Object} })
	merged.Name, merged.Comment = heads[0].Name, heads[0].Comment

	columns := kind[*schema.Column]{
		table: name, id: func(c *schema.Column) string { return c.ID }, label: func(c *schema.Column) string { return "column " + c.Name },
		define: defineColumn, holdsRows: true,
	}
	if m.ToBranch {
		columns.storage = func(c *schema.Column) string { return storageOf(*c) }
	}
	merged.Columns = pieces(m, all, columns, func(t *schema.Table) []schema.Column {
		identified := slices.Clone(t.Columns)
		for i := range identified {
			identified[i].ID = t.ColumnID(&identified[i])
		}
		return identified
	})
	merged.Key = nil
	for _, key := range stored.KeyColumns() {
		if c := merged.ColumnByID(stored.ColumnID(key)); c != nil {
			merged.Key = append(merged.Key, c.Name)
		}
	}

	merged.Indexes = pieces(m, all, byName(name, "index", func(i *schema.Index) (string, string) { return i.Name, i.Definition }),
		func(t *schema.Table) []schema.Index { return t.Indexes })
	merged.Checks = pieces(m, all, byName(name, "constraint", func(c *schema.Check) (string, string) { return c.Name, c.Definition }),
		func(t *schema.Table) []schema.Check { return t.Checks })
	merged.ForeignKeys = pieces(m, all, byName(name, "constraint", func(k *schema.ForeignKey) (string, string) { return k.Name, k.Definition }),
		func(t *schema.Table) []schema.ForeignKey { return t.ForeignKeys })
	merged.Triggers = pieces(m, all, byName(name, "trigger", func(g *schema.Trigger) (string, string) {
		return g.Name, partsOf(&schema.View{Object: merged.Object, Triggers: []schema.Trigger{*g}})[0].create
	}), func(t *schema.Table) []schema.Trigger { return t.Triggers })
	merged.Partitions = pieces(m, all, byName(name, "partition", func(p *schema.Partition) (string, string) {
		text := createPartition(p)
		for _, part := range partsOf(&schema.Table{Partitions: []schema.Partition{*p}}) {
			text += ";\n" + part.create
		}
		return p.Display(), text
	}), func(t *schema.Table) []schema.Partition { return t.Partitions })
	return &merged, true
}

func byName[T any](table, noun string, describe func(*T) (name, definition string)) kind[*T] {
	label := func(item *T) string { name, _ := describe(item); return noun + " " + name }
	return kind[*T]{table: table, id: label, label: label, define: func(item *T) string { _, text := describe(item); return text }}
}

// pieces merges one list of the four versions of a table.
func pieces[T any](m *Merge, tables []*schema.Table, k kind[*T], of func(*schema.Table) []T) (merged []T) {
	lists := make([][]*T, len(tables))
	for i, table := range tables {
		for _, item := range of(table) {
			lists[i] = append(lists[i], &item)
		}
	}
	for _, item := range mergeList(m, k, lists[0], lists[1], lists[2], lists[3]) {
		merged = append(merged, *item)
	}
	return merged
}

// Origins returns what ties main's objects, by OID, to those of merged that they were made from.
// Tables in families take that of the source's rows.
func Origins(main, merged *schema.Catalog, families map[uint32]int64) map[uint32]*schema.Origin {
	named := map[string]object{}
	for _, o := range objectsOf(merged) {
		named[signature(o)] = o
	}
	origins := map[uint32]*schema.Origin{}
	for _, o := range objectsOf(main) {
		source := named[signature(o)]
		if source == nil {
			continue
		}
		origin := *cmp.Or(o.Head().Origin, &schema.Origin{})
		origin.OID, origin.Columns = source.Head().Serial(), map[string]string{}
		differs := origin.OID != o.Head().Serial()
		if table, ok := o.(*schema.Table); ok {
			from := source.(*schema.Table)
			for i, c := range table.Columns {
				id := table.ColumnID(&table.Columns[i])
				if made := from.Column(c.Name); made != nil && from.ColumnID(made) != id {
					id, differs = from.ColumnID(made), true
				}
				origin.Columns[c.Field] = id
			}
			if family, ok := families[origin.OID]; ok {
				origin.Family, origin.As, differs = family, table.Family, true
			}
		}
		if differs {
			origins[o.Head().OID] = &origin
		}
	}
	return origins
}
