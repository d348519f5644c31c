package schema

import (
	"slices"
	"strings"
)

// An Extension is one that a branch has created. Main's own are in no description.
//
// A database has an extension once or not at all, so a branch cannot be given a real one without main. It is lent the
// extension's functions instead, under hidden names, and a merge creates the real one. That serves only where there is no type to store.
type Extension struct {
	Name   string `json:"name"`
	Schema string `json:"schema"`
}

// Lendable are the extensions that a branch can create. PostgreSQL trusts each, and none has a type for columns.
var Lendable = []string{"btree_gin", "btree_gist", "fuzzystrmatch", "pg_trgm", "pgcrypto", "tablefunc", "unaccent", "uuid-ossp"}

// Home names the schema that has the extension's functions for all branches.
func (e Extension) Home() string { return "tine_lent_" + strings.ReplaceAll(e.Name, "-", "_") }

// Create returns the statement that makes the real one.
func (e Extension) Create() string {
	return "CREATE EXTENSION IF NOT EXISTS " + Quote(e.Name) + " SCHEMA " + Quote(e.Schema)
}

// HasExtension reports whether a branch has created one of this name.
func (c *Catalog) HasExtension(name string) bool {
	return slices.ContainsFunc(c.Extensions, func(e Extension) bool { return e.Name == name })
}
