// Package ddl changes a branch's schema, and carries such changes through merges.
//
// A branch's schema is only a description. To change it, the statement runs on
// an empty copy in a scratch database, so PostgreSQL itself judges it, names what
// it creates and follows its cascades. The difference between the copy's
// descriptions before and after gives the next generation, and the queries that
// the branch's rows must pass. Main's tables are never altered, nor their rows copied,
// except where PostgreSQL would rewrite the table too.
package ddl

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Config holds what a Planner works with.
type Config struct {
	Admin     *pgxpool.Pool // of the user's database
	Describe  string        // the script that installs tine.describe
	OnRowHost bool          // which does not know main's roles
	Password  string        // for the role that owns the scratch databases
}

// Planner turns statements into Changes.
type Planner struct {
	Config
	scratches *scratches
}

// New returns a Planner. It connects when first used.
func New(config Config) *Planner { return &Planner{config, newScratches()} }

// Request is one statement of a branch's session.
type Request struct {
	Branch   branch.ID
	Catalog  *schema.Catalog
	Own      string // the branch's own generation; empty if Catalog is inherited
	SQL      string
	Fresh    bool              // the database is one that the branch has created
	Path     []string          // the schemas of search_path
	Settings map[string]string // others that affect the statement, such as TimeZone
	// Temporary makes empty tables like the session's temporary relations that SQL may name.
	Temporary []string
	// Committed returns the branch's schema without the changes of the session's open transaction. It may be nil.
	Committed func() (*schema.Catalog, error)
}

// Change is what the session must do, in its own transaction, for a statement to take effect.
type Change struct {
	Tag     string
	Notices []*pgconn.Notice
	Catalog *schema.Catalog
	Steps   []Step
}

// Step is one statement of a Change.
type Step struct {
	// SQL is the user's kind if Catalog is set, and then runs as the branch, which
	// is at that generation by then. Otherwise it is Tine's, and needs its rights.
	SQL     string
	Catalog *schema.Catalog
	Fail    *pgconn.PgError // if set, the outcome should the query return a row
	Counts  bool            // the Change's tag is SELECT and the number of rows that this inserts
	Moves   int64           // the ID of a table of which it must see every row, whatever the transaction's snapshot
	Enters  string          // the generation that this moves the branch to
}

// trial is a statement's effect on a scratch database. Its objects have that database's OIDs and fields.
type trial struct {
	loaded        *schema.Catalog // the originals of before
	before, after *schema.Catalog
	missing       map[*schema.Column]string // of after's new columns
	converted     uint32                    // the table whose columns it converts
	refreshed     uint32                    // the materialized view that it refreshes
	granted       []uint32                  // the objects whose rights it changes
	relabelled    bool                      // it changed a name or a comment
	restarted     map[uint32]int64          // the next value of each sequence that it set
}

// Plan prepares a schema change. A *pgconn.PgError is the statement's own fault.
func (p *Planner) Plan(ctx context.Context, r Request) (*Change, error) {
	s, err := parse(r.SQL, r.Path)
	if err != nil {
		return nil, err
	}
	if s.grant != nil && p.OnRowHost {
		s.grant.roles = nil
	}
	s.temporary = unrealize(r.Catalog, strings.Join(r.Temporary, ";"))
	loadable, err := p.loadable(ctx, r.Catalog)
	if err != nil {
		return nil, err
	}
	if s.switching != nil {
		if change, err := p.planSwitches(ctx, r, s); change != nil || err != nil {
			return change, err
		}
	}
	change := &Change{Catalog: r.Catalog}
	t := &trial{loaded: relevant(loadable, s), missing: map[*schema.Column]string{}, restarted: map[uint32]int64{}}
	if err := p.lend(ctx, t.loaded, func(conn *pgx.Conn) error { return t.run(ctx, conn, r, s, change) }); err != nil {
		return nil, err
	}
	err = pgx.BeginFunc(ctx, p.Admin, func(tx pgx.Tx) error {
		return (&evolution{Request: r, statement: s, trial: t, tx: tx, change: change}).run(ctx)
	})
	return change, err
}

func (t *trial) run(ctx context.Context, conn *pgx.Conn, r Request, s *statement, change *Change) error {
	if err := conn.QueryRow(ctx, describeAllSQL).Scan(&t.before); err != nil {
		return err
	}
	path := make([]string, len(r.Path))
	for i, name := range r.Path {
		path[i] = schema.Quote(name)
	}
	names, values := []string{"search_path", "check_function_bodies"}, []string{strings.Join(path, ","), "on"}
	for name, value := range r.Settings {
		names, values = append(names, name), append(values, value)
	}
	if _, err := conn.Exec(ctx, `SELECT set_config(name, value, true) FROM unnest($1::text[], $2::text[]) s (name, value)`, names, values); err != nil {
		return err
	}
	if err := makeTemporary(ctx, conn, s.temporary); err != nil {
		return err
	}
	if err := t.execute(ctx, conn, r, s, change); err != nil {
		return err
	}
	for oid, name := range map[*uint32]schema.Name{&t.converted: s.table, &t.refreshed: s.refreshed} {
		if name.Name == "" || oid == &t.converted && len(s.using) == 0 {
			continue
		}
		if err := conn.QueryRow(ctx, `SELECT coalesce(pg_catalog.to_regclass($1)::oid, 0)`, asWritten(name)).Scan(oid); err != nil {
			return err
		}
	}
	if _, err := conn.Exec(ctx, `SET LOCAL search_path = pg_catalog`); err != nil {
		return err
	}
	if err := conn.QueryRow(ctx, describeAllSQL).Scan(&t.after); err != nil {
		return err
	}
	if t.relabelled && s.labels && reflect.DeepEqual(t.before, t.after) {
		return refuse("naming or commenting on this object is not supported")
	}
	return t.readValues(ctx, conn, s)
}

