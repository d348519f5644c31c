package sql

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// ledgerWrite adds or removes copies of one row.
type ledgerWrite struct {
	value, copies int
	undoes        []*ledgerWrite // for a DELETE, those whose sum it removed
}

type ledgerWrites = map[*ledgerWrite]bool

// ledgerBranch holds the sum of the writes in its history. No merge offers it those that it has declined.
type ledgerBranch struct {
	client.Branch
	writes, declined, inherited ledgerWrites
	parent                      *ledgerBranch
}

const ledgerValues = 3

func copiesOf(writes ledgerWrites) []int {
	copies := make([]int, ledgerValues)
	for w := range writes {
		copies[w.value] += w.copies
	}
	return copies
}

// Branches write a table with no key, and merge in every direction, with exclusions, since and reverts.
// Each write must arrive once, and a row is a conflict only for one of the reasons that the manual gives.
func TestRandomLedgers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*mergeSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			prepare(t, `CREATE TABLE trail (n int)`)
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			branches := []*ledgerBranch{{Branch: shared.Branch(t, "main"), writes: ledgerWrites{}, declined: ledgerWrites{}}}
			for range 60 {
				b, other := branches[random.IntN(len(branches))], branches[random.IntN(len(branches))]
				switch n := random.IntN(12); {
				case len(branches) < 3 || n == 0 && len(branches) < 6:
					branches = append(branches, &ledgerBranch{shared.Fork(t, b.Name), maps.Clone(b.writes), maps.Clone(b.declined), maps.Clone(b.writes), b})
					t.Log(branches[len(branches)-1].Name, "is forked from", b.Name)
				case n == 1 && b.Name != "main":
					t.Log(b.Name, "is discarded")
					require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
					branches = slices.DeleteFunc(branches, func(live *ledgerBranch) bool { return live == b })
				case n < 6:
					b.write(t, random.IntN(ledgerValues), random.IntN(3) == 0)
				case b != other:
					how := []string{"whole", "whole", "whole", "since", "since", "excluding", "reverting"}[random.IntN(7)]
					if how == "since" && slices.Index(branches, other.parent) <= 0 || seed%2 == 1 {
						how = "whole"
					}
					b.take(t, other, how)
				}
			}
		})
	}
}

func (b *ledgerBranch) write(t *testing.T, value int, remove bool) {
	statement, write := fmt.Sprintf(`INSERT INTO trail VALUES (%d)`, value), ledgerWrite{value: value, copies: 1}
	if remove {
		statement, write.copies = fmt.Sprintf(`DELETE FROM trail WHERE n = %d`, value), -copiesOf(b.writes)[value]
		write.undoes = slices.DeleteFunc(slices.Collect(maps.Keys(b.writes)), func(w *ledgerWrite) bool { return w.value != value || write.copies == 0 })
	}
	t.Log(b.Name, statement, write.copies)
	change(t, b.Branch, statement)
	b.writes[&write] = true
}

