package main

// A merge of rows into main is reverted late: its source is gone, main has gone on writing, and reclaim has thinned what lay around it.
// One client makes every change, exactly once. reverts.py judges the record.

import (
	"maps"
	"time"
)

const entries, mergedEntries = 24, 8

// rewrite changes, adds or removes a row, and notes that in has.
func (b *branch) rewrite(id int, has map[int]string) {
	value := nonce()
	if _, exists := has[id]; exists && rand.IntN(4) == 0 {
		must(b.once(in("DELETE FROM @entry WHERE id = %d", id)))
		delete(has, id)
		return
	}
	must(b.once(in("INSERT INTO @entry VALUES (%d, '%s') ON CONFLICT (id) DO UPDATE SET v = excluded.v", id, value)))
	has[id] = value
}

func (b *branch) entries() []string {
	return b.query(in("SELECT id || ' ' || v FROM @entry /* %s */", nonce()))
}

// winner returns what main has once a fork that rewrote some rows has landed.
func winner(ids []int, before map[int]string, ev M) map[int]string {
	b, _, _ := fork("main", run+"-v"+nonce())
	defer b.discard()
	defer b.close()
	after := maps.Clone(before)
	for _, id := range ids {
		b.rewrite(id, after)
	}
	var reply outcome
	ev["merging"] = now()
	must(control("merge", M{"branch": b.Name, "request_id": nonce(), "keep_seconds": keepSeconds}, &reply, false))
	ev["merge"], ev["merged"] = reply.ID, reply.Landed
	return after
}

func revertLate(main *branch, has map[int]string) {
	ids, ev := rand.Perm(entries), M{"k": "late revert", "before": maps.Clone(has)}
	merged, others := ids[:mergedEntries], ids[mergedEntries:]
	after := winner(merged, has, ev)
	clear(has)
	maps.Copy(has, after)
	ev["after"] = after

	overwritten := []int{}
	if id := merged[0]; rand.IntN(3) == 0 {
		overwritten = append(overwritten, id)
		for range 3 { // so that there are values in between to reclaim
			has[id] = nonce()
			must(main.once(in("INSERT INTO @entry VALUES (%d, '%s') ON CONFLICT (id) DO UPDATE SET v = excluded.v", id, has[id])))
		}
	}
	for until := time.Now().Add(time.Duration(6+rand.IntN(14)) * time.Second); time.Now().Before(until) && working(); nap(600) {
		main.rewrite(pick(others), has)
	}

	var reply outcome
	ev["s"], ev["overwritten"], ev["later"] = now(), overwritten, maps.Clone(has)
	if err := refusable("revert", M{"merge": ev["merge"], "request_id": nonce(), "keep_seconds": 0}, &reply, rand.IntN(3) == 0); refused(err) {
		ev["declined"] = err.Error()
	} else {
		must(err)
	}
	ev["e"], ev["landed"], ev["conflicts"] = now(), reply.Landed, reply.Conflicts
	ev["got"] = main.entries()
	emit(ev)
}

func reverts() {
	main := open("main")
	must(main.once(in("CREATE TABLE @entry (id int PRIMARY KEY, v text)")))
	loop("revert", func() {
		has := map[int]string{}
		must(main.once(in("DELETE FROM @entry")))
		for range entries {
			main.rewrite(rand.IntN(entries), has)
		}
		revertLate(main, has)
	})
	await()
}
