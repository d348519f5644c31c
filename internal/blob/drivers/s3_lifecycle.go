package drivers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Lifecycle fails only if the bucket does not answer. What it refuses to tell becomes advice.
func (b *s3Bucket) Lifecycle(ctx context.Context) (found blob.Lifecycle, failure error) {
	told := func(err error, advice string) bool {
		switch {
		case err == nil, isCode(err, "NotImplemented", "MethodNotAllowed", "NoSuchLifecycleConfiguration"): // it has none
			return true
		case errors.Is(err, branch.ErrBusy), errors.Is(err, branch.ErrUnavailable), ctx.Err() != nil:
			failure = err
		default:
			found.Advised = append(found.Advised, advice)
		}
		return false
	}
	versioning, err := b.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: b.name})
	versioned := told(err, "allow s3:GetBucketVersioning, so that Tine can tell whether the bucket keeps what it deletes") && err == nil && versioning.Status != ""
	if versioned {
		_, err := b.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: b.name, Prefix: recordKey(blob.OwnerRecord), MaxKeys: new(int32(1))})
		told(err, "allow s3:ListBucketVersions and s3:GetObjectVersion, so that branches can read an object that has been overwritten outside Tine")
	}
	lifecycle, err := b.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: b.name})
	if told(err, "allow s3:GetLifecycleConfiguration, so that Tine can check the lifecycle rules that apply to "+KeyPrefix) {
		judged := judgeRules(cmp.Or(lifecycle, &s3.GetBucketLifecycleConfigurationOutput{}).Rules, versioned)
		found.Harmful, found.Advised = judged.Harmful, append(found.Advised, judged.Advised...)
	}
	return found, failure
}

func judgeRules(rules []types.LifecycleRule, versioned bool) (found blob.Lifecycle) {
	var clearsVersions, clearsMarkers bool
	for _, rule := range rules {
		some, all := reach(rule)
		expiry, old := cmp.Or(rule.Expiration, &types.LifecycleExpiration{}), rule.NoncurrentVersionExpiration
		if some && (aws.ToInt32(expiry.Days) > 0 || expiry.Date != nil || slices.ContainsFunc(rule.Transitions, archives)) {
			found.Harmful = append(found.Harmful, fmt.Sprintf("the lifecycle rule %q expires or archives current objects under %s, which would lose branches' contents; "+
				"give it a prefix or a tag that leaves those out", aws.ToString(rule.ID), KeyPrefix))
		}
		// A blob has one version, so a rule that spares the newest few spares it.
		clearsVersions = clearsVersions || all && old != nil && aws.ToInt32(old.NewerNoncurrentVersions) == 0
		clearsMarkers = clearsMarkers || all && aws.ToBool(expiry.ExpiredObjectDeleteMarker)
	}
	if versioned && (!clearsVersions || !clearsMarkers) {
		found.Advised = append(found.Advised, "the bucket has versions, and so keeps all that Tine deletes; add a lifecycle rule for the prefix "+KeyPrefix+
			" that expires noncurrent versions, later than your oldest backup, and expired delete markers")
	}
	return found
}

// reach reports whether a rule applies to some objects under the reserved prefix, and whether to all. None has a tag.
func reach(rule types.LifecycleRule) (some, all bool) {
	filter := cmp.Or(rule.Filter, &types.LifecycleRuleFilter{})
	and := cmp.Or(filter.And, &types.LifecycleRuleAndOperator{})
	if rule.Status != types.ExpirationStatusEnabled || filter.Tag != nil && aws.ToString(filter.Tag.Key) != "" || len(and.Tags) > 0 {
		return false, false
	}
	prefix := aws.ToString(rule.Prefix) + aws.ToString(filter.Prefix) + aws.ToString(and.Prefix) //nolint:staticcheck // old rules still have the first
	above := aws.ToInt64(cmp.Or(filter.ObjectSizeGreaterThan, and.ObjectSizeGreaterThan))
	below := aws.ToInt64(cmp.Or(filter.ObjectSizeLessThan, and.ObjectSizeLessThan))
	covers := strings.HasPrefix(KeyPrefix, prefix)
	some = (covers || strings.HasPrefix(prefix, KeyPrefix)) && above < blob.NewID(0, blob.MaxSize).StoredSize()
	return some, covers && above == 0 && below == 0
}

// archives reports whether a transition leaves an object unreadable until it is restored.
func archives(t types.Transition) bool {
	return t.StorageClass == types.TransitionStorageClassGlacier || t.StorageClass == types.TransitionStorageClassDeepArchive
}
