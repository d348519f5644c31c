package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/daemon"
	"github.com/tinedb/tine/internal/checkout"
	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/internal/files/mount/heir"
)

// To start this program takes longer than to mount. So the Python client keeps one running, and sends it errands on its standard input.
// Each comes with a socket for the answer: "+" once it has been taken on, and then the error, or a full stop. Without the first, the client runs the command.

// helperLinger is how long the helper stays with nothing to do.
const helperLinger = time.Minute

// mountErrand stands for 'tine mount', 'tine unmount' or 'tine sync'.
type mountErrand struct {
	Verb       string    `json:"verb"`
	Dir        []byte    `json:"dir"` // absolute
	Branch     string    `json:"branch"`
	ID         uint64    `json:"id"` // that the branch must have, if it is not zero
	Scope      api.Scope `json:"scope"`
	Local      bool      `json:"local"`
	AllowOther bool      `json:"allow_other"`
	Owner      string    `json:"owner"`

	owner *mount.User
}

func init() {
	root.AddCommand(&cobra.Command{Use: "mount-helper", Hidden: true, Args: cobra.NoArgs, RunE: withClient(helpMount)})
}

func helpMount(cmd *cobra.Command, c *client.Client, _ []string) error {
	conn, _ := net.FileConn(os.Stdin)
	errands, ok := conn.(*net.UnixConn)
	if !ok || daemon.Rationed() { // each mount then needs a process of its own
		return errors.New("this command is started by the Python client")
	}
	var working sync.WaitGroup
	defer working.Wait()
	defer os.Stdin.Close()
	defer errands.Close()
	defer context.AfterFunc(cmd.Context(), func() { _ = errands.Close() })()
	for packet, control := make([]byte, 64<<10), make([]byte, unix.CmsgSpace(4)); ; {
		_ = errands.SetReadDeadline(time.Now().Add(helperLinger))
		n, controlSize, _, _, _ := errands.ReadMsgUnix(packet, control)
		fd, came := heir.DescriptorIn(control[:controlSize])
		if !came {
			return nil
		}
		answer, errand := os.NewFile(uintptr(fd), "answer"), new(mountErrand)
		understood := json.Unmarshal(packet[:n], errand) == nil
		working.Go(func() {
			defer answer.Close()
			defer unix.Shutdown(fd, unix.SHUT_WR) //nolint:errcheck // for a caller that has forked, and whose child has a copy
			if understood && errand.isUsual() {
				errand.answer(cmd, c, answer)
			}
		})
	}
}

// isUsual leaves checkouts to the command, and whatever its flags would amend or refuse.
func (e *mountErrand) isUsual() bool {
	var err error
	if e.Owner != "" {
		e.owner, err = mount.ParseUser(e.Owner)
	}
	if e.Verb == "sync" {
		return !checkout.Place{Dir: string(e.Dir)}.Exists()
	}
	return err == nil && e.Scope.Check() == nil && !strings.HasSuffix(e.Scope.Path, "/")
}

func (e *mountErrand) answer(cmd *cobra.Command, c *client.Client, to *os.File) {
	if _, err := to.WriteString("+"); err != nil {
		return
	}
	if err := e.run(cmd, c); err != nil {
		fmt.Fprint(to, "tine: ", err)
	} else if _, err := to.WriteString("."); err != nil && e.Verb == "mount" { // its caller has been interrupted
		_ = mount.Unmount(string(e.Dir))
	}
}

func (e *mountErrand) run(cmd *cobra.Command, c *client.Client) error {
	switch e.Verb {
	case "sync":
		return mount.Sync(string(e.Dir))
	case "unmount":
		return mount.Unmount(string(e.Dir))
	}
	b, err := openMeant(cmd.Context(), c, e.Branch, e.ID)
	if err == nil {
		b, err = b.Limit(e.Scope)
	}
	if err == nil {
		_, err = mountShared(cmd, mountOf(mount.Request{Local: e.Local, AllowOther: e.AllowOther, Owner: e.owner}, b, string(e.Dir)))
	}
	return err
}
