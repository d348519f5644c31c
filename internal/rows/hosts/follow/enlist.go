package follow

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// identitySQL tells one installation of Tine from any other, the same cluster's included.
const identitySQL = `SELECT owner || ' ' || home FROM tine.state`

// Check returns what must change before host can follow main, one sentence each.
func Check(ctx context.Context, main, host *rowstore.Store) ([]string, error) {
	problems, err := host.Check(ctx)
	if err != nil || len(problems) > 0 {
		return problems, err
	}
	var wanted, found map[string]string
	var extensions []string
	if err := main.Pool().QueryRow(ctx, script("main/profile")).Scan(&wanted); err != nil {
		return nil, unavailable("checking main", err)
	}
	if err := main.Pool().QueryRow(ctx, `SELECT ARRAY(SELECT extname::text FROM pg_extension WHERE extnamespace <> 'tine_rows'::regnamespace)`).Scan(&extensions); err != nil {
		return nil, unavailable("checking main", err)
	}
	if err := host.Pool().QueryRow(ctx, script("main/profile")).Scan(&found); err != nil {
		return nil, unavailable("checking the host", err)
	}
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		if found[name] != wanted[name] {
			problems = append(problems, fmt.Sprintf("Its %s is %q and main's is %q: they must be the same.", name, found[name], wanted[name]))
		}
	}
	result, _ := host.Pool().Query(ctx, script("host/check"), extensions)
	more, err := pgx.CollectRows(result, pgx.RowTo[string])
	if err != nil {
		return nil, unavailable("checking the host", err)
	}
	if taken, err := isTaken(ctx, main, host); err != nil {
		return nil, err
	} else if taken {
		more = []string{"It is main's own database, another row host, or another cluster's: create a new database."}
	}
	return append(problems, more...), nil
}

// isTaken reports whether Tine is in the host's database as anything but this host, or an interrupted Enlist.
func isTaken(ctx context.Context, main, host *rowstore.Store) (taken bool, err error) {
	err = host.Pool().QueryRow(ctx, `SELECT to_regclass('tine.state') IS NOT NULL`).Scan(&taken)
	if err == nil && taken {
		err = host.Pool().QueryRow(ctx, `SELECT EXISTS (SELECT FROM tine.followers) OR pg_sequence_last_value('tine.marker_ids') IS NOT NULL`).Scan(&taken)
	}
	if err != nil || !taken {
		return false, unavailable("checking the host", err)
	}
	is, err := Is(ctx, main, host) // last, since another node may be enlisting it
	return !is, err
}

// Is reports whether the database has been enlisted as this very host of this main.
func Is(ctx context.Context, main, host *rowstore.Store) (is bool, err error) {
	if err := host.Pool().QueryRow(ctx, `SELECT to_regclass('tine.following') IS NOT NULL`).Scan(&is); err != nil || !is {
		return false, unavailable("checking the host", err)
	}
	identity, err := identify(ctx, main, host)
	if err == nil {
		err = host.Pool().QueryRow(ctx, `SELECT main = $1 FROM tine.following`, identity).Scan(&is)
	}
	return is, unavailable("checking the host", err)
}

func identify(ctx context.Context, main, host *rowstore.Store) (identity string, err error) {
	err = main.Pool().QueryRow(ctx, identitySQL).Scan(&identity)
	return fmt.Sprint(identity, " ", host.Host()), err
}

