package land

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// An update in a table without a key, or of a row's key, is stored as a removal and an addition. A choice names one of
// the two. If the other went ahead alone, a row that nobody deleted would go, or one would be doubled. Nothing says
// for certain which two belong together, so whatever may be the other half is a further conflict.

// halvesQuery is the argument of the templates that look for those.
type halvesQuery struct {
	All     *landing // with nothing left out
	Skipped []string
	Chosen  []string // those of Skipped that are not other halves themselves
}

// Rest returns the shared columns that a change of key leaves alone.
func (q halvesQuery) Rest() []*schema.Column {
	return slices.DeleteFunc(slices.Clone(q.All.Shared), func(c *schema.Column) bool { return c.Generated != "" || slices.Contains(q.All.Theirs.Key, c.Name) })
}

// markQuery is the argument of the templates that read the marks which a branch leaves on a change of key.
type markQuery struct {
	Landing *landing
	Mark    string
}

// Moved asks for the keys that a row has left.
func (l *landing) Moved() markQuery { return markQuery{l, "tine_moved"} }

// Arrived asks for those that one has taken.
func (l *landing) Arrived() markQuery { return markQuery{l, "tine_arrived"} }

// AllLanded reports whether the target has seen all the writes to the table that count as received.
func (l *landing) AllLanded() bool { return l.declined == nil && !l.since }

// checkResult reports the rows that would break a constraint, or that choices would tear from their other halves.
func (ck *checker) checkResult(ctx context.Context) error {
	contested := len(ck.Conflicts)
	for _, l := range ck.landings {
		l.verdicts.settled = len(l.Skipped)
	}
	for again := true; again; {
		ck.Conflicts, again = ck.Conflicts[:contested], false
		if err := ck.checkConstraints(ctx); err != nil {
			return err
		}
		for _, l := range ck.landings {
			skipped, err := ck.checkHalves(ctx, l)
			if err != nil {
				return err
			}
			again = again || skipped
		}
	}
	return nil
}

// checkHalves does the second for one table, and reports whether a choice has left more out.
func (ck *checker) checkHalves(ctx context.Context, l *landing) (skipped bool, err error) {
	if len(l.Skipped) == 0 || l.whole || l.Declined {
		return false, nil
	}
	all := *l
	all.Skipped = nil
	query := halvesQuery{&all, l.Skipped, slices.DeleteFunc(slices.Clone(l.Skipped), func(key string) bool { return slices.Contains(l.halves, key) })}
	if len(l.Theirs.Key) > 0 {
		const detail = "the source may have changed a row's key between this and one that a choice leaves out; take theirs to leave this out too, or ours to land it alone"
		skipped, err = ck.enforce(ctx, rule{kind: branch.BothChanged, detail: detail, query: render("other halves", query), landing: l})
		l.halves = append(l.halves, l.Skipped[len(query.Skipped):]...)
		return skipped, err
	}
	if len(query.Chosen) == 0 {
		return false, nil
	} else if splits, err := ask.One[bool](ctx, ck.conn, render("splits an update", query)); err != nil || !splits {
		return false, err
	}
	const detail = "this table has no key, so a row that a choice leaves out may be half of an update; " +
		"take theirs to leave out all of the source's changes to its rows, or ours to land the others as they are"
	conflict := bareConflict(branch.Rows, branch.BothChanged, l.Theirs.Display(), "rows", detail)
	conflict.ID = branch.ConflictID(branch.Rows, conflict.Table, conflict.Key, strings.Join(slices.Sorted(slices.Values(l.Skipped)), " "))
	if ck.choices[conflict.ID] == "" {
		ck.Conflicts = append(ck.Conflicts, conflict)
	}
	l.Declined = ck.choices[conflict.ID] == branch.Theirs
	return l.Declined, nil
}

// checkRepeated keeps a choice of ours for some rows of a ledger from repeating a change that the target has made by itself.
// A row stays if the target has the source's number of copies already. One that the target lacks is left to checkOverruled.
func (ck *checker) checkRepeated(ctx context.Context, r rule, keys []string) error {
	l := r.landing
	if len(l.Theirs.Key) > 0 || len(keys) == 0 {
		return nil
	}
	var key string
	var reached bool
	result, _ := ck.conn.Query(ctx, "SELECT key, reached FROM ("+render("overshot", l)+") o WHERE key = ANY ($1) ORDER BY key", keys)
	_, err := pgx.ForEachRow(result, []any{&key, &reached}, func() error {
		switch {
		case slices.Contains(l.Gone, key):
		case reached:
			l.Skipped, l.halves = append(l.Skipped, key), append(l.halves, key)
		case len(ck.Conflicts) < branch.MaxConflicts:
			conflict := r.conflict(l, finding{Key: key})
			conflict.Detail += ", and ours cannot be taken, since the target has made that change to some of the equal rows by itself; take theirs, or leave the table out"
			ck.Conflicts = append(ck.Conflicts, conflict)
		}
		return nil
	})
	return err
}

// checkOverruled takes back each choice of ours over a row that a ledger has lost, if the target may have updated it.
func (ck *checker) checkOverruled(ctx context.Context, r rule) error {
	l := r.landing
	if len(l.Theirs.Key) > 0 || len(l.overruled) == 0 {
		return nil
	}
	l.Gone = slices.Clone(l.overruled)
	if replaced, err := ask.One[bool](ctx, ck.conn, render("may be replaced", l)); err != nil || !replaced {
		return err
	}
	for _, key := range l.Gone[:min(len(l.Gone), max(branch.MaxConflicts-len(ck.Conflicts), 0))] {
		conflict := r.conflict(l, finding{Key: key})
		conflict.Detail += ", and ours cannot be taken, since any of the target's new rows may be what it made of this one; take theirs, or leave the table out"
		ck.Conflicts = append(ck.Conflicts, conflict)
	}
	return nil
}
