package follow

// A host that needs all of main takes it from another host, the donor, so that adding one costs main next to nothing.
//
// A donor shows a table through the same view and history as main does, as of a snapshot of main's that it has recorded in the same
// transactions. So a copy from there is as good as one that main gave in that snapshot, if main vouches for the donor, the snapshot
// is no earlier than this host's last pull, and both hosts have the same fields. Whatever no donor can give comes from main.

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
)

const (
	// donorWait is how long a donor has to pull as far as the host that it is to seed.
	donorWait = 10 * time.Second
	// After so many failures in a row to copy from donors, a table is read from main.
	donorTries = 3
)

// Donors returns the Followers of the other hosts that are well.
type Donors func() []*Follower

// errNoGift says that a donor does not have a table as it is needed. Nothing has been changed.
var errNoGift = errors.New("the other row host cannot give this table")

// findDonor returns one that has all that the turn has pulled, or nil.
func (t *turn) findDonor(ctx context.Context) *Follower {
	donors := t.donors()
	if len(donors) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, donorWait)
	defer cancel()
	if donor := donors[rand.N(len(donors))]; donor.pass(ctx, *t.pulled, func(int64) bool { return false }) == nil {
		return donor
	}
	return nil
}

// seed is copy, from a donor.
func (t *turn) seed(ctx context.Context, donor *Follower, table *table) error {
	if t.donorFailures >= donorTries {
		t.donorFailures = 0
		return errNoGift
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(donor.life, cancel)()
	go func() { _ = donor.pulse(ctx); cancel() }()

	err := using(ctx, donor.host, func(conn *pgx.Conn) error {
		from := &source{pool: donor.host, conn: conn, begin: beginSQL(table.ID) + "; " + yielding, pages: "host/pages", dated: true}
		var fields string
		if err := t.host.QueryRow(ctx, `SELECT tine.fields_copied(layout) FROM tine.copies WHERE id = $1`, table.ID).Scan(&fields); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, from.begin+"; "+unplanned); err != nil {
			return err
		}
		var pulled *branch.Snapshot
		err := conn.QueryRow(ctx, script("host/gift"), table.ID, fields).Scan(into(&from.snapshot), into(&pulled), &from.announced)
		if errors.Is(err, pgx.ErrNoRows) || err == nil && !covers(from.snapshot, *t.pulled) {
			return errNoGift
		} else if err != nil {
			return err
		}
		var vouched bool
		if err := t.main.QueryRow(ctx, `SELECT tine.vouches($1, $2::text::pg_snapshot)`, donor.id, text(pulled)).Scan(&vouched); err != nil {
			return err
		} else if !vouched {
			return errNoGift
		}
		from.end = func(ctx context.Context) error { _, err := conn.Exec(ctx, `COMMIT`); return err }
		return t.fill(ctx, from, table, "")
	})
	t.donorFailures++
	if err == nil || errors.Is(err, errNoGift) {
		t.donorFailures = 0
		return err
	}
	slog.Warn("a row host could not copy a table from another", "host", t.id, "from", donor.id, "side tables", table.ID, "error", err)
	return errAgain
}
