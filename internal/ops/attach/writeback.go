package attach

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/shard"
)

const (
	backlogKeys = 8192
	stepPaths   = 256 // in one commit
	// A small object takes ten round trips and hardly any memory, so this many go in the place of one large one.
	smallPerLarge = 8
)

// follow writes back the paths that main's changes name, until none is left.
func (m *mirror) follow(ctx context.Context) error {
	for {
		backlog, err := m.index.Backlog(ctx, m.space, backlogKeys, m.suspect)
		if err != nil || backlog.Through == 0 {
			return err
		}
		if err := m.writeBack(ctx, backlog.Names, backlog.Through); err != nil {
			return err
		}
		if err := m.index.Follow(ctx, m.space, backlog.Through); err != nil || !backlog.More {
			return err
		}
	}
}

// suspect returns the paths that are due, and those whose placed records a change has written: a node that was paused can record an old write late.
func (m *mirror) suspect(keys, ledger []string) []string {
	names := m.due(keys, ledger)
	if slices.Contains(ledger, digestKey) { // a page of digests leaves each path holding what it did
		return names
	}
	for _, key := range ledger {
		if strings.HasPrefix(key, string(placed)) {
			names = append(names, m.name(key))
		}
	}
	return names
}

// due returns the real paths that a change to some of main's keys concerns.
func (m *mirror) due(keys, _ []string) (names []string) {
	if m.space == index.Objects {
		return keys
	}
	for _, key := range keys {
		if tree.Mergeable(key) {
			names = append(names, cmp.Or(tree.Path(key), blob.Root))
		}
	}
	return names
}

// retry tries the next page of the paths that are marked, and those that a
// node left half written.
func (m *mirror) retry(ctx context.Context) error {
	recoverErr := m.plain.Recover(ctx)
	marked, err := m.page(ctx, mark, m.retried)
	if err != nil {
		return err
	}
	m.retried = ""
	if len(marked) == pageSize {
		m.retried = marked[pageSize-1]
	}
	unsettled, err := m.page(ctx, intent, "")
	if err != nil {
		return err
	}
	return cmp.Or(m.writeBack(ctx, append(marked, unsettled...), shard.Latest), m.forgetWaiting(ctx), recoverErr)
}

// pass is one kind of work on real paths.
type pass struct {
	backward bool // a directory comes after its entries
	blocking bool // it takes only the paths that block others
	first    bool // later passes count on its having ended
	takes    func(*path) bool
	intends  func(index.Reader, *path) *index.Entry // nil for a pass that changes no path
	run      func(*mirror, context.Context, *job) error
}

var (
	settling = pass{takes: func(p *path) bool { return p.intent.Entry != nil }, run: (*mirror).settle}
	removing = pass{
		backward: true,
		takes:    func(p *path) bool { return p.intent.Entry == nil && p.inTheWay() },
		intends:  func(index.Reader, *path) *index.Entry { return gone },
		run:      (*mirror).remove,
	}
	clearing = pass{backward: true, blocking: true, first: true, takes: removing.takes, intends: removing.intends, run: removing.run}
	creating = pass{
		takes:   func(p *path) bool { return p.isNew() && p.due() },
		intends: asMainHasIt,
		run:     (*mirror).put,
	}
	replacing = pass{
		takes:   func(p *path) bool { return !p.isNew() && p.due() },
		intends: asMainHasIt,
		run:     (*mirror).put,
	}
	examining   = pass{takes: func(p *path) bool { return p.intent.Entry == nil && p.written() }, run: (*mirror).examine}
	reexamining = pass{takes: func(p *path) bool { return p.mark.Entry != nil && examining.takes(p) }, run: (*mirror).examine}
)

func asMainHasIt(_ index.Reader, p *path) *index.Entry { return p.wanted() }

func (p *path) due() bool { return p.intent.Entry == nil && !p.inTheWay() && !p.written() }

// isNew reports whether writing the path would replace no contents.
func (p *path) isNew() bool { return p.placed.Entry == nil || isDir(p.placed.Entry) }

// inTheWay reports whether what is at the path has to be removed, not replaced.
func (p *path) inTheWay() bool {
	return p.placed.Entry != nil && (p.wanted() == nil || isDir(p.wanted()) != isDir(p.placed.Entry))
}

// writeBack makes real paths as main has them now, and marks those that it cannot.
//
// The names come from the changes through a version. A path that main has changed
// since may depend on paths that are not among them. If it fails it is left
// unmarked, for that later change to bring up again.
func (m *mirror) writeBack(ctx context.Context, names []string, through branch.Version) error {
	spares, err := m.spares(ctx, names)
	if err != nil {
		return err
	}
	if copies := slices.Collect(maps.Keys(spares)); len(copies) > 0 {
		if err := m.work(ctx, copies, through, settling, m.sparing(spares)); err != nil {
			return err
		}
		names = slices.Concat(names, copies)
	}
	return m.work(ctx, names, through, settling, clearing, creating, replacing, removing, reexamining)
}

