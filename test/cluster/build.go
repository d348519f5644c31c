package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

var builds = map[bool]func() (string, error){
	false: sync.OnceValues(func() (string, error) { return build("plain", "") }),
	true:  sync.OnceValues(func() (string, error) { return build("faults", "faults") }),
}

// Build returns the path of an up-to-date tine, with or without fault points.
func Build(faults bool) (string, error) { return builds[faults]() }

// build keeps the program under bin/, so that the packages of one run link it only once.
func build(name, tags string) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	dir := filepath.Join(root, "bin", "test", name)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}

	bin := filepath.Join(dir, "tine")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-tags", tags, "-o", bin, "./cmd/tine")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tine: %w\n%s", err, out)
	}
	return bin, nil
}
