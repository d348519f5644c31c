package checkout

import (
	"context"
	"crypto/hmac"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// maxSteps is what one commit is sure to have room for, if paths are of usual length.
	maxSteps = 100_000
	// partSteps leaves room for the longest paths.
	partSteps = 2000
	// maxTries bounds the commits of a sync while others keep rewriting the same files as they were.
	maxTries = 4
)

// Options vary a sync.
type Options struct {
	Overwrite bool // replace what others have changed at the same paths
	InParts   bool // send several commits
}

// Conflict refuses a sync. It lists the paths that both the directory and the branch have changed.
type Conflict []string

func (c Conflict) Error() string {
	const most = 20
	more := ""
	if len(c) > most {
		more = fmt.Sprintf(" and %d more", len(c)-most)
	}
	return fmt.Sprintf("the branch has changed since the checkout at %q%s; check it out afresh beside this one, or sync with --overwrite", []string(c[:min(len(c), most)]), more)
}

// Sync sends the directory's changes to the branch as one commit, and returns how many paths it changed.
// It brings nothing the other way. After any error, running it again is safe.
func (c *Checkout) Sync(ctx context.Context, b client.Branch, options Options) (int, error) {
	if !hmac.Equal(c.Proof, proofOf(b)) {
		return 0, fmt.Errorf("this is a checkout of another branch than the one that is now called %s, or was made with other credentials", c.Branch)
	}
	c.connect(b)
	if err := c.scan(); err != nil {
		return 0, err
	}
	doubted := slices.DeleteFunc(c.changes(), func(path string) bool { return len(c.Remote[path].Sent) == 0 })
	stored, sent := uploads{}, map[string]bool{}
	for try := 1; ; try++ {
		if err := c.reconcile(ctx, doubted, options.Overwrite); err != nil {
			return 0, err
		}
		err := c.send(ctx, stored, sent, options.InParts)
		if try == maxTries || !errors.Is(err, filewire.ErrStale) && !errors.Is(err, branch.ErrExists) && !errors.Is(err, branch.ErrNotFound) && !errors.Is(err, filewire.ErrNotDir) {
			return len(sent), explain(err, options)
		}
		doubted = c.changes()
	}
}

func explain(err error, options Options) error {
	switch {
	case errors.Is(err, filewire.ErrNotEmpty):
		return fmt.Errorf("%w: the branch has gained a file there since the checkout; make the directory again here, or remove that file from the branch", err)
	case errors.Is(err, branch.ErrUnavailable):
		return fmt.Errorf("%w; sync again, which finds out what was sent", err)
	case errors.Is(err, branch.ErrLimit) && !options.InParts:
		return fmt.Errorf("%w; if one commit cannot hold so many names, --in-parts sends several", err)
	}
	return err
}

// send commits the changes, and adds their paths to sent.
func (c *Checkout) send(ctx context.Context, stored uploads, sent map[string]bool, inParts bool) error {
	changed, limit := c.changes(), maxSteps
	tooMany := branch.ErrLimit.Withf("%d paths have changed, and a commit holds %d, counting twice one that is replaced", len(changed), maxSteps)
	if inParts {
		limit = partSteps
	} else if len(changed) > limit {
		return tooMany
	}
	if err := c.upload(ctx, changed, stored); err != nil {
		return err
	}
	steps, err := c.plan(changed, stored)
	if err != nil {
		return err
	}
	if len(steps) > limit && !inParts {
		return tooMany
	}
	retract := c.announce(steps)
	if err := c.save(); err != nil {
		return err
	}
	for part := range slices.Chunk(steps, limit) {
		if err = c.commit(ctx, part); err != nil {
			break
		}
		for _, s := range part {
			sent[s.path] = true
		}
	}
	if err == nil {
		c.forgetSent()
	} else if !errors.Is(err, branch.ErrUnavailable) { // the rest will never land
		retract()
	}
	return errors.Join(err, c.save())
}

// announce notes what is about to be sent. If this process then dies, or never hears the outcome, the next can tell its own changes from others'.
func (c *Checkout) announce(steps []step) (retract func()) {
	earlier := map[string][]content{}
	for _, s := range steps {
		earlier[s.path] = c.Remote[s.path].Sent
	}
	for _, s := range steps {
		if was := c.Remote[s.path]; !slices.Contains(was.Sent, s.after.Content) {
			was.Sent = append(was.Sent, s.after.Content)
			c.Remote[s.path] = was
		}
	}
	return func() {
		for path, sent := range earlier {
			was := c.Remote[path]
			was.Sent = sent
			c.Remote[path] = was
		}
	}
}

// forgetSent is for when the branch is known to be like the directory.
func (c *Checkout) forgetSent() {
	for path, was := range c.Remote {
		was.Sent = nil
		c.Remote[path] = was
		if !was.Content.exists() {
			delete(c.Remote, path)
		}
	}
}

// commit applies steps, provided that the branch still has at each path what this checkout last saw.
func (c *Checkout) commit(ctx context.Context, steps []step) error {
	var request filewire.ApplyRequest
	for _, s := range steps {
		request.Ops = append(request.Ops, s.op)
		if s.op.Verb != filewire.Create { // which is exclusive
			request.Expect = append(request.Expect, filewire.Expected{Path: s.op.Path, Version: c.Remote[s.path].Version})
		}
	}
	if _, err := c.session.Apply(ctx, request); err != nil {
		return err
	}
	for _, s := range steps {
		s.after.Sent = c.Remote[s.path].Sent
		c.Remote[s.path] = s.after
	}
	return nil
}

// reconcile looks at what the branch has now at some changed paths. A new version is no conflict if its content is what
// was there before, what this checkout sent, or what it is about to send: overwriting that loses nothing.
func (c *Checkout) reconcile(ctx context.Context, paths []string, overwrite bool) error {
	found, err := c.lookAgain(ctx, paths)
	if err != nil {
		return err
	}
	var conflict Conflict
	for _, path := range slices.Sorted(maps.Keys(found)) {
		was, now := c.Remote[path], found[path]
		switch harmless := now.Content == was.Content || now.Content == c.Local[path].Content || slices.Contains(was.Sent, now.Content); {
		case path == "":
			return fmt.Errorf("%s no longer has the directory %q that was checked out", c.Branch, c.Path)
		case harmless || overwrite:
			now.Sent = was.Sent
			c.Remote[path] = now
		default:
			conflict = append(conflict, path)
		}
	}
	if conflict != nil {
		return conflict
	}
	return nil
}

// lookAgain returns what the branch has at those of the paths where it has another version, and at any directory above them that it has lost.
func (c *Checkout) lookAgain(ctx context.Context, paths []string) (map[string]remote, error) {
	changed := map[string]bool{} // false for a directory that is only above one
	for _, path := range paths {
		for dir, _ := filewire.Split(path); ; dir, _ = filewire.Split(dir) {
			if _, met := changed[dir]; met {
				break
			}
			changed[dir] = false
		}
		changed[path] = true
	}
	var mu sync.Mutex
	found := map[string]remote{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for path, itself := range changed {
		group.Go(func() error {
			file, err := c.stat(ctx, path)
			if err != nil || file.Version() == c.Remote[path].Version || !itself && file != nil && file.Mode.IsDir() {
				return err
			}
			var now remote
			if file != nil {
				now = remoteOf(file, content{})
				now.Content, err = c.read(ctx, file, io.Discard)
			}
			mu.Lock()
			defer mu.Unlock()
			found[path] = now
			return err
		})
	}
	return found, group.Wait()
}
