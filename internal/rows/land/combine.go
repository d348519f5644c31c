package land

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// A row that both sides updated is joined if no column changed on both. Two changes to the
// same value are no exception: each side may have added one to a count.
//
// The values that a joined row takes from the target are read once, while its row is locked, and are
// then laid over the source's version wherever a statement reads that. So every check sees the row
// that will land. It lands with no origin, as the target's own write, which no later merge has seen.

// The limits of what is joined in one table, since its statements carry those values.
const (
	maxJoinedRows  = 50_000
	maxJoinedBytes = 32 << 20
)

// joins is a landing's part in that.
type joins struct {
	rows    map[string]joinedRow    // by key
	refused map[string]string       // why each other key that both sides updated is not joined
	kept    map[string]bool         // whether a key has kept its row, where births decide that and not marks
	fresh   map[*schema.Column]bool // the columns that the merge has just given the target
	bases   []lineage.Table         // of the rows that are being compared; two after a criss-cross, and then their root if it is kept
	keys    []string                // of those
	shifted bool                    // the bases are instead three whose join is the base
}

type joinedRow struct {
	taken  map[string]*string // the text of each value that is not the source's, by field
	detail string
}

// columnChanges is a row of the query "changed columns", in the order of the shared columns.
type columnChanges struct {
	Ours, Theirs []bool
	Values       []*string
	Replaced     bool // one side has another row at the key than the base had
	Doubted      bool // or may have
}

// Joining reports whether any of the landing's rows is joined.
func (l *landing) Joining() bool { return len(l.joins.rows) > 0 }

// Taken is SQL for what each joined row takes, by key.
func (l *landing) Taken() string {
	taken := map[string]map[string]*string{}
	for key, row := range l.joins.rows {
		taken[key] = row.taken
	}
	text, _ := json.Marshal(taken) //nolint:errchkjson // strings always marshal
	return schema.Literal(string(text)) + "::jsonb"
}

// Text is SQL for a column's value as text, which every type has, though not every type has equality.
func (*landing) Text(c *schema.Column, row string) string {
	return fmt.Sprintf(`CASE num_nulls(%[1]s.%[2]s) WHEN 0 THEN format('%%s', %[1]s.%[2]s) COLLATE "C" END`, row, c.Field)
}

// Bases returns the table at the instants that are the bases of some rows.
func (l *landing) Bases() []lineage.Table { return l.joins.bases }

// Compared returns the keys that have those.
func (l *landing) Compared() []string { return l.joins.keys }

// JoinedKeys returns the keys of the joined rows.
func (l *landing) JoinedKeys() []string { return slices.Sorted(maps.Keys(l.joins.rows)) }

// differs is SQL for whether a column of row o or t differs from the base. Where two
// bases differ, or there is none, the sides must hold one value or both have changed it.
// That must be the value which one base changed the root's to: both may have set it back.
func (l *landing) differs(c *schema.Column, row string) string {
	differs := func(a, b string) string { return fmt.Sprintf("(%s IS DISTINCT FROM %s)", a, b) }
	var was []string
	var root string
	for i, base := range l.joins.bases {
		if column := base.ColumnByID(l.Theirs.ColumnID(c)); column != nil && i == 2 {
			root = l.Text(column, "b2")
		} else if column != nil {
			was = append(was, l.Text(column, fmt.Sprint("b", i)))
		}
	}
	apart := differs(l.Text(c, "o"), l.Text(c, "t"))
	switch shifted := l.joins.shifted; {
	case shifted && len(was) == 2 && root != "" && c.Generated == "": // if the three do not join, the column counts as changed
		return fmt.Sprintf("CASE WHEN NOT %s THEN %s ELSE %s OR %s END", differs(was[0], was[1]), differs(l.Text(c, row), root), differs(was[0], root), differs(l.Text(c, row), was[1]))
	case shifted && len(was) == 0 && root != "":
		was = []string{root}
	case shifted:
		was = nil
	}
	switch {
	case c.Generated != "":
		return "false"
	case len(was) == 0 && l.joins.fresh[c]:
		return fmt.Sprint(row == "o")
	case len(was) == 0:
		return apart
	case len(was) == 1:
		return differs(l.Text(c, row), was[0])
	}
	doubt := "true"
	if root != "" {
		doubt = fmt.Sprintf("(%s OR NOT %s OR %s AND %s)", apart, differs(l.Text(c, row), root), differs(was[0], root), differs(was[1], root))
	}
	return fmt.Sprintf("(%s AND %s OR %s AND %s)", differs(l.Text(c, row), was[0]), differs(l.Text(c, row), was[1]), differs(was[0], was[1]), doubt)
}

// Generated returns the shared columns that are computed from the others.
func (l *landing) Generated() []*schema.Column {
	return slices.DeleteFunc(slices.Clone(l.Shared), func(c *schema.Column) bool { return c.Generated == "" })
}

