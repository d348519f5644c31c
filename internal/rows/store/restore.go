package rowstore

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// ErrOtherOwner refuses a second cluster, which would give its branches the same ids, and so read their rows.
var ErrOtherOwner = branch.ErrInvalid.Withf("the database holds the branches of another Tine cluster, or of this one before it lost its state; " +
	"restore that state, or give the branches up with 'tine abandon'")

// owner names the cluster in the database, without giving its secret away.
func (s *Store) owner() string { return fmt.Sprintf("%x", sha256.Sum256([]byte("owner "+s.secret))) }

// Attached reports whether the database answers, and holds a cluster's branches. Install says what else may be wrong with it.
func (s *Store) Attached(ctx context.Context) bool {
	attached, _ := ask.One[bool](ctx, s.admin, `SELECT format BETWEEN 1 AND $1 AND home = tableoid::int8 FROM tine.state`, format)
	return attached
}

// checkOwner refuses a database in which another cluster has installed Tine.
func (s *Store) checkOwner(ctx context.Context, conn *pgx.Conn) error {
	if installed, err := ask.One[bool](ctx, conn, `SELECT to_regclass('tine.state') IS NOT NULL`); !installed {
		return err
	}
	if others, err := ask.One[bool](ctx, conn, `SELECT EXISTS (SELECT FROM tine.state WHERE owner <> $1)`, s.owner()); !others {
		return err
	}
	return branch.ErrInvalid.Withf("another Tine cluster has attached the database, so it stays as it is; stop this cluster's nodes")
}

// Between reports whether the database has reached one cut, and whether it has
// got as far as a later one, on this history or on another since a restore.
func (s *Store) Between(ctx context.Context, from, to branch.RowCut) (reached, passed bool, err error) {
	if reached, err = remembers(ctx, s.admin, from); reached {
		passed, err = ask.One[bool](ctx, s.admin, `SELECT EXISTS (SELECT FROM tine.markers WHERE id >= $1)`, to.Marker)
	}
	return reached, passed, classify("checking the database's history", err)
}

// AcceptRecovery lets nodes use a database that has been recovered to the point of a backup.
func (s *Store) AcceptRecovery(ctx context.Context) error {
	_, err := s.admin.Exec(ctx, `SELECT tine.accept_recovery()`)
	if notInstalled(err) { // the backup is of an earlier release
		return nil
	}
	return classify("recording a restore", err)
}

// Span is the time in which a server was backed up.
type Span struct{ From, To branch.RowCut }

// ExpectRestored records that a row host must not be used until it is found to be from a backup.
func (s *Store) ExpectRestored(ctx context.Context, backup string, host branch.HostID, span Span) error {
	_, err := s.admin.Exec(ctx, `INSERT INTO tine.restored_hosts VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`, host, backup, span)
	return classify("recording a restore", err)
}

// ExpectsRestored reports whether some row host has yet to pass CheckRestored.
func (s *Store) ExpectsRestored(ctx context.Context) (bool, error) {
	return ask.One[bool](ctx, s.admin, `SELECT EXISTS (SELECT FROM tine.restored_hosts WHERE NOT checked)`)
}

// ExpectsRestoredHost reports whether that one has.
func (s *Store) ExpectsRestoredHost(ctx context.Context, host branch.HostID) (bool, error) {
	return ask.One[bool](ctx, s.admin, `SELECT EXISTS (SELECT FROM tine.restored_hosts WHERE host = $1 AND NOT checked)`, host)
}

// CheckRestored fails if host is not what ExpectRestored has asked for. Otherwise it calls restart, unless a node has.
func (s *Store) CheckRestored(ctx context.Context, host *Store, restart func() error) error {
	return classify("checking a restore", pgx.BeginFunc(ctx, s.admin, func(tx pgx.Tx) error {
		spans, err := ask.All[Span](ctx, tx, `UPDATE tine.restored_hosts SET checked = true WHERE host = $1 AND NOT checked RETURNING span`, host.host)
		if err != nil || len(spans) == 0 {
			return err
		}
		switch reached, passed, err := host.Between(ctx, spans[0].From, spans[0].To); {
		case err != nil:
			return err
		case !reached || passed:
			return branch.ErrUnavailable.Withf("it is not from the backup that the cluster was restored from; restore it too, or remove it with --lost")
		}
		if err := host.Inherit(ctx); err != nil {
			return err
		}
		return restart()
	}))
}

func remembers(ctx context.Context, db ask.Querier, cut branch.RowCut) (bool, error) {
	remembers, err := ask.One[bool](ctx, db, `SELECT tine.remembers($1, $2)`, cut.Marker, cut.Snapshot.String())
	if notInstalled(err) {
		return false, nil
	}
	return remembers, err
}

// notInstalled reports whether a call failed for want of one of Tine's functions.
func notInstalled(err error) bool {
	state := sqlstate.Of(err)
	return state == sqlstate.UndefinedSchema || state == sqlstate.UndefinedFunction
}

// Abandon removes Tine from a database whose cluster is gone, and undoes its unfinished merges.
func Abandon(ctx context.Context, url string) error {
	config, err := parseURL(url)
	if err != nil {
		return err
	}
	conn, err := pgx.ConnectConfig(ctx, config.ConnConfig)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := awaitDeserted(ctx, conn); err != nil {
		return err
	}
	s, err := Open(ctx, Config{URL: url})
	if err != nil {
		return err
	}
	defer s.Close()
	return s.Abandon(ctx)
}

// awaitDeserted refuses a database that a node is using. A backend outlives its client by a moment, so it waits a little.
func awaitDeserted(ctx context.Context, conn *pgx.Conn) error {
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); retry.Sleep(ctx, 100*time.Millisecond) {
		busy, err := ask.One[bool](ctx, conn, `SELECT count(*) > 0 FROM pg_stat_activity
			WHERE datname = current_database() AND application_name = $1 AND pid <> pg_backend_pid()`, settings["application_name"])
		if err != nil || !busy {
			return err
		}
	}
	return branch.ErrBusy.Withf("a node is connected to the database; stop every node first, or leave a working cluster with 'tine detach'")
}

// Abandon is Uninstall that first undoes every unfinished merge.
func (s *Store) Abandon(ctx context.Context) error {
	staged, err := s.Staged(ctx)
	if err != nil {
		return err
	}
	for _, id := range staged {
		if err := s.Abort(ctx, id); err != nil {
			return err
		}
	}
	return s.uninstall(ctx, func(context.Context, *pgx.Conn) error { return nil })
}
