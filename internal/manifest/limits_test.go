package manifest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func (s *script) cutOf(b Branch) *branch.Cut {
	s.ids["any"] = b.ID
	return s.cut("any")
}

func (s *script) liveNames() (names []string) {
	for b := range s.state.Live(0) {
		names = append(names, b.Name)
	}
	return names
}

// recount finds what a token has spent from the live branches alone.
func recount(s *State, token TokenID) (spent Spent) {
	kept := map[*node]bool{}
	for _, n := range s.branches.Values() {
		if n.holder == n && n.Maker == token {
			spent.Branches++
		}
		for at := n; n.Phase == Live && at != nil && !kept[at]; at = at.parent {
			kept[at] = true
			if at.ID > branch.Main+1 && !at.ReadOnly { // all but main and the root came through the token
				spent.Bytes += max(at.Bounds.Reserved, at.view.Allowance(1<<40))
			}
		}
	}
	return spent
}

func TestLimitsHoldInRandomHistories(t *testing.T) {
	limits, outcomes := Limits{Branches: 6, TTL: 20 * time.Second, Bytes: 300}, map[string]bool{}
	for seed := range uint64(100) {
		s, random := newScript(t), rand.New(rand.NewPCG(seed, 0))
		root := s.apply(Command{Fork: &Fork{Name: "root", Cut: s.cut("main"), Count: 1, MaxBytes: 100}}).Branches[0]
		token := s.apply(Command{CreateToken: &Token{Can: []string{"any"}, Under: root.ID, Limits: limits, Tethers: true}}).Token.ID
		for step := range 100 {
			live := slices.Collect(s.state.Live(branch.Main))
			b, other := live[random.IntN(len(live))], live[random.IntN(len(live))]
			c := Command{Bearer: &Bearer{Token: token, Call: "any"}}
			life := Life{Now: s.state.Clock.Milliseconds(), TTL: time.Duration(random.IntN(25)) * time.Second}
			kind := random.IntN(8)
			switch kind {
			case 0, 1:
				c.Fork = &Fork{Cut: s.cutOf(b), Count: 1 + random.IntN(2), ReadOnly: kind == 1, Life: life, MaxBytes: 60 * random.Int64N(3)}
			case 2:
				if parent := s.state.Holder(b.Parent); parent.ID > branch.Main && random.IntN(4) > 0 { // back to its own checkpoint
					other = parent
				}
				c.Fork = &Fork{Cut: s.cutOf(b), Count: 1, Reset: &Reset{Name: other.Name}}
			case 3:
				c.CreateDatabase = &CreateDatabase{Database: branch.Database{Owner: b.Handle(), Name: fmt.Sprint(step)}, Cut: s.cutOf(b)}
			case 4:
				c.Renew = &Renew{Names: []string{b.Name}, Life: life}
			case 5:
				c.Tick = &Tick{From: s.state.Clock, Elapsed: time.Second}
			default:
				c.Discard, c.Descendants = []string{b.Name}, kind == 6
			}
			if kind > 2 && b.Name == "root" {
				continue
			}
			if err := s.apply(c).Err; err == nil || err.Is(branch.ErrLimit) {
				outcomes[fmt.Sprint(kind, err == nil)] = true
			}
			spent := recount(s.state, token)
			require.Equal(t, spent, s.state.Spent(token), "seed %d, step %d", seed, step)
			require.LessOrEqual(t, spent.Branches, limits.Branches)
			require.LessOrEqual(t, spent.Bytes, limits.Bytes)
			for b := range s.state.Live(root.ID) {
				require.Positive(t, b.Deadline)
				require.LessOrEqual(t, b.Expires-b.Created, limits.TTL.Milliseconds())
			}
		}
		s.state.Apply(s.records, &Command{Format: format, Discard: []string{"root"}})
		require.Equal(t, []string{"main"}, s.liveNames())
		require.Empty(t, s.state.tokens.spent)
		require.Empty(t, s.state.tokens.tethered)
	}
	require.Len(t, outcomes, 13, "each of the five kinds that spend was both allowed and refused: %v", outcomes)
}

func TestForksExpireWithTheirRootThoughTheTokenIsRevoked(t *testing.T) {
	s := newScript(t)
	b := s.apply(Command{Fork: &Fork{Cut: s.cut("main"), Count: 1, Life: Life{TTL: time.Second}}}).Branches[0]
	for range 2 {
		token := s.apply(Command{CreateToken: &Token{Can: []string{"fork"}, Under: b.ID, Tethers: true}}).Token
		b = s.apply(Command{Bearer: &Bearer{Token: token.ID, Call: "fork"}, Fork: &Fork{Cut: s.cutOf(b), Count: 1}}).Branches[0]
		s.apply(Command{RevokeToken: token.Name})
	}
	s.apply(Command{Fork: &Fork{Name: "kept", Cut: s.cutOf(b), Count: 1}})
	for range 2 {
		require.Len(t, s.liveNames(), 5)
		s.apply(Command{Tick: &Tick{From: s.state.Clock, Elapsed: time.Second}})
	}
	require.Equal(t, []string{"main", "kept"}, s.liveNames())
}

func TestAnEarlierTokensForksLiveOn(t *testing.T) {
	s := newScript(t)
	root := s.apply(Command{Fork: &Fork{Cut: s.cut("main"), Count: 1}}).Branches[0]
	token := s.apply(Command{CreateToken: &Token{Can: []string{"fork"}, Under: root.ID}}).Token
	s.apply(Command{Bearer: &Bearer{Token: token.ID, Call: "fork"}, Fork: &Fork{Name: "child", Cut: s.cutOf(root), Count: 1}})
	s.apply(Command{Discard: []string{root.Name}})
	require.Equal(t, []string{"main", "child"}, s.liveNames())
}

func TestDescendantsGoByHandles(t *testing.T) {
	s := newScript(t)
	for _, line := range []string{"fork a main", "fork b a", "fork c b", "fork d b", "fork other main", "fork cousin other", "discard b"} {
		s.run(line)
	}
	for _, move := range [][2]string{{"c", "other"}, {"cousin", "a"}} {
		snapshot := s.apply(Command{Fork: &Fork{Name: "of-" + move[1], Cut: s.cut(move[1]), Count: 1, ReadOnly: true}}).Branches[0]
		require.Nil(t, s.apply(Command{Fork: &Fork{Cut: s.cutOf(snapshot), Count: 1, Reset: &Reset{Name: move[0]}}}).Err)
	}
	require.ErrorIs(t, s.apply(Command{Discard: []string{"main"}, Descendants: true}).Err, branch.ErrInvalid)
	s.apply(Command{Discard: []string{"a", "unknown"}, Descendants: true})
	require.Equal(t, []string{"main", "other", "cousin", "of-other"}, s.liveNames())
}
