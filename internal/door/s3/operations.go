package s3

import (
	"maps"
	"net/http"
	"strings"
)

// The door allows, and does not deny: a request may hold only what is listed here.
// A test takes every operation, header, parameter and XML element from the SDK's
// schemas, and fails on one that is neither listed nor known to be refused.

// operation is one of S3's that the door carries out.
type operation struct {
	name   string
	handle func(*call) error
	// honours names the request's parts that take effect: headers, ?parameters, and <paths/of/elements.
	honours set
}

type set map[string]bool

func setOf(lists ...string) set {
	names := set{}
	for name := range strings.FieldsSeq(strings.Join(lists, " ")) {
		if name[0] != '?' && name[0] != '<' {
			name = http.CanonicalHeaderKey(name)
		}
		names[name] = true
	}
	return names
}

func op(name string, handle func(*call) error, honours ...string) *operation {
	return &operation{name, handle, setOf(append(honours, "x-amz-expected-bucket-owner")...)}
}

// Parts that several operations share.
const (
	describing = `cache-control content-disposition content-encoding content-language content-type expires
		x-amz-meta- x-amz-acl x-amz-storage-class x-amz-tagging x-amz-website-redirect-location`
	checksums = `x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-md5
		x-amz-checksum-sha1 x-amz-checksum-sha256 x-amz-checksum-sha512`
	body    = "content-length content-md5 " + checksums
	copying = `x-amz-copy-source x-amz-source-expected-bucket-owner x-amz-copy-source-if-match
		x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since`
	writeConditions = "if-match if-none-match"
	reading         = `?versionId ?partNumber range if-match if-none-match if-modified-since if-unmodified-since x-amz-checksum-mode
		?response-cache-control ?response-content-disposition ?response-content-encoding ?response-content-language
		?response-content-type ?response-expires`
	paging = "?prefix ?delimiter ?encoding-type"
	parts  = `<Part/PartNumber <Part/ETag <Part/ChecksumCRC32 <Part/ChecksumCRC32C <Part/ChecksumCRC64NVME
		<Part/ChecksumMD5 <Part/ChecksumSHA1 <Part/ChecksumSHA256 <Part/ChecksumSHA512`
)

// irrelevant names the headers that can change nothing here. Nobody pays for a request,
// no object is versioned, locked, annotated or restored, and a checksum's own header names its kind.
var irrelevant = setOf(`x-amz-request-payer x-amz-mfa x-amz-bypass-governance-retention x-amz-object-annotation-directive
	x-amz-optional-object-attributes x-amz-sdk-checksum-algorithm`)

// envelope names the parts with which a request is signed and carried.
var envelope = setOf(`x-amz-date x-amz-content-sha256 x-amz-security-token x-amz-decoded-content-length x-amz-trailer
	x-amz-algorithm x-amz-credential x-amz-expires x-amz-signedheaders x-amz-signature x-amz-user-agent x-amz-api-version x-amz-te
	?AWSAccessKeyId ?Expires ?Signature`)

// A route is a method, then the parameter that selects the operation if one does, and "copy" for a write with a source.
type routes map[string]*operation

var (
	serviceRoutes, bucketRoutes, objectRoutes routes
	// understood is every part that some operation honours.
	understood = set{}
	// selectors are the parameters that appear in routes.
	selectors = set{}
)

