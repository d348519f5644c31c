package rowstore

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Cut marks this instant of the database. The marker is a real, replicated
// commit: after a crash PostgreSQL reuses transaction ids that never reached
// its log, which would change what the snapshot means.
func (s *Store) Cut(ctx context.Context) (branch.RowCut, error) { return s.CutOf(ctx, branch.Main) }

// CutOf is a Cut through which one branch's forks will read. That branch no longer sets the sequences that they draw from.
// Its ancestors short of main follow it.
func (s *Store) CutOf(ctx context.Context, lineage ...branch.ID) (branch.RowCut, error) {
	return s.mark(ctx, s.cuts, nil, lineage...)
}

// CutEarly is CutOf, and calls taken once the instant has passed. That is a wait for the disk and a standby before it returns.
func (s *Store) CutEarly(ctx context.Context, taken func(), lineage ...branch.ID) (branch.RowCut, error) {
	return s.mark(ctx, s.cuts, taken, lineage...)
}

// StandsAsCut reports true only if, at an instant during the call, a branch other than main is as its latest cut shows it.
func (s *Store) StandsAsCut(ctx context.Context, marker uint64, lineage ...branch.ID) (bool, error) {
	stands, err := ask.One[bool](ctx, s.cuts, `SELECT tine.stands_as_cut($1, $2)`, lineage, marker)
	return stands, classify("taking a cut of the database", err)
}

// Horizon is a Cut through which no branch will read, so main keeps nothing for it.
func (s *Store) Horizon(ctx context.Context) (branch.RowCut, error) {
	return s.mark(ctx, s.cuts, nil)
}

func (s *Store) mark(ctx context.Context, pool *conns.Pool, taken func(), lineage ...branch.ID) (branch.RowCut, error) {
	if s.host == branch.MainHost && len(lineage) > 0 && lineage[0] == branch.Main {
		return s.markMain(ctx, pool, taken, lineage)
	}
	return s.markIf(ctx, pool, "true", taken, lineage)
}

// maxNotings bounds the attempts at a cut of main while its owners and roles keep changing.
const maxNotings = 8

// markMain first brings up to date what a cut keeps and no trigger follows. See install/defaults.sql, subjects.sql and rights.sql.
func (s *Store) markMain(ctx context.Context, pool *conns.Pool, taken func(), lineage []branch.ID) (cut branch.RowCut, err error) {
	defaults, rights := "tine.defaults_noted()", "true"
	for range maxNotings {
		cut, err = s.markIf(ctx, pool, defaults+" AND tine.check_subjects(snapshot::pg_snapshot, "+rights+")", taken, lineage)
		switch {
		case errors.Is(err, pgx.ErrNoRows):
			defaults, err = "true", s.noteDefaults(ctx)
		case sqlstate.Of(err) == codeStaleRights:
			rights = "false" // so that no run of grants can keep a cut from being taken
			_, err = s.cuts.Exec(ctx, `SELECT tine.note_rights()`)
		case sqlstate.Of(err) == codeStaleSubjects:
			_, err = s.cuts.Exec(ctx, `SELECT tine.note_subjects()`)
		default:
			return cut, err
		}
		if err != nil {
			return cut, classify("taking a cut of the database", err)
		}
	}
	return cut, branch.ErrUnavailable.Withf("the roles that main's row security binds keep changing; try again")
}

const (
	codeStaleSubjects = "TN030" // the error of tine.check_subjects
	codeStaleRights   = "TN039" // and its other
	codeTaken         = "TN031" // the notice of tine.say_taken
)

// markIf leaves a marker if an SQL condition holds, and otherwise fails with pgx.ErrNoRows.
func (s *Store) markIf(ctx context.Context, pool *conns.Pool, condition string, taken func(), lineage []branch.ID) (branch.RowCut, error) {
	cuts, err := s.markEach(ctx, pool, condition, taken, [][]branch.ID{lineage})
	return cuts[0], err
}

// CutsOf is CutOf for several branches other than main, in one round trip.
func (s *Store) CutsOf(ctx context.Context, lineages [][]branch.ID) ([]branch.RowCut, error) {
	return s.markEach(ctx, s.cuts, "true", nil, lineages)
}

func (s *Store) markEach(ctx context.Context, pool *conns.Pool, condition string, taken func(), lineages [][]branch.ID) ([]branch.RowCut, error) {
	cuts, snapshots := make([]branch.RowCut, len(lineages)), make([]string, len(lineages))
	var batch pgx.Batch
	for i, lineage := range lineages {
		// A snapshot would take its own transaction for committed, and then not be covered by every later one.
		// So each has a transaction to itself, and the last commit's wait for the log serves them all.
		early := i < len(lineages)-1
		if early {
			batch.Queue(`BEGIN`)
			batch.Queue(`SET LOCAL synchronous_commit = off`)
		}
		batch.Queue(`SELECT *, $3 AND tine.say_taken() FROM tine.cut($1, $2) WHERE `+condition, lineage != nil, lineage, taken != nil).QueryRow(func(row pgx.Row) error {
			return row.Scan(&cuts[i].Marker, &snapshots[i], nil)
		})
		if early {
			batch.Queue(`COMMIT`)
		}
	}
	var last Commit
	if lineages[len(lineages)-1] != nil { // nobody reads through a horizon
		s.nameLastCommit(&batch, &last)
	}
	var on Timeline
	err := durably(ctx, pool, func(conn *pgxpool.Conn) error {
		on = s.Timeline()
		data := conn.Conn().PgConn().CustomData()
		data[onTaken] = taken
		defer delete(data, onTaken)
		return conn.SendBatch(ctx, &batch).Close()
	})
	if err != nil {
		return cuts, classify("taking a cut of the database", err)
	}
	for i, cut := range cuts {
		if cuts[i], err = s.rowCut(cut.Marker, snapshots[i]); err != nil {
			return cuts, err
		}
	}
	return cuts, s.witnessCut(ctx, on, last, cuts[len(cuts)-1])
}

func (s *Store) rowCut(marker uint64, snapshot string) (cut branch.RowCut, err error) {
	cut.Marker = marker
	if cut.Host() != s.host {
		return cut, branch.ErrUnavailable.Withf("the database of server %d numbers its cuts as server %d's; check its URL", s.host, cut.Host())
	}
	cut.Snapshot, err = branch.ParseSnapshot(snapshot)
	return cut, err
}
