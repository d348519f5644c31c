package land

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// rule is something that the merged rows must keep to. Its query lists the keys that do not.
type rule struct {
	kind       branch.ConflictKind
	detail     string
	lock       string // runs first, if set
	query      string
	expression string            // the user's, if the query evaluates any
	computes   bool              // it evaluates more of the user's text than the names of columns
	optional   bool              // it is passed over if it calls a function that the merge cannot run
	retest     func() ddl.Retest // or else, if set, it is computed in a scratch database
	further    bool              // it needs a choice of its own, even at a key for which another has taken ours
	landing    *landing          // whose keys the query lists
	parent     *landing          // or, for a foreign key, those that it marks as a parent's
}

// first returns a query for the rule's first findings.
func (r rule) first(limit int) string {
	return fmt.Sprintf("SELECT * FROM (%s) findings ORDER BY 1 LIMIT %d", r.query, limit)
}

// owner returns the role that the rule's queries run as, if not Tine's.
func (r rule) owner() string { return cmp.Or(r.landing, r.parent).owner }

type checkQuery struct {
	Landing           *landing
	Scope, Expression string
	unproven          bool // NOT VALID
}

type indexQuery struct {
	Landing *landing
	Scope   string
	Index   schema.Index
}

type foreignKeyQuery struct {
	Child, Parent foreignKeyEnd
	Operators     []string // between a parent's value and a child's
	Equalities    []string // between two of the parent's

	// Sparing is the source's parent, if a row that lacks one there too may land.
	Sparing *foreignKeyEnd
}

type foreignKeyEnd struct {
	IsChild             bool
	Rows                lineage.Table
	Landing             *landing // nil if the merge does not write the table
	Scope               string
	Columns, Referenced []*schema.Column
}

// IsBranchsKey reports whether the end is the key of a table whose rows are in side tables.
func (e foreignKeyEnd) IsBranchsKey() bool {
	return !e.Rows.Layers.IsMainNow() && slices.Equal(e.Columns, e.Rows.KeyColumns())
}

// rules returns the target's constraints that the merge could break.
func (ck *checker) rules(ctx context.Context) (rules []rule, _ error) {
	for _, l := range ck.landings {
		rules = append(append(rules, checkRules(l)...), ck.aliasRules(l)...)
		for _, part := range l.Theirs.Parts() {
			for _, index := range part.Indexes {
				rules = append(rules, ck.indexRules(l, part, index)...)
			}
		}
	}
	for _, table := range ck.theirs.Tables {
		for _, part := range table.Parts() {
			for i, key := range slices.Concat(part.ForeignKeys, ck.comingKeys(table, part)) {
				more, err := ck.foreignKeyRules(ctx, table, part, key)
				if err != nil {
					return nil, err
				} else if i >= len(part.ForeignKeys) {
					more = slices.DeleteFunc(more, func(r rule) bool { return r.kind == branch.ForeignKey })
				}
				rules = append(rules, more...)
			}
		}
	}
	return rules, nil
}

// checks returns what each row of a table must satisfy by itself, and the name of each condition.
func checks(table *schema.Table) (conditions []checkQuery, details []string) {
	add := func(part schema.Partition, expression, detail string) {
		conditions = append(conditions, checkQuery{Scope: cmp.Or(part.Constraint, "true"), Expression: expression})
		details = append(details, detail)
	}
	for _, column := range table.Columns {
		if column.NotNull {
			add(schema.Partition{}, hasValue(column.Name), fmt.Sprintf("column %q must not be null", column.Name))
		}
	}
	for _, part := range table.Partitions {
		for _, own := range part.Own {
			if own.NotNull && !table.Column(own.Name).NotNull {
				add(part, hasValue(own.Name), fmt.Sprintf("column %q must not be null in %s", own.Name, part.Display()))
			}
		}
	}
	for _, part := range table.Parts() {
		for _, check := range part.Checks {
			add(part, check.Expression, fmt.Sprintf("violates check constraint %q", check.Name))
			conditions[len(conditions)-1].unproven = strings.HasSuffix(check.Definition, " NOT VALID")
		}
		for _, key := range part.ForeignKeys {
			if key.MatchFull {
				add(part, fmt.Sprintf("num_nulls(%s) IN (0, %d)", sqlfile.Join(key.Columns, ", ", schema.Quote), len(key.Columns)),
					fmt.Sprintf("mixes null and other values in foreign key %q", key.Name))
			}
		}
	}
	return conditions, details
}

