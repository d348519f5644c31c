package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Each object's definition is SQL. It is what merges compare, and what reports show.

func declared(c *schema.Column) string { return cmp.Or(c.Declared, c.Type) }

func columnType(c *schema.Column) string {
	if c.Collation != "" && c.Collation != `"default"` {
		return declared(c) + " COLLATE " + c.Collation
	}
	return declared(c)
}

// bareColumn leaves out what can wait until the rows are in.
func bareColumn(c *schema.Column) string {
	text := schema.Quote(c.Name) + " " + columnType(c)
	if c.Generated != "" {
		text += fmt.Sprintf(" GENERATED ALWAYS AS (%s) %s", c.Default, map[string]string{"s": "STORED", "v": "VIRTUAL"}[c.Generated])
	}
	return text
}

func plainDefault(c *schema.Column) string {
	if c.Generated != "" || c.DomainDefault {
		return ""
	}
	return c.Default
}

var identityKinds = map[string]string{"a": "ALWAYS", "d": "BY DEFAULT"}

// clause returns prefix and value, or nothing if there is no value.
func clause(prefix, value string) string {
	if value == "" {
		return ""
	}
	return prefix + value
}

func defineColumn(c *schema.Column) string {
	text := bareColumn(c) + clause(" DEFAULT ", plainDefault(c))
	if c.NotNull {
		text += " NOT NULL"
	}
	if c.Identity != "" {
		text += " GENERATED " + identityKinds[c.Identity] + " AS IDENTITY"
	}
	return text + clause(" -- ", c.Comment)
}

func with(options []string) string {
	if len(options) == 0 {
		return ""
	}
	quoted := make([]string, len(options))
	for i, option := range options {
		name, value, _ := strings.Cut(option, "=")
		quoted[i] = schema.Quote(name) + " = " + schema.Literal(value)
	}
	return " WITH (" + strings.Join(quoted, ", ") + ")"
}

func createTable(t *schema.Table) string {
	columns := make([]string, len(t.Columns))
	for i := range t.Columns {
		columns[i] = bareColumn(&t.Columns[i]) + inlineNotNull(&t.Columns[i])
	}
	verb := "CREATE"
	if t.Unlogged {
		verb += " UNLOGGED"
	}
	return fmt.Sprintf("%s TABLE %s (%s)%s%s", verb, t.SQL(), strings.Join(columns, ", "), clause(" PARTITION BY ", t.PartitionBy), with(t.Options))
}

func createPartition(p *schema.Partition) string {
	return fmt.Sprintf("CREATE TABLE %s PARTITION OF %s %s%s%s", p.SQL(), p.Parent.SQL(), p.Bound, clause(" PARTITION BY ", p.PartitionBy), with(p.Options))
}

func definePartition(p *schema.Partition) string {
	return createPartition(p) + defineOwn(p.Name, p.Own) + clause(" -- ", p.Comment)
}

func createView(v *schema.View) string {
	switch v.Kind {
	case "v":
		return fmt.Sprintf("CREATE OR REPLACE VIEW %s%s AS %s", v.SQL(), with(v.Options), strings.TrimSpace(v.Definition))
	case "m":
		return fmt.Sprintf("CREATE MATERIALIZED VIEW %s AS %s WITH NO DATA", v.SQL(), strings.TrimSpace(v.Definition))
	}
	return ""
}

func sequenceOwner(s *schema.Sequence) string {
	if s.OwnerTable == nil {
		return "NONE"
	}
	return s.OwnerTable.SQL() + "." + schema.Quote(s.OwnerColumn)
}

func sequenceOptions(s *schema.Sequence) string { return " AS " + s.Type + " " + s.Options }

// target returns an object as ALTER, DROP and COMMENT name it, if it had that name.
func target(object any, name schema.Name) string {
	switch o := object.(type) {
	case *schema.View:
		return map[string]string{"v": "VIEW ", "m": "MATERIALIZED VIEW ", "f": "FOREIGN TABLE ", "r": "TABLE "}[o.Kind] + name.SQL()
	case *schema.Function:
		return "ROUTINE " + name.SQL() + "(" + o.Arguments + ")"
	case *schema.Sequence:
		return "SEQUENCE " + name.SQL()
	case *schema.Type:
		return "TYPE " + name.SQL()
	}
	return "TABLE " + name.SQL()
}

// object is any kind of schema.Object.
type object interface{ Head() *schema.Object }

func objectsOf(c *schema.Catalog) (all []object) {
	all = appendAll(appendAll(appendAll(all, c.Types), c.Sequences), c.Functions)
	return appendAll(appendAll(all, c.Tables), c.Views)
}

// add puts an object in its list.
func add(c *schema.Catalog, o object) {
	switch o := o.(type) {
	case *schema.Table:
		c.Tables = append(c.Tables, o)
	case *schema.View:
		c.Views = append(c.Views, o)
	case *schema.Function:
		c.Functions = append(c.Functions, o)
	case *schema.Sequence:
		c.Sequences = append(c.Sequences, o)
	case *schema.Type:
		c.Types = append(c.Types, o)
	}
}

func appendAll[T object](all []object, more []T) []object {
	for _, o := range more {
		all = append(all, o)
	}
	return all
}

func bySerial(c *schema.Catalog) map[uint32]object {
	objects := map[uint32]object{}
	for _, o := range objectsOf(c) {
		objects[o.Head().Serial()] = o
	}
	return objects
}

// signature is unique among the objects of a catalog.
func signature(o object) string { return target(o, o.Head().Name) }

