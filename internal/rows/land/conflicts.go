package land

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
)

// finding is a row of a rule's query.
type finding struct {
	Key      string
	Identity string // of the target's version, or "parent" or "child"
	Holder   []byte // the target's row that is in the way
}

// checkKeys reports the keys that both sides changed, unless the plan's choices settle them.
func (ck *checker) checkKeys(ctx context.Context) error {
	keyed := slices.DeleteFunc(slices.Clone(ck.landings), func(l *landing) bool { return len(l.Theirs.Key) == 0 })
	if err := cmp.Or(ck.lockToJoin(ctx, keyed), ck.judgeRows(ctx, keyed)); err != nil {
		return err
	}
	var rules []rule
	for _, l := range ck.landings {
		if l.whole || l.uncast && len(l.Theirs.Key) == 0 || fault.Planted("skip-conflict-check") {
			continue
		} else if len(l.Theirs.Key) == 0 {
			rules = append(rules, rule{kind: branch.BothChanged, query: render("missing rows", l), detail: "the target no longer has this row", landing: l})
			continue
		}
		if err := ck.joinRows(ctx, l); err != nil {
			return err
		}
		ck.checkRejoined(l)
		if unjoined := l.unjoined(); len(unjoined) > 0 {
			rules = append(rules, rule{kind: branch.BothChanged, query: findings(unjoined), landing: l})
		}
	}
	if hold, err := ck.allHold(ctx, rules); hold || err != nil {
		return err
	}
	for _, r := range rules {
		if _, err := ck.enforce(ctx, r); err != nil {
			return err
		}
		if err := ck.checkOverruled(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// checkConstraints reports the rows that would break one. Taking theirs leaves
// our row out, which may break another that had held.
func (ck *checker) checkConstraints(ctx context.Context) error {
	contested := len(ck.Conflicts)
	rules, err := ck.rules(ctx)
	if err != nil {
		return err
	}
	for _, l := range ck.landings {
		rules = append(rules, regeneratedRules(l)...)
	}
	if hold, err := ck.allHold(ctx, rules); hold || err != nil {
		return err
	}
	for _, r := range rules {
		if r.expression != "" && !ck.target.IsMainNow() {
			var needed bool
			var err error
			if r.optional {
				needed, err = ddl.Pure(ctx, ck.conn, ck.theirs, r.expression)
			} else {
				needed, err = ck.mustEvaluate(ctx, r.landing.Theirs.Table, r.expression)
			}
			if r.retest != nil && branch.ErrUnsupported.Is(err) {
				err = ck.retest(ctx, r.landing, r.retest(), "landing values", newIndexDetail)
			}
			if err != nil {
				return err
			} else if !needed {
				continue
			}
			r.query = ddl.Realize(ck.theirs, r.query)
		}
		skipped, err := ck.enforce(ctx, r)
		if err != nil {
			return err
		} else if skipped {
			ck.Conflicts = ck.Conflicts[:contested]
			return ck.checkConstraints(ctx)
		}
	}
	return nil
}

// enforce adds the conflicts with one rule, and reports whether a choice has left a row out.
func (ck *checker) enforce(ctx context.Context, r rule) (skipped bool, err error) {
	owner := r.owner()
	if r.lock != "" {
		if _, err := ck.write(ctx, owner, r.lock); err != nil {
			return false, err
		}
	}
	all, err := ck.search(ctx, owner, r.computes, r.first(branch.MaxConflicts+len(ck.choices)))
	for _, found := range all {
		l := r.landing
		if found.Identity == "parent" {
			l = r.parent
		}
		conflict := r.conflict(l, found)
		reported := slices.ContainsFunc(ck.Conflicts, func(c branch.Conflict) bool { return c.Table == conflict.Table && c.Key == conflict.Key })
		switch choice := ck.choices[conflict.ID]; {
		case choice == branch.Theirs:
			l.Skipped, skipped = append(l.Skipped, found.Key), true
		case r.kind == branch.BothChanged && (choice == branch.Ours || !r.further && slices.Contains(l.overruled, found.Key)):
			l.overruled = append(l.overruled, found.Key)
		case !reported && len(ck.Conflicts) < branch.MaxConflicts:
			ck.Conflicts = append(ck.Conflicts, conflict)
		}
	}
	return skipped, err
}

// conflict returns the one that a finding in a landing stands for.
func (r rule) conflict(l *landing, found finding) branch.Conflict {
	conflict := branch.Conflict{Store: branch.Rows, Kind: r.kind, Table: l.Theirs.Display(), Key: found.Key, Theirs: found.Holder}
	conflict.ID = branch.ConflictID(branch.Rows, conflict.Table, found.Key, r.detail+found.Identity+string(found.Holder))
	conflict.Detail = cmp.Or(r.detail, l.joins.refused[found.Key], l.verdicts.details[found.Key])
	return conflict
}

// describeConflicts fills in the rows of each side.
func (ck *checker) describeConflicts(ctx context.Context) error {
	room := branch.ReportBytes
	for _, l := range ck.landings {
		var keys []string
		conflicts := map[string]*branch.Conflict{}
		for i, conflict := range ck.Conflicts {
			if conflict.Store == branch.Rows && conflict.Table == l.Theirs.Display() {
				keys, conflicts[conflict.Key] = append(keys, conflict.Key), &ck.Conflicts[i]
			}
		}
		if len(keys) == 0 {
			continue
		}
		var key string
		var base, ours, theirs []byte
		result, _ := ck.conn.Query(ctx, render("sides", l), keys)
		_, err := pgx.ForEachRow(result, []any{&key, &base, &ours, &theirs}, func() error {
			conflict := conflicts[key]
			conflict.Base, conflict.Ours = orNull(base), orNull(ours)
			if conflict.Theirs == nil {
				conflict.Theirs = orNull(theirs)
			}
			room = conflict.Fit(room)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
