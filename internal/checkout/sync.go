package checkout

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// maxSteps is what one commit is sure to have room for, if paths are of usual length.
	maxSteps = 100_000
	// partSteps leaves room for the longest paths.
	partSteps = 2000
	// maxTries bounds the commits of a sync while others keep rewriting the same files as they were, or moving the branch.
	maxTries = 10
)

// Options vary a sync.
type Options struct {
	Reapply   bool // go on though the branch has been reset, rebased or restored
	Overwrite bool // that, and replace what others have changed at the same paths
	InParts   bool // send several commits
	Moved     bool // take the directory for the checkout's, though nothing shows that it is
}

// Sync sends the directory's changes to the branch as one commit, and returns how many paths it changed.
// It brings nothing the other way. After any error, running it again is safe.
func (c *Checkout) Sync(ctx context.Context, b client.Branch, options Options) (int, error) {
	if !hmac.Equal(c.Proof, proofOf(b)) {
		return 0, fmt.Errorf("this is a checkout of another branch than the one that is now called %s, or was made with other credentials", c.Branch)
	}
	c.connect(b)
	c.yielded = map[string]bool{}
	if err := c.survey(options.Moved); err != nil {
		return 0, err
	}
	err := (&syncer{Checkout: c, Options: options}).run(ctx)
	var sent []string
	for _, each := range c.Commits {
		if each.Shown {
			sent = append(sent, each.sent...)
		}
	}
	slices.Sort(sent)
	return len(slices.Compact(sent)), explain(err, options)
}

func explain(err error, options Options) error {
	switch {
	case errors.Is(err, filewire.ErrNotEmpty):
		return fmt.Errorf("%w: the branch has gained a file there since the checkout; put the directory back here, or remove that file from the branch", err)
	case errors.Is(err, branch.ErrUnavailable):
		return fmt.Errorf("%w; sync again, which finds out what was sent", err)
	case errors.Is(err, branch.ErrLimit) && !options.InParts:
		return fmt.Errorf("%w; if one commit cannot hold so many names, --in-parts sends several", err)
	}
	return err
}

// syncer is the work of one Sync.
type syncer struct {
	*Checkout
	Options
	stored   uploads
	storedIn [2]uint64 // the branch that has them, and the cluster's life
	refused  *commit   // the last, if the try ended with it
	crowded  bool      // some directory has a file that this checkout has not seen, so only entries are moved
}

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// run tries until the branch has the changes, or is sure never to get them. A refusal does not show that, since an earlier copy of the
// commit may be on its way. So it is reported only once the commit has been barred.
func (s *syncer) run(ctx context.Context) error {
	var failure error
	for try := 0; ; try++ {
		now, err := s.settle(ctx)
		refused := s.refused
		if isAny(err, branch.ErrMoved, filewire.ErrDisowned) && try < maxTries {
			continue
		} else if err != nil {
			return err
		}
		landed, moved := slices.Contains(s.Commits, refused) && refused.Shown, !s.inSpell(now.Spell)
		var doubted []string
		if s.earlier != nil {
			doubted = s.earlier.doubted(now.Move)
		} else if moved {
			doubted = s.doubtTakenBack()
		}
		switch {
		case landed && refused.last: // before any move
			return nil
		case moved && !s.Reapply && !s.Overwrite:
			return s.errMoved(now.Spell)
		case landed:
		case try >= maxTries:
			return cmp.Or(failure, error(branch.ErrMoved))
		case failure == nil, isAny(failure, branch.ErrMoved, filewire.ErrDisowned):
		case refused != nil && isAny(failure, filewire.ErrStale, branch.ErrExists, branch.ErrNotFound, filewire.ErrNotDir):
			doubted = slices.AppendSeq(append(doubted, refused.bound...), maps.Keys(refused.After))
			s.crowded = s.crowded || slices.ContainsFunc(doubted, func(path string) bool { return s.yielded[path] })
		case errors.Is(failure, filewire.ErrNotEmpty) && !s.crowded:
			s.crowded = true
		default:
			return failure
		}
		if s.copied {
			s.pairCopies()
		}
		s.refused = nil
		if err := s.checkLogs(); err != nil && !s.Overwrite {
			return err
		}
		failure = s.reconcile(ctx, doubted, s.Overwrite)
		if failure == nil {
			s.spareDatabases()
			failure = s.send(ctx, moved || len(doubted) > 0)
		}
		if failure == nil || errors.Is(failure, branch.ErrUnavailable) || ctx.Err() != nil {
			return failure
		}
	}
}

