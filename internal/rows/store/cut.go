package rowstore

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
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
	return s.mark(ctx, s.cuts, lineage...)
}

// Horizon is a Cut through which no branch will read, so main keeps nothing for it.
func (s *Store) Horizon(ctx context.Context) (branch.RowCut, error) {
	return s.mark(ctx, s.cuts)
}

func (s *Store) mark(ctx context.Context, pool *conns.Pool, lineage ...branch.ID) (branch.RowCut, error) {
	if s.host == branch.MainHost && len(lineage) > 0 && lineage[0] == branch.Main {
		return s.markMain(ctx, pool, lineage)
	}
	return s.markIf(ctx, pool, "true", lineage)
}

// maxNotings bounds the attempts at a cut of main while its owners and roles keep changing.
const maxNotings = 8

// markMain first brings up to date what a cut keeps and no trigger follows. See install/defaults.sql and install/subjects.sql.
func (s *Store) markMain(ctx context.Context, pool *conns.Pool, lineage []branch.ID) (cut branch.RowCut, err error) {
	defaults := "tine.defaults_noted()"
	for range maxNotings {
		cut, err = s.markIf(ctx, pool, defaults+" AND tine.check_subjects(snapshot::pg_snapshot)", lineage)
		switch {
		case errors.Is(err, pgx.ErrNoRows):
			defaults, err = "true", s.noteDefaults(ctx)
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

// codeStaleSubjects is the error of tine.check_subjects.
const codeStaleSubjects = "TN030"

// markIf leaves a marker if an SQL condition holds, and otherwise fails with pgx.ErrNoRows.
func (s *Store) markIf(ctx context.Context, pool *conns.Pool, condition string, lineage []branch.ID) (branch.RowCut, error) {
	cuts, err := s.markEach(ctx, pool, condition, [][]branch.ID{lineage})
	return cuts[0], err
}

// CutsOf is CutOf for several branches other than main, in one round trip.
func (s *Store) CutsOf(ctx context.Context, lineages [][]branch.ID) ([]branch.RowCut, error) {
	return s.markEach(ctx, s.cuts, "true", lineages)
}

func (s *Store) markEach(ctx context.Context, pool *conns.Pool, condition string, lineages [][]branch.ID) ([]branch.RowCut, error) {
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
		batch.Queue(`SELECT * FROM tine.cut($1, $2) WHERE `+condition, lineage != nil, lineage).QueryRow(func(row pgx.Row) error {
			return row.Scan(&cuts[i].Marker, &snapshots[i])
		})
		if early {
			batch.Queue(`COMMIT`)
		}
	}
	err := durably(ctx, pool, func(conn *pgxpool.Conn) error { return conn.SendBatch(ctx, &batch).Close() })
	if err != nil {
		return cuts, classify("taking a cut of the database", err)
	}
	for i, cut := range cuts {
		if cut.Host() != s.host {
			return cuts, branch.ErrUnavailable.Withf("the database of server %d numbers its cuts as server %d's; check its URL", s.host, cut.Host())
		}
		if cuts[i].Snapshot, err = branch.ParseSnapshot(snapshots[i]); err != nil {
			return cuts, err
		}
	}
	return cuts, nil
}
