package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A rewritten table has new side tables, and its marks stay in the old ones. So those of both generations are read, each by its own keys.
// Main passes on those of a generation between the two, and a branch still has it, unless its keys had another type. So parents are also known by their other values, as those without a key are.

// unmarkedQuery is the argument of the templates that compare two states of the parents.
type unmarkedQuery struct {
	referenceQuery
	States  [2]parentState // as the children's writer had them, and as the other side has
	Between []markReader   // of the other side's generations between those

	// The first may have writes that the other does not get, whose marks are not read. LeftOut has queries for their keys, if those are known.
	LeftOut    []string
	anyLeftOut bool // they are not
}

// parentState has the columns that are compared, in the same order in both.
type parentState struct {
	Rows                  lineage.Table
	Referenced, Key, Rest []*schema.Column
	Values                []*schema.Column // Rest, with those whose types differ
	Marks                 markReader       // reads what the other side has done in this generation of the table
}

// MarksLost reports whether any key may have another row without a mark that says so.
func (q unmarkedQuery) MarksLost() bool {
	meant, other := q.States[0].Rows, q.States[1].Rows
	return q.anyLeftOut ||
		other.Emptied != 0 && other.Emptied != meant.Emptied || // a branch's TRUNCATE leaves no deletions
		!slices.EqualFunc(meant.KeyColumns(), other.KeyColumns(), holdsKeys) // marks do not pass to a key of another type
}

// holdsKeys is tine.holds_keys, for one column.
func holdsKeys(was, now *schema.Column) bool {
	return was.Stored == now.Stored && was.Collation == now.Collation || now.Stored == "bigint" && (was.Stored == "smallint" || was.Stored == "integer")
}

// inGeneration returns a reader of the same side's marks in other side tables.
func (r markReader) inGeneration(table *schema.Table) markReader {
	r.Rows.Table, r.Of = table, table
	r.OnMain = !table.Private && (r.Rows.Layers.IsMainNow() || r.HasMain())
	return r
}

// inGenerations is inGeneration for several.
func (r markReader) inGenerations(tables []*schema.Table) (readers []markReader) {
	for _, table := range tables {
		readers = append(readers, r.inGeneration(table))
	}
	return readers
}

// findGenerations notes the earlier side tables of each table that a branch has rewritten, and that the other side stores elsewhere.
func (tx *transaction) findGenerations(ctx context.Context) error {
	tx.generations = map[int64][]*schema.Table{}
	sources, _ := lineage.Of(tx.plan.Source, tx.plan.Layers[0]).Branches().Arrays()
	targets, _ := tx.target.Branches().Arrays()
	counterpart := schema.Counterparts(tx.found.Tables)
	for _, ours := range tx.ours.Tables {
		theirs := counterpart(ours)
		if theirs == nil || theirs.ID == ours.ID || tx.plan.Undo != nil {
			continue
		}
		for _, table := range []*schema.Table{ours, theirs} {
			if !table.Private || len(table.Key) == 0 {
				continue
			}
			earlier, err := ask.All[*schema.Table](ctx, tx.conn, script("generations"), table.ID, slices.Concat(sources, targets), ours.Name.Name, theirs.Name.Name)
			if err != nil {
				return err
			}
			tx.generations[table.ID] = earlier
		}
	}
	return nil
}

// comparing reports false if either state lacks a referenced column. A column whose type has changed may spell each value anew,
// so it counts only if there is no other.
func (q referenceQuery) comparing(meant, other lineage.Table, marks markReader, between []*schema.Table) (_ unmarkedQuery, ok bool) {
	if meant.Table == nil {
		return unmarkedQuery{}, false
	}
	var referenced, key, rest, retyped []string
	for _, c := range lineage.Columns(q.Parent.Rows.Table) {
		id := q.Parent.Rows.ColumnID(c)
		a, b := meant.ColumnByID(id), other.ColumnByID(id)
		switch {
		case slices.Contains(q.Parent.Columns, c):
			if a == nil || b == nil {
				return unmarkedQuery{}, false
			}
		case a == nil || b == nil || c.Generated != "":
		case a.Stored != b.Stored:
			retyped = append(retyped, id)
		case slices.Contains(meant.Key, a.Name):
			key = append(key, id)
		default:
			rest = append(rest, id)
		}
	}
	values := slices.Concat(rest, retyped)
	if rest == nil {
		rest = retyped
	}
	for _, c := range q.Parent.Columns {
		referenced = append(referenced, q.Parent.Rows.ColumnID(c))
	}
	state := func(rows lineage.Table) parentState {
		find := func(ids []string) (columns []*schema.Column) {
			for _, id := range ids {
				columns = append(columns, rows.ColumnByID(id))
			}
			return columns
		}
		return parentState{rows, find(referenced), find(key), find(rest), find(values), marks.inGeneration(rows.Table)}
	}
	return unmarkedQuery{q, [2]parentState{state(meant), state(other)}, marks.inGenerations(between), nil, false}, true
}

// unmarkedRules is referenceRules for such parents.
func (ck *checker) unmarkedRules(ctx context.Context, own rule, q referenceQuery) (rules []rule, err error) {
	if ck.plan.Undo != nil || ck.theirs.Era != ck.found.Era { // the earlier schemas may then name types that have gone
		return nil, nil
	}
	source, meant := q.Parents.Source, q.Parents.Source
	if q.Parent.Landing != nil {
		meant = lineage.Table{Table: schema.Counterpart(ck.left.Tables, source.Table), Layers: lineage.At(ck.plan.Left)}
	}
	if query, ok := q.comparing(meant, source, q.Parents.OurMarks(), ck.generations[source.ID]); ok && q.Parent.Landing != nil && !q.Child.landsWhole() {
		rules = append(rules, q.rule(own, render("displaced unmarked parents", query),
			"the target has written rows of %s that would refer to this row of %s, which may be another than they did; take ours to have them refer to this"))
	}
	if q.Child.Landing == nil || q.Parent.landsWhole() {
		return rules, nil
	}
	leavesOut, err := ck.leavesOut(ctx, q.Parent.Rows.Table)
	if leavesOut {
		meant = source
	}
	if query, ok := q.comparing(meant, q.Parent.Rows, q.Parents.TheirMarks(), ck.generations[q.Parent.Rows.ID]); ok {
		query.anyLeftOut = ck.nowLeavesOut(source.Table)
		for _, o := range ck.omits[source.Serial()] {
			query.LeftOut = append(query.LeftOut, o.keys)
			query.anyLeftOut = query.anyLeftOut || o.keys == "" || o.rows.ID != source.ID || len(source.Key) == 0
		}
		if query.anyLeftOut {
			query.LeftOut = nil
		}
		rules = append(rules, q.rule(own, render("children of unmarked parents", query),
			"this row of %s may refer to another row of %s in the target than in the source; take ours to have it refer to that"))
	}
	return rules, err
}
