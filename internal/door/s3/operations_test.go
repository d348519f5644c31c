package s3

import (
	"net/http"
	"reflect"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/traits"
	"github.com/stretchr/testify/assert"
)

// RefusedOperations are those of the SDK that the door does not carry out. TestOtherOperationsAreRefused calls each.
var RefusedOperations = strings.Fields(`
	CreateBucketMetadataConfiguration CreateBucketMetadataTableConfiguration CreateSession DeleteBucket
	DeleteBucketAnalyticsConfiguration DeleteBucketCors DeleteBucketEncryption DeleteBucketIntelligentTieringConfiguration
	DeleteBucketInventoryConfiguration DeleteBucketLifecycle DeleteBucketMetadataConfiguration DeleteBucketMetadataTableConfiguration
	DeleteBucketMetricsConfiguration DeleteBucketOwnershipControls DeleteBucketPolicy DeleteBucketReplication DeleteBucketTagging
	DeleteBucketWebsite DeleteObjectAnnotation DeletePublicAccessBlock GetBucketAbac GetBucketAccelerateConfiguration
	GetBucketAnalyticsConfiguration GetBucketCors GetBucketDefaultStorageClass GetBucketEncryption GetBucketIntelligentTieringConfiguration
	GetBucketInventoryConfiguration GetBucketLifecycleConfiguration GetBucketLogging GetBucketMetadataConfiguration
	GetBucketMetadataTableConfiguration GetBucketMetricsConfiguration GetBucketNotificationConfiguration GetBucketOwnershipControls
	GetBucketPolicy GetBucketPolicyStatus GetBucketReplication GetBucketRequestPayment GetBucketTagging GetBucketWebsite
	GetObjectAnnotation GetObjectLegalHold GetObjectLockConfiguration GetObjectRetention GetObjectTorrent GetPart GetPublicAccessBlock
	ListBucketAnalyticsConfigurations ListBucketIntelligentTieringConfigurations ListBucketInventoryConfigurations
	ListBucketMetricsConfigurations ListDirectoryBuckets ListObjectAnnotations PutBucketAbac PutBucketAccelerateConfiguration
	PutBucketAcl PutBucketAnalyticsConfiguration PutBucketCors PutBucketDefaultStorageClass PutBucketEncryption
	PutBucketIntelligentTieringConfiguration PutBucketInventoryConfiguration PutBucketLifecycleConfiguration PutBucketLogging
	PutBucketMetricsConfiguration PutBucketNotificationConfiguration PutBucketOwnershipControls PutBucketPolicy PutBucketReplication
	PutBucketRequestPayment PutBucketTagging PutBucketVersioning PutBucketWebsite PutObjectAcl PutObjectAnnotation PutObjectLegalHold
	PutObjectLockConfiguration PutObjectRetention PutPublicAccessBlock RenameObject RestoreObject SelectObjectContent
	UpdateBucketMetadataAnnotationTableConfiguration UpdateBucketMetadataInventoryTableConfiguration
	UpdateBucketMetadataJournalTableConfiguration UpdateObjectEncryption WriteGetObjectResponse`)

// refusedParts are the parts of the other operations' requests that the door refuses.
var refusedParts = setOf(`
	x-amz-server-side-encryption x-amz-server-side-encryption-aws-kms-key-id x-amz-server-side-encryption-bucket-key-enabled
	x-amz-server-side-encryption-context x-amz-server-side-encryption-customer-algorithm x-amz-server-side-encryption-customer-key
	x-amz-server-side-encryption-customer-key-md5 x-amz-copy-source-server-side-encryption-customer-algorithm
	x-amz-copy-source-server-side-encryption-customer-key x-amz-copy-source-server-side-encryption-customer-key-md5
	x-amz-grant-full-control x-amz-grant-read x-amz-grant-read-acp x-amz-grant-write x-amz-grant-write-acp
	x-amz-object-lock-mode x-amz-object-lock-retain-until-date x-amz-object-lock-legal-hold x-amz-object-lock-event-hold
	x-amz-object-lock-event-hold-duration-days x-amz-object-lock-event-hold-duration-years
	x-amz-checksum-xxhash3 x-amz-checksum-xxhash64 x-amz-checksum-xxhash128
	<Part/ChecksumXXHASH3 <Part/ChecksumXXHASH64 <Part/ChecksumXXHASH128
	x-amz-write-offset-bytes x-amz-if-match-initiated-time x-amz-bucket-namespace
	<Bucket/DataRedundancy <Bucket/Type <Location/Name <Location/Type <Tags/Tag/Key <Tags/Tag/Value`)

