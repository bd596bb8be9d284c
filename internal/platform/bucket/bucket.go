// Package bucket reads and writes the objects of S3-compatible storage, which it names as s3://BUCKET/KEY.
//
// Every request is tried again through throttling and lost replies. Every write is conditional on the version that it
// replaces, so a write that arrives late changes nothing. A removal has no condition, so a name that has been removed must
// never be written again. Its errors are *fs.PathError.
//
// It makes its own few requests, and links only a signer, since a whole SDK would add to the start and the heap of
// every node. It takes credentials only from the environment, and never asks a metadata service.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	awscredentials "github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/cenkalti/backoff/v7"

	"quillhouse.example/pemba/internal/platform/credentials"
)

const (
	scheme = "s3://"
	// patience is how long a request is tried for.
	patience = 5 * time.Minute
	// A try is given up once it has taken tryTime more than its bytes would at slowestBytesPerSecond.
	tryTime               = 15 * time.Second
	slowestBytesPerSecond = 256 << 10
)

// IsURL reports whether a path is meant to be in a bucket.
func IsURL(path string) bool { return strings.HasPrefix(path, scheme) }

// Bucket is one bucket. It is safe for concurrent use.
type Bucket struct {
	// root is s3://BUCKET, and address is its URL in HTTP.
	root, address, region string
	credentials           awscredentials.Credentials
	client                *http.Client
	// stopping ends the tries of a request, but not the one in progress, so a command that is stopped can still clean up.
	stopping context.Context
	// reached is set once the server has answered.
	reached atomic.Bool
	// unquotes is set once the server has refused an ETag in quotes, as Ceph's does.
	unquotes atomic.Bool
	// isDown is set from when a request has been tried for all of its patience, until any succeeds.
	isDown atomic.Bool
	lease  atomic.Pointer[Lease]
	// Tests lower these.
	partBytes, pageKeys int
	leaseTime           time.Duration

	mu sync.Mutex // guards versions
	// versions has the ETag of each object as this process last wrote it, or else first read it.
	versions map[string]string
}

// Open returns the bucket of a path, with the settings in the usual AWS variables. It makes no request.
func Open(stopping context.Context, path string, getenv func(string) string) (*Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(path, scheme), "/")
	const letters = "abcdefghijklmnopqrstuvwxyz0123456789.-_"
	if name == "" || strings.Trim(name, letters) != "" { // The path is not quoted, since it may hold a password.
		return nil, errors.New("a bucket is named as s3://BUCKET/PREFIX, in lower case and with no credentials or port; give its server in AWS_ENDPOINT_URL")
	}
	if parts := "/" + strings.TrimSuffix(prefix, "/") + "/"; prefix != "" && (strings.Contains(parts, "//") || strings.Contains(parts, "/./") || strings.Contains(parts, "/../")) {
		return nil, fmt.Errorf(`%s has an empty part, "." or "..", which servers read in different ways`, path)
	}
	b := &Bucket{
		root: scheme + name, region: cmp.Or(getenv("AWS_REGION"), getenv("AWS_DEFAULT_REGION"), "us-east-1"), stopping: stopping,
		credentials: awscredentials.Credentials{
			AccessKeyID: getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: getenv("AWS_SESSION_TOKEN"),
		},
		partBytes: 32 << 20, pageKeys: 1000, leaseTime: 10 * time.Second, versions: map[string]string{},
	}
	if b.credentials.AccessKeyID == "" || b.credentials.SecretAccessKey == "" {
		return nil, errors.New("a bucket needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	switch endpoint := cmp.Or(getenv("AWS_ENDPOINT_URL_S3"), getenv("AWS_ENDPOINT_URL")); {
	case strings.HasPrefix(endpoint, "https://"), strings.HasPrefix(endpoint, "http://"):
		b.address = strings.TrimSuffix(endpoint, "/") + "/" + name
	case endpoint != "":
		return nil, errors.New("AWS_ENDPOINT_URL must begin with https:// or http://")
	case strings.Contains(name, "."): // Amazon's certificate does not cover such a host.
		b.address = "https://s3." + b.region + ".amazonaws.com/" + name
	default:
		b.address = "https://" + name + ".s3." + b.region + ".amazonaws.com"
	}
	// With its own TLS settings it speaks only HTTP/1.1, in which a try that is given up closes its connection.
	transport := &http.Transport{TLSClientConfig: new(tls.Config), DisableCompression: true, IdleConnTimeout: time.Minute}
	if strings.HasPrefix(b.address, "https://") { // Otherwise a web proxy would see the data, and any session token.
		transport.Proxy = http.ProxyFromEnvironment
	}
	if file := getenv("AWS_CA_BUNDLE"); file != "" {
		authorities, err := credentials.ReadAuthorities(file)
		if err != nil {
			return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
		}
		transport.TLSClientConfig.RootCAs = authorities
	}
	b.client = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return b, nil
}

