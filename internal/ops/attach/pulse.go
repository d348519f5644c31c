package attach

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A copy of a store has its owner record too. What a node wrote to one would be lost once the right volume was back.
// So the live store also has a pulse: an empty record whose name is in the ledger, and which is replaced now and then (see change.go).
// The next is made before the ledger names it, and the last removed afterwards. No name comes twice, so a late step does no harm.

const (
	pulseKey   = string(state) + "pulse" // Target: the record's name; Inode: the cluster that made it
	pulsePause = 10 * time.Minute
)

// Outdate makes nodes refuse every copy of the stores that was made before the call.
func (s *Stores) Outdate(ctx context.Context) error {
	for _, m := range s.mirrors {
		if err := m.outdate(ctx); err != nil {
			return m.wrap(err)
		}
	}
	return nil
}

func (m *mirror) outdate(ctx context.Context) error {
	if err := m.moveIn(ctx); err != nil {
		return err
	}
	return m.beat(ctx)
}

func (m *mirror) beat(ctx context.Context) error {
	for {
		last, err := m.recallPulse(ctx)
		if err == nil {
			err = m.owned(ctx)
		}
		next := blob.Record(blob.PulsePrefix + rand.Text())
		if err == nil {
			err = m.reserve.WriteRecord(ctx, next, nil, true)
		}
		if err != nil {
			return err
		}
		if err := m.owned(ctx); err != nil { // a tree can be unmounted at any time
			return errors.Join(err, m.reserve.RemoveRecord(ctx, next))
		}
		var overtaken bool
		err = m.update(ctx, func(txn index.Txn) error {
			overtaken = m.pulseOf(txn.Get(m.space.Ledger(), pulseKey).Entry) != last
			if !overtaken {
				txn.Put(m.space.Ledger(), pulseKey, &index.Entry{Target: string(next), Inode: m.index.Cluster()})
			}
			return nil
		})
		switch {
		case err != nil, !overtaken && last == "":
			return err
		case !overtaken:
			return m.reserve.RemoveRecord(ctx, last)
		}
		if err := m.reserve.RemoveRecord(ctx, next); err != nil {
			return err
		}
	}
}

// pulseOf returns "" for none. A restored cluster begins with none, since its stores are meant to be copies.
func (m *mirror) pulseOf(entry *index.Entry) blob.Record {
	if entry == nil || entry.Inode != m.index.Cluster() {
		return ""
	}
	return blob.Record(entry.Target)
}

func (m *mirror) recallPulse(ctx context.Context) (blob.Record, error) {
	entry, err := m.state(ctx, pulseKey)
	if err == nil {
		m.pulse.Store(new(m.pulseOf(entry)))
	}
	return m.pulseOf(entry), err
}

// checkPulse asks the ledger only if the store lacks the pulse that this node last heard of.
func (m *mirror) checkPulse(ctx context.Context) error {
	var missing blob.Record
	for pulse := m.pulse.Load(); ; {
		switch {
		case pulse == nil:
		case *pulse == "":
			return nil
		case *pulse == missing:
			m.seen.Store(false)
			return branch.ErrUnavailable.Withf("this node's store of %s is an earlier copy of the one that was attached; check what is mounted, and the node's %q setting. "+
				"To go on with the copy, and lose what it lacks, make an empty %s/%s in it", m.store(), m.store(), blob.Reserved, missing)
		default:
			if _, err := m.reserve.ReadRecord(ctx, *pulse); !errors.Is(err, blob.ErrMissing) {
				return err
			}
			missing = *pulse
		}
		latest, err := m.recallPulse(ctx)
		if err != nil {
			return err
		}
		pulse = &latest
	}
}
