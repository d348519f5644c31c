package s3

import (
	"cmp"
	"strings"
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
	if limit, err := c.number("max-buckets", 1, 1); err != nil || limit == 0 || c.Query.Get("continuation-token") != "" {
		return s3wire.InvalidArgument.Withf("max-buckets must be at least 1, and the list of buckets has no later page")
	}
	prefix, region := c.Query.Get("prefix"), cmp.Or(c.Query.Get("bucket-region"), c.config.Region)
	doc := addOwner(s3wire.NewDocument("ListAllMyBucketsResult"), "Owner").Optional("Prefix", prefix).Open("Buckets")
	if strings.HasPrefix(c.config.Name, prefix) && region == c.config.Region {
		doc.Open("Bucket").Text("Name", c.config.Name).Time("CreationDate", time.Unix(0, 0)).Text("BucketRegion", region)
	}
	return c.send(doc)
}

func (c *call) headBucket() error {
	c.w.Header().Set("X-Amz-Bucket-Region", c.config.Region)
	return nil
}

// createBucket succeeds only if the bucket that exists is the one that is asked for.
func (c *call) createBucket() error {
	if lock := c.Header.Get("X-Amz-Bucket-Object-Lock-Enabled"); lock != "" && !strings.EqualFold(lock, "false") {
		return s3wire.NotImplemented.Withf("object lock is not supported")
	}
	if ownership := c.Header.Get("X-Amz-Object-Ownership"); ownership != "" && ownership != "BucketOwnerEnforced" {
		return s3wire.NotImplemented.Withf("ACLs are not supported, so object ownership can only be BucketOwnerEnforced")
	}
	var asked struct{ LocationConstraint string }
	if c.ContentLength != 0 {
		if err := c.readXML(&asked); err != nil {
			return err
		}
	}
	if c.config.Region != firstRegion || cmp.Or(asked.LocationConstraint, firstRegion) != firstRegion {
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
