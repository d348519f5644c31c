package rowstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlfile"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// format numbers the layout of Tine's tables. sql/upgrade has the steps to each from the one before.
const format = 9

// historiesSettled is the last format whose step alters every history table.
const historiesSettled = 4

// installLock is the advisory lock of whoever is installing. See tine.lock_key.
const installLock = -1<<62 + 1

// Check returns what must change before Tine can be installed, one sentence each.
func (s *Store) Check(ctx context.Context) ([]string, error) {
	problems, err := s.check(ctx)
	return problems, classify("checking the database", err)
}

func (s *Store) check(ctx context.Context) ([]string, error) {
	managed, err := isManaged(ctx, s.admin)
	if err != nil {
		return nil, err
	}
	managed = managed && s.host == branch.MainHost
	s.managed.Store(managed)
	problems, err := ask.All[string](ctx, s.admin, script("check"), !managed)
	if err == nil && s.host == branch.MainHost { // on a row host, no code of the user's runs as the login
		var names []string
		names, err = ask.All[string](ctx, s.admin, script("check_names"))
		problems = append(problems, names...)
	}
	if err != nil || len(problems) > 0 && !managed {
		return problems, err
	}
	var more, planned []string
	if managed {
		if more, err = s.checkManaged(ctx); err != nil {
			return nil, err
		}
	}
	planned, err = s.checkPlanned(ctx)
	if len(problems)+len(more) > 0 && sqlstate.Of(err) != "" { // one of those is in its way
		err = nil
	}
	// The trials fail on whatever another node has installed, since then or before.
	if installed, failed := ask.One[bool](ctx, s.admin, `SELECT to_regclass('tine.state') IS NOT NULL`); installed || failed != nil {
		return problems, failed
	}
	return slices.Concat(problems, more, planned), err
}

// checkPlanned returns the expressions that keep Tine from being installed for the first time. See planned.sql.
func (s *Store) checkPlanned(ctx context.Context) ([]string, error) {
	tx, err := s.admin.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = tx.Rollback(ctx) }() // a connection that fails at it is closed
	if installed, err := ask.One[bool](ctx, tx, `SELECT to_regclass('tine.state') IS NOT NULL`); err != nil || installed {
		return nil, err
	}
	_, err = tx.Exec(ctx, `SET LOCAL session_replication_role = replica; CREATE SCHEMA tine;`+script("install/managed")+script("install/planned"))
	if state := sqlstate.Of(err); state == sqlstate.UniqueViolation || state == sqlstate.DuplicateSchema {
		return nil, nil // another node has checked, and has installed Tine
	} else if err != nil {
		return nil, err
	}
	return ask.All[string](ctx, tx, `SELECT tine.planned_faults()`, pgx.QueryExecModeExec)
}

// Additions returns what Install would add to the database, one sentence each. Check comes first.
func (s *Store) Additions(ctx context.Context) ([]string, error) {
	additions, err := ask.All[string](ctx, s.admin, script("additions"), s.Managed())
	return additions, classify("checking the database", err)
}

// Install adds Tine's schemas and triggers, or brings them up to date. It
// copies no rows, locks one table at a time and only briefly, and resumes where
// an earlier call stopped.
func (s *Store) Install(ctx context.Context) error { return s.InstallWith(ctx, "") }

// InstallWith also runs a script in any transaction that defines Tine's functions, so that nobody sees those which it replaces.
func (s *Store) InstallWith(ctx context.Context, overrides string) error {
	problems, err := s.Check(ctx)
	if err != nil {
		return err
	}
	if len(problems) > 0 {
		return branch.ErrInvalid.Withf("the database is not ready for Tine: %s", strings.Join(problems, " "))
	}
	return classify("installing Tine in the database", s.exclusively(ctx, func(conn *pgx.Conn) error {
		ready, err := s.installFunctions(ctx, conn, overrides)
		if err == nil {
			err = s.claim(ctx, conn)
		}
		if err == nil && !ready {
			err = adoptObjects(ctx, conn)
		}
		if err != nil {
			return err
		}
		// They were made while Tine was being installed, or with its event triggers off.
		faults, err := ask.All[string](ctx, conn, `SELECT tine.planned_faults()`)
		for _, fault := range faults {
			slog.Warn("main gives an ordinary role a superuser's rights", "fault", fault)
		}
		return err
	}))
}

