package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// lead runs the primary for one epoch, and then resigns. A server that has
// stopped may hold commits that no standby has, so it never resumes: it stands
// for election again.
func (k *keeper) lead(ctx context.Context, now *record) error {
	err := errors.New("this server has restarted since it was elected")
	if k.local.running() && k.local.own.ID == now.Holders[k.me] {
		term := k.gate.begin(now.Epoch)
		duties, ctx := errgroup.WithContext(ctx)
		duties.Go(func() error { return k.renew(ctx, now, term) })
		duties.Go(func() error { return k.promote(ctx, now, term) })
		err = duties.Wait()
		term.end()
	}
	k.local.stop()
	return errors.Join(err, k.ledger.amend(ctx, now, func(r *record) bool {
		r.Seated = false
		return true
	}))
}

// renew extends the lease for as long as the server answers and a majority agrees.
func (k *keeper) renew(ctx context.Context, now *record, term *term) error {
	conn, err := k.local.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for {
		if err := conn.Ping(ctx); err != nil {
			return err
		}
		asked := time.Now()
		if k.ledger.amend(ctx, now, func(r *record) bool { r.Renewals++; return true }) == nil {
			term.extend(asked.Add(leaseFor))
		}
		if !pause(ctx, renewEvery) {
			return ctx.Err()
		}
	}
}

// promote makes the server the primary, and then enlists standbys as they catch
// up. Clients are let in once the first has, so all that they can read is on two disks.
func (k *keeper) promote(ctx context.Context, now *record, term *term) error {
	if err := k.local.enter(now.Epoch); err != nil {
		return err
	}
	conn, err := k.local.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var promoted bool
	began := time.Now()
	if err := conn.QueryRow(ctx, "SELECT pg_promote(true, 3600)").Scan(&promoted); err != nil || !promoted {
		return errors.Join(errors.New("the server was not promoted"), err)
	}
	term.promoted.Store(true)
	slog.Info("this server is now the primary", "promotion took", time.Since(began), "epoch", now.Epoch)

	goals, enlisted := map[string]uint64{}, []string{}
	for {
		if err := k.enlist(ctx, now, conn, goals); err != nil {
			return err
		}
		latest := k.ledger.latest.Load()
		standbys := slices.DeleteFunc(slices.Clone(latest.Holders[:]), func(id string) bool { return id == "" || id == now.Holders[k.me] })
		if latest.samePhase(now) && !slices.Equal(standbys, enlisted) {
			for _, sql := range []string{"ALTER SYSTEM SET " + awaitOneOf(standbys...), "SELECT pg_reload_conf()"} {
				if _, err := conn.Exec(ctx, sql); err != nil {
					return err
				}
			}
			enlisted = standbys
			if !term.replicated.Swap(true) {
				slog.Info("a standby has caught up, so clients are let in", "since the election", time.Since(began))
			}
		}
		interval := renewEvery
		if len(enlisted) == 0 {
			interval = glance
		}
		if !pause(ctx, interval) {
			return ctx.Err()
		}
	}
}

func awaitOneOf(ids ...string) string {
	return fmt.Sprintf("synchronous_standby_names = 'ANY 1 (%s)'", strings.Join(ids, ", "))
}

// enlist lists as a holder each standby that has stored all that the primary had
// when it first saw that standby.
func (k *keeper) enlist(ctx context.Context, now *record, conn *pgx.Conn, goals map[string]uint64) error {
	type standby struct {
		ID           string
		Has, Written uint64
	}
	rows, _ := conn.Query(ctx, `
		SELECT application_name, (flush_lsn - '0/0')::int8, (pg_current_wal_flush_lsn() - '0/0')::int8
		FROM pg_stat_replication WHERE flush_lsn IS NOT NULL AND application_name ~ '^copy[0-2]_[0-9a-f]+$'`)
	standbys, err := pgx.CollectRows(rows, pgx.RowToStructByPos[standby])
	for _, s := range standbys {
		if goals[s.ID] == 0 {
			goals[s.ID] = s.Written
		}
		if server := serverOf(s.ID); s.Has >= goals[s.ID] {
			_ = k.ledger.amend(ctx, now, func(r *record) bool { // tried again at the next look
				news := r.Holders[server] != s.ID
				r.Holders[server] = s.ID
				return news
			})
		}
	}
	return err
}
