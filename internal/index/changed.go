package index

import (
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// Cluster tells this cluster's versions from those of any other, even one restored from its backup.
func (x *Index) Cluster() uint64 { return x.host.Cluster() }

// InheritedFiles returns the earliest cut that has the same files as a fork inherits,
// among those of its ancestors other than main; or else its cut of main. A removal
// cannot be missed, even once it is reclaimed, since it sets its directory's times.
func (x *Index) InheritedFiles(ctx context.Context, view *branch.View) (Stamp, error) {
	l, err := x.blank(ctx, view)
	if err != nil {
		return Stamp{}, err
	}
	if l.files == nil {
		return Stamp{branch.Main, l.main}, nil
	}
	return l.files.Stamp, nil
}

// Diverged visits, in order, the keys that the view inherits from an ancestor other
// than main. It goes on from the key that visit returns, and stops at "". It
// returns the version of main that lies beneath them.
func (x *Index) Diverged(ctx context.Context, view *branch.View, space Space, visit func(key string) (next string)) (branch.Version, error) {
	l, err := x.blank(ctx, view)
	if err != nil {
		return 0, err
	}
	prefix, keys := keyOf(space, ""), l.tree.Iter()
	for from := ""; keys.Seek(prefix+from) && strings.HasPrefix(keys.Key(), prefix); {
		from = visit(keys.Key()[len(prefix):])
		if from == "" {
			break
		}
	}
	return l.main, nil
}

// MainChanges visits the keys that main wrote in (after, through], oldest first,
// for as long as visit returns true. It reports whether that was all of them,
// which it is not once the shard has forgotten some.
func (x *Index) MainChanges(ctx context.Context, space Space, after, through branch.Version, visit func(key string, at branch.Version) bool) (bool, error) {
	now, err := x.main(ctx, through)
	if err != nil {
		return false, err
	}
	defer now.Close()
	if after < now.Meta().Forgotten {
		return false, nil
	}
	for at, change := range now.Changes(after, through) {
		for _, key := range change.Keys {
			if change.Branch == branch.Main && Space(key[0]) == space && !visit(key[1:], at) {
				return false, nil
			}
		}
	}
	return true, nil
}

// WrittenSince returns the branch's own current versions in a space that are later than since.
func (x *Index) WrittenSince(ctx context.Context, view *branch.View, space Space, since branch.Version) ([]Record, error) {
	return x.WrittenBetween(ctx, view, since, shard.Latest, space)
}

// WrittenBetween is WrittenSince as of a cut's version.
func (x *Index) WrittenBetween(ctx context.Context, view *branch.View, since, at branch.Version, space Space) ([]Record, error) {
	return x.written(ctx, view, shard.Query{Branch: view.Branch, Since: since, At: at}, space)
}

// Revealed returns, in key order, the versions that a merge wrote in its target.
func (x *Index) Revealed(ctx context.Context, view *branch.View, undo *branch.Undo, space Space) ([]Record, error) {
	if undo.Revealed == 0 {
		return nil, nil
	}
	stamps := append(slices.Clip(undo.Stepped), undo.Revealed)
	records, err := x.written(ctx, view, shard.Query{Branch: view.Branch, Since: stamps[0] - 1, At: undo.Revealed, Revert: true}, space)
	return slices.DeleteFunc(records, func(r Record) bool { return !slices.Contains(stamps, r.Stamp.From) }), err
}

func (x *Index) written(ctx context.Context, view *branch.View, q shard.Query, space Space) (records []Record, err error) {
	for {
		delta, err := x.delta(ctx, view.Shard, q)
		if err != nil {
			return nil, err
		}
		for _, v := range delta.Versions {
			if Space(v.Key[0]) != space {
				continue
			}
			record, err := recordOf(view.Branch, v)
			if err != nil {
				return nil, err
			}
			records = append(records, record)
		}
		q.From = delta.Next
		if q.From == "" || Space(q.From[0]) > space {
			return records, nil
		}
	}
}

// Head returns a version, not zero, that every write to the branch after the call is later than.
func (x *Index) Head(ctx context.Context, view *branch.View) (branch.Version, error) {
	r, err := x.openLatest(ctx, view, "")
	if err != nil {
		return 0, err
	}
	defer r.close()
	return max(r.layer.head, 1), nil
}
