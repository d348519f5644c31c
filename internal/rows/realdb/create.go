package realdb

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Options are those of CREATE DATABASE that a branch may give.
var Options = []string{"encoding", "locale", "lc_collate", "lc_ctype", "locale_provider", "icu_locale", "icu_rules", "builtin_locale"}

const incompatible = "22023" // with the template

// A Request asks for a database.
type Request struct {
	ID        branch.RealID
	Template  branch.RealID     // zero for an empty one
	Furnished bool              // an empty one is to have main's trusted extensions
	Inherited bool              // the template stands for an instant, and so must not have lost its unlogged rows
	Options   map[string]string // some of Options
	Most      int               // that the server may have
	TempBytes int64             // that one process may keep in temporary files
}

// Create returns once the database is durable, and witnessed.
func (s *Server) Create(ctx context.Context, r Request) error {
	return s.store.Witnessed(ctx, func() error { return s.createFurnished(ctx, r) })
}

func (s *Server) createFurnished(ctx context.Context, r Request) error {
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	if err := s.createNamed(ctx, at.name(r.ID), r); err != nil || !r.Furnished {
		return err
	}
	statements, err := ask.All[string](ctx, s.store.Pool(), render("furniture", nil))
	if err == nil && len(statements) > 0 {
		err = cmp.Or(s.raiseWalls(ctx, at, at.name(r.ID)), s.inside(ctx, at.name(r.ID), "SET ROLE "+at.Role+"; "+strings.Join(statements, "; ")))
	}
	return explain("giving a real database main's extensions", err)
}

// HasExtension reports whether main has one, and so a furnished database may.
func (s *Server) HasExtension(ctx context.Context, name string) (bool, error) {
	return ask.One[bool](ctx, s.store.Pool(), `SELECT EXISTS (SELECT FROM pg_extension WHERE extname = $1::text)`, strings.ToValidUTF8(name, "?"))
}

func (s *Server) createNamed(ctx context.Context, name string, r Request) error {
	return explain("creating a real database", s.apart(ctx, func(at *site, conn *pgx.Conn) error {
		if r.Template.IsSet() {
			return at.create(ctx, conn, r, name, at.name(r.Template))
		}
		err := at.create(ctx, conn, r, name, at.Template)
		if sqlstate.Of(err) == sqlstate.UnknownDatabase {
			if err := s.setUp(ctx, at, conn); err != nil {
				return err
			}
			err = at.create(ctx, conn, r, name, at.Template)
		}
		if sqlstate.Of(err) == incompatible { // it gets its walls at the first login
			err = at.create(ctx, conn, r, name, "template0")
		}
		return err
	}))
}

func (at *site) checkRoom(ctx context.Context, q ask.Querier, most int) error {
	count, err := ask.One[int](ctx, q, `SELECT count(*) FROM pg_database WHERE datname ~ ('^' || $1 || '\d')`, at.Prefix)
	if err == nil && count >= most {
		return branch.ErrLimit.Withf("the branch's server is at its limit of %d real databases; discard branches that have some, or raise real_databases", most)
	}
	return err
}

func (at *site) create(ctx context.Context, conn *pgx.Conn, r Request, name, template string) error {
	if err := at.checkRoom(ctx, conn, r.Most); err != nil {
		return err
	}
	if r.Inherited {
		if lost, err := lostUnlogged(ctx, conn, template); err != nil || len(lost) > 0 {
			return cmp.Or[error](err, errUnloggedLost)
		}
	}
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

// Rename gives a database that nobody has yet another id.
func (s *Server) Rename(ctx context.Context, from, to branch.RealID) error {
	return explain("renaming a real database", s.lastingly(ctx, func(at *site, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, fmt.Sprintf("ALTER DATABASE %s RENAME TO %s", at.name(from), at.name(to)))
		return err
	}))
}