func hasValue(column string) string { return "num_nulls(" + schema.Quote(column) + ") = 0" }

// enforced returns the conditions that the source has held the landing's rows to. One that is NOT VALID counts
// as valid only if it is older than those. None counts that may name a column whose name has passed to another.
func (l *landing) enforced() (all []checkQuery) {
	own, _ := checks(l.Ours.Table)
	older, _ := checks(cmp.Or(l.Base.Table, &schema.Table{}))
	for _, condition := range own {
		if slices.ContainsFunc(l.Shared, func(c *schema.Column) bool {
			return l.source[c].Name != c.Name && l.Ours.Column(c.Name) != nil && strings.Contains(condition.Scope+condition.Expression, strings.ReplaceAll(c.Name, `"`, `""`))
		}) {
			continue
		}
		all = append(all, condition)
		if !condition.unproven || slices.Contains(older, condition) {
			condition.unproven = !condition.unproven
			all = append(all, condition)
		}
	}
	return all
}

// checkRules leaves out the conditions that the source has enforced itself, on the very rows that land.
func checkRules(l *landing) (rules []rule) {
	enforced := l.enforced()
	conditions, details := checks(l.Theirs.Table)
	for i, condition := range conditions {
		// A column's value is one side's, and each has required one.
		settled := slices.ContainsFunc(l.Shared, func(c *schema.Column) bool {
			return condition.Expression == hasValue(c.Name) && c.NeverNull() && c.Generated == "" && l.source[c].NeverNull() && l.source[c].Name == c.Name
		})
		if (len(l.Added) > 0 || l.Joining()) && !settled || !slices.Contains(enforced, condition) {
			condition.Landing = l
			rules = append(rules, rule{kind: branch.Constraint, detail: details[i], query: render("check", condition), expression: condition.Expression, computes: true, landing: l})
		}
	}
	if !l.Theirs.Layers.IsMainNow() && l.Theirs.PartitionBy != "" && (l.Joining() || ddl.Routable(l.Theirs.Table) != ddl.Routable(l.Ours.Table)) {
		routed := checkQuery{Landing: l, Scope: "true", Expression: ddl.Routable(l.Theirs.Table)}
		rules = append(rules, rule{kind: branch.Constraint, detail: "the target has no partition for this row", query: render("check", routed), expression: routed.Expression, computes: true, landing: l})
	}
	return rules
}

func (tx *transaction) indexRules(l *landing, part schema.Partition, index schema.Index) []rule {
	query := indexQuery{l, fmt.Sprintf("(%s) AND (%s)", cmp.Or(part.Constraint, "true"), cmp.Or(index.Predicate, "true")), index}
	isKey := len(l.Theirs.Key) > 0 && slices.EqualFunc(index.Keys, l.Theirs.KeyColumns(), func(key schema.IndexKey, c *schema.Column) bool {
		return key.Column == c.Name && key.Collation == c.Collation && key.Operator == c.Equal && key.As == ""
	})
	detail := fmt.Sprintf("collides with another row in %q", index.Name)
	expression := index.Predicate + sqlfile.Join(index.Keys, "", func(key schema.IndexKey) string { return " " + key.Expression })
	computes := index.Predicate+part.Constraint != "" || slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool { return key.Column == "" })
	switch {
	case index.Excludes() || index.Peculiar():
		if l.Theirs.Layers.IsMainNow() && !index.Deferrable {
			return nil // main's own index checks it, and faster
		}
		return []rule{{kind: branch.Constraint, detail: detail, query: render("exclusion", query), expression: expression, computes: true, landing: l}}
	case index.Unique && !isKey:
		return []rule{{kind: branch.Unique, detail: detail, query: render("unique", query), expression: expression, computes: computes, landing: l}}
	case index.Computable() != "" && !l.Theirs.Layers.IsMainNow(): // it finds nothing, but may fail
		shared := slices.ContainsFunc(l.Ours.Parts(), func(own schema.Partition) bool {
			return slices.ContainsFunc(own.Indexes, func(i schema.Index) bool { return i.Definition == index.Definition })
		})
		if shared && len(l.Added) == 0 && !l.Joining() || strings.Contains(expression, ".*") { // the source has computed it, or it may take the whole row
			return nil
		}
		check := checkQuery{Landing: l, Scope: "true", Expression: fmt.Sprintf("CASE WHEN %s THEN %s END", cmp.Or(part.Constraint, "true"), index.Computable())}
		known := ddl.HasComputed(tx.ours, tx.theirs, l.Theirs.Table, index)
		retest := func() ddl.Retest {
			return ddl.NewRetest(tx.theirs, l.Theirs.Table, part, index.Name, index.Computable())
		}
		return []rule{{kind: branch.Constraint, query: render("check", check), expression: expression, computes: true, optional: known, retest: retest, landing: l}}
	}
	return nil
}

