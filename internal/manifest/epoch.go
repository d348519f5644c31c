package manifest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// A manifest that goes back in time has forgotten ids that clients and stores still hold. So it
// goes on from a number that the clock gives, which no cluster reaches by counting: one for each millisecond.
// After a restore it also derives new secrets in a new way, so those rest on no clock.
var idsBegan = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// maxSkip keeps branch ids within the range that the database has advisory locks for.
const maxSkip = 1<<40 - 1<<36

// Skip moves the counters past every id that may have been given out and forgotten.
type Skip struct {
	To      uint64 `cbor:"1,keyasint"`
	Cluster uint64 `cbor:"2,keyasint,omitempty"` // after a restore, the number that the cluster got by it
}

// epoch is the time since a restore, by its first ids.
type epoch struct {
	Cluster uint64    `cbor:"1,keyasint"`
	Branch  branch.ID `cbor:"2,keyasint"`
	Token   TokenID   `cbor:"3,keyasint"`
}

func (s *State) skip(c *Skip) {
	if slices.ContainsFunc(s.Epochs, func(e epoch) bool { return e.Cluster == c.Cluster }) {
		return
	}
	s.Format = format
	s.NextBranch, s.LastToken = max(s.NextBranch, branch.ID(c.To)), max(s.LastToken, TokenID(c.To))
	if c.Cluster != 0 {
		s.NextMerge = max(s.NextMerge, branch.MergeID(c.To))
		s.Epochs = append(s.Epochs, epoch{c.Cluster, s.NextBranch, s.LastToken + 1})
	}
}

// signingKey returns the key of the latest epoch that began before something was made.
func (s *State) signingKey(began func(epoch) bool) []byte {
	for _, e := range slices.Backward(s.Epochs) {
		if began(e) {
			return fmt.Append(nil, s.Secret, " ", e.Cluster)
		}
	}
	return []byte(s.Secret)
}

// SkipIDs commits a Skip. For each restored cluster only the first has any effect.
func (m *Manifest) SkipIDs(ctx context.Context, restored uint64) error {
	to := min(max(time.Since(idsBegan).Milliseconds(), 0), maxSkip)
	_, err := m.Do(ctx, Command{Skip: &Skip{To: uint64(to), Cluster: restored}})
	return err
}

// RestoredBelow returns the first branch made since the latest restore, or zero if there has been none.
func (s *State) RestoredBelow() branch.ID {
	if len(s.Epochs) == 0 {
		return 0
	}
	return s.Epochs[len(s.Epochs)-1].Branch
}
