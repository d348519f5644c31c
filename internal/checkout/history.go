package checkout

// A commit is noted before it is sent, and leaves a postmark in the branch when it lands. What the branch has of this checkout's is
// then never guessed: it is Base, and those commits whose postmarks it shows. What must hold:
//
//   - Only the last commit can still be on its way. A sync bars it before it makes another.
//   - A commit is pinned to the branch that was asked. So if a branch shows the last one, it shows just the others that it did then.

import (
	"context"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// remembered is how many changed paths the latest commits keep apart. It is a variable for tests.
var remembered = 200_000

type commit struct {
	ID     [16]byte  `cbor:"1,keyasint"`
	Branch branch.ID `cbor:"2,keyasint"`
	Life   uint64    `cbor:"3,keyasint"`
	Shown  bool      `cbor:"4,keyasint,omitempty"` // when the branch was last asked, or if this is newer
	After  paths     `cbor:"5,keyasint,omitempty"`
	// Joined means that After is that of all commits up to this one.
	Joined bool `cbor:"6,keyasint,omitempty"`
	// Landed means that it is known to have, whatever has taken it back since.
	Landed bool `cbor:"7,keyasint,omitempty"`

	sent  []string // the changes that it carries, if this process made it
	bound []string // the parts of the databases among those
}

// settle finds out which commits the branch shows, and pins the session to that branch. It returns the paths of which it still cannot tell.
func (c *Checkout) settle(ctx context.Context) (doubted []string, _ error) {
	c.unshown = map[string][]content{}
	c.session.Pin, c.session.Life = nil, 0
	latest := c.Commits[max(len(c.Commits)-1, 0):]
	reply, err := c.ask(ctx, latest, true)
	if err != nil {
		return nil, err
	}
	c.session = c.session.Pinned(reply.Branch)
	c.session.Life = reply.Life
	if len(latest) > 0 && (!latest[0].Shown || !reply.Shown[0]) {
		if last := latest[0]; !reply.Shown[0] && last.Branch == reply.Branch && last.Life == reply.Life { // so no snapshot has it either
			c.Commits = c.Commits[:len(c.Commits)-1]
		}
		if err := c.askAfterAll(ctx); err != nil {
			return nil, err
		}
	}
	c.remote, c.learned = c.replay(c.Commits), paths{}
	if c.earlier != nil {
		return c.earlier.doubted(reply.Move), nil
	}
	for path := range c.unshown {
		c.learned[path] = c.remote[path] // unless a look finds otherwise
	}
	return slices.Collect(maps.Keys(c.unshown)), nil
}

func (c *Checkout) askAfterAll(ctx context.Context) error {
	var shown []bool
	for some := range slices.Chunk(c.Commits, filewire.MaxSettled) {
		reply, err := c.ask(ctx, some, false)
		if err != nil {
			return err
		}
		shown = append(shown, reply.Shown...)
	}
	for i, each := range c.Commits {
		each.Shown, each.Landed = shown[i], each.Landed || shown[i]
		for path := range each.After {
			c.unshown[path] = append(c.unshown[path], each.After.at(path).Content)
			if each.Shown {
				delete(c.unshown, path)
			}
		}
	}
	return nil
}

// hasSent reports whether a commit that the branch does not show has left some content at a path. Others' removals
// are no different from this checkout's, so one counts only if its commit is known to have landed.
func (c *Checkout) hasSent(path string, found content) bool {
	removed := func(each *commit) bool {
		now, changed := each.After[path]
		return changed && now == nil && each.Landed && !each.Shown
	}
	return slices.Contains(c.unshown[path], found) && (found.exists() || slices.ContainsFunc(c.Commits, removed))
}

func (c *Checkout) ask(ctx context.Context, commits []*commit, bar bool) (*filewire.SettleReply, error) {
	request := filewire.SettleRequest{Bar: bar}
	for _, each := range commits {
		request.IDs = append(request.IDs, each.ID)
	}
	return filewire.Call(ctx, c.session, filewire.SettleCall, request)
}

// replay returns the tree after those of some commits that the branch shows. It shares its entries with them.
func (c *Checkout) replay(commits []*commit) paths {
	tree := maps.Clone(c.Base)
	for _, each := range commits {
		if each.Shown {
			tree.update(each.After)
		}
	}
	return tree
}

// joinOldest bounds the state, which would otherwise keep every path of every sync.
func (c *Checkout) joinOldest() {
	kept, last := 0, len(c.Commits)-1
	for ; last >= 0 && (kept <= remembered || !c.Commits[last].Shown); last-- {
		kept += len(c.Commits[last].After)
	}
	if last <= 0 || slices.ContainsFunc(c.Commits[last:], func(each *commit) bool { return each.Joined }) {
		return
	}
	oldest, joined := c.Commits[:last+1], paths{}
	then := c.replay(oldest)
	for _, each := range oldest {
		for path := range each.After {
			joined[path] = then[path]
		}
		each.After, each.Joined = nil, false
	}
	oldest[last].After, oldest[last].Joined = joined, true
}
