package upgrade_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/dev"
	"github.com/tinedb/tine/test/cluster"
)

var release = flag.String("record", "", "store what this build writes under this release's name; use PostgreSQL 15")

const tables = `
	CREATE TYPE mood AS ENUM ('calm', 'cross');
	CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, mood mood DEFAULT 'calm', spare int, changes int DEFAULT 0);
	CREATE TABLE orders (id int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY, user_id int REFERENCES users ON DELETE CASCADE, total numeric(8, 2));
	CREATE INDEX ON orders (user_id);
	CREATE TABLE log (line text);
	CREATE VIEW totals AS SELECT user_id, sum(total) FROM orders GROUP BY 1;
	CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changes := OLD.changes + 1; RETURN NEW; END';
	CREATE TRIGGER counted BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION count_change();
	INSERT INTO users (email, spare) SELECT 'user' || n, n FROM generate_series(1, 12) n;
	INSERT INTO orders (user_id, total) SELECT 1 + n % 12, n FROM generate_series(1, 15) n;
	INSERT INTO log VALUES ('twice'), ('twice'), ('once')`

// record fills a cluster with one of everything that is stored, and crashes it, so that logs are left to replay.
func record(t *testing.T, archive, shown string) {
	c, ctx := cluster.Start(t, cluster.Options{}), t.Context()
	fork := func(request api.ForkRequest) client.Branch {
		forks, err := c.Client.Branches(ctx, request)
		require.NoError(t, err)
		return forks[0]
	}
	main := c.Branch(t, "main")
	run(t, main, tables)
	files := client.OpenFiles(main.Doors, main.Credentials)
	require.NoError(t, files.MkdirAll(ctx, "src/deep", 0o750))
	require.NoError(t, files.WriteFile(ctx, "src/deep/large", bytes.Repeat([]byte("large "), 600_000), 0o755))
	require.NoError(t, files.WriteFile(ctx, "src/\xff odd", nil, 0o600))
	require.NoError(t, files.Link(ctx, "src/deep/large", "linked"))
	require.NoError(t, files.Symlink(ctx, "src/deep", "pointer"))
	uploadInParts(t, main, "parts")
	change(t, main, 1)

	fork(api.ForkRequest{Name: "early", Snapshot: true})
	run(t, main, `ALTER TABLE users DROP COLUMN spare`)
	prepared := fork(api.ForkRequest{Name: "prepared", Labels: map[string]string{"task": "7"}, TTLSeconds: 86400})
	change(t, prepared, 2)
	require.NoError(t, client.OpenFiles(prepared.Doors, prepared.Credentials).Rename(ctx, "src/deep", "src/moved"))
	change(t, fork(api.ForkRequest{Name: "merged", From: "prepared"}), 3)
	change(t, fork(api.ForkRequest{Name: "second", From: "prepared"}), 4)
	change(t, fork(api.ForkRequest{Name: "gone", From: "prepared"}), 5)
	change(t, fork(api.ForkRequest{Name: "orphan", From: "gone"}), 6)
	migrated := fork(api.ForkRequest{Name: "migrated"})
	run(t, migrated, `ALTER TABLE orders ADD COLUMN note text DEFAULT 'none'; CREATE TYPE size AS ENUM ('small');
		CREATE TABLE parcels (id serial PRIMARY KEY, size size); INSERT INTO parcels (size) VALUES ('small'); UPDATE orders SET note = 'rush' WHERE id = 9`)
	change(t, fork(api.ForkRequest{Name: "loser"}), 2)
	merge(t, c, "merged", "main")
	change(t, main, 7)
	require.NoError(t, c.Client.Discard(ctx, api.DiscardRequest{Branches: []string{"gone"}}))
	leaveOut(t, c, func(name string) client.Branch { return fork(api.ForkRequest{Name: name}) })
	granter := fork(api.ForkRequest{Name: "granter"}) // see revertOldMigration
	run(t, granter, `CREATE TABLE coupons (code text PRIMARY KEY); INSERT INTO coupons VALUES ('free'); GRANT SELECT ON log TO PUBLIC`)
	land(t, c, api.MergeRequest{Branch: granter.Name, Labels: map[string]string{"kind": "migration"}, KeepSeconds: new(3600.0)})

	require.NoError(t, os.WriteFile(shown, []byte(show(t, c)), 0o644))
	for _, name := range c.Plan.Processes() {
		if name != dev.Postgres {
			c.Down(t, name)
		}
	}
	c.Stop(syscall.SIGTERM)
	out, err := exec.Command("tar", "--create", "--file", archive, "--use-compress-program", "xz -9e", "--sort=name",
		"--no-wildcards-match-slash", "--exclude=./*/log", "--exclude=pid", "--exclude=hold", "--exclude=node.toml", "--exclude=postmaster.opts",
		"-C", string(c.Dir), ".").CombinedOutput()
	require.NoError(t, err, "%s", out)
}

// leaveOut makes branches that have received prices and never seen them, and one whose own main has left out. See heedLeftOut.
func leaveOut(t *testing.T, c *cluster.Cluster, fork func(name string) client.Branch) {
	main := c.Branch(t, "main")
	run(t, main, `CREATE TABLE prices (item text PRIMARY KEY, price text)`)
	for _, item := range []string{"own", "merged", "declined", "calm"} {
		price(t, main, item, "first")
	}
	stale, winner, declined := fork("stale"), fork("winner"), fork("declined")
	price(t, main, "own", "main's")
	price(t, winner, "merged", "winner's")
	price(t, declined, "declined", "left out")
	merge(t, c, winner.Name, main.Name)
	without := []api.Exclusion{{Store: "rows", Name: "prices"}, {Store: "files", Name: "price-*"}, {Store: "objects", Name: "price-"}}
	land(t, c, api.MergeRequest{Branch: declined.Name, Exclude: without})
	land(t, c, api.MergeRequest{Branch: main.Name, Into: stale.Name, Exclude: without})
}

func uploadInParts(t *testing.T, b client.Branch, key string) {
	objects, ctx := cluster.S3(b), t.Context()
	upload, err := objects.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.Doors.Bucket, Key: &key})
	require.NoError(t, err)
	var parts []types.CompletedPart
	for i, size := range []int{5 << 20, 100} {
		number := aws.Int32(int32(i + 1))
		part, err := objects.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &b.Doors.Bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(strings.Repeat(fmt.Sprint(i), size)),
		})
		require.NoError(t, err)
		parts = append(parts, types.CompletedPart{ETag: part.ETag, PartNumber: number})
	}
	_, err = objects.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &b.Doors.Bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
}
