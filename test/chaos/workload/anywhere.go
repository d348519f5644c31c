package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	h "github.com/tinedb/tine/test/chaos/history"
)

// These merges do not simply go up the tree, so each names its base: a state that was read in full, and that both sides
// have. They come one at a time, between pairs that share nothing else, so the base is the source of the pair's last merge.

// anywhere merges down, sideways and since a base, and reverts, while readers and forks of each target look for half of one.
func anywhere(root *session) {
	busy := root.watched()
	defer busy.disperse()
	still := root.rand.IntN(3) == 0
	if !still {
		busy.add(func(s *session) error {
			time.Sleep(4 * s.Think)
			return s.do(h.Write, false, h.Store(s.rand.IntN(int(h.Schema))).Cell(swapKey))
		})
	}
	for i := 0; i < 3 && !root.ending(); i++ {
		child, err := root.fork(root.branch, false)
		if err != nil {
			return
		}
		switch root.rand.IntN(4) {
		case 0:
			exchangeWithParent(root, child, still)
		case 1:
			exchangeWithSibling(root, child)
		case 2:
			mergeSince(root, child)
		default:
			mergeAndRevert(root, child)
		}
		child.checkLog()
		child.release()
	}
	if root.branch.Name != h.Main {
		root.checkLog()
	}
}

func (s *session) watched() *crowd {
	busy := s.crowd()
	busy.add(func(s *session) error { time.Sleep(s.Think); return s.glance() })
	busy.add(func(s *session) error { time.Sleep(30 * s.Think); return s.snapshot() })
	return busy
}

// known returns all that the session last read.
func (s *session) known() h.Values {
	values := h.Values{}
	for c := range h.Cell(s.history.Stores() * h.Keys) {
		values[c] = s.last[c]
	}
	return values
}

// edit changes a key in every store, and now and then another, which invites a conflict.
func (s *session) edit(key int, deletes bool) {
	if s.rand.IntN(8) == 0 {
		key = s.rand.IntN(h.Keys)
	}
	for store := range h.Store(s.history.Stores()) {
		if store == h.Schema && s.rand.IntN(2) == 0 {
			key = 0 // the view: the others are dropped first, which no revert undoes
		}
		_ = s.do(h.Write, deletes && store != h.Schema && s.rand.IntN(5) == 0, store.Cell(key))
	}
}

func exchangeWithParent(parent, child *session, still bool) {
	base := child.known()
	defer child.watched().disperse()
	for range 4 {
		child.edit(1, true)
		if child.rand.IntN(2) == 0 {
			parent.edit(2, false)
			base, _ = parent.offer(child, still, "down", base, api.MergeRequest{})
		} else {
			base, _ = child.offer(parent, true, "up", base, api.MergeRequest{})
		}
	}
}

func exchangeWithSibling(parent, elder *session) {
	base := elder.known()
	younger, err := parent.fork(parent.branch, false)
	if err != nil {
		return
	}
	defer younger.release()
	inherited, pair := younger.known(), []*session{elder, younger}
	watchers := []*crowd{elder.watched(), younger.watched()}
	for range 3 {
		elder.edit(1, true)
		younger.edit(2, true)
		from := parent.rand.IntN(2)
		base, _ = pair[from].offer(pair[1-from], true, "sideways", base, api.MergeRequest{})
	}
	watchers[0].disperse()
	watchers[1].disperse()
	younger.offer(parent, true, "up", inherited, api.MergeRequest{})
}

// mergeSince leaves out what came before a snapshot, or all that an ancestor wrote.
func mergeSince(parent, child *session) {
	child.edit(1, true)
	bySnapshot := child.rand.IntN(2) == 0
	mark, err := child.fork(child.branch, bySnapshot)
	if err != nil {
		return
	}
	defer mark.release()
	base, source, since := mark.known(), mark, child
	if bySnapshot {
		source, since = child, mark
	}
	source.edit(2, true)
	source.offer(parent, true, "since", base, api.MergeRequest{Since: since.branch.Name})
}

// mergeAndRevert reverts a merge, and the revert. The parent's own clients delete nothing, so a merge replaces exactly its base.
func mergeAndRevert(parent, child *session) {
	before := child.known()
	child.edit(1, true)
	after, id := child.offer(parent, true, "up", before, api.MergeRequest{KeepSeconds: new(40.0)})
	if child.rand.IntN(2) == 0 {
		child.edit(2, true) // which no revert may bring
	}
	for i := 0; i < 3 && id != 0; i++ {
		if parent.rand.IntN(4) == 0 {
			_ = parent.do(h.Write, false, h.Store(parent.rand.IntN(parent.history.Stores())).Cell(1+parent.rand.IntN(2)))
		}
		op := h.Op{Kind: h.Merge, Branch: parent.branch.Name, Other: child.branch.Name, Way: "revert", Values: before, Base: after}
		id = parent.settle(&op, func(ctx context.Context, request string) (api.MergeReply, error) {
			return parent.Client.Revert(ctx, api.RevertRequest{RequestID: request, Merge: id})
		})
		before, after = after, before
	}
}

