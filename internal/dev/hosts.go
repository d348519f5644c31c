package dev

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/standin/postgres"
)

// addHosts gives the cluster its first count row hosts, and waits until none is still joining or ctx ends.
func (p Plan) addHosts(ctx context.Context, count int) error {
	if count == 0 {
		return nil
	}
	tine, err := client.New(client.Config{URL: p.URL(), Token: p.Token})
	if err != nil {
		return err
	}
	for _, host := range p.Databases()[1:][:count] {
		awaitPrimary(ctx, host.URL())
		if err := tine.AddHost(ctx, api.HostRequest{Name: host.Name, URL: host.URL(), NoStandby: true}); err != nil && ctx.Err() == nil {
			return fmt.Errorf("adding %s: %w", host.Name, err)
		}
	}
	for said := time.Now(); retry.Sleep(ctx, 50*time.Millisecond); {
		reply, err := tine.Hosts(ctx)
		joining := slices.IndexFunc(reply.Hosts, func(host api.HostStatus) bool { return host.State == "joining" })
		if err == nil && joining < 0 {
			break
		} else if err == nil && time.Since(said) > 15*time.Second {
			slog.Warn("still waiting for a row host", "host", reply.Hosts[joining].Name, "status", reply.Hosts[joining].Problem)
			said = time.Now()
		}
	}
	return nil
}

// addOwners makes the login of a managed cluster, on each database.
func (p Plan) addOwners(ctx context.Context) error {
	if !p.Managed {
		return nil
	}
	for _, database := range p.Databases() {
		awaitPrimary(ctx, database.SuperuserURL())
		conn, err := pgx.Connect(ctx, database.SuperuserURL())
		if err == nil {
			err = errors.Join(postgres.AddOwner(ctx, conn, database.Name == Postgres), conn.Close(ctx))
		}
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("making the login on %s: %w", database.Name, err)
		}
	}
	return nil
}

// awaitPrimary gives a new database's servers time to elect one. If they do not, adding it says why.
func awaitPrimary(ctx context.Context, url string) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for more := true; more; more = retry.Sleep(ctx, 50*time.Millisecond) {
		if conn, err := pgx.Connect(ctx, url); err == nil {
			_ = conn.Close(ctx)
			return
		}
	}
}