// key returns the name of an object inside the bucket.
func (b *Bucket) key(path string) string { return strings.Trim(strings.TrimPrefix(path, b.root), "/") }

// request is a call of S3's API. Without a key it is for the whole bucket.
type request struct {
	method, key string
	query       url.Values
	header      map[string]string
	body        []byte
	// ofLease spares a change the test of the lease.
	ofLease bool
}

type response struct {
	header http.Header
	body   []byte
}

// refusal is the server's error.
type refusal struct {
	status        int
	ofHead        bool
	Code, Message string
}

func (r *refusal) Error() string {
	return strings.TrimSpace(fmt.Sprintf("the server answered %d %s. %s", r.status, cmp.Or(r.Code, http.StatusText(r.status)), r.Message))
}

// Is does not take a bare 404, which may be a balancer's, for the lack of an object. But the answer to a HEAD has no code, so that is only a hint.
func (r *refusal) Is(target error) bool {
	return target == fs.ErrNotExist && r.status == http.StatusNotFound && (r.ofHead || r.Code == "NoSuchKey" || r.Code == "NoSuchUpload")
}

// outage is a failure that may pass, and that has outlasted a request's tries.
type outage struct{ error }

func (o outage) Unwrap() error { return o.error }

// IsOutage reports whether an error says only that the server could not answer, and nothing of an object.
func IsOutage(err error) bool { return errors.As(err, new(outage)) }

func statusOf(err error) int {
	if r, refused := errors.AsType[*refusal](err); refused {
		return r.status
	}
	return 0
}

// mayPass reports whether another try could succeed. A server that has never been reached is taken for a wrong address.
func (b *Bucket) mayPass(err error) bool {
	if r, refused := errors.AsType[*refusal](err); refused {
		return (r.status >= 500 && r.status != http.StatusNotImplemented) || r.status == http.StatusTooManyRequests ||
			r.status == http.StatusRequestTimeout || r.Code == "RequestTimeout" || r.Code == "ConditionalRequestConflict"
	}
	failure, _ := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	misdirected := untrusted || errors.Is(err, http.ErrSchemeMismatch) || (failure != nil && failure.Op == "dial")
	return b.reached.Load() || !misdirected
}

func (b *Bucket) do(r request) (response, error) {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval = 20*time.Millisecond, 2*time.Second
	for began, warned := time.Now(), false; ; {
		if l := b.lease.Load(); l != nil && !r.ofLease && r.method != http.MethodGet && r.method != http.MethodHead {
			if err := l.confirm(); err != nil {
				return response{}, err
			}
		}
		answer, err := b.try(r)
		isSpent := err != nil && b.mayPass(err) && time.Since(began) > patience
		if err == nil || isSpent {
			b.isDown.Store(isSpent)
		}
		if err == nil {
			return answer, nil
		}
		isEnding := b.isDown.Load() && b.lease.Load() != nil // Its holder fails, and should not wait again to give it up.
		if !b.mayPass(err) || isSpent || isEnding || b.stopping.Err() != nil {
			isOutage := b.mayPass(err) || (statusOf(err) == http.StatusNotFound && !errors.Is(err, fs.ErrNotExist))
			if statusOf(err) == 0 {
				err = errors.New(err.Error()) // A reader must not take a connection that was cut for the end of a file.
			}
			if isOutage {
				err = outage{err}
			}
			return answer, &fs.PathError{Op: strings.ToLower(r.method), Path: b.root + "/" + cmp.Or(r.key, r.query.Get("prefix")), Err: err}
		}
		if !warned && time.Since(began) > 5*time.Second {
			warned = true
			slog.Warn("the bucket is failing, and will be tried for five minutes", "bucket", b.root, "cause", err)
		}
		time.Sleep(pauses.NextBackOff())
	}
}

