package managed_test

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

const (
	coordinator = "node1"
	// The table has no key, so rows that landed twice would show.
	before, after = "old, old, old", "old new, new, new"
)

// The steps of a merge, in order. Its rows are committed on reaching "rows-released".
var steps = []struct{ name, leaves string }{
	{"intended", before}, {"rows-staged", before}, {"files-staged", before}, {"closed", before}, {"decided", before},
	{"rows-released", after}, {"rows-committed", after}, {"resolved", after}, {"finished", after},
}

// interrupted is a merge into main that is about to meet a fault.
type interrupted struct {
	t       *testing.T
	name    string
	main    client.Branch
	request api.MergeRequest
}

// elsewhere takes the coordinator out of a branch's doors.
func elsewhere(b client.Branch) client.Branch {
	own := shared.Plan.Nodes[0]
	for _, doors := range []*[]string{&b.Doors.SQL, &b.Doors.S3} {
		*doors = slices.DeleteFunc(slices.Clone(*doors), func(door string) bool { return door == own.SQL || door == own.S3 })
	}
	return b
}

func prepareMerge(t *testing.T) *interrupted {
	m := &interrupted{t: t, name: unique("ledger"), main: elsewhere(shared.Branch(t, "main"))}
	sql(t, m.main, "CREATE TABLE "+m.name+" (v text)")
	write(t, m.main, m.name, "old")
	source := elsewhere(shared.Fork(t, "main"))
	write(t, source, m.name, "new")
	m.request = api.MergeRequest{RequestID: rand.Text(), Branch: source.Name}
	return m
}

// begin sends the merge to the coordinator alone, and returns once it has reached a fault.
func (m *interrupted) begin(reached func() bool) (landed <-chan bool, abandon func()) {
	direct, err := client.New(client.Config{URL: "http://" + shared.Plan.Nodes[0].Control, Token: shared.Plan.Token, RetryFor: patience})
	require.NoError(m.t, err)
	ctx, abandon := context.WithCancel(m.t.Context())
	replies := make(chan bool, 1)
	go func() {
		reply, _ := direct.Merge(ctx, m.request)
		replies <- reply.Landed
	}()
	require.Eventually(m.t, reached, patience, poll)
	return replies, abandon
}

// forked returns what a fork of main holds. That waits for the merge only if it has closed main.
func (m *interrupted) forked() string { return read(m.t, elsewhere(shared.Fork(m.t, "main")), m.name) }

func awaitNoMerges(t *testing.T) {
	require.Eventually(t, func() bool {
		status, err := shared.Client.Status(t.Context())
		return err == nil && len(status.Merges) == 0
	}, patience, 10*poll)
}

// requireEnded waits for another node to end the merge, and checks main and a fork of it.
func (m *interrupted) requireEnded(want string) {
	require.Equal(m.t, want, m.forked(), "in a fork taken during recovery")
	awaitNoMerges(m.t)
	require.Equal(m.t, want, read(m.t, m.main, m.name))
	sql(m.t, m.main, "BEGIN; SET LOCAL lock_timeout = '5s'; LOCK "+m.name+"; COMMIT")
}

// requireLandsOnce repeats the request, which must land it or report that it has.
func (m *interrupted) requireLandsOnce() {
	reply, err := shared.Client.Merge(m.t.Context(), m.request)
	require.NoError(m.t, err)
	require.True(m.t, reply.Landed)
	require.Equal(m.t, map[api.Store]int{"rows": 1, "files": 1, "objects": 1}, reply.Counts)
	m.requireEnded(after)
}

func TestCoordinatorDies(t *testing.T) {
	for _, step := range steps {
		t.Run(step.name, func(t *testing.T) {
			m := prepareMerge(t)
			shared.Hold(t, coordinator)
			defer shared.Up(t, coordinator)
			_, abandon := m.begin(shared.Arm(t, "merge."+step.name, "kill"))
			abandon()
			m.requireEnded(step.leaves)
			m.requireLandsOnce()
		})
	}
}

// A coordinator that wakes after its merge has been ended carries on with what it was doing.
func TestCoordinatorIsPaused(t *testing.T) {
	for _, step := range slices.Concat(steps[:2], steps[4:6]) {
		t.Run(step.name, func(t *testing.T) {
			m := prepareMerge(t)
			reached, release := shared.Stall(t, "merge."+step.name)
			landed, _ := m.begin(reached)
			resume := shared.Pause(t, coordinator)
			release()
			m.requireEnded(step.leaves)
			resume()
			require.True(t, <-landed)
			m.requireLandsOnce()
		})
	}
}

// The primary dies with the transaction open and the verdict given, and then just after the commit.
func TestMainFailsOverDuringTheCommit(t *testing.T) {
	for _, step := range steps[4:6] {
		t.Run(step.name, func(t *testing.T) {
			primary := shared.Primary(t, 2)
			m := prepareMerge(t)
			landed, _ := m.begin(shared.Arm(t, "merge."+step.name, "1s"))
			shared.Down(t, primary)
			defer shared.Up(t, primary)
			require.Contains(t, []string{step.leaves, after}, m.forked())
			require.True(t, <-landed)
			m.requireLandsOnce()
		})
	}
}
