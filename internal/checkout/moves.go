package checkout

// A reset, a rebase or a restore gives the branch another tree, and the directory gets none of that. What was built or decided there may
// no longer hold, and what the branch has lost may have been meant to go. So a sync is then refused, until one that was forced has landed.

import (
	"fmt"
	"slices"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// inSpell reports whether the checkout was made in the branch's present spell, or has had a commit land in it.
func (c *Checkout) inSpell(now filewire.Spell) bool {
	if c.Made.Life == 0 { // a state of an earlier format, which did not say. Its first commit is the best witness.
		c.Made.Life = now.Life
		if len(c.Commits) > 0 {
			c.Made.Life = c.Commits[0].Life
		}
	}
	landedIn := func(each *commit) bool { return each.Shown && now.Has(each.Branch, each.Life) }
	return now.Has(c.Made.Began, c.Made.Life) || slices.ContainsFunc(c.Commits, landedIn)
}

func (c *Checkout) errMoved(now filewire.Spell) error {
	how := "reset or rebased"
	if now.Began == 0 || now.Life != c.Made.Life {
		how = "reset, rebased or restored from a backup"
	}
	return fmt.Errorf("%s has been %s since this directory was checked out, so the sync is refused, and the directory keeps its edits. "+
		"To land them, remove what was built here and sync with --reapply, which stops at any path that others have changed (--overwrite does not). "+
		"Then, or to drop them, check the branch out afresh", c.Branch, how)
}
