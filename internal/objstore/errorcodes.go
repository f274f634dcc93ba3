package objstore

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// This file classifies the errors of stores.
// journal/bug-transient-store-errors-not-retried.md has the source of each code.

// permanentError marks an error that a retry cannot resolve.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func getErrorCode(err error) string {
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return apiError.ErrorCode()
	}
	return ""
}

// getStatusCode returns 0 if err has no response.
func getStatusCode(err error) int {
	if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return response.HTTPStatusCode()
	}
	return 0
}

// getRetryDelay returns the delay that the response of err asks for, at most maxBackoff, or 0.
func getRetryDelay(err error) time.Duration {
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if !hasResponse {
		return 0
	}
	// An absent or invalid header gives 0.
	milliseconds, _ := strconv.ParseUint(response.Response.Header.Get("X-Amz-Retry-After"), 10, 32)
	return min(time.Duration(milliseconds)*time.Millisecond, maxBackoff)
}

// translateError goes by the error code, not the status: a 404 from a proxy is no missing key.
func translateError(err error) error {
	switch getErrorCode(err) {
	case "NoSuchKey":
		return ErrNotFound
	case "NoSuchBucket":
		return permanentError{ErrBucketNotFound}
	case "InvalidRange":
		return permanentError{ErrInvalidRange}
	}
	return err
}

// isThrottling reports whether the store asks for a lower request rate. Some of these codes have the status 400.
func isThrottling(err error) bool {
	code := getErrorCode(err)
	_, isListed := retry.DefaultThrottleErrorCodes[code]
	return isListed || code == "KMS.ThrottlingException" || getStatusCode(err) == http.StatusTooManyRequests
}

func isRetryable(err error) bool {
	if _, isPermanent := errors.AsType[permanentError](err); isPermanent {
		return false
	}
	if _, isDamaged := errors.AsType[*smithy.DeserializationError](err); isDamaged {
		return true // The error code is in the body, whatever the status.
	}
	switch getErrorCode(err) {
	case "BadDigest", "IncompleteBody", "ClientDisconnect", "OperationAborted", "TemporaryRedirect":
		return true
	case "RequestTimeTooSkewed", "ExpiredRequest": // The SDK signs the next attempt with the time of this response.
		return true
	}
	_, isListed := retry.DefaultRetryableErrorCodes[getErrorCode(err)]
	status := getStatusCode(err) // 2xx for a damaged body
	return isListed || isThrottling(err) || status < http.StatusMultipleChoices ||
		status == http.StatusRequestTimeout ||
		(status >= http.StatusInternalServerError && status != http.StatusNotImplemented)
}

// isCredentialsRefusal reports whether newer credentials could resolve err.
func isCredentialsRefusal(err error) bool {
	switch getErrorCode(err) {
	case "ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId", "InvalidSecurity",
		"SignatureDoesNotMatch", "Unauthorized":
		return true
	}
	return false
}