// part is an index, constraint or trigger.
type part struct {
	kind, name string
	on         schema.Name
	body       string // its definition, without its own name where that is possible
	create     string
	comments   [2]string // on it, and on the index behind a constraint
	index      *schema.Index
	check      *schema.Check
	key        *schema.ForeignKey
}

const kindIndex, kindConstraint, kindTrigger = "index", "constraint", "trigger"

func (p part) id() string { return p.on.SQL() + " " + p.kind + " " + p.name }

func (p part) drop() string {
	switch p.kind {
	case kindIndex:
		return "DROP INDEX IF EXISTS " + schema.Name{Schema: p.on.Schema, Name: p.name}.SQL()
	case kindTrigger:
		return fmt.Sprintf("DROP TRIGGER %s ON %s", schema.Quote(p.name), p.on.SQL())
	}
	return fmt.Sprintf("ALTER TABLE %s DROP CONSTRAINT %s", p.on.SQL(), schema.Quote(p.name))
}

func (p part) rename(to string) string {
	if p.kind == kindIndex {
		return fmt.Sprintf("ALTER INDEX %s RENAME TO %s", schema.Name{Schema: p.on.Schema, Name: p.name}.SQL(), schema.Quote(to))
	}
	return fmt.Sprintf("ALTER TABLE %s RENAME CONSTRAINT %s TO %s", p.on.SQL(), schema.Quote(p.name), schema.Quote(to))
}

// commentTargets names what each of its comments is on.
func (p part) commentTargets() [2]string {
	index := "INDEX " + schema.Name{Schema: p.on.Schema, Name: p.name}.SQL()
	return [2]string{fmt.Sprintf("%s %s ON %s", strings.ToUpper(p.kind), schema.Quote(p.name), p.on.SQL()), index}
}

func (p part) define() string {
	return p.create + defineSwitches(p.key) + clause(" -- ", p.comments[0]+p.comments[1])
}

func constraint(on schema.Name, name, definition, comment string) part {
	create := fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s %s", on.SQL(), schema.Quote(name), definition)
	return part{kind: kindConstraint, name: name, on: on, body: definition, create: create, comments: [2]string{comment}}
}

// partsOf returns the parts of a table, its partitions or a view, each after those that it may need.
func partsOf(o object) (parts []part) {
	var holders []schema.Partition
	switch o := o.(type) {
	case *schema.Table:
		holders = o.Parts()
	case *schema.View:
		holders = []schema.Partition{{Name: o.Name, Triggers: o.Triggers}}
		if o.Layout != nil {
			holders[0].Indexes = o.Layout.Indexes
		}
	}
	for _, h := range holders {
		for i, index := range h.Indexes {
			p := constraint(h.Name, index.Name, index.Definition, index.Comment)
			if index.Constraint == "" {
				_, body, _ := strings.Cut(index.Definition, " USING "+index.Method+" ")
				p.kind, p.body = kindIndex, fmt.Sprint(index.Unique, " ", index.Method, " ", body)
				p.create = strings.Replace(index.Definition, " ON ONLY ", " ON ", 1)
			}
			p.index, p.comments[1] = &h.Indexes[i], index.IndexComment
			parts = append(parts, p)
		}
		for i, check := range h.Checks {
			p := constraint(h.Name, check.Name, check.Definition, check.Comment)
			p.check = &h.Checks[i]
			parts = append(parts, p)
		}
		for i, key := range h.ForeignKeys {
			p := constraint(h.Name, key.Name, key.Definition, key.Comment)
			p.key = &h.ForeignKeys[i]
			parts = append(parts, p)
		}
		for _, trigger := range h.Triggers {
			create := trigger.Definition + triggerSwitches(h.Name, trigger)
			parts = append(parts, part{kind: kindTrigger, name: trigger.Name, on: h.Name, body: create, create: create, comments: [2]string{trigger.Comment}})
		}
	}
	return parts
}

func trimmingsOf(o object) []string {
	switch o := o.(type) {
	case *schema.Table:
		return o.Trimmings
	case *schema.View:
		return o.Trimmings
	}
	return nil
}

// define returns the whole of an object.
func define(o object) string {
	var text string
	switch o := o.(type) {
	case *schema.Table:
		columns := make([]string, len(o.Columns))
		for i := range o.Columns {
			columns[i] = "\n    " + defineColumn(&o.Columns[i])
		}
		text = "CREATE TABLE " + o.SQL() + " (" + strings.Join(columns, ",") + "\n)" + clause(" PARTITION BY ", o.PartitionBy) + with(o.Options)
		for i := range o.Partitions {
			text += ";\n" + definePartition(&o.Partitions[i])
		}
	case *schema.View:
		text = cmp.Or(createView(o), signature(o))
		for _, column := range o.Columns {
			text += clause("\n-- "+column+": ", o.Comments[column])
		}
	case *schema.Function:
		text = cmp.Or(strings.TrimSpace(o.Definition), signature(o))
	case *schema.Sequence:
		text = "CREATE " + signature(o) + sequenceOptions(o) + " OWNED BY " + sequenceOwner(o)
	case *schema.Type:
		text = o.Definition
	}
	parts := partsOf(o) // in the order in which they were made, which means nothing
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Or(cmp.Compare(a.on.SQL(), b.on.SQL()), cmp.Compare(a.name, b.name)) })
	for _, p := range parts {
		text += ";\n" + p.define()
	}
	for _, t := range carried(o) {
		text += ";\n" + t.statement()
	}
	return text + clause("\n-- ", o.Head().Comment)
}
