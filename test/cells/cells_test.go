package cells

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

// The model of cells knows a row by a tag that nothing updates, where Tine has only its key. So it can say what each side did to
// each cell, across changes of key and of columns, and it judges every merge and revert by that.

// cellTable is a state of the table: each row's values by column, by its tag. A null is empty.
type cellTable struct {
	columns []string
	rows    map[string]map[string]string
}

func (h *history) read(b client.Branch) cellTable {
	result := h.run(b, `SELECT * FROM (SELECT) one LEFT JOIN t ON true`)
	table := cellTable{rows: map[string]map[string]string{}}
	for _, field := range result.FieldDescriptions {
		table.columns = append(table.columns, field.Name)
	}
	for _, values := range result.Rows {
		row := map[string]string{}
		for i, value := range values {
			row[table.columns[i]] = string(value)
		}
		h.require(table.rows[row["tag"]] == nil, "%s has two keys", row["tag"])
		table.rows[row["tag"]] = row
	}
	delete(table.rows, "")
	return table
}

// edit makes some changes in a branch.
func (h *history) edit(who string, b client.Branch, changes int) {
	for range changes {
		before := h.read(b)
		sql := h.statement(before)
		h.note("%s: %s", who, sql)
		h.run(b, sql)
		for tag, row := range h.read(b).rows {
			h.hasMoved[tag] = h.hasMoved[tag] || before.rows[tag] != nil && before.rows[tag]["id"] != row["id"]
		}
	}
}

func (h *history) statement(now cellTable) string {
	var used, free []int
	for _, id := range h.Perm(h.keys) {
		if slices.ContainsFunc(slices.Collect(maps.Values(now.rows)), func(row map[string]string) bool { return row["id"] == fmt.Sprint(id) }) {
			used = append(used, id)
		} else {
			free = append(free, id)
		}
	}
	insert := func(id int) string {
		return fmt.Sprintf(`INSERT INTO t (id, tag) VALUES (%d, '%s');`, id, h.fresh("r"))
	}
	move := func(from, to int) string { return fmt.Sprintf(`UPDATE t SET id = %d WHERE id = %d;`, to, from) }
	remove := func(id int) string { return fmt.Sprintf(`DELETE FROM t WHERE id = %d;`, id) }
	add := func(filler string) string {
		return fmt.Sprintf(`ALTER TABLE t ADD %[1]s varchar(40) DEFAULT %[2]s; ALTER TABLE t ALTER %[1]s DROP DEFAULT`, h.fresh("c"), filler)
	}
	switch {
	case len(used) < 2:
		return insert(free[0])
	case len(free) == 0:
		return remove(used[0])
	case len(now.columns) == 2:
		return add("gen_random_uuid()")
	}
	column := now.columns[2+h.IntN(len(now.columns)-2)]
	update := fmt.Sprintf(`UPDATE t SET %s = '%s' WHERE id = %d;`, column, h.fresh("v"), used[0])
	all := []string{
		update, update, update + move(used[0], free[0]), insert(free[0]), remove(used[0]), move(used[0], free[0]),
		move(used[0], free[0]) + insert(used[0]), remove(used[0]) + move(used[1], used[0]),
		move(used[0], free[0]) + move(used[1], used[0]) + move(free[0], used[1]),
		add("gen_random_uuid()"), add("'filler'"), fmt.Sprintf(`ALTER TABLE t ALTER %s TYPE varchar(%d)`, column, 40+h.made),
		`ALTER TABLE t DROP ` + column, `ALTER TABLE t DROP ` + now.columns[len(now.columns)-1],
	}
	return all[h.IntN(len(all))]
}

// land answers each conflict over a row with theirs, and judges what then lands. It returns the merge's id, or zero if it is refused.
func (h *history) land(what string, target client.Branch, base, ours cellTable, try func([]api.Choice) (api.MergeReply, error)) uint64 {
	h.pause()
	theirs := h.read(target)
	var choices []api.Choice
	var named []string
	for {
		reply, err := try(choices)
		h.require(err == nil || branch.ErrUnsupported.Is(err), "%s fails: %v", what, err)
		if reply.Landed {
			result := h.read(target)
			h.note("%s lands: %v", what, result.rows)
			h.judge(cellSides{base, ours, theirs, result}, named, what != "merge")
			return reply.ID
		}
		settled := err == nil
		for _, conflict := range reply.Conflicts {
			h.note("%s conflicts at %s: %s", what, conflict.Key, conflict.Detail)
			var key struct{ ID json.Number }
			settled = settled && json.Unmarshal([]byte(conflict.Key), &key) == nil
			h.require(!slices.Contains(choices, api.Choice{Conflict: conflict.ID, Take: branch.Theirs}), "theirs does not settle it")
			choices, named = append(choices, api.Choice{Conflict: conflict.ID, Take: branch.Theirs}), append(named, string(key.ID))
		}
		if !settled {
			h.note("%s is refused: %v", what, err)
			require.Equal(h.t, theirs, h.read(target))
			return 0
		}
	}
}

type cellSides struct{ base, ours, theirs, result cellTable }

