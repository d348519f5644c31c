package rewrite

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Main may rename, change or drop a type that a branch uses. The catalog of the next era then says where it is: see schema.Era.

// pointAtMoved makes the name of a type or collation that has no description follow it.
func (t *Translation) pointAtMoved(kind string, parts *[]*pg.Node) {
	name := qualified(*parts)
	if kind == schema.MovedCollation && name.Schema != "pg_catalog" && !slices.Contains([]string{"default", "C", "POSIX"}, name.Name) {
		t.ties.types, t.Meter.NamedObjects = true, true // main may have moved it in an era that this node has yet to hear of
	}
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

// eraQuery reads an empty view of the space. That fails once the era has ended, and takes a lock for which tine.set_aside waits.
// Nothing else keeps main from changing a type under a running statement, unless one of its tables stores that type.
func (t *Translation) eraQuery() string {
	anchor := t.Require("era", func(self schema.Name, role string) string {
		return "CREATE VIEW " + self.SQL() + " AS SELECT true WHERE false; GRANT SELECT ON " + self.SQL() + " TO " + role
	})
	return "SELECT * FROM " + anchor.SQL()
}

// tieToEra gives a statement that names types a WITH query that nothing reads.
func (t *Translation) tieToEra(statement *pg.Node) {
	if !t.ties.types {
		return
	}
	with := withOf(statement)
	switch v := statement.Node.(type) {
	case *pg.Node_DeclareCursorStmt:
		t.tieToEra(v.DeclareCursorStmt.Query)
	case *pg.Node_CopyStmt:
		if v.CopyStmt.Query != nil {
			t.tieToEra(v.CopyStmt.Query)
		}
	}
	if with != nil {
		*with = addCTE(*with, "tine_era", parse(t.eraQuery()))
	}
}

// withOf returns the place of a statement's WITH clause, or nil if it takes none.
func withOf(statement *pg.Node) **pg.WithClause {
	switch v := statement.Node.(type) {
	case *pg.Node_SelectStmt:
		return &v.SelectStmt.WithClause
	case *pg.Node_InsertStmt:
		return &v.InsertStmt.WithClause
	case *pg.Node_UpdateStmt:
		return &v.UpdateStmt.WithClause
	case *pg.Node_DeleteStmt:
		return &v.DeleteStmt.WithClause
	case *pg.Node_MergeStmt:
		return &v.MergeStmt.WithClause
	}
	return nil
}

// eraPlace is in no text of SQL. It marks where the declarations of a body in PL/pgSQL start.
const eraPlace = "\x00"

// tiedToEra translates such a body, which reads the view first if it names types.
func (t *Translation) tiedToEra(translate func() string) string {
	before, declaration := t.ties.types, ""
	t.ties.types = false
	defer func() { t.ties.types = t.ties.types || before }()
	body := translate()
	if t.ties.types {
		declaration = "tine_era pg_catalog.bool := (" + t.eraQuery() + ");"
	}
	return strings.Replace(body, eraPlace, declaration, 1)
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
