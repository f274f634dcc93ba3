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
	// Health, if set, receives the result of each request.
	Health *Health
}

// Open returns the Store at s3://bucket/prefix?endpoint=...&region=...&profile=... It sends no request,
// so it succeeds while the store is down.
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
	loadConfiguration := func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, config.WithHTTPClient(httpClient), config.WithRegion(parsed.region),
			config.WithDefaultRegion(defaultRegion), config.WithCredentialsProvider(options.Credentials),
			config.WithSharedConfigProfile(parsed.profile), config.WithLogger(logging.Nop{}))
	}
	credentials := &credentialsCache{load: func(ctx context.Context) (aws.Credentials, error) {
		reloaded, err := loadConfiguration(ctx)
		if err != nil {
			return aws.Credentials{}, err
		}
		return reloaded.Credentials.Retrieve(ctx)
	}}
	configuration, err := loadConfiguration(ctx)
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	client := s3.NewFromConfig(configuration, func(clientOptions *s3.Options) {
		clientOptions.Credentials = credentials
		clientOptions.HTTPClient = storeHTTPClient{clientOptions.HTTPClient}
		clientOptions.APIOptions = append(clientOptions.APIOptions, addPortableSigning)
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
	store := &s3Store{
		location: parsed, client: client, credentials: credentials, metrics: newMetrics(options.Registerer),
	}
	store.health = cmp.Or(options.Health, new(Health))
	store.health.registerMetrics(options.Registerer)
	outages := &outageDetector{stallTimeout: stallTimeout, sendProbe: store.sendProbe}
	store.uploads = newLink(stallTimeout, outages)
	store.downloads = newLink(stallTimeout, outages)
	return store, nil
}

// GetLocation returns the endpoint, bucket and prefix of a store from Open, in one spelling, and "" for any
// other store. Different locations can still name one bucket, as through a proxy.
func GetLocation(store Store) string {
	opened, isOpened := store.(*s3Store)
	if !isOpened {
		return ""
	}
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", opened.bucket, opened.prefix, opened.getEndpoint())
}
