package merge

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// foreignTimeout bounds how long a revert waits for the shards of its plan's Foreign, which it can do without.
const foreignTimeout = 5 * time.Second

// mixedNames returns those of a revert's news that its plan's Foreign wrote too. If it cannot tell, that is the whole store.
func (m *Merger) mixedNames(ctx context.Context, plan *branch.Merge, space Space, news []index.Record) (names []branch.Exclusion) {
	ctx, cancel := context.WithTimeout(ctx, foreignTimeout)
	defer cancel()
	for _, work := range plan.Foreign {
		found, err := m.read(ctx, work.Until, space, news)
		for i, record := range found {
			name := branch.Exclusion{Store: space.store, Name: space.name(news[i].Key)}
			if record.Stamp.Branch == work.Until.Cut.Branch && (work.Since == nil || work.Since.Index < record.Stamp.From) && !slices.Contains(names, name) {
				names = append(names, name)
			}
			if len(names) > maxNames {
				break
			}
		}
		if err != nil || len(names) > maxNames {
			return []branch.Exclusion{{Store: space.store}}
		}
	}
	return names
}
