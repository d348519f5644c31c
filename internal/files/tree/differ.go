package tree

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// Differing returns the directories whose listings may differ between two branches that nobody is writing, the first
// of which may be fenced. If there are too many, or the stores no longer say which, it reports that all may.
func (t *Tree) Differing(ctx context.Context, a, b *branch.View) (dirs []string, all bool, _ error) {
	found, keys := map[string]bool{}, 0
	complete, err := t.index.Between(ctx, a, b, index.Files, func(key string) bool {
		dir, _, _ := strings.Cut(key, "\x00")
		found[dir] = true
		if own, isTimes := strings.CutSuffix(key, "\x00"); isTimes && Mergeable(own) { // they tell of a removal whose record has been reclaimed
			found[Path(own)] = true
		}
		keys++
		return len(found) <= maxDiverged && keys < maxMainChanges
	})
	if err != nil || !complete {
		return nil, true, err
	}
	return slices.Collect(maps.Keys(found)), false, nil
}
