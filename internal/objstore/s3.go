package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	maxKeysPerDelete = 1000
	// maxGetSize bounds the allocation for one response.
	maxGetSize = 2 << 30
)

type s3Store struct {
	location
	client             *s3.Client
	credentials        *credentialsCache
	metrics            *metrics
	health             *Health
	uploads, downloads *link
	needsMD5           atomic.Bool
}

func (s *s3Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	var byteRange *string
	switch {
	case offset < 0 || length < WholeObject || offset+max(length, 0) < 0:
		return nil, fmt.Errorf("get %q offset %d length %d: %w", key, offset, length, ErrInvalidRange)
	case length == 0:
		return []byte{}, nil
	case length != WholeObject:
		byteRange = new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	case offset > 0:
		byteRange = new(fmt.Sprintf("bytes=%d-", offset))
	}
	data := getBuffer(ctx, length)
	err := s.runWithRetries(ctx, "get", key, 0, func(current *attempt) error {
		output, err := s.client.GetObject(current.ctx, &s3.GetObjectInput{
			Bucket: &s.bucket, Key: new(s.prefix + key), Range: byteRange,
		})
		if err != nil {
			return err
		}
		defer output.Body.Close()
		if output.ETag == nil {
			return errMissingETag
		}
		s.health.recordVersionID(aws.ToString(output.VersionId))
		size, err := getResponseSize(output, offset, length)
		if err != nil {
			return permanentError{err}
		}
		data = slices.Grow(data[:0], size)[:size:size]
		if _, err := io.ReadFull(current.newBodyReader(output.Body), data); err != nil {
			return fmt.Errorf("read a body of %d bytes: %w", size, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.metrics.bytes.WithLabelValues("get").Add(float64(len(data)))
	return data, nil
}

// getResponseSize returns the size of the body after it has checked that output is the requested range.
func getResponseSize(output *s3.GetObjectOutput, offset, length int64) (int, error) {
	size, contentRange := aws.ToInt64(output.ContentLength), aws.ToString(output.ContentRange)
	switch {
	case output.ContentLength == nil:
		return 0, errors.New("the response has no Content-Length")
	case size < 0 || size > maxGetSize:
		return 0, fmt.Errorf("the response has %d bytes, expected 0 to %d", size, maxGetSize)
	case (offset > 0 || contentRange != "") && !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)):
		return 0, fmt.Errorf("the response has Content-Range %q, expected offset %d", contentRange, offset)
	case length != WholeObject && size != length:
		return 0, fmt.Errorf("the response has %d bytes at offset %d, expected %d: %w",
			size, offset, length, ErrInvalidRange)
	}
	return int(size), nil
}

func (s *s3Store) List(ctx context.Context, prefix, startAfter string) ([]ObjectInfo, bool, error) {
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + prefix)}
	if startAfter != "" {
		input.StartAfter = new(s.prefix + startAfter)
	}
	for {
		var output *s3.ListObjectsV2Output
		err := s.runWithRetries(ctx, "list", prefix, 0, func(current *attempt) (err error) {
			output, err = s.client.ListObjectsV2(current.ctx, input)
			if err == nil && output.IsTruncated == nil {
				// The SDK decodes an empty body as an empty listing.
				return errors.New("the listing has no IsTruncated element")
			}
			return err
		})
		if err != nil {
			return nil, false, err
		}
		objects, err := s.convertListing(output.Contents, prefix, startAfter)
		if err != nil || len(objects) > 0 || !*output.IsTruncated {
			return objects, *output.IsTruncated, err
		}
		// S3 returns an empty page when it has scanned only delete markers.
		token := aws.ToString(output.NextContinuationToken)
		if token == "" || token == aws.ToString(input.ContinuationToken) {
			return nil, false, fmt.Errorf("list %q: an empty, truncated page has no new continuation token", prefix)
		}
		input.ContinuationToken = &token
	}
}

// convertListing verifies the key order, on which paging by startAfter depends.
func (s *s3Store) convertListing(contents []types.Object, prefix, previousKey string) ([]ObjectInfo, error) {
	var objects []ObjectInfo
	for _, content := range contents {
		key, hasPrefix := strings.CutPrefix(aws.ToString(content.Key), s.prefix)
		if hasPrefix && key == "" {
			continue // The S3 console creates an object with the name of a directory.
		}
		if !hasPrefix || !strings.HasPrefix(key, prefix) || key <= previousKey {
			return nil, fmt.Errorf("list %q: key %q follows %q, expected keys with the prefix in ascending order",
				prefix, key, previousKey)
		}
		objects = append(objects, ObjectInfo{
			Key: key, Size: aws.ToInt64(content.Size), ModifiedTime: aws.ToTime(content.LastModified),
		})
		previousKey = key
	}
	return objects, nil
}

func (s *s3Store) Delete(ctx context.Context, keys []string) error {
	for batch := range slices.Chunk(keys, maxKeysPerDelete) {
		var pending []types.ObjectIdentifier
		for _, key := range batch {
			pending = append(pending, types.ObjectIdentifier{Key: new(s.prefix + key)})
		}
		// The store works on the keys before it responds, so each counts like uploaded bytes.
		err := s.runWithRetries(ctx, "delete", batch[0],
			len(batch)*socketBufferSize/maxKeysPerDelete, func(current *attempt) (err error) {
				pending, err = s.deleteObjects(current.ctx, pending)
				return err
			})
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteObjects returns the objects that the response does not name as deleted. S3 reports their errors
// in a 200 response. The request is not quiet, because any empty document would then be a success.
func (s *s3Store) deleteObjects(
	ctx context.Context, objects []types.ObjectIdentifier,
) ([]types.ObjectIdentifier, error) {
	input := &s3.DeleteObjectsInput{Bucket: &s.bucket, Delete: &types.Delete{Objects: objects}}
	output, err := s.client.DeleteObjects(ctx, input, useContentMD5)
	if err != nil {
		return objects, err
	}
	isDeleted := map[string]bool{}
	for _, deleted := range output.Deleted {
		isDeleted[aws.ToString(deleted.Key)] = true
	}
	for _, failure := range output.Errors {
		key, code := aws.ToString(failure.Key), aws.ToString(failure.Code)
		isDeleted[key] = code == "NoSuchKey"
		if !isDeleted[key] {
			err = fmt.Errorf("key %q: %s: %s", key, code, aws.ToString(failure.Message))
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(objects), func(object types.ObjectIdentifier) bool {
		return isDeleted[*object.Key]
	})
	if len(remaining) == 0 {
		return nil, nil
	}
	if err == nil {
		err = fmt.Errorf("the response has no result for key %q", *remaining[0].Key)
	}
	return remaining, err
}
