package objstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// useUnsignedPayload omits the SHA-256 pass over an upload. The signed checksum header detects damage.
var useUnsignedPayload = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

var errCRC32CUnsupported = errors.New("the store did not confirm the CRC-32C of the upload")

// upload is one call of Put.
type upload struct {
	store             *s3Store
	key               string
	data              []byte
	getCRC32C, getMD5 func() []byte
}

// Put succeeds only if a response proves that the store holds data. Every store supports MD5, but that
// costs many times the CPU of CRC-32C, so it is used only once the store has refused or ignored CRC-32C.
func (s *s3Store) Put(ctx context.Context, key string, data []byte) error {
	u := upload{
		store: s, key: s.prefix + key, data: data,
		getCRC32C: newLazyDigest(crc32.New(crc32.MakeTable(crc32.Castagnoli)), data),
		getMD5:    newLazyDigest(md5.New(), data),
	}
	usesMD5 := s.needsMD5.Load()
	err := s.runWithRetries(ctx, "put", key, len(data), func(current *attempt) error {
		if usesMD5 {
			return u.sendWithMD5(current)
		}
		err := u.sendWithCRC32C(current)
		usesMD5 = errors.Is(err, errCRC32CUnsupported)
		return err
	})
	if err != nil {
		return err
	}
	// Some stores that support CRC-32C do not confirm it for an empty object.
	if usesMD5 && len(data) > 0 {
		s.needsMD5.Store(true)
	}
	s.metrics.bytes.WithLabelValues("put").Add(float64(len(data)))
	return nil
}

func newLazyDigest(digest hash.Hash, data []byte) func() []byte {
	return sync.OnceValue(func() []byte {
		// Assembly is not preemptible, so one call would delay a GC pause.
		for chunk := range slices.Chunk(data, transferChunkSize) {
			digest.Write(chunk)
		}
		return digest.Sum(nil)
	})
}

func (u *upload) sendRequest(current *attempt, input *s3.PutObjectInput) (*s3.PutObjectOutput, error) {
	input.Bucket = &u.store.bucket
	input.Key = &u.key
	input.ContentLength = new(int64(len(u.data)))
	if len(u.data) > 0 {
		input.Body = current.newBodyReader(bytes.NewReader(u.data))
	}
	return u.store.client.PutObject(current.ctx, input, useUnsignedPayload)
}

func (u *upload) sendWithCRC32C(current *attempt) error {
	checksum := base64.StdEncoding.EncodeToString(u.getCRC32C())
	output, err := u.sendRequest(current, &s3.PutObjectInput{ChecksumCRC32C: &checksum})
	switch {
	case err != nil && isHeaderRefusal(err):
		return fmt.Errorf("%w: %s", errCRC32CUnsupported, err.Error())
	case err != nil:
		return err
	case aws.ToString(output.ChecksumCRC32C) == checksum:
		return nil
	case output.ChecksumCRC32C != nil:
		return fmt.Errorf("the store has confirmed the CRC-32C %q, expected %q", *output.ChecksumCRC32C, checksum)
	case output.ETag == nil:
		return errMissingETag
	}
	return errCRC32CUnsupported
}

// isHeaderRefusal reports whether err is one of the responses of stores to a header that they do not support.
func isHeaderRefusal(err error) bool {
	if getErrorCode(err) == "SignatureDoesNotMatch" {
		return true
	}
	status := getStatusCode(err)
	return !isRetryable(err) && !isCredentialsRefusal(err) &&
		(status == http.StatusBadRequest || status == http.StatusNotImplemented)
}

func (u *upload) sendWithMD5(current *attempt) error {
	checksum := base64.StdEncoding.EncodeToString(u.getMD5())
	output, err := u.sendRequest(current, &s3.PutObjectInput{ContentMD5: &checksum})
	if err != nil {
		return err
	}
	etag := unquoteETag(output.ETag)
	if etag == "" {
		return errMissingETag
	}
	if strings.EqualFold(etag, hex.EncodeToString(u.getMD5())) {
		return nil
	}
	return u.confirmETag(current.ctx, etag)
}

// confirmETag handles an ETag that is no MD5, such as that of an object with SSE-KMS.
func (u *upload) confirmETag(ctx context.Context, etag string) error {
	u.store.metrics.calls.WithLabelValues("head").Inc()
	output, err := u.store.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &u.store.bucket, Key: &u.key})
	if err != nil {
		return fmt.Errorf("confirm the upload with ETag %q: %s", etag, err.Error())
	}
	storedETag, storedSize := unquoteETag(output.ETag), aws.ToInt64(output.ContentLength)
	if storedETag != etag || storedSize != int64(len(u.data)) {
		return fmt.Errorf("the stored object has ETag %q and %d bytes, expected %q and %d",
			storedETag, storedSize, etag, len(u.data))
	}
	return nil
}

func unquoteETag(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }
