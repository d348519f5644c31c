package ddl

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

func (e *evolution) rebuild(ctx context.Context, r rebuild) error {
	e.rebuilds = append(e.rebuilds, r)
	return e.replaceSideTable(ctx, r.to)
}

func (e *evolution) replaceSideTable(ctx context.Context, t *schema.Table) error {
	for i := range t.Columns {
		c := &t.Columns[i]
		c.ID, c.Extra, c.Missing, c.Was, c.Convert = t.ColumnID(c), false, "", nil, nil
	}
	return e.createSideTable(ctx, t)
}

// relyOnEmpty reports whether no branch has written a row to a table that one made. It then has none to check or copy, which
// spares a migration the views that those steps would read. The statement starts again if a row comes before it has locked writers out.
func (e *evolution) relyOnEmpty(ctx context.Context, t *schema.Table) (empty bool, err error) {
	if !t.Private || e.attached != nil {
		return false, nil
	}
	err = e.tx.QueryRow(ctx, `SELECT tine.is_unwritten($1)`, t.ID).Scan(&empty)
	if empty {
		e.trusted = append(e.trusted, Step{SQL: fmt.Sprintf("SELECT tine.expect_unwritten(%d)", t.ID)})
	}
	return empty, err
}

func (e *evolution) validateUnlessEmpty(ctx context.Context, original, before, after *schema.Table) error {
	unchecked := len(e.last)
	e.validate(before, after, false)
	if len(e.last) == unchecked {
		return nil
	}
	empty, err := e.relyOnEmpty(ctx, original)
	if empty {
		e.last = e.last[:unchecked]
	}
	return err
}

func (e *evolution) createSideTable(ctx context.Context, t *schema.Table) error {
	for i := range t.Columns {
		t.Columns[i].Field = newField()
	}
	if err := e.tx.QueryRow(ctx, `SELECT tine.create_private($1, $2)`, e.Branch, t).Scan(&t.ID); err != nil {
		return err
	}
	t.Family, t.Private = t.ID, true
	return e.fitSideTable(ctx, t, &schema.Table{}, nil)
}

// fitSideTable gives a table that this branch made real columns and indexes, where that holds nobody up.
func (e *evolution) fitSideTable(ctx context.Context, t, original *schema.Table, added []*schema.Column) error {
	if !t.Private {
		return nil
	}
	alter := func(statement string) (done bool, err error) {
		err = e.tx.QueryRow(ctx, `SELECT tine.alter_if_idle($1, $2, $3)`, e.Branch, t.ID, statement).Scan(&done)
		return done, err
	}
	for _, c := range added {
		if c.Missing != "" && mayHoldDomain(e.next, declared(c)) && mentions(c.Stored) != nil {
			continue // reading the literal would run the domain's checks as Tine
		}
		done, err := alter(fmt.Sprintf("ALTER TABLE %s ADD %s %s%s%s", t.Versions(), c.Field, c.Stored, clause(" COLLATE ", c.Collation), clause(" DEFAULT ", c.Missing)))
		if err != nil {
			return err
		}
		c.Extra = !done
	}
	had, wants := mirrors(original), mirrors(t)
	var statements []string
	for name := range had {
		if wants[name] == "" {
			statements = append(statements, "DROP INDEX IF EXISTS tine_rows."+name)
		}
	}
	for name, definition := range wants {
		if had[name] == "" {
			statements = append(statements, fmt.Sprintf("CREATE INDEX IF NOT EXISTS %s ON %s %s", name, t.Versions(), definition))
		}
	}
	if statements == nil {
		return nil
	}
	_, err := alter(strings.Join(statements, ";"))
	return err
}

// mirrors returns the definition of each index that a table's versions should have, by its name.
func mirrors(t *schema.Table) map[string]string {
	const mostKeys = 31
	indexes := map[string]string{}
	for _, index := range t.Indexes {
		var fields string
		for _, key := range index.Keys[:min(len(index.Keys), mostKeys)] {
			c := t.Column(key.Column)
			if c == nil || c.Extra {
				break
			}
			fields += ", " + c.Field
		}
		if fields != "" && index.Method == "btree" && (index.Predicate == "" || index.Unique && alwaysFits(t, &index)) && !isKey(t, &index, t.Key) {
			indexes[fmt.Sprintf("v%d_%.6x", t.ID, sha256.Sum256([]byte(fields)))] = "(tine_branch" + fields + ")" + unlessByKey(t, &index)
		}
	}
	return indexes
}

