package land

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// errAgain ends a try at staging that has learned something for the next.
var errAgain = errors.New("staging must start again")

// staging is one try at the database's part in a merge. It is built in layers, none of which can call one above it:
//
//	offer        what the source brings, which is read once for all tries
//	transaction  runs statements in the target
//	checker      finds conflicts
//	staging      alters the schema and writes the rows
//
// It checks without locking the rows that it will write, writes them, and then
// looks in main's history for anyone who wrote the same keys in between. That
// covers keys that do not exist yet, which cannot be locked. A branch has no
// such history, and is locked as a whole instead.
type staging struct {
	checker
	unplaced   []branch.Part // see findUnplaced
	remade     ddl.Remade
	reordering []branch.Conflict // for each table whose columns are made again to keep their order, in case that fails
	fired      *landing          // the latest whose triggers have fired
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
	offered, err := ld.readOffer(ctx, plan)
	if err != nil {
		return branch.Staging{}, err
	}
	learned := &lessons{replace: map[uint32]bool{}, copied: map[uint32]bool{}}
	if offered.isEmpty() {
		st := newStaging(offered, learned, nil)
		st.reportGains()
		return st.Staging, nil
	}
	carried, err := offered.carried(ctx)
	if err != nil {
		return branch.Staging{}, err
	}
	var staged branch.Staging
	for err = errAgain; errors.Is(err, errAgain); {
		err = ld.Durably(ctx, func(raw *pgxpool.Conn) error {
			conn := ld.keepAwake(ctx, raw)
			defer conn.stopPinging()
			st := newStaging(offered, learned, conn)
			err := st.try(ctx, checkEra)
			st.reportGains()
			staged = st.Staging
			return err
		})
	}
	staged.Carried = carried
	return staged, err
}

// newStaging copies the offer, since a try respells it for the types that it renames, and may then be rolled back.
func newStaging(offered *offer, learned *lessons, conn *connection) *staging {
	return &staging{checker: checker{
		transaction: transaction{offer: *offered, lessons: learned, conn: conn},
		whole:       map[uint32]int64{}, joinable: map[uint32]int{}, spared: map[uint32]bool{}, omits: map[uint32][]omission{},
	}}
}

func (st *staging) try(ctx context.Context, checkEra func() error) error {
	if err := st.begin(ctx); err != nil {
		_, failed := st.conn.Exec(ctx, "ROLLBACK")
		return errors.Join(err, failed)
	}
	fault.Point("merge.schemas-read")
	err := st.run(ctx)
	err = cmp.Or(st.conn.refused, err)
	st.Changes += st.lost
	if err == nil && len(st.Conflicts) == 0 {
		// The locks that the transaction now holds keep the schema from changing under it.
		if err = cmp.Or(checkEra(), st.checkSchema(ctx)); err == nil && st.plan.ID != 0 {
			return st.prepare(ctx)
		}
	}
	if st.conn.isClosed() && err != nil { // as after a rehearsal that was ended
		return err
	}
	if _, failed := st.conn.Exec(ctx, "ROLLBACK"); failed != nil {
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
	st.Written.Held, err = st.Suspend(ctx, st.conn.stopPinging(), st.plan.ID, st.listening && st.events != nil)
	if sqlstate.Of(err) == sqlstate.OutOfMemory { // other merges have all of max_prepared_transactions
		return branch.ErrBusy.Withf("%v; try again", err)
	}
	if refusal := refusalBy(err); refusal != nil && st.fired != nil {
		st.Conflicts = append(st.Conflicts, firingConflict(st.fired, refusal.Message))
		return nil
	}
	return err
}

func (st *staging) run(ctx context.Context) error {
	if err := st.conn.checked.learn(ctx, st.conn, st.found, st.ours, st.base, st.agreed); err != nil {
		return err
	}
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
	if err := st.pair(ctx); err != nil {
		return st.report(branch.Rows, err)
	}
	found := len(st.Conflicts)
	if err := st.vetKeys(ctx); err != nil || len(st.Conflicts) > found { // later steps read keys from text
		return st.report(branch.Rows, err)
	}
	steps := []func(context.Context) error{
		st.clearCopies, st.checkFills, st.matchRemovals, st.checkDomains, st.sortTriggers, st.findOwners, st.findMarks, st.findGenerations, st.lockTables, st.checkKeys, st.checkSides,
		st.checkIdleRows, st.checkResult, st.checkReturning, st.checkReplaced, st.listJoins, st.describeConflicts, st.checkTriggerEvents, st.checkConstraintTriggers,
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
		if err := st.markMain(ctx, l); err != nil {
			return err
		}
		if err := st.markCopy(ctx, l); err != nil {
			return err
		}
		if err := st.recordWriters(ctx, l); err != nil {
			return err
		}
	}
	if err := st.recordPasts(ctx); err != nil {
		return err
	}
	if err := st.returnToBranch(ctx); err != nil {
		return err
	}
	if err := st.disownEdits(ctx); err != nil {
		return err
	}
	return st.closeCells(ctx)
}
