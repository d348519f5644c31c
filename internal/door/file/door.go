// Package filedoor serves branches' trees to mounts and to the Go client.
package filedoor

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Door answers the calls of package filewire. It keeps no durable state.
type Door struct {
	Usage *usage.Ledger // may be set before Register

	directory Directory
	tree      *tree.Tree
	index     *index.Index
	sealer    *sealer
	pacer     *pace.Pacer
	decoder   decoder
}

// Directory is what a door needs of the manifest.
type Directory interface {
	branch.Directory
	Successor(ctx context.Context, handle, from branch.ID) (*branch.View, error)
	MarkLoss(ctx context.Context, id branch.ID, kind branch.LossKind, detail string) error
}

// New returns a door. Every node of a cluster must have the same secret.
func New(directory Directory, files *tree.Tree, ix *index.Index, pacer *pace.Pacer, secret string) *Door {
	return &Door{directory: directory, tree: files, index: ix, pacer: pacer, sealer: newSealer(secret), decoder: decoder{held: map[branch.ID]int{}}}
}

// Register serves the door on s.
func (d *Door) Register(s *rpc.Server) {
	handle(d, s, filewire.OpenCall, inTurn(d, d.open))
	handle(d, s, filewire.LineageCall, inTurn(d, d.lineage))
	handle(d, s, filewire.StatCall, caughtUp(d, statsAsSent, inTurn(d, d.stat)))
	handle(d, s, filewire.ListCall, caughtUp(d, listsAsOwner, inTurn(d, d.list)))
	handle(d, s, filewire.SurveyCall, caughtUp(d, func(*filewire.SurveyRequest) bool { return false }, inTurn(d, d.survey)))
	handle(d, s, filewire.ReadCall, inTurn(d, d.read))
	handle(d, s, filewire.GatherCall, inTurn(d, d.gather))
	handle(d, s, filewire.RunsCall, inTurn(d, d.runs))
	handle(d, s, filewire.ApplyCall, inTurn(d, d.apply))
	handle(d, s, filewire.SettleCall, inTurn(d, d.settle))
	handle(d, s, filewire.StoreCall, inTurn(d, d.store))
	handle(d, s, filewire.PackCall, inTurn(d, d.pack))
	handle(d, s, filewire.ChangesCall, inTurn(d, d.changes))
	handle(d, s, filewire.TrackCall, inTurn(d, d.track))
	handle(d, s, filewire.AcquireCall, inTurn(d, d.acquire))
	handle(d, s, filewire.FollowCall, inTurn(d, d.follow))
	handle(d, s, filewire.ClaimCall, inTurn(d, d.claim))
	handle(d, s, filewire.RoomCall, inTurn(d, d.room))
	admit(d, s, filewire.ComplainCall, complain)
	// These are cheap, and if they were late a client would lose its leases or leave for another node.
	admit(d, s, filewire.ProbeCall, d.probe) // which waits for no move, since other branches' mounts share its answer
	handle(d, s, filewire.WatchCall, d.watch)
	handle(d, s, filewire.ReleaseCall, d.release)
	handle(d, s, filewire.UnfollowCall, d.unfollow)
	handle(d, s, filewire.RenewCall, d.renew)
	// These mostly wait, for a mount or on its behalf.
	handle(d, s, filewire.AnnounceCall, d.announce)
	handle(d, s, filewire.TakeCall, d.take)
	handle(d, s, filewire.AttendCall, d.attend)
	handle(d, s, filewire.AnswerCall, d.answer)
	handle(d, s, filewire.DisownCall, d.disown)
	handle(d, s, filewire.EvictCall, d.evict)
	admit(d, s, filewire.PassCall, d.pass)
}

type handler[Body, Reply any] = func(context.Context, branch.Access, *Body) (*Reply, error)

// inTurn runs fn once the node has room for it.
func inTurn[Body, Reply any](d *Door, fn handler[Body, Reply]) handler[Body, Reply] {
	return func(ctx context.Context, access branch.Access, body *Body) (*Reply, error) {
		leave, err := d.pacer.Enter(ctx, access.View.Branch)
		if err != nil {
			return nil, err
		}
		defer leave()
		return fn(ctx, access, body)
	}
}

// handle serves method in the caller's branch.
func handle[Body, Reply any](d *Door, s *rpc.Server, method rpc.Method[filewire.Request[Body], Reply], fn handler[Body, Reply]) {
	releases := string(method) == string(filewire.DisownCall) || string(method) == string(filewire.EvictCall)
	admit(d, s, method, func(ctx context.Context, access branch.Access, pin branch.ID, body *Body) (*Reply, error) {
		call := func(now branch.Access) (*Reply, error) {
			now.Scope = access.Scope
			return fn(ctx, now, body)
		}
		if pin != 0 {
			return onBranch(ctx, d, access, pin, call)
		}
		return onHandle(ctx, d, access, releases, call)
	})
}

