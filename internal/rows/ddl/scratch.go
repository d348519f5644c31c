package ddl

import (
	"context"
	_ "embed" // for the scripts
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/rows/schema"
)

var (
	//go:embed sql/scratch.sql
	scratchSQL string
	//go:embed sql/describe_all.sql
	describeAllSQL string
	//go:embed sql/extensions.sql
	extensionsSQL string
	//go:embed sql/undescribed.sql
	undescribedSQL string
)

// scratchDatabases bounds the schema changes that are being planned at once, on all nodes together.
const scratchDatabases = 8

// scratch is an empty database beside the user's, in which a schema can have
// its own names. One transaction at a time uses it, and always rolls back.
type scratch struct {
	number int
	pool   *pgxpool.Pool // of one connection
}

// scratches hands out the one most recently used, so that few are ever created.
type scratches struct {
	turns chan struct{}
	mu    sync.Mutex
	idle  []*scratch
}

func newScratches() *scratches {
	s := &scratches{turns: make(chan struct{}, scratchDatabases)}
	for number := scratchDatabases; number > 0; number-- {
		s.idle = append(s.idle, &scratch{number: number})
	}
	return s
}

func (s *scratches) take(ctx context.Context) (*scratch, error) {
	select {
	case s.turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return taken, nil
}

func (s *scratches) put(taken *scratch) {
	s.mu.Lock()
	s.idle = append(s.idle, taken)
	s.mu.Unlock()
	<-s.turns
}

// has reports whether the database can be reached, and was last set up with these extensions, by any node.
func (s *scratch) has(ctx context.Context, extensions []string) bool {
	return s.pool != nil && s.pool.QueryRow(ctx, `SELECT FROM tine.turn WHERE extensions = coalesce($1::text[], '{}')`, extensions).Scan() == nil
}

func (s *scratch) close() {
	if s.pool != nil {
		s.pool.Close()
		s.pool = nil
	}
}

// Close ends the connections to the scratch databases, once they are idle.
func (p *Planner) Close() {
	for range scratchDatabases {
		taken, _ := p.scratches.take(context.Background())
		taken.close()
		defer p.scratches.put(taken)
	}
}

// Extensions returns the statements that give another database the user's extensions and collations.
func (p *Planner) Extensions(ctx context.Context) ([]string, error) {
	result, _ := p.Admin.Query(ctx, extensionsSQL)
	return pgx.CollectRows(result, pgx.RowTo[string])
}

// Inspect lends fn an empty copy of a catalog, in a transaction that it then rolls back.
func (p *Planner) Inspect(ctx context.Context, catalog *schema.Catalog, fn func(*pgx.Conn) error) error {
	loadable, err := p.loadable(ctx, catalog)
	if err != nil {
		return err
	}
	return p.lend(ctx, loadable, fn)
}

// lend is Inspect for a catalog that is loadable.
func (p *Planner) lend(ctx context.Context, catalog *schema.Catalog, fn func(*pgx.Conn) error) error {
	extensions, err := p.Extensions(ctx)
	if err != nil {
		return err
	}
	s, err := p.scratches.take(ctx)
	if err != nil {
		return err
	}
	defer p.scratches.put(s)
	if !s.has(ctx, extensions) {
		s.close()
		if err := p.setUp(ctx, s, extensions); err != nil {
			return fmt.Errorf("setting up a scratch database: %w", err)
		}
	}
	conn, err := s.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	defer conn.Exec(ctx, "ROLLBACK") //nolint:errcheck // the pool closes a connection that is left in a transaction
	if err := p.allowReplica(ctx, conn.Conn().Config().User, catalog); err != nil {
		return err
	}
	if err := load(ctx, conn.Conn(), catalog); err != nil {
		return err
	}
	return fn(conn.Conn())
}

func load(ctx context.Context, conn *pgx.Conn, catalog *schema.Catalog) error {
	migration := (&builder{from: &schema.Catalog{}, to: catalog, faithful: true}).build()
	script := []string{"BEGIN", "LOCK tine.turn", "SET LOCAL check_function_bodies = off"}
	if !hasSchema(catalog, "public") {
		script = append(script, "DROP SCHEMA public CASCADE")
	}
	_, err := conn.Exec(ctx, strings.Join(slices.Concat(script, migration.Before, migration.After), ";\n"))
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && cause.Code[:2] == "42" {
		refusal := refuse("this part of the schema cannot be changed")
		refusal.Detail = "It depends on something that Tine does not version: " + cause.Message + "."
		return refusal
	}
	return err
}

func (p *Planner) setUp(ctx context.Context, s *scratch, extensions []string) error {
	pooled, err := p.Admin.Acquire(ctx)
	if err != nil {
		return err
	}
	admin := pooled.Hijack()
	defer admin.Close(ctx)
	var oid uint32
	var encoding string
	err = admin.QueryRow(ctx, `SELECT oid, pg_encoding_to_char(encoding) FROM pg_database, pg_advisory_lock(tine.lock_key(-2)) WHERE datname = current_database()`).
		Scan(&oid, &encoding)
	if err != nil {
		return err
	}
	name, role := fmt.Sprintf("tine_scratch_%d_%d", oid, s.number), fmt.Sprint("tine_branch_scratch_", oid)
	var hasRole, hasDatabase bool
	err = admin.QueryRow(ctx, `SELECT to_regrole($1) IS NOT NULL, EXISTS (SELECT FROM pg_database WHERE datname = $2)`, role, name).Scan(&hasRole, &hasDatabase)
	if err != nil {
		return err
	}
	verb := map[bool]string{false: "CREATE", true: "ALTER"}[hasRole]
	if _, err := admin.Exec(ctx, fmt.Sprintf("%s ROLE %s LOGIN PASSWORD %s", verb, role, schema.Literal(p.Password))); err != nil {
		return err
	}
	if !hasDatabase {
		_, err := admin.Exec(ctx, fmt.Sprintf("CREATE DATABASE %s OWNER %s TEMPLATE template0 ENCODING '%s' LOCALE_PROVIDER libc LOCALE 'C'", name, role, encoding))
		if err != nil {
			return err
		}
	}

	config := p.Admin.Config()
	config.ConnConfig.Database, config.AfterConnect = name, nil
	if err := p.furnish(ctx, config.ConnConfig, role, extensions); err != nil {
		return err
	}
	config.ConnConfig.User, config.ConnConfig.Password = role, p.Password
	config.ConnConfig.RuntimeParams["statement_timeout"] = "1min"
	config.ConnConfig.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		if notices, ok := conn.CustomData()[noticesKey].(*[]*pgconn.Notice); ok {
			*notices = append(*notices, notice)
		}
	}
	config.MaxConns, config.MaxConnIdleTime = 1, time.Minute
	s.pool, err = pgxpool.NewWithConfig(context.WithoutCancel(ctx), config)
	return err
}

