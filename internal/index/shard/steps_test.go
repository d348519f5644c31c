package shard

import (
	"fmt"
	"slices"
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

// applyAs applies a command as one that was logged in an earlier format.
func (s *script) applyAs(format byte, c Command) Result {
	data := slices.Concat(c.Encode()...)
	data[0] = format
	s.version++
	defer s.machine.Finish(s.kv)
	return s.machine.Apply(s.kv, s.version, data).(Result)
}

func TestAMergeThatFormat6StagedInStepsIsRevealedWhole(t *testing.T) {
	for _, revealer := range []byte{6, format} {
		home, kv := Home{Shard: branch.MainShard, Shards: 1}, consensus.NewMemory()
		s := &script{State: State{kv, home}, machine: New(home), kv: kv}
		version := func(n int) []Version {
			return []Version{{Key: fmt.Sprint(string(rune(Objects)), n), Data: []byte("x")}}
		}
		for n := range 3 {
			require.NoError(t, s.applyAs(6, Command{Part: &Part{Branch: branch.Main, Merge: 1, Attempt: 7, Number: n, Writes: version(n)}}).Err)
		}
		commit := &Commit{Branch: branch.Main, Merge: 1, Attempt: 7, Base: Latest, Parts: 3, Steps: 2, Writes: version(3)}
		require.NoError(t, s.applyAs(6, Command{Commit: commit}).Err)
		landing := &MergeStep{Target: branch.Main, ID: 1}
		s.applyAs(6, Command{Close: landing})
		require.True(t, s.applyAs(6, Command{Reveal: landing}).More)
		require.True(t, s.applyAs(revealer, Command{Reveal: landing}).More)
		stamps := s.applyAs(revealer, Command{Reveal: landing})
		for n, stamp := range append(stamps.Stepped, stamps.Version, stamps.Version) {
			_, before := s.Get(branch.Main, version(n)[0].Key, stamp-1)
			_, after := s.Get(branch.Main, version(n)[0].Key, stamp)
			require.Equal(t, []bool{false, true}, []bool{before, after}, n)
		}
		require.Len(t, stamps.Stepped, 2)
	}
}

func TestAServerMustHaveTheMarkerThatFormat6Witnessed(t *testing.T) {
	home, kv := Home{Shard: 1, Shards: 1}, consensus.NewMemory()
	s := &script{State: State{kv, home}, machine: New(home), kv: kv}
	marker := func(n uint64) branch.RowCut {
		return branch.RowCut{Marker: n, Snapshot: branch.Snapshot{Xmax: 100 + n}}
	}
	s.applyAs(6, Command{Marker: new(marker(2))})
	s.applyAs(6, Command{Marker: new(marker(1))})
	require.Equal(t, branch.Testimony{Marker: marker(2)}, s.Witnessed(branch.MainHost))
	s.apply(Command{Admit: &Admit{Server: 5}})
	require.Equal(t, branch.Testimony{Server: 5, Marker: marker(2)}, s.Witnessed(branch.MainHost))
	require.NoError(t, s.apply(Command{Testimony: &branch.Testimony{Server: 5, Marker: marker(3), Xid: 104}}).Err)
	require.Equal(t, marker(3), s.Witnessed(branch.MainHost).Marker)
}
