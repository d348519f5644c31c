package land

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// errAgain ends a try at staging that has learned something for the next.
var errAgain = errors.New("staging must start again")

// staging is the database's part in one merge.
//
// It checks without locking the rows that it will write, writes them, and then
// looks in main's history for anyone who wrote the same keys in between. That
// covers keys that do not exist yet, which cannot be locked. A branch has no
// such history, and is locked as a whole instead.
type staging struct {
	*Lander
	plan        *branch.Merge
	target      lineage.Layers
	base, ours  *schema.Catalog
	agreed      *schema.Catalog // the latest that both sides have
	agreement   *agreement      // which has more about that
	left, since *schema.Catalog // at the plan's Left, and its Since if it has one
	written     []*schema.Table
	refilled    []*schema.View  // see findRefilled
	set         []uint32        // the sequences that the source has set, by OID
	excluded    map[uint32]bool // tables, by serial
	omitted     []branch.Part   // by exclusions
	choices     map[string]branch.Side
	checkEra    func() error // see inOneEra

	// What earlier tries have learned.
	replace   map[uint32]bool // main's tables, by OID, whose rows cannot be updated in place
	overtaken int             // how often the target's schema has changed under one
	online    online          // see online.go
	raced     bool            // an insert has met a row that the checks did not see

	// The rest belongs to one try.
	conn       *pgxpool.Conn
	xid        uint64
	began      string             // its first snapshot
	clock      uint64             // at which it had locked the target, if that is a branch
	found      *schema.Catalog    // the target's, at the start
	theirs     *schema.Catalog    // and now
	whole      map[uint32]int64   // by serial, the family of each of our tables that replaces the target's rows
	vacated    map[uint32]vacancy // by serial
	joinable   map[uint32]int     // by serial, the rows that could be joined under the target's old schema
	unplaced   []branch.Part      // see findUnplaced
	idle       map[uint32]bool    // by serial, the written tables that have no landing because they bring nothing
	spared     map[uint32]bool    // by serial, those that have none because they keep a partition which the source drops
	remade     ddl.Remade
	reordering []branch.Conflict // for each table whose columns are made again to keep their order, in case that fails
	lost       int               // rows that go with the tables which land whole
	landings   []*landing
	held       int      // see heldBytes
	fired      *landing // the latest whose triggers have fired
	cells      []cell
	bringsCode bool // main may run what the source wrote
	branch.Staging
}

// Stage writes the plan's rows and schema changes to its target in a transaction that awaits the verdict, or reports its conflicts.
func (ld *Lander) Stage(ctx context.Context, plan *branch.Merge) (staging branch.Staging, err error) {
	err = ld.inOneEra(ctx, plan, func(checkEra func() error) (doubtful bool, err error) {
		staging, err = ld.stage(ctx, plan, checkEra)
		return len(staging.Conflicts) > 0, err
	})
	return staging, err
}

func (ld *Lander) stage(ctx context.Context, plan *branch.Merge, checkEra func() error) (branch.Staging, error) {
	st, err := ld.newStaging(ctx, plan)
	if err != nil {
		return branch.Staging{}, err
	} else if len(st.written) == 0 && len(st.set) == 0 && !st.altering() && st.regrants() == nil && !st.rightsUnknown() && (plan.Undo == nil || plan.Undo.Rows.Ledgers == nil) {
		st.reportGains()
		return st.Staging, nil
	}
	st.checkEra = checkEra
	carried, err := st.carried(ctx)
	if err != nil {
		return branch.Staging{}, err
	}
	for err = errAgain; errors.Is(err, errAgain); {
		err = ld.Durably(ctx, func(conn *pgxpool.Conn) error { return st.try(ctx, conn) })
	}
	st.Carried = carried
	st.reportGains()
	return st.Staging, err
}

func (ld *Lander) newStaging(ctx context.Context, plan *branch.Merge) (_ *staging, err error) {
	st := &staging{Lander: ld, plan: plan, target: lineage.Of(plan.Target, nil), choices: map[string]branch.Side{}, excluded: map[uint32]bool{}, replace: map[uint32]bool{}}
	for _, choice := range plan.Options.Choices {
		st.choices[choice.Conflict] = choice.Take
	}
	if err := st.readCatalogs(ctx); err != nil {
		return nil, err
	}
	if err := st.checkGreatest(); err != nil {
		return nil, err
	}
	offered := st.ours
	if err := st.exclude(ctx); err != nil {
		return nil, err
	}
	if plan.Undo != nil {
		err = st.checkRevertible(ctx)
	} else {
		st.set, err = ld.setSequences(ctx, lineage.FromCuts(plan.Layers))
	}
	if err != nil {
		return nil, err
	}
	if err := st.omit(ctx, offered); err != nil {
		return nil, err
	}
	return st, st.findRefilled(ctx)
}

