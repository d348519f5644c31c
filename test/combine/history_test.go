package combine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// project gives a desk a repository, and a row with a column for each of some of its file's lines.
func (d *desk) project() *desk {
	d.sh(repository)
	d.sql(`CREATE TABLE :T (id int PRIMARY KEY, c10 text, c20 text, c30 text, c40 text, c50 text); INSERT INTO :T VALUES (1, 10, 20, 30, 40, 50)`)
	return d
}

// work sets a line and its column, and commits.
func (d *desk) work(line int, text string) *desk {
	d.sh(fmt.Sprintf(`put %d %s; save %[2]s`, line, text))
	d.sql(fmt.Sprintf(`UPDATE :T SET c%d = '%s'`, line, text))
	return d
}

// requireHolds checks the row, the file and the history.
func (d *desk) requireHolds(values, subjects string) {
	d.t.Helper()
	require.Equal(d.t, values+"\n", d.sql(`SELECT concat_ws(' ', c10, c20, c30, c40, c50) FROM :T`))
	require.Equal(d.t, values+"\n", d.sh(`sed -n '10~10p' code | head -5 | xargs`))
	status, found := d.sound()
	require.Empty(d.t, status)
	require.Equal(d.t, subjects, found)
}

func (d *desk) into(target *desk, since string) api.MergeReply {
	d.t.Helper()
	reply := d.merge(api.MergeRequest{Into: target.Name, Since: since, Combine: true})
	require.True(d.t, reply.Landed, "%s", reply.Conflicts)
	return reply
}

func TestWinnersGoThroughFreshForks(t *testing.T) {
	main := onMain(t).project()
	prepared := main.fork().work(10, "prepared")
	for i, winner := range []*desk{prepared.fork().work(20, "one"), prepared.fork().work(30, "two")} {
		main.work(40, fmt.Sprint("early", i))
		trial := main.fork()
		require.Len(t, winner.into(trial, "").Joined, 3)
		main.work(50, fmt.Sprint("late", i))
		trial.into(main, "")
		require.Empty(t, winner.into(main, "").Joined)
	}
	main.requireHolds("prepared one two early1 late1", "early0 early1 first late0 late1 one prepared second two")
}

func TestSinceLeavesOutTheLinesColumnsAndCommitsOfItsBase(t *testing.T) {
	main := onMain(t).project()
	prepared := main.fork().work(10, "prepared")
	first, second := prepared.fork().work(20, "one"), prepared.fork().work(30, "two")
	first.into(main, prepared.Name)
	main.work(40, "engineer")
	second.into(main, prepared.Name)
	main.requireHolds("10 one two engineer 50", "engineer first one second two")
}

func TestSinceJoinsAgain(t *testing.T) {
	main := onMain(t).project()
	prepared := main.fork().work(10, "prepared")
	winner := prepared.fork()
	winner.work(20, "one").into(main, prepared.Name)
	main.work(40, "engineer")
	winner.work(30, "two").into(main, prepared.Name)
	winner.work(20, "20").into(main, prepared.Name)
	main.requireHolds("10 20 two engineer 50", "20 engineer first one second two")
	require.Len(t, main.merge(api.MergeRequest{Into: winner.Name, Combine: true}).Conflicts, 3, "a refresh would undo the ancestor's work")
}

func TestSinceJoinsAChangeOnTopOfAnExclusion(t *testing.T) {
	main := onMain(t).project()
	prepared := main.fork().work(10, "prepared")
	winner := prepared.fork().work(20, "one")
	request := api.MergeRequest{Into: main.Name, Since: prepared.Name, Combine: true, Exclude: []api.Exclusion{{Store: "rows", Name: main.area}}}
	require.True(t, winner.merge(request).Landed)
	winner.sql(`UPDATE :T SET c30 = 'two'`)
	request.Exclude = nil
	require.True(t, winner.merge(request).Landed)
	require.Equal(t, "10|one|two\n", main.sql(`SELECT c10, c20, c30 FROM :T`))
}