// lockToJoin locks main's rows that some landings will write, if any may be joined.
func (tx *transaction) lockToJoin(ctx context.Context, landings []*landing) error {
	for _, l := range landings {
		if tx.plan.Options.Combine && tx.target.IsMainNow() && tx.plan.ID != 0 && !l.uncast && !l.whole {
			if _, err := tx.write(ctx, l.owner, render("lock our keys", l)); err != nil {
				return err
			}
		}
	}
	return nil
}

// based are some contested rows that have the same bases.
type based struct {
	bases   []lineage.Table
	keys    []string
	shifted bool
}

// findBases groups a landing's contested rows that no choice settles. It refuses those that have no base.
func (tx *transaction) findBases(ctx context.Context, l *landing) (groups map[string]*based, err error) {
	var keys []string
	for _, found := range l.verdicts.contested {
		if tx.choices[branch.ConflictID(branch.Rows, l.Theirs.Display(), found.Key, found.Identity)] == "" {
			keys = append(keys, found.Key)
		}
	}
	if keys == nil {
		return groups, nil
	}
	query, err := tx.withKept(ctx, l.verdicts.query, tx.plan.Candidates)
	if err != nil {
		return nil, err
	}
	query.Keys, groups = keys, map[string]*based{}
	result, _ := tx.conn.Query(ctx, render("pasts", query))
	return groups, query.each(result, func(row judgedRow) error {
		if row.keepsRow || row.displaced || (row.LeavesOut() || l.declined != nil) && row.estranged(l) {
			l.joins.kept[row.key] = row.keepsRow
		}
		name := fmt.Sprint(row.bases, row.shifted)
		group := cmp.Or(groups[name], &based{shifted: row.shifted})
		if row.bases == nil {
			l.joins.refused[row.key] = row.noBase
		} else if !slices.ContainsFunc(row.bases, func(place int) bool { return query.Kept[place].Of == nil }) {
			for _, place := range row.bases[len(group.bases):] {
				group.bases = append(group.bases, query.Kept[place].Rows)
			}
			group.keys, groups[name] = append(group.keys, row.key), group
		}
		return nil
	})
}

// joinRows joins what it can of a landing's contested rows.
func (tx *transaction) joinRows(ctx context.Context, l *landing) error {
	if !tx.plan.Options.Combine {
		return nil
	}
	l.joins = joins{refused: map[string]string{}, kept: map[string]bool{}, fresh: map[*schema.Column]bool{}}
	groups, err := tx.findBases(ctx, l)
	if err != nil || len(groups) == 0 {
		return err
	}
	before := schema.Counterpart(tx.found.Tables, l.Theirs.Table)
	for _, c := range l.Shared {
		l.joins.fresh[c] = before == nil || before.ColumnByID(l.Theirs.ColumnID(c)) == nil
	}
	obstacle, err := tx.obstacle(ctx, l)
	if err != nil {
		return err
	}
	indexed, err := tx.opaqueIndexes(ctx, l)
	if err != nil {
		return err
	}
	var key string
	var text []byte
	rows, size := map[string]joinedRow{}, 0
	compare := func() error {
		size += len(key) + len(text)
		if size > maxJoinedBytes || len(rows)+len(l.joins.refused) >= maxJoinedRows {
			obstacle = fmt.Sprintf("a merge joins at most %d rows of a table, and %d MiB of their values", maxJoinedRows, maxJoinedBytes>>20)
		}
		var changes columnChanges
		if err := json.Unmarshal(text, &changes); err != nil {
			return err
		}
		if kept, known := l.joins.kept[key]; known {
			changes.Replaced, changes.Doubted = !kept, false
		}
		row, clash := l.join(changes)
		if clash == "" && slices.ContainsFunc(indexed, changes.mixes) {
			clash = needsFunction
		}
		if clash == "" && obstacle == "" {
			rows[key] = row
		} else {
			l.joins.refused[key] = cmp.Or(clash, obstacle)
		}
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		l.joins.bases, l.joins.keys, l.joins.shifted = groups[name].bases, groups[name].keys, groups[name].shifted
		result, _ := tx.conn.Query(ctx, render("changed columns", l))
		if _, err := pgx.ForEachRow(result, []any{&key, &text}, compare); err != nil {
			return err
		}
	}
	l.joins.rows = rows
	if !l.Joining() || l.uncast {
		return nil
	}
	return tx.generate(ctx, l)
}

// join returns the joined row, or why there is none.
func (l *landing) join(changes columnChanges) (row joinedRow, clash string) {
	if changes.Replaced {
		return row, "one side has deleted this row or changed its key, and another has taken its place"
	}
	if changes.Doubted {
		return row, "one side wrote this row under a release before 0.6.1, which did not record whether it had deleted it and inserted another"
	}
	row.taken = map[string]*string{}
	var ours, theirs, both []*schema.Column
	for i, c := range l.Shared {
		switch {
		case changes.Theirs[i] && (changes.Ours[i] || c.Equal != ""): // a key may be spelt anew, and stay equal
			both = append(both, c)
		case changes.Ours[i]:
			ours = append(ours, c)
		case changes.Theirs[i]:
			theirs = append(theirs, c)
			if !l.uncast {
				row.taken[c.Field] = changes.Values[i]
			}
		}
	}
	if len(both) > 0 {
		return row, "both sides changed " + lineage.Names(both)
	}
	row.detail = fmt.Sprintf("ours %s; theirs %s", cmp.Or(lineage.Names(ours), "none"), cmp.Or(lineage.Names(theirs), "none"))
	return row, ""
}

