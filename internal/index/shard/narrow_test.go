package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

func TestANarrowCutKeepsWhatItsRevertReadsAndLittleElse(t *testing.T) {
	home, kv := Home{Shard: branch.MainShard, Shards: 1}, consensus.NewMemory()
	s, random := &script{State: State{kv, home}, machine: New(home), kv: kv}, rand.New(rand.NewPCG(1, 0))
	const directories, files = 8, 8
	anyDirectory := func() string { return fmt.Sprint(string(rune(Files)), "d", random.IntN(directories)) }
	anyKey := func() string { return fmt.Sprint(anyDirectory(), "\x00", random.IntN(files)) }
	now, past := map[string]string{}, map[branch.Version]map[string]string{}
	write := func() string {
		key := anyKey()
		now[key] = fmt.Sprint(s.version)
		if random.IntN(6) == 0 {
			now[key] = "" // a deletion
		}
		commit := &Commit{Branch: branch.Main, Attempt: s.version, Base: s.Branch(branch.Main).Head, Writes: []Version{{Key: key, Data: []byte(now[key])}}}
		require.NoError(t, s.apply(Command{Commit: commit}).Err)
		return key
	}
	cut := func() branch.Version {
		past[branch.Version(s.version)] = maps.Clone(now)
		return branch.Version(s.version)
	}
	var forks []Cut
	var merges []Narrow
	wrote := map[branch.Version][]string{}
	reclaim := func(horizon branch.Version) {
		if plan := s.PlanRetain(horizon, forks, merges...); plan != nil {
			require.NoError(t, s.apply(Command{Retain: plan}).Err)
		}
		for sweep := (&Sweep{}); s.NeedsSweep(sweep); {
			s.apply(Command{Sweep: sweep})
		}
	}
	requireCut := func(at branch.Version, revert bool, exact func(key string) bool) {
		main := s.Branch(branch.Main)
		require.NoError(t, s.IntactFor(revert, branch.Main, &main, at))
		for key := range now {
			if v, found := s.Get(branch.Main, key, at); found {
				require.Equal(t, past[at][key], string(v.Data), "%q at %d", key, at)
			} else if exact(key) {
				require.Empty(t, past[at][key], "%q at %d", key, at)
			}
		}
	}
	for range 1200 {
		write()
		switch random.IntN(16) {
		case 0:
			forks = append(forks, Cut{Branch: branch.Main, At: cut()})
			forks = forks[max(0, len(forks)-2):]
		case 1, 2:
			n := Narrow{Before: cut(), Around: []string{anyKey(), anyDirectory()}[:random.IntN(3)], Wide: random.IntN(20) == 0}
			wrote[n.Before] = []string{write(), write()}
			n.After = cut()
			merges = append(merges, n)
		case 3:
			if len(merges) > 8 {
				i := random.IntN(len(merges))
				merges = slices.Delete(merges, i, i+1)
			}
		case 4:
			reclaim(branch.Version(s.version - min(s.version, random.Uint64N(4))))
			for _, fork := range forks {
				requireCut(fork.At, false, func(string) bool { return true })
			}
			for _, n := range merges {
				needs := func(key string) bool {
					directory, _, _ := strings.Cut(key, "\x00")
					return n.Wide || slices.Contains(wrote[n.Before], key) || slices.Contains(n.Around, key) || slices.Contains(n.Around, directory)
				}
				requireCut(n.Before, true, needs)
				requireCut(n.After, true, needs)
			}
		}
	}

	forks, merges = nil, slices.DeleteFunc(merges, func(n Narrow) bool { return n.Wide || len(n.Around) == 2 })
	write()
	reclaim(branch.Version(s.version))
	require.Greater(t, len(merges), 20)
	require.LessOrEqual(t, len(s.keysUnder(history.key())), len(merges)*(2*2+1), "two versions of each key that a merge wrote, and one around")
	main := s.Branch(branch.Main)
	require.ErrorIs(t, s.Intact(branch.Main, &main, merges[0].After), branch.ErrDiscarded, "to any reader but a revert")

	merges = nil
	reclaim(branch.Version(s.version))
	for _, table := range []table{history, narrows, around, aroundOf, pins, unpinned} {
		require.Empty(t, s.keysUnder(table.key()), "%c", table)
	}
}