// Uninstall removes everything that Tine has added, and with it the rows of
// every branch. Like Install, it locks one table at a time and can be resumed.
func (s *Store) Uninstall(ctx context.Context) error { return s.uninstall(ctx, s.checkOwner) }

func (s *Store) uninstall(ctx context.Context, check func(context.Context, *pgx.Conn) error) error {
	staged, err := s.Staged(ctx)
	if err != nil {
		return err
	}
	if len(staged) > 0 {
		return branch.ErrBusy.Withf("merge %d has not finished; let a node finish it first", staged[0])
	}
	return classify("removing Tine from the database", s.exclusively(ctx, func(conn *pgx.Conn) error {
		if err := check(ctx, conn); err != nil {
			return err
		}
		statements, err := ask.All[string](ctx, conn, script("uninstall"))
		for _, statement := range statements {
			if err := patiently(ctx, conn, statement); err != nil {
				return err
			}
		}
		return err
	}))
}

// exclusively runs fn on a connection of its own that holds the install lock,
// and that gives up on any other lock before the application queues up behind it. The user's event triggers do not fire for it.
func (s *Store) exclusively(ctx context.Context, fn func(*pgx.Conn) error) error {
	pooled, err := s.admin.Acquire(ctx)
	if err != nil {
		return err
	}
	conn := pooled.Hijack()
	defer conn.Close(ctx)
	// PostgreSQL ends an autovacuum only for a waiter that has reached its deadlock timeout. A managed main needs tine.dismiss_vacuum.
	if _, err := conn.Exec(ctx, fmt.Sprintf(`SELECT pg_advisory_lock(%d); SET lock_timeout = '100ms'; SET session_replication_role = replica;
		SELECT set_config('deadlock_timeout', '20ms', false) WHERE current_setting('is_superuser')::bool`, installLock)); err != nil {
		return err
	}
	return fn(conn)
}

// definitions returns Tine's functions, those that its tables need, and a digest of both.
func (s *Store) definitions() (first, functions, revision string) {
	for _, name := range []string{"signals", "hidden", "cuts", "unseen", "describe", "ranges", "side_tables", "side_indexes", "identities", "history", "kept_columns", "widen", "vacuums", "truncate", "copy_ahead", "branches", "cells", "sequences", "tallies", "draws", "reclaim", "due", "ends", "mirrors", "statements", "holds", "newcomers", "moves", "rehearse", "materialized", "shared", "follow", "planned", "vet", "crashes", "witness", "stillness", "audit", "followers", "defaults", "unsaid", "rights", "subjects", "prepared", "seized", "cluster", "privacy", "conceal", "seclusion"} {
		functions += script("install/" + name)
	}
	functions += sqlfile.ReadDir(scripts, "mend")
	first = script("install/managed") + script("add_event_trigger") + obstaclesView() + script("install/publications") + script("install/numbers")
	if s.Managed() {
		functions = superusersClauses.ReplaceAllString(functions, "")
	}
	return first, functions, fmt.Sprintf("%x", sha256.Sum256([]byte(first+functions)))
}

// currentSQL takes the revision, and whether the database is managed. pg_upgrade keeps the functions, and undoes some of their work.
const currentSQL = `revision = $1 AND ($2 OR to_regclass('information_schema.tine_concealed') IS NOT NULL)`

