package land

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A foreign key can hold in the merged rows, and yet say what neither side meant. A parent that a choice keeps may lose its
// children to the cascade of its deletion. And a child that one side wrote may find another parent under the key that it names.

// referenceQuery is the argument of the templates in references.sql.
type referenceQuery struct {
	foreignKeyQuery
	// The two tables, whether or not the merge writes them. Parents has nothing left out.
	Parents, Children *landing
	// Withheld says that an exclusion or a choice keeps some of the source's changes to the parents out.
	Withheld bool
	// Undated says that the target has made or rewritten the children's table, so that it may have written any of them.
	Undated bool
	// Strangers is the result of findStrangers.
	Strangers []string
}

// ByKey reports whether the children refer to the parents' key.
func (q referenceQuery) ByKey() bool {
	return slices.Equal(q.Parent.Columns, q.Parent.Rows.KeyColumns())
}

// AllChildrenLand reports whether their table lands whole.
func (q referenceQuery) AllChildrenLand() bool { return q.Child.landsWhole() }

func (e foreignKeyEnd) landsWhole() bool { return e.Landing != nil && e.Landing.whole }

// WithheldMarks reads the source's marks of the parents, by the target's keys.
func (q referenceQuery) WithheldMarks() markReader {
	r := q.Parents.OurMarks()
	r.Of = q.Parent.Rows.Table
	return r
}

// AllParents is the parent's end, with nothing left out.
func (q referenceQuery) AllParents() foreignKeyEnd {
	end := q.Parent
	end.Landing = q.Parents
	return end
}

// Unreferenced returns the parents' other columns that both sides write.
func (q referenceQuery) Unreferenced() []*schema.Column {
	return slices.DeleteFunc(q.Parents.Rest(), func(c *schema.Column) bool { return slices.Contains(q.Parent.Columns, c) })
}

// holderQuery looks for one side's parent by the values to which a child refers.
type holderQuery struct {
	referenceQuery
	Ours bool
	Rows lineage.Table
}

// OurHolder is the source's.
func (q referenceQuery) OurHolder() holderQuery { return holderQuery{q, true, q.Parents.Source} }

// TheirHolder is the target's.
func (q referenceQuery) TheirHolder() holderQuery { return holderQuery{q, false, q.Parent.Rows} }

// rule returns one like the key's own. The detail has a place for the name of each table, the children's first.
func (q referenceQuery) rule(own rule, query, detail string) rule {
	own.kind, own.lock, own.query, own.detail = branch.BothChanged, "", query, fmt.Sprintf(detail, q.Child.Rows.Display(), q.Parent.Rows.Display())
	return own
}

