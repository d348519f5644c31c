package tree

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/owner"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// A file has one exclusive claim, under its number, or any shared ones, each under
// its number, a space and its owner. A claim's entry has its owner for an Inode,
// and was Modified when last renewed.
func claimKey(claim filewire.Claim, shared bool) string {
	key := strconv.FormatUint(claim.Inode, 36)
	if shared {
		key += " " + strconv.FormatUint(claim.Owner, 36)
	}
	return key
}

// heldAt returns the key of a claim, or "" if it has been taken.
func heldAt(r index.Reader, claim filewire.Claim) string {
	for _, shared := range []bool{false, true} {
		key := claimKey(claim, shared)
		if entry := r.Get(index.Claims, key).Entry; entry != nil && entry.Inode == claim.Owner {
			return key
		}
	}
	return ""
}

// rivals returns the claims of other owners that a request cannot stand beside.
func rivals(r index.Reader, request *filewire.ClaimRequest) []index.Record {
	exclusive := claimKey(request.Claim, false)
	return slices.DeleteFunc(slices.Collect(r.Scan(index.Claims, exclusive, exclusive+"!")), func(other index.Record) bool {
		return other.Entry.Inode == request.Claim.Owner || request.Shared && other.Key != exclusive
	})
}

// IsClaimed reports whether a mount may have a lock on the file with an inode number.
func IsClaimed(r index.Reader, inode uint64) bool {
	return len(rivals(r, &filewire.ClaimRequest{Claim: filewire.Claim{Inode: inode}})) > 0
}

// lapsed counts only the time in which a claim could have been renewed, which takes a commit.
func (t *Tree) lapsed(view *branch.View, claim index.Record) bool {
	age := time.Since(time.Unix(0, claim.Entry.Modified)).Abs()
	return t.index.Served(view.Shard, age) > filewire.ClaimTerm
}

// dropClaims ends those on a number that some of its names are losing, bar the writer's own. Or a second mount could lock the file under its new one.
func dropClaims(txn index.Txn, inode uint64, own []filewire.Claim) {
	for _, held := range rivals(txn, &filewire.ClaimRequest{Claim: filewire.Claim{Inode: inode}}) {
		if !slices.Contains(own, filewire.Claim{Inode: inode, Owner: held.Entry.Inode}) {
			txn.Put(index.Claims, held.Key, nil)
		}
	}
}

// Claim takes, renews, drops or probes a claim.
func (t *Tree) Claim(ctx context.Context, view *branch.View, request *filewire.ClaimRequest) (outcome filewire.ClaimOutcome, err error) {
	verb, claim := request.Verb, request.Claim
	if verb < filewire.TakeClaim || verb > filewire.ProbeClaim || claim.Owner == 0 {
		return 0, branch.ErrInvalid.Withf("a claim needs a verb and an owner")
	}
	err = t.index.Update(ctx, view, index.WriteOptions{Passes: true}, func(txn index.Txn) error {
		held, others := heldAt(txn, claim), rivals(txn, request)
		live := slices.IndexFunc(others, func(other index.Record) bool { return !t.lapsed(view, other) })
		outcome = filewire.ClaimFree
		switch {
		case held == "" && (verb == filewire.RenewClaim || verb == filewire.DropClaim):
			outcome = filewire.ClaimLost
		case verb == filewire.DropClaim:
			if err := owner.AdmitClaim(txn); err != nil {
				return err
			}
			txn.Put(index.Claims, held, nil)
		case live >= 0 && others[live].Key == claimKey(claim, false):
			outcome = filewire.ClaimTaken
		case live >= 0:
			outcome = filewire.ClaimShared
		case verb != filewire.ProbeClaim:
			if err := owner.AdmitClaim(txn); err != nil && held != claimKey(claim, request.Shared) {
				return err
			}
			for _, expired := range others {
				txn.Put(index.Claims, expired.Key, nil)
			}
			if held != "" {
				txn.Put(index.Claims, held, nil)
			}
			txn.Put(index.Claims, claimKey(claim, request.Shared), &index.Entry{Inode: claim.Owner, Modified: time.Now().UnixNano()})
		}
		return nil
	})
	return outcome, err
}
