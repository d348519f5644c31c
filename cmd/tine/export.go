package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/ops/export"
)

func init() {
	var request export.Request
	cmd := &cobra.Command{
		Use:   "export BRANCH DIR",
		Short: "Write a branch out as plain stores",
		Long: "Write one instant of a branch into a new directory: database.sql, which psql loads\n" +
			"into an empty database, the tree under files/, and the objects under objects/.",
		Args:              arguments(2, 2),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.Branch, request.Dir = args[0], args[1]
			var progress export.Progress
			written := func() string {
				return fmt.Sprintf("%s and %s (%s)",
					plural(int(progress.Paths.Load()), "path"), plural(int(progress.Objects.Load()), "object"), formatBytes(progress.Bytes.Load()))
			}
			done := make(chan error, 1)
			go func() { done <- export.Run(cmd.Context(), c, request, &progress) }()
			for {
				select {
				case <-time.After(2 * time.Second):
					fmt.Fprintf(cmd.ErrOrStderr(), "Written %s.\n", written())
				case err := <-done:
					if err != nil {
						return err
					}
					counts := map[string]int64{"paths": progress.Paths.Load(), "objects": progress.Objects.Load(), "bytes": progress.Bytes.Load()}
					return report(cmd, counts, func(w io.Writer) { fmt.Fprintf(w, "Exported the database, %s.\n", written()) })
				}
			}
		}),
	}
	// --without-large-objects gains an export of a database that has some; there is nothing to measure. It is off because the exported rows then
	// point at nothing. Turn it on if you copy them with pg_dump. See journal/bugs/export-silently-leaves-out-large-objects.md.
	cmd.Flags().BoolVar(&request.WithoutLargeObjects, "without-large-objects", false, "go on although main has large objects, which no export holds")
	// --without-privileges gains an export of a database that has row security or grants; there is nothing to measure. It is off because the loaded database
	// then guards its rows otherwise than main. Turn it on if you restore those yourself, or need none. See journal/bugs/export-drops-row-security.md.
	cmd.Flags().BoolVar(&request.WithoutPrivileges, "without-privileges", false, "go on although the database has row security or privileges, which no export holds")
	// --without-other-databases gains an export of a branch that has created some; there is nothing to measure. It is off because their rows are
	// left behind. Turn it on if they are tests', or you copy them with pg_dump. See journal/bugs/other-databases-were-left-out-in-silence.md.
	cmd.Flags().BoolVar(&request.WithoutOtherDatabases, "without-other-databases", false, "go on although the branch has created databases, which no export holds")
	cmd.Flags().StringVar(&request.Bucket, "objects", "", "put the objects, with their headers, in the empty bucket at this s3:// `URL`")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
