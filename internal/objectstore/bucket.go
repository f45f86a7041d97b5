package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

const (
	defaultRegion = "us-east-1"
	// requestTimeout includes the transfer of an object, and responseTimeout follows that of the request.
	requestTimeout  = 5 * time.Minute
	responseTimeout = 30 * time.Second
	dialTimeout     = 5 * time.Second
	maxIdleRequests = 16

	maxTransferAttempts = 3
)

// httpClient contacts only the host of a request: it uses no proxy and follows no redirect.
var httpClient = &http.Client{
	Timeout: requestTimeout,
	Transport: &http.Transport{
		ResponseHeaderTimeout: responseTimeout, TLSHandshakeTimeout: responseTimeout, IdleConnTimeout: responseTimeout,
		DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, MaxIdleConnsPerHost: maxIdleRequests, DisableCompression: true,
	},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

type bucket struct {
	client *s3.Client
	// prefix is empty or ends with a slash.
	name, prefix string
}

// openBucket does not use the SDK's package config, which would read files, the environment and instance metadata.
func openBucket(location *url.URL, credentials Credentials) (Store, error) {
	parameters, err := url.ParseQuery(location.RawQuery)
	endpoint, region := parameters.Get("endpoint"), parameters.Get("region")
	delete(parameters, "endpoint")
	delete(parameters, "region")
	switch {
	case err != nil || len(parameters) > 0:
		return nil, newLocationError("its only parameters are endpoint and region")
	case endpoint == "" && region == "":
		return nil, newLocationError("it needs the parameter endpoint, or region for Amazon S3")
	case credentials.AccessKeyID == "" || credentials.SecretAccessKey == "":
		return nil, newLocationError("S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	options := s3.Options{
		Region: cmp.Or(region, defaultRegion), HTTPClient: httpClient,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{
				AccessKeyID: credentials.AccessKeyID, SecretAccessKey: credentials.SecretAccessKey, SessionToken: credentials.SessionToken,
			}, nil
		}),
		// Many compatible servers lack these checksums, and each object has its own.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint != "" {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || parsed.User != nil || parsed.RawQuery != "" {
			return nil, newLocationError("its endpoint must be an http or https URL without credentials")
		}
		options.BaseEndpoint, options.UsePathStyle = &endpoint, true
	}
	return &bucket{s3.New(options), location.Host, strings.TrimLeft(strings.TrimRight(location.Path, "/")+"/", "/")}, nil
}

func (b *bucket) getKey(name string) *string { return new(b.prefix + name) }

func (b *bucket) FormatURL(name string) string { return "s3://" + b.name + "/" + b.prefix + name }

// convertError omits the message of a server, which may quote the access key.
func (b *bucket) convertError(ctx context.Context, action, name string, err error) error {
	if err == nil {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	code, reason := pgerrcode.ConnectionFailure, "the transfer was interrupted"
	if failure, isUnanswered := errors.AsType[*url.Error](err); isUnanswered {
		reason = failure.Err.Error()
	} else if refusal, isAnswered := errors.AsType[smithy.APIError](err); isAnswered {
		response, _ := errors.AsType[*smithyhttp.ResponseError](err)
		switch reason = refusal.ErrorCode(); {
		case reason == "NoSuchKey" || reason == "NotFound": // The answer to HEAD has no code of its own.
			return newNotFoundError(b, name)
		case reason == "PreconditionFailed" || reason == "ConditionalRequestConflict":
			return newConflictError(b, name)
		case response == nil || response.HTTPStatusCode() >= http.StatusInternalServerError:
		case response.HTTPStatusCode() != http.StatusTooManyRequests && reason != "RequestTimeout":
			code = pgerrcode.IOError
		}
	}
	return pgerror.New(code, "could not %s %s: %.200s", action, b.FormatURL(name), reason)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.putObject(ctx, name, data, s3.PutObjectInput{})
}

func (b *bucket) PutIfEqual(ctx context.Context, name string, expected, data []byte) error {
	if expected == nil {
		return b.putObject(ctx, name, data, s3.PutObjectInput{IfNoneMatch: new("*")})
	}
	actual, entityTag, err := b.getObject(ctx, name)
	if err := checkEqual(b, name, expected, actual, err); err != nil {
		return err
	}
	return b.putObject(ctx, name, data, s3.PutObjectInput{IfMatch: entityTag})
}

// putObject completes input. A bucket with a default retention of Object Lock requires Content-MD5.
func (b *bucket) putObject(ctx context.Context, name string, data []byte, input s3.PutObjectInput) error {
	digest := md5.Sum(data)
	input.Bucket, input.Key, input.Body = &b.name, b.getKey(name), bytes.NewReader(data)
	input.ContentMD5 = new(base64.StdEncoding.EncodeToString(digest[:]))
	_, err := b.client.PutObject(ctx, &input)
	return b.convertError(ctx, "write", name, err)
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	data, _, err := b.getObject(ctx, name)
	return data, err
}

// getObject repeats a transfer that ends within the body. The SDK retries only failures up to the response's header.
func (b *bucket) getObject(ctx context.Context, name string) (_ []byte, entityTag *string, _ error) {
	for attempt := 1; ; attempt++ {
		object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.getKey(name)})
		if err != nil {
			return nil, nil, b.convertError(ctx, "read", name, err)
		}
		data := bytes.NewBuffer(make([]byte, 0, min(max(aws.ToInt64(object.ContentLength), 0), MaxObjectBytes)+bytes.MinRead))
		_, err = data.ReadFrom(io.LimitReader(object.Body, MaxObjectBytes+1))
		object.Body.Close()
		if data.Len() > MaxObjectBytes {
			return nil, nil, newSizeError(b, name)
		} else if err == nil || attempt == maxTransferAttempts {
			return data.Bytes(), object.ETag, b.convertError(ctx, "read", name, err)
		}
	}
}

func (b *bucket) CheckExists(ctx context.Context, name string) error {
	_, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.getKey(name)})
	return b.convertError(ctx, "read", name, err)
}

func (b *bucket) List(ctx context.Context, directory string) (names []string, err error) {
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.getKey(directory)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, b.convertError(ctx, "list", directory, err)
		}
		for _, object := range page.Contents {
			names = append(names, strings.TrimPrefix(aws.ToString(object.Key), b.prefix))
		}
	}
	return names, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(name)})
	return b.convertError(ctx, "delete", name, err)
}
