package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Rename returns the statements that give a database with schema from the names of to. What could not be dropped yet steps
// aside if its name is wanted. They change more than they name, so the caller describes the database again before it calls Build.
func Rename(from, to *schema.Catalog) (statements []string) {
	to = withAttached(from, to)
	kept := bySerial(to)
	statements = stepAside(from, to)
	var moves []move
	for _, o := range slices.Backward(objectsOf(from)) {
		next, stays := kept[o.Head().Serial()]
		if !stays {
			continue
		}
		statements = append(statements, renameColumns(o, next)...)
		moves = append(moves, move{o.Head().Name, next.Head().Name, func(from, to schema.Name) []string { return renameObject(o, from, to) }})
	}
	return append(statements, rename(moves)...)
}

func ifExists(target string) string { return strings.Replace(target, ` "`, ` IF EXISTS "`, 1) }

func hasSchema(c *schema.Catalog, name string) bool { return findSchema(c, name) != nil }

func findSchema(c *schema.Catalog, name string) *schema.Namespace {
	if i := slices.IndexFunc(c.Schemas, func(n *schema.Namespace) bool { return n.Name == name }); i >= 0 {
		return c.Schemas[i]
	}
	return nil
}

// RenameSchemas returns the statements that precede Loosen's, and after which the caller describes the database again.
func RenameSchemas(from, to *schema.Catalog) []string {
	var moves []move
	for _, was := range from.Schemas {
		if i := slices.IndexFunc(to.Schemas, func(n *schema.Namespace) bool { return n.OID == was.OID }); i >= 0 {
			moves = append(moves, move{schema.Name{Name: was.Name}, schema.Name{Name: to.Schemas[i].Name}, func(from, to schema.Name) []string {
				return []string{"ALTER SCHEMA " + schema.Quote(from.Name) + " RENAME TO " + schema.Quote(to.Name)}
			}})
		}
	}
	return rename(moves)
}

// renameColumns goes by identity in a table, and by position in a view.
func renameColumns(o, next object) []string {
	var moves []move
	add := func(from, to string) {
		moves = append(moves, move{schema.Name{Name: from}, schema.Name{Name: to}, func(from, to schema.Name) []string {
			return []string{renameColumn(o, from.Name, to.Name)}
		}})
	}
	switch from := o.(type) {
	case *schema.Table:
		for i, c := range from.Columns {
			if to := next.(*schema.Table).ColumnByID(from.ColumnID(&from.Columns[i])); to != nil {
				add(c.Name, to.Name)
			}
		}
	case *schema.View:
		for i, name := range next.(*schema.View).Columns {
			if from.Kind == "v" && i < len(from.Columns) {
				add(from.Columns[i], name)
			}
		}
	}
	return rename(moves)
}

func renameColumn(of object, from, to string) string {
	return "ALTER " + signature(of) + " RENAME " + schema.Quote(from) + " TO " + schema.Quote(to)
}

type move struct {
	from, to schema.Name
	sql      func(from, to schema.Name) []string
}

// rename first takes aside whatever has a name that another will get.
func rename(moves []move) (statements []string) {
	moves = slices.DeleteFunc(moves, func(m move) bool { return m.from == m.to })
	for i, m := range moves {
		if slices.ContainsFunc(moves, func(other move) bool { return other.to == m.from }) {
			moves[i].from.Name = fmt.Sprint("renaming_tine_", i) // no schema may begin with that word
			statements = append(statements, m.sql(m.from, moves[i].from)...)
		}
	}
	for _, m := range moves {
		statements = append(statements, m.sql(m.from, m.to)...)
	}
	return statements
}

func renameObject(o object, from, to schema.Name) (statements []string) {
	if from.Schema != to.Schema {
		moved := target(o, from)
		if _, ok := o.(*schema.Sequence); ok {
			moved = ifExists(moved) // it may have moved with its table
		}
		statements, from.Schema = append(statements, "ALTER "+moved+" SET SCHEMA "+schema.Quote(to.Schema)), to.Schema
	}
	if from != to {
		statements = append(statements, "ALTER "+target(o, from)+" RENAME TO "+schema.Quote(to.Name))
	}
	return statements
}