// comingKeys returns the foreign keys that a part of main's table gets only after the rows. PostgreSQL then checks that they hold, but not what they say.
func (ck *checker) comingKeys(table *schema.Table, part schema.Partition) (keys []schema.ForeignKey) {
	if !ck.target.IsMainNow() || ck.merged == nil || ck.plan.Undo != nil || ck.merged.Table(table.Name) == nil {
		return nil
	}
	has := func(t *schema.Table, columns []string) bool {
		return t != nil && !slices.ContainsFunc(columns, func(name string) bool { return t.Column(name) == nil })
	}
	for _, merged := range ck.merged.Table(table.Name).Parts() {
		for _, key := range merged.ForeignKeys {
			if merged.Name == part.Name && !slices.ContainsFunc(part.ForeignKeys, func(k schema.ForeignKey) bool { return k.Name == key.Name }) &&
				has(table, key.Columns) && has(ck.theirs.Table(key.Parent), key.ParentColumns) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// referenceRules returns the rules that report those for one key, given its own rule.
func (ck *checker) referenceRules(ctx context.Context, own rule, query foreignKeyQuery, key schema.ForeignKey) (rules []rule, err error) {
	parent, child := query.Parent, query.Child
	if child.Landing != nil && ck.hasReplaced(parent.Rows.Table) {
		q := referenceQuery{foreignKeyQuery: query}
		return []rule{q.rule(own, render("all children", q),
			"this row of %s refers to %s, which the source has replaced by a table that does not land; take ours to have it refer to the target's")}, nil
	}
	ours := schema.Counterpart(ck.ours.Tables, parent.Rows.Table)
	if ours == nil {
		return nil, nil
	}
	rewritten := !ddl.Related(ours, parent.Rows.Table) || parent.landsWhole()
	if ck.plan.Undo != nil && (rewritten || child.landsWhole()) {
		return nil, nil
	}
	known := schema.Counterpart(ck.ours.Tables, child.Rows.Table)
	undated := ck.plan.Undo == nil && (known == nil || !ddl.Related(known, child.Rows.Table))
	withheld := ck.plan.Undo == nil && (ck.excluded[ours.Serial()] || parent.Landing != nil && len(parent.Landing.Skipped) > 0)
	q := referenceQuery{query, newLanding(ck.plan, ours, nil, parent.Rows), newLanding(ck.plan, child.Rows.Table, nil, child.Rows), withheld, undated, nil}
	add := func(template, detail string) { rules = append(rules, q.rule(own, render(template, q), detail)) }
	if l := parent.Landing; l != nil && !rewritten {
		q.Parents = l.unchosen()
		if (len(l.Skipped) > 0 || l.Declined) && child.Landing != nil && !child.landsWhole() && ck.plan.Undo == nil && key.OnDelete != "a" && key.OnDelete != "r" {
			add("cascaded", "the source's change to this row of %s may follow from its deletion of a row of %s that a choice keeps; "+
				"take theirs to keep this one too, or ours to land the change")
		}
	}
	unshared := slices.ContainsFunc(parent.Columns, func(c *schema.Column) bool { return !slices.Contains(q.Parents.Shared, c) })
	if unshared || schema.Counterpart(ck.found.Tables, parent.Rows.Table) == nil {
		return rules, nil
	} else if rewritten || !sameKeyTypes(ours, parent.Rows.Table) {
		more, err := ck.unmarkedRules(ctx, own, q)
		return append(rules, more...), err
	} else if !q.ByKey() && q.Parents.Forgets() { // the key is later than the reverted merge, so the source's values named no row
		return rules, nil
	}
	switch {
	case parent.Landing == nil, child.landsWhole():
	case !q.ByKey():
		add("displaced holders", "the target has written rows of %s that refer to a value which the source has given to this row of %s, from another; "+
			"take ours to have them refer to this")
	case parent.Landing.Marks.has(anyMarks):
		add("displaced parents", "the target has written rows of %s that refer to this row of %s, and the source has another row under its key; "+
			"take ours to have them refer to that")
	}
	switch {
	case child.Landing == nil || ck.theirs.Era != ck.found.Era:
		return rules, nil
	case !q.ByKey():
		add("children of other holders", "this row of %s refers to a value that another row of %s has in the target than in the source; take ours to have it refer to that")
	default:
		add("strayed children", strayedDetail)
	}
	if q.Strangers, err = ck.findStrangers(ctx, q); len(q.Strangers) > 0 {
		add("children of strangers", strayedDetail)
	}
	return rules, err
}

// hasReplaced reports whether the source has given the name of one of the merged tables to another.
func (of *offer) hasReplaced(table *schema.Table) bool {
	had, has := schema.Counterpart(of.left.Tables, table), of.unexcluded.Table(table.Name)
	return of.plan.Undo == nil && had != nil && had.Name == table.Name && has != nil && has.Serial() != table.Serial()
}

const strayedDetail = "this row of %s refers to a key of %s under which the target has another row than the source; take ours to have it refer to that"

// findStrangers returns the keys of the parents, among those of the children that land, at which the target has not taken the source's row
// and may have another. No mark need say so: see judgment.estranged.
func (ck *checker) findStrangers(ctx context.Context, q referenceQuery) (keys []string, err error) {
	p := q.Parents
	// Neither an earlier choice nor this one's counts as leaving anything out, once it is recorded.
	offeredBefore := len(ck.plan.Offered) > len(ck.plan.Offered.Of(branch.Main))
	written := q.Parent.Landing != nil && (p.withheld != nil || offeredBefore)
	if ck.plan.Undo != nil || len(p.Theirs.Key) == 0 || !q.Withheld && !written && p.withheld.Of(branch.Main) == nil {
		return nil, nil
	}
	suspects := render("parents that differ", q)
	if some, err := ask.One[bool](ctx, ck.conn, "SELECT EXISTS ("+suspects+")"); err != nil || !some {
		return nil, err
	}
	query := ck.newPastsQuery(p)
	query.Among, query.Ours.Alone, query.Since = suspects, false, pastReader{}
	result, _ := ck.conn.Query(ctx, render("pasts", query))
	err = query.each(result, func(row judgedRow) error {
		if row.estranged(p) && (!row.Source.In(row.Target.Past) || row.ours.displaced != row.theirs.displaced) {
			keys = append(keys, row.key)
		}
		return nil
	})
	return keys, err
}
