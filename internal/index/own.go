package index

import (
	"context"
	"strings"

	"github.com/tinedb/tine/internal/branch"
)

// OwnKeys visits, in order, the keys that a fork has itself written or removed. It goes on from the key that visit returns, and stops at "".
// It reports whether it reached the end, which it also does not once it has passed over so many of its ancestors' keys.
func (x *Index) OwnKeys(ctx context.Context, view *branch.View, space Space, patience int, visit func(key string) (next string)) (bool, error) {
	r, err := x.openLatest(ctx, view, "")
	if err != nil {
		return false, err
	}
	defer r.close()
	prefix, keys := keyOf(space, ""), r.layer.tree.Iter()
	for more := keys.Seek(prefix); more && strings.HasPrefix(keys.Key(), prefix); {
		if keys.Value().Stamp.Branch != view.Branch {
			patience--
			if patience < 0 {
				return false, nil
			}
			more = keys.Next()
			continue
		}
		next := visit(keys.Key()[len(prefix):])
		if next == "" {
			return false, nil
		}
		more = keys.Seek(prefix + next)
	}
	return true, nil
}
