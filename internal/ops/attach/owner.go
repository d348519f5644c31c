package attach

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A cluster deletes the blobs that it does not know, so two must never share a store. And a node
// whose tree is not mounted sees an empty directory, in which contents are lost and of which a rescan
// would remove every file. So each store has an owner record, and a node that does not find its own touches nothing.

const (
	markerKey = string(state) + "marker" // Target and Inode: the owner record's Store and Cluster

	// A restored cluster leaves a claim for claimWait. An owner that is running removes it, and so keeps the store.
	defendPause = 2 * time.Second
	claimWait   = 4 * defendPause
	admitWait   = claimWait + 20*time.Second
)

// owner is what an owner record says.
type owner struct {
	Store   string `json:"store"`          // tells the store, and its backups, from any other
	Cluster uint64 `json:"cluster,string"` // which a restore changes
}

// readOwner returns nil if there is no record. One that cannot be understood is another's.
func readOwner(ctx context.Context, store blob.Reserve) (*owner, error) {
	text, err := store.ReadRecord(ctx, blob.OwnerRecord)
	if errors.Is(err, blob.ErrMissing) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	found := new(owner)
	if json.Unmarshal(text, found) != nil {
		return new(owner), nil
	}
	return found, nil
}

func (m *mirror) writeOwner(ctx context.Context, store string, replace bool) (*owner, error) {
	text, _ := json.Marshal(owner{store, m.index.Cluster()})
	if err := m.reserve.WriteRecord(ctx, blob.OwnerRecord, append(text, '\n'), replace); err != nil {
		return nil, err
	}
	return readOwner(ctx, m.reserve)
}

// Present returns an error while this node cannot see the stores that were attached.
func (s *Stores) Present(ctx context.Context) error {
	for _, m := range s.mirrors {
		if err := m.present(ctx); err != nil {
			return err
		}
	}
	return nil
}

// present looks each time in a tree. A bucket cannot be unmounted, so the last look will do.
func (m *mirror) present(ctx context.Context) error {
	if !m.plain.Mounted() && m.seen.Load() {
		return nil
	}
	return m.owned(ctx)
}

// owned returns an error unless the store is this cluster's at this moment.
func (m *mirror) owned(ctx context.Context) error {
	want, err := m.recordedOwner(ctx)
	if want == nil && err == nil { // the store may be from before markers
		if err = m.acquire(ctx, false); err == nil {
			want, err = m.recordedOwner(ctx)
		}
	}
	if err != nil {
		return err
	}
	if want == nil || want.Cluster != m.index.Cluster() {
		return branch.ErrUnavailable.Withf("the store of %s is still being attached", m.store())
	}
	found, err := readOwner(ctx, m.reserve)
	if err != nil {
		return err
	}
	if found != nil && *found == *want {
		if err := m.checkPulse(ctx); err != nil {
			return err
		}
		m.seen.Store(true)
		return nil
	}
	m.seen.Store(false)
	if found != nil && found.Store == want.Store {
		return branch.ErrUnavailable.Withf("the store of %s belongs to a cluster that was restored from this one, or from which this one was; stop this one, or restore everything", m.store())
	}
	return m.errAbsent()
}

func (m *mirror) errAbsent() error {
	return branch.ErrUnavailable.Withf("this node's store of %s is not the one that was attached; check that it is mounted, and the node's %q setting",
		m.store(), m.store())
}

// recordedOwner returns the record that the ledger expects, if any. Before 0.5.0 its Store was a marker's id, and it had no Cluster.
func (m *mirror) recordedOwner(ctx context.Context) (*owner, error) {
	if settled := m.owner.Load(); settled != nil {
		return settled, nil
	}
	entry, err := m.state(ctx, markerKey)
	if entry == nil {
		return nil, err
	}
	recorded := &owner{entry.Target, entry.Inode}
	if recorded.Cluster == m.index.Cluster() {
		m.owner.Store(recorded)
	}
	return recorded, err
}

// Admit returns an error if a store is another cluster's. A node asks before it changes the database.
// It marks no store that is yet to be attached, and leaves one that does not answer to Run.
func (s *Stores) Admit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, admitWait)
	defer cancel()
	var checks errgroup.Group
	for _, m := range s.mirrors {
		checks.Go(func() error {
			if err := m.acquire(ctx, false); isRefusal(err) {
				return err
			}
			return nil
		})
	}
	return checks.Wait()
}

// acquire makes the store this cluster's, once after it was founded, upgraded or restored.
func (m *mirror) acquire(ctx context.Context, attaching bool) error {
	want, err := m.recordedOwner(ctx)
	if err != nil || want != nil && want.Cluster == m.index.Cluster() {
		return err
	}
	found, err := readOwner(ctx, m.reserve)
	switch {
	case err != nil:
	case want == nil && found == nil:
		found, err = m.markNew(ctx, attaching)
	case want == nil:
	case found == nil:
		found, err = m.markOld(ctx, blob.ID(want.Store))
	case found.Store != want.Store:
		err = m.errAbsent()
	case found.Cluster == m.index.Cluster():
	case found.Cluster != want.Cluster:
		err = errInherited
	default:
		found, err = m.takeOver(ctx, want.Store)
	}
	if err == nil && found != nil && (found.Cluster != m.index.Cluster() || want != nil && found.Store != want.Store) {
		err = errTaken
	}
	if err != nil || found == nil {
		return m.wrap(err)
	}
	return m.update(ctx, func(txn index.Txn) error {
		// Of two nodes that were given different stores, the second then finds its own absent.
		if known := txn.Get(m.space.Ledger(), markerKey).Entry; known == nil || known.Inode != found.Cluster {
			txn.Put(m.space.Ledger(), markerKey, &index.Entry{Target: found.Store, Inode: found.Cluster})
		}
		return nil
	})
}

