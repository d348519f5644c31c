package dev

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Postgres is the name of the database's process. The others are node1, files1, objects1 and so on.
const Postgres = "postgres"

// Supervisor names `tine dev` itself, the ancestor of all the others.
const Supervisor = ""

// Dir is the directory of a local cluster.
type Dir string

func (d Dir) path(elem ...string) string { return filepath.Join(string(d), filepath.Join(elem...)) }

// EnvFile exists while the cluster is running, from the moment it is ready.
func (d Dir) EnvFile() string { return d.path("env") }

// Data is the directory that holds all of a process's state.
func (d Dir) Data(process string) string { return d.path(process, "data") }

// Log is the file that a process's output is appended to.
func (d Dir) Log(process string) string { return d.path(process, "log") }

// Hold is a file that, while it exists, keeps a dead process from being restarted.
func (d Dir) Hold(process string) string { return d.path(process, "hold") }

func (d Dir) pidFile(process string) string { return d.path(process, "pid") }

// PID returns the id of a running process.
func (d Dir) PID(process string) (int, error) {
	text, err := os.ReadFile(d.pidFile(process))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// LogTail returns the end of a process's log. If the process has crashed, it returns the start of the last crash instead.
func (d Dir) LogTail(process string, lines int) string {
	text, _ := os.ReadFile(d.Log(process))
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	start := max(0, len(all)-lines)
	for i, line := range all {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			start = i
		}
	}
	return strings.Join(all[start:min(start+lines, len(all))], "\n")
}

// publish writes a file that only its owner can read, and that nobody sees half written.
func publish(path string, data []byte) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := f.Write(data); err != nil {
		return errors.Join(err, f.Close())
	}
	if err := f.Close(); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

// lock claims the directory until the file is closed or the process ends.
func (d Dir) lock() (*os.File, error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	f, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a cluster is already running in %s; stop it, or choose another --dir", d), f.Close())
	}
	return f, nil
}
