package rewrite

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Main may rename, change or drop a type that a branch uses. The catalog of the next era then says where it is: see schema.Era.

// pointAtMoved makes the name of a type or collation that has no description follow it.
func (t *Translation) pointAtMoved(kind string, parts *[]*pg.Node) {
	name := qualified(*parts)
	for _, in := range t.Schemas(name) {
		move := t.Catalog.Whereabouts(kind, schema.Name{Schema: in, Name: name.Name})
		if move == nil {
			continue
		}
		refuseLost(move)
		*parts, t.ties.types, t.Meter.NamedObjects = nameNodes(move.To.Schema, move.To.Name), true, true
		return
	}
}

// tieToEra makes a query that names types, and no table, name an object of its space too. The session asks for the era
// before such a query, but main may begin another before the server resolves the names.
func (t *Translation) tieToEra(query *pg.SelectStmt) {
	if query == nil || !t.ties.types || t.result.readsTable {
		return
	}
	anchor := t.Require("era", func(self schema.Name, _ string) string {
		return "CREATE FUNCTION " + self.SQL() + "() RETURNS bool LANGUAGE sql STABLE RETURN true"
	})
	query.WithClause = addCTE(query.WithClause, "tine_era", parse("SELECT "+anchor.SQL()+"()"))
}

func refuseLost(move *schema.Move) {
	if move != nil && move.Lost {
		panic(unsupported("using type %s, which main has dropped or moved with its extension,", move.From.Display()))
	}
}

// isHome reports whether one of the branch's types lives under a name.
func (t *Translation) isHome(name schema.Name) bool {
	return slices.ContainsFunc(t.Catalog.Types, func(own *schema.Type) bool { return own.Home() == name }) ||
		slices.ContainsFunc(t.Catalog.Moved, func(move schema.Move) bool { return move.To == name })
}

// enter moves the session on to an era, and reports whether it was in an earlier one.
func (b *Branch) enter(ctx context.Context, era int64) (bool, error) {
	if b.catalog.Era >= era {
		return false, nil
	}
	catalog, err := b.rewriter.store.Respell(ctx, b.catalog)
	if err == nil {
		b.catalog, b.space, b.translations = catalog, nil, translations{}
		b.sign()
	}
	return err == nil, err
}

// outlived reports whether a failed statement was spelled for an era that has ended. If it cannot be run again, its client is told to retry.
func (b *Branch) outlived(ctx context.Context, era int64, e *pgproto3.ErrorResponse) bool {
	moved, _ := b.enter(ctx, era)
	if moved {
		*e = pgproto3.ErrorResponse{Severity: e.Severity, SeverityUnlocalized: e.SeverityUnlocalized, Code: CodeRetry,
			Message: "could not serialize access due to a concurrent change of a type on main"}
	}
	return moved
}
