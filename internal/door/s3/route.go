package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/objects/bucket"
)

// A route is a method and the subresource in the query, if there is one.
type routes map[string]func(*call) error

var bucketRoutes = routes{
	"HEAD":           (*call).headBucket,
	"PUT":            (*call).createBucket,
	"GET":            (*call).listObjects,
	"GET versions":   (*call).listVersions,
	"GET uploads":    (*call).listUploads,
	"GET location":   (*call).getLocation,
	"GET versioning": (*call).getVersioning,
	"GET acl":        (*call).getACL,
	"POST delete":    (*call).deleteObjects,
}

var objectRoutes = routes{
	"GET":             (*call).getObject,
	"HEAD":            (*call).getObject,
	"PUT":             (*call).putObject,
	"DELETE":          (*call).deleteObject,
	"GET attributes":  (*call).getAttributes,
	"GET acl":         (*call).getACL,
	"GET tagging":     (*call).getTags,
	"PUT tagging":     (*call).putTags,
	"DELETE tagging":  (*call).deleteTags,
	"POST uploads":    (*call).beginUpload,
	"PUT uploadId":    (*call).putPart,
	"GET uploadId":    (*call).listParts,
	"POST uploadId":   (*call).completeUpload,
	"DELETE uploadId": (*call).abortUpload,
}

// subresources are the parameters that turn a request into another operation.
// S3 ignores parameters that it does not know, and so does the door.
var subresources = []string{
	"abac", "accelerate", "acl", "analytics", "attributes", "cors", "delete", "encryption", "intelligent-tiering",
	"inventory", "legal-hold", "lifecycle", "location", "logging", "metadataConfiguration", "metadataInventoryTable",
	"metadataJournalTable", "metadataTable", "metrics", "notification", "object-lock", "ownershipControls", "policy",
	"policyStatus", "publicAccessBlock", "renameObject", "replication", "requestPayment", "restore", "retention",
	"select", "session", "tagging", "torrent", "uploadId", "uploads", "versioning", "versions", "website",
}

// refusedHeaders begin the names of headers that ask for what the door cannot do.
var refusedHeaders = []string{
	"X-Amz-Server-Side-Encryption", "X-Amz-Copy-Source-Server-Side-Encryption", "X-Amz-Object-Lock-",
	"X-Amz-Grant-", "X-Amz-Write-Offset-Bytes", "X-Amz-If-Match-",
}

func (c *call) route() error {
	route, table := c.Method, objectRoutes
	if c.key == "" {
		table = bucketRoutes
	}
	for name := range c.Query {
		if slices.Contains(subresources, name) {
			route += " " + name
		}
	}
	handle, ok := table[route]
	if !ok {
		return s3wire.NotImplemented.Withf("%s is not supported on this resource", route)
	}
	if err := c.checkSupported(); err != nil {
		return err
	}
	if c.key != "" && (c.Method == http.MethodPut || c.Method == http.MethodPost) {
		if err := bucket.CheckWrite(c.view, c.key); err != nil {
			return err
		}
	}
	cost := pace.Write
	if c.Method == http.MethodGet || c.Method == http.MethodHead {
		cost = pace.Read
	}
	if err := c.spend(cost); err != nil {
		return err
	}
	return handle(c)
}

func (c *call) checkSupported() error {
	for name := range c.Header {
		if slices.ContainsFunc(refusedHeaders, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return s3wire.NotImplemented.Withf("the header %s is not supported", strings.ToLower(name))
		}
	}
	if acl := c.Header.Get("X-Amz-Acl"); acl != "" && acl != "private" && acl != "bucket-owner-full-control" {
		return &s3wire.Error{Status: http.StatusBadRequest, Code: "AccessControlListNotSupported", Message: "the bucket does not allow ACLs"}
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