func (m *mirror) work(ctx context.Context, names []string, through branch.Version, passes ...pass) error {
	m.writing.Lock()
	defer m.writing.Unlock()
	slices.Sort(names) // a directory precedes its entries
	names = slices.Compact(names)
	twins := caseTwins(names)
	for _, pass := range passes {
		order := slices.Clone(names)
		if pass.backward {
			slices.Reverse(order)
		}
		for step := range slices.Chunk(order, stepPaths) {
			err := inParts(step, func(step []string) error {
				jobs, err := m.begin(ctx, pass, step, twins)
				if err == nil && len(jobs) > 0 {
					err = m.runStep(ctx, pass, jobs, through)
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// inParts does a step for all at once, or for each half in turn if its commit is too large. A file may have a megabyte of names.
func inParts[T any](all []T, step func([]T) error) error {
	err := step(all)
	if err != index.ErrTooLarge || len(all) <= 1 {
		return err
	}
	if err := inParts(all[:len(all)/2], step); err != nil {
		return err
	}
	return inParts(all[len(all)/2:], step)
}

// runStep neither acts on nor believes a directory that is not the tree.
func (m *mirror) runStep(ctx context.Context, pass pass, jobs []*job, through branch.Version) error {
	var slow *crew
	err := m.change(ctx, func() error {
		jobs, slow = m.runAll(context.WithValue(ctx, inStep{}, true), pass, jobs)
		return nil
	})
	if err == nil {
		err = m.record(ctx, jobs, through)
	}
	if slow != nil {
		err = cmp.Or(err, m.leaveBehind(ctx, slow, through))
	}
	return err
}

// begin commits the intents, which also keep the contents that are to be copied.
func (m *mirror) begin(ctx context.Context, pass pass, names []string, twins map[string]bool) (jobs []*job, err error) {
	err = m.update(ctx, func(txn index.Txn) error {
		jobs = nil
		for _, name := range names {
			p := m.load(txn, name)
			if m.stragglers.paths[name] {
				if pass.intends != nil && !p.written() { // what main has moved here must stay at its old path meanwhile
					p.intent.Entry = p.wanted()
					m.noteWaiting(txn, &job{path: p, err: errStillWriting})
				}
				continue
			} else if !pass.takes(p) || m.isUnadoptedRoot(p) {
				continue
			}
			blocks := pass.backward && (twins[name] || m.blocks(txn, p))
			if pass.blocking && !blocks {
				continue
			}
			j := &job{path: p}
			if pass.intends != nil {
				p.intent = index.Record{Entry: pass.intends(txn, p), Origin: p.main.Stamp}
				if p.intent.Entry == nil {
					continue
				}
				m.set(txn, intent, name, p.intent.Entry, p.intent.Origin)
				j.linkOf, j.nested = m.writtenLink(txn, p.intent.Entry), !pass.backward && m.nested(txn, p)
				if !blocks {
					j.awaited = m.awaited(txn, p)
				}
			}
			jobs = append(jobs, j)
		}
		return nil
	})
	return jobs, err
}

// weight is how much of the room for jobs one takes.
func (m *mirror) weight(j *job) int64 {
	small := func(entry *index.Entry) bool { return entry == nil || blob.Size(entry.Extents) <= blob.SmallSize }
	switch {
	case !small(j.placed.Entry) || !small(j.intent.Entry):
		return smallPerLarge
	case m.plain.Mounted(): // each takes a thread, and so a whole step's go at once and no more
		return m.atOnce() * smallPerLarge / stepPaths
	}
	return 1
}

// runAll does directories in order, and the rest at once. It returns the jobs that have ended, and the crew of any that have not.
func (m *mirror) runAll(ctx context.Context, pass pass, jobs []*job) (ended []*job, slow *crew) {
	var directories []*job
	others := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool {
		if isDir(j.placed.Entry) || !pass.backward && isDir(j.wanted()) {
			directories = append(directories, j)
			return true
		}
		return false
	})
	inOrder := func() {
		for _, directory := range byFile(directories) {
			m.runFile(ctx, pass, directory)
		}
	}
	if !pass.backward {
		inOrder()
	}
	files := m.start(ctx, pass, acrossDirectories(byFile(others)))
	ended = files.wait(m.impatience(pass))
	if pass.backward {
		inOrder()
	}
	if pass.intends != nil { // and not after a mere look
		fault.Point("attach.written")
	}
	if len(files.left) > 0 {
		slow = files
	}
	return append(ended, directories...), slow
}