// Enlist makes an empty database a row host, or brings one up to date. It copies nothing: a Follower does.
func Enlist(ctx context.Context, main, host *rowstore.Store) error {
	is, err := Is(ctx, main, host)
	if err != nil {
		return err
	}
	overrides := hostFunctions()
	if !is {
		overrides = "" // they need the host's tables, and nobody uses it yet
		problems, err := Check(ctx, main, host)
		if err != nil {
			return err
		} else if len(problems) > 0 {
			return branch.ErrInvalid.Withf("the database cannot be a row host. %s", strings.Join(problems, " "))
		}
	}
	if err := host.InstallWith(ctx, overrides); err != nil {
		return err
	}
	identity, err := identify(ctx, main, host)
	if err != nil {
		return unavailable("enlisting a row host", err)
	}
	return unavailable("enlisting a row host", pgx.BeginFunc(ctx, host.Pool(), func(tx pgx.Tx) error {
		var enlisted bool
		if _, err := tx.Exec(ctx, `SELECT FROM tine.state FOR UPDATE`); err != nil {
			return err
		}
		if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'following' AND relnamespace = 'tine'::regnamespace)`).Scan(&enlisted); err != nil {
			return err
		}
		if !enlisted {
			if _, err := main.Pool().Exec(ctx, `INSERT INTO tine.followers VALUES ($1) ON CONFLICT DO NOTHING`, host.Host()); err != nil {
				return err
			}
			// Only a sequence that has restarted in this transaction forgets setval if it fails.
			_, err := tx.Exec(ctx, script("host/tables")+fmt.Sprintf(`
				INSERT INTO tine.following VALUES ('%s');
				ALTER SEQUENCE tine.marker_ids RESTART;
				SELECT setval('tine.marker_ids', %d), setval('tine.table_ids', %d)`,
				identity, host.Host().Markers(), int64(host.Host())<<32))
			if err != nil {
				return err
			}
		}
		return installFunctions(ctx, tx)
	}))
}

// hostFunctions replaces some of main's functions, such as those that draw keys, and adds others.
func hostFunctions() string {
	var functions string
	for _, name := range []string{"behind", "turn", "furnish", "type_oids", "moves", "reindex", "reshape", "stage", "keys"} {
		functions += script("host/" + name)
	}
	return functions + `REVOKE ALL ON ALL FUNCTIONS IN SCHEMA tine FROM PUBLIC; SELECT tine.conceal(), tine.notice_upgrade();`
}

// installFunctions defines the host's functions, unless it has them for this revision of main's.
func installFunctions(ctx context.Context, tx pgx.Tx) error {
	functions := hostFunctions()
	tag, err := tx.Exec(ctx, `UPDATE tine.following SET functions = md5(s.revision || $1) FROM tine.state s WHERE functions <> md5(s.revision || $1)`, functions)
	if err == nil && tag.RowsAffected() > 0 {
		_, err = tx.Exec(ctx, functions)
	}
	return err
}

// IsCurrent reports whether Enlist has nothing to do on a host that it has enlisted.
func IsCurrent(ctx context.Context, host *rowstore.Store) (current bool, err error) {
	if current, err = host.IsCurrent(ctx); err != nil || !current {
		return false, err
	}
	err = host.Pool().QueryRow(ctx, `SELECT functions = md5(s.revision || $1) FROM tine.following, tine.state s`, hostFunctions()).Scan(&current)
	return current, unavailable("checking the host", err)
}

// Restart makes a host forget what it has of main, which a restore has taken back, and keep its branches.
// No Follower may be open.
func Restart(ctx context.Context, main, host *rowstore.Store) error {
	if err := Enlist(ctx, main, host); err != nil { // the backup may be an earlier release's
		return err
	}
	if err := passLentKeys(ctx, main, host); err != nil {
		return unavailable("restarting a row host", err)
	}
	if err := pgx.BeginFunc(ctx, host.Pool(), func(tx pgx.Tx) error { return forgetMain(ctx, main, tx) }); err != nil {
		return unavailable("restarting a row host", err)
	}
	_, err := main.Pool().Exec(ctx, `INSERT INTO tine.followers VALUES ($1) ON CONFLICT (host) DO UPDATE SET floor = NULL`, host.Host())
	return unavailable("restarting a row host", err)
}

// forgetMain borrows again the sequences that main's server keeps for branches, since no copy of main brings those back.
func forgetMain(ctx context.Context, main *rowstore.Store, host pgx.Tx) error {
	var sequences []uint32
	var states json.RawMessage
	if err := host.QueryRow(ctx, `SELECT ARRAY(SELECT sequence FROM tine.borrowed)`).Scan(&sequences); err != nil {
		return err
	}
	if err := main.Pool().QueryRow(ctx, `SELECT ARRAY(SELECT sequence FROM tine.annexed_sequences WHERE sequence = ANY ($1))`, sequences).Scan(&sequences); err != nil {
		return err
	}
	if _, err := host.Exec(ctx, script("host/restart")); err != nil || len(sequences) == 0 {
		return err
	}
	if err := main.Pool().QueryRow(ctx, script("main/sequences"), sequences, nil).Scan(nil, nil, &states); err != nil {
		return err
	}
	_, err := host.Exec(ctx, `SELECT tine.borrow($1)`, states)
	return err
}

// passLentKeys moves main's sequences and OIDs past the blocks that it lent after its own backup, and before the host's.
func passLentKeys(ctx context.Context, main, host *rowstore.Store) error {
	var sequence uint32
	var last int64
	lent, _ := host.Pool().Query(ctx, script("host/lent"))
	_, err := pgx.ForEachRow(lent, []any{&sequence, &last}, func() error {
		return main.PassDrawn(ctx, rowstore.Drawn{sequence: last})
	})
	return err
}

// Dismiss makes main forget a host, and keep nothing more for it.
func Dismiss(ctx context.Context, main *rowstore.Store, host branch.HostID) error {
	_, err := main.Pool().Exec(ctx, `WITH pulls AS (DELETE FROM tine.pulls WHERE host = $1) DELETE FROM tine.followers WHERE host = $1`, host)
	for more := true; err == nil && more; {
		more, err = retry.WhileBusy(ctx, func() (more bool, err error) {
			if err = main.Pool().QueryRow(ctx, `SELECT tine.hush()`).Scan(&more); failedWith(err, sqlstate.LockNotAvailable) {
				err = branch.ErrBusy.Withf("a long transaction holds a table of main's")
			}
			return more, err
		})
	}
	return unavailable("dismissing a row host", err)
}

func unavailable(doing string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", branch.ErrUnavailable.Withf("%s", doing), err)
}
