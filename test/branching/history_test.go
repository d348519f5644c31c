package branching_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

var anHour = new(time.Hour.Seconds())

func (s *site) snapshot() *site { return open(s.t, s.area, shared.Snapshot(s.t, s.Name)) }

func (s *site) unset(key string) {
	for _, store := range stores {
		s.remove(place{store, key})
	}
}

// changes returns the operation on each of the site's places in a diff.
func (s *site) changes(against *site) contents {
	s.t.Helper()
	reply, err := shared.Client.Diff(s.t.Context(), api.DiffRequest{Branch: s.Name, Against: against.Name})
	require.NoError(s.t, err)
	ops := contents{}
	for _, change := range reply.Changes {
		if s.owns(change.Table, change.Key) {
			ops[s.placeOf(change.Store, change.Key)] = string(change.Op)
		}
	}
	return ops
}

func (s *site) log() api.LogReply {
	reply, err := shared.Client.Log(s.t.Context(), api.LogRequest{Branch: s.Name})
	require.NoError(s.t, err)
	return reply
}

func revert(t *testing.T, request api.RevertRequest) api.MergeReply {
	t.Helper()
	reply, err := shared.Client.Revert(t.Context(), request)
	require.NoError(t, err)
	return reply
}

func inEveryStore(key string) (places []place) {
	for _, store := range stores {
		places = append(places, place{store, key})
	}
	return places
}

func TestRefreshingAPreparedBranch(t *testing.T) {
	main := newSite(t)
	main.set("gone", "0")
	prepared := main.fork()
	prepared.set("own", "1")
	winner := prepared.fork()
	winner.set("won", "1")
	require.Equal(t, []string{prepared.Name}, winner.merge(api.MergeRequest{Into: main.Name, DryRun: true}).Carries)
	require.Equal(t, []string{prepared.Name}, winner.mustLand(main).Carries)
	winner.discard()
	prepared.set("own", "2")
	main.unset("gone")
	for round := range 2 {
		main.set("fix", fmt.Sprint(round))
		shared.AwaitPruning(t)
		main.mustLand(prepared)
		require.Equal(t, everywhere("own", "2", "won", "1", "fix", fmt.Sprint(round)), prepared.read())
	}
	require.Equal(t, everywhere("own", "modified"), prepared.changes(main))

	next := prepared.fork()
	next.set("fix", "better")
	require.Equal(t, map[api.Store]int{branch.Rows: 2, branch.Files: 2, branch.Objects: 2}, next.mustLand(main).Counts)
	require.Equal(t, everywhere("own", "2", "won", "1", "fix", "better"), main.read())

	prepared.set("fix", "worse")
	require.ElementsMatch(t, inEveryStore("fix"), main.contested(main.merge(api.MergeRequest{Into: prepared.Name})))
}

func TestTrialsLandExactlyTheirWinners(t *testing.T) {
	main := newSite(t)
	prepared := main.fork()
	prepared.set("prepared", "1")
	first, second, loser := prepared.fork(), prepared.fork(), prepared.fork()
	first.set("first", "1")
	second.set("second", "1")
	loser.set("engineer", "0")
	main.set("engineer", "1")

	last := main.log().Last
	trial := main.fork()
	require.ElementsMatch(t, inEveryStore("engineer"), loser.contested(loser.merge(api.MergeRequest{Into: trial.Name})))
	first.snapshot().mustLand(trial)
	next := trial.fork()
	require.Empty(t, second.mustLand(next).Carries)
	require.Equal(t, everywhere("prepared", "1", "first", "1", "second", "1", "engineer", "1"), next.read())

	main.set("engineer", "2")
	landed := trial.merge(api.MergeRequest{AfterMerge: &last})
	require.Equal(t, map[api.Store]int{branch.Rows: 2, branch.Files: 2, branch.Objects: 2}, landed.Counts)
	trial.discard()
	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: next.Name, AfterMerge: &last})
	require.ErrorIs(t, err, client.ErrOvertaken)
	require.Equal(t, map[api.Store]int{branch.Rows: 1, branch.Files: 1, branch.Objects: 1}, next.merge(api.MergeRequest{AfterMerge: &landed.ID}).Counts)
	require.Equal(t, everywhere("prepared", "1", "first", "1", "second", "1", "engineer", "2"), main.read())
	require.Equal(t, map[api.Store]int{branch.Rows: 0, branch.Files: 0, branch.Objects: 0}, second.mustLand(main).Counts)
}