// escape is S3's own encoding, which must be exact because the path is signed.
func escape(text string) string {
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(text))
}

func (b *Bucket) try(r request) (answer response, _ error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timeFor := func(sizeBytes int64) time.Duration {
		return tryTime + time.Duration(sizeBytes/slowestBytesPerSecond)*time.Second
	}
	limit := time.AfterFunc(timeFor(int64(len(r.body))), func() { cancel(errors.New("the server took too long")) })
	defer limit.Stop()
	call, err := http.NewRequestWithContext(ctx, r.method, b.address+"/"+escape(r.key), bytes.NewReader(r.body))
	if err != nil {
		return answer, err
	}
	call.URL.RawQuery = strings.ReplaceAll(r.query.Encode(), "+", "%20")
	for name, value := range r.header {
		call.Header.Set(name, value)
	}
	if r.method == http.MethodPut { // A bucket with Object Lock asks for it.
		sum := md5.Sum(r.body)
		call.Header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
	}
	hash := sha256.Sum256(r.body)
	signer := sigv4.New(func(o *v4.SignerOptions) { o.DisableDoublePathEscape, o.AddPayloadHashHeader = true, true })
	if err := signer.SignRequest(&sigv4.SignRequestInput{Request: call, PayloadHash: hash[:], Credentials: b.credentials, Service: "s3", Region: b.region}); err != nil {
		return answer, err
	}
	reply, err := b.client.Do(call)
	if err != nil {
		return answer, err
	}
	defer reply.Body.Close()
	b.reached.Store(true)
	limit.Reset(timeFor(reply.ContentLength))
	answer.header = reply.Header
	var body io.Reader = reply.Body
	if reply.ContentLength < 0 { // The completion of an upload may take minutes, and sends white space meanwhile.
		body = io.TeeReader(body, onWrite(func() { limit.Reset(tryTime) }))
	}
	if answer.body, err = io.ReadAll(body); err != nil {
		return answer, err
	}
	// The completion of an upload may fail after it has sent a status of success.
	failed := &refusal{status: reply.StatusCode, ofHead: r.method == http.MethodHead}
	if r.method == http.MethodPost && reply.StatusCode == http.StatusOK && bytes.Contains(answer.body, []byte("<Error>")) {
		failed.status = http.StatusInternalServerError
	}
	if failed.status < http.StatusMultipleChoices {
		return answer, nil
	}
	_ = xml.Unmarshal(answer.body, failed) // The status may be all that there is.
	if failed.Code == "PreconditionFailed" {
		failed.status = http.StatusPreconditionFailed
	}
	if region := reply.Header.Get("X-Amz-Bucket-Region"); region != "" && region != b.region {
		failed.Message = "Set AWS_REGION to " + region
	}
	return answer, failed
}

// onWrite is a writer that only notes each write.
type onWrite func()

func (note onWrite) Write(data []byte) (int, error) {
	note()
	return len(data), nil
}

// ask is do for a request whose answer is XML.
func (b *Bucket) ask(r request, into any) error {
	answer, err := b.do(r)
	if err != nil {
		return err
	}
	if err := xml.Unmarshal(answer.body, into); err != nil {
		return &fs.PathError{Op: strings.ToLower(r.method), Path: b.root + "/" + r.key, Err: errors.New("the server does not answer as S3 does: " + err.Error())}
	}
	return nil
}
