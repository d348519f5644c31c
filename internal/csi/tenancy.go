package csi

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/retry"
)

// tenancy is a volume's hold on its branch. A fork that goes with its pod has a time to live, which is
// renewed from here. So it ends by itself if the machine dies, with nobody else needing the pod's token.
type tenancy struct {
	branch       client.Branch
	cluster      atomic.Pointer[client.Client] // with the latest token
	stopRenewing context.CancelFunc            // nil for a branch that outlives the pod
}

// begin opens or makes a volume's branch, with the volume's token.
func begin(ctx context.Context, url string, v *volume) (t *tenancy, err error) {
	t = &tenancy{}
	if err := t.useToken(url, v); err != nil {
		return nil, err
	}
	defer t.cluster.Load().Close()
	if v.From != "" {
		err = t.fork(ctx, v)
	} else {
		t.branch, err = t.cluster.Load().Branch(ctx, v.Branch)
	}
	if err != nil {
		return nil, err
	}
	if t.branch.Credentials, err = t.branch.Credentials.Limit(v.scope()); err != nil {
		t.end(ctx)
	}
	return t, err
}

// useToken makes later calls with the token that the volume's secret has now.
func (t *tenancy) useToken(url string, v *volume) error {
	cluster, err := client.New(client.Config{URL: url, Token: strings.TrimSpace(v.Token)}) // a secret that was made from a file often ends in a newline
	if err != nil {
		return err
	}
	if old := t.cluster.Swap(cluster); old != nil {
		old.Close()
	}
	return nil
}

func (t *tenancy) fork(ctx context.Context, v *volume) error {
	forks, err := t.cluster.Load().Branches(ctx, api.ForkRequest{Name: v.name(), From: v.From, Snapshot: v.ReadOnly, TTLSeconds: v.TTL.Seconds(), FitTTL: true, Labels: v.Labels})
	switch {
	case err == nil:
		t.branch = forks[0]
	case errors.Is(err, client.ErrExists): // the machine has restarted, or an earlier call got this far
		t.branch, err = t.cluster.Load().Branch(ctx, v.name())
	}
	if err != nil {
		return err
	}
	ctx, t.stopRenewing = context.WithCancel(ctx)
	go func() {
		for again := true; again; again = retry.Sleep(ctx, v.TTL/4) {
			err := t.cluster.Load().Renew(ctx, api.RenewRequest{Branches: []string{t.branch.Name}, TTLSeconds: v.TTL.Seconds(), FitTTL: true})
			if err != nil && ctx.Err() == nil {
				slog.Warn("could not renew a pod's fork", "branch", t.branch.Name, "error", err)
			}
			if errors.Is(err, client.ErrNotFound) {
				return
			}
		}
	}()
	return nil
}

// pause leaves a fork to its time to live.
func (t *tenancy) pause() {
	if t.stopRenewing != nil {
		t.stopRenewing()
	}
	t.cluster.Load().Close()
}

// end discards a fork that goes with the pod. If the cluster is away, or the token may not, its time to live does.
func (t *tenancy) end(ctx context.Context) {
	defer t.pause()
	if t.stopRenewing == nil {
		return
	}
	if err := t.cluster.Load().Discard(ctx, api.DiscardRequest{Branches: []string{t.branch.Name}}); err != nil {
		slog.Warn("a pod's fork is left to expire", "branch", t.branch.Name, "error", err)
	}
}
