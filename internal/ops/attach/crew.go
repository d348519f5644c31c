package attach

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	pathpkg "path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/shard"
)

// A step waits only so long for its jobs. The rest go on as stragglers beside later steps, which leave their paths alone. Each keeps
// its intent, or else a mark, until its path is as main has it.
// So main's changes may be followed past it, and if this node dies another takes it up.

const (
	stepPatience = 1500 * time.Millisecond
	// maxSlowSteps bounds the steps that have stragglers, and so the memory of the copies in flight.
	maxSlowSteps = 4
)

var errStillWriting = errors.New("it is still being written")

// stragglers is guarded by the mirror's writing.
type stragglers struct {
	allowed bool // by Run, which outlasts them
	paths   map[string]bool
	steps   int
	running sync.WaitGroup
}

func (m *mirror) allowStragglers(allowed bool) {
	m.writing.Lock()
	defer m.writing.Unlock()
	m.stragglers.allowed = allowed
}

// A crew runs the jobs of one step.
type crew struct {
	left map[*job]bool // those that wait has yet to return
	done chan []*job   // the jobs of one file
}

// atOnce is how many of its largest jobs a crew runs. A file server's client takes one call at a time in each directory, and so needs more.
func (m *mirror) atOnce() int64 {
	if m.plain.Mounted() {
		return 2 * storeCalls
	}
	return storeCalls
}

// acrossDirectories orders some files' jobs so that neighbours are in different directories.
func acrossDirectories(files [][]*job) [][]*job {
	place, taken := map[*job]int{}, map[string]int{}
	for _, file := range files {
		directory := pathpkg.Dir(file[0].name)
		place[file[0]] = taken[directory]
		taken[directory]++
	}
	slices.SortStableFunc(files, func(a, b []*job) int { return cmp.Compare(place[a[0]], place[b[0]]) })
	return files
}

func (m *mirror) start(ctx context.Context, pass pass, files [][]*job) *crew {
	c := &crew{left: map[*job]bool{}, done: make(chan []*job, len(files))}
	for _, j := range slices.Concat(files...) {
		c.left[j] = true
	}
	room := semaphore.NewWeighted(m.atOnce() * smallPerLarge)
	go func() {
		for _, file := range files {
			weight := m.weight(file[0])
			_ = room.Acquire(context.WithoutCancel(ctx), weight) // which cannot fail
			go func() {
				m.runFile(ctx, pass, file)
				room.Release(weight)
				c.done <- file
			}()
		}
	}()
	return c
}

// runFile runs the jobs of one file's names, in order.
func (m *mirror) runFile(ctx context.Context, pass pass, file []*job) {
	written := map[string]*link{} // by the file's first name
	for _, j := range file {
		first := j.name
		if entry := j.wanted(); entry != nil {
			first = tree.PathsOf(j.name, entry)[0]
		}
		j.linkOf = cmp.Or(written[first], j.linkOf)
		j.err = mishap.Contain(func() error { return pass.run(m, ctx, j) }) // it parses what forks have written
		if j.err == nil && j.now != nil {
			written[first] = &link{j.name, j.now}
		}
	}
}

// wait returns the jobs that have ended, once all have or time is up.
func (c *crew) wait(timeUp <-chan time.Time) (ended []*job) {
	for len(c.left) > 0 {
		select {
		case file := <-c.done:
			ended = append(ended, c.take(file)...)
		case <-timeUp:
			return ended
		}
	}
	return ended
}

func (c *crew) take(file []*job) []*job {
	for _, j := range file {
		delete(c.left, j)
	}
	return file
}

// impatience tells when a step may go on without its stragglers. Those of a pass with no intents would be forgotten.
func (m *mirror) impatience(pass pass) <-chan time.Time {
	if !m.stragglers.allowed || pass.intends == nil || pass.first || m.stragglers.steps == maxSlowSteps {
		return nil
	}
	return time.After(stepPatience)
}

// leaveBehind records a crew's jobs as they end. Until then the contents that they are writing stay at any other path, as if they had failed.
func (m *mirror) leaveBehind(ctx context.Context, c *crew, through branch.Version) error {
	slow := slices.Collect(maps.Keys(c.left))
	for _, j := range slow {
		m.stragglers.paths[j.name] = true
	}
	m.stragglers.steps++
	m.stragglers.running.Go(func() {
		for len(c.left) > 0 {
			ended := append(c.take(<-c.done), c.wait(time.After(followPause))...)
			if err := m.recordLate(ctx, ended, through, len(c.left) == 0); err != nil && ctx.Err() == nil {
				slog.Warn("a slow write-back could not be recorded, and will be looked at again", "store", m.store(), "error", err)
			}
		}
	})
	return m.update(ctx, func(txn index.Txn) error {
		for _, j := range slow {
			m.noteWaiting(txn, &job{path: &path{name: j.name, placed: j.placed, intent: j.intent}, err: errStillWriting})
		}
		return nil
	})
}

// recordLate records some stragglers. One whose path main has changed meanwhile gets a mark, by which retry finds it.
func (m *mirror) recordLate(ctx context.Context, ended []*job, through branch.Version, last bool) error {
	m.writing.Lock()
	defer m.writing.Unlock()
	for _, j := range ended {
		j.straggled = true
		delete(m.stragglers.paths, j.name)
	}
	if last {
		m.stragglers.steps--
	}
	if err := m.change(ctx, func() error { return nil }); err != nil {
		return err
	}
	return m.record(ctx, ended, through)
}

// writeThrough is writeBack for a caller that goes on to look at the paths.
func (m *mirror) writeThrough(ctx context.Context, names []string) error {
	straggles := func(name string) bool {
		m.writing.Lock()
		defer m.writing.Unlock()
		return m.stragglers.paths[name]
	}
	await := func() (err error) {
		for err == nil && slices.ContainsFunc(names, straggles) {
			err = sleep(ctx, followPause/4)
		}
		return err
	}
	if err := await(); err != nil {
		return err
	}
	return cmp.Or(m.writeBack(ctx, names, shard.Latest), await())
}
