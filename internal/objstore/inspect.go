package objstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Inspector makes the S3 calls that only the check of a store needs. Its methods overwrite the keys that they get.
type Inspector struct{ store *s3Store }

// NewInspector requires a store from Open.
func NewInspector(store Store) Inspector { return Inspector{store.(*s3Store)} }

// ObjectTraits is what the response to a GET reveals about a bucket.
type ObjectTraits struct {
	HasVersionID, HasObjectLock, IsGoogleCloudStorage bool
	// Expiration is the date and the rule by which S3 will delete the object, or empty.
	Expiration string
}

// ReadObjectTraits needs no permission beyond those of a node.
func (i Inspector) ReadObjectTraits(ctx context.Context, key string) (traits ObjectTraits, _ error) {
	s := i.store
	if err := s.Put(ctx, key, []byte{0}); err != nil {
		return traits, err
	}
	err := s.runWithRetries(ctx, "get", key, 0, func(current *attempt) error {
		output, err := s.client.GetObject(current.ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)})
		if err != nil {
			return err
		}
		response := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
		traits = ObjectTraits{
			HasVersionID: isVersionID(aws.ToString(output.VersionId)), HasObjectLock: output.ObjectLockMode != "",
			IsGoogleCloudStorage: response.Header.Get("X-Guploader-Uploadid") != "" ||
				response.Header.Get("X-Goog-Generation") != "",
			Expiration: aws.ToString(output.Expiration),
		}
		return output.Body.Close()
	})
	return traits, err
}

// RefusesWrongChecksum reports whether the store refuses a PUT whose body does not match the checksum header that
// Put uses with it. A Put with a nonempty body must have succeeded before.
func (i Inspector) RefusesWrongChecksum(ctx context.Context, key string) (isRefused bool, _ error) {
	s := i.store
	err := s.runWithRetries(ctx, "put", key, 1, func(current *attempt) error {
		input := &s3.PutObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key), Body: bytes.NewReader([]byte{1})}
		if s.needsMD5.Load() {
			input.ContentMD5 = new(base64.StdEncoding.EncodeToString(make([]byte, md5.Size)))
		} else {
			input.ChecksumCRC32C = new(base64.StdEncoding.EncodeToString(make([]byte, 4)))
		}
		_, err := s.client.PutObject(current.ctx, input, useUnsignedPayload)
		if isRefused = getErrorCode(err) == "BadDigest" || IsRefusal(err); isRefused {
			return nil
		}
		return err
	})
	return isRefused, err
}

// CountThrottledWrites writes key writeCount times in a row, and counts the attempts that the store throttles.
func (i Inspector) CountThrottledWrites(ctx context.Context, key string, writeCount int) (count int, err error) {
	s := i.store
	input := &s3.PutObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)}
	for index := 0; index < writeCount && err == nil; index++ {
		err = s.runWithRetries(ctx, "put", key, 0, func(current *attempt) error {
			_, err := s.client.PutObject(current.ctx, input)
			if isThrottling(err) {
				count++
				return nil
			}
			return err
		})
	}
	return count, err
}

// ListDestructiveRules returns the IDs of the lifecycle rules that expire or archive current objects under the store's
// prefix. It needs s3:GetLifecycleConfiguration.
func (i Inspector) ListDestructiveRules(ctx context.Context) (ruleIDs []string, _ error) {
	s := i.store
	var rules []types.LifecycleRule
	err := s.runWithRetries(ctx, "get", "?lifecycle", 0, func(current *attempt) error {
		input := &s3.GetBucketLifecycleConfigurationInput{Bucket: &s.bucket}
		output, err := s.client.GetBucketLifecycleConfiguration(current.ctx, input)
		if err == nil {
			rules = output.Rules
		} else if getErrorCode(err) != "NoSuchLifecycleConfiguration" {
			return err
		}
		return nil
	})
	for _, rule := range rules {
		if rule.Status == "" {
			return nil, errors.New("the lifecycle rules are not in the format of S3")
		}
		if rule.Status == types.ExpirationStatusEnabled && isDestructive(rule) && overlaps(rule, s.prefix) {
			ruleIDs = append(ruleIDs, fmt.Sprintf("%q", aws.ToString(rule.ID)))
		}
	}
	return ruleIDs, err
}

func isDestructive(rule types.LifecycleRule) bool {
	for _, transition := range rule.Transitions {
		class := transition.StorageClass
		if class == types.TransitionStorageClassGlacier || class == types.TransitionStorageClassDeepArchive {
			return true
		}
	}
	return rule.Expiration != nil && (aws.ToInt32(rule.Expiration.Days) > 0 || rule.Expiration.Date != nil)
}

// overlaps reports whether rule can select an object under prefix. No object of qcommit has a tag.
func overlaps(rule types.LifecycleRule, prefix string) bool {
	rulePrefix := aws.ToString(rule.Prefix) //nolint:staticcheck // Rules that were written with it still apply.
	switch filter := rule.Filter; {
	case filter == nil:
	case filter.Tag != nil, filter.And != nil && len(filter.And.Tags) > 0:
		return false
	case filter.And != nil:
		rulePrefix = aws.ToString(filter.And.Prefix)
	case filter.Prefix != nil:
		rulePrefix = *filter.Prefix
	}
	return strings.HasPrefix(prefix, rulePrefix) || strings.HasPrefix(rulePrefix, prefix)
}
