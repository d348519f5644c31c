package sqldoor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/pgcatalog"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// leaveWait is how long DROP DATABASE waits for sessions that are on their way out, as PostgreSQL does.
const leaveWait = 5 * time.Second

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
	views, err := d.databasesOf(ctx, owner.Handle())
	if i := slices.IndexFunc(views, func(v *branch.View) bool { return v.Database.Name == name }); i >= 0 {
		return views[i], nil
	}
	return nil, err
}

// openDatabase makes the branch's maintenance database when a client first asks for it.
func (d *Door) openDatabase(ctx context.Context, owner branch.Access, name string) (branch.Access, error) {
	view, err := d.findOwn(ctx, owner.View, name)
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
	return d.config.Directory.Open(ctx, view.Handle().User())
}

// serverHas reports whether main's server may have a database, which a login would then have found there.
// Test runners ask for one that it lacks just to learn that they must create it.
func (d *Door) serverHas(ctx context.Context, name string) bool {
	var has bool
	err := d.config.Rows.Pool().QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_catalog.pg_database WHERE datname = $1)`, strings.ToValidUTF8(name, "?")).Scan(&has)
	return has || err != nil
}

// databases carries out sessions' CREATE DATABASE and DROP DATABASE.
type databases struct{ door *Door }

func (ds databases) Create(ctx context.Context, owner *branch.View, create *pg.CreatedbStmt, usual func(option, value string) bool) (err error) {
	database, from := branch.Database{Owner: owner.Handle(), Name: create.Dbname, Empty: true}, owner
	for _, node := range create.Options {
		option := node.GetDefElem()
		if name := option.Arg.GetString_().GetSval(); option.Defname == "template" && option.Arg != nil && !slices.Contains(templates, name) {
			database.Empty = false
			from, err = ds.door.findDatabase(ctx, owner, name)
			if err != nil {
				return err
			}
			if from == nil {
				return sqlstate.Errorf(sqlstate.UnknownDatabase, "template database %q does not exist", name)
			}
		}
	}
	reserved := slices.Contains(append([]string{ds.door.config.Rows.Database(), pgcatalog.Maintenance}, templates...), database.Name)
	var suits bool
	if database.Empty && !reserved && ds.door.config.Real != nil {
		suits, err = ds.door.config.Real.Suits(ctx, owner)
	}
	switch {
	case err != nil:
	case database.Name == ds.door.config.Rows.Database() && database.Empty:
		err = ds.door.remakeFirst(ctx, owner)
	case reserved:
		err = branch.ErrExists
	case suits:
		owner, err = ds.door.lastChanceToMove(ctx, owner)
		if err == nil {
			err = ds.door.createReal(ctx, owner, create, nil)
		}
	case from.IsReal():
		err = ds.door.createReal(ctx, owner, create, from)
	default:
		for _, node := range create.Options {
			if option := node.GetDefElem(); !isImplied(option) && !usual(option.Defname, option.Arg.GetString_().GetSval()) {
				return sqlstate.Errorf(sqlstate.Unsupported, "a database whose %s differs from the first one's is not supported in a branch", option.Defname)
			}
		}
		err = ds.door.config.Databases.Create(ctx, database, from)
	}
	if errors.Is(err, branch.ErrExists) {
		return sqlstate.Errorf(sqlstate.DuplicateDatabase, "database %q already exists", database.Name)
	}
	return admitDoubt(err)
}

// admitDoubt gives a change whose outcome is unknown the code of a commit that is.
func admitDoubt(err error) error {
	if errors.Is(err, branch.ErrUndecided) {
		return sqlstate.Hinted(sqlstate.Errorf(sqlstate.OutcomeUnknown, "%v", err), "Look in pg_database once the cluster answers.")
	}
	return err
}

// isImplied reports whether an option of CREATE DATABASE needs nothing more, once the template has been found.
func isImplied(option *pg.DefElem) bool {
	return option.Arg == nil || slices.Contains([]string{"strategy", "owner", "template"}, option.Defname)
}

func (ds databases) List(ctx context.Context, owner branch.ID) ([]*branch.View, error) {
	return ds.door.databasesOf(ctx, owner)
}

func (ds databases) Drop(ctx context.Context, owner, current *branch.View, drop *pg.DropdbStmt) error {
	view, err := ds.door.findDatabase(ctx, owner, drop.Dbname)
	switch {
	case err != nil:
		return err
	case view != nil && view.Branch == current.Branch:
		return sqlstate.Errorf(sqlstate.InUse, "cannot drop the currently open database")
	case drop.Dbname == pgcatalog.Maintenance || slices.Contains(templates, drop.Dbname):
		return sqlstate.Errorf(sqlstate.Unsupported, "dropping a database that the branch did not create is not supported")
	case view == nil && drop.MissingOk:
		return nil
	case view == nil:
		return errNoDatabase(drop.Dbname)
	}
	eviction := Eviction{Database: view.Branch, Owner: owner.Handle(), Name: drop.Dbname, Force: len(drop.Options) > 0}
	for start := time.Now(); ds.inUse(ctx, eviction); {
		if time.Since(start) > leaveWait || !retry.Sleep(ctx, session.WatchEvery/10) {
			return sqlstate.Errorf(sqlstate.InUse, "database %q is being accessed by other users", drop.Dbname)
		}
	}
	if view == owner {
		return ds.door.emptyFirst(ctx, owner)
	}
	return admitDoubt(ds.door.config.Databases.Drop(ctx, view.Branch))
}

// An Eviction asks about a database's sessions. Those in a real one go by its name, since each copy of it has another id.
type Eviction struct {
	Database, Owner branch.ID
	Name            string
	Force           bool // they are to end
}

// Others are the cluster's other doors.
type Others interface {
	// Evict calls Door.Evict on each, and reports whether any may have sessions in the database.
	Evict(ctx context.Context, e Eviction) bool
	// Activities and Signal call those of each, and wait for any that is silent until its sessions must have ended.
	Activities(ctx context.Context, owner branch.ID) ([]session.Activity, error)
	Signal(ctx context.Context, signal session.Signal) error
	// Obstructs calls that of each, and names those that have not answered in time.
	Obstructs(ctx context.Context, wanted *session.Wanted) (held bool, silent []string)
	// Failed names those that have fallen silent or lost the database, while most have not.
	Failed() []string
}

func (ds databases) inUse(ctx context.Context, e Eviction) bool {
	others := ds.door.config.Others
	return ds.door.Evict(e) || others != nil && others.Evict(ctx, e)
}

// Evict reports whether this door has sessions in a database, and may tell them to end.
func (d *Door) Evict(e Eviction) (found bool) {
	found = d.conduits.evict(e)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.sessions {
		if s.Database() == e.Database {
			found = true
			if e.Force {
				s.Interrupt(session.ErrTerminated)
			}
		}
	}
	return found
}

func errNoDatabase(name string) *pgconn.PgError {
	return sqlstate.Errorf(sqlstate.UnknownDatabase, "database %q does not exist", name)
}