// send commits the changes. With evenNone it commits in any case, to record what the branch had at the paths in doubt, and that a move was accepted.
func (s *syncer) send(ctx context.Context, evenNone bool) error {
	traced := s.trace(!s.crowded)
	changed := traced.changes()
	if len(changed) == 0 && !evenNone {
		return s.save()
	}
	parts, err := s.prepare(ctx, traced, len(changed))
	if err == nil {
		err = s.flushChanges(changed)
	}
	for i, part := range parts {
		if err == nil {
			err = s.commit(ctx, part, changed, i == len(parts)-1)
		}
	}
	return err
}

// prepare stores the bytes, and returns the steps of each commit.
func (s *syncer) prepare(ctx context.Context, traced *tracing, changed int) ([][]step, error) {
	limit := maxSteps
	tooMany := branch.ErrLimit.Withf("%d paths have changed, and a commit holds %d, counting twice one that changes its kind", changed, maxSteps)
	if s.InParts {
		limit = partSteps
	} else if changed > limit {
		return nil, tooMany
	}
	if in := [2]uint64{s.session.Pin.Load(), s.session.Life}; in != s.storedIn {
		s.stored, s.storedIn = uploads{}, in
	}
	needed := slices.DeleteFunc(slices.Clone(traced.paths), func(path string) bool { return !traced.needsBytes(path) })
	if err := s.upload(ctx, needed, s.stored); err != nil {
		s.stored = uploads{} // some are not whole
		return nil, err
	}
	steps, err := traced.plan(s.stored, limit/2)
	if err != nil {
		return nil, err
	}
	parts, size := [][]step{nil}, 0
	for _, each := range steps {
		size += len(each.after)
		if size > limit && !s.InParts {
			return nil, tooMany
		} else if size > limit {
			parts, size = append(parts, nil), len(each.after)
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], each)
	}
	return parts, nil
}

// commit applies steps, provided that the branch still has at each path what this checkout last saw.
func (s *syncer) commit(ctx context.Context, steps []step, changed map[string]bool, last bool) error {
	next := &commit{Branch: branch.ID(s.session.Pin.Load()), Life: s.session.Life, Shown: true, After: s.learned, last: last}
	_, _ = rand.Read(next.ID[:])
	request := filewire.ApplyRequest{ID: next.ID, Postmark: true, Expect: s.expectations(steps)}
	for _, each := range steps {
		request.Ops = append(request.Ops, each.op)
		for path, now := range each.after {
			next.After[path] = now
			if changed[path] {
				next.sent = append(next.sent, path)
				next.bound = append(next.bound, s.boundTo(path)...)
			}
		}
	}
	for _, path := range next.bound {
		request.Expect = append(request.Expect, filewire.Expected{Path: s.inBranch(path), Version: s.versionAt(path)})
	}
	s.joinOldest()
	s.Commits, s.learned = append(s.Commits, next), paths{}
	if err := s.save(); err != nil {
		return err
	}
	if _, err := filewire.Call(ctx, s.session, filewire.ApplyCall, request); err != nil {
		s.refused = next
		return err
	}
	s.remote.update(next.After)
	return nil
}

// expectations returns what some steps replace or move. A path with nothing at it needs none, since the ops that fill one are exclusive.
func (s *syncer) expectations(steps []step) (all []filewire.Expected) {
	touched, entries := map[string]bool{}, map[string]*int{} // of the directories that are renamed, which must take nothing unseen along
	for _, each := range steps {
		for path, now := range each.after {
			was := s.remote[path]
			touched[path] = was != nil
			if was != nil && was.Content.Mode.IsDir() && now == nil && each.op.Verb == filewire.Rename {
				entries[path] = new(int)
			}
		}
	}
	for path, existed := range touched {
		if !existed {
			continue
		}
		if dir, _ := filewire.Split(path); entries[dir] != nil {
			*entries[dir]++
		}
		all = append(all, filewire.Expected{Path: s.inBranch(path), Version: s.remote[path].Version, Entries: entries[path]})
	}
	return all
}
