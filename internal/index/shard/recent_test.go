package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

func TestMainsChangesBetweenAnyTwoCutsNeedNoScan(t *testing.T) {
	home, kv := Home{Shard: branch.MainShard, Shards: 1}, consensus.NewMemory()
	s, random := &script{State: State{kv, home}, machine: New(home), kv: kv}, rand.New(rand.NewPCG(1, 0))
	var cuts []Cut
	reclaim := func(forget branch.Version) {
		if plan := s.PlanRetain(branch.Version(s.version), cuts); plan != nil {
			require.NoError(t, s.apply(Command{Retain: plan}).Err)
		}
		for sweep := (&Sweep{Forget: forget, Recent: true}); s.NeedsSweep(sweep); {
			s.apply(Command{Sweep: sweep})
		}
	}
	listed := func() (n int) {
		for range s.under(byAge.key()) {
			n++
		}
		return n
	}
	reclaim(0)
	const keys = 60
	for range 1500 {
		write := Version{Key: fmt.Sprint(string(rune(Files)), random.IntN(keys)), Data: []byte("x")[:min(random.IntN(4), 1)]}
		require.NoError(t, s.apply(Command{Commit: &Commit{Branch: branch.Main, Attempt: s.version, Base: s.Branch(branch.Main).Head, Writes: []Version{write}}}).Err)
		switch n := random.IntN(20); {
		case n == 0:
			cuts = append(cuts, Cut{Branch: branch.Main, At: branch.Version(s.version)})
		case n == 1 && len(cuts) > 3:
			i := random.IntN(len(cuts))
			cuts = slices.Delete(cuts, i, i+1)
		case n == 2:
			reclaim(branch.Version(random.Uint64N(s.version) + s.version/2))
			require.LessOrEqual(t, listed(), keys)
		case len(cuts) > 1:
			i := random.IntN(len(cuts) - 1)
			q := &Query{Branch: branch.Main, Since: cuts[i].At, At: cuts[i+1+random.IntN(len(cuts)-i-1)].At}
			var want []string
			for v := range s.Scan(branch.Main, "", string(rune(Spaces)), q.At) {
				if v.From > q.Since {
					want = append(want, v.Key)
				}
			}
			got, ok := s.mainsKeys(s.Branch(branch.Main).Head, q)
			require.True(t, ok)
			require.Subset(t, got, want)
		}
	}
	require.NotZero(t, listed())
	cuts = nil
	reclaim(branch.Version(s.version))
	require.Zero(t, listed())
}
