package rowstore

// A main is managed if Tine's login there is no superuser. See sql/install/managed.sql.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Managed reports whether this is a managed main, which can be home to no branch. It is known once Install has returned.
func (s *Store) Managed() bool { return s.managed.Load() }

// isManaged reports whether the database has Tine without a superuser, or would get it so.
func isManaged(ctx context.Context, db ask.Querier) (bool, error) {
	return ask.One[bool](ctx, db, `SELECT coalesce(
		(SELECT pg_get_function_sqlbody(p.oid) = 'RETURN true' FROM pg_proc p WHERE proname = 'managed' AND pronamespace = to_regnamespace('tine')),
		current_setting('is_superuser') = 'off' AND to_regnamespace('tine_rows') IS NULL)`)
}

// superusersClauses matches the SET clauses that a managed main's functions do without. The deadlock timeouts only choose who
// loses a deadlock. Check requires the two settings that shape PL/pgSQL to be right already. The functions with the other two either
// serve only what a managed main never does, or call tine.set_replication_role.
var superusersClauses = lazy.Compile(`\bSET (deadlock_timeout|lc_messages|plpgsql\.variable_conflict|session_replication_role|tine\.installing) = \S+`)

// obstaclesView lets main's DDL ask what Check asks.
func obstaclesView() string {
	return `CREATE OR REPLACE VIEW tine.obstacles (object, obstacle) AS ` + script("obstacles") + ";\n"
}

// A right is something that Tine must be allowed to do on a managed main. Services grant these in ways that no catalog shows, so each is tried.
type right struct{ lack, statements string }

func rights() []right {
	return []right{
		{"may not create event triggers, by which Tine follows schema changes", strings.ReplaceAll(script("add_event_trigger"), " tine.", " pg_temp.") + `
			CREATE FUNCTION pg_temp.probe() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
			SELECT pg_temp.add_event_trigger('tine_probe', 'table_rewrite', 'pg_temp.probe()'::regprocedure)`},
		{"may not SET session_replication_role, by which a merge keeps your triggers from firing twice", `SET LOCAL session_replication_role = replica`},
		{"may not create and add to the extension tsm_system_time, which keeps forks' rows out of dumps", `
			CREATE SCHEMA tine_probe; CREATE EXTENSION IF NOT EXISTS tsm_system_time SCHEMA tine_probe;
			CREATE UNLOGGED TABLE tine_probe.probe (); ALTER EXTENSION tsm_system_time ADD TABLE tine_probe.probe`},
		{"may not read the server's identity and the position of its log, by which Tine notices a restore or a failover",
			`SELECT pg_control_system(), pg_current_wal_insert_lsn()`},
		{"may not create large objects, by which Tine draws OIDs for forks", `SELECT lo_create(0)`},
	}
}

// checkManaged returns all that a login which is no superuser lacks for a first Install, one sentence each. It commits nothing.
func (s *Store) checkManaged(ctx context.Context) ([]string, error) {
	if installed, err := ask.One[bool](ctx, s.admin, `SELECT to_regclass('tine.state') IS NOT NULL`); installed || err != nil {
		return nil, err
	}
	problems, err := ask.All[string](ctx, s.admin, script("check_managed")+
		"UNION ALL (SELECT DISTINCT obstacle FROM ("+script("obstacles")+") o (object, obstacle) WHERE obstacle IS NOT NULL ORDER BY 1)")
	if err != nil {
		return nil, err
	}
	for _, right := range rights() {
		// The pool closes a connection that a failure leaves in its transaction. No trial overlaps another node's, or its Install.
		_, err := s.admin.Exec(ctx, fmt.Sprintf("BEGIN; SELECT pg_advisory_xact_lock(%d); %s; ROLLBACK", installLock, right.statements))
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && !errors.Is(classify("", refusal), branch.ErrUnavailable) {
			problems = append(problems, fmt.Sprintf("%s %s (%s).", s.Config().User, right.lack, refusal.Message))
		} else if err != nil {
			return nil, err
		}
	}
	return problems, nil
}

// WithMirrors runs work, which must itself bring each mirror that it reads. A crash or a failover of a managed main
// empties its mirrors, so that they would seem to hold no changes. If one has come between, work must be tried again.
func (s *Store) WithMirrors(ctx context.Context, work func() error) error {
	if !s.Managed() {
		return work()
	}
	life := func() (string, error) {
		began, err := ask.One[int64](ctx, s.exports, `SELECT began FROM tine.lives`)
		return fmt.Sprint(began, " ", s.Timeline()), classify("checking for a restart of the database", err)
	}
	before, err := life()
	if err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	after, err := life()
	if err == nil && after != before {
		return branch.ErrBusy.Withf("the database has restarted; try again")
	}
	return err
}

// setLate has a pool's connections take one of their settings by SET. Services refuse some at login.
func setLate(config *pgxpool.Config, name string) {
	value, ok := config.ConnConfig.RuntimeParams[name]
	if !ok {
		return
	}
	delete(config.ConnConfig.RuntimeParams, name)
	prepare := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, "SET "+name+" = "+schema.Literal(value)); err != nil {
			return err
		}
		return prepare(ctx, conn)
	}
}
