package consensus_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/consensustest"
)

var (
	seed   = flag.Uint64("seed", 1, "of the faults")
	rounds = flag.Int("rounds", 1, "times that each fault is tried")
)

// tally checks one counter's history as it happens. A counter only rises by one,
// so its history is linearizable if no add returns the value of another, and each
// answer lies between the last one before the call and the adds begun by its end.
type tally struct {
	mu       sync.Mutex
	begun    uint64
	highest  uint64
	added    map[uint64]bool
	problems []string
}

func (y *tally) check(adding bool, call func() (uint64, error)) {
	y.mu.Lock()
	least := y.highest
	if adding {
		y.begun++
		least++
	}
	y.mu.Unlock()
	n, err := call()
	if err != nil {
		return
	}
	y.mu.Lock()
	defer y.mu.Unlock()
	if n < least || n > y.begun || adding && y.added[n] {
		y.problems = append(y.problems, fmt.Sprintf("got %d (adding: %v), not a new value from %d to %d", n, adding, least, y.begun))
	}
	y.highest, y.added[n] = max(y.highest, n), y.added[n] || adding
}

func (y *tally) value() uint64 {
	y.mu.Lock()
	defer y.mu.Unlock()
	return y.highest
}

// load adds to and reads a counter in two groups, at every copy that there is.
type load struct {
	cluster *consensustest.Cluster
	tallies map[consensus.GroupID]*tally
}

func startLoad(t *testing.T, c *consensustest.Cluster, nodes int) *load {
	l := &load{c, map[consensus.GroupID]*tally{everywhere: {added: map[uint64]bool{}}, shard: {added: map[uint64]bool{}}}}
	var clients sync.WaitGroup
	for id, y := range l.tallies {
		for i := range 2 * nodes {
			clients.Go(func() {
				for ; t.Context().Err() == nil; time.Sleep(15 * time.Millisecond) {
					hosts, adding := c.Hosts(), i%2 == 0
					if i/2 >= len(hosts) {
						continue
					}
					if g := hosts[i/2].Group(id); g != nil {
						ctx, cancel := context.WithTimeout(t.Context(), time.Second)
						y.check(adding, func() (uint64, error) {
							call := read
							if adding {
								call = add
							}
							n, err := call(ctx, g, "load")
							if c.Crashed(hosts[i/2]) {
								return 0, branch.ErrUnavailable
							}
							return n, err
						})
						cancel()
					}
				}
			})
		}
	}
	t.Cleanup(func() {
		clients.Wait()
		for id, y := range l.tallies {
			require.Empty(t, y.problems[:min(len(y.problems), 3)], "group %d is not linearizable", id)
		}
	})
	return l
}

// progress waits until both groups have taken more writes.
func (l *load) progress(during string) {
	for id, y := range l.tallies {
		goal := y.value() + 20
		l.cluster.Await(fmt.Sprintf("writes to group %d during %s", id, during), func() bool { return y.value() >= goal })
	}
}

func others(nodes, but int) (rest []int) {
	for i := range nodes {
		if i != but {
			rest = append(rest, i)
		}
	}
	return rest
}

// Each fault hits a leader, and the groups must go on while it lasts.
func TestLinearizableUnderFaults(t *testing.T) {
	type scene struct {
		*consensustest.Cluster
		*load
		victim int
		rest   []int
	}
	faults := map[string]func(s scene){
		"partition": func(s scene) { s.Partition(s.victim) },
		"pause":     func(s scene) { s.Pause(s.victim) },
		"mute": func(s scene) {
			for _, i := range s.rest {
				s.Block(s.victim, i)
			}
		},
		"deaf": func(s scene) {
			for _, i := range s.rest {
				s.Block(i, s.victim)
			}
		},
		"one broken link": func(s scene) {
			s.Block(s.victim, s.rest[0])
			s.Block(s.rest[0], s.victim)
		},
		"power loss": func(s scene) { s.Crash(s.victim) },
		"power loss everywhere": func(s scene) {
			s.Crash(append(s.rest, s.victim)...)
			for _, i := range append(s.rest, s.victim) {
				s.Restart(i)
			}
		},
		"empty disk": func(s scene) {
			s.Wipe(s.victim)
			s.Restart(s.victim)
		},
		"old disk": func(s scene) {
			old := s.CopyDisk(s.victim)
			s.progress("the writes that will be lost")
			s.SwapDisk(s.victim, old)
			s.Restart(s.victim)
		},
	}
	for _, nodes := range []int{3, 5} {
		for half, names := range [][]string{
			{"partition", "mute", "power loss everywhere", "old disk"},
			{"pause", "deaf", "one broken link", "power loss", "empty disk"},
		} {
			t.Run(fmt.Sprintf("%d nodes, set %d", nodes, half), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(*seed, uint64(nodes)))
				c := start(t, nodes)
				l := startLoad(t, c, nodes)
				for range *rounds {
					for _, k := range random.Perm(len(names)) {
						victim := c.Leader([]consensus.GroupID{everywhere, shard}[random.IntN(2)])
						t.Logf("%s at node %d", names[k], victim)
						faults[names[k]](scene{c, l, victim, others(nodes, victim)})
						l.progress(names[k])
						c.Heal()
						if c.Host(victim) == nil {
							c.Restart(victim)
						}
						c.Settle()
					}
				}
			})
		}
	}
}
