package branching_test

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// The steps of a merge, in order. It is decided on reaching "decided".
var mergeSteps = []struct {
	name    string
	decided bool
}{
	{"intended", false}, {"rows-staged", false}, {"files-staged", false}, {"closed", false},
	{"decided", true}, {"rows-committed", true}, {"resolved", true}, {"finished", true},
}

const coordinator = "node1"

// interrupted is a merge into main whose coordinator is about to fail.
type interrupted struct {
	t             *testing.T
	main, source  *site // reached through another node
	request       api.MergeRequest
	before, after contents
}

// elsewhere returns the site in a branch, through a node other than the coordinator, whichever is nearest.
func elsewhere(s *site, b client.Branch) *site {
	own := shared.Plan.Nodes[0]
	for _, doors := range []*[]string{&b.Doors.SQL, &b.Doors.S3} {
		*doors = slices.DeleteFunc(slices.Clone(*doors), func(door string) bool { return door == own.SQL || door == own.S3 })
	}
	return open(s.t, s.area, b)
}

func prepareMerge(t *testing.T) *interrupted {
	main := newSite(t)
	main = elsewhere(main, main.Branch)
	main.set("changed", "old")
	source := elsewhere(main, shared.Fork(t, main.Name))
	source.set("changed", "new")
	source.set("added", "new")
	return &interrupted{
		t, main, source, api.MergeRequest{RequestID: rand.Text(), Branch: source.Name},
		everywhere("changed", "old"), everywhere("changed", "new", "added", "new"),
	}
}

// begin sends the merge to the coordinator alone, and returns once it has obeyed the fault at step.
func (m *interrupted) begin(step, fault string) (reply <-chan api.MergeReply, abandon func()) {
	return m.beginCall(shared.Arm(m.t, "merge."+step, fault), m.merge)
}

// stall is begin for a coordinator that stays at step until release.
func (m *interrupted) stall(step string) (reply <-chan api.MergeReply, abandon, release func()) {
	reached, release := shared.Stall(m.t, "merge."+step)
	reply, abandon = m.beginCall(reached, m.merge)
	return reply, abandon, release
}

func (m *interrupted) merge(ctx context.Context, c *client.Client) (api.MergeReply, error) {
	return c.Merge(ctx, m.request)
}

func (m *interrupted) beginCall(reached func() bool, call func(context.Context, *client.Client) (api.MergeReply, error)) (reply <-chan api.MergeReply, abandon func()) {
	direct, err := client.New(client.Config{URL: "http://" + shared.Plan.Nodes[0].Control, Token: shared.Plan.Token, RetryFor: time.Minute})
	require.NoError(m.t, err)
	ctx, abandon := context.WithCancel(m.t.Context())
	replies := make(chan api.MergeReply, 1)
	go func() {
		reply, _ := call(ctx, direct)
		replies <- reply
	}()
	require.Eventually(m.t, reached, time.Minute, time.Millisecond)
	return replies, abandon
}

// requireEnded waits for another node to end the merge, and checks main and a fork of it.
func (m *interrupted) requireEnded(landed bool) {
	want := m.before
	if landed {
		want = m.after
	}
	require.Equal(m.t, want, elsewhere(m.main, shared.Fork(m.t, m.main.Name)).read(), "in a fork taken during recovery")
	awaitStatus(m.t, func(status api.Status) bool { return len(status.Merges) == 0 })
	require.Equal(m.t, want, m.main.read())
}

// requireLandsOnce repeats the request, which must land it or report that it has.
func (m *interrupted) requireLandsOnce() {
	reply := m.source.merge(m.request)
	require.True(m.t, reply.Landed)
	require.Equal(m.t, map[api.Store]int{"rows": 2, "files": 2, "objects": 2}, nonZero(reply.Counts))
	require.Equal(m.t, m.after, m.main.read())
	m.main.set("changed", "later") // no lock is left behind

	database, err := pgx.Connect(m.t.Context(), shared.Plan.DatabaseURL())
	require.NoError(m.t, err)
	defer database.Close(m.t.Context())
	var prepared int
	require.NoError(m.t, database.QueryRow(m.t.Context(), "SELECT count(*) FROM pg_prepared_xacts").Scan(&prepared))
	require.Zero(m.t, prepared)
}

