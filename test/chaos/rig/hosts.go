package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/standin/postgres"
	h "github.com/tinedb/tine/test/chaos/history"
)

// database is three servers with automatic failover: main's, or a row host's.
type database []*member

func (d database) name() string { return d[0].role }

func (d database) url() string {
	return postgres.Config{Peers: addresses(d, storePort), User: postgres.Login, Password: d[0].rig.secret}.URL()
}

func (r *Rig) addHost(ctx context.Context, d database) error {
	return await(ctx, func(ctx context.Context) error {
		return r.Client.AddHost(ctx, api.HostRequest{Name: d.name(), URL: d.url(), NoStandby: true})
	})
}

// removeHost also succeeds if an earlier try did.
func (r *Rig) removeHost(ctx context.Context, request api.HostRequest) error {
	failure := r.Client.RemoveHost(ctx, request)
	reply, err := r.Client.Hosts(ctx)
	if err != nil || slices.ContainsFunc(reply.Hosts, func(s api.HostStatus) bool { return s.Name == request.Name }) {
		return errors.Join(failure, err, errors.New("it is still listed"))
	}
	return nil
}

// serving fails unless the row hosts all take branches.
func (r *Rig) serving(ctx context.Context, hosts ...database) error {
	reply, err := r.Client.Hosts(ctx)
	for _, d := range hosts {
		if !slices.ContainsFunc(reply.Hosts, func(s api.HostStatus) bool { return s.Name == d.name() && s.State == "active" && s.Problem == "" }) {
			return errors.Join(err, fmt.Errorf("%s is not among the active hosts: %+v", d.name(), reply.Hosts))
		}
	}
	return err
}

// Turn adds the spare row host and removes it again, over and over and whatever faults are
// in force. Once stop has ended, it returns when the workload has let the host go.
func (r *Rig) Turn(ctx, stop context.Context, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 3))
	rest := func() bool { return sleep(stop, time.Duration(random.IntN(15_000))*time.Millisecond) }
	for r.Turnover && rest() {
		spare := r.hosts[r.RowHosts]
		request := api.HostRequest{Name: spare.name()}
		for _, step := range []struct {
			name string
			try  func(context.Context) error
		}{
			{"added", func(ctx context.Context) error { return r.addHost(ctx, spare) }},
			{"joined", func(ctx context.Context) error { return r.serving(ctx, spare) }},
			{"drained", func(ctx context.Context) error { return r.Client.DrainHost(ctx, request) }},
			{"removed", func(ctx context.Context) error { return r.removeHost(ctx, request) }},
		} {
			if step.name == "drained" {
				rest()
			}
			if err := await(ctx, step.try); err != nil {
				return fmt.Errorf("the spare host was not %s: %w", step.name, err)
			}
			slog.Info("the spare host", "at", r.Log.Now().Round(time.Millisecond), "is", step.name)
		}
		r.Log.Add(h.Entry{Turnover: &h.Span{Name: spare.name(), To: r.Log.Now()}})
	}
	return nil
}
