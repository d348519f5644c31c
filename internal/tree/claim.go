package tree

import (
	"context"
	"strconv"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/filewire"
	"github.com/tinedb/tine/internal/index"
)

func claimKey(inode uint64) string { return strconv.FormatUint(inode, 36) }

// claimant returns the owner of the claim on a file, or zero, and whether it has expired.
// A claim's entry has its owner for an Inode, and was Modified when last renewed.
func claimant(r index.Reader, inode uint64) (owner uint64, expired bool) {
	entry := r.Get(index.Claims, claimKey(inode)).Entry
	if entry == nil {
		return 0, true
	}
	return entry.Inode, time.Since(time.Unix(0, entry.Modified)).Abs() > filewire.ClaimTerm
}

// Claim takes, renews, drops or probes a claim.
func (t *Tree) Claim(ctx context.Context, view *branch.View, verb filewire.ClaimVerb, claim filewire.Claim) (ok bool, err error) {
	if verb < filewire.TakeClaim || verb > filewire.ProbeClaim || claim.Owner == 0 {
		return false, branch.ErrInvalid.Withf("a claim needs a verb and an owner")
	}
	err = t.index.Update(ctx, view, index.WriteOptions{}, func(txn index.Txn) error {
		owner, expired := claimant(txn, claim.Inode)
		ok = owner == claim.Owner || expired && (verb == filewire.TakeClaim || verb == filewire.ProbeClaim)
		switch {
		case !ok || verb == filewire.ProbeClaim:
		case verb == filewire.DropClaim:
			txn.Put(index.Claims, claimKey(claim.Inode), nil)
		default:
			txn.Put(index.Claims, claimKey(claim.Inode), &index.Entry{Inode: claim.Owner, Modified: time.Now().UnixNano()})
		}
		return nil
	})
	return ok, err
}