const needsFunction = "the joined row needs a function that only a merge into main can run"

// opaqueIndexes returns, for each index that a merge into a branch cannot compute, the places of the shared columns that it may depend on.
func (tx *transaction) opaqueIndexes(ctx context.Context, l *landing) (all [][]int, err error) {
	for _, part := range l.Theirs.Parts() {
		for _, index := range part.Indexes {
			text := index.Computable()
			if text == "" || tx.target.IsMainNow() {
				continue
			}
			if pure, err := ddl.Pure(ctx, tx.conn, tx.theirs, text); err != nil {
				return nil, err
			} else if pure {
				continue
			}
			var places []int
			for i, c := range l.Shared {
				if ddl.MayRead(l.Theirs.Table, text, c) {
					places = append(places, i)
				}
			}
			all = append(all, places)
		}
	}
	return all, nil
}

// mixes reports whether each side has changed one of some columns, so that neither has had their joined values.
func (c columnChanges) mixes(places []int) bool {
	return slices.ContainsFunc(places, func(i int) bool { return c.Ours[i] }) && slices.ContainsFunc(places, func(i int) bool { return c.Theirs[i] })
}

// obstacle says why no joined row could be checked in the landing's table. A branch's functions run only in its own sessions.
func (tx *transaction) obstacle(ctx context.Context, l *landing) (string, error) {
	if tx.target.IsMainNow() {
		return "", nil
	}
	expressions := []string{sqlfile.Join(l.Generated(), " ", func(c *schema.Column) string { return c.Default })}
	for _, part := range l.Theirs.Parts() {
		for _, check := range part.Checks {
			expressions = append(expressions, check.Expression)
		}
		for _, index := range part.Indexes {
			if index.Unique || index.Excludes() {
				expressions = append(expressions, index.Predicate, sqlfile.Join(index.Keys, " ", func(key schema.IndexKey) string { return key.Expression }))
			}
		}
	}
	triggers, err := ddl.Triggers(tx.theirs, l.Theirs.Table)
	if err != nil {
		return "", err
	}
	pure, err := ddl.Pure(ctx, tx.conn, tx.theirs, strings.Join(expressions, " "))
	if !pure || slices.ContainsFunc(triggers, func(g ddl.Trigger) bool { return g.Constraint }) {
		return needsFunction, err
	}
	return "", err
}

// generate computes the generated columns of the joined rows.
func (tx *transaction) generate(ctx context.Context, l *landing) error {
	if len(l.Generated()) == 0 {
		return nil
	}
	values, err := tx.search(ctx, l.owner, true, ddl.Realize(tx.theirs, render("generated values", l)))
	for _, found := range values {
		taken := l.joins.rows[found.Key].taken
		if err := json.Unmarshal(found.Holder, &taken); err != nil {
			return err
		}
	}
	return err
}

// unjoined returns the contested keys that are not joined.
func (l *landing) unjoined() []finding {
	return slices.DeleteFunc(slices.Clone(l.verdicts.contested), func(found finding) bool {
		_, joined := l.joins.rows[found.Key]
		return joined
	})
}

// listJoins reports the joined rows.
func (ck *checker) listJoins(context.Context) error {
	ck.Joined = nil
	for _, l := range ck.landings {
		for _, key := range l.JoinedKeys() {
			if !slices.Contains(l.Skipped, key) && len(ck.Joined) < branch.MaxConflicts {
				ck.Joined = append(ck.Joined, branch.Joined{Store: branch.Rows, Kind: branch.Columns, Table: l.Theirs.Display(), Key: key, Detail: l.joins.rows[key].detail})
			}
		}
	}
	return nil
}

// checkRejoined refuses a table in which rows that could be joined before its schema changed no longer are.
// The change may have hidden that they were contested, and the source's versions would then land whole.
func (ck *checker) checkRejoined(l *landing) {
	if l.uncast {
		ck.joinable[l.Ours.Serial()] = len(l.joins.rows)
	} else if len(l.joins.rows)+len(l.joins.refused) < ck.joinable[l.Ours.Serial()] {
		conflict := bareConflict(branch.Rows, branch.BothChanged, l.Theirs.Display(), "rows", "rows that both sides changed cannot be joined across this change to their table; merge without combining")
		conflict.ID = branch.ConflictID(branch.Rows, conflict.Table, conflict.Key, conflict.Detail)
		ck.Conflicts = append(ck.Conflicts, conflict)
	}
}
