package land

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Package ancestry judges each row with a key that the source offers. Most land, so a landing lists only the others.

const (
	// heldBytes bounds the judged rows that a merge holds, each of which counts judgedBytes beside its key.
	// A table whose rows do not fit is read again, fetchedRows at a time, to store their records.
	heldBytes, judgedBytes, fetchedRows = 96 << 20, 768, 10_000
	// maxIdleBytes bounds the keys that are offered in one table and change nothing, since its statements carry them.
	maxIdleBytes = 128 << 20
)

// verdicts is a landing's part in that.
type verdicts struct {
	query     pastsQuery
	all       []judgedRow // unless they do not fit
	many      bool
	idle      []string  // the keys that stay as they are, with no conflict
	contested []finding // as many as can be joined or chosen, and one more
	details   map[string]string
	settled   int  // how many of Skipped both sides had changed, or are the other halves of those; see keptOut
	leavesOut bool // some row was built on a change that must not land
}

// pastsQuery is the argument of the template "pasts".
type pastsQuery struct {
	Landing             *landing
	Offered             *landing // the same, in the source's own columns
	Ours, Theirs, Since pastReader
	Kept                []pastReader // at the plan's first Candidates
	Keys                []string     // if not all, and to find their bases
	Overtaken           [][]string   // if not all, and to judge them again
	Among               string       // a query for other keys than those that are offered, if not empty
	// Quick says that it reads only what a row needs that simply lands, as all do in most merges. See quickened.
	Quick bool

	plan *branch.Merge
}

// judgedRow is a row of that, with its verdict.
type judgedRow struct {
	key    string   // as users see it
	fields []string // the text of each of its columns, as the target stores them
	origin ancestry.Write
	*judgment
}

// judgment is shared by neighbours that have the same pasts, as the rows of one statement may.
type judgment struct {
	ancestry.Key
	verdict ancestry.Verdict
	bases   []int  // places in Kept
	noBase  string // why there are none
	shifted bool   // they are the plan's Shifted
	// vacant says that ours is built on what Since leaves out, but that neither that nor the target has a row. It lands as a join.
	vacant bool
	// stamps are the source's, if it is a copy. They are taken before pruning, so that reclaim does not change them.
	stamps []uint64

	keepsRow  bool // see the function
	ours      births
	theirs    births
	arriving  *ancestry.Birth // what the target records if it takes the source's row
	rivals    bool            // the sides' rows may be different ones, and so may one that a side has deleted
	displaced bool            // see displacedSince
}

// Staying returns the keys of ours that do not land.
func (l *landing) Staying() []string { return slices.Concat(l.Skipped, l.verdicts.idle) }

// keptOut returns the keys that theirs has left out for a constraint's sake. Nobody chose the target's row at such a key over
// the source's, so there is nothing to record. The target has not seen the source's, as after an exclusion.
func (l *landing) keptOut() []string {
	if len(l.Theirs.Key) == 0 || l.Undo != nil {
		return nil
	}
	return l.Skipped[l.verdicts.settled:]
}

func (tx *transaction) newPastsQuery(l *landing) pastsQuery {
	offered := newLanding(tx.plan, l.Ours.Table, nil, lineage.Table{Table: l.Ours.Table})
	offered.Ours, offered.Received, offered.tablePasts, offered.Copies, offered.Vacated = l.Ours, l.Received, l.tablePasts, l.Copies, l.Vacated
	offered.Shared, offered.asIs = l.Ours.KeyColumns(), true
	cuts := tx.plan.Reclaim.CutsOfMain()
	q := pastsQuery{
		Landing: l, Offered: offered, plan: tx.plan, Ours: pastReader{Rows: l.Source, Key: "r", Of: l.Ours.Table, cuts: cuts},
		Theirs: pastReader{Rows: lineage.Table{Table: l.Theirs.Table, Layers: tx.others()}, Key: "o", Of: l.Theirs.Table, now: tx.clock, cuts: cuts},
	}
	// A merge into a branch may bring all that main has written, to every table. Most into main bring a few rows.
	short := !tx.target.IsMainNow() && !fault.Slow("short-pasts")
	q.Ours.TriesShort, q.Theirs.TriesShort = short, short
	q.Ours.Alone = tx.plan.Undo == nil && len(l.Source.Layers) == 2 && !l.OnMain().HasMain() && tx.plan.Untouched &&
		(l.whole || l.Marks == 0 && branch.Stretches(l.Settled()).Of(tx.plan.Source.Branch) == nil)
	if tx.plan.Undo != nil {
		q.Since = q.readerAt(tx.agreed, tx.plan.Base)
	} else if tx.plan.Since != nil && !l.whole {
		q.Since = q.readerAt(tx.since, *tx.plan.Since)
	}
	return q
}

