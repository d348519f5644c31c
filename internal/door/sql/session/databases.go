package session

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/usher"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const databaseTimeout = 10 * time.Second

// Databases carries out a branch's CREATE DATABASE and DROP DATABASE.
type Databases interface {
	// Create asks usual whether an option has the value that the first database has.
	Create(ctx context.Context, owner *branch.View, create *pg.CreatedbStmt, usual func(option, value string) bool) error
	// List returns those that the branch has created.
	List(ctx context.Context, owner branch.ID) ([]*branch.View, error)
	// Drop is given the database that the session is in.
	Drop(ctx context.Context, owner, current *branch.View, drop *pg.DropdbStmt) error
}

// ResolveAliases has a CREATE DATABASE or DROP DATABASE mean by each name what a login with those settings does.
func ResolveAliases(statement *pg.Node, login map[string]string, first string) {
	var names []*string
	if create := statement.GetCreatedbStmt(); create != nil {
		names = append(names, &create.Dbname)
		for _, node := range create.Options {
			if option := node.GetDefElem(); option.Defname == "template" && option.Arg.GetString_() != nil {
				names = append(names, &option.Arg.GetString_().Sval)
			}
		}
	} else if drop := statement.GetDropdbStmt(); drop != nil {
		names = append(names, &drop.Dbname)
	}
	aliases := usher.Aliases(login[usher.AliasesSetting])
	for _, name := range names {
		if slices.Contains(aliases, *name) {
			*name = first
		}
	}
}

// planDatabase runs the statement itself, since it belongs to no transaction.
func (pl *planner) planDatabase(st *statement) *rewrite.Statement {
	p, databases := pl.pipe, pl.pipe.home.Databases
	if databases == nil || !rewrite.Parses(st.Text) { // which also keeps the parser within its stack
		return pl.rewrite(st.Text) // for the error
	}
	tree, err := pg.Parse(st.Text)
	if err != nil {
		return pl.rewrite(st.Text)
	}
	ctx, cancel := context.WithTimeout(p.home.ctx, databaseTimeout)
	defer cancel()
	ResolveAliases(tree.Stmts[0].Stmt, pl.state.startup.values, p.home.Store.Database())
	create, plan := tree.Stmts[0].Stmt.GetCreatedbStmt(), &rewrite.Statement{Tag: "DROP DATABASE"}
	if create != nil {
		plan.Tag = "CREATE DATABASE"
	}
	switch {
	case pl.state.scope.Describing:
	case !p.drain(): // in a pipeline, an earlier statement may yet fail
		return nil
	case p.status != idle:
		err = sqlstate.Errorf(sqlstate.ActiveTransaction, "%s cannot run inside a transaction block", plan.Tag)
	case pl.database.View.ReadOnly:
		err = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ReadOnly, "cannot execute %s in a snapshot", plan.Tag), "Fork it first.")
	case p.watches || p.readOnly():
		err = sqlstate.Errorf(sqlstate.ReadOnly, "cannot execute %s in a read-only transaction", plan.Tag)
	case create != nil:
		err = databases.Create(ctx, pl.currentOwner(ctx), create, func(option, value string) bool { return len(p.query(databaseOptionSQL, option, value)) > 0 })
	default:
		err = databases.Drop(ctx, pl.owner, pl.database.View, tree.Stmts[0].Stmt.GetDropdbStmt())
	}
	if err != nil {
		p.fail(err)
		return nil
	}
	return plan
}

// tellDatabases precedes each attempt at a call, and lets its code find the branch's databases.
func (pl *planner) tellDatabases(c *call) {
	p := pl.pipe
	if !c.plan.ListsDatabases || c.plan.Direct || c.values == nil || p.home.Databases == nil || p.status == aborted {
		return
	}
	ctx, cancel := context.WithTimeout(p.home.ctx, databaseTimeout)
	defer cancel()
	views, err := p.home.Databases.List(ctx, pl.owner.Handle())
	if err != nil {
		p.fail(err)
		return
	}
	names, suffixes := rewrite.DescribeDatabases(views)
	array, _ := pgtype.NewMap().Encode(pgtype.TextArrayOID, pgtype.TextFormatCode, names, nil)
	p.backend.SoiledBy = p
	p.query(rewrite.DatabasesSQL, string(array), suffixes)
}

// readOnly also holds if the session has failed.
func (p *pipe) readOnly() bool {
	shown := p.query("SHOW transaction_read_only")
	return shown == nil || shown[0][0] == "on"
}
