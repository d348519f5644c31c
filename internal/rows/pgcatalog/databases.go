package pgcatalog

import (
	"context"
	"fmt"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// Maintenance is the database to which tools connect in order to create others. Every branch has its own.
const Maintenance = "postgres"

// Databases lists those that a branch has created.
type Databases func(ctx context.Context, owner branch.ID) ([]*branch.View, error)

// databases returns the query for pg_database. The branch's own are like its first, but for their names.
//
// A function's translation serves every branch, so inside one the only such database is the session's own.
func (c *Catalogs) databases(t *rewrite.Translation, columns string) (string, error) {
	names := []string{schema.Literal(Maintenance), "tine_run.current_database()"}
	t.NeedContext()
	if t.Text() != "" {
		views, err := c.created(t.Context, t.Branch().Owner())
		if err != nil {
			return "", err
		}
		for _, view := range views {
			names = append(names, schema.Literal(view.Database.Name))
		}
	}
	return fmt.Sprintf("SELECT %s FROM (%s) pg_database", columns, render("databases", strings.Join(names, ", "))), nil
}