func (b *ledgerBranch) take(t *testing.T, source *ledgerBranch, how string) {
	request := api.MergeRequest{Branch: source.Name, Into: b.Name}
	var since ledgerWrites
	switch how {
	case "since":
		request.Since, since = source.parent.Name, source.inherited
	case "excluding":
		request.Exclude = excluding("trail").Exclude
	case "reverting":
		request.KeepSeconds = new(60.0)
	}
	brought, withheld, merged := ledgerWrites{}, false, maps.Clone(b.writes)
	for w := range source.writes {
		if !b.writes[w] && !b.declined[w] && !since[w] {
			brought[w] = true
		}
		withheld = withheld || !b.writes[w] && !brought[w]
	}
	if how != "excluding" {
		maps.Copy(merged, brought)
	}
	reply, err := shared.Client.Merge(t.Context(), request)
	require.NoError(t, err)
	t.Log(b.Name, "takes", source.Name, how, reply.Landed)
	for _, c := range reply.Conflicts {
		switch {
		case strings.HasPrefix(c.Detail, "main took this change") && (withheld || b.wroteApartFrom(source)):
		case withheld && (strings.Contains(c.Detail, "left out the opposite") || strings.Contains(c.Detail, "main's writes would bring it")):
		default:
			require.Negative(t, slices.Min(copiesOf(merged)), "%s: %s", c.Key, c.Detail)
		}
	}
	if reply.Landed {
		for w := range source.declined {
			b.declined[w] = b.declined[w] || how != "since" && source.declined[w]
		}
		b.writes = merged
		b.cancelDeclined(brought)
		if how != "since" {
			maps.Copy(b.declined, brought) // if it lacks them
		}
		if how == "reverting" && b.parent == nil { // nothing here says whether a merge into a branch has brought only its descendants' work
			b.revert(t, reply.ID, brought)
		}
		maps.DeleteFunc(b.declined, func(w *ledgerWrite, _ bool) bool { return b.writes[w] })
	}
	var want []string
	for value, copies := range copiesOf(b.writes) {
		require.GreaterOrEqual(t, copies, 0)
		want = append(want, slices.Repeat([]string{fmt.Sprintf("(%d)", value)}, copies)...)
	}
	requireRows(t, b.Branch, `TABLE trail`, strings.Join(want, " "))
}

// cancelDeclined lets a copy that the branch has left out cancel its own removal, if that has landed. It must not cost another copy.
func (b *ledgerBranch) cancelDeclined(brought ledgerWrites) {
	for removal := range brought {
		for _, w := range removal.undoes {
			if b.writes[removal] && b.declined[w] {
				b.writes[w] = true
			}
		}
	}
}

// revert undoes the last merge, by a write of its own.
func (b *ledgerBranch) revert(t *testing.T, id uint64, brought ledgerWrites) {
	reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: id})
	require.NoError(t, err)
	require.True(t, reply.Landed, "%s", reply.Conflicts)
	for value, copies := range copiesOf(brought) {
		b.writes[&ledgerWrite{value: value, copies: -copies}] = true
	}
}

// wroteApartFrom reports whether the branch has writes that another lacks.
func (b *ledgerBranch) wroteApartFrom(other *ledgerBranch) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(b.writes)), func(w *ledgerWrite) bool { return !other.writes[w] })
}

func TestEntriesThatWereLeftOutDoNotComeByWayOfMain(t *testing.T) {
	for _, route := range []string{"main", "a later fork", "a fork that took main"} {
		t.Run(route, func(t *testing.T) {
			prepare(t, `CREATE TABLE trail (n int); CREATE TABLE other (n int)`)
			main, work, target, source := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, work, `INSERT INTO trail VALUES (1)`)
			landsWith(t, work, target, excluding("trail"))
			landsIn(t, work, main)
			change(t, work, `INSERT INTO trail VALUES (2)`)
			landsIn(t, work, main)
			change(t, main, `INSERT INTO trail VALUES (3); INSERT INTO other VALUES (1)`)
			switch route {
			case "main":
				source = main
			case "a later fork":
				source = shared.Fork(t, "main")
			default:
				landsIn(t, main, source)
			}
			reply := settle(t, source, target, "theirs")
			require.True(t, reply.Landed, "%v", reply.Conflicts)
			requireRows(t, target, `TABLE trail`, "(2) (3)")
			requireRows(t, target, `TABLE other`, "(1)")
		})
	}
}

func TestTheRemovalOfACopyThatWasLeftOutCostsNoOther(t *testing.T) {
	prepare(t, `CREATE TABLE trail (n int)`)
	main, work, target := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, target, `INSERT INTO trail VALUES (1)`)
	change(t, work, `INSERT INTO trail VALUES (1)`)
	landsWith(t, work, target, excluding("trail"))
	landsIn(t, work, main)
	change(t, main, `DELETE FROM trail; INSERT INTO trail VALUES (2)`)
	landsIn(t, main, target)
	requireRows(t, target, `TABLE trail`, "(1) (2)")
}