func (st *staging) try(ctx context.Context, conn *pgxpool.Conn) error {
	st.conn, st.whole, st.cells, st.fired, st.Staging = conn, map[uint32]int64{}, nil, nil, branch.Staging{}
	st.joinable, st.spared, st.lost = map[uint32]int{}, map[uint32]bool{}, 0
	if err := st.begin(ctx); err != nil {
		_, failed := conn.Exec(ctx, "ROLLBACK")
		return errors.Join(err, failed)
	}
	fault.Point("merge.schemas-read")
	err := st.run(ctx)
	st.Changes += st.lost
	if err == nil && len(st.Conflicts) == 0 {
		// The locks that the transaction now holds keep the schema from changing under it.
		if err = cmp.Or(st.checkEra(), st.checkSchema(ctx)); err == nil && st.plan.ID != 0 {
			return st.prepare(ctx)
		}
	}
	if _, failed := conn.Exec(ctx, "ROLLBACK"); failed != nil {
		return errors.Join(err, failed)
	}
	switch {
	case sqlstate.Of(err) == codeUnsafeLabel:
		return st.refuseLabels()
	case (sqlstate.Of(err) != "" || len(st.Conflicts) > 0) && errors.Is(st.checkSchema(ctx), errAgain):
		return errAgain
	}
	return err
}

// prepare gives the transaction up. Deferred triggers fire now, and PostgreSQL cannot prepare one in which a trigger has sent a notification.
func (st *staging) prepare(ctx context.Context) (err error) {
	st.Written.Held, err = st.Suspend(ctx, st.conn, st.plan.ID)
	if sqlstate.Of(err) == sqlstate.OutOfMemory { // other merges have all of max_prepared_transactions
		return branch.ErrBusy.Withf("%v; try again", err)
	}
	if refusal := refusalBy(err); refusal != nil && st.fired != nil {
		st.Conflicts = append(st.Conflicts, firingConflict(st.fired, refusal.Message))
		return nil
	}
	return err
}

// TagClass and a merge's Tag are the keys of an advisory lock by which other nodes can find its open transaction.
const TagClass = 0x74696e6d

// Tag is described at TagClass.
func Tag(id branch.MergeID) int32 { return int32(id & math.MaxInt32) }

// begin reads the target's schema. A merge that main's DDL keeps overtaking holds that DDL off first.
func (st *staging) begin(ctx context.Context) error {
	begin := "BEGIN"
	// Two that alter main would deadlock, since each locks its own tables and then lends all the others to its stand-in.
	if st.plan.ID != 0 && st.target.IsMainNow() && st.altering() {
		begin += "; SELECT pg_advisory_xact_lock(hashtextextended('tine alter', 0))"
	}
	if st.overtaken >= 2 && st.target.IsMainNow() {
		begin += "; SELECT pg_advisory_xact_lock(tine.schema_lock())"
	}
	if st.plan.ID != 0 {
		begin += fmt.Sprintf("; SELECT pg_advisory_xact_lock_shared(%d, %d)", TagClass, Tag(st.plan.ID))
	}
	results, err := st.conn.Conn().PgConn().Exec(ctx, begin+"; SELECT pg_current_xact_id(), pg_current_snapshot()").ReadAll()
	if err != nil {
		return err
	}
	now := results[len(results)-1].Rows[0]
	st.began = string(now[1])
	if st.xid, err = strconv.ParseUint(string(now[0]), 10, 64); err != nil {
		return err
	}
	st.found, err = st.CatalogAt(ctx, st.target)
	st.theirs = st.found
	return err
}

// others returns the target without the merge's own writes.
func (st *staging) others() lineage.Layers {
	layers := slices.Clone(st.target)
	layers[0].Cut = &branch.Cut{Rows: branch.RowCut{Snapshot: branch.Snapshot{Xmin: st.xid, Xmax: math.MaxInt64, Running: []uint64{st.xid}}}}
	return layers
}

// lockBranch keeps the target's writers out.
func (st *staging) lockBranch(ctx context.Context) error {
	lock := fmt.Sprintf(`SELECT pg_advisory_xact_lock(tine.lock_key(%d)); SELECT pg_current_snapshot()`, st.plan.Target.Branch)
	results, err := st.conn.Conn().PgConn().Exec(ctx, lock).ReadAll()
	if err != nil {
		return err
	}
	locked, err := branch.ParseSnapshot(string(results[1].Rows[0][0]))
	st.clock = clockIn(locked, st.xid)
	return err
}

// checkSchema returns errAgain if anyone else has changed the target's schema.
func (st *staging) checkSchema(ctx context.Context) error {
	generation, err := st.others().Generation(ctx, st.conn)
	if err == nil && generation != st.found.Generation {
		st.overtaken++
		return errAgain
	}
	return err
}

func (st *staging) run(ctx context.Context) error {
	if !st.target.IsMainNow() {
		if err := st.lockBranch(ctx); err != nil {
			return err
		}
	}
	if st.plan.Undo != nil {
		st.checkRightsKnown()
		if err := st.checkLedgers(ctx); err != nil || len(st.Conflicts) > 0 {
			return err
		}
	}
	sequences, err := st.rejoined(ctx, st.found.Sequences)
	if err != nil {
		return err
	}
	if st.altering() || st.regrants() != nil || !slices.Equal(sequences, st.found.Sequences) {
		err = st.alter(ctx, func() error { return st.land(ctx) })
	} else if err = st.checkLosses(ctx, st.found); err == nil {
		err = st.land(ctx)
	}
	if err != nil || len(st.Conflicts) > 0 || st.plan.ID == 0 {
		return err
	}
	if err := st.noteWritten(ctx); err != nil {
		return err
	}
	if st.plan.Undo != nil {
		return st.restoreSequences(ctx)
	}
	return st.report(branch.Schema, st.advanceSequences(ctx))
}