func (m *mirror) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", m.store(), err)
}

// markNew marks a store that nobody uses, or that a release from before markers attached.
func (m *mirror) markNew(ctx context.Context, attaching bool) (*owner, error) {
	listing, err := m.listing(ctx)
	switch {
	case err != nil:
	case listing.done:
		err = m.checkFamiliar(ctx)
	default:
		err = cmp.Or(checkKind(m.store(), m.blobs.Plain()), checkUnused(ctx, m.reserve), checkRules(ctx, m.blobs))
	}
	if errors.Is(err, errTaken) { // perhaps by another node of this cluster
		if found, readErr := readOwner(ctx, m.reserve); found != nil || readErr != nil {
			return found, readErr
		}
	}
	if err != nil || !attaching && !listing.done {
		return nil, err
	}
	return m.writeOwner(ctx, rand.Text(), false)
}

// checkFamiliar keeps a cluster from before markers from marking an empty store in which it knows of paths.
func (m *mirror) checkFamiliar(ctx context.Context) error {
	if known, err := m.page(ctx, placed, ""); err != nil || len(known) == 0 {
		return err
	}
	for _, err := range m.plain.Walk(ctx, "") {
		return err
	}
	return m.errAbsent()
}

// markOld marks a store that has an earlier release's marker.
func (m *mirror) markOld(ctx context.Context, marker blob.ID) (*owner, error) {
	if marked, err := m.blobs.Marked(ctx, marker); err != nil {
		return nil, err
	} else if !marked {
		return nil, m.errAbsent()
	}
	return m.writeOwner(ctx, string(marker), false)
}

var (
	errDefended  = refusal{errors.New("the cluster that was backed up is still running on this store; stop it, or give the restored one a copy of the store")}
	errInherited = refusal{errors.New("another restore, or an upgrade, has come between the backup and this store; use the copy that was made with the backup")}
)

// takeOver takes a store from the cluster that this one was restored from, unless that is running on it.
func (m *mirror) takeOver(ctx context.Context, store string) (*owner, error) {
	claim, err := m.reserve.ReadRecord(ctx, blob.ClaimRecord)
	if errors.Is(err, blob.ErrMissing) {
		if err = m.reserve.WriteRecord(ctx, blob.ClaimRecord, []byte(rand.Text()), false); err == nil {
			claim, err = m.reserve.ReadRecord(ctx, blob.ClaimRecord)
		}
	}
	for start := time.Now(); err == nil && time.Since(start) < claimWait; {
		var now []byte
		if err = sleep(ctx, defendPause/4); err == nil {
			now, err = m.reserve.ReadRecord(ctx, blob.ClaimRecord)
		}
		if err == nil && !bytes.Equal(now, claim) { // another node has claimed it again
			err = blob.ErrMissing
		}
	}
	if errors.Is(err, blob.ErrMissing) {
		found, err := readOwner(ctx, m.reserve)
		if err == nil && (found == nil || found.Cluster != m.index.Cluster()) {
			err = errDefended
		}
		return found, err
	} else if err != nil {
		return nil, err
	}
	found, err := m.writeOwner(ctx, store, true)
	if err != nil {
		return nil, err
	}
	return found, m.reserve.RemoveRecord(ctx, blob.ClaimRecord)
}

// defend keeps the last look at the owner record recent, and removes any claim to a store that is this cluster's.
func (m *mirror) defend(ctx context.Context) {
	for retry.Sleep(ctx, defendPause) {
		round, cancel := context.WithTimeout(ctx, claimWait)
		if _, err := m.reserve.ReadRecord(round, blob.ClaimRecord); m.owned(round) == nil && err == nil {
			_ = m.reserve.RemoveRecord(round, blob.ClaimRecord) // the next round tries again
		}
		cancel()
		round, cancel = context.WithTimeout(ctx, defendPause)
		_, _ = m.recallPulse(round) // likewise
		cancel()
	}
}

// purge empties a store that this cluster has left, unless it has done so before. Another may have attached it since.
func (m *mirror) purge(ctx context.Context) error {
	found, err := readOwner(ctx, m.reserve)
	if err != nil {
		return err
	}
	if found != nil && found.Cluster == m.index.Cluster() {
		return m.reserve.Purge(ctx)
	}
	for name, err := range m.reserve.Reserved(ctx) {
		if err != nil {
			return err
		}
		if blob.KindOf(name) == blob.Held {
			return branch.ErrInvalid.Withf("this cluster is detached, and %s/ in the store of %s is not its own, so it stays; stop this cluster's nodes", blob.Reserved, m.store())
		}
	}
	return nil
}

func (m *mirror) state(ctx context.Context, key string) (entry *index.Entry, err error) {
	err = m.index.Read(ctx, mainView, func(r index.Reader) error {
		entry = r.Get(m.space.Ledger(), key).Entry
		return nil
	})
	return entry, err
}