func init() { // the handlers refer to these tables
	serviceRoutes = routes{
		"GET": op("ListBuckets", (*call).listBuckets, "?prefix ?bucket-region ?max-buckets ?continuation-token"),
	}
	bucketRoutes = routes{
		"HEAD": op("HeadBucket", (*call).headBucket),
		"PUT": op("CreateBucket", (*call).createBucket,
			"x-amz-acl x-amz-bucket-object-lock-enabled x-amz-object-ownership <LocationConstraint"),
		"GET":            op("ListObjects", (*call).listObjects, paging, "?max-keys ?marker"),
		"GET list-type":  op("ListObjectsV2", (*call).listObjectsV2, paging, "?max-keys ?start-after ?continuation-token ?fetch-owner"),
		"GET versions":   op("ListObjectVersions", (*call).listVersions, paging, "?max-keys ?key-marker ?version-id-marker"),
		"GET uploads":    op("ListMultipartUploads", (*call).listUploads, paging, "?max-uploads ?key-marker ?upload-id-marker"),
		"GET location":   op("GetBucketLocation", (*call).getLocation),
		"GET versioning": op("GetBucketVersioning", (*call).getVersioning),
		"GET acl":        op("GetBucketAcl", (*call).getACL),
		"POST delete": op("DeleteObjects", (*call).deleteObjects, body,
			"<Quiet <Object/Key <Object/VersionId <Object/ETag <Object/Size <Object/LastModifiedTime"),
	}
	objectRoutes = routes{
		"GET":  op("GetObject", (*call).getObject, reading),
		"HEAD": op("HeadObject", (*call).getObject, reading),
		"PUT":  op("PutObject", (*call).putObject, describing, body, writeConditions),
		"PUT copy": op("CopyObject", (*call).putObject, describing, copying, writeConditions,
			"x-amz-checksum-algorithm x-amz-metadata-directive x-amz-tagging-directive"),
		"DELETE": op("DeleteObject", (*call).deleteObject, "?versionId if-match x-amz-if-match-size x-amz-if-match-last-modified-time"),
		"GET attributes": op("GetObjectAttributes", (*call).getAttributes,
			"?versionId x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"),
		"GET acl":           op("GetObjectAcl", (*call).getACL, "?versionId"),
		"GET tagging":       op("GetObjectTagging", (*call).getTags, "?versionId"),
		"PUT tagging":       op("PutObjectTagging", (*call).putTags, body, "?versionId <TagSet/Tag/Key <TagSet/Tag/Value"),
		"DELETE tagging":    op("DeleteObjectTagging", (*call).deleteTags, "?versionId"),
		"POST uploads":      op("CreateMultipartUpload", (*call).beginUpload, describing, "x-amz-checksum-algorithm x-amz-checksum-type"),
		"PUT uploadId":      op("UploadPart", (*call).putPart, body, "?partNumber"),
		"PUT uploadId copy": op("UploadPartCopy", (*call).putPart, copying, "?partNumber x-amz-copy-source-range"),
		"GET uploadId":      op("ListParts", (*call).listParts, "?max-parts ?part-number-marker"),
		"POST uploadId": op("CompleteMultipartUpload", (*call).completeUpload, checksums, writeConditions, parts,
			"x-amz-checksum-type x-amz-mp-object-size"),
		"DELETE uploadId": op("AbortMultipartUpload", (*call).abortUpload),
	}
	for _, table := range []routes{serviceRoutes, bucketRoutes, objectRoutes} {
		for route, o := range table {
			if words := strings.Fields(route); len(words) > 1 && words[1] != "copy" {
				selectors[words[1]], o.honours["?"+words[1]] = true, true
			}
			maps.Copy(understood, o.honours)
		}
	}
}

// takesHeader reports whether a request for the operation may have a header. S3 passes over
// one that belongs to another operation, and clients rely on that; but no write may pass over a condition.
func (o *operation) takesHeader(name string, writes bool) bool {
	switch {
	case o.honours[name]:
		return true
	case strings.HasPrefix(name, "If-") || strings.HasPrefix(name, "X-Amz-If-") || name == "Content-Range":
		return !writes && !strings.HasPrefix(name, "X-Amz-")
	}
	return !strings.HasPrefix(name, "X-Amz-") || strings.HasPrefix(name, "X-Amz-Meta-") || envelope[name] || irrelevant[name] || understood[name]
}

// takesParameter is takesHeader for the query. One that starts with x- is a presigned
// URL's header, and is judged as that, or is only a note for the server's log.
func (o *operation) takesParameter(name string, writes bool) bool {
	lower := strings.ToLower(name)
	if strings.HasPrefix(lower, "x-amz-") {
		return o.takesHeader(http.CanonicalHeaderKey(name), writes)
	}
	return o.honours["?"+name] || envelope["?"+name] || strings.HasPrefix(lower, "x-") || !writes && understood["?"+name] ||
		lower == "content-type" || lower == "content-md5" // which SigV2 signs from the query
}

// takesElement reports whether the operation's XML may have an element, or what lies above one, at a path below its root.
func (o *operation) takesElement(path string) bool {
	if o.honours["<"+path] {
		return true
	}
	for name := range o.honours {
		if strings.HasPrefix(name, "<"+path+"/") {
			return true
		}
	}
	return false
}
