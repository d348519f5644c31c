package router

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/follow"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const uninstallTimeout = time.Minute

// Add records a row host, which takes branches once it has copied main. For a
// host that exists, it changes the URL, if that leads to the same database.
func (r *Router) Add(ctx context.Context, name, url string, noStandby bool) error {
	if err := r.manifest.Sync(ctx); err != nil {
		return err
	}
	var host manifest.Host
	r.manifest.Read(func(s *manifest.State) { host, _ = s.NamedHost(name) })
	if host.URL != url {
		host.Name, host.URL = name, url
		if err := r.check(ctx, host, noStandby); err != nil {
			return err
		}
	}
	_, err := r.manifest.Do(ctx, manifest.Command{AddHost: &manifest.Host{Name: name, URL: url}})
	return err
}

func (r *Router) check(ctx context.Context, host manifest.Host, noStandby bool) error {
	store, err := r.open(ctx, host)
	if err != nil {
		return err
	}
	defer store.Close()
	var problems []string
	if host.Latest.Marker != 0 {
		err = store.Pool().Ping(ctx) // which connects only to a database that has that cut
	} else {
		problems, err = follow.Check(ctx, r.main.Store, store)
	}
	if isNew := host.ID == 0; isNew && !noStandby && err == nil {
		var alone bool
		if alone, err = lacksStandby(ctx, store); alone {
			problems = append(problems, "It has no synchronous standby, so its branches' rows would be lost with it: set synchronous_standby_names, or give --no-standby.")
		}
	}
	if err != nil {
		problems = append(problems, err.Error())
	}
	if len(problems) > 0 {
		return branch.ErrInvalid.Withf("that database cannot be row host %q: %s", host.Name, strings.Join(problems, " "))
	}
	return nil
}

func lacksStandby(ctx context.Context, store *rowstore.Store) (lacks bool, err error) {
	err = store.Pool().QueryRow(ctx, `SELECT current_setting('synchronous_standby_names') = ''`).Scan(&lacks)
	return lacks, err
}

// Usher sees departing row hosts out of the cluster, while this node leads the manifest.
func (r *Router) Usher(ctx context.Context) {
	r.manifest.EachHost(ctx, func(host manifest.Host) bool { return host.Departing() }, func(ctx context.Context, host manifest.Host) {
		r.manifest.Duty(ctx, "remove row host "+host.Name, reviewEvery, func(ctx context.Context) error {
			to, err := r.nextStep(ctx, r.record(host.ID))
			if to != "" && err == nil {
				fault.Point("host.moving")
				_, err = r.manifest.Do(ctx, manifest.Command{MoveHost: &manifest.MoveHost{ID: host.ID, To: to}})
			}
			return err
		})
	})
}

// nextStep does what a host's state calls for, and returns the next, if it is due.
func (r *Router) nextStep(ctx context.Context, host manifest.Host) (manifest.HostState, error) {
	switch {
	case host.State == manifest.Leaving && host.Kept == 0:
		return manifest.Severed, nil
	case host.State == manifest.Lost:
		return manifest.Severed, follow.Dismiss(ctx, r.main.Store, host.ID)
	case host.State == manifest.Severed && host.Kept == 0:
		if err := follow.Dismiss(ctx, r.main.Store, host.ID); err != nil {
			return "", err
		}
		if err := r.uninstall(ctx, host); err != nil && !host.GivenUp {
			return "", err
		} else if err != nil {
			slog.Warn("a removed row host still holds a copy of main; drop its database", "host", host.Name, "error", err)
		}
		return manifest.Removed, nil
	}
	return "", nil
}

func (r *Router) uninstall(ctx context.Context, host manifest.Host) error {
	ctx, cancel := context.WithTimeout(ctx, uninstallTimeout)
	defer cancel()
	if unproven, err := r.main.ExpectsRestoredHost(ctx, host.ID); err != nil {
		return err
	} else if unproven {
		slog.Warn("a removed row host is left as it is, since it may serve the cluster that this one was restored from", "host", host.Name)
		return nil
	}
	// An earlier try may have removed the host's cuts, so it need not have the latest.
	store, err := rowstore.Open(ctx, rowstore.Config{URL: host.URL, Secret: r.main.Secret(), Host: host.ID})
	if err != nil {
		return err
	}
	defer store.Close()
	if ours, err := follow.Is(ctx, r.main.Store, store); !ours {
		return err
	}
	return store.Abandon(ctx)
}
