package manifest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// hosted is a script with some row hosts.
type hosted struct {
	*script
	t *testing.T
}

func withHosts(t *testing.T, count int) hosted {
	s := hosted{newScript(t), t}
	for i := range count {
		name := fmt.Sprint("h", i)
		s.must(Command{AddHost: &Host{Name: name, URL: "postgres://" + name}})
		s.must(Command{HostHealth: &HostHealth{ID: s.host(name), Well: true}})
	}
	return s
}

func (s hosted) must(c Command) []Branch {
	outcome := s.apply(c)
	require.Nil(s.t, outcome.Err)
	for _, b := range outcome.Branches {
		if b.Moved.Pending == nil {
			s.ids[b.Name] = b.ID
		}
	}
	return outcome.Branches
}

func (s hosted) fork(name, parent string, count int) []Branch {
	return s.must(Command{Fork: &Fork{Name: name, Cut: s.cut(parent), Count: count, Spaced: true}})
}

func TestGroupsThatArePreparedAtOnceEachStayOnOneHost(t *testing.T) {
	const hosts, groups, preparing = 6, 24, 4
	s := withHosts(t, hosts)
	var parents []Branch
	given := map[branch.HostID]int{}
	for i := range groups + preparing {
		if i < groups {
			parents = append(parents, s.fork(fmt.Sprint("p", i), "main", 1)...)
		}
		if i >= preparing {
			parent := parents[i-preparing]
			given[parent.Host]++
			for _, child := range s.fork(parent.Name+"-c", parent.Name, 16) {
				require.Equal(t, parent.Host, child.Host, child.Name)
			}
		}
	}
	for host, count := range given {
		require.Equal(t, groups/hosts, count, host)
	}
}

func TestSiblingsThatLeaveAHostAtOnceGoToTheSameOne(t *testing.T) {
	s := withHosts(t, 4)
	var families [2][]Branch
	for i := range families {
		parent := s.must(Command{Fork: &Fork{Name: fmt.Sprint("p", i), Cut: s.cut("main"), Count: 1, Host: "h0"}})[0]
		families[i] = s.fork(parent.Name+"-c", parent.Name, 4)
	}
	var bound [2][]branch.HostID
	for child := range 4 {
		for i, family := range families {
			name := family[child].Name
			heir := s.begin(name)
			bound[i] = append(bound[i], heir.Host)
			require.Equal(t, bound[i][0], heir.Host, name)
		}
	}
	require.NotEqual(t, bound[0][0], bound[1][0])
}

// begin starts to relocate a branch, and returns its heir.
func (s hosted) begin(name string) Branch {
	return s.must(Command{Fork: &Fork{Cut: s.cut(name), Count: 1, Rebase: &Rebase{Name: name, Attempt: name, Relocate: &Relocate{InTurn: true}}}})[0]
}

func TestABranchOnItsWayToAHostNeitherArrivesUnseenNorGoesWithIt(t *testing.T) {
	s := withHosts(t, 2)
	s.must(Command{Fork: &Fork{Name: "early", Cut: s.cut("main"), Count: 1, Host: "h0"}})
	s.must(Command{Fork: &Fork{Name: "late", Cut: s.cut("main"), Count: 1, Host: "h0"}})
	early, late, to := s.begin("early"), s.begin("late"), s.host("h1")
	require.False(t, s.state.Expects(to))
	s.must(Command{Carry: &Carry{Heir: early.ID, Cuts: []*branch.Cut{s.cut("early")}}})

	s.must(Command{MoveHost: &MoveHost{ID: to, To: Draining}})
	require.True(t, s.state.Expects(to), "its drain must wait for the one that can no longer be stopped")
	require.ErrorIs(t, s.apply(Command{Carry: &Carry{Heir: late.ID, Cuts: []*branch.Cut{s.cut("late")}}}).Err, branch.ErrBusy)
	for _, state := range []HostState{Leaving, Lost} {
		require.ErrorContains(t, s.apply(Command{MoveHost: &MoveHost{ID: to, To: state, Discard: true}}).Err, "has begun to move")
	}

	s.must(Command{Abandon: &Abandon{Heir: early.ID}})
	s.must(Command{Abandon: &Abandon{Heir: late.ID}})
	s.must(Command{MoveHost: &MoveHost{ID: to, To: Leaving, Discard: true}})
	require.Equal(t, []string{"early", "late"}, s.state.Residents(s.host("h0")))
}