func (ck *checker) foreignKeyRules(ctx context.Context, table *schema.Table, part schema.Partition, key schema.ForeignKey) ([]rule, error) {
	parent := ck.theirs.Table(key.Parent)
	if parent == nil {
		return nil, nil // an extension's table, which no branch writes and in which the source found its parents
	}
	query := foreignKeyQuery{
		Child:     ck.foreignKeyEnd(table, part.Name, key.Columns),
		Parent:    ck.foreignKeyEnd(parent, key.Parent, key.ParentColumns),
		Operators: key.Operators,
	}
	if query.Child.Landing == nil && query.Parent.Landing == nil {
		return nil, nil
	}
	query.Child.IsChild = true
	for _, column := range key.ParentColumns {
		query.Equalities = append(query.Equalities, parent.Equality(column))
	}
	query.Child.Referenced, query.Parent.Referenced = query.Parent.Columns, query.Parent.Columns
	query.Sparing = ck.sparingParent(query, key)
	r := rule{
		kind: branch.ForeignKey, query: render("foreign key", query), landing: query.Child.Landing, parent: query.Parent.Landing,
		computes: query.Child.Scope+query.Parent.Scope != "",
		detail:   fmt.Sprintf("would leave a row of %s without its row of %s (foreign key %q)", part.Display(), key.Parent.Display(), key.Name),
	}
	if ck.target.IsMainNow() && query.Parent.Landing != nil {
		r.lock = render("lock parents", query)
	}
	more, err := ck.referenceRules(ctx, r, query, key)
	return append([]rule{r}, more...), err
}

// sparingParent returns a query's Sparing. A key that is NOT VALID on both sides has spared the source's older rows, and spares them again.
// But main takes none from a branch, which could have dropped the key to write them.
func (of *offer) sparingParent(query foreignKeyQuery, key schema.ForeignKey) *foreignKeyEnd {
	child, parent := query.Child.Landing, schema.Counterpart(of.ours.Tables, query.Parent.Rows.Table)
	if !isNotValid(key) || of.target.IsMainNow() && of.plan.Undo == nil || child == nil || child.Joining() ||
		parent == nil || of.excluded[parent.Serial()] || query.Parent.Scope != "" {
		return nil
	}
	if !slices.ContainsFunc(child.Ours.Parts(), func(part schema.Partition) bool {
		return slices.ContainsFunc(part.ForeignKeys, func(own schema.ForeignKey) bool { return own.Name == key.Name && own.Definition == key.Definition })
	}) {
		return nil
	}
	end := &foreignKeyEnd{Rows: lineage.Table{Table: parent, Layers: child.Source.Layers}}
	for _, theirs := range query.Parent.Columns {
		own := parent.Column(theirs.Name)
		if own == nil || own.Stored != theirs.Stored || own.Collation != theirs.Collation {
			return nil
		}
		end.Columns = append(end.Columns, own)
	}
	return end
}

func (ck *checker) foreignKeyEnd(table *schema.Table, name schema.Name, columns []string) foreignKeyEnd {
	end := foreignKeyEnd{Rows: lineage.Table{Table: table, Layers: ck.target}}
	if partition := table.Partition(name); partition != nil {
		end.Scope = partition.Constraint
	}
	for _, column := range columns {
		end.Columns = append(end.Columns, table.Column(column))
	}
	if i := slices.IndexFunc(ck.landings, func(l *landing) bool { return l.Theirs.Table == table }); i >= 0 {
		end.Landing = ck.landings[i]
	}
	return end
}
