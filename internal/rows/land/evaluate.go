package land

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// search is find for a query that may compute the user's expressions. Into a branch, it then runs with no rights.
func (tx *transaction) search(ctx context.Context, owner string, computes bool, query string) ([]finding, error) {
	if computes && !tx.target.IsMainNow() {
		return tx.evaluate(ctx, query)
	}
	return tx.find(ctx, owner, query)
}

// evaluate runs a query for findings that holds expressions of a branch's, and needs no cell. The query becomes a view, through which
// it reads side tables, while whatever it calls has no rights. All of it lasts only as long as a savepoint.
func (tx *transaction) evaluate(ctx context.Context, query string) (findings []finding, err error) {
	if _, err := tx.conn.Exec(ctx, `SAVEPOINT evaluating; SELECT tine.enter(), tine.begin_making(); `+ddl.FindOperators); err != nil {
		return nil, err
	}
	view := fmt.Sprint("findings_", tx.xid)
	create := "CREATE VIEW tine." + view + " (key, identity, holder) AS " + query
	err = tx.conn.execOne(ctx, create)
	if err == nil {
		_, err = tx.conn.Exec(ctx, render("lend findings", view))
	}
	if err == nil {
		result, _ := tx.conn.Query(ctx, "SELECT * FROM tine."+view+"()", pgx.QueryExecModeExec)
		findings, err = pgx.CollectRows(result, pgx.RowToStructByPos[finding])
	}
	if _, failed := tx.conn.Exec(ctx, `ROLLBACK TO evaluating; RELEASE evaluating`); failed != nil {
		return nil, errors.Join(err, failed)
	}
	return findings, err
}

// evaluateDefault returns the text of a column's inert default, or nil. A managed main can make no role for
// that. It relies on the default being inert, as it does when the same default is added to one of its tables.
func (tx *transaction) evaluateDefault(ctx context.Context, catalog *schema.Catalog, c *schema.Column) (*string, error) {
	value := fmt.Sprintf("SELECT (%s)::%s::text", ddl.Realize(catalog, c.Default), c.Stored)
	if tx.Managed() {
		if _, err := tx.conn.Exec(ctx, `SAVEPOINT evaluating; SET LOCAL transaction_read_only = on; `+ddl.FindOperators); err != nil {
			return nil, err
		}
		text, err := ask.One[*string](ctx, tx.conn, value, pgx.QueryExecModeExec)
		_, failed := tx.conn.Exec(ctx, `ROLLBACK TO evaluating; RELEASE evaluating`)
		return text, errors.Join(err, failed)
	}
	findings, err := tx.evaluate(ctx, "SELECT value, '', NULL::json FROM ("+value+" OFFSET 0) v (value) WHERE value IS NOT NULL")
	if len(findings) == 0 {
		return nil, err
	}
	return &findings[0].Key, err
}
