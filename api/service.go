package api

import (
	"context"
	"io"
)

// Service is the control API. A node implements it, and so does the Go client.
// Repeating a call with the same RequestID returns the first outcome.
type Service interface {
	Fork(context.Context, ForkRequest) (ForkReply, error)
	Open(context.Context, OpenRequest) (OpenReply, error)
	Renew(context.Context, RenewRequest) error
	AcceptLoss(context.Context, AcceptLossRequest) error
	Discard(context.Context, DiscardRequest) error
	List(context.Context, ListRequest) (ListReply, error)
	Diff(context.Context, DiffRequest) (DiffReply, error)
	Merge(context.Context, MergeRequest) (MergeReply, error)
	Log(context.Context, LogRequest) (LogReply, error)
	Revert(context.Context, RevertRequest) (MergeReply, error)
	Reset(context.Context, ResetRequest) (Branch, error)
	Rebase(context.Context, RebaseRequest) (MergeReply, error)
	Usage(context.Context, UsageRequest) (BranchUsage, error)
	Top(context.Context, TopRequest) (TopReply, error)
	Status(context.Context) (Status, error)
	Rescan(context.Context, RescanRequest) (RescanReply, error)
	Detach(context.Context, DetachRequest) (DetachReply, error)
	ExportRows(context.Context, ExportRequest, io.Writer) error
}
