package local

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Git keeps a token in its index, and asks which paths may have changed since it was given that. It looks at no others.
//
// The mount that gave the token answers from its diary. Any other adds what the branch and its ancestors have written since. But git looks at
// files after it has been given a token, so the index may describe a later state than that, which a fork need not have inherited. It has if the
// index file itself came down from the branch that gave the token, since changes are sent in order. So that file must be shown as a witness.

const (
	// maxWalk bounds the entries that are listed for a token that is not known.
	maxWalk = 4_000_000
	// changesWait is how long a token waits for the cluster. Without an answer it is less exact, but as safe.
	changesWait = 2 * time.Second
)

// diary is the paths that the mount has changed in one branch.
type diary struct {
	id      uint64           // random, and zero until the first token
	tokens  int64            // given so far
	paths   map[string]int64 // and that count, at the last change of each
	partial bool             // an earlier diary grew too long
	closed  bool             // it gives no token yet, since the kernel may still show the branch that a move has left

	head   branch.Version // the branch had reached it, when
	landed int64          // this batch was the last to have landed
	asked  filewire.ChangesRequest
	past   *filewire.ChangesReply // the answer, which stays whole since all later changes are in paths
}

// token names an instant in a branch, and a directory. A handle's name would not do, since a reset moves it.
type token struct {
	cluster uint64
	branch  branch.ID
	head    branch.Version
	diary   uint64
	number  int64
	dir     filewire.DirID
}

const tokenFormat = "tine1:%x:%x:%x:%x:%x:%x"

func (k token) String() string {
	return fmt.Sprintf(tokenFormat, k.cluster, uint64(k.branch), uint64(k.head), k.diary, k.number, uint64(k.dir))
}

func parseToken(text string) (k token, ok bool) {
	_, err := fmt.Sscanf(text, tokenFormat, &k.cluster, &k.branch, &k.head, &k.diary, &k.number, &k.dir)
	return k, err == nil && k.String() == text
}

func (d *diary) note(path string) {
	if len(d.paths) >= filewire.MaxChanges {
		*d = diary{partial: true, closed: d.closed}
	}
	if d.paths == nil {
		d.paths = map[string]int64{}
	}
	d.paths[path] = d.tokens
}

// noteFile notes all of a file's names. Those in directories that have not been listed have not moved.
func (d *diary) noteFile(n *Node) {
	for _, e := range n.names {
		d.note(e.path())
	}
	if len(n.names) < n.Links {
		for _, path := range n.base.Links {
			d.note(path)
		}
	}
}

// noteMove notes both paths of a node and of all that is below it.
func (d *diary) noteMove(n *Node, from, to string) {
	d.note(from)
	d.note(to)
	if n.dir != nil {
		for name, e := range n.dir.entries {
			d.noteMove(e.node, filewire.Join(from, name), filewire.Join(to, name))
		}
	}
}

// Changes is what may have changed below a directory.
type Changes struct {
	Token string // for the next question
	// Unknown means that anything may have. Paths then has every directory instead.
	Unknown bool
	Paths   []string // from that directory, in no order, and some twice
}

// Changed returns the changes since a token, which was read from the file with the witness's inode.
func (t *Tree) Changed(dir *Node, since string, witness uint64) (Changes, error) {
	if dir.dir == nil {
		return Changes{}, filewire.ErrNotDir
	}
	defer t.walk()()
	d := &t.diary
	if d.closed {
		return Changes{}, filewire.ErrStale
	}
	if d.id == 0 {
		d.id = filewire.NewSecret()
	}
	// The token comes first, so that it is before whatever changes while this waits.
	d.tokens++
	next := token{t.cache.Branch.Base.Cluster, t.cache.Branch.Branch, 0, d.id, d.tokens, t.idOf(dir)}
	last, known := parseToken(since)
	known = known && last.cluster == next.cluster && last.dir == next.dir
	var request filewire.ChangesRequest
	if known && last.diary != d.id {
		request, last.number = filewire.ChangesRequest{Branch: last.branch, Since: last.head, Witness: witness}, 0
	}
	past := t.askChanges(request)
	next.head = d.head

	var paths []string
	if known && last.diary != next.diary {
		_, rewritten := d.paths[past.Witness]
		known, paths = past.Witness != "" && !rewritten && !d.partial, past.Paths
	}
	changes := Changes{Token: next.String(), Unknown: !known}
	add := func(path string) {
		if top := dir.dir.path; top == "" && path != "" {
			changes.Paths = append(changes.Paths, path)
		} else if path != top && filewire.Within(path, top) {
			changes.Paths = append(changes.Paths, path[len(top)+1:])
		}
	}
	if known {
		for _, path := range paths {
			add(path)
		}
		for path, tokens := range d.paths {
			if tokens >= last.number {
				add(path)
			}
		}
	} else {
		if err := t.listBelow(dir, maxWalk); err != nil {
			return Changes{}, err
		}
		for pending := dir.Subdirs(); len(pending) > 0; pending = append(pending[1:], pending[0].Subdirs()...) {
			add(pending[0].dir.path)
		}
	}
	if d.id != next.diary || t.idOf(dir) != next.dir {
		return Changes{}, filewire.ErrStale
	}
	return changes, t.failure
}

// idOf goes by a directory's path in the whole tree, since a token may be read in a mount that has another root.
func (t *Tree) idOf(dir *Node) filewire.DirID {
	return filewire.IDOfDir(filepath.Join(t.session.Scope().Path, dir.dir.path))
}

// askChanges brings the diary's head up to date, and returns the branch's answer to a request. That is empty if there is none.
func (t *Tree) askChanges(request filewire.ChangesRequest) *filewire.ChangesReply {
	d, past := &t.diary, &filewire.ChangesReply{}
	if request == d.asked && d.past != nil {
		request, past = filewire.ChangesRequest{}, d.past
	}
	if request.Branch == 0 && d.head != 0 && d.landed == t.landed {
		return past
	}
	ctx, cancel := context.WithTimeout(t.ctx, changesWait)
	defer cancel()
	id, landed, session := d.id, t.landed, t.cache.Session
	var reply *filewire.ChangesReply
	var err error
	t.unlocked(func() { reply, err = filewire.Call(ctx, session, filewire.ChangesCall, request) })
	if err != nil || d.id != id {
		return past
	}
	d.head, d.landed = max(d.head, reply.Head), landed
	if request.Branch != 0 {
		d.asked, d.past, past = request, reply, reply
	}
	return past
}
