package merge

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A client draws its new files' inode numbers, so a rollout can give one the number of any file of main's. Nothing is indexed by number.
// So a node keeps main's in memory once it has merged a new file there. See journal/a-file-keeps-its-identity.md.

// mainNumbers has every number that main had at a version, and some that it had lost by then.
type mainNumbers struct {
	mu      sync.Mutex
	through branch.Version // zero until they have been read
	sorted  []uint64
	later   map[uint64]bool
}

// dropTaken deletes from some numbers those that main has.
func (n *mainNumbers) dropTaken(ctx context.Context, x *index.Index, main *branch.View, numbers map[uint64]bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	head, err := x.Head(ctx, main)
	if err == nil && n.through != 0 && n.through < head {
		err = n.catchUp(ctx, x, main)
	}
	if err != nil {
		return err
	}
	const fewest = 1 << 16 // later numbers that are worth sorting in
	if n.through == 0 || len(n.later) > max(fewest, len(n.sorted)/2) || slices.ContainsFunc(slices.Collect(maps.Keys(numbers)), n.has) {
		if err := n.readAll(ctx, x, main); err != nil {
			return err
		}
	}
	n.through = head
	maps.DeleteFunc(numbers, func(number uint64, _ bool) bool { return n.has(number) })
	return nil
}

func (n *mainNumbers) has(number uint64) bool {
	_, found := slices.BinarySearch(n.sorted, number)
	return found || n.later[number]
}

func (n *mainNumbers) catchUp(ctx context.Context, x *index.Index, main *branch.View) error {
	written, err := x.WrittenSince(ctx, main, index.Files, n.through)
	for _, record := range written {
		if record.Entry != nil && !n.has(record.Entry.Inode) {
			n.later[record.Entry.Inode] = true
		}
	}
	return err
}

// readAll also forgets the numbers that main has lost, under which a file may come back.
func (n *mainNumbers) readAll(ctx context.Context, x *index.Index, main *branch.View) error {
	var all []uint64
	err := x.Read(ctx, main, func(r index.Reader) error {
		all = all[:0]
		for record := range r.Scan(index.Files, "", "") {
			all = append(all, record.Entry.Inode)
		}
		return nil
	})
	if err == nil {
		slices.Sort(all)
		n.sorted, n.later = slices.Clone(slices.Compact(all)), map[uint64]bool{}
	}
	return err
}
