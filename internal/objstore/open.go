package objstore

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	defaultRegion      = "us-east-1"
	maxIdleConnections = 256
	// idleConnectionTimeout is below the time after which S3 closes an idle connection.
	idleConnectionTimeout = 15 * time.Second
)

// Options configures Open.
type Options struct {
	// Credentials replaces the standard AWS credential chain.
	Credentials aws.CredentialsProvider
	// StallTimeout cancels a first attempt that makes no progress. 0 selects 2 seconds.
	StallTimeout time.Duration
	Registerer   prometheus.Registerer
}

// Open returns the Store at s3://bucket/prefix?endpoint=...&region=... It sends no request, so it
// succeeds while the store is down.
func Open(ctx context.Context, url string, options Options) (Store, error) {
	parsed, err := parseURL(url)
	if err != nil {
		return nil, fmt.Errorf("store URL (s3://bucket/prefix?endpoint=...): %w", err)
	}
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
		transport.IdleConnTimeout = idleConnectionTimeout
		transport.DisableCompression = true
		// HTTP/2 would put all transfers on one connection, and S3 limits the bandwidth of each.
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP1(true)
	})
	configuration, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(httpClient), config.WithRegion(parsed.region),
		config.WithCredentialsProvider(options.Credentials), config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	client := s3.NewFromConfig(configuration, func(clientOptions *s3.Options) {
		clientOptions.Region = cmp.Or(configuration.Region, defaultRegion)
		clientOptions.Credentials = credentialsProvider{configuration.Credentials}
		clientOptions.Retryer, clientOptions.RetryMaxAttempts = aws.NopRetryer{}, 0
		clientOptions.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		clientOptions.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		clientOptions.ContinueHeaderThresholdBytes = -1 // "Expect: 100-continue" costs a round trip.
		if parsed.endpoint != "" {
			clientOptions.BaseEndpoint = &parsed.endpoint
		}
		clientOptions.UsePathStyle = clientOptions.BaseEndpoint != nil
	})
	stallTimeout := cmp.Or(options.StallTimeout, defaultStallTimeout)
	return &s3Store{
		location: parsed, client: client, metrics: newMetrics(options.Registerer),
		uploads: newLink(stallTimeout), downloads: newLink(stallTimeout),
	}, nil
}

// credentialsProvider makes the errors of source, which has its own retries, permanent.
type credentialsProvider struct{ source aws.CredentialsProvider }

func (p credentialsProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := p.source.Retrieve(ctx)
	if err != nil {
		err = permanentError{fmt.Errorf("no AWS credentials (set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a profile or a role): %w", err)}
	}
	return credentials, err
}
