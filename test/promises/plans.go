package main

// Main, a fork and its child change a table that is large enough for main's plan to choose each query's form, and for an added index
// to be built at once. One client makes every change, exactly once, and so knows each answer.

import (
	"cmp"
	"maps"
	"slices"
)

const jobCount, jobRanks, jobTags = 24_000, 100_003, 997

type job struct{ id, rank, tag int }

func newJob(id int) job { return job{id, id * 7919 % jobRanks, id % jobTags} }

// A board is a branch, and the jobs that it must have.
type board struct {
	*branch
	jobs map[int]job
}

func (b *board) fork() *board {
	child, _, _ := fork(b.Name, run+"-j"+nonce())
	return &board{child, maps.Clone(b.jobs)}
}

func (b *board) fill(from, to int) {
	must(b.once(in("INSERT INTO @job SELECT g, g * 7919 %% %d, g %% %d FROM generate_series(%d, %d) g ON CONFLICT DO NOTHING", jobRanks, jobTags, from, to)))
	for id := from; id <= to; id++ {
		b.jobs[id] = cmp.Or(b.jobs[id], newJob(id))
	}
}

func (b *board) change() {
	from, by := 1+rand.IntN(jobCount-400), 1+rand.IntN(jobRanks)
	to := from + rand.IntN(400)
	switch rand.IntN(4) {
	case 0:
		b.fill(from, to)
	case 1:
		if b.Name != "main" { // which must stay large
			taken := b.sorted(byRank)[200].rank
			must(b.once(in("DELETE FROM @job WHERE rank < %d", taken)))
			maps.DeleteFunc(b.jobs, func(_ int, j job) bool { return j.rank < taken })
		}
	default:
		must(b.once(in("UPDATE @job SET rank = (rank + %d) %% %d, tag = (tag + %[1]d) %% %[3]d WHERE id BETWEEN %d AND %d", by, jobRanks, jobTags, from, to)))
		for id := from; id <= to; id++ {
			if j, has := b.jobs[id]; has {
				b.jobs[id] = job{id, (j.rank + by) % jobRanks, (j.tag + by) % jobTags}
			}
		}
	}
}

func byRank(a, b job) int { return cmp.Or(a.rank-b.rank, a.id-b.id) }
func byTag(a, b job) int  { return cmp.Or(a.tag-b.tag, a.id-b.id) }

func (b *board) sorted(order func(a, b job) int) []job {
	return slices.SortedFunc(maps.Values(b.jobs), order)
}

func (b *board) expect(form, query string, want []string) {
	s := now()
	emit(M{"k": "plan answer", "what": form, "on": b.Name, "s": s, "query": query, "got": append([]string{}, b.query(query)...), "want": want})
}

// expectRows wants the first twenty of some jobs that pass a test.
func (b *board) expectRows(form, clauses string, jobs []job, test func(job) bool) {
	want := []string{}
	for _, j := range jobs {
		if len(want) < 20 && test(j) {
			want = append(want, sf("%d %d %d", j.id, j.rank, j.tag))
		}
	}
	b.expect(form, in("SELECT j.id || ' ' || j.rank || ' ' || j.tag FROM @job j %s LIMIT 20", clauses), want)
}

func (b *board) ask() {
	ranked, tagged := b.sorted(byRank), b.sorted(byTag)
	some, tags := pick(ranked), 0
	joined := map[int]bool{}
	for _, j := range ranked {
		tags += j.tag
		joined[j.tag] = joined[j.tag] || j.rank == some.rank
	}
	b.expectRows("a queue's head", "ORDER BY rank, id", ranked, func(job) bool { return true })
	b.expectRows("a page", sf("WHERE rank > %d ORDER BY rank, id", some.rank), ranked, func(j job) bool { return j.rank > some.rank })
	b.expectRows("a lookup by the added index", sf("WHERE tag = %d ORDER BY id", some.tag), tagged, func(j job) bool { return j.tag == some.tag })
	b.expectRows("a page of the added index", sf("WHERE tag > %d ORDER BY tag, id", some.tag), tagged, func(j job) bool { return j.tag > some.tag })
	b.expectRows("a join", in("JOIN @job k ON k.tag = j.tag WHERE k.rank = %d GROUP BY j.id, j.rank, j.tag ORDER BY j.rank, j.id", some.rank), ranked, func(j job) bool { return joined[j.tag] })
	b.expect("the ends of an index", in("SELECT min(rank) || ' ' || max(rank) FROM @job"), []string{sf("%d %d", ranked[0].rank, ranked[len(ranked)-1].rank)})
	b.expect("a scan", in("SELECT count(*) || ' ' || sum(tag) FROM @job"), []string{sf("%d %d", len(ranked), tags)})
}

func (b *board) work(main *board) {
	for range 2 {
		main.change()
		b.change()
		b.change()
		b.ask()
		nap(1000)
	}
}

func plans() {
	main := &board{open("main"), map[int]job{}}
	must(main.once(in("CREATE TABLE @job (id int PRIMARY KEY, rank int NOT NULL, tag int NOT NULL); CREATE INDEX ON @job (rank, id)")))
	main.fill(1, jobCount)
	must(main.exec(in("ANALYZE @job")))
	loop("plans", func() {
		b := main.fork()
		defer b.discard()
		defer b.close()
		b.change()
		must(b.once(in("CREATE INDEX ON @job (tag, id)")))
		b.work(main)
		child := b.fork()
		defer child.discard()
		defer child.close()
		b.change()
		child.work(main)
		nap(8000)
	})
	await()
}
