package objstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// errForeignResponse is retried like an outage, whatever the response's status.
var errForeignResponse = errors.New("the response is not from an S3 store; check the endpoint and any proxy before it")

var errMissingETag = fmt.Errorf("no ETag header: %w", errForeignResponse)

// storeHTTPClient refuses HTML pages, which the SDK would decode as a success or search for an error code.
type storeHTTPClient struct{ s3.HTTPClient }

func (c storeHTTPClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Accept-Encoding", "identity")
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	// An empty body is no page, whatever its type.
	isHTML := strings.HasPrefix(strings.ToLower(response.Header.Get("Content-Type")), "text/html")
	if isHTML && response.ContentLength != 0 {
		response.Body.Close()
		return nil, fmt.Errorf("an HTML page with status %d: %w", response.StatusCode, errForeignResponse)
	}
	return response, nil
}

// addPortableSigning keeps Accept-Encoding out of the signature, because Google Cloud Storage changes
// that header before it verifies it. It also drops the SDK's x-id parameter, which is not in the S3 API.
func addPortableSigning(stack *middleware.Stack) error {
	handle := func(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (
		middleware.FinalizeOutput, middleware.Metadata, error,
	) {
		request := input.Request.(*smithyhttp.Request)
		request.Header.Del("Accept-Encoding")
		query := request.URL.Query()
		query.Del("x-id")
		request.URL.RawQuery = query.Encode()
		return next.HandleFinalize(ctx, input)
	}
	step := middleware.FinalizeMiddlewareFunc("PortableSigning", handle)
	return stack.Finalize.Insert(step, "Signing", middleware.Before)
}

// useContentMD5 replaces the SDK's CRC-32 of a request body, which many stores do not accept.
var useContentMD5 = s3.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware, func(stack *middleware.Stack) error {
	_, err := stack.Initialize.Remove("AWSChecksum:SetupInputContext")
	return err
})
