package ddl

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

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
	// Joining says that the result is only the base of another merge. It keeps both things of one name, and one side's
	// version of what both have changed, whose key it adds to Contested.
	Joining bool
	// Reverting says that Ours is what the target once had, which nobody can change any more.
	Reverting bool
	Doubts
	// Seen is the snapshot of main from which Ours was forked. Its grants take that along into a branch.
	Seen string
	// ID is the merge's, for its echoes. LaterEchoes are those of the target's that its schema cannot hold, since it is main.
	ID          uint64
	LaterEchoes []schema.Echo

	Changes   []branch.Change
	Conflicts []branch.Conflict
	Echoed    []schema.Echo // the changes that both sides have made

	ourEchoes, theirEchoes []schema.Echo
	unfit                  []string // what Restate could not put in the target's terms
}

// Diff lists how ours differs from base.
func Diff(base, ours *schema.Catalog) []branch.Change {
	if base.Generation == ours.Generation {
		return nil
	}
	m := Merge{Base: base, Ours: ours, Theirs: base}
	m.Restate()
	m.Run(base)
	return m.Changes
}

// Run returns the merged schema, and sets Changes and Conflicts. What the target
// keeps is taken from current: Theirs, or what the drops and renames have left of it.
func (m *Merge) Run(current *schema.Catalog) *schema.Catalog {
	m.Changes, m.Conflicts, m.Echoed = nil, nil, nil
	earlierEchoes := m.mergeEchoes()
	views := objects[*schema.View]("view", nil)
	views.rebuilt = refreshed
	merged := &schema.Catalog{
		Schemas: mergeList(m, kind[*schema.Namespace]{
			id:    func(n *schema.Namespace) string { return n.Name },
			label: func(n *schema.Namespace) string { return "schema " + n.Name },
			define: func(n *schema.Namespace) string {
				return "CREATE SCHEMA " + schema.Quote(n.Name) + clause(" -- ", n.Comment)
			},
			settle: func(_, _, _, current *schema.Namespace) (*schema.Namespace, bool) { return current, true },
		}, m.Base.Schemas, m.Ours.Schemas, m.Theirs.Schemas, current.Schemas),
		Views:     mergeList(m, views, m.Base.Views, m.Ours.Views, m.Theirs.Views, current.Views),
		Functions: mergeList(m, objects[*schema.Function]("function", nil), m.Base.Functions, m.Ours.Functions, m.Theirs.Functions, current.Functions),
		Sequences: mergeList(m, objects[*schema.Sequence]("sequence", nil), m.Base.Sequences, m.Ours.Sequences, m.Theirs.Sequences, current.Sequences),
		Types:     mergeList(m, objects("type", m.enum), m.Base.Types, m.Ours.Types, m.Theirs.Types, current.Types),
	}
	if m.ToBranch {
		m.keepStorage(merged)
	} else {
		m.renumberSchemas(merged)
	}
	tables := objects("table", m.table)
	tables.holdsRows, tables.divisible = true, true
	tables.rebuilt = func(base, ours *schema.Table) bool {
		return base.Family != ours.Family || changedRequirements(base, ours)
	}
	tables.storage = columnIDs
	if m.ToBranch {
		tables.storage = func(t *schema.Table) string { return fmt.Sprint(t.ID, columnIDs(t), storageOf(t.Columns...)) }
	}
	merged.Tables = mergeList(m, tables, m.Base.Tables, m.Ours.Tables, m.Theirs.Tables, current.Tables)
	for i, table := range merged.Tables {
		if m.ToBranch {
			merged.Tables[i] = withDomainDefaults(rebind(table, m.Base, merged), merged)
		}
	}
	if m.ToBranch {
		m.followRenames(merged)
	}
	m.checkPartitionNames(merged)
	m.checkLabels(merged)
	m.checkStorage(merged)
	m.checkTrimmings(current)
	m.keepDetached(merged, current)
	m.checkNames(m.Ours, merged)
	m.checkValues(m.Ours, merged)
	if m.ToBranch { // main's own definitions follow a rename
		m.checkNames(m.Theirs, merged)
		m.checkValues(m.Theirs, merged)
	}
	m.checkUnfinished()
	m.grants(merged)
	m.extensions(merged)
	merged.Echoes = slices.Concat(earlierEchoes, m.Echoed)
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
	id, label, define func(T) string          // no two things may have one label
	storage           func(T) string          // what can differ although the definition does not
	rebuilt           func(base, ours T) bool // a change of ours that no definition shows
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
		if other := labels[k.label(item)]; other != nil && !m.Joining {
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
	if k.divisible {
		m.within = k.id(cmp.Or(s.ours, s.theirs, s.base, s.current))
	}
	s.base = heedEchoes(m, k, s)
	s.base = trueBase(m, k, s)
	weChanged, theyChanged := !k.same(s.base, s.ours), !k.same(s.base, s.theirs)
	weChanged = weChanged || s.base != none && s.ours != none && k.rebuilt != nil && k.rebuilt(s.base, s.ours)
	present := s.ours != none && s.theirs != none && s.current != none
	if present && k.settle != nil && (weChanged && theyChanged || k.divisible && (weChanged || s.current != s.theirs || m.echoesWithin(m.within))) {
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
	case theyChanged && m.Joining && (!k.divisible || !present || k.text(s.ours) == k.text(s.theirs)):
		if k.text(s.ours) != k.text(s.theirs) {
			m.Contested = append(m.Contested, keyOf(m, k, s))
		}
		return cmp.Or(s.current, s.ours)
	case theyChanged:
		canTakeOurs := !k.holdsRows || s.ours == none || s.theirs != none && !k.divisible
		if m.conflict(k.table, label, "", k.text(s.base), k.text(s.ours), k.text(s.theirs), true, canTakeOurs) != branch.Ours {
			return s.current
		}
	}
	noteChange(m, k, label, s.base, s.ours)
	return s.ours
}

func noteChange[T comparable](m *Merge, k kind[T], label string, base, ours T) {
	if before, after := k.text(base), k.text(ours); before != after {
		op := branch.Modified
		if before == "" {
			op = branch.Added
		} else if after == "" {
			op = branch.Deleted
		}
		m.Changes = append(m.Changes, branch.Change{Store: branch.Schema, Op: op, Table: k.table, Key: label, Before: document(before), After: document(after)})
	}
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
			m.conflict("", "type "+enum.Display(), "a merge cannot rename or remove a label of one of main's enums; do that on main, and fork again", "", define(enum), define(theirs), false, false)
		}
	}
}

// checkTrimmings reports the tables whose rules or unenforced constraints the target has changed, if any has gone with a dropped column.
func (m *Merge) checkTrimmings(current *schema.Catalog) {
	for _, theirs := range m.Theirs.Tables {
		if current == m.Theirs || len(theirs.Trimmings) == 0 {
			continue
		}
		base, now := cmp.Or(schema.Counterpart(m.Base.Tables, theirs), &schema.Table{}), schema.Counterpart(current.Tables, theirs)
		had, has := Uncarried(base.Trimmings), Uncarried(theirs.Trimmings)
		if now != nil && len(Uncarried(now.Trimmings)) < len(has) && !slices.Equal(had, has) {
			m.conflict(theirs.Display(), "table "+theirs.Display(), "one of its rules or constraints depends on something that the source drops",
				strings.Join(had, ";\n"), "", strings.Join(has, ";\n"), false, false)
		}
	}
}
