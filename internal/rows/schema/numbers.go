package schema

import (
	"fmt"
	"strings"
)

// Numbered returns the objects that values of a type such as regclass, or of its array, can name by their OIDs.
// It lacks indexes and the types of rows and arrays, whose OIDs no description has.
func (c *Catalog) Numbered(kind string) (objects []*Object) {
	switch strings.TrimSuffix(kind, "[]") {
	case "regclass":
		objects = append(append(heads(c.Tables), heads(c.Views)...), heads(c.Sequences)...)
		for _, table := range c.Tables {
			for _, partition := range table.Partitions {
				objects = append(objects, &Object{Name: partition.Name, OID: partition.OID})
			}
		}
	case "regtype":
		objects = heads(c.Types)
	case "regproc", "regprocedure":
		objects = heads(c.Functions)
	case "regnamespace":
		for _, namespace := range c.Schemas {
			objects = append(objects, &Object{Name: Name{Name: namespace.Name}, OID: namespace.OID})
		}
	}
	return objects
}

// HomeOID is SQL for the OID of the type that stands for this one in the database, which is what a regtype holds.
func (t *Type) HomeOID() string {
	return fmt.Sprintf("(SELECT t.oid FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace WHERE nspname = %s AND typname = %s)",
		Literal(t.Home().Schema), Literal(t.Home().Name))
}

var aliasCatalogs = map[string]string{
	"regclass": "pg_class", "regtype": "pg_type", "regproc": "pg_proc", "regprocedure": "pg_proc", "regnamespace": "pg_namespace",
}

// NamesMadeUp is SQL for whether the column's value in a row has an OID that only a branch's catalogs know, as those
// of its own functions, schemas and indexes are. They begin with the bits 01. It is empty unless the column is a regclass or the like.
func (c *Column) NamesMadeUp(row string) string {
	catalog := aliasCatalogs[strings.TrimSuffix(c.Stored, "[]")]
	if catalog == "" {
		return ""
	}
	return fmt.Sprintf("EXISTS (SELECT FROM unnest(ARRAY[%s.%s]::pg_catalog.oid[]) tine_named (object) WHERE tine_named.object::int8 >> 30 = 1 "+
		"AND tine_named.object NOT IN (SELECT oid FROM pg_catalog.%s))", row, Quote(c.Name), catalog)
}

func heads[T Described](objects []T) (heads []*Object) {
	for _, object := range objects {
		heads = append(heads, object.Head())
	}
	return heads
}
