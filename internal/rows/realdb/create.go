package realdb

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Options are those of CREATE DATABASE that a branch may give.
var Options = []string{"encoding", "locale", "lc_collate", "lc_ctype", "locale_provider", "icu_locale", "icu_rules", "builtin_locale"}

const (
	// leaveWait is how long a copy waits for sessions that are on their way out, as PostgreSQL's own does.
	leaveWait    = 5 * time.Second
	incompatible = "22023" // with the template
)

// A Request asks for a database.
type Request struct {
	ID        branch.RealID
	Template  branch.RealID     // zero for an empty one
	Options   map[string]string // some of Options
	Most      int               // that the server may have
	TempBytes int64             // that one process may keep in temporary files
}

// Create returns once the database is durable.
func (s *Server) Create(ctx context.Context, r Request) error {
	return explain("creating a real database", s.apart(ctx, func(at *site, conn *pgx.Conn) error {
		if r.Template.IsSet() {
			return at.create(ctx, conn, r, at.name(r.Template))
		}
		err := at.create(ctx, conn, r, at.Template)
		if sqlstate.Of(err) == sqlstate.UnknownDatabase {
			if err := s.setUp(ctx, at, conn); err != nil {
				return err
			}
			err = at.create(ctx, conn, r, at.Template)
		}
		if sqlstate.Of(err) == incompatible { // it gets its walls at the first login
			err = at.create(ctx, conn, r, "template0")
		}
		return err
	}))
}

func (at *site) create(ctx context.Context, conn *pgx.Conn, r Request, template string) error {
	count, err := ask.One[int](ctx, conn, `SELECT count(*) FROM pg_database WHERE datname ~ ('^' || $1 || '\d')`, at.Prefix)
	if err != nil {
		return err
	} else if count >= r.Most {
		return branch.ErrLimit.Withf("the branch's server is at its limit of %d real databases; discard branches that have some, or raise real_databases", r.Most)
	}
	if err := checkUnlogged(ctx, conn, template); err != nil {
		return err
	}
	name := at.name(r.ID)
	if _, err := conn.Exec(ctx, creation(name, template, r.Options)); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, render("open database", map[string]any{"Name": name, "Role": at.Role, "TempKB": kilobytes(r.TempBytes)})); err != nil {
		return err
	}
	return rowstore.Confirmed(conn)
}

// creation makes a database to which only a superuser can connect.
func creation(name, template string, options map[string]string) string {
	statement := fmt.Sprintf("CREATE DATABASE %s TEMPLATE %s CONNECTION LIMIT 0", name, template)
	for _, option := range slices.Sorted(maps.Keys(options)) {
		statement += " " + schema.Quote(option) + " " + schema.Literal(options[option])
	}
	return statement
}

// setUp makes the role, and an empty database with walls. That gets its name last, so that nobody copies half of it.
func (s *Server) setUp(ctx context.Context, at *site, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, `SELECT pg_advisory_lock(`+lockKey(branch.Main)+`)`); err != nil {
		return err
	}
	if made, err := ask.One[bool](ctx, conn, `SELECT EXISTS (SELECT FROM pg_database WHERE datname = $1)`, at.Template); made || err != nil {
		return err
	}
	outdated, err := ask.All[string](ctx, conn, `SELECT format('DROP DATABASE %I (FORCE)', datname) FROM pg_database WHERE starts_with(datname, $1 || 'template')`, at.Prefix)
	if err != nil {
		return err
	}
	draft := at.Template + "_draft"
	for _, statement := range append(outdated, render("owner", at), creation(draft, "template0", at.Locale)) {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return err
		}
	}
	if err := s.raiseWalls(ctx, at, draft); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, fmt.Sprintf("ALTER DATABASE %s RENAME TO %s", draft, at.Template))
	return err
}

// lockKey is that of the advisory lock which keeps logins out of a branch's databases. Main has none, and its key guards the template.
func lockKey(owner branch.ID) string { return fmt.Sprintf("hashtext('tine real'), %d", owner%(1<<31)) }

// ErrInUse refuses to copy a database that has sessions.
var ErrInUse = branch.ErrUnsupported.Withf("a session is connected to one of the branch's real databases, which can be copied only while it has none; close it, or drop the database")

// CopyAt copies some of a branch's databases as they are throughout instant, which it calls. None has a session from before its copy until that returns.
func (s *Server) CopyAt(ctx context.Context, owner branch.ID, copies []Request, instant func() error) error {
	return explain("copying real databases", s.apart(ctx, func(at *site, conn *pgx.Conn) error {
		// The timeout frees the lock of a node that has stopped.
		if _, err := conn.Exec(ctx, `SET idle_session_timeout = '12s'; SELECT pg_advisory_lock(`+lockKey(owner)+`)`); err != nil {
			return err
		}
		for _, r := range copies {
			if err := awaitIdle(ctx, conn, at.name(r.Template)); err != nil {
				return err
			}
		}
		for _, r := range copies {
			if err := at.create(ctx, conn, r, at.name(r.Template)); sqlstate.Of(err) == sqlstate.InUse {
				return ErrInUse
			} else if err != nil {
				return err
			}
		}
		if err := instant(); err != nil {
			return err
		}
		for _, r := range copies {
			if err := s.markUnlogged(ctx, conn, at.name(r.ID)); err != nil {
				return err
			}
		}
		_, err := conn.Exec(ctx, `SELECT pg_advisory_unlock(`+lockKey(owner)+`)`) // which shows that it was held all along
		return err
	}))
}

func awaitIdle(ctx context.Context, conn *pgx.Conn, database string) error {
	for began := time.Now(); ; {
		used, err := ask.One[bool](ctx, conn, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = $1 AND backend_type = 'client backend')`, database)
		if err != nil || !used {
			return err
		}
		if time.Since(began) > leaveWait || !retry.Sleep(ctx, 10*time.Millisecond) {
			return ErrInUse
		}
	}
}