func TestSinceLeavesEarlierChangesOut(t *testing.T) {
	main := newSite(t)
	main.set("broken", "sound")
	prepared := main.fork()
	prepared.set("broken", "on purpose")
	winner, meddler := prepared.fork(), prepared.fork()
	winner.set("early", "1")
	checkpoint := winner.snapshot()
	winner.set("late", "1")
	meddler.set("broken", "differently")

	trial := main.fork()
	require.Empty(t, winner.merge(api.MergeRequest{Into: trial.Name, Since: checkpoint.Name}).Carries)
	require.Equal(t, everywhere("broken", "sound", "late", "1"), trial.read())
	require.True(t, winner.merge(api.MergeRequest{Into: main.Name, Since: prepared.Name}).Landed)
	require.Equal(t, everywhere("broken", "sound", "early", "1", "late", "1"), main.read())
	require.ElementsMatch(t, inEveryStore("broken"), meddler.contested(meddler.merge(api.MergeRequest{Into: main.Name, Since: prepared.Name})))

	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: meddler.Name, Into: main.Name, Since: checkpoint.Name})
	require.ErrorIs(t, err, client.ErrInvalid)
	prepared.mustLand(main)
	require.Equal(t, everywhere("broken", "on purpose", "early", "1", "late", "1"), main.read())
}

func TestTheLogAndRevert(t *testing.T) {
	for _, name := range []string{"main", "branch"} {
		t.Run(name, func(t *testing.T) {
			target := newSite(t)
			if name == "branch" {
				target = target.fork()
			}
			target.set("changed", "old")
			target.set("removed", "old")
			winner := target.fork()
			winner.set("changed", "new")
			winner.set("added", "new")
			winner.unset("removed")
			id := winner.merge(api.MergeRequest{Labels: map[string]string{"step": "7"}, KeepSeconds: anHour}).ID
			entry := target.log().Merges[0]
			require.Equal(t, []any{id, winner.Name, "admin", "7"}, []any{entry.ID, entry.Branch, entry.Actor, entry.Labels["step"]})
			require.Equal(t, time.Hour, entry.RevertibleUntil.Sub(entry.Time))
			winner.discard()
			target.set("added", "edited")
			target.set("other", "kept")
			shared.AwaitPruning(t)
			shared.AwaitPruning(t)

			request := api.RevertRequest{Merge: id}
			refusal := revert(t, request)
			require.ElementsMatch(t, inEveryStore("added"), target.contested(refusal))
			require.Equal(t, everywhere("changed", "new", "added", "edited", "other", "kept"), target.read())
			for _, conflict := range refusal.Conflicts {
				request.Choices = append(request.Choices, api.Choice{Conflict: conflict.ID, Take: branch.Theirs})
			}
			undone := revert(t, request)
			require.Equal(t, everywhere("changed", "old", "removed", "old", "added", "edited", "other", "kept"), target.read())
			merges := target.log().Merges
			require.Equal(t, []uint64{undone.ID, id, undone.ID}, []uint64{merges[0].ID, merges[0].Reverts, merges[1].RevertedBy})
			_, err := shared.Client.Revert(t.Context(), request)
			require.ErrorIs(t, err, client.ErrNotFound)
		})
	}
}

