// Package csi gives Kubernetes pods branches, as inline volumes. Each volume is a directory of package sandbox.
//
// It is two processes on each machine. The Driver speaks CSI to the kubelet and keeps nothing, so it can restart
// at any time. The Keeper has the mounts and the sockets, which end with it.
//
// Neither has a token. Every call to the cluster bears the one in the pod's own secret, so a pod
// gets just what that token reaches. Nothing that a pod's author writes names an address or a path.
package csi

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount"
)

// tokenKey is where a volume's secret has its token.
const tokenKey = "TINE_TOKEN"

const defaultTTL, leastTTL = 10 * time.Minute, time.Second

// volume is what a pod asks for.
type volume struct {
	ID, Dir  string
	Token    string
	Branch   string // one that exists, and outlives the pod
	From     string // or else the parent of a fork that does not
	ReadOnly bool
	Shared   bool
	Owner    mount.User
	TTL      time.Duration     // for which a fork outlives its machine
	Labels   map[string]string // of a fork

	Path, Prefix string // as in branch.Scope
}

// scope is what the volume's credentials are limited to. A read-only fork is a snapshot, and needs no limit for that.
func (v *volume) scope() branch.Scope {
	return branch.Scope{Path: v.Path, Prefix: v.Prefix, ReadOnly: v.ReadOnly && v.From == ""}
}

// podLabels are the labels that a fork gets from what the kubelet says of its pod.
var podLabels = map[string]string{"csi.storage.k8s.io/pod.name": "k8s.pod", "csi.storage.k8s.io/pod.namespace": "k8s.namespace"}

// configure takes in a pod's volumeAttributes. It refuses any that would have no effect.
func (v *volume) configure(attributes map[string]string) error {
	v.Branch, v.From, v.TTL, v.Labels = attributes["branch"], attributes["from"], defaultTTL, map[string]string{}
	if (v.Branch == "") == (v.From == "") {
		return branch.ErrInvalid.Withf(`give one of the volume attributes "branch", for an existing branch, and "from", for a new fork`)
	}
	for key, value := range attributes {
		if err := v.set(key, value); err != nil {
			return branch.ErrInvalid.Withf("the volume attribute %q: %v", key, err)
		}
	}
	for key, label := range podLabels {
		if value, ok := attributes[key]; ok {
			v.Labels[label] = value
		}
	}
	return v.scope().Check()
}

func (v *volume) set(key, value string) (err error) {
	label, isLabel := strings.CutPrefix(key, "label.")
	switch {
	case key == "branch", key == "from", strings.HasPrefix(key, "csi.storage.k8s.io/"):
	case key == "shared":
		v.Shared, err = strconv.ParseBool(value)
	case (key == "path" || key == "prefix") && value == "":
		return fmt.Errorf("it is empty, and would limit nothing")
	case key == "path":
		v.Path = value
	case key == "prefix":
		v.Prefix = value
	case key == "owner":
		owner, err := mount.ParseUser(value)
		if err != nil {
			return err
		}
		v.Owner = *owner
	case key != "ttl" && !isLabel:
		return fmt.Errorf("it is none of branch, from, path, prefix, owner, shared, ttl and label.KEY")
	case v.From == "":
		return fmt.Errorf(`it goes only with "from"`)
	case isLabel:
		v.Labels[label] = value
	default:
		if v.TTL, err = time.ParseDuration(value); err != nil || v.TTL < leastTTL {
			return fmt.Errorf("use a duration such as 90s or 2h, of at least %v", leastTTL)
		}
	}
	return err
}

// name is that of the volume's fork, and of its record. It follows from the id, so that a repeated call finds the same fork.
func (v *volume) name() string { return fmt.Sprintf("pod-%.10x", sha256.Sum256([]byte(v.ID))) }
