package main

import (
	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
)

// mountFlags adds the flags that say how a tree is mounted.
func mountFlags(cmd *cobra.Command, request *mount.Request) {
	// --local gains speed: on 3,000 files, tar -x took 6 times a disk's time against 174, and rm -r 2.2 against 123. It is off because close no
	// longer saves a file, and nobody else can write the branch's files. Turn it on for a branch that one sandbox works in. See
	// journal/local-mounts.md.
	cmd.Flags().BoolVar(&request.Local, "local", false, "own the branch's files, and acknowledge writes only at fsync, 'tine sync', the mount's end, or a fork, diff or merge")
	// --allow-other lets other accounts use the mount; there is nothing to measure. It is off because they would act with the branch's
	// credentials. Turn it on when the work runs as another user. See journal/sandbox-doors.md.
	cmd.Flags().BoolVar(&request.AllowOther, "allow-other", false, "let other users in, as far as the files' modes do")
	ownerFlag(cmd, &request.Owner)
}

func ownerFlag(cmd *cobra.Command, owner **mount.User) {
	cmd.Flags().Func("owner", "show every file as belonging to `UID:GID`, and let other users in", func(text string) (err error) {
		*owner, err = mount.ParseUser(text)
		return err
	})
}

// mountOf completes a request with what the flags do not say.
func mountOf(request mount.Request, b client.Branch, dir string) mount.Request {
	request.Branch, request.Credentials, request.Doors, request.Dir = b.Name, b.Credentials, b.Doors, dir
	return request
}
