package attach

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// An original object that has been replaced or removed outside Tine is read from the bucket's versions, but only until a
// lifecycle rule expires that one. So before its placed record may go, one of three things must hold: it has been
// copied, the bucket has said that it has no such version, or the ledger has a record that the copy is owed.

const (
	// failureMemory spares the bucket, since a diverged path is looked at every few seconds.
	failureMemory = time.Minute
	// owedFailures ends a round of the copies that are owed, of which there may be millions.
	owedFailures = 8
)

// rescues is what a node remembers of originals, by their first blob.
type rescues struct {
	copied, failed *otter.Cache[blob.ID, struct{}]
	retried        string // the last owed copy that was tried
}

func newRescues() rescues {
	return rescues{
		copied: otter.Must(&otter.Options[blob.ID, struct{}]{MaximumSize: counted}),
		failed: otter.Must(&otter.Options[blob.ID, struct{}]{MaximumSize: counted, ExpiryCalculator: otter.ExpiryWriting[blob.ID, struct{}](failureMemory)}),
	}
}

// rescue returns only errors that should soon pass: what cannot be copied holds up no write-back or rescan.
func (m *mirror) rescue(ctx context.Context, record *index.Entry, found *blob.Item) error {
	if m.blobs.Versioned() == nil || record == nil || len(record.Extents) == 0 || found != nil && found.Tag == record.ETag {
		return nil
	}
	first := record.Extents[0].Blob
	if _, done := m.rescues.copied.GetIfPresent(first); done {
		return nil
	}
	switch err := m.secure(ctx, record); {
	case err == nil:
		m.rescues.copied.Set(first, struct{}{})
		return nil
	case awaitsOperator(err):
		if err := m.owe(ctx, string(first), wrapped(record)); err != nil {
			return err
		}
	case !errors.Is(err, blob.ErrChanged):
		return fmt.Errorf("keeping the contents that it had: %w", err)
	}
	m.rescues.failed.Set(first, struct{}{})
	return nil
}

// rescueNowAndThen is rescue for a caller that leaves the placed record as it is.
func (m *mirror) rescueNowAndThen(ctx context.Context, record *index.Entry, found *blob.Item) error {
	if record != nil && len(record.Extents) > 0 {
		if _, lately := m.rescues.failed.GetIfPresent(record.Extents[0].Blob); lately {
			return nil
		}
	}
	return m.rescue(ctx, record, found)
}

// awaitsOperator reports whether a copy has failed for want of a right, a restore or a setting.
func awaitsOperator(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, blob.ErrArchived) || errors.Is(err, branch.ErrInvalid)
}

func (m *mirror) owe(ctx context.Context, name string, debt *index.Entry) error {
	return m.update(ctx, func(txn index.Txn) error {
		if debt == nil || txn.Get(m.space.Ledger(), m.key(owed, name)).Entry == nil {
			m.set(txn, owed, name, debt, index.Stamp{})
		}
		return nil
	})
}

// copyOwed goes round the copies that are owed.
func (m *mirror) copyOwed(ctx context.Context) (failure error) {
	failures := 0
	for record, err := range m.records(ctx, owed, m.rescues.retried) {
		if err != nil {
			return err
		}
		m.rescues.retried = m.name(record.Key)
		if err := m.pay(ctx, record); err != nil {
			if !awaitsOperator(err) {
				failure = err
			}
			failures++
			if failures == owedFailures {
				return failure
			}
		}
	}
	m.rescues.retried = ""
	return failure
}

// pay ends a debt once the copy is made, or can never be, or no branch needs it.
func (m *mirror) pay(ctx context.Context, debt index.Record) error {
	original, err := unwrapped(debt.Entry)
	if err != nil {
		return err
	}
	spent, err := m.unneeded(ctx, []index.Record{debt})
	if err == nil && len(spent) == 0 {
		err = m.secure(ctx, original)
	}
	if errors.Is(err, blob.ErrChanged) && !awaitsOperator(err) {
		err = m.present(ctx) // another bucket's word does not count
	}
	if err != nil {
		return err
	}
	return m.owe(ctx, m.name(debt.Key), nil)
}