func TestRowsThatWereExcludedDoNotComeWithMainsRewrite(t *testing.T) {
	for _, key := range []string{"", "PRIMARY KEY"} {
		t.Run(key, func(t *testing.T) {
			prepare(t, `CREATE TABLE trail (id int `+key+`, n int); CREATE TABLE other (n int)`)
			main, work, target := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, work, `INSERT INTO trail VALUES (1, 1); INSERT INTO other VALUES (1)`)
			reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: work.Name, Into: target.Name, Exclude: excluding("trail").Exclude})
			require.NoError(t, err)
			require.True(t, reply.Landed)
			landsIn(t, work, main)
			change(t, main, `ALTER TABLE trail ALTER n TYPE int8; ALTER TABLE other ADD u uuid DEFAULT gen_random_uuid()`)
			reply = tryInto(t, main, target)
			require.Len(t, reply.Conflicts, 1)
			require.Equal(t, "trail", reply.Conflicts[0].Table)
			require.True(t, settle(t, main, target, "ours").Landed)
			requireRows(t, target, `TABLE trail`, "(1,1)")
		})
	}
}

func TestADiffComparesTwoStatesOfALedger(t *testing.T) {
	for _, c := range []struct {
		name string
		play func(t *testing.T, main, fork client.Branch)
		want string
	}{
		{"its own writes", func(t *testing.T, main, fork client.Branch) {
			change(t, fork, `DELETE FROM t; INSERT INTO t VALUES (1), (5), (5)`)
			change(t, main, `INSERT INTO t VALUES (7)`)
		}, `deleted {"n":2}, added {"n":5}, added {"n":5}`},
		{"a removal that came from main and was reverted there", func(t *testing.T, main, fork client.Branch) {
			other := shared.Fork(t, "main")
			change(t, other, `DELETE FROM t WHERE n = 1`)
			merge := landsWith(t, other, main, api.MergeRequest{})
			landsIn(t, other, fork)
			takesBack(t, merge)
			landsIn(t, main, fork)
		}, ""},
		{"a row that it left out, and then wrote itself", func(t *testing.T, main, fork client.Branch) {
			change(t, main, `INSERT INTO t VALUES (3)`)
			landsWith(t, main, fork, excluding("t"))
			change(t, fork, `INSERT INTO t VALUES (3), (4)`)
		}, `added {"n":4}`},
		{"main's rows, and a column of its own", func(t *testing.T, main, fork client.Branch) {
			change(t, fork, `ALTER TABLE t ADD own int DEFAULT 8; INSERT INTO t VALUES (4)`)
			change(t, main, `INSERT INTO t VALUES (3)`)
			landsIn(t, main, fork)
		}, `added {"n":4,"own":8}`},
		{"main's rows and column", func(t *testing.T, main, fork client.Branch) {
			change(t, fork, `INSERT INTO t VALUES (4)`)
			change(t, main, `ALTER TABLE t ADD mains int DEFAULT 8; INSERT INTO t VALUES (3, 9); DELETE FROM t WHERE n = 1`)
			landsIn(t, main, fork)
		}, `added {"n":4,"mains":8}`},
		{"its column, which main has taken and written", func(t *testing.T, main, fork client.Branch) {
			change(t, fork, `ALTER TABLE t ADD own int DEFAULT 8; INSERT INTO t VALUES (4, 5)`)
			landsIn(t, fork, main)
			change(t, main, `INSERT INTO t VALUES (3, 9)`)
			landsIn(t, main, fork)
		}, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2)`)
			fork := shared.Fork(t, "main")
			c.play(t, shared.Branch(t, "main"), fork)
			diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: fork.Name})
			require.NoError(t, err)
			var listed []string
			for _, change := range diff.Changes {
				if change.Store == "rows" {
					listed = append(listed, fmt.Sprint(change.Op, " ", change.Key))
				}
			}
			require.Equal(t, c.want, strings.Join(listed, ", "))
		})
	}
}