// readerAt returns one for an instant that has some schema. It looks keys up as whichever side stores them alike.
func (q pastsQuery) readerAt(catalog *schema.Catalog, at branch.Instant) pastReader {
	table := schema.Counterpart(catalog.Tables, q.Ours.Of)
	if table == nil || len(table.Key) != len(q.Ours.Of.Key) || !ddl.Related(table, q.Ours.Of) && !ddl.Related(table, q.Theirs.Of) {
		return pastReader{}
	}
	like := q.Theirs
	if sameKeyTypes(table, q.Ours.Of) {
		like = q.Ours
	}
	return pastReader{Rows: lineage.Table{Table: table, Layers: lineage.At(at)}, Key: like.Key, Of: like.Of, TriesShort: like.TriesShort, cuts: like.cuts}
}

// withKept returns a query that also reads the versions at some of the plan's Candidates.
func (of *offer) withKept(ctx context.Context, q pastsQuery, candidates []branch.Instant) (pastsQuery, error) {
	q.Kept = nil
	for _, at := range candidates {
		catalog, err := of.CatalogAt(ctx, lineage.At(at))
		if err != nil {
			return q, err
		}
		q.Kept = append(q.Kept, q.readerAt(catalog, at))
	}
	return q, nil
}

// errNotQuick ends a quick query at a row that does not simply land.
var errNotQuick = errors.New("a row needs all its pasts")

// quickened returns a quick query if it can. The other lineages then borrow the target's part of main, so it must have all of theirs.
func (q pastsQuery) quickened() pastsQuery {
	theirs := q.Theirs.Rows
	if theirs.Private || q.Kept != nil || q.plan.Undo != nil {
		return q
	}
	quick := q
	for _, side := range []*pastReader{&quick.Ours, &quick.Since} {
		side.Borrows = side.Of != nil
		if side.Borrows && (side.Rows.ID != theirs.ID || !theirs.Layers.Main().Cut.Rows.Snapshot.Covers(side.Rows.Layers.Main().Cut.Rows.Snapshot)) {
			return q
		}
	}
	quick.Quick = true
	return quick
}

// each judges the rows of a result.
func (q pastsQuery) each(result pgx.Rows, visit func(judgedRow) error) error {
	var horizon ancestry.Horizon
	var row judgedRow
	var found, last rowPasts
	reopened := q.Landing.Reopened()
	_, err := pgx.ForEachRow(result, []any{&row.key, &row.fields, &row.origin.Branch, &row.origin.Stamp, &found.sides, &found.gone}, func() (err error) {
		if horizon.Fate == nil { // now that the statement has its snapshot
			horizon = ancestry.NewHorizon(q.plan.Reclaim, func(cut *branch.Cut, xid uint64) bool { return cut.Rows.Snapshot.Sees(xid) })
		}
		found.reopened = reopened.Holds(row.origin.Branch, row.origin.Stamp)
		if found != last {
			if row.judgment, err = q.judge(found, horizon); err != nil {
				return err
			}
		}
		last = found
		if q.Quick && row.verdict != ancestry.Land {
			return errNotQuick
		}
		return visit(row)
	})
	return err
}

// rowPasts is all that a row's judgment rests on.
type rowPasts struct {
	sides string
	// gone says that neither Since nor the target has the row.
	gone bool
	// reopened says that its origin is among the landing's Reopened.
	reopened bool
}

func (q pastsQuery) judge(found rowPasts, horizon ancestry.Horizon) (_ *judgment, err error) {
	var stored [][]storedLayer
	for side := range strings.SplitSeq(found.sides, "|") {
		stored = append(stored, parseLayers(side))
	}
	versions, own := make([]ancestry.Version, len(stored)), make([]ancestry.Position, len(stored))
	born := make([]births, len(stored))
	for i, side := range q.Sides() {
		if side.Borrows {
			var same bool
			stored[i], same = side.borrow(stored[i], stored[1])
			if !same {
				return nil, errNotQuick
			}
		}
		if versions[i], own[i], born[i], err = side.version(stored[i]); err != nil {
			return nil, err
		}
	}
	if ours := versions[0]; found.reopened && q.Landing.Reopened().Holds(ours.Shows.Branch, ours.Shows.Stamp) && !ours.BuiltOn(q.Landing.owed.Holds) {
		versions[0], versions[2] = ancestry.Version{}, ancestry.Version{} // it was listed, but is not offered
	}
	j, kept := &judgment{Key: ancestry.Key{Plan: q.plan}, ours: born[0], theirs: born[1]}, versions[3:]
	if !q.Landing.whole { // whose marks are not read
		j.arriving = horizon.Arriving(born[0].shown, born[1].onMain)
		j.rivals = !horizon.SameRow(born[0].shown, born[1].shown)
	}
	if !q.Quick && versions[0].Copies != nil {
		j.stamps = versions[0].Stamps()
	}
	j.Merge = horizon.PruneAll(ancestry.Merge{Source: versions[0], Target: versions[1], Since: versions[2], After: own[1]}, kept)
	j.verdict = j.Verdict()
	if j.verdict == ancestry.Conflict {
		j.Vouch(q.Ours.inherits(j.Target.Shows), kept...)
		j.verdict = j.Verdict()
	}
	if q.Keys != nil {
		j.bases, j.noBase = j.Bases(kept)
		j.bases = ancestry.WithRoot(j.bases, kept)
		if places := j.ShiftedBases(kept); places != nil {
			j.bases, j.shifted = places, true
		}
		j.keepsRow, j.displaced = keepsRow(horizon, born, j.bases), displacedSince(born, j.bases)
	}
	j.vacant = j.verdict == ancestry.Conflict && found.gone && j.LeavesOut() && j.Target.In(j.Source.Past)
	return j, nil
}

