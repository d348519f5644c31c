// Package dev runs a whole cluster on one machine, each member its own process.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/shell"
)

// Config describes a local cluster.
type Config struct {
	Dir              Dir
	Nodes            int      // zero: as many as Dir already has, or 3
	Failover         bool     // give a new cluster three servers for each database
	Managed          bool     // give a new cluster a main with no superuser and no prepared transactions, and so a row host
	RowHosts         int      // the least that the cluster is to have
	NodeFlags        []string // passed to every `tine node`
	PostgresSettings map[string]string
	Ready            func(Plan) // called once every process is ready
}

// Run starts the cluster, restarts any process that dies, and stops them all when ctx ends.
func Run(ctx context.Context, config Config) error {
	if config.Nodes < 0 || config.Nodes > mostNodes {
		return fmt.Errorf("a local cluster has 1 to %d nodes", mostNodes)
	}
	if config.RowHosts > mostHosts {
		return fmt.Errorf("a local cluster has at most %d row hosts", mostHosts)
	}
	absolute, err := filepath.Abs(string(config.Dir))
	if err != nil {
		return err
	}
	dir := Dir(absolute)
	config.Dir = dir
	lock, err := dir.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	plan, err := dir.settlePlan(config)
	if err != nil {
		return err
	}
	if plan.Managed {
		config.RowHosts = max(config.RowHosts, 1)
	}
	if err := dir.clearLeftovers(plan); err != nil {
		return err
	}

	waiting, cancel := context.WithTimeout(ctx, leftoverWait)
	defer cancel()
	for _, name := range plan.Processes() {
		dir.outwait(waiting, name)
	}

	if err := publish(dir.pidFile(Supervisor), fmt.Appendln(nil, os.Getpid())); err != nil {
		return err
	}
	defer os.Remove(dir.pidFile(Supervisor))

	// Nodes start after the stores, and stop before them.
	members := members{config, plan}
	stopStores, err := dir.startAll(ctx, members.stores())
	defer stopStores()
	if err == nil && ctx.Err() == nil {
		err = plan.addOwners(ctx)
	}
	if err != nil || ctx.Err() != nil {
		return err
	}
	stopNodes, err := dir.startAll(ctx, members.nodes())
	defer stopNodes()
	if err != nil || ctx.Err() != nil {
		return err
	}

	if err := plan.addHosts(ctx, config.RowHosts); err != nil || ctx.Err() != nil {
		return err
	}

	env := shell.Exports([]string{"TINE_URL=" + plan.URL(), "TINE_TOKEN=" + plan.Token, "TINE_DEV_DIR=" + absolute})
	if err := publish(dir.EnvFile(), []byte(env)); err != nil {
		return err
	}
	defer os.Remove(dir.EnvFile())
	config.Ready(plan)
	<-ctx.Done()
	return nil
}

// clearLeftovers removes what a run that was killed could not.
func (d Dir) clearLeftovers(plan Plan) error {
	files := []string{d.EnvFile()}
	for _, name := range plan.Processes() {
		files = append(files, d.pidFile(name), d.Hold(name))
	}
	for _, file := range files {
		if err := os.Remove(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// startAll waits until the processes are ready, one of them fails, or ctx ends.
// In every case they run until stop is called.
func (d Dir) startAll(ctx context.Context, processes []process) (stop func(), err error) {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	var supervisors sync.WaitGroup
	stop = func() { end(); supervisors.Wait() }

	started := make(chan error, len(processes))
	for _, p := range processes {
		supervisors.Go(func() { d.supervise(life, p, started) })
	}
	for waiting := len(processes); waiting > 0; {
		select {
		case err := <-started:
			if err != nil {
				return stop, err
			}
			waiting--
		case <-time.After(15 * time.Second):
			slog.Warn("still waiting for the cluster to start", "processes", waiting, "logs", d.Log("*"))
		case <-ctx.Done():
			return stop, nil
		}
	}
	return stop, nil
}
