package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"github.com/tinedb/tine/internal/base/freeport"
)

var loopback = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// unpack fills the cluster's directory from a tar archive, and moves every process to a free port.
func (c *Cluster) unpack(archive string) error {
	if out, err := exec.Command("tar", "--extract", "--file", archive, "--one-top-level="+string(c.Dir)).CombinedOutput(); err != nil {
		return fmt.Errorf("unpacking %s: %w\n%s", archive, err, out)
	}
	file := filepath.Join(string(c.Dir), "cluster.json")
	plan, err := os.ReadFile(file)
	plan = loopback.ReplaceAllFunc(plan, func([]byte) []byte {
		var address string
		if err == nil {
			address, err = freeport.Address()
		}
		return []byte(address)
	})
	if err != nil {
		return err
	}
	return os.WriteFile(file, plan, 0o600)
}