// admit serves method to callers that prove which handle they have. Only then is the body decoded.
func admit[Body, Reply any](d *Door, s *rpc.Server, method rpc.Method[filewire.Request[Body], Reply], fn func(context.Context, branch.Access, branch.ID, *Body) (*Reply, error)) {
	subject, commits := subjectOf(string(method)), string(method) == string(filewire.ApplyCall)
	rpc.Method[filewire.Request[codec.Raw], Reply](method).HandleBorrowing(s, func(ctx context.Context, request *filewire.Request[codec.Raw]) (_ *Reply, err error) {
		user, pin := filewire.SplitUser(request.User)
		access, err := d.directory.Open(ctx, user)
		if err != nil {
			return nil, err
		}
		if subtle.ConstantTimeCompare([]byte(request.Secret), []byte(access.Secret)) != 1 {
			return nil, branch.ErrDenied.Withf("wrong credentials; get the branch's own from `tine env`")
		}
		if subject != nil {
			var used *usage.Request
			ctx, used = d.Usage.Of(access.View.Handle()).Start(ctx, usage.Files, subject, len(request.Body))
			defer func() { account(ctx, used, err) }()
		}
		if request.Life != 0 && request.Life != d.index.Cluster() {
			return nil, filewire.ErrDisowned.Withf("the cluster has been restored from a backup since this branch was opened; mount or open it again")
		}
		if commits {
			var ticket *beat.Ticket
			ctx, ticket = d.index.Gather(ctx, access.View, int64(len(request.Body)))
			defer ticket.Use()
		}
		body := new(Body)
		leave, err := d.decoder.decode(access.View.Branch, request.Body, body)
		if err != nil {
			return nil, err
		}
		defer leave()
		return within(confined{access.Scope, d.sealer}, string(method), body, func() (*Reply, error) { return fn(ctx, access, pin, body) })
	})
}

func (d *Door) open(ctx context.Context, access branch.Access, _ *filewire.None) (*filewire.OpenReply, error) {
	view := access.View
	reply := &filewire.OpenReply{Branch: view.Branch, Shard: view.Shard, ReadOnly: view.ReadOnly, Base: filewire.Base{Cluster: d.index.Cluster()}}
	if view.Cut == nil {
		return reply, nil
	}
	at, err := d.index.InheritedFiles(ctx, view)
	reply.Base.Parent, reply.Base.Version = at.Branch, at.From
	return reply, err
}

func (d *Door) lineage(ctx context.Context, access branch.Access, request *filewire.LineageRequest) (*filewire.LineageReply, error) {
	return d.tree.Lineage(ctx, access.View, request.Since)
}

func (*Door) watch(ctx context.Context, access branch.Access, _ *filewire.None) (*filewire.None, error) {
	if access.Gone == nil { // this node has yet to hear that a move has settled
		return nil, branch.ErrBusy
	}
	select {
	case <-access.Gone:
		return nil, branch.ErrDiscarded
	case <-ctx.Done():
		return nil, branch.ErrUnavailable
	}
}

func (d *Door) probe(ctx context.Context, access branch.Access, _ branch.ID, _ *filewire.None) (*filewire.None, error) {
	return &filewire.None{}, d.index.Probe(ctx, access.View.Shard)
}

func (d *Door) stat(ctx context.Context, access branch.Access, request *filewire.StatRequest) (*filewire.StatReply, error) {
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read); err != nil {
		return nil, err
	}
	entry, err := d.tree.Stat(ctx, access.View, request.Path)
	if request.Owner != 0 { // afterwards, as in list
		err = cmp.Or(owner.Check(ctx, d.index, access.View, request.Owner), err)
	}
	if err != nil {
		return nil, err
	}
	reply := &filewire.StatReply{File: d.sealer.file(request.Path, entry)}
	if entry != nil && len(entry.Extents) > 0 && entry.Size <= min(request.Inline, filewire.MaxWrite) {
		reply.Data, err = d.contents(ctx, access, entry.Extents, 0, entry.Size)
	}
	return reply, err
}

func (d *Door) list(ctx context.Context, access branch.Access, request *filewire.ListRequest) (*filewire.ListReply, error) {
	settle, err := d.pacer.Estimate(ctx, access.View.Branch)
	if err != nil {
		return nil, err
	}
	page, err := d.tree.List(ctx, access.View, request.Dir, request.After)
	settle(time.Duration(len(page.Items)) * pace.Listed)
	if request.Owner != 0 { // afterwards, so that no page has another's writes
		err = cmp.Or(owner.Check(ctx, d.index, access.View, request.Owner), err)
	}
	if err != nil {
		return nil, err
	}
	if page.Marks != (filewire.Marks{}) { // to a listing, a move is as a merge
		page.Marks.Merged[0] += uint64(access.View.Branch) << 20
	}
	reply := &filewire.ListReply{Files: make([]*filewire.File, len(page.Items)), More: page.More, Inherited: page.Inherited, Marks: page.Marks}
	for i, item := range page.Items {
		reply.Files[i] = d.sealer.file(item.Name, item.Entry)
	}
	return reply, nil
}