func TestWhatARevertNeedsIsReclaimed(t *testing.T) {
	main := newSite(t)
	main.set("k", "old")
	before := settled(t)
	winner := main.fork()
	winner.set("k", "new")
	id := winner.merge(api.MergeRequest{KeepSeconds: new(1.0)}).ID
	winner.discard()
	require.Eventually(t, func() bool { return main.log().Merges[0].RevertibleUntil.IsZero() }, time.Minute, 100*time.Millisecond)
	_, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: id})
	require.ErrorIs(t, err, client.ErrNotFound)
	require.LessOrEqual(t, settled(t)[branch.Rows].Versions, before[branch.Rows].Versions)
}

func TestARowKeepsItsOriginWhenMainMergesItAgain(t *testing.T) {
	main, row := newSite(t), place{branch.Rows, "k"}
	first, editor := main.fork(), main.fork()
	first.put(row, "first")
	first.mustLand(editor)
	first.mustLand(main)
	editor.put(row, "edited")
	carrier := main.fork()
	require.True(t, editor.merge(api.MergeRequest{Into: carrier.Name, Exclude: []api.Exclusion{{Store: branch.Rows, Name: main.area}}}).Landed)
	carrier.mustLand(editor.fork())

	second := main.fork()
	second.put(row, "second")
	second.mustLand(main)
	shared.AwaitPruning(t)
	heir := editor.fork()
	carrier.mustLand(editor)
	require.Equal(t, contents{row: "edited"}, editor.read())

	// Format 3 had lost the first origin by now, and its upgrade marks the second.
	database, err := pgx.Connect(t.Context(), shared.Plan.DatabaseURL())
	require.NoError(t, err)
	defer database.Close(t.Context())
	var origins string
	require.NoError(t, database.QueryRow(t.Context(), `SELECT 'tine_rows.o' || id FROM tine.tables WHERE relation = $1::text::regclass`, main.area).Scan(&origins))
	_, err = database.Exec(t.Context(), fmt.Sprintf(`DELETE FROM %[1]s WHERE tine_origin_branch = %d; INSERT INTO %[1]s SELECT tine_xid, -1, 0, '0', c1 FROM %[1]s`, origins, first.ID))
	require.NoError(t, err)
	if len(shared.Plan.Hosts) == 0 { // a host would have to copy the table again
		require.Equal(t, []place{row}, heir.contested(carrier.merge(api.MergeRequest{Into: heir.Name})))
	}
}

// Each winner reaches one key by way of a trial, beside a branch that keeps taking main.
func TestPastsLevelOff(t *testing.T) {
	main := newSite(t)
	follower := main.fork()
	database, err := pgx.Connect(t.Context(), shared.Plan.DatabaseURL())
	require.NoError(t, err)
	defer database.Close(t.Context())
	var origins string
	require.NoError(t, database.QueryRow(t.Context(), `SELECT 'tine_rows.o' || id FROM tine.tables WHERE relation = $1::text::regclass`, main.area).Scan(&origins))

	landed := 0
	land := func() {
		landed++
		winner, trial := main.fork(), main.fork()
		winner.set("k", fmt.Sprint(landed))
		require.True(t, winner.merge(api.MergeRequest{Into: trial.Name, KeepSeconds: new(0.0)}).Landed)
		require.True(t, trial.merge(api.MergeRequest{KeepSeconds: new(0.0)}).Landed)
		require.True(t, main.merge(api.MergeRequest{Into: follower.Name, KeepSeconds: new(0.0)}).Landed)
		winner.discard()
		trial.discard()
	}
	// size returns the length of main's last record, once all but its own winner and trial are reclaimed.
	size := func(winners int) (length int) {
		for range winners {
			land()
		}
		shared.AwaitReclaim(t)
		shared.AwaitPruning(t)
		land()
		require.NoError(t, database.QueryRow(t.Context(), "SELECT length(tine_past) FROM "+origins+" ORDER BY tine_xid DESC LIMIT 1").Scan(&length))
		return length
	}
	early, late := size(4), size(36)
	t.Logf("the record has %d bytes after 5 winners, and %d after 42", early, late)
	require.Less(t, late, early*3/2)
	require.Equal(t, everywhere("k", fmt.Sprint(landed)), follower.read())
}
