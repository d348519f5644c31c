package rig

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

// settleTime is far above what any repair should need.
const settleTime = 3 * time.Minute

// await returns once ready does so with no error.
func await(ctx context.Context, ready func(context.Context) error) error {
	for deadline := time.Now().Add(settleTime); ; time.Sleep(200 * time.Millisecond) {
		try, cancel := context.WithTimeout(ctx, 10*time.Second)
		err := ready(try)
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("not recovered after %v: %w", settleTime, err)
		}
	}
}

// settle waits until any one node or database server may be lost.
func (r *Rig) settle(ctx context.Context) error {
	return await(ctx, func(ctx context.Context) error {
		for _, d := range r.databases() {
			if _, err := d.primary(ctx); err != nil {
				return err
			}
		}
		if err := r.serving(ctx, r.hosts[:len(r.HostURLs)]...); err != nil {
			return err
		}
		activity, err := r.Client.Activity(ctx)
		if err == nil && !activity.Settled {
			return errors.New("the nodes have not settled")
		}
		return err
	})
}

// primary returns the database's, if it has two synchronous standbys.
func (d database) primary(ctx context.Context) (*member, error) {
	conn, err := pgx.Connect(ctx, d.url())
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var standbys int
	if err := conn.QueryRow(ctx, `SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'`).Scan(&standbys); err != nil {
		return nil, err
	}
	for _, m := range d {
		if standbys == 2 && m.address(storePort) == conn.PgConn().Conn().RemoteAddr().String() {
			return m, nil
		}
	}
	return nil, fmt.Errorf("the primary of %s has %d synchronous standbys", d.name(), standbys)
}

// awaitCopies waits until each blob that there is now is on all its servers, or on none.
func (r *Rig) awaitCopies(ctx context.Context, role string) error {
	kind, servers := "file", r.files
	if role == "objects" {
		kind, servers = "s3", r.objects
	}
	set, err := drivers.OpenStandins(kind, r.secret, addresses(servers, storePort))
	if err != nil {
		return err
	}
	defer set.Close()
	now := blob.FirstID(time.Now())
	return await(ctx, func(ctx context.Context) error {
		copies := map[blob.ID]int{}
		for i := range servers {
			for id, err := range set.Member(i).List(ctx, blob.EndOfMarks, now) {
				if err != nil {
					return err
				}
				copies[id]++
			}
		}
		for id, n := range copies {
			if n < len(servers) {
				return fmt.Errorf("blob %s has %d copies", id, n)
			}
		}
		return nil
	})
}
