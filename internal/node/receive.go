package node

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
)

// receive precedes a login here. A branch that must move goes to a host with which this door is warm.
func (n *node) receive(ctx context.Context, view *branch.View) error {
	return n.mover.Receive(ctx, view, func() (near branch.HostID) {
		usual := n.router.Usual()
		n.manifest.Read(func(s *manifest.State) {
			if i := slices.IndexFunc(usual, func(id branch.HostID) bool { return s.Landlord(id) == "" }); i >= 0 {
				near = usual[i]
			}
		})
		return near
	})
}

// sqlDoorOf answers filewire.SQLDoorCall. That has no credentials, and can only hasten a move that is due.
func (n *node) sqlDoorOf(ctx context.Context, user *string) (*string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	access, err := directory{n}.Open(ctx, *user)
	moved := false
	for err == nil {
		err = n.mover.Receive(ctx, access.View, func() branch.HostID { return branch.MainHost })
		if !errors.Is(err, branch.ErrDiscarded) {
			break
		}
		moved = true
		access, err = n.manifest.Follow(ctx, access.View)
	}
	switch {
	case ctx.Err() != nil, errors.Is(err, branch.ErrBusy), errors.Is(err, context.DeadlineExceeded), errors.Is(err, branch.ErrUnavailable) && moved:
		return nil, branch.ErrBusy.Withf("the branch is on its way to another row host; try again")
	case err != nil: // which the door will explain, to a client that can prove who it is
		_, fitting := n.doors()
		return new(sqlDoorAmong(fitting, *user)), nil
	}
	return new(sqlDoorAmong(n.router.Team(access.View.Host), access.View.Handle().User())), nil
}

// sqlDoorAmong always gives one user the same door, which can then stay its branch's sole writer.
func sqlDoorAmong(nodes []consensus.NodeInfo, user string) string {
	var a Addresses
	if len(nodes) == 0 || codec.Unmarshal(nodes[crc32.ChecksumIEEE([]byte(user))%uint32(len(nodes))].Info, &a) != nil {
		return ""
	}
	return a.SQL
}
