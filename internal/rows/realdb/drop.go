package realdb

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Drop ends a database's sessions and drops it, if it is there.
func (s *Server) Drop(ctx context.Context, id branch.RealID) error {
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	return s.dropNamed(ctx, at.name(id))
}

func (s *Server) dropNamed(ctx context.Context, name string) error {
	return s.apart(ctx, func(_ *site, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DROP DATABASE IF EXISTS "+name+" (FORCE)")
		return err
	})
}

// Evict ends the sessions of databases whose branches have been fenced. No login follows a fence.
func (s *Server) Evict(ctx context.Context, ids []branch.RealID) error {
	if len(ids) == 0 {
		return nil
	}
	at, err := s.locate(ctx)
	if err == nil {
		_, err = s.store.Pool().Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = ANY ($1)`, at.names(ids))
	}
	return err
}

// Tidy drops the sessions' roles and the shipments that a dead node has left, and rolls back any transaction that a session has managed to prepare.
func (s *Server) Tidy(ctx context.Context) error {
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	statements, failures := ask.All[string](ctx, s.store.Pool(), render("leftovers", nil), at.Role)
	for _, statement := range statements {
		// A role that owns something goes after that database. Another node may be tidying too.
		if _, err := s.store.Pool().Exec(ctx, statement); sqlstate.Of(err) != sqlstate.DependentObjects && sqlstate.Of(err) != sqlstate.UndefinedObject {
			failures = errors.Join(failures, err)
		}
	}
	abandoned, err := ask.All[string](ctx, s.store.Pool(), render("abandoned shipments", nil), at.Prefix, (LongestShipment + time.Minute).Seconds())
	failures = errors.Join(failures, err)
	for _, name := range abandoned {
		failures = errors.Join(failures, s.dropNamed(ctx, name))
	}
	rows, _ := s.store.Pool().Query(ctx, `SELECT database::text, format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE starts_with(database, $1)`, at.Prefix)
	prepared, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Database, Rollback string }])
	for _, p := range prepared {
		failures = errors.Join(failures, s.inside(ctx, p.Database, p.Rollback))
	}
	return errors.Join(failures, err)
}
