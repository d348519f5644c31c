// Package overload decides when the cluster takes no more forks, so that the rollouts which it has can finish at their usual pace.
//
// The sign of overload is a queue that does not go away. Slow requests are none: a heavy query, a lock or a distant bucket
// makes those too. Nor is a short burst, or a few branches on a slow machine, since refusing others would not help them.
//
// Each node has a Valve, and gives it all the nodes' Readings every Period. So they agree without asking each other.
package overload

import (
	"math"
	"sync"
	"time"
)

// Period is the time that a Reading covers.
const Period = time.Second

const (
	// A node bears a queue of this many for each core, or of this part of its working branches if that is more.
	bearablePerCore, bearablePart = 2, 0.1
	// Rationing begins once the queues have been longer for onset periods in a row, with a crowd of branches on each working node.
	onset, crowd = 5, 100
	// A node with fewer branches is not counted as working.
	fewest = 16
	// It ends after so many periods in which the queues were bearable and nobody was refused.
	release = 10
	// With no queue at all, a period admits this part of the number of working branches. With a bearable one, it admits none.
	growth = 0.25
	// Once the queues have been under this part of the bearable for slackPeriods, the ration doubles in each period.
	slack, slackPeriods = 0.25, 3
	// One call may take more than is left, but others go without for at most so many periods.
	longestDebt = 5
	// One node's queue counts for at most this many times what it bears, or it would refuse the forks of all the rest.
	mostCounted = 3
)

// A Reading is one node's account of a period.
type Reading struct {
	Cores    int
	Branches int     // that have had an answer
	Waiting  float64 // the mean number of tasks that waited for a processor, a seat or a connection to the database
	Asked    int     // see Valve.Asked
}

func (r Reading) bearable() float64 {
	return max(bearablePerCore*float64(r.Cores), bearablePart*float64(r.Branches))
}

// pressure is the queue that counts, as a multiple of the bearable.
func (r Reading) pressure() float64 { return min(r.Waiting/r.bearable(), mostCounted) }

// Matters reports whether the other nodes need it.
func (r Reading) Matters() bool { return r.Branches >= fewest || r.Asked > 0 }

// Valve admits one node's forks. The zero value admits all.
type Valve struct {
	mu        sync.Mutex
	rationing bool
	ration    float64 // of this period
	credit    float64
	loan      float64 // see AdmitChildren
	wait      time.Duration

	asked, refused          int // in this period: forks, and calls
	strained, idle, content int // periods in a row
}

// Admit returns zero if so many forks may be made now, and otherwise the time after which to ask again.
func (v *Valve) Admit(forks int) time.Duration { return v.admit(forks, false) }

// AdmitChildren is Admit for the forks of a branch that has just been prepared, which would be wasted without them.
// They may borrow from later periods, so that it is new work that goes without.
func (v *Valve) AdmitChildren(forks int) time.Duration { return v.admit(forks, true) }

func (v *Valve) admit(forks int, borrows bool) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.rationing {
		return 0
	}
	v.asked += forks
	if v.credit <= 0 && (!borrows || v.credit <= -v.loan) {
		v.refused++
		return v.wait
	}
	v.credit -= float64(forks)
	return 0
}

// Asked returns the number of forks that have been asked of the ration in this period.
func (v *Valve) Asked() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.asked
}

// Observe ends a period, and reports whether forks are rationed in the next.
func (v *Valve) Observe(own Reading, others []Reading) bool {
	var nodes, branches, asked int
	var waiting, bearable float64
	for _, r := range append(others, own) {
		asked += r.Asked
		if r.Branches >= fewest {
			nodes++
			branches += r.Branches
			waiting += r.pressure() * r.bearable()
			bearable += r.bearable()
		}
	}
	pressure := waiting / max(bearable, 1)

	v.mu.Lock()
	defer v.mu.Unlock()
	count(&v.strained, pressure > 1 && branches >= crowd*nodes)
	count(&v.idle, pressure < slack && v.rationing)
	count(&v.content, pressure < 1 && v.refused == 0)
	v.rationing = v.strained >= onset || v.rationing && v.content < release

	// The nodes divide the ration as their clients have divided the asking.
	most := growth * float64(max(branches, fewest)) * float64(own.Asked+1) / float64(asked+len(others)+1)
	ration := math.Ldexp(most*max(1-pressure, 0), min(max(v.idle-slackPeriods, 0), 20))
	if pressure < 1 { // or short rollouts, which leave few working branches, would be held below what fits for ever
		used := min(v.ration, float64(v.asked))
		ration = max(ration, used*(1+growth*(1-pressure)))
	}
	v.ration, v.loan = ration, most
	v.credit = min(max(v.credit, -longestDebt*growth*float64(max(branches, fewest))), 0) + ration
	// The more are refused, the longer they stay away, so that refusing them costs little.
	v.wait = time.Duration(min(2+v.refused/50, 15)) * time.Second
	v.asked, v.refused = 0, 0
	return v.rationing
}

func count(run *int, goesOn bool) {
	*run++
	if !goesOn {
		*run = 0
	}
}