// Sides lists the readers.
func (q pastsQuery) Sides() []pastReader {
	return append([]pastReader{q.Ours, q.Theirs, q.Since}, q.Kept...)
}

// judgeRows gives some landings their verdicts. That takes one round trip, and another if any is not quick after all.
func (ck *checker) judgeRows(ctx context.Context, landings []*landing) (err error) {
	var first, second pgx.Batch
	ck.held = 0
	for _, l := range landings {
		query := ck.newPastsQuery(l)
		if ck.plan.Unrecorded {
			if query, err = ck.withKept(ctx, query, ck.plan.Candidates); err != nil {
				return err
			}
		}
		if l.whole { // all of it lands
			l.verdicts = verdicts{query: query, many: true}
			continue
		}
		if kept, err := ck.rejudge(ctx, l, query); err != nil {
			return err
		} else if kept {
			continue
		}
		quick := query
		if len(ck.choices) == 0 { // which name keys
			quick = query.quickened()
		}
		ck.queueJudging(&first, l, quick, func() { ck.queueJudging(&second, l, query, nil) })
	}
	for _, batch := range []*pgx.Batch{&first, &second} {
		if err == nil && batch.Len() > 0 {
			err = ck.conn.sendBatch(ctx, batch)
		}
	}
	ck.judged = landings
	return err
}

func (ck *checker) queueJudging(batch *pgx.Batch, l *landing, query pastsQuery, notQuick func()) {
	batch.Queue(render("pasts", query)).Query(func(result pgx.Rows) error {
		l.verdicts = verdicts{query: query, details: map[string]string{}}
		idleBytes := 0
		err := query.each(result, func(row judgedRow) error {
			ck.hold(&l.verdicts, row)
			if l.verdicts.add(row, maxJoinedRows+len(ck.choices)) {
				idleBytes += len(row.key)
			}
			if idleBytes > maxIdleBytes {
				return branch.ErrLimit.Withf("the source offers over %d MiB of keys of %s that the target has already; leave the table out", maxIdleBytes>>20, l.Theirs.Display())
			}
			return nil
		})
		if errors.Is(err, errNotQuick) {
			notQuick()
			return nil
		}
		return err
	})
}

func (ck *checker) hold(v *verdicts, row judgedRow) {
	ck.held += judgedBytes + len(row.key)
	for _, field := range row.fields {
		ck.held += len(field)
	}
	v.many = ck.held > heldBytes
	if v.many {
		v.all = nil
	} else {
		v.all = append(v.all, row)
	}
}

// add takes in a row, and reports whether it is idle.
func (v *verdicts) add(row judgedRow, mostContested int) (idle bool) {
	v.leavesOut = v.leavesOut || row.LeavesOut()
	idle = row.verdict == ancestry.Skip || row.verdict == ancestry.Note
	if idle {
		v.idle = append(v.idle, row.key)
	} else if row.verdict == ancestry.Conflict && !row.vacant && len(v.contested) <= mostContested {
		v.contested = append(v.contested, finding{Key: row.key, Identity: row.Target.Identity()})
		if row.LeavesOut() && row.Target.In(row.Source.Past) {
			v.details[row.key] = branch.BuiltOnOmitted
		}
	}
	return idle
}

// findings is SQL that lists some, for a rule.
func findings(all []finding) string {
	var keys, identities []string
	for _, found := range all {
		keys, identities = append(keys, found.Key), append(identities, found.Identity)
	}
	return fmt.Sprintf("SELECT *, NULL::json FROM unnest(%s::text[], %s::text[]) found (key, identity)", lineage.Texts(keys), lineage.Texts(identities))
}
