package s3

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/objects/bucket"
)

func (c *call) route(table routes) error {
	route := c.Method
	for name := range c.Query {
		if selectors[name] {
			route += " " + name
		}
	}
	if c.Method == http.MethodPut && c.Header.Get(copySourceHeader) != "" {
		route += " copy"
	}
	c.operation = table[route]
	if c.operation == nil {
		return s3wire.NotImplemented.Withf("%s is not supported on this resource", route)
	}
	if err := cmp.Or(c.checkScope(), c.checkSupported()); err != nil {
		return err
	}
	if c.key != "" && (c.Method == http.MethodPut || c.Method == http.MethodPost) {
		if err := bucket.CheckWrite(c.view, c.key); err != nil {
			return err
		}
	}
	cost := pace.Read
	if c.writes() {
		cost = pace.Write
		c.nameWrite()
	}
	if err := c.spend(cost); err != nil {
		return err
	}
	return c.operation.handle(c)
}

func (c *call) writes() bool { return c.Method != http.MethodGet && c.Method != http.MethodHead }

// checkSupported refuses whatever the operation would pass over, and checks the parts that all operations judge alike.
func (c *call) checkSupported() error {
	for name := range c.Query {
		if !c.operation.takesParameter(name, c.writes()) {
			return s3wire.NotImplemented.Withf("the parameter %q is not supported on this resource", name)
		}
	}
	for name := range c.Header {
		if !c.operation.takesHeader(name, c.writes()) {
			return s3wire.NotImplemented.Withf("%s does not support the header %s", c.operation.name, strings.ToLower(name))
		}
	}
	if acl := c.Header.Get("X-Amz-Acl"); acl != "" && acl != "private" && acl != "bucket-owner-full-control" {
		return &s3wire.Error{Status: http.StatusBadRequest, Code: "AccessControlListNotSupported", Message: "the bucket does not allow ACLs"}
	}
	for _, name := range [...]string{"X-Amz-Expected-Bucket-Owner", "X-Amz-Source-Expected-Bucket-Owner"} {
		if expected := c.Header.Get(name); expected != "" && expected != owner {
			return s3wire.AccessDenied.Withf("the bucket's owner is %q, not %q", owner, expected)
		}
	}
	return checkVersion(c.Query.Get("versionId"))
}

// checkVersion accepts the one version id that objects have in a bucket without versioning.
func checkVersion(id string) error {
	if id != "" && id != "null" {
		return s3wire.InvalidArgument.Withf("Invalid version id specified")
	}
	return nil
}