func TestEveryPartOfS3IsClassed(t *testing.T) {
	unseen := set{}
	for _, name := range RefusedOperations {
		unseen[name] = true
	}
	operations, methods := map[string]*operation{}, map[string]string{}
	for _, table := range []routes{serviceRoutes, bucketRoutes, objectRoutes} {
		for route, o := range table {
			operations[o.name], methods[o.name], unseen[o.name] = o, strings.Fields(route)[0], true
		}
	}
	for method := range reflect.TypeFor[*sdk.Client]().Methods() {
		if method.Type.NumIn() != 4 { // a client, a context, an input and options
			continue
		}
		assert.True(t, unseen[method.Name], "nobody has classed the operation %s", method.Name)
		delete(unseen, method.Name)
		o := operations[method.Name]
		if o == nil {
			continue
		}
		writes := methods[o.name] != http.MethodGet && methods[o.name] != http.MethodHead
		for part := range partsOf(schemaOf(method.Type.In(2))) {
			taken := o.takesHeader(part, writes)
			switch part[0] {
			case '?':
				taken = o.takesParameter(part[1:], writes)
			case '<':
				taken = o.takesElement(part[1:])
			}
			assert.True(t, o.honours[part] || irrelevant[part] || refusedParts[part], "nobody has classed %s of %s", part, o.name)
			assert.Equal(t, !refusedParts[part], taken, "%s of %s", part, o.name)
		}
	}
	assert.Empty(t, unseen, "the SDK has no such operations")
}

// schemaThief learns an input's schema, which is the first thing that the input writes.
type schemaThief struct{ smithy.ShapeSerializer }

func (schemaThief) WriteStruct(schema *smithy.Schema) { panic(schema) }

func schemaOf(input reflect.Type) (schema *smithy.Schema) {
	defer func() { schema = recover().(*smithy.Schema) }()
	reflect.New(input.Elem()).Interface().(smithy.Serializable).Serialize(schemaThief{})
	return nil
}

// partsOf names everything that a request can hold, besides its bucket, key and contents.
func partsOf(request *smithy.Schema) set {
	var names []string
	for name, member := range request.Members() {
		if header, ok := smithy.SchemaTrait[*traits.HTTPHeader](member); ok {
			names = append(names, header.Name)
		} else if prefix, ok := smithy.SchemaTrait[*traits.HTTPPrefixHeaders](member); ok {
			names = append(names, prefix.Prefix)
		} else if parameter, ok := smithy.SchemaTrait[*traits.HTTPQuery](member); ok {
			names = append(names, "?"+parameter.Name)
		} else if name != "Bucket" && name != "Key" && name != "Body" {
			names = append(names, elementsOf("<", member)...)
		}
	}
	return setOf(names...)
}

func elementsOf(path string, schema *smithy.Schema) (paths []string) {
	inside := func(name string, member *smithy.Schema) []string {
		if renamed, ok := smithy.SchemaDirectTrait[*traits.XMLName](member); ok {
			name = renamed.Name
		}
		return elementsOf(path+name+"/", member)
	}
	_, flat := smithy.SchemaTrait[*traits.XMLFlattened](schema)
	switch {
	case schema.Type() == smithy.ShapeTypeList && flat:
		return elementsOf(path, schema.ListMember())
	case schema.Type() == smithy.ShapeTypeList:
		return inside("member", schema.ListMember())
	case schema.Type() != smithy.ShapeTypeStructure && schema.Type() != smithy.ShapeTypeUnion:
		return []string{strings.TrimSuffix(path, "/")}
	}
	for name, member := range schema.Members() {
		paths = append(paths, inside(name, member)...)
	}
	return paths
}
