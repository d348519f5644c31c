package rows

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// errAgain ends a try at staging that has learned something for the next.
var errAgain = errors.New("staging must start again")

// staging is the rows' part in one merge.
//
// It checks without locking the rows that it will write, writes them, and then
// looks in main's history for anyone who wrote the same keys in between. That
// covers keys that do not exist yet, which cannot be locked. A branch has no
// such history, and is locked as a whole instead.
type staging struct {
	plan       *branch.Merge
	base, ours *schema.Catalog
	written    []*schema.Table
	choices    map[string]branch.Side
	// replace holds main's tables, by OID, whose rows cannot be updated in place.
	replace map[uint32]bool
	raced   bool // an insert has met a row that the checks did not see

	// The rest belongs to one try.
	conn     *pgxpool.Conn
	target   lineage
	theirs   *schema.Catalog
	landings []*landing
	branch.Staging
}

// Stage writes the plan's rows to its target in a prepared transaction, or reports its conflicts.
func (s *Store) Stage(ctx context.Context, plan *branch.Merge) (branch.Staging, error) {
	st, err := s.newStaging(ctx, plan)
	if err != nil || len(st.written) == 0 {
		return branch.Staging{}, classify("merging rows", err)
	}
	for err = errAgain; errors.Is(err, errAgain); {
		if st.theirs, err = s.catalogAt(ctx, st.target); err == nil {
			err = durably(ctx, s.merges, func(conn *pgxpool.Conn) error { return st.try(ctx, conn) })
		}
	}
	return st.Staging, classify("merging rows", err)
}

func (s *Store) newStaging(ctx context.Context, plan *branch.Merge) (_ *staging, err error) {
	st := &staging{plan: plan, target: lineageOf(plan.Target, nil), choices: map[string]branch.Side{}, replace: map[uint32]bool{}}
	for _, choice := range plan.Options.Choices {
		st.choices[choice.Conflict] = choice.Take
	}
	if st.base, err = s.catalogAt(ctx, lineageOf(plan.Target, plan.Base)); err != nil {
		return nil, err
	}
	if st.ours, err = s.catalogAt(ctx, lineageOf(plan.Source, plan.Layers[0])); err != nil {
		return nil, err
	}
	if st.written, err = s.written(ctx, plan, st.ours); err != nil {
		return nil, err
	}
	for _, exclusion := range plan.Options.Exclude {
		if exclusion.Store != branch.Rows {
			continue
		}
		excluded := func(t *schema.Table) bool { return t.Is(exclusion.Name) }
		if !slices.ContainsFunc(st.ours.Tables, excluded) {
			return nil, branch.ErrInvalid.Withf("cannot leave out %q: the branch has no such table", exclusion.Name)
		}
		st.written = slices.DeleteFunc(st.written, excluded)
	}
	return st, nil
}

func (st *staging) try(ctx context.Context, conn *pgxpool.Conn) error {
	st.conn, st.landings, st.Staging = conn, nil, branch.Staging{}
	if _, err := conn.Exec(ctx, "BEGIN"); err != nil {
		return err
	}
	err := st.run(ctx)
	if err == nil && len(st.Conflicts) == 0 {
		// The locks that the transaction now holds keep the schema from changing under it.
		if err = st.checkSchema(ctx); err == nil && st.plan.ID != 0 {
			_, err = conn.Exec(ctx, "PREPARE TRANSACTION "+transactionName(conn, st.plan.ID))
			return err
		}
	}
	if _, failed := conn.Exec(ctx, "ROLLBACK"); failed != nil {
		return errors.Join(err, failed)
	}
	if sqlState(err) != "" && errors.Is(st.checkSchema(ctx), errAgain) {
		return errAgain
	}
	return err
}

func (st *staging) checkSchema(ctx context.Context) error {
	generation, err := generationOf(ctx, st.conn, st.target)
	if err == nil && generation != st.theirs.Generation {
		return errAgain
	}
	return err
}

func (st *staging) run(ctx context.Context) error {
	if err := st.pair(ctx); err != nil {
		return err
	}
	if err := st.lock(ctx); err != nil {
		return err
	}
	began, err := one[string](ctx, st.conn, `SELECT pg_current_snapshot()::text`)
	if err != nil {
		return err
	}
	if err := st.check(ctx); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	for _, l := range st.landings {
		if st.target.IsMainNow() {
			err = st.applyToMain(ctx, l, began)
		} else {
			err = st.applyToBranch(ctx, l)
		}
		if conflict, ok := violation(l.Theirs.Table, err); ok {
			st.Conflicts = append(st.Conflicts, conflict)
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// pair finds the target's table for each one that the source wrote.
func (st *staging) pair(ctx context.Context) error {
	for _, ours := range st.written {
		theirs := schema.Counterpart(st.theirs.Tables, ours)
		if theirs != nil && theirs.Family == ours.Family {
			st.landings = append(st.landings, newLanding(st.plan, ours, schema.Counterpart(st.base.Tables, ours), tableAt{theirs, st.target}))
			continue
		}
		news, err := one[bool](ctx, st.conn, "SELECT EXISTS ("+render("ours", newLanding(st.plan, ours, nil, tableAt{Table: ours}))+")")
		if err != nil {
			return err
		}
		detail, identity := "the target has dropped this table", ""
		if theirs != nil {
			detail, identity = "the target has changed this table's key or converted a column's values", fmt.Sprint(theirs.Family)
		}
		id := branch.ConflictID(branch.Schema, ours.Display(), "rows", identity)
		if news && st.choices[id] != branch.Theirs {
			st.Conflicts = append(st.Conflicts, branch.Conflict{
				ID: id, Store: branch.Schema, Kind: branch.BothChanged, Table: ours.Display(), Key: "table " + ours.Display(),
				Detail: detail + ", so the rows written to it cannot land; leave the table out",
				Base:   orNull(nil), Ours: orNull(nil), Theirs: orNull(nil),
			})
		}
	}
	return nil
}
