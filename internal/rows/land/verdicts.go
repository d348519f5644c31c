package land

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Package ancestry judges each row with a key that the source offers. Most land, so a landing lists only the others.

const (
	// heldRows is how many judged rows a merge holds at once. With more in a table, it reads them again to store their records.
	heldRows = 10_000
	// maxIdleBytes bounds the keys that are offered in one table and change nothing, since its statements carry them.
	maxIdleBytes = 128 << 20
)

// verdicts is a landing's part in that.
type verdicts struct {
	query     pastsQuery
	all       []judgedRow // unless there are too many
	count     int
	idle      []string  // the keys that stay as they are, with no conflict
	contested []finding // as many as can be joined or chosen, and one more
	details   map[string]string
	settled   int  // how many of Skipped both sides had changed; see keptOut
	leavesOut bool // some row was built on a change that must not land
	forgets   ancestry.Forgetting
}

// pastsQuery is the argument of the template "pasts".
type pastsQuery struct {
	Landing             *landing
	Offered             *landing // the same, in the source's own columns
	Ours, Theirs, Since pastReader
	Kept                []pastReader // at the plan's first Candidates
	Keys                []string     // if not all

	plan *branch.Merge
}

// judgedRow is a row of that, with its verdict.
type judgedRow struct {
	key    string   // as users see it
	fields []string // the text of each of its columns, as the target stores them
	origin ancestry.Write
	*judgment
}