func (t *trial) execute(ctx context.Context, conn *pgx.Conn, r Request, s *statement, change *Change) (err error) {
	if s.grant != nil {
		if err := t.tryGrant(ctx, conn, s.grant); err != nil || s.grant.tag != "" {
			change.Tag = s.grant.tag
			return err
		}
	}
	if s.absent != nil {
		return t.dropAbsent(ctx, conn, s, change)
	}
	if s.concurrent.Name != "" {
		if err := checkConcurrent(ctx, conn, r, s); err != nil {
			return err
		}
	}
	if s.extension != nil { // dumps repeat the comment that it comes with
		same, err := conn.Exec(ctx, `SELECT FROM pg_catalog.pg_extension WHERE extname = $1 AND pg_catalog.obj_description(oid, 'pg_extension') = $2`,
			s.extension.Object.GetString_().GetSval(), s.extension.Comment)
		if change.Tag = "COMMENT"; err == nil && same.RowsAffected() == 0 {
			return refuse("changing the comment on an extension is not supported")
		}
		return err
	}
	var before, after undescribed
	if err := before.read(ctx, conn); err != nil {
		return err
	}
	if err = t.exec(ctx, conn, s.sql, change); err == nil {
		err = after.read(ctx, conn)
	}
	t.relabelled = before.labels != after.labels
	switch {
	case err != nil:
		return err
	case before.temporary != after.temporary:
		return refuse("making or changing a temporary object in this way is not supported")
	case before.storage < after.storage:
		return refuse("choosing a tablespace, an access method, a column's storage or an unlogged partition is not supported")
	case len(after.extensions) > len(before.extensions) && change.Tag == "CREATE EXTENSION", after.extensions != before.extensions && s.renames:
		refusal := refuse("adding or moving an extension is not supported")
		refusal.Hint = "All branches share main's extensions. Create it on main, then fork."
		return refusal
	case s.mustBeNew && !r.Fresh:
		return failure("42710", "the extension already exists")
	case s.mustBeNew:
		change.Notices = nil
	}
	return nil
}

// undescribed is the result of sql/undescribed.sql.
type undescribed struct {
	extensions, labels string
	temporary, storage int
}

func (u *undescribed) read(ctx context.Context, conn *pgx.Conn) error {
	return conn.QueryRow(ctx, undescribedSQL).Scan(&u.extensions, &u.temporary, &u.storage, &u.labels)
}

// exec runs the user's statement, and gives the change its tag and notices.
func (t *trial) exec(ctx context.Context, conn *pgx.Conn, sql string, change *Change) error {
	conn.PgConn().CustomData()[noticesKey] = &change.Notices
	defer delete(conn.PgConn().CustomData(), noticesKey)
	tag, err := conn.PgConn().ExecParams(ctx, sql, nil, nil, nil, nil).Close()
	change.Tag = tag.String()
	return err
}

// readValues reads what descriptions leave out.
func (t *trial) readValues(ctx context.Context, conn *pgx.Conn, s *statement) error {
	for _, table := range t.after.Tables {
		was := schema.Counterpart(t.before.Tables, table)
		for i := range table.Columns {
			c := &table.Columns[i]
			if was == nil || was.ColumnByID(c.Field) != nil {
				continue
			}
			var value *string
			if err := conn.QueryRow(ctx, `SELECT tine.missing($1, $2)`, table.OID, c.Field).Scan(&value); err != nil {
				return err
			}
			// One of the user's functions would have read empty tables.
			if value != nil && !slices.ContainsFunc(t.after.Functions, func(f *schema.Function) bool { return slices.Contains(mentions(c.Default), f.Name) }) {
				t.missing[c] = schema.Literal(*value)
			}
		}
	}
	for _, sequence := range t.after.Sequences {
		if !s.restarts {
			break
		}
		var next int64
		var touched bool
		query := fmt.Sprintf(`SELECT last_value, pg_relation_filenode(tableoid) <> tableoid FROM %s`, sequence.SQL())
		if err := conn.QueryRow(ctx, query).Scan(&next, &touched); err != nil {
			return err
		}
		if touched {
			t.restarted[sequence.OID] = next
		}
	}
	return nil
}