// unlessByKey returns the predicate that keeps a search by key off an index's mirror. See tine.mirror_predicate.
func unlessByKey(t *schema.Table, index *schema.Index) string {
	first := t.Column(index.Keys[0].Column)
	switch {
	case len(t.Key) == 0:
		return ""
	case slices.Contains(t.Key, first.Name) || index.NullsNotDistinct:
		return " WHERE NOT tine_deleted"
	}
	return " WHERE " + first.Field + " IS NOT NULL"
}

var smallType = lazy.Compile(`^(smallint|integer|bigint|boolean|uuid|date|time[a-z0-9() ]*|character( varying)?\([1-2]?\d?\d\))$`)

// alwaysFits reports whether a b-tree could hold the rows that a partial index leaves out.
func alwaysFits(t *schema.Table, index *schema.Index) bool {
	return !slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool {
		c := t.Column(key.Column)
		return c != nil && !smallType.MatchString(c.Stored)
	})
}

// transition returns a generation in which rows can be moved without any
// trigger or constraint of the user's firing, and the steps that move them.
func (e *evolution) transition() (*schema.Catalog, []Step) {
	catalog := *e.Catalog
	catalog.Tables, catalog.Types = nil, slices.Concat(catalog.Types, e.successors())
	catalog.Sequences = slices.Clone(catalog.Sequences)
	for _, sequence := range e.next.Sequences {
		if schema.Counterpart(e.Catalog.Sequences, sequence) == nil {
			catalog.Sequences = append(catalog.Sequences, sequence)
		}
	}
	for _, table := range e.Catalog.Tables {
		if len(e.first) > 0 && slices.Contains(e.loaded.Tables, table) {
			table = inert(table)
		}
		if e.attached != nil && e.attached.to.ID == table.ID { // it takes rows for which it has no partition yet
			table.PartitionBy, table.Partitions, table.Spread = "", nil, true
		}
		catalog.Tables = append(catalog.Tables, table)
	}
	steps := e.first
	for _, view := range e.fills {
		steps = append(steps, e.fillView(&catalog, view))
	}
	for i, r := range e.rebuilds {
		copied := inert(r.to)
		copied.Object = schema.Object{Name: schema.Name{Schema: r.from.Schema, Name: fmt.Sprint("rebuilt ", r.to.ID)}, OID: uint32(i + 1)}
		copied.PartitionBy, copied.Partitions = "", nil
		var columns, values []string
		for j := range copied.Columns {
			c := &copied.Columns[j]
			if value := r.values[c.Name]; c.NeverNull() && value != "" && value != schema.Quote(c.Name) {
				steps = append(steps, Step{SQL: fmt.Sprintf("SELECT FROM %s WHERE num_nulls(%s) = 1 LIMIT 1", r.from.SQL(), value), Fail: containsNulls(r.to, c)})
			}
			c.NotNull, c.Default = slices.Contains(copied.Key, c.Name), inAnyPartition(r.to, c)
			if value := r.values[c.Name]; value != "" && c.Generated == "" {
				columns, values = append(columns, schema.Quote(c.Name)), append(values, value)
				c.Default = "" // it would be translated, and may need catalogs, which cannot hold both tables' keys
			}
		}
		list := ""
		if columns != nil {
			list = "(" + strings.Join(columns, ", ") + ") OVERRIDING SYSTEM VALUE"
		}
		catalog.Tables = append(catalog.Tables, copied)
		insert := Step{SQL: fmt.Sprintf("INSERT INTO %s %s SELECT %s FROM %s", copied.SQL(), list, strings.Join(values, ", "), r.from.SQL()), Moves: r.from.ID}
		if r.first {
			steps = slices.Insert(steps, 0, insert)
		} else {
			steps = append(steps, insert)
		}
	}
	return &catalog, steps
}

// inert returns a copy of a table that keeps only its key.
func inert(t *schema.Table) *schema.Table {
	bare := *t
	bare.Columns, bare.Partitions = slices.Clone(t.Columns), slices.Clone(t.Partitions)
	bare.Checks, bare.ForeignKeys, bare.Triggers = nil, nil, nil
	bare.Indexes = slices.DeleteFunc(slices.Clone(t.Indexes), func(index schema.Index) bool { return !isKey(t, &index, t.Key) })
	for i := range bare.Partitions {
		p := &bare.Partitions[i]
		p.Indexes, p.Checks, p.ForeignKeys, p.Triggers = nil, nil, nil, nil
	}
	return &bare
}
