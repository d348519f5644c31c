package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

func TestAMergesStepsKeepTheirBlobsJustAsLongAsTheyMayLand(t *testing.T) {
	home, kv := Home{Shard: branch.MainShard, Shards: 1}, consensus.NewMemory()
	s := &script{State: State{kv, home}, machine: New(home), kv: kv}
	blobs := []blob.ID{blob.NewID(2, 10), blob.NewID(2, 10), blob.NewID(2, 10)}
	version := func(n int) []Version {
		return []Version{{Key: fmt.Sprint(string(rune(Objects)), n), Data: []byte("x"), Blobs: blobs[n : n+1]}}
	}
	send := func(merge branch.MergeID, attempt uint64, n int) error {
		return s.apply(Command{Part: &Part{Branch: branch.Main, Merge: merge, Attempt: attempt, Number: n, Writes: version(n), Step: true}}).Err
	}
	stage := func(merge branch.MergeID, attempt uint64) error {
		return s.apply(Command{Commit: &Commit{Branch: branch.Main, Merge: merge, Attempt: attempt, Base: Latest, Steps: 2, Writes: version(2)}}).Err
	}
	requireReferences := func(want ...uint64) {
		t.Helper()
		for sweep := (&Sweep{}); s.NeedsSweep(sweep); {
			s.apply(Command{Sweep: sweep})
		}
		require.Equal(t, want, []uint64{s.ref(blobs[0]).versions, s.ref(blobs[1]).versions, s.ref(blobs[2]).versions})
	}

	require.NoError(t, send(1, 1, 0))
	require.ErrorIs(t, stage(1, 1), ErrConflict, "a step is missing")
	require.NoError(t, send(1, 1, 1))
	require.NoError(t, send(1, 1, 1))
	require.NoError(t, stage(1, 1))
	requireReferences(1, 1, 1)
	s.apply(Command{Unstage: &MergeStep{Target: branch.Main, ID: 1}})
	require.Error(t, send(1, 1, 0))
	requireReferences(0, 0, 0)

	for attempt := uint64(2); attempt <= 3; attempt++ {
		require.NoError(t, send(2, attempt, 0))
		require.NoError(t, send(2, attempt, 1))
		require.NoError(t, stage(2, attempt))
	}
	landing := &MergeStep{Target: branch.Main, ID: 2}
	s.apply(Command{Close: landing})
	require.True(t, s.apply(Command{Reveal: landing}).More)
	require.NoError(t, send(2, 3, 0), "late")
	requireReferences(3, 2, 1)
	require.True(t, s.apply(Command{Reveal: landing}).More)
	require.Len(t, s.apply(Command{Reveal: landing}).Stepped, 2)
	requireReferences(1, 1, 1)
	require.Empty(t, s.keysUnder(steps.key()))
	for n := range blobs {
		_, found := s.Get(branch.Main, version(n)[0].Key, Latest)
		require.True(t, found)
	}
}
