package s3

import (
	"time"

	"github.com/tinedb/tine/internal/base/s3wire"
)

// owner is the same in every branch, so that an object's owner survives a fork.
const owner = "tine"

// firstRegion is special in S3: it has no location constraint, and lets a bucket be created twice.
const firstRegion = "us-east-1"

func addOwner(doc *s3wire.Document, element string) *s3wire.Document {
	return doc.Open(element).Text("ID", owner).Text("DisplayName", owner).Close()
}

func (c *call) listBuckets() error {
	doc := addOwner(s3wire.NewDocument("ListAllMyBucketsResult"), "Owner").Open("Buckets").Open("Bucket")
	return c.send(doc.Text("Name", c.config.Name).Time("CreationDate", time.Unix(0, 0)).Text("BucketRegion", c.config.Region))
}

func (c *call) headBucket() error {
	c.w.Header().Set("X-Amz-Bucket-Region", c.config.Region)
	return nil
}

func (c *call) createBucket() error {
	if c.config.Region != firstRegion {
		return s3wire.BucketAlreadyOwnedByYou
	}
	c.w.Header().Set("Location", "/"+c.config.Name)
	return nil
}

func (c *call) getLocation() error {
	doc := s3wire.NewDocument("LocationConstraint")
	if c.config.Region != firstRegion {
		doc.Chars(c.config.Region)
	}
	return c.send(doc)
}

func (c *call) getVersioning() error { return c.send(s3wire.NewDocument("VersioningConfiguration")) }

func (c *call) getACL() error {
	if c.key != "" {
		if _, err := c.find(c.key); err != nil {
			return err
		}
	}
	doc := addOwner(s3wire.NewDocument("AccessControlPolicy"), "Owner").Open("AccessControlList").Open("Grant")
	doc.OpenWith("Grantee", ` xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser"`)
	return c.send(doc.Text("ID", owner).Close().Text("Permission", "FULL_CONTROL"))
}
