package sqldoor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/pgcatalog"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	databaseTimeout = 10 * time.Second
	// leaveWait is how long DROP DATABASE waits for sessions that are on their way out, as PostgreSQL does.
	leaveWait = 5 * time.Second
)

var templates = []string{"template0", "template1"}

func (d *Door) databasesOf(ctx context.Context, owner branch.ID) ([]*branch.View, error) {
	if d.config.Databases == nil || owner == branch.Main {
		return nil, nil
	}
	return d.config.Databases.List(ctx, owner)
}

// findDatabase returns the view behind one of a branch's databases, or nil.
func (d *Door) findDatabase(ctx context.Context, owner *branch.View, name string) (*branch.View, error) {
	if name == d.config.Rows.Database() {
		return owner, nil
	}
	views, err := d.databasesOf(ctx, owner.Branch)
	if i := slices.IndexFunc(views, func(v *branch.View) bool { return v.Database.Name == name }); i >= 0 {
		return views[i], nil
	}
	return nil, err
}

// openDatabase makes the branch's maintenance database when a client first asks for it.
func (d *Door) openDatabase(ctx context.Context, owner branch.Access, name string) (branch.Access, error) {
	view, err := d.findDatabase(ctx, owner.View, name)
	if view == nil && err == nil && name == pgcatalog.Maintenance && d.config.Databases != nil && owner.View.Branch != branch.Main {
		err = d.config.Databases.Create(ctx, branch.Database{Owner: owner.View.Branch, Name: name, Empty: true}, owner.View)
		if err == nil || errors.Is(err, branch.ErrExists) {
			view, err = d.findDatabase(ctx, owner.View, name)
		}
	}
	switch {
	case err != nil || view == owner.View:
		return owner, err
	case view == nil:
		return owner, sqlstate.Hinted(errNoDatabase(name), "A branch has the database that `tine env` names, and those that it has created.")
	}
	return d.config.Directory.Open(ctx, view.Branch.User())
}

// planDatabase carries out CREATE DATABASE or DROP DATABASE, which belong to no transaction.
func (s *session) planDatabase(st *statement) *rewrite.Statement {
	if !rewrite.Parses(st.Text) { // which also keeps the parser within its stack
		return s.rewrite(st.Text)
	}
	tree, err := pg.Parse(st.Text)
	if err != nil || s.door.config.Databases == nil {
		return s.rewrite(st.Text) // for the error
	}
	ctx, cancel := context.WithTimeout(s.door.ctx, databaseTimeout)
	defer cancel()
	create, plan := tree.Stmts[0].Stmt.GetCreatedbStmt(), &rewrite.Statement{Tag: "DROP DATABASE"}
	if create != nil {
		plan.Tag = "CREATE DATABASE"
	}
	switch {
	case s.scope.Describing:
	case s.status != idle:
		err = sqlstate.Errorf(sqlstate.ActiveTransaction, "%s cannot run inside a transaction block", plan.Tag)
	case s.database.View.ReadOnly:
		err = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ReadOnly, "cannot execute %s in a snapshot", plan.Tag), "Fork it first.")
	case create != nil:
		err = s.createDatabase(ctx, create)
	default:
		err = s.dropDatabase(ctx, tree.Stmts[0].Stmt.GetDropdbStmt())
	}
	if err != nil {
		s.fail(err)
		return nil
	}
	return plan
}

func (s *session) createDatabase(ctx context.Context, create *pg.CreatedbStmt) (err error) {
	owner := s.tenant.access.View
	database, from := branch.Database{Owner: owner.Branch, Name: create.Dbname, Empty: true}, owner
	for _, node := range create.Options {
		option := node.GetDefElem()
		switch name, value := option.Defname, option.Arg.GetString_().GetSval(); {
		case option.Arg == nil, name == "strategy", name == "owner", name == "template" && slices.Contains(templates, value):
		case name == "template":
			if from, err = s.door.findDatabase(ctx, owner, value); err != nil {
				return err
			} else if database.Empty = false; from == nil {
				return sqlstate.Errorf(sqlstate.UnknownDatabase, "template database %q does not exist", value)
			}
		case len(s.query(databaseOptionSQL, name, value)) == 0:
			return sqlstate.Errorf(sqlstate.Unsupported, "a database whose %s differs from the first one's is not supported in a branch", name)
		}
	}
	if err = branch.ErrExists; !slices.Contains(append([]string{s.door.config.Rows.Database(), pgcatalog.Maintenance}, templates...), database.Name) {
		err = s.door.config.Databases.Create(ctx, database, from)
	}
	if errors.Is(err, branch.ErrExists) {
		return sqlstate.Errorf(sqlstate.DuplicateDatabase, "database %q already exists", database.Name)
	}
	return err
}

func (s *session) dropDatabase(ctx context.Context, drop *pg.DropdbStmt) error {
	view, err := s.door.findDatabase(ctx, s.tenant.access.View, drop.Dbname)
	switch {
	case err != nil:
		return err
	case view != nil && view.Branch == s.database.View.Branch:
		return sqlstate.Errorf(sqlstate.InUse, "cannot drop the currently open database")
	case view == s.tenant.access.View || drop.Dbname == pgcatalog.Maintenance || slices.Contains(templates, drop.Dbname):
		return sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "dropping a database that the branch did not create is not supported"), "Drop its schemas instead.")
	case view == nil && drop.MissingOk:
		return nil
	case view == nil:
		return errNoDatabase(drop.Dbname)
	}
	force := len(drop.Options) > 0
	for start := now(); s.door.evict(view.Branch, force); {
		if start.age() > leaveWait || !retry.Sleep(ctx, watchEvery/10) {
			return sqlstate.Errorf(sqlstate.InUse, "database %q is being accessed by other users", drop.Dbname)
		}
	}
	return s.door.config.Databases.Drop(ctx, view.Branch)
}

// evict reports whether this door has sessions in a database, and with force tells them to end.
func (d *Door) evict(database branch.ID, force bool) (found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.sessions {
		if s.database.View.Branch == database {
			if found = true; force {
				s.interrupt(errDropped)
			}
		}
	}
	return found
}

var errDropped = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection due to administrator command")

func errNoDatabase(name string) *pgconn.PgError {
	return sqlstate.Errorf(sqlstate.UnknownDatabase, "database %q does not exist", name)
}
