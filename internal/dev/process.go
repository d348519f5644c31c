package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/retry"
)

const (
	firstRestart, slowestRestart = 100 * time.Millisecond, 2 * time.Second
	// A process that fails this often before it is first ready will not get there.
	startAttempts = 4
	stopGrace     = 5 * time.Second
	// leftoverWait bounds the wait for the processes of an earlier run.
	leftoverWait = 30 * time.Second
)

// process is one member of the cluster, across its restarts.
type process struct {
	name  string
	start func(ctx context.Context, log *os.File) (*child.Process, error)
	ready func(ctx context.Context) bool
	stop  syscall.Signal
	grace time.Duration // between stop and SIGKILL, if not stopGrace
}

// supervise keeps p running until ctx ends. It sends one value on started:
// nil once p is first ready, or why it never will be.
func (d Dir) supervise(ctx context.Context, p process, started chan<- error) {
	delay := firstRestart
	for attempt := 1; ; attempt++ {
		began := time.Now()
		err := d.runOnce(ctx, p, func() {
			if started != nil {
				started <- nil
				started = nil
			}
		})
		switch {
		case ctx.Err() != nil:
			return
		case started != nil && attempt == startAttempts:
			started <- fmt.Errorf("%s did not start: %w\n%s:\n%s", p.name, err, d.Log(p.name), d.LogTail(p.name, 10))
			return
		case started == nil:
			slog.Warn("restarting", "process", p.name, "cause", err, "log", d.Log(p.name))
		}
		if time.Since(began) > slowestRestart {
			delay = firstRestart
		}
		if !retry.Sleep(ctx, delay) {
			return
		}
		delay = min(2*delay, slowestRestart)
		for d.held(p.name) {
			if !retry.Sleep(ctx, pollEvery) {
				return
			}
		}
	}
}

func (d Dir) held(name string) bool {
	_, err := os.Stat(d.Hold(name))
	return err == nil
}

// outwait waits for the process that a killed `tine dev` has left dying, since that has its ports and files until it has ended.
// It and its children share a lock with their open log. If ctx ends first, its successor says what is in its way.
func (d Dir) outwait(ctx context.Context, name string) {
	log, err := os.Open(d.Log(name))
	if err != nil {
		return
	}
	defer log.Close()
	for errors.Is(syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) && retry.Sleep(ctx, pollEvery) {
	}
}

// runOnce returns when the process has ended, and says how.
func (d Dir) runOnce(ctx context.Context, p process, onReady func()) error {
	if err := os.MkdirAll(d.Data(p.name), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(d.Log(p.name), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_SH); err != nil { // for outwait
		return err
	}
	running, err := p.start(ctx, log)
	if err != nil {
		return err
	}
	defer os.Remove(d.pidFile(p.name))
	defer running.Stop(p.stop, cmp.Or(p.grace, stopGrace))
	if err := publish(d.pidFile(p.name), fmt.Appendln(nil, running.PID())); err != nil {
		return err
	}

	poll := time.NewTicker(pollEvery)
	defer poll.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-running.Done():
			return cmp.Or(running.Wait(), errors.New("it exited"))
		case <-poll.C:
			if p.ready(ctx) {
				poll.Stop()
				onReady()
			}
		}
	}
}

const pollEvery = 20 * time.Millisecond
