package main

// Webs in which some merges leave things out, by exclude or since, and are followed by merges in every direction.

import "slices"

// leaveOut makes many merges partial. A base from which the target descends would seldom leave anything out.
func (w *webOf) leaveOut(source, target *member, req, ev M) {
	switch rand.IntN(4) {
	case 0:
		var exclusions []M
		var prefixes []string // of the cells that they name
		for range 1 + rand.IntN(2) {
			file, object := sf("%d", rand.IntN(flatFiles)), sf("o%d", rand.IntN(4))
			e := pick([][3]string{
				{"rows", in("@r"), "r"},
				{"files", w.dir() + file, "f/" + file}, {"files", w.dir() + "*", "f"},
				{"objects", w.dir() + object, object}, {"objects", w.dir(), "o"},
			})
			exclusions, prefixes = append(exclusions, M{"store": e[0], "name": e[1]}), append(prefixes, e[2])
		}
		req["exclude"], ev["exclude"] = exclusions, prefixes
	case 1, 2:
		bases := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool {
			return m == target || target.descendsFrom(m) || !source.descendsFrom(m) && (!m.snapshot || m.parent != source)
		})
		if len(bases) > 0 {
			base := pick(bases)
			req["since"], ev["since"], ev["of_snapshot"] = base.Name, base.Name, base.snapshot
		}
	}
}

func (m *member) descendsFrom(other *member) bool {
	return m.parent != nil && (m.parent == other || m.parent.descendsFrom(other))
}

func parts() {
	main := open("main")
	must(main.once(in(webSchema)))
	m := main.ownMount()
	defer m.close()
	for _, hasMain := range []bool{true, false, false} {
		loop("part", func() { weave(m.dir, "rrfo", hasMain, 0, 7) })
	}
	await()
}