// allowReplica lets a scratch database's role copy a fixture loader's function, which sets session_replication_role.
// The right belongs to the whole server, so it is granted only when needed, and under a lock that other databases see.
func (p *Planner) allowReplica(ctx context.Context, role string, catalog *schema.Catalog) error {
	if !slices.ContainsFunc(catalog.Functions, func(f *schema.Function) bool {
		return strings.Contains(f.Definition, "\n SET session_replication_role ")
	}) {
		return nil
	}
	_, err := p.Admin.Exec(ctx, "LOCK pg_parameter_acl IN SHARE ROW EXCLUSIVE MODE; GRANT SET ON PARAMETER session_replication_role TO "+role)
	return err
}

const noticesKey = "notices"

func (p *Planner) furnish(ctx context.Context, config *pgx.ConnConfig, role string, extensions []string) error {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, scratchSQL+p.Describe+"GRANT SELECT ON tine.present TO "+role); err != nil {
		return err
	}
	var current bool
	if err := conn.QueryRow(ctx, `SELECT tine.clear_unless($1)`, extensions).Scan(&current); err != nil || current {
		return err
	}
	for _, extension := range extensions {
		if _, err := conn.Exec(ctx, strings.Replace(extension, "; CREATE", " AUTHORIZATION "+role+"; CREATE", 1)); err != nil {
			slog.Warn("branches cannot change what depends on this", "statement", extension, "error", err)
		}
	}
	_, err = conn.Exec(ctx, `INSERT INTO tine.turn VALUES (coalesce($1::text[], '{}'))`, extensions)
	return err
}
