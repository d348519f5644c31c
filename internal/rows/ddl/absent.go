package ddl

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Migrations drop things IF EXISTS before they make them, or clean up after releases that this database never had.
// A branch cannot drop what it shares with main, but it can find that there is nothing to drop.

// mirrored are the kinds of object that descriptions leave out and a scratch database has all the same.
var mirrored = []pg.ObjectType{
	pg.ObjectType_OBJECT_EXTENSION, pg.ObjectType_OBJECT_AGGREGATE, pg.ObjectType_OBJECT_OPERATOR, pg.ObjectType_OBJECT_CAST,
	pg.ObjectType_OBJECT_COLLATION, pg.ObjectType_OBJECT_RULE, pg.ObjectType_OBJECT_FOREIGN_TABLE,
	pg.ObjectType_OBJECT_TSCONFIGURATION, pg.ObjectType_OBJECT_TSDICTIONARY,
}

// dropAbsent runs a DROP of mirrored objects, and refuses it if any of them may exist.
func (a *attempt) dropAbsent(ctx context.Context) error {
	s := a.s
	refusal := oneOf("DROP", s.absent.RemoveType)
	if s.mayLack(a.sel.Catalog) {
		return refusal
	}
	err := a.exec(ctx)
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && (cause.Code == "42501" || cause.Code == "2BP01") {
		return refusal // it exists, and is an extension's or in use
	}
	skipped := slices.DeleteFunc(slices.Clone(a.notices), func(n *pgconn.Notice) bool {
		return n.Routine != "does_not_exist_skipping" && n.Routine != "DropErrorMsgNonExistent"
	})
	if err == nil && len(skipped) < len(s.absent.Objects) {
		return refusal
	}
	return err
}

// mayLack reports whether the statement names something that a scratch database does not always manage to mirror.
func (s *statement) mayLack(loaded *schema.Catalog) bool {
	words := wordsOf(s.sql)
	switch s.absent.RemoveType {
	case pg.ObjectType_OBJECT_RULE:
		return slices.ContainsFunc(loaded.Tables, func(t *schema.Table) bool { return t.HasRules }) ||
			slices.ContainsFunc(loaded.Views, func(v *schema.View) bool { return v.HasRules })
	case pg.ObjectType_OBJECT_AGGREGATE:
		return slices.ContainsFunc(loaded.Functions, func(f *schema.Function) bool { return f.Kind == kindAggregate && words[f.Name.Name] })
	}
	return false
}
