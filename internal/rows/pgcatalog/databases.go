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

// databases returns the query for pg_database. The branch's own are like its first, but for their names.
func (c *Catalogs) databases(t *rewrite.Translation, columns string) (string, error) {
	names, err := c.databaseNames(t)
	return fmt.Sprintf("SELECT %s FROM (%s) pg_database", columns, render("databases", names)), err
}

// databaseSize stands for pg_database_size, since the server does not know the branch's own databases.
func (s statement) databaseSize(database *pg.Node) (*pg.Node, error) {
	names, err := s.databaseNames(s.Translation)
	if err != nil {
		return nil, err
	}
	return function("tine_run", "pg_database_size", database, syntax.Expression(names)), nil
}

// databaseNames spells an array of the branch's own databases. A function's translation serves every branch, and so is told them as it runs.
func (c *Catalogs) databaseNames(t *rewrite.Translation) (string, error) {
	names := []string{schema.Literal(Maintenance), "tine_run.current_database()"}
	t.NeedContext()
	array := func() string { return "ARRAY[" + strings.Join(names, ", ") + "]::pg_catalog.text[]" }
	if t.Text() == "" {
		return "pg_catalog.array_cat(" + array() + ", " + t.Databases() + ")", nil
	}
	views, err := c.created(t.Context, t.Branch().Owner())
	for _, view := range views {
		names = append(names, schema.Literal(view.Database.Name))
	}
	return array(), err
}
