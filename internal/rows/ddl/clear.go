package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Clear returns the statements that drop from a database with schema from what
// to lacks, and give the rest its names. They change more than they name, so
// the caller describes the database again before it calls Build.
func Clear(from, to *schema.Catalog) (statements []string) {
	to = withAttached(from, to)
	kept := bySerial(to)
	for _, namespace := range to.Schemas {
		if !hasSchema(from, namespace.Name) {
			statements = append(statements, "CREATE SCHEMA "+schema.Quote(namespace.Name))
		}
	}
	var moves []move
	for _, o := range slices.Backward(objectsOf(from)) {
		next, stays := kept[o.Head().Serial()]
		if stays {
			if table, ok := o.(*schema.Table); ok {
				statements = append(statements, clearColumns(table, next.(*schema.Table))...)
			}
			moves = append(moves, move{o.Head().Name, next.Head().Name, func(from, to schema.Name) []string { return renameObject(o, from, to) }})
			continue
		}
		sequence, _ := o.(*schema.Sequence)
		if _, isType := o.(*schema.Type); isType {
			if slices.ContainsFunc(objectsOf(to), func(other object) bool { return other.Head().Name == o.Head().Name }) {
				statements = append(statements, "DROP "+signature(o))
			}
		} else if sequence == nil || !sequence.Identity {
			statements = append(statements, "DROP "+ifExists(signature(o))+" CASCADE")
		}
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

// RenameSchemas returns the statements that precede Clear's, and after which the caller describes the database again.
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

func clearColumns(from, to *schema.Table) (statements []string) {
	alter := "ALTER TABLE " + from.SQL()
	var moves []move
	for _, partition := range from.Partitions {
		if next := to.Partition(partition.Name); next == nil || next.Bound != partition.Bound {
			statements = append(statements, "DROP TABLE IF EXISTS "+partition.SQL()+" CASCADE")
		}
	}
	for i := range from.Columns {
		c := &from.Columns[i]
		next := to.ColumnByID(from.ColumnID(c))
		if next == nil {
			statements = append(statements, alter+" DROP COLUMN IF EXISTS "+schema.Quote(c.Name)+" CASCADE")
			continue
		}
		if c.Identity != "" && next.Identity == "" {
			statements = append(statements, alter+" ALTER "+schema.Quote(c.Name)+" DROP IDENTITY")
		}
		moves = append(moves, move{schema.Name{Name: c.Name}, schema.Name{Name: next.Name}, func(from, to schema.Name) []string {
			return []string{alter + " RENAME " + schema.Quote(from.Name) + " TO " + schema.Quote(to.Name)}
		}})
	}
	return append(statements, rename(moves)...)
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
			moves[i].from.Name = fmt.Sprint("tine_renaming_", i)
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