func (d *Door) read(ctx context.Context, access branch.Access, request *filewire.ReadRequest) (*[]byte, error) {
	if !d.sealer.valid(request.Seal, request.Extent) {
		return nil, errBadSeal
	}
	if request.Offset < 0 || request.Length < 0 || request.Length > filewire.MaxWrite || request.Offset > request.Extent.Length-request.Length {
		return nil, branch.ErrInvalid.Withf("a read must lie within its extent, and be at most %d bytes", filewire.MaxWrite)
	}
	data, err := d.contents(ctx, access, []blob.Extent{request.Extent}, request.Offset, request.Length)
	return &data, err
}

func (d *Door) runs(ctx context.Context, access branch.Access, request *filewire.ReadRequest) (*[]filewire.Range, error) {
	if !d.sealer.valid(request.Seal, request.Extent) {
		return nil, errBadSeal
	}
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read); err != nil {
		return nil, err
	}
	extents, err := d.tree.Blobs().Unpatch(ctx, []blob.Extent{request.Extent})
	var runs []filewire.Range
	var start int64
	for _, e := range extents {
		if !e.Hole() {
			runs = append(runs, filewire.Range{Offset: start, Length: e.Length})
		}
		start += e.Length
	}
	return &runs, d.explain(ctx, access, err)
}

// contents reads bytes that the branch was shown, and that may have been reclaimed since.
func (d *Door) contents(ctx context.Context, access branch.Access, extents []blob.Extent, off, n int64) ([]byte, error) {
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read+time.Duration(n)*pace.Sent); err != nil {
		return nil, err
	}
	data, err := d.tree.Blobs().Bytes(ctx, extents, off, n)
	usage.From(ctx).Count(0, 0, len(data))
	return data, d.explain(ctx, access, err)
}

// explain says why a blob is missing, if that is what err is.
func (d *Door) explain(ctx context.Context, access branch.Access, err error) error {
	if !errors.Is(err, blob.ErrMissing) {
		return err
	}
	if _, err := d.tree.Stat(ctx, access.View, ""); err != nil {
		return err
	}
	return filewire.ErrStale.Withf("this version of the file is no longer stored; open it again")
}

func (d *Door) payForWrite(ctx context.Context, access branch.Access, ops, size int) error {
	return d.pacer.SpendHolding(ctx, access.View.Branch, pace.Write+time.Duration(ops)*pace.Changed+time.Duration(size)*pace.Stored, size)
}

func (d *Door) apply(ctx context.Context, access branch.Access, request *filewire.ApplyRequest) (*filewire.ApplyReply, error) {
	size, overtaken := 0, false
	for i := range request.Ops {
		size += request.Ops[i].Edit.Bytes()
		for _, write := range request.Ops[i].Edit.Writes {
			if write.Stored == nil {
				continue
			}
			if err := d.sealer.check(write.Stored); err != nil {
				return nil, err
			}
			if slices.ContainsFunc(write.Stored.Extents, func(e blob.Extent) bool { return e.Original != nil }) {
				return nil, branch.ErrInvalid.Withf("a write can point only into contents that the branch stored")
			}
			storedEarlier := func(e blob.Extent) bool { return e.Blob != "" && e.Blob.Owner() < access.View.Branch }
			overtaken = overtaken || access.View.Move != "" && slices.ContainsFunc(write.Stored.Extents, storedEarlier)
		}
	}
	if err := d.payForWrite(ctx, access, len(request.Ops), size); err != nil {
		return nil, err
	}
	var outcome tree.Outcome
	err := owner.WhenFree(ctx, d.index, access.View, func() (err error) {
		if request.Unpinned {
			if _, err := d.index.Earlier(ctx, access.View, index.Attempt{Request: request.ID, Repeat: true}); err != nil {
				return err
			}
		}
		outcome, err = d.tree.Apply(ctx, access.View, access.Scope.Path, request)
		return err
	})
	if outcome.Unannounced && !request.Announces {
		err = cmp.Or(d.index.Announce(ctx, access.View, index.Holder(request.Holder)), err)
	}
	if errors.Is(err, index.ErrApplied) {
		return &filewire.ApplyReply{Repeated: true, Unannounced: request.Announces}, nil
	}
	if overtaken && errors.Is(err, branch.ErrInvalid) {
		refusal := branch.ErrMoved
		if request.Unpinned && access.View.Move == branch.Rebase { // its client sends it all again, and a rebase is to cost writers only time
			refusal = branch.ErrBusy
		}
		return nil, refusal.Withf("the branch was reset or rebased while the contents were being stored, and nothing was written; write them again")
	}
	if err != nil {
		return nil, err
	}
	reply := &filewire.ApplyReply{Changes: make([]filewire.Change, len(outcome.Changes)), Moved: outcome.Moved, Unannounced: outcome.Unannounced && request.Announces}
	for i, item := range outcome.Changes {
		reply.Changes[i] = filewire.Change{Path: item.Name, File: d.sealer.file(item.Name, item.Entry)}
	}
	return reply, nil
}
