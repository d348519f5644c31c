package sql

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

var mergeSeeds = flag.Int("merge-seeds", 6, "how many seeds TestRandomMerges runs")

// TestRandomMerges has a fork and its target both change schemas and rows, and merges up to three times.
// A merge must equal the model's or be refused, and must not be refused if the sides touched different things.
func TestRandomMerges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*mergeSeeds; seed++ {
		for _, shape := range []string{"main", "branch"} {
			t.Run(fmt.Sprint(seed, "/", shape), func(t *testing.T) { playMerges(t, uint64(seed), shape == "main") })
		}
	}
}

func playMerges(t *testing.T, seed uint64, toMain bool) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), last: 10}
	start := g.editor(model{})
	start.createTable(false)
	start.createTable(false)
	start.createTable(true)
	prepare(t, strings.Join(start.script, ";"))
	target := shared.Branch(t, "main")
	if !toMain {
		target = shared.Fork(t, "main")
	}
	source, bystander := shared.Fork(t, target.Name), shared.Fork(t, target.Name)
	base, theirs := start.model, g.editor(start.model)
	for range 3 {
		ours := g.editor(base)
		for range 1 + g.IntN(5) {
			if g.IntN(6) == 0 {
				source = shared.Fork(t, source.Name)
			}
			ours.edit(t, "source", source, theirs)
		}
		writer := target
		if g.IntN(3) == 0 {
			writer = shared.Fork(t, target.Name)
		}
		for range g.IntN(5) {
			theirs.edit(t, "target", writer, ours)
		}
		if writer.Name != target.Name {
			t.Log("the target's changes come by a merge")
			lands(t, writer)
		}
		require.Equal(t, ours.facts(), factsOf(t, source))
		require.Equal(t, theirs.facts(), factsOf(t, target))

		w := threeWay{toMain: toMain}
		merged := w.merge(base, ours.model, theirs.model)
		reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source.Name, Into: target.Name})
		require.NoError(t, err)
		t.Logf("merged: conflicts=%t unavoidable=%t overlap=%t", len(reply.Conflicts) > 0, w.losses != nil, ours.overlaps(theirs.footprint))
		require.Equal(t, start.facts(), factsOf(t, bystander))
		if len(reply.Conflicts) > 0 {
			require.True(t, ours.overlaps(theirs.footprint), "the sides touched different things: %s", reply.Conflicts)
			require.Equal(t, theirs.facts(), factsOf(t, target))
			return
		}
		require.Empty(t, w.losses)
		require.Equal(t, merged.facts(), factsOf(t, target))
		base, theirs.model = ours.model, merged
	}
}

func factsOf(t *testing.T, b client.Branch) []string {
	s := connect(t, b.DatabaseURL())
	defer s.close()
	facts := s.column(`
		SELECT concat(relname, ' has ', attname, ' ', format_type(atttypid, atttypmod), ' ', substring(pg_get_expr(adbin, adrelid) FROM '\d+'))
		FROM pg_class c JOIN pg_attribute ON attrelid = c.oid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
		WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND attnum > 0 AND NOT attisdropped
		UNION ALL SELECT concat(tablename, ' indexes ', substring(indexdef FROM '\((.*)\)'), ' as ', indexname)
		FROM pg_indexes WHERE schemaname = 'public' AND indexname ~ '^i\d+$'`)
	for _, table := range s.column(`SELECT tablename FROM pg_tables WHERE schemaname = 'public'`) {
		facts = append(facts, s.column(fmt.Sprintf(`
			SELECT '%s holds ' || (SELECT string_agg(cell, ' ' ORDER BY cell COLLATE "C") FROM jsonb_each_text(to_jsonb(r)), concat(key, '=', value) cell) FROM %[1]s r`, table))...)
	}
	slices.Sort(facts)
	return facts
}

// generator hands out numbers that no name, id or value has had.
type generator struct {
	*rand.Rand
	last int
}

func (g *generator) next() int { g.last++; return g.last }

func (g *generator) editor(m model) *editor {
	return &editor{generator: g, model: m.clone(), footprint: footprint{}}
}

// footprint holds the things that a side has changed (true), or only relied on (false).
type footprint map[string]bool

func (f footprint) overlaps(other footprint) bool {
	for thing, changed := range f {
		if also, ok := other[thing]; ok && (changed || also) {
			return true
		}
	}
	return false
}

func (f footprint) changes(thing ...any) { f[fmt.Sprintln(thing...)] = true }

func (f footprint) needs(thing ...any) { f[fmt.Sprintln(thing...)] = f[fmt.Sprintln(thing...)] }

// editor makes one side's changes, to its model and as statements that all succeed.
type editor struct {
	*generator
	model
	footprint
	script []string
}

// edit makes one change. It mostly keeps clear of the other side, so that many merges land.
func (e *editor) edit(t *testing.T, side string, b client.Branch, other *editor) {
	for careful := e.IntN(5) > 0; ; {
		trial := &editor{generator: e.generator, model: e.clone(), footprint: footprint{}}
		trial.change()
		if trial.script == nil || careful && trial.overlaps(other.footprint) {
			continue
		}
		t.Log(side+":", strings.Join(trial.script, "; "))
		for _, statement := range trial.script {
			change(t, b, statement)
		}
		e.model = trial.model
		for thing, changed := range trial.footprint {
			e.footprint[thing] = e.footprint[thing] || changed
		}
		return
	}
}

