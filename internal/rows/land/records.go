package land

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Once a landing's rows are written, each gets the record of its past. Where the target keeps its row and has something to
// remember, a branch stores a copy of that row, marked tine_kept, and main only an origin: the user's table is not written.

// recorder gathers some of a landing's records. It is the argument of the templates that store them.
type recorder struct {
	Landing                   *landing
	chosen, keptOut, overrule map[string]bool // by key
	runs                      []*recordedRun
}

// recordedRun is some neighbours that get one record and one origin, as the rows of one statement mostly do.
type recordedRun struct {
	Keys [][]string `json:"tine_keys"`
	// Without an origin it is the target's own write, which no receipt withholds.
	OriginBranch branch.ID `json:"tine_origin_branch,omitempty"`
	OriginXid    uint64    `json:"tine_origin_from,omitempty"`
	Record       []byte    `json:"tine_past"`
	Kept         bool      `json:"tine_kept"`
	After        uint64    `json:"tine_follows,omitempty"`  // on main, the order of the write before it
	Replaces     bool      `json:"tine_replaces,omitempty"` // in a branch, it has a version of its own, and so may have a record

	cause cause
}

// cause is all that a row's record follows from.
type cause struct {
	*judgment
	origin  ancestry.Write
	outcome ancestry.Outcome
}

func newRecorder(l *landing) *recorder {
	set := func(keys []string) map[string]bool {
		all := map[string]bool{}
		for _, key := range keys {
			all[key] = true
		}
		return all
	}
	return &recorder{Landing: l, chosen: set(l.Skipped), keptOut: set(l.keptOut()), overrule: set(l.overruled)}
}

// Rows is SQL for those that have been gathered.
func (r *recorder) Rows() string {
	text, _ := json.Marshal(r.runs) //nolint:errchkjson // numbers and strings always marshal
	return schema.Literal(string(text))
}

// Records returns the id under which the target, a branch, has them.
func (r *recorder) Records() branch.ID { return r.Landing.Left.Branch + lineage.Records }

func (r *recorder) errRaced() error {
	if fault.Planted("skip-conflict-check") {
		return nil
	}
	return branch.ErrBusy.Withf("a row of %s changed during the merge; try again", r.Landing.Theirs.Display())
}

func (r *recorder) add(row judgedRow) error {
	l, outcome := r.Landing, ancestry.Taken
	_, joined := l.joins.rows[row.key]
	switch {
	case r.keptOut[row.key]:
		return nil
	case r.chosen[row.key]:
		outcome = ancestry.Kept
	case l.whole, row.verdict == ancestry.Land:
	case row.verdict != ancestry.Conflict:
		outcome = ancestry.Kept
	case joined, row.vacant:
		outcome = ancestry.Joined
	case !r.overrule[row.key]:
		return r.errRaced()
	}
	why := cause{row.judgment, row.origin, outcome}
	if last := len(r.runs) - 1; last >= 0 && r.runs[last].cause == why {
		r.runs[last].Keys = append(r.runs[last].Keys, row.fields)
		return nil
	}
	record := row.Record(outcome)
	if r.chosen[row.key] && row.verdict == ancestry.Land && l.Undo == nil { // see settleHalves
		record = new(row.Theirs())
	}
	if record == nil {
		return nil
	}
	row.noteBirth(record, outcome)
	recorded := &recordedRun{Keys: [][]string{row.fields}, cause: why, Record: codec.Marshal(record), Kept: outcome == ancestry.Kept}
	if l.Theirs.Layers.IsMainNow() {
		recorded.After = row.After.Seen / 2
	} else {
		recorded.Replaces = l.whole || row.After != ancestry.Position{}
	}
	// A branch's rewritten table has none of main's past, so its rows pass for choices wherever main still remembers a write.
	// They are the source's all the same.
	rewritten := l.whole && l.Undo == nil && l.Theirs.Layers.IsMainNow()
	if (record.IsLanding() || rewritten) && !recorded.Kept {
		recorded.OriginBranch, recorded.OriginXid = row.origin.Branch, row.origin.Stamp
	}
	r.runs = append(r.runs, recorded)
	return nil
}

// statement returns one that stores what has been gathered, and gives a row if anyone else has written one of those keys since the checks began.
func (r *recorder) statement() string {
	defer func() { r.runs = nil }()
	if r.Landing.Theirs.Layers.IsMainNow() {
		return render("record on main", r)
	}
	return render("record in a branch", r)
}

// recordPasts stores the records of every landing. Those of small ones travel together.
func (st *staging) recordPasts(ctx context.Context) error {
	var small []*recorder
	for _, l := range st.landings {
		if len(l.Theirs.Key) == 0 || st.plan.ID == 0 {
			continue
		}
		r := newRecorder(l)
		if l.verdicts.many {
			if err := st.recordMany(ctx, r); err != nil {
				return err
			}
			continue
		}
		for _, row := range l.verdicts.all {
			if err := r.add(row); err != nil {
				return err
			}
		}
		small = append(small, r)
	}
	return st.store(ctx, small...)
}

// recordMany judges a landing's rows again, a few at a time. The target's versions are read without the merge's own writes.
func (tx *transaction) recordMany(ctx context.Context, r *recorder) error {
	query := r.Landing.verdicts.query
	if _, err := tx.conn.Exec(ctx, "DECLARE judged NO SCROLL CURSOR FOR "+render("pasts", query)); err != nil {
		return err
	}
	for {
		result, _ := tx.conn.Query(ctx, fmt.Sprintf("FETCH %d FROM judged", fetchedRows))
		if err := query.each(result, r.add); errors.Is(err, errNotQuick) {
			return r.errRaced()
		} else if err != nil {
			return err
		} else if err := tx.store(ctx, r); err != nil {
			return err
		} else if result.CommandTag().RowsAffected() < fetchedRows {
			return tx.exec(ctx, []string{"CLOSE judged"})
		}
	}
}

func (tx *transaction) store(ctx context.Context, recorders ...*recorder) error {
	recorders = slices.DeleteFunc(recorders, func(r *recorder) bool { return r.runs == nil })
	var statements []string
	for _, r := range recorders {
		statements = append(statements, r.statement())
	}
	if statements == nil {
		return nil
	}
	counts, err := tx.together(ctx, statements)
	for i, count := range counts {
		if count > 0 && err == nil {
			err = recorders[i].errRaced()
		}
	}
	return err
}
