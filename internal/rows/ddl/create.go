package ddl

import (
	"context"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// create is the one way in which a branch's definition becomes an object of the user's database. The text comes from a scratch
// database, where the branch's code may have run, so it must prove to be the creation of real and nothing else. It runs with the
// rights of a branch, and reports whether it was pure. If it was not, the transaction must not commit.
func (e *evolution) create(ctx context.Context, real schema.Name, definition string) (pure bool, err error) {
	if err := e.checkLost(definition); err != nil {
		return false, err
	}
	definition = hideConstraints(Realize(e.next, definition))
	kind := creates(definition, real)
	if kind == "" {
		return false, fmt.Errorf("the trial's definition of %s is not its creation", real.Name)
	}
	if pure, err := Pure(ctx, e.tx, e.next, definition); err != nil || !pure {
		return false, err
	}
	if _, err := e.tx.Exec(ctx, `SELECT tine_run.create_in_annex($1, $2, $3, $4)`, kind, real.Schema, real.Name, definition); err != nil {
		return false, err
	}
	// Text does not show every cast, but the server has recorded them.
	err = e.tx.QueryRow(ctx, `
		SELECT NOT EXISTS (SELECT FROM pg_constraint c JOIN pg_depend d ON d.classid = c.tableoid AND d.objid = c.oid
			JOIN pg_proc p ON d.refclassid = p.tableoid AND d.refobjid = p.oid WHERE c.contypid = to_regtype($1) AND `+usersCode+`)`, real.SQL()).Scan(&pure)
	return pure, err
}

// creates returns TYPE or TABLE if a text is one statement that creates such a thing of this name.
func creates(sql string, name schema.Name) (kind string) {
	var statement *pg.Node
	if syntax.Attempt(func() { statement = syntax.Parse(sql) }) != nil {
		return ""
	}
	switch n := statement.Node.(type) {
	case *pg.Node_CreateDomainStmt:
		if syntax.Qualified(n.CreateDomainStmt.Domainname) == name {
			return "TYPE"
		}
	case *pg.Node_CompositeTypeStmt:
		if nameOf(n.CompositeTypeStmt.Typevar) == name {
			return "TYPE"
		}
	case *pg.Node_CreateStmt:
		if nameOf(n.CreateStmt.Relation) == name {
			return "TABLE"
		}
	}
	return ""
}