func TestCoordinatorDies(t *testing.T) {
	for _, step := range mergeSteps {
		t.Run(step.name, func(t *testing.T) {
			m := prepareMerge(t)
			shared.Hold(t, coordinator)
			defer shared.Up(t, coordinator)
			_, abandon := m.begin(step.name, "kill")
			abandon()
			m.requireEnded(step.decided)
			m.requireLandsOnce()
		})
	}
}

func TestAMergeThatNobodyWaitsForDoesNotLand(t *testing.T) {
	m := prepareMerge(t)
	reply, abandon, release := m.stall("rows-staged")
	abandon()
	<-reply
	time.Sleep(2 * time.Second) // nothing shows when the node has seen the connection close
	release()
	m.requireEnded(false)
	m.requireLandsOnce()
}

// A coordinator that wakes after its merge has been ended carries on with what it was doing.
func TestCoordinatorIsPaused(t *testing.T) {
	for _, step := range mergeSteps[:5] {
		t.Run(step.name, func(t *testing.T) {
			m := prepareMerge(t)
			reply, _, release := m.stall(step.name)
			resume := shared.Pause(t, coordinator)
			release()
			m.requireEnded(step.decided)
			resume()
			require.True(t, (<-reply).Landed)
			m.requireLandsOnce()
		})
	}
}

// A refresh of a branch, and then its revert of a child's merge, each lose their coordinator on either side of the verdict.
func TestRefreshAndRevertSurviveTheirCoordinator(t *testing.T) {
	for _, step := range mergeSteps[3:6] {
		t.Run(step.name, func(t *testing.T) {
			m := prepareMerge(t)
			main, prepared := m.main, m.source
			main.set("fix", "1")
			m.main, m.before, m.after = prepared, m.after, everywhere("changed", "new", "added", "new", "fix", "1")
			m.request.Branch, m.request.Into, m.request.KeepSeconds = main.Name, prepared.Name, anHour
			interrupt := func(call func(context.Context, *client.Client) (api.MergeReply, error)) api.MergeReply {
				shared.Hold(t, coordinator)
				defer shared.Up(t, coordinator)
				_, abandon := m.beginCall(shared.Arm(t, "merge."+step.name, "kill"), call)
				abandon()
				m.requireEnded(step.decided)
				reply, err := call(t.Context(), shared.Client)
				require.NoError(t, err)
				require.Equal(t, m.after, prepared.read())
				return reply
			}
			refreshed, child := interrupt(m.merge), prepared.fork()
			child.set("changed", "worse")
			child.set("mistake", "1")
			child.unset("fix")
			merged := child.merge(api.MergeRequest{KeepSeconds: anHour})
			m.before = everywhere("changed", "worse", "added", "new", "mistake", "1")
			undone := interrupt(func(ctx context.Context, c *client.Client) (api.MergeReply, error) {
				return c.Revert(ctx, api.RevertRequest{RequestID: m.request.RequestID + "r", Merge: merged.ID})
			})
			log := prepared.log().Merges
			require.Len(t, log, 3)
			require.Equal(t, []uint64{undone.ID, merged.ID, refreshed.ID}, []uint64{log[0].ID, log[1].ID, log[2].ID})
		})
	}
}

// The repeat can no longer find the source, but must not say so of a merge that goes on to land.
func TestARepeatFollowsAMergeWhoseSourceHasGone(t *testing.T) {
	m := prepareMerge(t)
	first, _ := m.begin("intended", "3s")
	gone := make(chan error, 1)
	go func() {
		gone <- shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{m.source.Name}})
	}()
	require.Eventually(t, func() bool {
		_, err := shared.Client.Branch(t.Context(), m.source.Name)
		return err != nil
	}, time.Minute, time.Millisecond)
	again, err := m.merge(t.Context(), shared.Client)
	require.NoError(t, err)
	require.True(t, again.Landed)
	require.Equal(t, (<-first).ID, again.ID)
	require.NoError(t, <-gone)
	require.Equal(t, m.after, m.main.read())
}
