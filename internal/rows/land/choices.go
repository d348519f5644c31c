package land

import (
	"context"
	"encoding/json"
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

// Restated is SQL for a map from some keys to the transactions that wrote their values before their origins did, latest first.
// A merge is the origin of each row that it chooses or keeps, so such rows share one although nobody wrote them together.
func (q halvesQuery) Restated() string {
	earlier := map[string][]uint64{}
	for _, row := range q.All.verdicts.all {
		if i := slices.Index(row.stamps, row.origin.Stamp); i >= 0 && i+1 < len(row.stamps) {
			earlier[row.key] = row.stamps[i+1:]
		}
	}
	text, _ := json.Marshal(earlier) //nolint:errchkjson // numbers and strings always marshal
	return schema.Literal(string(text)) + "::jsonb"
}

// Rest returns the shared columns that a change of key leaves alone.
func (l *landing) Rest() []*schema.Column {
	return slices.DeleteFunc(slices.Clone(l.Shared), func(c *schema.Column) bool { return c.Generated != "" || slices.Contains(l.Theirs.Key, c.Name) })
}

// Overruled is as the field.
func (l *landing) Overruled() []string { return l.overruled }

// unchosen returns the landing with nothing left out.
func (l *landing) unchosen() *landing {
	all := *l
	all.Skipped, all.Declined = nil, false
	return &all
}

// checkResult reports the rows that would break a constraint, or that choices would tear from their other halves.
func (ck *checker) checkResult(ctx context.Context) error {
	for _, l := range ck.landings {
		if err := ck.checkDoubled(ctx, l); err != nil {
			return err
		}
		l.verdicts.settled = len(l.Skipped)
		if err := ck.carryValues(ctx, l); err != nil {
			return err
		}
	}
	contested := len(ck.Conflicts)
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
	for _, l := range ck.landings {
		if err := ck.settleHalves(ctx, l); err != nil {
			return err
		}
	}
	return nil
}

// settleHalves counts as chosen each key that is left out and may be the other half of one that both sides changed. Such a choice travels
// back to the source. If the other half did not, the source would then have the row under neither key, or under both.
func (ck *checker) settleHalves(ctx context.Context, l *landing) error {
	for l.verdicts.settled > 0 && len(l.keptOut()) > 0 && !l.whole && !l.Declined {
		settled := l.Skipped[:l.verdicts.settled]
		halves, err := ask.All[string](ctx, ck.conn, "SELECT key FROM ("+render("other halves", l.halvesOf(settled))+") halves WHERE key = ANY ($1)", l.keptOut())
		if err != nil || len(halves) == 0 {
			return err
		}
		rest := slices.DeleteFunc(slices.Clone(l.keptOut()), func(key string) bool { return slices.Contains(halves, key) })
		l.Skipped, l.verdicts.settled = slices.Concat(settled, halves, rest), len(settled)+len(halves)
	}
	return nil
}

func (l *landing) halvesOf(skipped []string) halvesQuery {
	return halvesQuery{l.unchosen(), skipped, slices.DeleteFunc(slices.Clone(skipped), func(key string) bool { return slices.Contains(l.halves, key) })}
}

// checkDoubled reports each choice of ours that undoes half of the target's change of a key.
func (ck *checker) checkDoubled(ctx context.Context, l *landing) error {
	if len(l.Theirs.Key) == 0 || len(l.overruled) == 0 {
		return nil
	}
	const detail = "the target has given this row another key; take ours to have it under both, or theirs to keep only the target's"
	_, err := ck.enforce(ctx, rule{kind: branch.BothChanged, detail: detail, query: render("doubled", l), landing: l, further: true})
	return err
}

// checkHalves looks for other halves in one table, and reports whether a choice has left more out.
func (ck *checker) checkHalves(ctx context.Context, l *landing) (skipped bool, err error) {
	if len(l.Skipped) == 0 || l.whole || l.Declined {
		return false, nil
	}
	query := l.halvesOf(l.Skipped)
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
