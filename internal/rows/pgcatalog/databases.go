package pgcatalog

import (
	"context"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// Maintenance is the database to which tools connect in order to create others. Every branch has its own.
const Maintenance = "postgres"

// Databases lists those that a branch has created.
type Databases func(ctx context.Context, owner branch.ID) ([]*branch.View, error)

// databases returns the query for pg_database. The branch's hidden forks are like its first database, but for their names.
func (c *Catalogs) databases(t *rewrite.Translation, columns string) (string, error) {
	own, err := c.ownDatabases(t)
	return fmt.Sprintf("SELECT %s FROM (%s) pg_database", columns, render("databases", own)), err
}

// databaseSize stands for pg_database_size, since the server does not know the branch's own databases.
func (s statement) databaseSize(database *pg.Node) (*pg.Node, error) {
	own, err := s.ownDatabases(s.Translation)
	if err != nil {
		return nil, err
	}
	return function("tine_run", "pg_database_size", database, syntax.Expression(own.Names), syntax.Expression(own.Suffixes)), nil
}

// databaseList spells in SQL what rewrite.DescribeDatabases returns.
type databaseList struct{ Names, Suffixes string }

// ownDatabases lists the branch's. A function's translation serves every branch, and so is told them as it runs.
func (c *Catalogs) ownDatabases(t *rewrite.Translation) (databaseList, error) {
	names := []string{schema.Literal(Maintenance), "tine_run.current_database()"}
	t.NeedContext()
	array := func() string { return "ARRAY[" + strings.Join(names, ", ") + "]::pg_catalog.text[]" }
	if t.Text() == "" {
		told, suffixes := t.Databases()
		return databaseList{"pg_catalog.array_cat(" + array() + ", " + told + ")", suffixes}, nil
	}
	views, err := c.created(t.Context, t.Branch().Owner())
	created, suffixes := rewrite.DescribeDatabases(views)
	for _, name := range created {
		names = append(names, schema.Literal(name))
	}
	return databaseList{array(), schema.Literal(suffixes) + "::pg_catalog.jsonb"}, err
}
