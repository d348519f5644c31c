package filedoor

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/owner"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

func (d *Door) acquire(ctx context.Context, access branch.Access, request *filewire.LeaseRequest) (*filewire.AcquireReply, error) {
	grant, err := d.index.Acquire(ctx, access.View, index.Holder(request.Holder))
	if err != nil {
		return nil, err
	}
	// A local mount changes files and recalls nothing. One that comes or ends its rest after this check recalls the lease first.
	if err := owner.MayCache(ctx, d.index, access.View); err != nil {
		return nil, errors.Join(err, d.index.Release(ctx, access.View, index.Holder(request.Holder), grant.Lease))
	}
	touched, _, err := d.tree.Touched(ctx, access.View)
	return &filewire.AcquireReply{Lease: uint64(grant.Lease), Touched: touched, Sole: grant.Sole}, err
}

func (d *Door) release(ctx context.Context, access branch.Access, request *filewire.LeaseRequest) (*filewire.None, error) {
	return &filewire.None{}, d.index.Release(ctx, access.View, index.Holder(request.Holder), index.Lease(request.Lease))
}

func (d *Door) follow(ctx context.Context, access branch.Access, request *filewire.LeaseRequest) (*uint64, error) {
	lease, err := d.index.FollowEdits(ctx, access.View, index.Holder(request.Holder))
	return new(uint64(lease)), err
}

func (d *Door) unfollow(ctx context.Context, access branch.Access, request *filewire.LeaseRequest) (*filewire.None, error) {
	return &filewire.None{}, d.index.UnfollowEdits(ctx, access.View, index.Holder(request.Holder), index.Lease(request.Lease))
}

func (d *Door) announce(ctx context.Context, access branch.Access, request *filewire.LeaseRequest) (*filewire.None, error) {
	if err := d.payForWrite(ctx, access, 0, 0); err != nil {
		return nil, err
	}
	return &filewire.None{}, d.index.Announce(ctx, access.View, index.Holder(request.Holder))
}

// renew speaks for every branch that the holder has in the shard. That shows
// nothing of them to a caller who does not know the holder's random number.
func (d *Door) renew(ctx context.Context, access branch.Access, request *filewire.RenewRequest) (*filewire.RenewReply, error) {
	if len(request.Check) > filewire.MaxCheck {
		return nil, branch.ErrInvalid.Withf("a renewal checks at most %d leases", filewire.MaxCheck)
	}
	var check []index.Recall
	for _, lease := range request.Check {
		check = append(check, index.Recall{Branch: lease.Branch, Lease: index.Lease(lease.Lease), Follows: lease.Follows})
	}
	renewal, err := d.index.Renew(ctx, access.View.Shard, index.Holder(request.Holder), request.After, check...)
	if err != nil {
		return nil, err
	}
	return &filewire.RenewReply{Term: renewal.Term, Seq: renewal.Seq, Recalls: onWire(renewal.Recalls), Lost: onWire(renewal.Lost)}, nil
}

func onWire(recalls []index.Recall) (sent []filewire.Recall) {
	for _, recall := range recalls {
		sent = append(sent, filewire.Recall{Branch: recall.Branch, Lease: uint64(recall.Lease), Follows: recall.Follows})
	}
	return sent
}

func (d *Door) claim(ctx context.Context, access branch.Access, request *filewire.ClaimRequest) (*filewire.ClaimOutcome, error) {
	outcome, err := d.tree.Claim(ctx, access.View, request)
	return &outcome, err
}