// judgment is shared by the rows that have the same pasts, as those of one statement mostly do.
type judgment struct {
	ancestry.Key
	verdict ancestry.Verdict
	forgets ancestry.Forgetting
	bases   []int  // places in Kept
	noBase  string // why there are none
	// vacant says that ours is built on what Since leaves out, but that neither that nor the target has a row. It lands as a join.
	vacant bool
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

func (st *staging) newPastsQuery(l *landing) pastsQuery {
	offered := newLanding(st.plan, l.Ours.Table, nil, lineage.Table{Table: l.Ours.Table})
	offered.Ours, offered.Received, offered.tablePasts, offered.Copies, offered.Vacated = l.Ours, l.Received, l.tablePasts, l.Copies, l.Vacated
	cuts := st.plan.Reclaim.CutsOfMain()
	q := pastsQuery{
		Landing: l, Offered: offered, plan: st.plan, Ours: pastReader{Rows: l.Source, Key: "r", Of: l.Ours.Table, cuts: cuts},
		Theirs: pastReader{Rows: lineage.Table{Table: l.Theirs.Table, Layers: st.others()}, Key: "o", Of: l.Theirs.Table, now: st.clock, cuts: cuts},
	}
	if st.plan.Undo != nil {
		q.Since = q.readerAt(st.agreed, st.plan.Base)
	} else if st.plan.Since != nil && !l.whole {
		q.Since = q.readerAt(st.since, *st.plan.Since)
	}
	return q
}

// readerAt returns one for an instant that has some schema. It looks keys up as whichever side stores them alike.
func (q pastsQuery) readerAt(catalog *schema.Catalog, at branch.Instant) pastReader {
	table := schema.Counterpart(catalog.Tables, q.Ours.Of)
	if table == nil || len(table.Key) != len(q.Ours.Of.Key) || !ddl.Related(table, q.Ours.Of) && !ddl.Related(table, q.Theirs.Of) {
		return pastReader{}
	}
	r := q.Theirs
	if slices.EqualFunc(table.KeyColumns(), q.Ours.Of.KeyColumns(), func(a, b *schema.Column) bool { return a.Stored == b.Stored }) {
		r = q.Ours
	}
	r.Rows, r.now = lineage.Table{Table: table, Layers: lineage.At(at)}, 0
	return r
}

// withKept returns a query that also reads the versions at some of the plan's Candidates.
func (st *staging) withKept(ctx context.Context, q pastsQuery, candidates []branch.Instant) (pastsQuery, error) {
	q.Kept = nil
	for _, at := range candidates {
		catalog, err := st.CatalogAt(ctx, lineage.At(at))
		if err != nil {
			return q, err
		}
		q.Kept = append(q.Kept, q.readerAt(catalog, at))
	}
	return q, nil
}

// each judges the rows of a result.
func (q pastsQuery) each(result pgx.Rows, visit func(judgedRow) error) error {
	var horizon ancestry.Horizon
	var row judgedRow
	var pasts string
	known := map[string]*judgment{}
	_, err := pgx.ForEachRow(result, []any{&row.key, &row.fields, &row.origin.Branch, &row.origin.Stamp, &pasts}, func() (err error) {
		if horizon.Fate == nil { // now that the statement has its snapshot
			horizon = ancestry.NewHorizon(q.plan.Reclaim, func(cut *branch.Cut, xid uint64) bool { return cut.Rows.Snapshot.Sees(xid) })
		} else if len(known) == heldRows {
			clear(known)
		}
		if known[pasts] == nil {
			if known[pasts], err = q.judge(pasts, horizon); err != nil {
				return err
			}
		}
		row.judgment = known[pasts]
		return visit(row)
	})
	return err
}

func (q pastsQuery) judge(text string, horizon ancestry.Horizon) (*judgment, error) {
	var stored struct {
		Sides  []json.RawMessage
		Absent bool // at Since and in the target
		Moved  bool // the reverted merge may have brought a change of the key
	}
	err := json.Unmarshal([]byte(text), &stored)
	versions, own := make([]ancestry.Version, len(stored.Sides)), make([]ancestry.Position, len(stored.Sides))
	for i, side := range q.Sides() {
		if err == nil {
			versions[i], own[i], err = side.version(stored.Sides[i])
		}
	}
	if err != nil {
		return nil, err
	}
	j, kept := &judgment{Key: ancestry.Key{Plan: q.plan}}, versions[3:]
	j.Merge = horizon.PruneAll(ancestry.Merge{Source: versions[0], Target: versions[1], Since: versions[2], After: own[1]}, kept)
	if j.verdict = j.Verdict(); j.verdict == ancestry.Conflict {
		j.Vouch(q.Ours.inherits(j.Target.Shows), kept...)
		j.verdict = j.Verdict()
	}
	if q.Keys != nil {
		j.bases, j.noBase = j.Bases(kept)
	}
	if j.forgets = j.Forgetting(horizon); j.forgets == ancestry.ForgetOverwritten && stored.Moved {
		j.forgets = ancestry.ForgetAll
	}
	j.vacant = j.verdict == ancestry.Conflict && stored.Absent && j.LeavesOut() && j.Target.In(j.Source.Past)
	return j, nil
}

// Sides lists the readers.
func (q pastsQuery) Sides() []pastReader {
	return append([]pastReader{q.Ours, q.Theirs, q.Since}, q.Kept...)
}

// judgeRows gives some landings their verdicts, in one round trip.
func (st *staging) judgeRows(ctx context.Context, landings []*landing) (err error) {
	var batch pgx.Batch
	for _, l := range landings {
		v := &l.verdicts
		*v = verdicts{query: st.newPastsQuery(l), details: map[string]string{}}
		if st.plan.Unrecorded {
			if v.query, err = st.withKept(ctx, v.query, st.plan.Candidates); err != nil {
				return err
			}
		}
		if l.whole { // all of it lands
			v.count = heldRows + 1
			continue
		}
		idleBytes := 0
		batch.Queue(render("pasts", v.query)).Query(func(result pgx.Rows) error {
			return v.query.each(result, func(row judgedRow) error {
				if v.add(row, maxJoinedRows+len(st.choices)) {
					idleBytes += len(row.key)
				}
				if idleBytes > maxIdleBytes {
					return branch.ErrLimit.Withf("the source offers over %d MiB of keys of %s that the target has already; leave the table out", maxIdleBytes>>20, l.Theirs.Display())
				}
				return nil
			})
		})
	}
	if batch.Len() == 0 {
		return nil
	}
	return st.conn.SendBatch(ctx, &batch).Close()
}

// add takes in a row, and reports whether it is idle.
func (v *verdicts) add(row judgedRow, mostContested int) (idle bool) {
	if v.count++; v.count <= heldRows {
		v.all = append(v.all, row)
	}
	v.leavesOut, v.forgets = v.leavesOut || row.LeavesOut(), max(v.forgets, row.forgets)
	if idle = row.verdict == ancestry.Skip || row.verdict == ancestry.Note; idle {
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