// Each side takes a merge that the other lacks.
func TestCrissCross(t *testing.T) {
	cross := func(t *testing.T) (main, prepared *desk) {
		main = onMain(t).project()
		prepared = main.fork().work(10, "prepared")
		early := prepared.fork()
		main.work(20, "engineer").into(prepared, "")
		early.into(main, "")
		return main, prepared
	}
	t.Run("new work joins", func(t *testing.T) {
		main, prepared := cross(t)
		winner := prepared.fork().work(30, "winner")
		main.work(40, "later")
		winner.into(main, "")
		main.requireHolds("prepared engineer winner later 50", "engineer first later prepared second winner")
	})
	t.Run("an undoing is not lost", func(t *testing.T) {
		main, prepared := cross(t)
		winner := prepared.fork().work(30, "winner")
		main.work(20, "20")
		require.Len(t, winner.merge(api.MergeRequest{Into: main.Name, Combine: true}).Conflicts, 3)
	})
	t.Run("two equal changes do not count as one", func(t *testing.T) { // each side may have taken one from a count
		for column, earlier := range map[string]string{"c10": "10", "c20": "20"} {
			main, prepared := cross(t)
			for _, side := range []*desk{main, prepared} {
				side.sql(fmt.Sprintf(`UPDATE :T SET %s = '%s'`, column, earlier))
			}
			conflicts := prepared.merge(api.MergeRequest{Into: main.Name, Combine: true}).Conflicts
			require.Len(t, conflicts, 1)
			require.Contains(t, conflicts[0].Detail, fmt.Sprintf("both sides changed %q", column))
		}
	})
}

// Both sides take a change from a branch that is neither of them, and one undoes it.
func TestBothSidesHaveTakenTheSameWork(t *testing.T) {
	for _, giver := range []string{"main", "a third branch"} {
		t.Run(giver, func(t *testing.T) {
			from := onMain(t).project()
			one, two := from.fork(), from.fork()
			if giver != "main" {
				from = from.fork()
			}
			from.work(10, "taken").into(one, "")
			from.work(20, "later").into(two, "")
			two.work(40, "two")
			one.work(10, "10").work(30, "one").into(two, "")
			two.requireHolds("10 later one two 50", "10 first later one second taken two")
		})
	}
}

// The cut that both sides took last has left out a change which they both have, and which one of them undoes.
func TestACutThatLeftSharedWorkOutIsNoBase(t *testing.T) {
	main := onMain(t).project()
	one, two, last, first := main.fork(), main.fork(), main.fork(), main.fork()
	first.sql(`UPDATE :T SET c10 = 'first'`)
	require.True(t, first.merge(api.MergeRequest{Into: last.Name, Exclude: []api.Exclusion{{Store: "rows", Name: main.area}}}).Landed)
	for _, side := range []*desk{one, two} {
		first.into(side, "")
		last.into(side, "")
	}
	one.sql(`UPDATE :T SET c10 = '10'`)
	two.sql(`UPDATE :T SET c20 = 'two'`)
	require.True(t, one.merge(api.MergeRequest{Into: two.Name, Combine: true}).Landed)
	require.Equal(t, "10|two\n", two.sql(`SELECT c10, c20 FROM :T`), "the undoing is kept")
}

func TestAJoinIsReverted(t *testing.T) {
	main := onMain(t).project()
	winner := main.fork().work(10, "winner")
	main.work(20, "engineer")
	joined := winner.merge(api.MergeRequest{Into: main.Name, Combine: true, KeepSeconds: new(60.0)})
	require.True(t, joined.Landed, "%s", joined.Conflicts)
	shared.Tine(t, "revert", fmt.Sprint(joined.ID))
	main.requireHolds("10 engineer 30 40 50", "engineer first second")
}

func TestAPlainMergeFollowsCombinedOnes(t *testing.T) {
	main := onMain(t).project()
	source := main.fork().work(10, "draft")
	source.sh(`put 10 final; git commit -qam final --amend`)
	source.sql(`UPDATE :T SET c10 = 'final'`)
	main.work(20, "engineer")
	source.into(main, "")
	main.into(source, "")
	require.Empty(t, source.work(30, "more").merge(api.MergeRequest{}).Conflicts)
	main.requireHolds("final engineer more 40 50", "engineer final first more second")
}
