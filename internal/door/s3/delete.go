package s3

import (
	"cmp"
	"time"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

const maxDeletions = 1000

func (c *call) deleteObject() error {
	condition, err := deleteCondition(c.Header.Get("If-Match"), c.Header.Get("X-Amz-If-Match-Size"), c.Header.Get("X-Amz-If-Match-Last-Modified-Time"))
	if err != nil {
		return err
	}
	refusals, err := c.bucket.Delete(c.ctx, c.view, []bucket.Deletion{{Key: c.key, Condition: condition}})
	if err := cmp.Or(err, refusals[0]); err != nil {
		return err
	}
	return c.noContent()
}

func (c *call) deleteObjects() error {
	var request s3wire.Delete
	if err := c.readXML(&request); err != nil {
		return err
	}
	if n := len(request.Objects); n == 0 || n > maxDeletions {
		return s3wire.MalformedXML.Withf("one request deletes from 1 to %d objects, not %d", maxDeletions, n)
	}
	deletions := make([]bucket.Deletion, len(request.Objects))
	for i, object := range request.Objects {
		condition, err := deleteCondition(object.ETag, object.Size, object.LastModifiedTime)
		if err := cmp.Or(err, bucket.CheckWithin(c.scope.Prefix, object.Key)); err != nil {
			return err
		}
		deletions[i] = bucket.Deletion{Key: object.Key, Condition: condition}
		if err := checkVersion(object.VersionID); err != nil {
			deletions[i].Condition = func(*index.Entry) error { return err }
		}
	}
	if err := c.spend(time.Duration(len(deletions)) * pace.Changed); err != nil {
		return err
	}
	refusals, err := c.bucket.Delete(c.ctx, c.view, deletions)
	if err != nil {
		return err
	}
	doc := s3wire.NewDocument("DeleteResult")
	for i, object := range request.Objects {
		if refusals[i] != nil {
			refusal := s3wire.AsError(refusals[i])
			doc.Open("Error").Text("Key", object.Key).Text("Code", refusal.Code).Text("Message", refusal.Message).Close()
		} else if !request.Quiet {
			doc.Open("Deleted").Text("Key", object.Key).Optional("VersionId", object.VersionID).Close()
		}
	}
	return c.send(doc)
}