func (e *editor) sql(format string, args ...any) {
	e.script = append(e.script, fmt.Sprintf(format, args...))
}

func (e *editor) among(ids []int) int {
	if len(ids) == 0 {
		return 0
	}
	return ids[e.IntN(len(ids))]
}

func literal(value string) string {
	if value == "" {
		return "NULL"
	}
	return "'" + value + "'"
}

func (e *editor) value() string {
	if e.IntN(5) == 0 {
		return ""
	}
	return strconv.Itoa(e.next())
}

func (e *editor) change() {
	id := e.among(sorted(e.model))
	if id == 0 || e.IntN(25) == 0 {
		e.createTable(e.IntN(3) == 0)
		return
	}
	t := tableEditor{editor: e, modelTable: e.model[id], id: id}
	column := e.among(sorted(t.columns))
	switch n := e.IntN(20); {
	case n < 7:
		t.write(column)
	case n < 9 || column == 0:
		t.addColumn(cmp.Or(map[int]string{0: "shared"}[e.IntN(6)], fmt.Sprint("c", e.next())), e.value())
	case n < 18:
		t.alterColumn(column)
	default:
		t.alterTable()
	}
}

func (e *editor) createTable(keyless bool) {
	id := e.next()
	t := tableEditor{e, &modelTable{name: fmt.Sprint("t", id), keyless: keyless, keyKind: "integer",
		columns: map[int]modelColumn{}, rows: map[int]map[int]string{}, indexes: map[string]int{}}, id}
	for _, kind := range []string{"integer", "character varying(9)", "integer"} {
		column := e.next()
		t.columns[column] = modelColumn{name: fmt.Sprint("c", column), kind: kind}
	}
	t.create()
	for key := 1; key <= 4; key++ {
		t.insert(key, sorted(t.columns)...)
	}
}

type tableEditor struct {
	*editor
	*modelTable
	id int
}

func (t tableEditor) create() {
	columns := "id " + t.keyKind + map[bool]string{false: " PRIMARY KEY"}[t.keyless]
	for _, id := range sorted(t.columns) {
		columns += fmt.Sprintf(", %s %s", t.columns[id].name, t.columns[id].kind)
	}
	t.sql("CREATE TABLE %s (%s)", t.name, columns)
	t.model[t.id] = t.modelTable
}

func (t tableEditor) insert(key int, columns ...int) {
	row, names, values := map[int]string{}, "id", strconv.Itoa(key)
	for id, c := range t.columns {
		row[id] = c.preset
	}
	for _, id := range columns {
		row[id] = t.value()
		names, values = names+", "+t.columns[id].name, values+", "+literal(row[id])
		t.needs("values", id)
	}
	t.rows[key] = row
	t.needs("defaults", t.id)
	t.sql("INSERT INTO %s (%s) VALUES (%s)", t.name, names, values)
}

func (t tableEditor) write(column int) {
	key := 1 + t.IntN(6)
	switch {
	case t.rows[key] == nil && column != 0:
		if t.keyless {
			key = t.next()
		}
		t.insert(key, column)
	case t.rows[key] != nil && column != 0 && t.IntN(4) > 0:
		t.rows[key][column] = t.value()
		t.needs("values", column)
		t.sql("UPDATE %s SET %s = %s WHERE id = %d", t.name, t.columns[column].name, literal(t.rows[key][column]), key)
	default:
		delete(t.rows, key)
		t.sql("DELETE FROM %s WHERE id = %d", t.name, key)
	}
	t.needs("rows", t.id)
	t.changes("row", t.id, key)
}

func (t tableEditor) alter(format string, args ...any) {
	t.needs("definition", t.id)
	t.sql("ALTER TABLE %s %s", t.name, fmt.Sprintf(format, args...))
}

func (t tableEditor) addColumn(name, preset string) (id int) {
	if slices.ContainsFunc(sorted(t.columns), func(id int) bool { return t.columns[id].name == name }) {
		return 0
	}
	id = t.next()
	t.columns[id] = modelColumn{name: name, kind: "integer", preset: preset, fill: preset}
	for _, row := range t.rows {
		row[id] = preset
	}
	t.changes("name", t.id, name)
	t.alter("ADD %s integer%s", name, map[bool]string{true: " DEFAULT " + preset}[preset != ""])
	return id
}

// touch notes a change to a column's definition, and so to those of its indexes.
func (t tableEditor) touch(id int) {
	t.changes("column", id)
	for name, column := range t.indexes {
		if column == id {
			t.changes("index", name)
		}
	}
}

// strand notes that writes to a column would no longer be found under its name.
func (t tableEditor) strand(id int) {
	t.changes("values", id)
	if c := t.columns[id]; c.preset != "" || c.fill != "" {
		t.changes("defaults", t.id)
	}
}

