package ddl

import (
	"context"
	_ "embed" // for the script
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

//go:embed sql/scratch.sql
var scratchSQL string

// site is where a scratch database is, or would be.
type site struct {
	name, role, encoding string
	hasRole, hasDatabase bool
}

func findSite(ctx context.Context, db Database, number int) (s site, err error) {
	err = db.QueryRow(ctx, `
		SELECT name, role, pg_encoding_to_char(encoding), to_regrole(role) IS NOT NULL, EXISTS (SELECT FROM pg_database WHERE datname = name)
		FROM pg_database, format('tine_scratch_%s_%s', oid, $1::int) name, concat('tine_branch_scratch_', oid) role WHERE datname = current_database()`,
		number).Scan(&s.name, &s.role, &s.encoding, &s.hasRole, &s.hasDatabase)
	return s, err
}

// connect returns nil if the database does not exist yet.
func (p *Planner) connect(ctx context.Context, number int) (*conns.Pool, error) {
	s, err := findSite(ctx, p.Admin, number)
	if err != nil || !s.hasDatabase {
		return nil, err
	}
	config := p.Admin.Config()
	config.ConnConfig.Database, config.AfterConnect = s.name, nil
	config.ConnConfig.User, config.ConnConfig.Password = s.role, p.Password
	config.ConnConfig.RuntimeParams["statement_timeout"] = "1min"
	config.ConnConfig.RuntimeParams["client_connection_check_interval"] = "5s" // in case this node dies
	config.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe    // the user's code could replace a statement that has a name
	config.ConnConfig.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		if notices, ok := conn.CustomData()[noticesKey].(*[]*pgconn.Notice); ok {
			*notices = append(*notices, notice)
		}
	}
	config.MaxConns, config.MaxConnIdleTime = 1, time.Minute
	return p.Admin.Group().Open(context.WithoutCancel(ctx), config)
}

func (p *Planner) setUp(ctx context.Context, number int, extensions []string) error {
	pooled, err := p.Admin.Acquire(ctx)
	if err != nil {
		return err
	}
	admin := pooled.Hijack()
	defer admin.Close(ctx)
	if _, err := admin.Exec(ctx, `SELECT pg_advisory_lock(hashtext('tine scratch'), $1), pg_advisory_lock(tine.lock_key(-2))`, number); err != nil {
		return err
	}
	s, err := findSite(ctx, admin, number)
	if err != nil {
		return err
	}
	verb := map[bool]string{false: "CREATE", true: "ALTER"}[s.hasRole]
	if _, err := admin.Exec(ctx, fmt.Sprintf("%s ROLE %s LOGIN PASSWORD %s", verb, s.role, schema.Literal(p.Password))); err != nil {
		return err
	}
	if _, err := admin.Exec(ctx, `SELECT pg_advisory_unlock(tine.lock_key(-2))`); err != nil { // the role is all that the databases share
		return err
	}
	if !s.hasDatabase {
		_, err := admin.Exec(ctx, fmt.Sprintf("CREATE DATABASE %s OWNER %s TEMPLATE template0 ENCODING '%s' LOCALE_PROVIDER libc LOCALE 'C'", s.name, s.role, s.encoding))
		if err != nil {
			return err
		}
	}
	config := p.Admin.Config().ConnConfig
	config.Database, config.RuntimeParams["synchronous_commit"] = s.name, "off" // what a crash takes is made again
	return p.furnish(ctx, config, s.role, extensions)
}

// furniture is what tine.turn says of a database that this release has set up with these extensions.
func (p *Planner) furniture(extensions []string) []string {
	return append([]string{p.revision}, extensions...)
}

// allowReplica lets a scratch database's role copy a fixture loader's function, which sets session_replication_role.
// The right belongs to the whole server, so it is granted only when needed, and under a lock that other databases see.
func (p *Planner) allowReplica(ctx context.Context, conn *pgx.Conn, catalog *schema.Catalog) error {
	if !slices.ContainsFunc(catalog.Functions, func(f *schema.Function) bool {
		return strings.Contains(f.Definition, "\n SET session_replication_role ")
	}) {
		return nil
	}
	_, err := p.Admin.Exec(ctx, "LOCK pg_parameter_acl IN SHARE ROW EXCLUSIVE MODE; GRANT SET ON PARAMETER session_replication_role TO "+conn.Config().User)
	return err
}

// allowCustom does the same for the application's own settings, which only a superuser may otherwise put in a function.
// It passes over an extension's, whose rights cannot be known until its library is loaded.
func (p *Planner) allowCustom(ctx context.Context, conn *pgx.Conn, catalog *schema.Catalog) error {
	var names []string
	for _, f := range catalog.Functions {
		if !strings.Contains(f.Definition, "\n SET \"") {
			continue
		}
		_ = syntax.Attempt(func() { // its body may have the same words
			for _, option := range syntax.Parse(f.Definition).GetCreateFunctionStmt().GetOptions() {
				if name := option.GetDefElem().GetArg().GetVariableSetStmt().GetName(); strings.Contains(name, ".") {
					names = append(names, strings.ToLower(name))
				}
			}
		})
	}
	if names == nil {
		return nil
	}
	role := conn.Config().User
	lacked, err := ask.All[string](ctx, p.Admin, `
		SELECT DISTINCT quote_ident(custom) FROM unnest($1::text[]) custom, split_part(custom, '.', 1) prefix
		WHERE NOT has_parameter_privilege($2::name, custom, 'SET') AND prefix NOT IN ('tine', 'auto_explain') AND octet_length(custom) < 64
		  AND NOT EXISTS (SELECT FROM pg_settings WHERE split_part(name, '.', 1) = prefix)
		  AND NOT EXISTS (SELECT FROM pg_available_extensions WHERE name = prefix)`, names, role)
	if err != nil || len(lacked) == 0 {
		return err
	}
	_, err = p.Admin.Exec(ctx, "LOCK pg_parameter_acl IN SHARE ROW EXCLUSIVE MODE; GRANT SET ON PARAMETER "+strings.Join(lacked, ", ")+" TO "+role)
	return err
}

const noticesKey = "notices"

// takeTurn waits for whoever is using the database, and so has locked that table. It comes first, since they may yet read what the set-up replaces.
const takeTurn = `CREATE SCHEMA IF NOT EXISTS tine; CREATE TABLE IF NOT EXISTS tine.turn (extensions text[]); LOCK tine.turn;`

func (p *Planner) furnish(ctx context.Context, config *pgx.ConnConfig, role string, extensions []string) error {
	conn, err := conns.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, takeTurn+p.Describe+scratchSQL+"GRANT SELECT ON tine.present TO "+role); err != nil {
		return err
	}
	var current bool
	if err := conn.QueryRow(ctx, `SELECT tine.clear_unless($1)`, p.furniture(extensions)).Scan(&current); err != nil || current {
		return err
	}
	for _, extension := range extensions {
		if _, err := conn.Exec(ctx, strings.Replace(extension, "; CREATE", " AUTHORIZATION "+role+"; CREATE", 1)); err != nil {
			slog.Warn("branches cannot change what depends on this", "statement", extension, "error", err)
		}
	}
	_, err = conn.Exec(ctx, `INSERT INTO tine.turn VALUES ($1)`, p.furniture(extensions))
	return err
}
