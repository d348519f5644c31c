package overload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingQueueOfManyBranchesIsOverload(t *testing.T) {
	swamped := Reading{Cores: 8, Branches: 3000, Waiting: 2000}
	for name, readings := range map[string][]Reading{
		"a few branches on a slow machine": {{Cores: 2, Branches: 90, Waiting: 500}},
		"many that hardly wait":            {{Cores: 8, Branches: 3000, Waiting: 200}},
		"cores that are just kept busy":    {{Cores: 32, Branches: 200, Waiting: 60}},
		"bursts":                           {swamped, swamped, swamped, swamped, {Cores: 8, Branches: 3000, Waiting: 100}},
	} {
		var v Valve
		for period := range 100 {
			v.Observe(readings[period%len(readings)], nil)
			require.Zero(t, v.Admit(8192), name)
		}
	}
}

func TestANodeWithNoWorkRefusesForTheOthers(t *testing.T) {
	var v Valve
	for range onset {
		v.Observe(Reading{Cores: 8}, []Reading{{Cores: 8, Branches: 3000, Waiting: 2000}})
	}
	require.Positive(t, v.Admit(1))
}

// The node is a queue that can serve 1,000 rollouts at once, and is offered three times as many.
func TestRationingKeepsTheNodeBusyAndThenEnds(t *testing.T) {
	const fits, group = 1000.0, 4
	for _, life := range []float64{10, 100, 600} {
		var v Valve
		var live, offered float64
		for period := range 3000 {
			for offered += 3 * fits / life; offered >= group; offered -= group {
				if v.Admit(group) == 0 {
					live += group
				}
			}
			live -= min(live, fits) / life
			v.Observe(Reading{Cores: 8, Branches: int(live), Waiting: max(live-fits, 0), Asked: v.Asked()}, nil)
			if period > 1000 {
				require.InEpsilon(t, fits, live, 0.25, "rollouts of %v s, in period %d", life, period)
			}
		}
		for range 30 { // forks that nobody uses keep coming
			for range 1000 {
				v.Admit(1)
			}
			v.Observe(Reading{Cores: 8, Asked: v.Asked()}, nil)
		}
		require.False(t, v.rationing)
	}
}

// Short rollouts leave few working branches for each fork, and it is by those that a ration starts.
func TestRationingEndsUnderALoadThatFits(t *testing.T) {
	const fits, bearable = 1000.0, 100
	for _, life := range []float64{1, 2, 5, 30} {
		for _, pressure := range []float64{0.1, 0.4, 0.7} { // at the full load
			var v Valve
			for range onset {
				v.Observe(Reading{Cores: 8, Branches: 3000, Waiting: 2000}, nil)
			}
			var live float64
			for range 120 {
				live -= live / life
				for range int(fits / life) {
					if v.Admit(1) == 0 {
						live++
					}
				}
				v.Observe(Reading{Cores: 8, Branches: int(live), Waiting: pressure * bearable * (live / fits) * (live / fits), Asked: v.Asked()}, nil)
			}
			if v.rationing {
				t.Errorf("rollouts of %v s, at %v of the bearable queue, are still held to %.0f of %v", life, pressure, live, fits)
			}
		}
	}
}

func TestOneDrowningNodeRationsNobodyElse(t *testing.T) {
	easy, drowning := Reading{Cores: 8, Branches: 600, Waiting: 10}, Reading{Cores: 8, Branches: 1200, Waiting: 50_000}
	var v Valve
	var own, its Gauge
	for range 3 * onset {
		require.False(t, v.Observe(easy, append(slices.Repeat([]Reading{easy}, 8), drowning)))
		require.False(t, own.Observe(easy))
		its.Observe(drowning)
	}
	require.True(t, its.Observe(easy), "its host is passed over, and stays so through a lull")
	for range 3 * onset {
		its.Observe(easy)
	}
	require.False(t, its.Observe(easy))
}

func TestChildrenBorrowABoundedRation(t *testing.T) {
	var v Valve
	var children int
	for range 100 {
		v.Observe(Reading{Cores: 8, Branches: 400, Waiting: 2000}, nil)
		for v.rationing && v.AdmitChildren(16) == 0 {
			children += 16
		}
		require.Equal(t, v.rationing, v.Admit(1) > 0)
	}
	require.InDelta(t, growth*400, children, 16)
}
