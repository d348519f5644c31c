package main

// What a web asks of the control API besides plain merges: diffs, --greatest, --after-merge, and choices that come too late.

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// qualify names a column for --greatest, and says which merge this one must follow, now and then wrongly. Others merge into main.
func (w *webOf) qualify(target *member, req, ev M) {
	if req["combine"] == true && rand.IntN(3) > 0 {
		req["greatest"], ev["greatest"] = []string{"grp"}, true
	}
	if target.Name != "main" && rand.IntN(4) == 0 {
		after := target.latest
		if rand.IntN(4) == 0 {
			after = pick(append([]uint64{0, after + 1}, target.merges...))
		}
		req["after_merge"], ev["after"] = after, after
	}
}

// void writes a row or object of the target's for which a side has been chosen. The request keeps that choice, and the judge is not told of it.
func (w *webOf) void(target *member, chosen map[string]string, ev M) {
	key := pick(slices.Sorted(maps.Keys(chosen)))
	n, err := strconv.Atoi(key[1:])
	switch {
	case err != nil || w.unsure[key]:
		return
	case key[0] == 'r':
		w.writeRow(target, "r", n)
	case key[0] == 'o':
		w.writeObject(target, key)
	default:
		return
	}
	ev["voided"] = M{key: chosen[key]}
	delete(chosen, key)
}

// diff records what is listed for each cell: the operation, and a row's values before and after.
func (w *webOf) diff(m, against *member) {
	type row struct {
		Grp     json.Number
		A, B, C string
	}
	var reply struct {
		Changes []struct {
			Store, Op, Table, Key string
			Before, After         *row
		}
	}
	got, s := map[string][][]string{}, now()
	must(control("diff", M{"branch": m.Name, "against": against.Name, "limit": 100_000}, &reply, false))
	for _, c := range reply.Changes {
		cell, listed := w.cell(conflict{Store: c.Store, Table: c.Table, Key: c.Key}), []string{c.Op}
		switch cell[0] {
		case 't':
			var key struct{ V string }
			must(json.Unmarshal([]byte(c.Key), &key))
			cell = "t" + key.V
		case 'r', 'g':
			for _, r := range []*row{c.Before, c.After} {
				value := ""
				if r != nil {
					value = strings.Join([]string{r.Grp.String(), r.A, r.B, r.C}, "|")
				}
				listed = append(listed, value)
			}
		case 's':
			listed = append(listed, c.Store)
		case '?':
			if strings.HasPrefix(w.dir(), c.Key+"/") { // the web's directory, or one above it
				continue
			}
		}
		got[cell] = append(got[cell], listed)
	}
	w.emit("diff", m, M{"s": s, "against": against.Name, "got": got})
}
