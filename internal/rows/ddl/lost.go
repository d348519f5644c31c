package ddl

import (
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// withStandIns returns a catalog in which a type that went with one of main's extensions is built as text, as its columns are.
// It is only to be looked at: a change of such a type would keep the stand-in.
func withStandIns(catalog *schema.Catalog) *schema.Catalog {
	c := *catalog
	c.Types = slices.Clone(c.Types)
	for i, t := range c.Types {
		if move := c.Whereabouts(schema.MovedType, t.Name); move != nil && move.Lost {
			standIn := *t
			standIn.Definition = "DO " + schema.Literal("BEGIN EXECUTE "+schema.Literal(t.Definition)+
				"; EXCEPTION WHEN undefined_object OR invalid_schema_name THEN EXECUTE "+schema.Literal("CREATE DOMAIN "+t.SQL()+" AS pg_catalog.text")+"; END")
			c.Types[i] = &standIn
		}
	}
	return &c
}