// offer merges the branch, or a snapshot of it if it may change meanwhile. It returns the pair's base from now on, and the merge's id if it landed.
func (s *session) offer(into *session, still bool, way string, base h.Values, request api.MergeRequest) (h.Values, uint64) {
	source := s
	if !still || s.inDoubt(s.branch.Name) {
		snapshot, err := s.fork(s.branch, true)
		if err != nil {
			return base, 0
		}
		defer snapshot.release()
		source = snapshot
	} else if s.audit() != nil {
		return base, 0
	}
	op := h.Op{Kind: h.Merge, Branch: into.branch.Name, Other: source.branch.Name, Way: way, Values: source.known(), Base: base}
	id := s.settle(&op, func(ctx context.Context, id string) (api.MergeReply, error) {
		request.RequestID, request.Branch, request.Into = id, op.Other, op.Branch
		return s.Client.Merge(ctx, request)
	})
	if id == 0 {
		return base, 0
	}
	return op.Values, id
}

// settle records a merge or a revert that names its base, and returns its id if it landed. The
// manual lets Tine decline some of them. That must change nothing, and says nothing of the target.
func (e *episode) settle(op *h.Op, send func(ctx context.Context, id string) (api.MergeReply, error)) (id uint64) {
	_ = e.control(op, func(ctx context.Context, request string) error {
		reply, err := send(ctx, request)
		switch {
		case e.Schemas && errors.Is(err, client.ErrUnsupported), op.Way == "revert" && errors.Is(err, client.ErrNotFound):
			op.Outcome, op.Note = h.Failed, "declined: "+err.Error()
		case err != nil:
			return err
		case reply.Landed:
			id = reply.ID
		case e.Schemas && slices.ContainsFunc(reply.Conflicts, aboutSchema):
			op.Outcome, op.Note = h.Failed, "declined: "+describe(reply.Conflicts)
		default:
			op.Outcome, op.Conflicts = h.Refused, e.contested(op, reply.Conflicts)
			if len(op.Conflicts) < len(reply.Conflicts) {
				op.Note = describe(reply.Conflicts)
			}
		}
		return nil
	})
	if id != 0 {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.logs[op.Branch] = append(e.logs[op.Branch], id)
	}
	return id
}

// aboutSchema reports whether a conflict is of a table's shape, and not that both sides changed one cell.
func aboutSchema(c api.Conflict) bool {
	if schemaCells(c.Table+" "+c.Key) != nil {
		return c.Kind != "both_changed"
	}
	return c.Store == "schema" || c.Store == "rows" && !strings.Contains(c.Key, "area")
}

func describe(conflicts []api.Conflict) (text string) {
	for _, c := range conflicts {
		text += fmt.Sprintf("[%s %s %s %s: %s]", c.Store, c.Kind, c.Table, c.Key, c.Detail)
	}
	return text
}

// contested returns the cells that conflicts name. It has none if one is of another area, which neither side's clients wrote.
func (e *episode) contested(merge *h.Op, conflicts []api.Conflict) (cells []h.Cell) {
	ours := regexp.MustCompile(e.area + `\b`)
	for _, conflict := range conflicts {
		if !ours.MatchString(conflict.Table + " " + conflict.Key) {
			return nil
		}
	}
	cells = cellsOf(conflicts)
	if !e.joined {
		return cells
	}
	// A conflict names a whole row, file or object, of which the source has changed one part.
	return slices.DeleteFunc(slices.Sorted(maps.Keys(merge.Values)), func(c h.Cell) bool {
		return merge.Values[c] == merge.Base[c] || !slices.Contains(cells, c.Store().Cell(0))
	})
}

// checkLog sees that the branch's log has each merge that landed, once, and no other.
func (s *session) checkLog() {
	var reply api.LogReply
	err := s.insist(s.life, func(ctx context.Context) (err error) {
		reply, err = s.Client.Log(ctx, api.LogRequest{Branch: s.branch.Name})
		return err
	})
	var logged []uint64
	for _, entry := range slices.Backward(reply.Merges) {
		logged = append(logged, entry.ID)
	}
	s.mu.Lock()
	landed := s.logs[s.branch.Name]
	s.mu.Unlock()
	if err == nil && !slices.Equal(logged, landed) {
		err = fmt.Errorf("it has %v, and %v landed", logged, landed)
	}
	s.must("the log of "+s.branch.Name, err)
}