func (t tableEditor) renameColumn(id int, name string) {
	c := t.columns[id]
	t.touch(id)
	t.changes("name", t.id, name)
	t.changes("name", t.id, c.name)
	t.alter("RENAME %s TO %s", c.name, name)
	c.name = name
	t.columns[id] = c
}

func (t tableEditor) dropColumn(id int) {
	t.touch(id)
	t.strand(id)
	t.alter("DROP %s", t.columns[id].name)
	delete(t.columns, id)
	maps.DeleteFunc(t.indexes, func(_ string, column int) bool { return column == id })
}

// rewrite notes a change that the other side's rows and columns need not survive.
func (t tableEditor) rewrite() {
	t.changes("rows", t.id)
	t.changes("definition", t.id)
}

func (t tableEditor) alterColumn(id int) {
	c := t.columns[id]
	switch t.IntN(9) {
	case 0:
		t.dropColumn(id)
	case 1:
		t.renameColumn(id, fmt.Sprint("c", t.next()))
	case 2: // two trade names
		if other := t.among(sorted(t.columns)); other != id {
			name := t.columns[other].name
			t.strand(id)
			t.strand(other)
			t.renameColumn(id, "aside")
			t.renameColumn(other, c.name)
			t.renameColumn(id, name)
		}
	case 3, 4: // a filled copy takes its name
		copied := t.addColumn(fmt.Sprint("c", t.next()), "")
		t.sql("UPDATE %s SET %s = %s::int + 1", t.name, t.columns[copied].name, c.name)
		t.needs("rows", t.id)
		for key, row := range t.rows {
			row[copied] = calculate(row[id], func(n int) int { return n + 1 })
			t.changes("row", t.id, key)
		}
		if t.IntN(2) == 0 {
			t.dropColumn(id)
		} else {
			t.strand(id)
			t.renameColumn(id, fmt.Sprint("c", t.next()))
		}
		t.renameColumn(copied, c.name)
	case 5:
		c.preset = strconv.Itoa(t.next())
		t.columns[id] = c
		t.touch(id)
		t.alter("ALTER %s SET DEFAULT %s", c.name, literal(c.preset))
	case 6:
		if c.kind == "integer" { // main rewrites the table for this
			t.rewrite()
		}
		c.kind = cmp.Or(map[string]string{"integer": "bigint", "bigint": "bigint"}[c.kind], "text")
		t.columns[id] = c
		t.touch(id)
		t.alter("ALTER %s TYPE %s", c.name, c.kind)
	case 7:
		c.scale++
		t.columns[id] = c
		for _, row := range t.rows {
			row[id] = calculate(row[id], func(n int) int { return n + 1000 })
		}
		t.rewrite()
		t.alter("ALTER %s TYPE %s USING %[1]s::int + 1000", c.name, c.kind)
	case 8:
		name := fmt.Sprint("i", t.next())
		t.indexes[name] = id
		t.needs("column", id)
		t.needs("table's name", t.id)
		t.needs("definition", t.id)
		t.sql("CREATE INDEX %s ON %s (%s)", name, t.name, c.name)
	}
}

func calculate(value string, f func(int) int) string {
	n, err := strconv.Atoi(value)
	if err != nil {
		return ""
	}
	return strconv.Itoa(f(n))
}

func (t tableEditor) renameTable(name string) {
	t.changes("table's name", t.id)
	for index := range t.indexes {
		t.changes("index", index)
	}
	t.alter("RENAME TO %s", name)
	t.name = name
}

func (t tableEditor) alterTable() {
	switch t.IntN(5) {
	case 0:
		t.rewrite()
		t.sql("DROP TABLE %s", t.name)
		delete(t.model, t.id)
	case 1:
		t.renameTable(fmt.Sprint("t", t.next()))
	case 2:
		t.rewrite()
		t.keyKind = "bigint"
		t.alter("ALTER id TYPE bigint")
	case 3:
		t.needs("rows", t.id)
		for key := range t.rows {
			t.changes("row", t.id, key)
		}
		clear(t.rows)
		t.sql("TRUNCATE %s", t.name)
	case 4: // a filled copy takes its name
		copied := tableEditor{t.editor, &modelTable{keyless: t.keyless, keyKind: t.keyKind,
			columns: map[int]modelColumn{}, rows: map[int]map[int]string{}, indexes: map[string]int{}}, t.next()}
		copied.name = fmt.Sprint("t", copied.id)
		for key := range t.rows {
			copied.rows[key] = map[int]string{}
		}
		name, names := t.name, "id"
		for _, id := range sorted(t.columns) {
			column := t.next()
			copied.columns[column] = modelColumn{name: t.columns[id].name, kind: t.columns[id].kind}
			names += ", " + t.columns[id].name
			for key, row := range t.rows {
				copied.rows[key][column] = row[id]
			}
		}
		copied.create()
		t.sql("INSERT INTO %s SELECT %s FROM %s", copied.name, names, name)
		t.rewrite()
		t.renameTable(fmt.Sprint("t", t.next()))
		copied.renameTable(name)
	}
}
