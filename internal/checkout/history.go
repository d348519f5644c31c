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

	sent  []string // the changes that it carries, if this process made it
	bound []string // the parts of the databases among those
	last  bool     // of its sync
}

// settle finds out which commits the branch shows, and pins the session to that branch.
func (c *Checkout) settle(ctx context.Context) (*filewire.SettleReply, error) {
	c.session.Pin, c.session.Life = nil, 0
	latest := c.Commits[max(len(c.Commits)-1, 0):]
	reply, err := c.ask(ctx, latest, true)
	if err != nil {
		return nil, err
	}
	c.session = c.session.Pinned(reply.Branch)
	c.session.Life = reply.Life
	if len(latest) > 0 && (!latest[0].Shown || !reply.Shown[0]) {
		if last := latest[0]; !reply.Shown[0] && reply.Spell.Has(last.Branch, last.Life) { // it never landed, so no snapshot has it either
			c.Commits = c.Commits[:len(c.Commits)-1]
		}
		if err := c.askAfterAll(ctx); err != nil {
			return nil, err
		}
	}
	c.remote, c.learned, c.takenBack, c.spared = c.replay(c.Commits), paths{}, map[string]bool{}, map[string]filewire.Version{}
	return reply, nil
}

func (c *Checkout) askAfterAll(ctx context.Context) error {
	for some := range slices.Chunk(c.Commits, filewire.MaxSettled) {
		reply, err := c.ask(ctx, some, false)
		if err != nil {
			return err
		}
		for i, each := range some {
			each.Shown = reply.Shown[i]
		}
	}
	return nil
}

// doubtTakenBack returns the paths at which a move may have left either what the checkout sent, or what was there before.
func (c *Checkout) doubtTakenBack() []string {
	for _, each := range c.Commits {
		for path := range each.After {
			if each.Shown {
				delete(c.takenBack, path)
			} else if each.After.at(path).Content != c.remote.at(path).Content {
				c.takenBack[path] = true
			}
		}
	}
	for path := range c.takenBack {
		c.learned[path] = c.remote[path] // unless a look finds otherwise
	}
	return slices.Collect(maps.Keys(c.takenBack))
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