// IsCurrent reports whether a database in which Tine is installed has this release's tables and functions.
func (s *Store) IsCurrent(ctx context.Context) (bool, error) {
	_, _, revision := s.definitions()
	current, err := ask.One[bool](ctx, s.admin, `SELECT `+currentSQL+` AND format = $3 FROM tine.state`, revision, s.Managed(), format)
	return current, classify("checking the database", err)
}

func (s *Store) installFunctions(ctx context.Context, conn *pgx.Conn, overrides string) (ready bool, err error) {
	owner := s.owner()
	first, functions, revision := s.definitions()
	var exists bool
	if err := conn.QueryRow(ctx, `SELECT to_regclass('tine.state') IS NOT NULL`).Scan(&exists); err != nil {
		return false, err
	}
	if exists {
		var found int
		var current, copied, ours bool
		err := conn.QueryRow(ctx, `SELECT format, `+currentSQL+`, ready, home <> tableoid::int8, owner = $3 FROM tine.state`, revision, s.Managed(), owner).
			Scan(&found, &current, &ready, &copied, &ours)
		if copied {
			err = branch.ErrInvalid.Withf("the database was loaded from a dump that holds Tine's tables, which mean nothing outside their own database; detach it, then attach it again")
		}
		if err == nil && found == 0 {
			err = branch.ErrInvalid.Withf("Tine is partly removed from this database; finish with tine detach")
		} else if err == nil && found > format {
			err = branch.ErrUnsupported.Withf("the database holds Tine's tables in format %d and this release reads format %d; run the release that wrote them", found, format)
		} else if err == nil && !ours {
			err = ErrOtherOwner
		}
		if err == nil {
			err = s.checkNotAhead(ctx, conn)
		}
		if err != nil || current && found == format {
			return ready, err
		}
		if err := s.endMerges(ctx, conn); err != nil {
			return false, err
		}
		for next := format; next > found; next-- {
			functions = sqlfile.ReadDir(scripts, fmt.Sprint("upgrade/", next)) + functions
		}
		if found < historiesSettled {
			functions = script("hold_writers") + functions
		}
		if found < format {
			functions = script("install/planned") + script("vet_upgrade") + functions + script("redescribe")
		}
	} else {
		functions = script("install/tables") + fmt.Sprintf("INSERT INTO tine.state (format, owner) VALUES (%d, '%s');", format, owner) + functions
	}
	return ready, patiently(ctx, conn, first+functions+fmt.Sprintf("DROP FUNCTION tine.add_event_trigger; UPDATE tine.state SET revision = '%s', format = %d;", revision, format)+overrides)
}

// adoptObjects describes what existed before the event triggers did.
func adoptObjects(ctx context.Context, conn *pgx.Conn) error {
	for {
		statements, err := ask.All[string](ctx, conn, `
			SELECT CASE kind WHEN 'table' THEN format('SELECT tine.dismiss_vacuum(leaf) FROM unnest(tine.leaves(%s)) leaf; ', object) ELSE '' END
				|| format('SELECT tine.refresh(%L, %s)', kind, object) FROM (
				SELECT kind, object::int8 FROM tine.present WHERE tine.is_users(schema)
				EXCEPT SELECT kind, object FROM tine.objects WHERE to_xid = '9223372036854775807') missing
			ORDER BY object`)
		if err != nil {
			return err
		}
		if len(statements) == 0 {
			return patiently(ctx, conn, `UPDATE tine.state SET ready = true`)
		}
		for _, statement := range statements {
			if err := patiently(ctx, conn, statement); err != nil {
				return err
			}
		}
	}
}

// patiently runs sql as one transaction, again whenever it cannot get its locks.
func patiently(ctx context.Context, conn *pgx.Conn, sql string) error {
	for attempt := 1; ; attempt++ {
		_, err := conn.Exec(ctx, sql)
		if !errors.Is(classify("", err), branch.ErrBusy) {
			return err
		}
		if attempt%20 == 0 {
			slog.Info("waiting for a long transaction to release a table", "error", err)
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		case <-time.After(400 * time.Millisecond):
		}
	}
}