// land checks the source's rows and writes them.
func (st *staging) land(ctx context.Context) error {
	steps := []func(context.Context) error{
		st.pair, st.checkFills, st.matchRemovals, st.checkDomains, st.sortTriggers, st.findOwners, st.lockTables, st.checkKeys, st.checkSides, st.checkResult, st.checkReplaced,
		st.listJoins, st.describeConflicts, st.checkTriggerEvents, st.checkConstraintTriggers,
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return st.report(branch.Rows, err)
		}
	}
	if len(st.Conflicts) > 0 {
		return nil
	}
	if err := st.confirmInert(ctx); err != nil {
		return err
	}
	if err := st.findStored(ctx); err != nil || len(st.Conflicts) > 0 {
		return st.report(branch.Rows, err)
	}
	if err := st.report(branch.Rows, st.apply(ctx)); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	for _, l := range st.landings {
		st.noteLedger(l)
		if err := st.carryHistory(ctx, l); err != nil {
			return err
		}
	}
	if err := st.recordPasts(ctx); err != nil {
		return err
	}
	if err := st.disownEdits(ctx); err != nil {
		return err
	}
	return st.closeCells(ctx)
}

// report adds err to the conflicts if it is the database's refusal of the merge, and returns it otherwise.
func (st *staging) report(store branch.Store, err error) error {
	if conflict, ok := violation(store, err); ok {
		st.Conflicts = append(st.Conflicts, conflict)
		return nil
	}
	return err
}

// pair finds the target's table for each one that the source wrote.
func (st *staging) pair(ctx context.Context) error {
	st.landings, st.idle = nil, map[uint32]bool{}
	for _, ours := range st.written {
		theirs := schema.Counterpart(st.theirs.Tables, ours)
		_, whole := st.whole[ours.Serial()]
		switch {
		case st.spared[ours.Serial()]:
			continue
		case theirs != nil && ddl.Related(theirs, ours):
			l := newLanding(st.plan, ours, schema.Counterpart(st.base.Tables, ours), lineage.Table{Table: theirs, Layers: st.target})
			l.whole, l.Began = whole, st.began
			if whole && (!st.target.IsMainNow() || st.plan.Undo != nil || !ours.Private) {
				l.copyWhole(st.plan)
			} else if whole { // with what earlier merges left out of it
				l.offerBeyond(l.Ours.Layers, nil)
			}
			if gone, ok := st.vacated[theirs.Serial()]; ok {
				l.Vacated = gone.holds(ours, func(c *schema.Column) string { return c.FromVersion("v") })
			}
			if err := st.findReplaced(ctx, l); err != nil {
				return err
			}
			st.landings = append(st.landings, l)
			continue
		case whole, schema.Counterpart(st.agreed.Tables, ours) == nil:
			continue // it is yet to be made, or a choice has left it out
		}
		news, err := st.sourceWrote(ctx, ours)
		if err == nil && (news || theirs != nil) {
			news, err = st.outlastsCancellations(ctx, ours, news)
		}
		if err != nil {
			return err
		}
		st.idle[ours.Serial()] = !news && ddl.Related(schema.Counterpart(st.agreed.Tables, ours), ours)
		detail, identity := "the target has dropped this table", ""
		if theirs != nil {
			detail, identity = "the target has changed this table's key or converted a column's values", fmt.Sprint(theirs.Family)
		}
		if news {
			st.tableConflict(ours, detail+", so the rows written to it cannot land", identity, branch.Theirs)
		}
	}
	return nil
}

// tableConflict reports a conflict over a whole table, unless the plan chooses the one side that can be taken.
func (st *staging) tableConflict(table *schema.Table, detail, identity string, possible branch.Side) {
	st.schemaConflict(table, "table "+table.Display(), detail, identity, possible)
}

// schemaConflict does the same for any part of a table.
func (st *staging) schemaConflict(table *schema.Table, part, detail, identity string, possible branch.Side) {
	conflict := bareConflict(branch.Schema, branch.BothChanged, table.Display(), part, fmt.Sprintf("%s; take %s, or leave the table out", detail, possible))
	conflict.ID = branch.ConflictID(branch.Schema, table.Display(), part+": "+detail, identity)
	if st.choices[conflict.ID] != possible {
		st.Conflicts = append(st.Conflicts, conflict)
	}
}

// bareConflict returns one that has no rows or definitions to show.
func bareConflict(store branch.Store, kind branch.ConflictKind, table, key, detail string) branch.Conflict {
	return branch.Conflict{Store: store, Kind: kind, Table: table, Key: key, Detail: detail, Base: orNull(nil), Ours: orNull(nil), Theirs: orNull(nil)}
}