// judge holds a landing to a three-way merge of cells. A row with a key that a conflict named may instead stay as the target had it.
func (h *history) judge(s cellSides, named []string, revert bool) {
	for _, side := range []cellTable{s.ours, s.theirs, s.result} {
		for tag := range side.rows {
			base, ours, theirs, got := s.base.rows[tag], s.ours.rows[tag], s.theirs.rows[tag], s.result.rows[tag]
			kept := slices.Contains(named, base["id"]) || slices.Contains(named, ours["id"])
			want := ours != nil && (theirs != nil || base == nil) || theirs != nil && base == nil
			h.require((got != nil) == want || kept && (got != nil) == (theirs != nil), "row %s is %v", tag, got)
			for column, value := range got {
				was, inBase := base[column]
				our, inOurs := ours[column]
				their, inTheirs := theirs[column]
				var right bool
				switch {
				case inTheirs && (!inOurs || inBase && our == was):
					right = value == their
				case inTheirs:
					right = value == our && (their == was || their == our) || value == their && kept
				case inOurs: // in a merge, a row that a choice keeps under another key may get the filler
					right = value == our || kept && !revert && (theirs["id"] != ours["id"] || h.hasMoved[tag])
				default:
					right = value == "" || value == "default" || value == "filler" && (!revert || slices.Contains(s.theirs.columns, column)) || !s.ours.holds(column, value) && !s.theirs.holds(column, value)
				}
				h.require(right, "row %s has %q in %s, from base %v, ours %v and theirs %v", tag, value, column, base, ours, theirs)
			}
		}
		for _, column := range side.columns {
			in := func(t cellTable) bool { return slices.Contains(t.columns, column) }
			h.require(in(s.result) == (in(s.ours) && in(s.theirs) || !in(s.base) && (in(s.ours) || in(s.theirs))), "the columns are %v", s.result.columns)
		}
	}
}

func (t cellTable) holds(column, value string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.rows)), func(row map[string]string) bool { return row[column] == value })
}

func (h *history) create() {
	create := `CREATE TABLE t (id int PRIMARY KEY, tag text, own varchar(40), flag varchar(40) DEFAULT 'default');`
	if h.seed%5 == 0 {
		create = strings.TrimSuffix(create, ";") + ` PARTITION BY RANGE (id);
			CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (3); CREATE TABLE high PARTITION OF t DEFAULT;`
	}
	h.run(h.main, create+`INSERT INTO t SELECT id, 'first' || id, 'own' || id, 'set' FROM generate_series(1, `+fmt.Sprint(h.keys/2+1)+`) id`)
}

// playCells has both sides change the table, merges them, changes the target again, and reverts the merge and that revert.
func playCells(h *history) {
	h.create()
	source, target := h.Fork(h.t, "main"), h.main
	switch h.seed % 4 {
	case 0:
		source, target = target, source
	case 1:
		target = source
		h.edit("target", target, 2)
		source = h.Fork(h.t, target.Name)
	}
	base := h.read(source)
	h.edit("source", source, 1+h.IntN(3))
	h.edit("target", target, h.IntN(3))
	before := h.read(target)
	request := api.MergeRequest{Branch: source.Name, Into: target.Name, Combine: h.IntN(2) == 0, KeepSeconds: new(keepSeconds)}
	id := h.land("merge", target, base, h.read(source), func(choices []api.Choice) (api.MergeReply, error) {
		request.Choices = choices
		return h.Client.Merge(h.t.Context(), request)
	})
	for _, what := range []string{"revert", "second revert"} {
		if id == 0 || source.Name == h.main.Name { // a fork cannot revert main's work
			break
		}
		after := h.read(target)
		h.Relocate(h.t, target.Name)
		h.edit("target", target, h.IntN(3))
		ours := before
		before = h.read(target)
		id = h.land(what, target, after, ours, func(choices []api.Choice) (api.MergeReply, error) {
			return h.Client.Revert(h.t.Context(), api.RevertRequest{Merge: id, Choices: choices, KeepSeconds: new(map[string]float64{"revert": keepSeconds}[what])})
		})
	}
}

// playRounds has main and a fork change the table again and again. In between the fork lands, takes main, or goes on in a fresh fork of it.
// That ends with the first choice, after which the two have no one base.
func playRounds(h *history) {
	h.create()
	fork := h.Fork(h.t, "main")
	base := h.read(fork)
	for range 4 {
		h.edit("fork", fork, 1+h.IntN(2))
		h.edit("main", h.main, h.IntN(2))
		source, target, way := fork, h.main, []string{"lands", "lands", "takes main", "moves on"}[h.IntN(4)]
		switch way {
		case "takes main":
			source, target = h.main, fork
		case "moves on":
			fork = h.Fork(h.t, "main")
			target = fork
		}
		h.note("the fork %s", way)
		ours, chose := h.read(source), false
		id := h.land("merge", target, base, ours, func(choices []api.Choice) (api.MergeReply, error) {
			chose = choices != nil
			return h.Client.Merge(h.t.Context(), api.MergeRequest{Branch: source.Name, Into: target.Name, Choices: choices, Combine: true, KeepSeconds: new(0.0)})
		})
		if id == 0 || chose {
			return
		}
		base = ours
		if way == "moves on" {
			base = h.read(h.main)
		}
	}
}

// playCrowded is playCells with so few keys that the two sides mostly meet.
func playCrowded(h *history) {
	h.keys = 3
	playCells(h)
}
