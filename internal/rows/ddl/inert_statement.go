package ddl

import (
	"context"
	"regexp"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

var altersOrIndexes = regexp.MustCompile(`^(ALTER TABLE|CREATE (UNIQUE )?INDEX) `)

// InertStatement reports whether one of a Migration's statements, though it Evaluates, can reach no function or view of the user's.
// That is so if it is Pure itself, and names only tables that are Inert on both sides.
func InertStatement(ctx context.Context, db Database, main, source *schema.Catalog, statement string) (bool, error) {
	names := mentions(statement)
	if !altersOrIndexes.MatchString(statement) || len(names) == 0 {
		return false, nil
	}
	for _, name := range names {
		named := slices.DeleteFunc([]*schema.Table{main.Table(name), source.Table(name)}, func(t *schema.Table) bool { return t == nil })
		isEnum := func(t *schema.Type) bool { return t.Kind == "e" && t.Name == name }
		if len(named) == 0 && !slices.ContainsFunc(source.Types, isEnum) {
			return false, nil
		}
		for _, table := range named {
			for _, side := range []*schema.Catalog{main, source} {
				if t := schema.Counterpart(side.Tables, table); t != nil {
					if inert, err := Inert(ctx, db, side, t, nil); err != nil || !inert || t.Inherited {
						return false, err
					}
				}
			}
		}
	}
	return Pure(ctx, db, source, statement)
}
