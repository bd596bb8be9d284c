package bucket

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

const (
	// writeIDHeader is kept with an object, so that a writer whose reply was lost can tell its own write.
	writeIDHeader = "X-Amz-Meta-Pemba-Write"
	maxParts      = 10_000
)

// ErrChanged refuses a write, because the object is not as this process last saw it.
var ErrChanged = errors.New("another program has written or removed this object")

// Write gives an object all that a function writes, or leaves it as it was. An object that exists must have been
// written, opened or asked for its Size before. So for a new name, ErrChanged means that the object exists.
func (b *Bucket) Write(path string, write func(io.Writer) error) error {
	b.mu.Lock()
	u := &upload{bucket: b, key: b.key(path), writeID: rand.Text(), replaces: b.versions[b.key(path)]}
	b.mu.Unlock()
	err := write(u)
	version := ""
	if err = cmp.Or(err, u.failure); err == nil {
		version, err = u.finish()
	}
	if err != nil {
		if u.UploadID != "" {
			b.abort(u.key, u.UploadID)
		}
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.versions[u.key] = version
	return nil
}

// upload is one write. It becomes a multipart upload once it has more than a part.
type upload struct {
	bucket *Bucket
	// replaces is the version that the object must have, or empty if there must be no object.
	key, writeID, replaces string
	ofLease                bool
	pending                bytes.Buffer
	UploadID               string `xml:"UploadId"`
	parts                  []part
	failure                error
}

type part struct {
	PartNumber int
	ETag       string
}

func (u *upload) Write(data []byte) (int, error) {
	u.pending.Write(data)
	for u.failure == nil && u.pending.Len() > u.bucket.partBytes {
		u.failure = u.sendPart()
	}
	if u.failure != nil {
		return 0, u.failure
	}
	return len(data), nil
}

func (u *upload) sendPart() error {
	b := u.bucket
	if len(u.parts) == maxParts {
		return &fs.PathError{Op: "put", Path: b.root + "/" + u.key, Err: fmt.Errorf("an object may have %d GiB", maxParts*b.partBytes>>30)}
	}
	if u.UploadID == "" {
		if err := b.ask(request{method: http.MethodPost, key: u.key, query: url.Values{"uploads": {""}}, header: map[string]string{writeIDHeader: u.writeID}}, u); err != nil {
			return err
		}
	}
	number := len(u.parts) + 1
	query := url.Values{"uploadId": {u.UploadID}, "partNumber": {strconv.Itoa(number)}}
	// A try that has failed may still be reading its body, so the buffer is not lent.
	answer, err := b.do(request{method: http.MethodPut, key: u.key, query: query, body: bytes.Clone(u.pending.Next(b.partBytes))})
	u.parts = append(u.parts, part{number, answer.header.Get("ETag")})
	return err
}

// finish returns the object's new version.
func (u *upload) finish() (version string, _ error) {
	last := request{method: http.MethodPut, key: u.key, header: map[string]string{"If-None-Match": "*"}, ofLease: u.ofLease}
	if u.replaces != "" {
		last.header = u.bucket.ifMatch(u.replaces)
	}
	if u.UploadID == "" {
		last.header[writeIDHeader], last.body = u.writeID, u.pending.Bytes()
	} else {
		if err := u.sendPart(); err != nil {
			return "", err
		}
		last.method, last.query = http.MethodPost, url.Values{"uploadId": {u.UploadID}}
		last.body, _ = xml.Marshal(struct { // Numbers and strings do not fail.
			XMLName xml.Name `xml:"CompleteMultipartUpload"`
			Part    []part
		}{Part: u.parts})
	}
	return u.commit(last)
}

func (b *Bucket) ifMatch(version string) map[string]string {
	if b.unquotes.Load() {
		version = strings.Trim(version, `"`)
	}
	return map[string]string{"If-Match": version}
}

// commit makes an upload's last request, which is conditional, and finds out what became of it.
func (u *upload) commit(last request) (version string, _ error) {
	answer, err := u.bucket.do(last)
	if err == nil && u.UploadID == "" {
		return answer.header.Get("ETag"), nil
	}
	if err != nil && statusOf(err) != http.StatusPreconditionFailed && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	// An earlier try may have succeeded, and so have made this one fail.
	answer, err = u.bucket.do(request{method: http.MethodHead, key: u.key})
	switch {
	case err != nil && (u.replaces == "" || !errors.Is(err, fs.ErrNotExist)):
		return "", err
	case answer.header.Get(writeIDHeader) == u.writeID:
		return answer.header.Get("ETag"), nil
	case strings.HasPrefix(last.header["If-Match"], `"`) && answer.header.Get("ETag") == u.replaces: // It has refused the very version that it has.
		u.bucket.unquotes.Store(true)
		maps.Copy(last.header, u.bucket.ifMatch(u.replaces))
		return u.commit(last)
	}
	return "", &fs.PathError{Op: "put", Path: u.bucket.root + "/" + u.key, Err: ErrChanged}
}

// abort frees the parts of an upload. If it fails they only take space.
func (b *Bucket) abort(key, uploadID string) {
	_, _ = b.do(request{method: http.MethodDelete, key: key, query: url.Values{"uploadId": {uploadID}}})
}

// Remove removes an object, if there is one.
func (b *Bucket) Remove(path string) error {
	if _, err := b.do(request{method: http.MethodDelete, key: b.key(path)}); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.versions, b.key(path))
	return nil
}

// AbortUploads frees what a process that was killed may have left of some objects under a prefix.
func (b *Bucket) AbortUploads(dir string, names ...string) {
	var listed struct {
		Upload []struct {
			Key string
			ID  string `xml:"UploadId"`
		}
	}
	prefix := strings.TrimPrefix(b.key(dir)+"/", "/")
	_ = b.ask(request{method: http.MethodGet, query: url.Values{"uploads": {""}, "prefix": {prefix}}}, &listed) // The key may not be allowed to.
	for _, upload := range listed.Upload {
		for _, name := range names {
			if upload.Key == prefix+name {
				b.abort(upload.Key, upload.ID)
			}
		}
	}
}
