package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// The steps at which a node can be interrupted.
var (
	mergePoints = []string{
		"merge.intended", "merge.files-staged", "merge.rows-staged", "merge.closed", "merge.decided",
		"merge.rows-committed", "merge.resolved", "merge.finished", "merge.recovering",
	}
	racePoints    = []string{"index.admitted", "index.read", "fork.cut", "blob.written", "index.commit", "sql.commit"}
	reclaimPoints = []string{
		"fork.committed", "reclaim.discarded", "reclaim.fenced", "reclaim.dropped", "reclaim.horizon",
		"index.dropped", "index.prune", "index.probed", "index.collected",
	}
	writePoints = []string{
		"cut.held", "cut.marked", "index.cut", "tree.stored", "tree.committed", "index.committed", "index.recall",
	}
	writeBackPoints = []string{"attach.cleared", "blob.replacing", "attach.written"}
	hostPoints      = []string{
		"mirror.opened", "mirror.copied", "host.moving", "surrender.flagged",
		"follow-looked", "follow-applied", "follow-committed", "follow-copied", "follow-reshaped", "follow-keys",
	}
)

func (r *Rig) everyPoint() []string {
	points := slices.Concat(mergePoints, racePoints, reclaimPoints, writePoints, writeBackPoints)
	if len(r.hosts) > 0 {
		points = append(points, hostPoints...)
	}
	return points
}

// arm has the first node to reach the point within a while obey action, and reports whether one did.
func (r *Rig) arm(ctx context.Context, point, action string, within time.Duration) bool {
	link := filepath.Join(r.points(), point)
	turn, _ := r.arming.LoadOrStore(point, new(sync.Mutex))
	turn.(*sync.Mutex).Lock()
	defer turn.(*sync.Mutex).Unlock()
	if os.Symlink(action, link) != nil {
		return false
	}
	for end := time.Now().Add(within); time.Now().Before(end) && sleep(ctx, 2*time.Millisecond); {
		if _, err := os.Lstat(link); err != nil {
			break
		}
	}
	if os.Remove(link) == nil {
		return false
	}
	if _, err := time.ParseDuration(action); err == nil {
		action = "stall"
	}
	r.Log.Add(h.Entry{Interrupt: &h.Span{Name: action, On: point, From: r.Log.Now()}})
	return true
}

// strikeAt kills or pauses whichever node reaches one of the points, and then sometimes kills the one that takes over.
func (b *blow) strikeAt(points []string) error {
	point, action, again := points[b.rand.IntN(len(points))], []string{"kill", "pause"}[b.rand.IntN(2)], b.rand.IntN(4) == 0
	reached := b.arm(b.ctx, point, action, 3*time.Second)
	if reached && again {
		b.arm(b.ctx, []string{"merge.recovering", "merge.decided", "merge.rows-committed"}[b.rand.IntN(3)], "kill", 3*time.Second)
	}
	if reached && action == "pause" {
		sleep(b.ctx, b.lasting/2)
		for _, node := range b.nodes {
			node.signal(syscall.SIGCONT)
		}
	}
	return nil
}

// Harass keeps interrupting single requests until ctx ends. In the scenarios about merges it abandons
// them at every step, and in "discards" it stalls requests and reclaim long enough to overtake
// each other. Otherwise it stalls any step briefly, which widens races of microseconds. A medley has the first and the last.
func (r *Rig) Harass(ctx context.Context, seed uint64, scenario string) {
	random, everyPoint := rand.New(rand.NewPCG(seed, 2)), r.everyPoint()
	steps := mergePoints
	if scenario == "shortcuts" {
		scenario = "medley"
	}
	if scenario == "combine" || scenario == "medley" {
		steps = append(slices.Clone(steps), "merge.joins-stored")
	}
	for medley := scenario == "medley"; ctx.Err() == nil; {
		if medley {
			scenario = []string{"merges", "mixed", "mixed", "mixed"}[random.IntN(4)]
		}
		switch stall := fmt.Sprint(random.IntN(6000), "ms"); scenario {
		case "merges", "anywhere", "combine":
			action := "abandon"
			if random.IntN(10) == 0 {
				action = fmt.Sprint(random.IntN(500), "ms")
			}
			r.arm(ctx, steps[random.IntN(len(steps))], action, 100*time.Millisecond)
		case "discards":
			r.arm(ctx, racePoints[random.IntN(len(racePoints))], stall, 100*time.Millisecond)
			sleep(ctx, 300*time.Millisecond)
			if random.IntN(20) == 0 {
				r.arm(ctx, reclaimPoints[random.IntN(len(reclaimPoints))], fmt.Sprint(random.IntN(1000), "ms"), 3*time.Second)
			}
		default:
			r.arm(ctx, everyPoint[random.IntN(len(everyPoint))], fmt.Sprint(random.IntN(60), "ms"), 20*time.Millisecond)
		}
	}
}
