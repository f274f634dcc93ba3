package objstore

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

// ErrCopyRefused is returned by CopyObject if no object can be copied between its two stores: they have different
// endpoints, the store lacks the operation, or the credentials of the target may not read the source.
var ErrCopyRefused = errors.New("the store does not copy between these locations")

// CopyObject makes the store itself copy key, of about size bytes, from source to target. Both must come from Open.
// It returns ErrNotFound if source lacks key. The response proves nothing about the content, so the caller verifies it.
//
// One request copies up to 5 GB, which exceeds maxGetSize, so no object needs a multipart copy.
func CopyObject(ctx context.Context, source, target Store, key string, size int64) error {
	from, isSourceOpened := source.(*s3Store)
	to, isTargetOpened := target.(*s3Store)
	if !isSourceOpened || !isTargetOpened || from.getEndpoint() != to.getEndpoint() {
		return ErrCopyRefused
	}
	input := &s3.CopyObjectInput{
		Bucket: &to.bucket, Key: new(to.prefix + key),
		CopySource: new(httpbinding.EscapePath(from.bucket+"/"+from.prefix+key, false)),
	}
	// The store copies before it responds, so the request gets the timeout of an upload of that size.
	err := to.runWithRetries(ctx, "copy", key, int(size), func(current *attempt) error {
		// S3 reports a failure during the copy in the body of a 200 response, which the SDK returns as an error.
		output, err := to.client.CopyObject(current.ctx, input)
		if err == nil && (output.CopyObjectResult == nil || output.CopyObjectResult.ETag == nil) {
			return errMissingETag
		}
		return err
	})
	if err != nil && !errors.Is(err, ErrNotFound) && !isRetryable(err) {
		return fmt.Errorf("%w: %w", ErrCopyRefused, err)
	}
	return err
}

// getEndpoint returns "" for AWS S3, which also copies between regions.
func (s *s3Store) getEndpoint() string {
	return strings.ToLower(strings.TrimSuffix(aws.ToString(s.client.Options().BaseEndpoint), "/"))
}
